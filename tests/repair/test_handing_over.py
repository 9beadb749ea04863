"""Votes move quickly and shares lazily, and no share is freed before its replacement is safe."""

import asyncio

import pytest

from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.protocol.file.danger import patience_s
from tenfold.protocol.wire.repair_messages import Supply, Verify
from tenfold.store.volume import LOG_NAMES
from tests.repair.scripts import MIB, Traffic, head, record, repair, restored, rot
from tests.repair.test_leaving import publish
from tests.repair.test_stand_ins import ten_copies
from tests.simulation.planted import swap
from tests.simulation.world import simulated

NO_SCRUBBING = swap("server.repair.scrub.REST_S", (1e6, 1e6))


async def complete_copies(server, file):
    return [copy for copy in (await server.state(file.cap.index)).copies if not copy.missing]


@simulated(servers=12)
async def test_a_share_is_kept_while_its_replacement_has_rot_that_its_holder_has_not_noticed(world):
    world.patches.enter_context(NO_SCRUBBING())
    file = await world.device().create(world.random.randbytes(4 * MIB))
    await restored(world, file)
    leaver = world.holders(file)[0]
    good = await record(leaver, file, 777)
    asking = world.hold(Verify)
    await leaver.run(leaver.server.membership.leave())
    await world.until(lambda: world.holders(file)[0] is not leaver)
    successor = world.holders(file)[0]
    refilling = world.hold(Supply, sources=[successor])
    await rot(world, successor, good[:64])
    asking.lift()
    await asyncio.sleep(120)
    assert await complete_copies(leaver, file)
    assert refilling.caught, "being asked has made the successor notice"
    refilling.release()
    await ten_copies(world, file, 200)
    assert await record(successor, file, 777) == good


@simulated(servers=13, group_bits=0, converges=False)
async def test_a_share_is_kept_while_a_stand_in_has_only_the_changes(world):
    file = await world.device().create(world.random.randbytes(MIB))
    await restored(world, file)
    away = world.holders(file)[:2]
    for server in away:
        server.kill(power=True)
    await world.until(lambda: not set(away) & set(world.holders(file)))
    await file.write(0, b"changed")
    away[0].start()
    await world.until(lambda: away[0].server)
    copying = world.hold(Supply)
    await away[0].run(away[0].server.membership.leave())
    await asyncio.sleep(300)
    assert world.holders(file)[0] is not away[0] and await complete_copies(away[0], file)
    copying.release()
    await repair(world, file)
    await asyncio.sleep(300)
    assert await complete_copies(world.holders(file)[0], file) and not await head(away[0], file)


async def former_holder_without_its_log(world):
    """A file, and a server that is down and has its share of a slot that has moved."""
    file = await world.device().create(world.random.randbytes(MIB))
    await restored(world, file)
    await asyncio.sleep(60)
    former = world.holders(file)[0]
    former.kill()
    former.restore({name: data for name, data in former.snapshot().items() if name not in LOG_NAMES})
    await world.add_servers(1)
    world.retire(former)
    await publish(world)
    await world.until(lambda: former not in world.holders(file))
    return file, former


@simulated(servers=12, group_bits=0)
async def test_a_store_that_has_lost_its_log_still_frees_the_shares_of_a_slot_that_has_moved(world):
    file, former = await former_holder_without_its_log(world)
    asking = world.hold(Verify)
    former.start()
    await world.until(lambda: former.server)
    assert former.server.store.fresh and await complete_copies(former, file)
    asking.lift()
    await asyncio.sleep(300)
    assert not await complete_copies(former, file)
    await restored(world, file)


@pytest.mark.parametrize("power", [False, True])
@simulated(servers=12, group_bits=0, converges=False)
async def test_a_kill_at_any_moment_of_that_start_loses_no_mark(world, power):
    _, former = await former_holder_without_its_log(world)
    damaged, came_up_fresh = former.snapshot(), set()
    world.hold(Verify)
    for changes in range(1, 40):
        former.restore(damaged)
        former.kill_after(changes, power=power)
        former.start()
        await asyncio.sleep(5)
        former.kill()
        former.start()
        await world.until(lambda: former.server)
        assert former.server.repair.surplus.marks
        came_up_fresh.add(former.server.store.fresh)
    assert came_up_fresh == {True, False}


@pytest.mark.parametrize("lost", [2, 3])
@simulated(servers=16, group_bits=0)
async def test_holders_that_are_away_for_a_while_lose_their_votes_and_have_little_copied(world, lost):
    file = await world.device().create(world.random.randbytes(MIB))
    await restored(world, file)
    holders, traffic = world.holders(file), Traffic(world)
    for server in holders[:lost]:
        server.kill(power=True)
    await asyncio.sleep(15)
    assert all(server.up and server.standing(file).witness for server in world.holders(file))
    await file.write(5 * CHUNK_BYTES, b"meanwhile")
    await asyncio.sleep(60)
    world.calm()
    await world.until(lambda: world.holders(file) == holders)
    await ten_copies(world, file)
    assert traffic.records_in.total() <= lost * 3 * RECORD_BYTES


@simulated(servers=13, group_bits=0, converges=False)
async def test_a_stand_in_copies_once_the_holder_is_really_gone_even_if_it_restarts_meanwhile(world):
    file = await world.device().create(world.random.randbytes(MIB))
    await restored(world, file)
    for server in world.holders(file)[:2]:
        server.bury()
    await asyncio.sleep(30)
    stand_ins = world.holders(file)[:2]
    for step, copied in (0.6, False), (0.5, True):
        stand_ins[0].kill()
        for server in stand_ins:
            server.skew_s += step * patience_s(2, files=1)
        stand_ins[0].start()
        await asyncio.sleep(20)
        assert [bool(await head(server, file)) for server in stand_ins] == [copied] * 2


@simulated(servers=16, group_bits=0, converges=False)
async def test_waiting_stand_ins_copy_as_soon_as_their_group_is_in_danger(world):
    file = await world.device().create(world.random.randbytes(MIB))
    await restored(world, file)
    holders = world.holders(file)
    for pair in holders[:2], holders[2:4]:
        await asyncio.sleep(60)
        for server in pair:
            server.bury()
    await restored(world, file, limit_s=30)
