"""A move keeps everything in the tree, whatever links and aliases it goes through and whoever races or dies."""

import asyncio
import itertools
import math
from contextlib import suppress

import pytest

from tenfold.client.directory.legacy.rings import open_rings
from tenfold.client.directory.register import Register
from tenfold.client.directory.table import Table
from tenfold.errors import OutcomeUnknownError, TenfoldError
from tests.members.memory import MemoryGrid, World
from tests.members.moves import contents, pick, plant, survey
from tests.members.old_moves import add_second_name

ALL = {name.encode() for name in "abcdef"}


class Forest:
    """The tree of `plant`. In a command, `a:x` is `x` under an alias of the directory `a`."""

    @classmethod
    async def make(cls, seed):
        self = cls()
        self.world = World(seed)
        self.rng, grid = self.world.random, MemoryGrid(self.world)
        self.top = await grid.new_directory()
        self.caps = await plant(grid, self.top)
        return self

    def command(self, text):
        def place(grid, path):
            alias, _, path = path.rpartition(":")
            return grid.path(self.caps[alias] if alias else self.top) / path

        verb, *paths = text.split()
        return {
            "mv": lambda grid: place(grid, paths[0]).rename(place(grid, paths[1])),
            "ln": lambda grid: place(grid, paths[1]).link(place(grid, paths[0])),
            "rm-r": lambda grid: place(grid, paths[0]).remove(recursive=True),
        }[verb]

    async def run(self, command, delay=0, **faults):
        """In a session of its own. Returns the error, if any."""
        self.last = grid = MemoryGrid(self.world, **faults)
        for _ in range(delay):
            await asyncio.sleep(0)
        try:
            await (self.command(command) if isinstance(command, str) else command)(grid)
        except TenfoldError as error:
            return error
        finally:
            await grid.chores.close()

    async def race(self, commands, cut):
        """Each is cut off with the probability `cut`."""
        steps = [self.rng.randrange(30) if self.rng.random() < cut else math.inf for _ in commands]
        runs = [self.run(one, self.rng.randrange(60), steps=at) for one, at in zip(commands, steps, strict=True)]
        return await asyncio.gather(*runs)

    async def look(self, how=contents):
        grid = MemoryGrid(self.world)
        try:
            return await how(grid, self.top)
        finally:
            await grid.chores.close()

    async def tidy(self, *aliases):
        grid, listings = MemoryGrid(self.world), {}
        waiting = [self.top, *(self.caps[alias] for alias in aliases)]
        for cap in waiting:
            if cap not in listings:
                listings[cap] = await grid.directory(cap).entries()
                waiting += [entry.cap for entry in listings[cap] if entry.cap.directory and entry.counted]
        dropped = [one async for one in open_rings(grid, listings, self.top)]
        await grid.chores.close()
        return dropped

    async def assert_all_can_be_freed(self):
        self.world.now_s += 10**6
        assert await self.run(lambda grid: grid.path(self.top).remove(recursive=True)) is None
        assert not self.world.stored


@pytest.mark.parametrize(
    "command",
    ["mv a links/d/a", "mv a f:a", "mv a:d links/f/d", "mv links links/a/x", "mv a links/f/empty", "mv links/f f:f"],
)
async def test_a_directory_is_not_moved_into_itself_through_a_link_or_an_alias(command):
    forest = await Forest.make(0)
    await forest.run(lambda grid: (grid.path(forest.caps["f"]) / "empty").mkdir())
    before = await forest.look(survey)
    assert "into itself" in str(await forest.run(command))
    after = await forest.look(survey)
    assert after.keys() == before.keys()
    for cap in [forest.top, *forest.caps.values()]:
        assert not any(row.move for row in (await Table(MemoryGrid(forest.world), cap).stored()).entries)
    await forest.assert_all_can_be_freed()


@pytest.mark.usefixtures("both_kinds_of_moves")
@pytest.mark.parametrize("filed", [False, True])
async def test_a_directory_is_not_moved_into_one_that_is_in_its_trash(filed):
    forest = await Forest.make(0)
    for steps in [math.inf] if filed else itertools.count():
        await forest.run("rm-r a:d", steps=steps)
        if not (await Table(MemoryGrid(forest.world), forest.caps["a"]).get_each(["d"]))[0][0]:
            break
    assert "into itself" in str(await forest.run("mv a f:a"))


