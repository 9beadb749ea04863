"""Asking for a time whose version is not kept gives an older one with a warning, or an error if it was kept."""

import asyncio

import pytest

from tenfold.client.history.revision import UnlistedError, log
from tenfold.format.caps import WriteCap
from tenfold.protocol.file import keeping
from tenfold.protocol.wire.history_messages import KeptHeaders
from tests.versions.helpers import contents, later, moment, on_device, settled


@pytest.fixture
def warned(monkeypatch):
    monkeypatch.setattr(log, "warning", lambda text, doubt: found.append(text % doubt))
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
    root, texts = grid.path((await grid.create(directory=True)).cap), [b"%d" % number for number in range(8)]
    await (root / "f").create(b"first")
    await later(world, 2, reviewed=False)
    times, older = await steps(grid, *map(save, texts)), []
    await settled()
    for time, text in zip(times, texts, strict=True):
        try:
            revision = await (root / "f").revision(at=time)
            assert await revision.read() == text and not (warned or revision.doubt)
            older.append(False)
        except UnlistedError:
            assert text not in await contents(root / "f")
            older.append(True)
    assert set(older) == {False, True}


@on_device()
async def test_so_does_a_time_between_edits_in_place(world, grid, warned):
    file = await grid.create(b"a")
    times = await steps(grid, file.stat(), file.append(b"b"), file.append(b"c"))
    assert await contents(file) == [b"a", b"abc"]
    assert [change.action for change in await grid.path(file.cap).restore_to(times[1], dry_run=True)] == [
        "revert",
        "inexact",
    ]
    assert [bool((await file.revision(at=time)).doubt) for time in times] == [False, True, False]
    warned.clear()
    await file.restore(at=times[1])
    assert "is not kept" in warned[0]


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
    assert [change.action for change in await grid.path(file.cap).restore_to(before)] == ["inexact"]

    file = await grid.create(b"text", cap=WriteCap(world.random.randbytes(32)), history=False)  # As an old file is.
    before = await moment(grid)
    await file.replace(b"noise", mtime_ns=5000)
    assert [change.action for change in await grid.path(file.cap).restore_to(before)] == ["revert", "inexact"]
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
    revision = await file.revision(at=time)
    assert await revision.read() == b"a"
    assert revision.doubt
