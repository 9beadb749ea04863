"""The native module against the reference implementation."""

import itertools
import random

import pytest

from tenfold.format import chunks, tree
from tenfold.format.chunks import CHUNK_BYTES, CODED_BYTES, LATCH_BYTES, RECORD_BYTES, SALT_BYTES, SEALED_BYTES
from tests.format import reference
from tests.refusals import flipped

KEY = bytes(range(32))


def split(data, unit):
    return [data[at : at + unit] for at in range(0, len(data), unit)]


def sealed_chunks(count, first=0):
    rng = random.Random(count)
    plaintext, salts = rng.randbytes(count * CHUNK_BYTES), rng.randbytes(count * SALT_BYTES)
    coded, _ = chunks.code(KEY, first, plaintext, salts)
    return plaintext, salts, b"".join(one[:SEALED_BYTES] for one in split(coded, CODED_BYTES))


@pytest.mark.parametrize(("first", "count"), [(0, 0), (0, 1), (255, 3), (2**20 - 70, 70)])
def test_every_step_agrees_with_the_reference(first, count):
    plaintext, salts, sealed = sealed_chunks(count, first)
    pairs = enumerate(zip(split(plaintext, CHUNK_BYTES), split(salts, SALT_BYTES), strict=True), first)
    assert sealed == b"".join(reference.seal(KEY, at, *pair) + bytes(LATCH_BYTES) for at, pair in pairs)
    assert chunks.unseal(KEY, first, sealed) == plaintext
    expected = [reference.code(one[:-LATCH_BYTES]) for one in split(sealed, SEALED_BYTES)]
    coded = chunks.encode(sealed)
    assert len(coded) == count * CODED_BYTES
    leaves = b"".join(leaf for leaf, _ in expected)
    for share in range(10):
        records = chunks.records(coded, share)
        assert records == b"".join(ten[share] for _, ten in expected)
        assert chunks.leaves(records, share) == leaves
    assert chunks.code(KEY, first, plaintext, salts) == (coded, leaves)
    ten = chunks.all_records(coded)
    assert ten == tuple(chunks.records(coded, share) for share in range(10))
    for three in itertools.combinations(enumerate(ten), 3):
        assert chunks.open_records(KEY, first, three) == (plaintext, leaves)


@pytest.mark.parametrize("bad", range(3))
def test_records_open_only_if_all_three_lead_to_one_leaf(bad):
    """The last byte is part of a record's path, so the chunk would still unseal."""
    three = list(enumerate(chunks.all_records(chunks.encode(sealed_chunks(2)[2]))))[4:7]
    three[bad] = three[bad][0], flipped(three[bad][1], -1)
    with pytest.raises(ValueError, match="chunk 1 is rejected"):
        chunks.open_records(KEY, 0, tuple(three))


def test_any_three_shares_in_any_order_decode():
    _, salts, sealed = sealed_chunks(2)
    coded = chunks.encode(sealed + bytes(SEALED_BYTES))
    shares = [(share, chunks.records(coded, share)) for share in range(10)]
    for three in itertools.permutations(shares, 3):
        assert chunks.decode(*three) == sealed + bytes(SEALED_BYTES)
        starts = [(share, b"".join(one[:SALT_BYTES] for one in split(data, RECORD_BYTES))) for share, data in three]
        assert chunks.decode_salts(*starts) == salts + bytes(SALT_BYTES)


def test_a_hole_is_zeros_in_every_form_and_sealed_zeros_are_not_a_hole():
    coded = chunks.encode(bytes(SEALED_BYTES))
    assert chunks.records(coded, 7) == bytes(RECORD_BYTES)
    assert chunks.leaves(bytes(RECORD_BYTES), 7) == tree.cover_hashes(0, bytes(64))[1, 0] == bytes(32)
    assert chunks.unseal(KEY, 9, bytes(SEALED_BYTES)) == bytes(CHUNK_BYTES)
    assert any(chunks.code(KEY, 0, bytes(CHUNK_BYTES), bytes(SALT_BYTES))[1])


@pytest.mark.parametrize("hole", [False, True])
def test_every_byte_of_a_record_decides_its_leaf(hole):
    coded = chunks.encode(bytes(SEALED_BYTES) if hole else sealed_chunks(1)[2])
    for share in range(10):
        record = chunks.records(coded, share)
        altered = b"".join(flipped(record, at, at % 8) for at in range(RECORD_BYTES))
        assert chunks.leaves(record, share) not in split(chunks.leaves(altered, share), 32)


def test_a_record_leads_to_its_leaf_only_under_its_own_share_number():
    coded, leaves = chunks.code(KEY, 0, *sealed_chunks(1)[:2])
    for share, other in itertools.permutations(range(10), 2):
        assert chunks.leaves(chunks.records(coded, share), other) != leaves


def test_a_chunk_unseals_only_unaltered_with_its_key_at_its_position():
    *_, sealed = sealed_chunks(1, 5)
    wrong = [(KEY[::-1], 5, sealed), (KEY, 6, sealed), (KEY, 5 + 2**32, sealed)]
    for arguments in wrong + [(KEY, 5, flipped(sealed, at)) for at in range(SEALED_BYTES)]:
        with pytest.raises(ValueError, match="rejected"):
            chunks.unseal(*arguments)


RECORD = bytes(RECORD_BYTES)


@pytest.mark.parametrize(
    "call",
    [
        lambda: chunks.code(KEY[1:], 0, bytes(CHUNK_BYTES), bytes(SALT_BYTES)),
        lambda: chunks.code(KEY, 0, bytes(CHUNK_BYTES - 1), bytes(SALT_BYTES)),
        lambda: chunks.code(KEY, 0, bytes(2 * CHUNK_BYTES), bytes(SALT_BYTES)),
        lambda: chunks.unseal(KEY, 0, bytes(SEALED_BYTES + 1)),
        lambda: chunks.encode(b"x"),
        lambda: chunks.records(bytes(CODED_BYTES), 10),
        lambda: chunks.leaves(RECORD, -1),
        lambda: chunks.leaves(RECORD[1:], 0),
        lambda: chunks.decode((0, RECORD), (1, RECORD), (1, RECORD)),
        lambda: chunks.decode((0, RECORD), (1, RECORD), (10, RECORD)),
        lambda: chunks.decode((0, RECORD * 2), (1, RECORD), (2, RECORD * 2)),
    ],
)
def test_wrong_lengths_and_share_numbers_raise(call):
    with pytest.raises(ValueError):
        call()