async def test_what_was_removed_from_a_directory_that_a_move_replaces_can_be_restored():
    forest = await Forest.make(0)
    for command in ("rm-r c/c.txt", "mv a/d c", lambda grid: (grid.path(forest.top) / "c/c.txt").restore()):
        assert await forest.run(command) is None
    assert {"c/c.txt", "c/d.txt"} <= (await forest.look()).keys()


async def test_a_link_does_not_take_the_place_of_the_empty_directory_that_it_leads_to():
    forest = await Forest.make(0)
    await forest.run("mv c/c.txt c.txt")
    assert "into itself" in str(await forest.run("mv links/c c"))
    assert ("c",) in await forest.look(survey)


@pytest.mark.parametrize("cut", [0, 0.5])
@pytest.mark.parametrize(
    "commands",
    [
        ["mv a b/a", "mv b a/b"],
        ["mv a b:a", "mv b a:b"],
        ["mv a links/e/a", "mv b f:b"],
        ["mv a b:a", "mv b c:b", "mv c links/a/c"],
        ["ln a b:a", "ln b a:b"],
        ["mv a e:a", "ln b d:b"],
        ["mv a c:a", "mv a:d b:d", "mv b f:b", "mv c e:c"],
    ],
    ids="; ".join,
)
@pytest.mark.usefixtures("both_kinds_of_moves")
async def test_moves_into_each_other_drop_nothing_and_leave_no_ring(commands, cut):
    succeeded = 0
    for seed in range(60):
        forest = await Forest.make(seed)
        succeeded += None in await forest.race(commands, cut)
        assert {*(await forest.look()).values()} == ALL
        await forest.assert_all_can_be_freed()
    assert succeeded > 20


@pytest.mark.usefixtures("both_kinds_of_moves")
async def test_a_move_that_died_does_not_stand_in_the_way_of_the_opposite_one():
    for steps in itertools.count():
        forest = await Forest.make(steps)
        await forest.run("mv a b:a", steps=steps)
        if "b/a/a.txt" in await forest.look():
            break
        assert await forest.run("mv b a:b") is None
        assert "a/b/b.txt" in await forest.look()
        await forest.assert_all_can_be_freed()
    assert steps > 8


async def test_a_row_that_a_dead_move_left_does_not_close_a_ring():
    for steps in itertools.count():
        forest = await Forest.make(steps)
        await forest.run("mv a:d b:d", steps=steps)
        ended = forest.last.steps >= 0
        await forest.run("mv a d:a")
        await forest.assert_all_can_be_freed()
        if ended:
            break


@pytest.mark.usefixtures("both_kinds_of_moves")
@pytest.mark.parametrize("seed", range(40))
async def test_random_histories(seed):
    forest = await Forest.make(seed)
    moved = 0
    for _ in range(10):
        found = await forest.look(survey)
        commands = [pick(forest.rng, forest.top, forest.caps, found) for _ in range(forest.rng.randint(1, 4))]
        moved += (await forest.race(commands, 0.25)).count(None)
        forest.world.now_s += forest.rng.choice([0, 0, 60])
        assert {*(await forest.look()).values()} == ALL
    assert moved
    await forest.assert_all_can_be_freed()


@pytest.mark.parametrize("name", ["a.txt", "d"])
@pytest.mark.parametrize("by_way_of", ["b", "c"])
async def test_renaming_back_during_an_unfinished_move_takes_effect(name, by_way_of):
    async def there_and_back(grid):
        root = grid.path(forest.top)
        while not await (root / "b" / name).find():
            pass
        if by_way_of != "b":
            await (root / "b" / name).rename(root / by_way_of / name)
        await (root / by_way_of / name).rename(root / "a" / name)

    confirmed = 0
    for seed in range(60):
        forest = await Forest.make(seed)
        before, first = await forest.look(), MemoryGrid(forest.world)
        turn, slowness = first.turn, forest.rng.choice([0, 10, 100])

        async def slow_turn(turn=turn, slowness=slowness, **options):
            for _ in range(slowness):
                await asyncio.sleep(0)
            await turn(**options)

        first.turn = slow_turn
        back = asyncio.ensure_future(forest.run(there_and_back))
        with suppress(OutcomeUnknownError):
            await forest.command(f"mv a/{name} b/{name}")(first)
        error = await back
        await first.chores.close()
        confirmed += not error
        assert error or await forest.look() == before
        await forest.assert_all_can_be_freed()
    assert confirmed > 50


