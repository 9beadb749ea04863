"""A wrong clock neither hides a save by renaming nor moves it back in time."""

import asyncio

import pytest

from tests.versions.helpers import contents, moment, on_device, settled, tree
from tests.versions.test_by_name import save


def slow_device(world, root, slow_s):
    device = world.device()
    device.skew_s = -slow_s
    return device, device.grid.path(root.root)


@on_device()
async def test_a_save_by_renaming_stays_listed_when_a_slower_clock_overwrites_it(world, grid):
    root = await tree(grid, "doc")
    await asyncio.sleep(100)
    await save(root / "doc", b"renamed")
    await asyncio.sleep(20)
    device, theirs = slow_device(world, root, 30)
    await device.run((theirs / "doc").put(b"overwritten"))
    assert await contents(root / "doc") == [b"doc", b"renamed", b"overwritten"]


@pytest.mark.parametrize("saves", [0, 1])
@on_device()
async def test_a_slow_clocks_move_onto_a_file_is_not_given_for_an_earlier_time(world, grid, saves):
    root = await tree(grid, "a/doc", "b/other")
    for _ in range(saves):
        await save(root / "a/doc", b"a/doc")
    await settled()
    then = await moment(grid)
    await asyncio.sleep(10)
    device, theirs = slow_device(world, root, 3600)
    await device.run((theirs / "b/other").rename(theirs / "a/doc"))
    await settled()
    assert await (await (root / "a/doc").revision(at=then)).read() == b"a/doc"
