"""A copy's gaps: the set itself, and how it is stored."""

import random

import pytest
from msgspec.structs import replace

from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.file import accept
from tenfold.protocol.file.chunk_set import PAGE_CHUNKS, ChunkSet, first_chunks
from tenfold.protocol.file.state import Copy, FileState
from tests.history.chunks import chunks_in
from tests.protocol.test_accept import SHARE, notice, version

CHUNKS = 1 << 19


def some_spans(rng):
    def place():
        return rng.choice([rng.randrange(3 * PAGE_CHUNKS), max(0, PAGE_CHUNKS * rng.randrange(3) + rng.randint(-1, 1))])

    longest = rng.choice([1, 9, 2 * PAGE_CHUNKS])
    count = rng.choice([0, 1, 3, 900 if longest < 10 else 2])
    return [(place(), rng.choice([longest, rng.randint(0, longest)])) for _ in range(count)]


@pytest.mark.parametrize("seed", range(60))
def test_it_behaves_as_a_set_of_numbers(seed):
    rng = random.Random(seed)
    spans, others = some_spans(rng), some_spans(rng)
    a, b, plain_a, plain_b = ChunkSet.of(spans), ChunkSet.of(others), chunks_in(spans), chunks_in(others)
    first, count = rng.randrange(3 * PAGE_CHUNKS), rng.choice([0, 1, 50, 2 * PAGE_CHUNKS])
    whole = first_chunks(first), set(range(first))
    for made, plain in (a | b, plain_a | plain_b), (a & b, plain_a & plain_b), (a - b, plain_a - plain_b), whole:
        listed = tree.merge((at, 1) for at in plain)
        inside = tree.clip(listed, first, count)
        assert (list(made), made.total(), bool(made)) == (listed, len(plain), bool(plain))
        assert made == ChunkSet.of(listed) == ChunkSet.unpack(made.pack()) == ChunkSet.unpack(made.bitmap())
        assert list(made.spans(first, count)) == inside
        assert (made.total(first, count), made.touches(first, count)) == (tree.total(inside), bool(inside))


def large(number):
    return version(number, size=CHUNKS * CHUNK_BYTES)


def edited(state, number, places):
    spans = [(at, 1) for at in sorted(places)]
    return accept.with_copy(state, accept.changed_copy(state.copies[-1], large(number), SHARE, spans, []))


def stand_in(places):
    state = accept.with_empty_copy(accept.with_notice(FileState(), notice(large(1))), large(1), SHARE)
    for number, start in enumerate(range(0, len(places), 1000), 2):
        state = accept.with_notice(edited(state, number, places[start : start + 1000]), notice(large(number)))
    return state


def test_an_edit_after_100_000_scattered_ones_is_logged_in_as_few_bytes_as_any():
    *places, last = random.Random(1).sample(range(CHUNKS), 100_001)
    before, whole = stand_in(places), FileState((Copy(large(101), SHARE, 0),), notice=notice(large(101)))
    written = edited(before, 102, [last])
    saved = accept.with_notice(written, notice(large(102)))
    assert chunks_in(saved.copies[0].present()) == {*places, last}
    for old, new in (before, written), (written, saved):
        assert len(new.encode(old)) < len(edited(whole, 102, [last]).encode(whole)) + 32
        assert old.changed_to(new.encode(old)) == (new, True)
    assert len(written.encode()) < CHUNKS // 8 + 2048 and FileState.decode(written.encode()) == written


def test_a_logged_change_claims_no_chunk_too_many_after_earlier_ones_were_lost():
    first = stand_in(range(0, 200, 2))
    filled = accept.with_records(first, first.head.id, SHARE, [(1000, 50)])
    written = edited(filled, 3, [7])
    replayed, _ = first.changed_to(written.encode(filled))
    assert chunks_in(replayed.copies[-1].present()) == {*range(0, 200, 2), 7}
    replayed, is_whole = replace(first, copies=()).changed_to(written.encode(filled))
    assert not is_whole and [list(copy.present()) for copy in replayed.copies] == [[(7, 1)]]
