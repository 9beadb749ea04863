"""What is to be erased is found although it is moved within the tree during the search."""

import itertools
from contextlib import contextmanager
from unittest import mock

import pytest

from tenfold.client.directory.trash import emptying
from tenfold.client.directory.trees.walking import Walk
from tenfold.errors import OutcomeUnknownError, RefusedError, TenfoldError
from tests.versions.helpers import contents, on_device, texts, tree


@contextmanager
def dodging(grid, top, moves):
    """Whenever a walk is about to read a/b, the directory d goes from there to the top, which it has read."""

    async def items_at(walk, place):
        nonlocal moves
        if moves and not place.names and await (top / "d").find():
            await grid.directory(place.directory).rename("d", await (top / "a/b/d").holder(), "d", wait=True)
        if moves and place.names == ("a", "b"):
            moves -= 1
            await grid.directory(place.directory).rename("d", await (top / "d").holder(), "d", wait=True)
        return await read(walk, place)

    read = Walk.items_at
    with mock.patch.object(Walk, "items_at", items_at):
        yield


@pytest.mark.parametrize("job", ["forget_history", "empty_trash", "cap"])
@on_device()
async def test_a_search_of_a_tree_that_keeps_changing_fails_until_the_tree_is_still(world, grid, job):
    top = await tree(grid, "top/a/b/d/f") / "top"
    with dodging(grid, top, 4), pytest.raises(TenfoldError, match="keeps changing") as raised:
        await getattr(top, job)()
    assert isinstance(raised.value, OutcomeUnknownError) == (job != "cap")
    await getattr(top, job)()


@pytest.mark.parametrize("job", ["forget_history", "empty_trash", "cap"])
@on_device()
async def test_a_search_ends_although_names_keep_changing_within_a_directory(world, grid, job):
    async def items_at(walk, place):
        if place.names == ("a",):
            await (top / "a/journal").create(b"as SQLite does")
            await (top / "a/journal").remove(final=True)
            await (top / "a/tmp").create(b"as git does")
            await (top / f"a/object-{next(numbers)}").link(top / "a/tmp")
            await (top / "a/tmp").rename(top / f"a/saved-{next(numbers)}")
        return await read(walk, place)

    top, read, numbers = await tree(grid, "top/a/f") / "top", Walk.items_at, itertools.count()
    with mock.patch.object(Walk, "items_at", items_at):
        await getattr(top, job)()
    assert next(numbers) >= 4


@pytest.mark.parametrize("moves", [1, 2])
@on_device()
async def test_its_history_is_forgotten(world, grid, moves):
    top = await tree(grid, "a/b/d/f")
    await (top / "a/b/d/f").put(b"cleaned")
    with dodging(grid, top, moves):
        await top.forget_history()
    assert await contents(top / "d/f") == [b"cleaned"]


@on_device()
async def test_its_trash_is_emptied(world, grid):
    top = await tree(grid, "a/b/d/f")
    await (top / "a/b/d/f").remove()
    with dodging(grid, top, 1):
        await top.empty_trash()
    assert await top.trash() == []


@on_device()
async def test_so_it_is_if_it_is_restored_meanwhile(world, grid):
    async def restore_and_discard(session, items, **options):
        if not await (top / "d").find():
            await (top / "d").restore()
        await discard(session, items, **options)

    top, discard = await tree(grid, "d/secret", "d/f"), emptying.discard
    await (top / "d/secret").remove()
    await (top / "d").remove(recursive=True)
    with mock.patch.object(emptying, "discard", restore_and_discard):
        await top.empty_trash()
    assert (await top.trash(), await texts(top)) == ([], {"d/f": b"d/f"})


@on_device()
async def test_what_has_left_it_is_not_given_out(world, grid):
    top = (root := await tree(grid, "top/a/b/d/f")) / "top"
    await (top / "a/b/d/f").rename(root / "f")
    with dodging(grid, top, 1), pytest.raises(RefusedError, match="d/f' there"):
        await top.cap()
