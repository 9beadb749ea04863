"""The padding that a file's last chunk leaves out of the cipher."""

import random

import pytest

from tenfold.format import checksums, chunks
from tenfold.format.chunks import CHUNK_BYTES, CODED_BYTES, SALT_BYTES, SEALED_BYTES
from tests.format import reference

KEY, HISTORY_KEY = bytes(range(32)), bytes(range(1, 33))


def sealed_with(padding, zeros=0, history_key=HISTORY_KEY):
    """The plaintext, opener, coded form and leaf of the second of two like chunks."""
    rng = random.Random(padding)
    plaintext, salts = rng.randbytes(CHUNK_BYTES - padding - zeros).ljust(CHUNK_BYTES, b"\0"), rng.randbytes(50)
    openers = chunks.openers(history_key, salts)
    coded, leaves = chunks.code_new(KEY, 4, 2 * plaintext, salts, openers, padding)
    assert bytes(32) not in coded[:4137]
    return plaintext, openers[16:], coded[CODED_BYTES:], leaves[32:]


@pytest.mark.parametrize("padding", [0, 95, 96, 97, 1000, 3935, 3936, 4095])
def test_a_gap_is_as_the_reference_has_it_and_any_three_records_give_the_chunk(padding):
    plaintext, opener, coded, leaf = sealed_with(padding)
    steps, salt, records = min(padding // 96, 41), coded[:SALT_BYTES], chunks.all_records(coded)
    assert coded.startswith(reference.seal_with_opener(KEY, 5, plaintext, salt, opener, steps)[0])
    assert all(record[:1363].endswith(bytes(32 * steps)) for record in records)
    three = tuple(random.Random(padding).sample(list(enumerate(records)), 3))
    assert chunks.open_records(KEY, 5, three) == (plaintext, leaf)
    closed = chunks.decode_closed(*((share, chunks.close(record)) for share, record in three))
    assert chunks.unseal(KEY, 5, chunks.reopen(HISTORY_KEY, closed)) == plaintext


def test_only_the_same_content_is_recognised():
    plaintext, opener, coded, leaf = sealed_with(3000)
    assert checksums.in_salts(KEY, salt := coded[:SALT_BYTES], opener) == checksums.of_chunks(KEY, plaintext)
    assert chunks.code(KEY, 5, plaintext, salt, opener)[1] == leaf
    for at in range(CHUNK_BYTES - 3000, CHUNK_BYTES):
        assert chunks.code(KEY, 5, plaintext[:at] + b"x" + plaintext[at + 1 :], salt, opener)[1] != leaf


def test_no_byte_can_be_changed():
    sealed = sealed_with(3000)[2][:SEALED_BYTES]
    for at in range(SEALED_BYTES):
        with pytest.raises(ValueError, match="rejected"):
            chunks.unseal(KEY, 5, sealed[:at] + bytes([sealed[at] ^ 1]) + sealed[at + 1 :])


def test_zeros_that_are_content_do_not_show_and_older_releases_meet_no_gap():
    assert sealed_with(96, zeros=3000)[2][:4137].count(bytes(32)) == 3
    assert bytes(32) not in sealed_with(3000, history_key=b"")[2][:4137]
