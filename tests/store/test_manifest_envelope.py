"""Rot must not make a manifest look whole, or like one of a newer format."""

import itertools

from tenfold.store import manifest


def test_no_two_flipped_bits_pass_the_checksum():
    whole = manifest.wrap(b"some body")
    assert manifest.unwrap(whole) == (manifest.FORMAT, b"some body")
    for bits in itertools.combinations(range(8 * len(whole)), 2):
        rotten = bytearray(whole)
        for bit in bits:
            rotten[bit // 8] ^= 1 << bit % 8
        assert manifest.unwrap(bytes(rotten)) in (None, (manifest.FORMAT, b"some body"))
