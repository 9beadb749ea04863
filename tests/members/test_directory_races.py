"""Moves and removals span several saves. No interleaving or crash between those may lose a file."""

import asyncio

import pytest

from tenfold.errors import OutcomeUnknownError, TenfoldError, UnavailableError
from tests.members.memory import MemoryGrid


async def tree(seed):
    grid = MemoryGrid(seed)
    root = grid.path((await grid.create(directory=True)).cap)
    files = []
    for name in "abc":
        await (root / name).mkdir()
        files.append((await (root / name / f"{name}.txt").create(name.encode())).cap)
    return grid, root, files


async def names_of(root, cap):
    return [path async for path, entry in root.walk() if entry.cap == cap]


async def attempt(operation):
    try:
        await operation
    except TenfoldError:
        return False
    return True


async def assert_nothing_lost(grid, root, files):
    """Every file has a name, and outlives the removal of any spare one."""
    for cap in files:
        names = await names_of(root, cap)
        assert names
        for spare in grid.random.sample(names, len(names) - 1):
            await spare.remove()
        assert cap.index in grid.files


@pytest.mark.parametrize(
    "moves",
    [
        [("a/a.txt", "b/x"), ("a/a.txt", "c/x")],
        [("a/a.txt", "b/x"), ("a/a.txt", "b/x")],
        [("a/a.txt", "b/x"), ("b/x", "a/a.txt")],
        [("a/a.txt", "b/x"), ("b/x", "c/x"), ("a/a.txt", "a/y")],
        [("a/a.txt", "b/x"), ("b/x", "b/y"), ("b/y", "c/x")],
        [("a/a.txt", "c/x"), ("b/b.txt", "c/x")],
        [("a", "b/a"), ("b", "a/b")],
        [("a", "b/a"), ("b", "c/b"), ("c", "a/c")],
        [("a", "b/a"), ("b", "a/b"), ("a", "d")],
    ],
)
async def test_racing_moves_lose_nothing(moves):
    succeeded = 0
    for seed in range(200):
        grid, root, files = await tree(seed)

        async def move(source, target, grid=grid, root=root):
            for _ in range(grid.random.randrange(8)):
                await grid.turn()
            return await attempt((root / source).rename(root / target, replace=False))

        succeeded += sum(await asyncio.gather(*(move(*pair) for pair in moves)))
        await assert_nothing_lost(grid, root, files)
    assert succeeded > 100


@pytest.mark.parametrize("error", [UnavailableError, OutcomeUnknownError])
@pytest.mark.parametrize("source", ["a/a.txt", "a"])
async def test_a_move_that_is_cut_off_at_any_step_loses_nothing_and_can_be_repeated(source, error):
    for steps in range(100):
        for repeat in (False, True):
            grid, root, files = await tree(steps)
            left = iter(range(steps))

            async def turn(left=left):
                if next(left, None) is None:
                    raise error("cut off")

            grid.turn = turn
            finished = await attempt((root / source).rename(root / "b/new", replace=False))
            del grid.turn
            if repeat and await (root / source).find():
                await (root / source).rename(root / "b/new", replace=False)
                assert len(await names_of(root, files[0])) == 1
            await assert_nothing_lost(grid, root, files)
        if finished:
            break
    assert finished and steps >= 4


async def test_a_moved_file_is_still_freed_by_its_removal():
    grid, root, _ = await tree(0)
    await (root / "a/a.txt").rename(root / "b/b.txt")
    await (root / "b").rename(root / "c/b")
    for name in "ac":
        await (root / name).remove(recursive=True)
    assert list(grid.files) == [root.root.index]


async def test_an_add_that_races_the_removal_of_its_empty_directory_is_refused_or_kept():
    outcomes = set()
    for seed in range(200):
        _, root, _ = await tree(seed)
        await (root / "d").mkdir()
        added, removed = await asyncio.gather(attempt((root / "d/x").create()), attempt((root / "d").remove()))
        assert added != removed
        assert bool(await (root / "d/x").find()) == added
        outcomes.add(added)
    assert outcomes == {True, False}


async def test_links_survive_the_removal_of_their_other_names():
    grid, root, files = await tree(0)
    await (root / "c/file").link(root / "a/a.txt")
    await (root / "a/b").link(root / "b")
    await (root / "a/loop").link(root)
    await (root / "a").remove(recursive=True)
    assert [path.names for path in await names_of(root, files[0])] == [("c", "file")]
    await assert_nothing_lost(grid, root, files)


async def test_a_file_that_cannot_be_freed_keeps_its_name():
    grid, root, files = await tree(0)
    opened = grid.file

    def file(cap):
        async def delete():
            raise UnavailableError("its servers are away")

        found = opened(cap)
        if cap == files[0]:
            found.delete = delete
        return found

    grid.file = file
    with pytest.raises(UnavailableError):
        await (root / "a").remove(recursive=True)
    assert await names_of(root, files[0])
