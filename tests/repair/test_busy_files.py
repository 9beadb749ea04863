"""`check` and `repair` on a file that is saved many times while they wait for its slowest holders."""

import asyncio

import pytest

from tenfold.errors import NotFoundError
from tenfold.protocol.wire.messages import Announce, Look, Write
from tests.repair.scripts import check, repair
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


async def edit(world, file, pause_s):
    while True:
        await file.write(0, world.random.randbytes(8))
        await asyncio.sleep(pause_s)


@pytest.mark.parametrize("late_s", [0.3, 2.5])
@pytest.mark.parametrize("behind", [False, True])
@simulated(servers=14, seeds=range(2))
async def test_late_answers_do_not_hide_the_shares(world, late_s, behind):
    """The late holders may be `behind`: they hear that newer versions are saved, but have not got them."""
    file = await world.device().create(world.random.randbytes(20_000))
    late = world.holders(file)[:3]
    world.hold(Write, targets=late if behind else [])
    world.hold(Look, sources=late if behind else [])

    async def answered_late(call):
        held = world.hold(Look, sources=world.devices[-1:], targets=late)
        world.loop.call_later(late_s, held.release)
        return await call

    editing = asyncio.create_task(edit(world, file, 0.2))
    await asyncio.sleep(1)
    assert (await answered_late(check(world, file))).shares >= 7
    assert not isinstance(await outcome(answered_late(repair(world, file))), NotFoundError)
    editing.cancel()


@simulated(seeds=range(2))
async def test_a_repair_ends_although_three_holders_are_always_some_saves_behind(world):
    file = await world.device().create(world.random.randbytes(20_000))
    late = world.holders(file)[:3]
    world.hold(Write, Announce, targets=late)
    for server in late:
        server.latency_s = 0.05
    editing = asyncio.create_task(edit(world, file, 0.02))
    await asyncio.sleep(1)
    began_s = world.clock()
    health = await repair(world, file)
    assert world.clock() - began_s < 20 and health.shares >= 7
    editing.cancel()
