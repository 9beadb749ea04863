"""The pure parts of repair, each against a slow and obvious reference."""

import itertools
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from tenfold.format import tree
from tenfold.peers.diff import Side, difference
from tenfold.protocol.file import danger, recovery
from tests.format import reference
from tests.protocol.test_reading import V2, answers


def version(leaves):
    async def hashes(nodes):
        assert all(index << level < len(leaves) and level <= tree.height(len(leaves)) for level, index in nodes)
        return {node: reference.node(leaves, *node) for node in nodes}

    return Side(SimpleNamespace(chunks=len(leaves), root=reference.root(leaves)), hashes)


def chunks_in(spans):
    return {at for first, count in spans for at in range(first, first + count)}


@pytest.mark.parametrize("seed", range(60))
async def test_a_difference_turns_the_base_into_the_version_and_wants_nothing_that_is_held(seed):
    rng = random.Random(seed)

    def scribble(leaves):
        for _ in range(rng.randrange(4) if leaves else 0):
            first, hole = rng.randrange(len(leaves)), rng.random() < 0.4
            for at in range(first, min(len(leaves), first + rng.choice([1, 3, 40, 900]))):
                leaves[at] = tree.EMPTY if hole else rng.randbytes(32)
        return leaves

    sizes = [0, 1, 2, 31, 32, 33, 700, 1024, 1100]
    old = scribble([rng.randbytes(32) for _ in range(rng.choice(sizes))])
    count = rng.choice([len(old), *sizes])
    kept = (old + [tree.EMPTY] * count)[:count]
    new = scribble(kept.copy())
    wanted = chunks_in(await difference(version(new), version(old), tree.merge([(0, count)])))
    holes = {at for at in range(count) if new[at] == tree.EMPTY}
    assert [new[at] if at in wanted else tree.EMPTY if at in holes else kept[at] for at in range(count)] == new
    assert all(kept[at] != new[at] or new[at] == tree.EMPTY for at in wanted)
    assert all(set(new[at // 32 * 32 : at // 32 * 32 + 32]) != {tree.EMPTY} for at in wanted)


@pytest.mark.parametrize("seed", range(40))
def test_shares_are_counted_once_for_each_server_and_as_many_as_can_be(seed):
    rng = random.Random(seed)
    offers = [(bytes([rng.randrange(5)]), rng.randrange(5)) for _ in range(rng.randrange(10))]
    placed = recovery.placed(offers)
    assert {(server, share) for share, server in placed.items()} <= set(offers)
    assert len(set(placed.values())) == len(placed)
    pairings = itertools.permutations(range(5))
    assert len(placed) == max(sum((bytes([at]), share) in offers for at, share in enumerate(p)) for p in pairings)


def test_fewer_shares_rank_first_and_hopeless_files_last():
    index = random.Random(0).randbytes(32)
    ranks = [danger.rank(index, 0, live, ()) for live in (3, 4, 5, 6, 7, 8, 9, 2)]
    assert [danger.WAITED_FOR, *ranks] == sorted({danger.WAITED_FOR, *ranks})
    assert ranks[3] < danger.SAVABLE <= ranks[4] and ranks[-1] == danger.ROUTINE


def test_rebuilders_take_a_file_in_turn_and_each_goes_first_equally_often():
    rng, slots, first = random.Random(0), (1, 2, 3, 8), Counter()
    for _ in range(2000):
        index = rng.randbytes(32)
        ranks = {danger.rank(index, slot, 6, slots): slot for slot in slots}
        assert len(ranks) == len(slots)
        first[ranks[min(ranks)]] += 1
    assert all(420 < first[slot] < 580 for slot in slots)


@pytest.mark.parametrize(
    ("files", "lacking", "expected"),
    [
        (0, [], {}),
        (5, [], {10: 5}),
        (5, [5, 5, 1], {8: 4, 7: 1}),
        (1000, [1, 1, 1], {10: 999, 7: 1}),
        (1000, [1000, 750, 750, 750], {7: 750, 6: 250}),
        (3, [9] * 10, {0: 3}),
    ],
)
def test_files_by_shares_are_estimated_from_what_each_slot_lacks(files, lacking, expected):
    assert {shares: count for shares, count in enumerate(danger.estimate(files, lacking)) if count} == expected


def test_an_empty_version_needs_three_shares_unless_it_is_saved():
    assert not recovery.is_recoverable(answers("12 12 1 1 1 1 1"), V2)
    assert recovery.is_recoverable(answers("12 12 12 1 1 1 1"), V2)
    assert recovery.is_recoverable(answers("2s 1 1 1 1 1 1"), V2)
