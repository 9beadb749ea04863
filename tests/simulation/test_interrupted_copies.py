"""What an interrupted copy of many small files leaves is little, and cheap to free."""

import asyncio
from contextlib import nullcontext

from tenfold.client.directory.adding.copier import Copier
from tenfold.client.directory.directory import Directory, Upload
from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import Write
from tests.simulation.machines import outcome
from tests.simulation.world import simulated

NAMES = [f"{number:02}" for number in range(40)]


async def copy(grid, cap):
    directory, copier = Directory(grid, cap), Copier(replace=True)
    taken = await directory.get_each(NAMES)
    uploads = (Upload(name, lambda: nullcontext(b"new")) for name, old in zip(NAMES, taken, strict=True) if not old)
    await asyncio.gather(*(copier.create(directory, upload, lambda: asyncio.sleep(0)) for upload in uploads))


async def new_directory(world):
    device = world.device()
    return Directory(device.grid, (await device.run(device.grid.create(directory=True))).cap), device


def is_of(cap, write):
    return Header.parse(write.header).index == cap.index


async def kill_a_copy(world, cap):
    """It dies once its first files are expected."""
    device = world.device()
    sending = world.hold(Write, sources=[device], where=lambda write: not is_of(cap, write))
    copying = asyncio.ensure_future(outcome(device.run(copy(device.grid, cap))))
    await world.until(lambda: sending.caught)
    device.kill()
    await copying


@simulated()
async def test_the_rows_of_a_killed_batch_are_given_up_in_a_few_saves(world):
    top, device = await new_directory(world)
    await kill_a_copy(world, top.cap)
    assert len((await device.run(top.table.listing())).hidden) == len(NAMES)
    sent = set()
    world.hold(Write, sources=[device], where=lambda write: is_of(top.cap, write) and sent.add(write.header))
    await device.run(top.tidy())
    await device.run(device.grid.chores.finished())
    assert not (await device.run(top.table.listing())).hidden
    assert 0 < len(sent) < len(NAMES) / 2


@simulated()
async def test_a_repeat_that_is_killed_too_leaves_only_a_few_more_files_to_free(world):
    top, device = await new_directory(world)
    for _ in range(1 + (repeats := 3)):
        await kill_a_copy(world, top.cap)
    assert len((await device.run(top.table.listing())).hidden) <= len(NAMES) + 4 * repeats
    await device.run(copy(device.grid, top.cap))
    assert [entry.name for entry in await device.run(top.tidy())] == NAMES
