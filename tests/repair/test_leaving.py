"""A server has left only when the grid needs neither its shares nor its answers."""

import asyncio

import pytest

from tenfold.admin.overview import state_of
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.repair_messages import Supply
from tests.history.convergence import eventually
from tests.repair.scripts import KIB, head, restored
from tests.simulation.by_hand import Hand
from tests.simulation.test_eras import declare_lost, empty
from tests.simulation.world import simulated


async def status(server):
    return await server.run(server.server.reporter.status())


async def leave(*servers):
    for server in servers:
        await server.run(server.server.membership.leave())


async def has_left(server):
    return state_of(await status(server), retired=True) == "left"


async def until_left(server, limit_s=60):
    async def complaint():
        return None if await has_left(server) else await status(server)

    assert await eventually(complaint, limit_s) is None


async def publish(world):
    device, news = world.device(), News(world.roster.serial, world.roster_raw)
    for server in world.servers:
        if server.server:
            await device.run(device.grid.peers.ask(server.key, news, 5))


async def stored(world):
    file = await world.device().create(world.random.randbytes(256 * KIB))
    await restored(world, file)
    await asyncio.sleep(5)
    return file


async def replaced_while_away(world, file, count=2):
    away = world.holders(file)[:count]
    for server in away:
        server.kill()
    await world.until(lambda: not set(away) & set(world.holders(file)))
    return away


@simulated(servers=14, group_bits=0)
async def test_a_leaver_that_lost_its_slots_in_an_outage_stays_until_its_shares_have_moved(world):
    file = await stored(world)
    copying = world.hold(Supply)
    await leave(*world.holders(file)[:2])
    leavers = await replaced_while_away(world, file)
    for server in leavers:
        server.start()
    await asyncio.sleep(60)
    for server in leavers:
        assert not await has_left(server)
        assert (await status(server)).owed_examples == (file.cap.index,)
    copying.release()
    for server in leavers:
        await until_left(server)  # The stand-ins do not wait for them to take their slots back.
        server.bury()
    await restored(world, file, limit_s=0.1)


@simulated(servers=11, group_bits=0)
async def test_a_leaver_stays_if_its_slot_moves_although_the_copying_failed(world):
    file = await stored(world)
    leaver, copying = world.holders(file)[0], world.hold(Supply)
    await leave(leaver)
    await world.until(lambda: leaver not in world.holders(file), 600)
    await asyncio.sleep(600)
    assert not await has_left(leaver)
    copying.lift()
    await until_left(leaver, 1200)
    assert await head(world.holders(file)[0], file)


@simulated(servers=11, group_bits=0, converges=False)
async def test_a_version_that_was_never_saved_holds_no_leaver_up(world):
    file = await stored(world)
    hand = Hand(world, file)
    leaver = hand.holders[0]
    failed = hand.sign(await head(leaver, file), b"failed")
    await hand.send(failed, leaver)
    await leave(leaver)
    await until_left(leaver)
    assert await head(leaver, file) == failed.header


@simulated(converges=False, group_bits=0)
async def test_leavers_whose_group_has_lost_its_disks_hand_over_once_those_are_declared_lost(world):
    await stored(world)
    leavers = world.servers[:8]
    await empty(world, leavers)
    await world.add_servers(8, wait=False)
    await leave(*leavers)
    world.retire(*leavers)
    await publish(world)
    await declare_lost(world)
    for server in leavers:
        await until_left(server, 600)


@pytest.mark.parametrize("together", [False, True])
@simulated(servers=21, group_bits=0)
async def test_leavers_wait_to_be_retired_if_their_council_would_be_at_risk(world, together):
    await stored(world)
    leavers = world.servers[:11]
    for server in leavers:
        await leave(server)
        await asyncio.sleep(0 if together else 20)
        if await has_left(server):
            server.bury()
    await asyncio.sleep(120)
    waiting = [server for server in leavers if server.server]
    assert len(waiting) >= 4 and [(await status(server)).councils for server in waiting] == [1] * len(waiting)
    world.retire(*leavers)
    await publish(world)
    for server in waiting:
        await until_left(server, 120)
        server.bury()
    for server in world.servers[11:15]:
        server.kill()
        server.start()
        await world.until(lambda server=server: server.server and server.server.membership.ready)


@simulated(servers=12, group_bits=0)
async def test_a_leaver_hurries_the_stand_in_whose_shares_its_successor_still_keeps(world):
    file = await stored(world)
    gone, leaver, *_ = founders = world.holders(file)

    async def stand_in_for(server):
        server.kill()
        await world.until(lambda: server not in world.holders(file), 300)
        await asyncio.sleep(5)
        return world.holders(file)[0]

    first = await stand_in_for(gone)
    await file.write(0, b"an edit")
    assert await stand_in_for(first) not in founders
    first.start()
    await asyncio.sleep(20)
    await leave(leaver)
    await until_left(leaver)
    assert world.holders(file)[1] is first