@pytest.mark.parametrize(("move", "kept"), [("mv a/d b/d", b"df"), ("mv d:f b/f", b"f"), ("ln a/a.txt b/a.txt", b"a")])
@pytest.mark.parametrize("final", [False, True])
async def test_what_is_moved_out_of_a_tree_while_that_is_removed_is_whole_or_gone(
    move, kept, final, both_kinds_of_moves
):
    outcomes = set()
    for seed in range(200):
        forest = await Forest.make(seed)

        async def remove(grid, forest=forest):
            await (grid.path(forest.top) / "a").remove(recursive=True, final=final)

        delay = max(0, seed - 100)  # A remover waits for a move that has begun.
        error, _ = await asyncio.gather(forest.run(move, delay), forest.run(remove, forest.rng.randrange(100)))
        left = bytes(sorted(b"".join((await forest.look()).values()))).translate(None, b"bce")
        assert left == kept if error is None or isinstance(error, OutcomeUnknownError) else not left
        outcomes.add(left)
        await forest.assert_all_can_be_freed()
    if both_kinds_of_moves == "plain":  # A copy can take longer than the removal ever waits.
        assert outcomes == {kept, b""} if final else kept in outcomes


@pytest.mark.parametrize("cut", [0, 0.5])
async def test_an_empty_directory_that_is_removed_during_its_move_leaves_no_dead_name(cut):
    outcomes = set()
    for seed in range(200):
        forest = await Forest.make(seed)
        await forest.run(lambda grid, forest=forest: (grid.path(forest.top) / "x").mkdir())

        async def remove(grid, forest=forest):
            for _ in range(forest.rng.randrange(40)):
                await asyncio.sleep(0)
            await (grid.path(forest.top) / "x").remove()

        error, _ = await forest.race(["mv x b/x", remove], cut)
        there = ("b", "x") in await forest.look(survey)
        assert isinstance(error, OutcomeUnknownError) or there == (error is None)
        outcomes.add(there)
        await forest.assert_all_can_be_freed()
    assert outcomes == {False, True}


async def ring(seed, outer):
    """`a` and `b` are in each other, as 0.3.0 could leave them. Those in `outer` also have their old names."""

    async def knot(grid):
        top = grid.directory(forest.top)
        await add_second_name(grid, forest.top, "a", forest.caps["b"], "a")
        await add_second_name(grid, forest.top, "b", forest.caps["a"], "b")
        for name in {"a", "b"} - {*outer}:
            entry = await top.get(name)
            await top.edit(lambda rows, name=name: rows.set(name, None))
            await Register(grid, entry).remove()

    forest = await Forest.make(seed)
    assert await forest.run(knot) is None
    return forest


@pytest.mark.parametrize("outer", ["a", "ab", "ba"])
async def test_an_old_ring_is_freed_with_its_last_outer_name_and_not_before(outer):
    for steps in itertools.count(step=3):
        forest = await ring(steps, outer)
        for name in outer:
            for one in "abdef":
                assert await (MemoryGrid(forest.world).path(forest.caps[one]) / f"{one}.txt").info()

            async def remove(grid, name=name, forest=forest):
                await (grid.path(forest.top) / name).remove(recursive=True, final=True)

            await forest.run(remove, steps=steps if name == outer[-1] else math.inf)
        ended = forest.last.steps >= 0
        assert not ended or forest.caps["a"].index not in forest.world.stored
        await forest.assert_all_can_be_freed()
        if ended:
            break


@pytest.mark.parametrize("outer", ["", "a", "ab"])
async def test_tidying_opens_an_old_ring_and_gives_one_that_dropped_out_a_name(outer):
    for seed in range(10):
        forest = await ring(seed, outer)
        assert [one.name for one in await forest.tidy("a", "b")] == ([] if outer else ["a"])
        assert {*(await forest.look()).values()} == ALL
        assert await forest.tidy("a", "b") == []
        await forest.assert_all_can_be_freed()
