"""Signed statements about one file, with only the fields that the pure rules look at."""

import functools

from tenfold.format.crypto import Signer
from tenfold.format.deed import DEED_BYTES
from tenfold.format.statements import NO_VERSION, Claim, Header, Notice

SIGNER = Signer(bytes(32))


def session(number):
    return number.to_bytes(8)


def version(sequence, by=0, saved=None, size=0, **fields):
    return Header.sign(
        SIGNER,
        sequence=sequence,
        size=size,
        root=bytes(32),
        deed=bytes(DEED_BYTES),
        session=session(by),
        saved=saved.version if saved else NO_VERSION,
        **fields,
    )


@functools.cache
def claim(sequence, by=0):
    return Claim.sign(SIGNER, sequence, session(by))


def notice(header):
    return Notice.sign(SIGNER, header.version)
