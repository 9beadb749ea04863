"""A save outlives old disks for as long as three shares of it are left."""

import asyncio

from tenfold.errors import NotFoundError, UnavailableError
from tenfold.protocol.wire.messages import Fetch, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


@simulated(seeds=range(4))
async def test_three_miss_a_save_and_four_more_return_on_old_disks(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders = world.random.sample(world.holders(file), 10)
    missing, forgetful = holders[:3], holders[3:7]
    backups = [server.snapshot() for server in forgetful]
    lost = world.hold(Write, targets=missing)
    await file.append(b"A")
    file.device.kill()
    await asyncio.sleep(0.1)
    lost.lift()
    for server, backup in zip(forgetful, backups, strict=True):
        server.restore(backup)
    world.calm()
    no_repair = world.hold(Supply, Fetch, sources=world.servers)
    await world.until(lambda: all(server.server and server.server.membership.ready for server in forgetful))
    await asyncio.sleep(20)
    no_repair.lift()
    other = await world.device(timeout_s=60).open(file.cap)
    await other.append(b"B")
    assert await other.read() == b"_AB"


@simulated(seeds=range(3))
async def test_founders_that_are_set_up_a_second_time_do_not_vouch_for_their_empty_disks(world):
    file = await world.device().create(b"saved")
    await asyncio.sleep(5)
    holders = world.holders(file)
    again, restarted, away = holders[:3], holders[3:7], holders[7:]
    for server in holders:
        server.kill()
    for server in again:
        server.set_up_again()
    for server in (*again, *restarted):
        server.start()
    await asyncio.sleep(30)
    assert not any(server.server.membership.ready for server in again)
    result = await outcome((await world.device().open(file.cap)).read())
    assert isinstance(result, UnavailableError) and not isinstance(result, NotFoundError)
    for server in away:
        server.start()
    await world.until(lambda: all(server.server and server.server.membership.ready for server in holders))
    assert await (await world.device().open(file.cap)).read() == b"saved"
