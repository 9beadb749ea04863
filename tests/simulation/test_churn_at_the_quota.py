"""A program that makes and removes a small file again and again, so that the trash fills the quota."""

import asyncio

from tenfold.protocol.wire.messages import Look
from tests.operations.test_quotas import set_quota
from tests.simulation.taps import kind_of
from tests.simulation.world import simulated

ENTRY_BYTES = 9800


async def churn(grid, rounds, journal=None):
    journal = journal or grid.path((await grid.create(directory=True)).cap) / "journal"
    for _ in range(rounds):
        await journal.create(b"rollback")
        await journal.remove()
        await grid.chores.finished()
    return journal


async def with_full_trash(world, entries):
    await set_quota(world, entries * ENTRY_BYTES)
    device = world.device()
    journal = await device.run(churn(device.grid, entries))
    assert len(await device.run(journal.parent.trash())) < entries
    return device, journal


@simulated(converges=False)
async def test_a_save_that_needs_the_room_of_one_entry_does_not_ask_about_the_others(world):
    def count(end, number, body):
        looks.append(end.local is device and kind_of(body) == Look.__name__)
        return body

    (device, journal), looks = await with_full_trash(world, 30), []
    world.network.taps.append(count)
    await device.run(churn(device.grid, 1, journal))
    assert sum(looks) < 30 * 10


@simulated(converges=False)
async def test_small_files_in_the_trash_do_not_fill_the_history(world):
    await set_quota(world, 60 * ENTRY_BYTES)
    device, journal = world.device(), None
    for _ in range(70):
        journal = await device.run(churn(device.grid, 1, journal))
        await asyncio.sleep(60)
