"""Giving a file history seals all of it again. Its readers go on as if nothing had happened."""

import asyncio

import pytest

from tenfold.errors import TenfoldError
from tenfold.frontends.mount.view import View, current
from tests.simulation.splicing import created
from tests.simulation.test_follow import LEDGERS, ROW, following
from tests.simulation.world import simulated
from tests.versions.helpers import on_device

LOG = LEDGERS["long"]


async def old_log(world, *, spliced):
    world.old_files = True
    file = await created(world, LOG[:100] + LOG[110:] if spliced else LOG)
    if spliced:
        await file.splice(100, 0, LOG[100:110])
    world.old_files = False
    return file


@pytest.mark.parametrize("spliced", [False, True])
@pytest.mark.parametrize("sees_it", [False, True], ids=["skipping that version", "seeing that version"])
@simulated(converges=False)
async def test_follow_goes_on_after_its_file_has_got_history(world, sees_it, spliced):
    file = await old_log(world, spliced=spliced)
    async with following(world, file, len(LOG) - 1) as part:
        assert await part() == LOG[-1:]
        coming = part() if sees_it else None
        assert await file.start_history()
        await asyncio.sleep(2)
        await file.append(ROW)
        assert await (coming or part()) == ROW
        await file.append(ROW)
        assert await part() == ROW


@simulated(converges=False)
async def test_follow_goes_on_after_a_whole_save_that_gives_history_and_only_adds(world):
    file = await old_log(world, spliced=False)
    async with following(world, file, len(LOG) - 1) as part:
        await part()
        await file.replace(LOG + ROW)
        assert file.header.history and await part() == ROW


@simulated(converges=False)
async def test_follow_notices_a_change_to_what_it_gave_that_came_along_with_history(world):
    file = await old_log(world, spliced=False)
    async with following(world, file, 0) as part:
        assert await part() == LOG
        await file.write(0, b"9")
        await file.start_history()
        await file.append(ROW)
        assert isinstance(await part(), TenfoldError)


@pytest.mark.parametrize(("edited", "appended"), [(False, b""), (False, ROW), (True, ROW)])
@on_device(converges=False)
async def test_a_mounts_reader_goes_on_past_history_unless_the_file_was_edited(world, grid, edited, appended):
    world.old_files = True
    file = await grid.create(LOG)
    view = View(grid, file, await current(file))
    if edited:
        await file.write(len(LOG) // 2, b"!")
    world.old_files = False
    assert await file.start_history()
    if appended:
        await file.append(appended)
    for _ in range(2):
        assert await view.is_start_of(await current(file)) != edited
    view.close()
