"""Sealing, coding and hashing of chunks. Every function takes any number of consecutive chunks as one string.

    plaintext --seal--> sealed --encode--> coded --records--> one share's records --leaves--> leaves
    plaintext <-unseal- sealed <------------decode----------- three shares' records

A hole is all zeros in every one of these forms.
"""

import hashlib

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from pyeclib.ec_iface import ECDriver

NEEDED_SHARES = 3
TOTAL_SHARES = 10
CHUNK_BYTES = 4096
SALT_BYTES = 25
SEALED_BYTES = 4137
PIECE_BYTES = 1379
RECORD_BYTES = 1475
HASH_BYTES = 32

_CODER = ECDriver(k=3, m=7, ec_type="isa_l_rs_cauchy")
_FRAGMENT_HEADERS = [fragment[:80] for fragment in _CODER.encode(bytes(SEALED_BYTES))]
_ZERO = bytes(24)


def _split(data: bytes, size: int) -> list[bytes]:
    return [data[at : at + size] for at in range(0, len(data), size)]


def _cipher(key: bytes, salt: bytes) -> ChaCha20Poly1305:
    return ChaCha20Poly1305(hashlib.sha256(b"K" + key + salt).digest())


def seal(key: bytes, first: int, plaintext: bytes, salts: bytes) -> bytes:
    pairs = zip(_split(plaintext, CHUNK_BYTES), _split(salts, SALT_BYTES), strict=True)
    return b"".join(
        salt + _cipher(key, salt).encrypt(bytes(12), chunk, at.to_bytes(8)) for at, (chunk, salt) in enumerate(pairs, first)
    )


def unseal(key: bytes, first: int, sealed: bytes) -> bytes:
    try:
        return b"".join(
            _cipher(key, chunk[:SALT_BYTES]).decrypt(bytes(12), chunk[SALT_BYTES:], at.to_bytes(8))
            for at, chunk in enumerate(_split(sealed, SEALED_BYTES), first)
        )
    except InvalidTag:
        raise ValueError("a chunk does not unseal") from None


def encode(sealed: bytes) -> list[list[bytes]]:
    coded = []
    for chunk in _split(sealed, SEALED_BYTES):
        pieces = [fragment[80:] for fragment in _CODER.encode(chunk)]
        levels = [[hashlib.sha256(b"P" + piece).digest()[:24] for piece in pieces]]
        for _ in range(3):
            below = levels[-1]
            above = [hashlib.sha256(b"N" + a + b).digest()[:24] for a, b in zip(below[::2], below[1::2], strict=True)]
            levels.append(above + [_ZERO] * (len(above) % 2))
        paths = [b"".join(level[(n >> up) ^ 1] for up, level in enumerate(levels)) for n in range(TOTAL_SHARES)]
        coded.append([piece + path for piece, path in zip(pieces, paths, strict=True)])
    return coded


def records(coded: list[list[bytes]], share: int) -> bytes:
    return b"".join(chunk[share] for chunk in coded)


def leaves(records: bytes, share: int) -> bytes:
    found = []
    for record in _split(records, RECORD_BYTES):
        node = hashlib.sha256(b"P" + record[:PIECE_BYTES]).digest()
        for up, sibling in enumerate(_split(record[PIECE_BYTES:], 24)):
            pair = sibling + node[:24] if share >> up & 1 else node[:24] + sibling
            node = hashlib.sha256((b"L" if up == 3 else b"N") + pair).digest()
        found.append(node)
    return b"".join(found)


def decode(shares: dict[int, bytes]) -> bytes:
    rows = zip(*(_split(records, RECORD_BYTES) for records in shares.values()), strict=True)
    return b"".join(
        _CODER.decode([_FRAGMENT_HEADERS[n] + record[:PIECE_BYTES] for n, record in zip(shares, row, strict=True)])
        for row in rows
    )
