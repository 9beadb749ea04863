"""Asking for a time whose version is not kept fails, unless `partial` asks for the one before."""

import asyncio
from functools import partial

import pytest

from tenfold.client.history.revision import UnlistedError, log
from tenfold.format.caps import WriteCap
from tenfold.protocol.file import keeping
from tenfold.protocol.wire.history_messages import KeptHeaders
from tests.versions.helpers import contents, later, moment, on_device, settled, texts, tree


@pytest.fixture
def warned(monkeypatch):
    monkeypatch.setattr(log, "warning", lambda text, *values: found.append(text % values))
    return (found := [])


async def steps(grid, *changes):
    """A time after each."""
    times = []
    for change in changes:
        await change
        await asyncio.sleep(6)
        times.append(await moment(grid))
        await asyncio.sleep(6)
    return times


@pytest.mark.parametrize("by_renaming", [False, True])
@on_device()
async def test_each_time_gives_its_own_version_or_says_that_it_was_thinned(
    world, grid, by_renaming, monkeypatch, warned
):
    async def save(text):
        await (root / ("tmp" if by_renaming else "f")).put(text)
        if by_renaming:
            await (root / "tmp").rename(root / "f")

    monkeypatch.setattr(keeping, "MAX_VERSIONS", 3)
    root, saved = grid.path((await grid.create(directory=True)).cap), [b"%d" % number for number in range(8)]
    await (root / "f").create(b"first")
    await later(world, 2, reviewed=False)
    times, older = await steps(grid, *map(save, saved)), []
    await settled()
    for time, text in zip(times, saved, strict=True):
        try:
            revision = await (root / "f").revision(at=time)
            assert await revision.read() == text and not (warned or revision.doubt)
            older.append(False)
        except UnlistedError:
            assert text not in await contents(root / "f")
            older.append(True)
    assert set(older) == {False, True}


@on_device()
async def test_a_time_between_edits_in_place_fails_and_names_the_nearest_that_are_kept(world, grid, warned):
    file = await grid.create(b"a")
    times = await steps(grid, file.stat(), file.append(b"b"), file.append(b"c"))
    assert await contents(file) == [b"a", b"abc"]
    path = grid.path(file.cap)
    for call in (
        partial(file.revision, at=times[1]),
        partial(file.restore, at=times[1]),
        partial(path.restore_to, times[1]),
    ):
        with pytest.raises(UnlistedError, match=r"is not kept; --partial.*the nearest times that are kept") as caught:
            await call()
        before, after = caught.value.nearest
        assert times[0] < before < times[1] < after < times[2]
        assert [await (await file.revision(at=time)).read() for time in (before, after)] == [b"a", b"abc"]
    assert await file.read() == b"abc" and not warned
    assert [change.action for change in await path.restore_to(times[1], partial=True)] == ["revert", "inexact"]
    assert await (await file.revision(at=times[1], partial=True)).read() == b"a" and "is not kept" in warned[0]


@on_device()
async def test_the_time_that_history_shows_gives_a_version_that_was_replaced_at_once(world, grid):
    file = await grid.create(b"a")
    await file.append(b"b")
    await steps(grid, file.append(b"c"))
    assert [await (await file.revision(at=one.shown_time)).read() for one in await file.history()] == [b"abc", b"a"]


@on_device()
async def test_the_times_that_a_trees_error_names_are_exact_for_all_its_files(world, grid):
    root = await tree(grid, "one", "two")
    one, two = await (root / "one").open(), await (root / "two").open()
    times = await steps(grid, two.append(b"1"), one.append(b"1"), two.append(b"2"), one.append(b"2"))
    with pytest.raises(UnlistedError) as caught:
        await root.restore_to(times[2])
    before, after = caught.value.nearest
    assert await root.restore_to(after) == []
    await root.restore_to(before)
    assert await texts(root) == {"one": b"one", "two": b"two"}


@pytest.mark.parametrize("name", ["renamed", "newer/f"])
@on_device()
async def test_a_path_that_nothing_had_then_gives_the_past_of_its_file_and_says_so(world, grid, name, warned):
    root = await tree(grid, "f")
    then = await moment(grid)
    await (root / "newer").mkdir()
    await (root / "f").rename(path := root / name)
    await path.put(b"later")
    assert await (await path.revision(at=then)).read() == b"f" and "nothing had this path then" in warned[0]
    assert [change.action for change in await path.restore_to(then)] == ["revert"]


@on_device()
async def test_a_tree_names_each_file_and_directory_that_it_has_only_from_earlier(world, grid, monkeypatch):
    monkeypatch.setattr(keeping, "MAX_VERSIONS", 1)
    root = grid.path((await grid.create(directory=True)).cap)
    file, _ = await (root / "f").create(b"a"), await (root / "untouched").create(b"u")
    await later(world, 2, reviewed=False)
    changes = (root / "then").create(b"t"), file.replace(b"b"), (root / "since").create(b"s"), file.replace(b"c")
    time = (await steps(grid, *changes))[1]
    await settled()
    for path in root, root / "f":
        with pytest.raises(UnlistedError, match="--partial"):
            await path.restore_to(time)
    assert await file.read() == b"c" and len(await root.entries()) == 4
    plan = await root.restore_to(time, dry_run=True, partial=True)
    assert [change.path for change in plan if change.action == "inexact"] == [str(root), str(root / "f")]


@on_device()
async def test_a_file_without_history_does_not_pass_for_unchanged_by_its_time_of_modification(world, grid):
    async def overwrite(draft):
        """As a device of 0.6.0 does, which gives the file no history first."""
        await draft.write(0, b"noise")
        draft.modified_us = 5

    file = await grid.create(b"text", history=False)
    before = await moment(grid)
    await file.edit(overwrite)
    assert [change.action for change in await grid.path(file.cap).restore_to(before, partial=True)] == ["inexact"]

    file = await grid.create(b"text", cap=WriteCap(world.random.randbytes(32)), history=False)  # As an old file is.
    before = await moment(grid)
    await file.replace(b"noise", mtime_ns=5000)
    assert [change.action for change in await grid.path(file.cap).restore_to(before, partial=True)] == [
        "revert",
        "inexact",
    ]
    assert await file.read() == b"text"


@pytest.mark.parametrize("delay_s", [0, 2])
@on_device()
async def test_a_gap_is_still_told_of_after_every_disk_was_refilled(world, grid, delay_s):
    file = await grid.create(b"a")
    await file.append(b"b")
    await asyncio.sleep(1.5)
    time = await moment(grid)
    await file.append(b"c")
    await settled()
    for first in range(0, 24, 3):
        for server in (world.servers * 3)[first : first + 3]:
            server.kill()
            server.wipe()
            server.start()
        for _ in range(10):
            slow = world.hold(KeptHeaders)
            await asyncio.sleep(delay_s)
            slow.release()
        await settled()
    revision = await file.revision(at=time, partial=True)
    assert await revision.read() == b"a"
    assert revision.doubt
