"""A device that has not heard of a replacement learns of it from the survivors, without waiting for the absent."""

import asyncio

import pytest

from tenfold.peers.timing import LATE_S
from tenfold.protocol.wire.compare_messages import GetStates
from tenfold.protocol.wire.group_messages import Invite
from tests.simulation.world import simulated


@pytest.mark.parametrize("first_use", ["read", "cold save", "warm save"])
@simulated(servers=16)
async def test_a_stale_device_does_not_wait_for_replaced_holders(world, first_use):
    warm = await world.device().create(b"old")
    await warm.append(b"er")
    await asyncio.sleep(10)
    for server in world.holders(warm)[:4]:
        server.pause()
    await asyncio.sleep(60)
    file = warm if first_use == "warm save" else await world.device().open(warm.cap)
    began_s = world.clock()
    await (file.read() if first_use == "read" else file.append(b"new"))
    assert world.clock() - began_s < LATE_S / 3


@simulated(servers=21, seeds=range(2))
async def test_a_bare_majority_of_a_council_that_started_lately_replaces_six_holders(world):
    file = await world.device().create(b"old")
    await asyncio.sleep(3)
    holders = world.holders(file)
    for server in [*holders[:6], *[server for server in world.servers if server not in holders][:4]]:
        server.kill()
    await asyncio.sleep(30)
    file = await world.device().open(file.cap)
    await file.append(b"er")
    assert await file.read() == b"older"


@simulated(servers=16, group_bits=0, seeds=range(2))
async def test_a_save_that_begins_while_stand_ins_catch_up_waits_for_them(world):
    file = await world.device().create(bytes(200_000))
    await asyncio.sleep(5)
    for server in world.holders(file)[:4]:
        server.pause()
    world.loop.call_later(27, world.hold(GetStates).release)
    await asyncio.sleep(8)
    await (await world.device().open(file.cap)).write(0, b"edit")


@simulated(servers=22, group_bits=0)
async def test_calls_from_replaced_holders_do_not_make_the_survivors_think_that_they_cannot_call_out(world):
    file = await world.device().create(b"minutes")
    await asyncio.sleep(10)
    holders = world.holders(file)
    for server in holders[:4]:
        server.kill(power=True)
    await asyncio.sleep(60)
    world.hold(Invite)
    for server in holders[:4]:
        server.start()
    for _ in range(40):
        await asyncio.sleep(1)
        assert not any(server.server.membership._heartbeat.cannot_call for server in holders[4:])
