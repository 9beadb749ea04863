"""Servers that answer calls, but whose own calls are dropped or refused, do no harm to their groups."""

import asyncio

import pytest

from tenfold.errors import TenfoldError
from tenfold.protocol.membership.succession import GRACE_S
from tenfold.protocol.wire.group_messages import Beat, Seen
from tenfold.protocol.wire.messages import Refused
from tests.simulation.machines import outcome
from tests.simulation.taps import Rule
from tests.simulation.test_absent_newcomers import revoke
from tests.simulation.world import simulated


class DroppedCalls(Rule):
    def __call__(self, end, number, body):
        return None if end.dialed and end.local in self._sources and end.remote in self._targets else body


class DroppedReplies(Rule):
    def __call__(self, end, number, body):
        return body if end.dialed else super().__call__(end, number, body)


def drop_calls(world, servers, but_to=()):
    return DroppedCalls(world.network, (), servers, [one for one in world.servers if one not in but_to], None)


async def stored(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(10)
    return file, world.holders(file)


@pytest.mark.parametrize("stuck", [1, 4])
@simulated(servers=20, group_bits=0, converges=False)
async def test_stand_ins_that_cannot_join_are_passed_over(world, stuck):
    file, holders = await stored(world)
    nearest = file.device.grid.peers.groups.stand_ins(file.cap.index)[:stuck]
    drop_calls(world, [server for server in world.servers if server.key in nearest])
    for server in holders[:4]:
        server.kill()
    await world.until(lambda: set(holders[:4]).isdisjoint(world.holders(file)), 30)
    await file.append(b"A")


@simulated(servers=14, group_bits=0, converges=False)
async def test_they_are_invited_again_if_no_other_is_free(world):
    file, holders = await stored(world)
    dropped = drop_calls(world, [server for server in world.servers if server not in holders][:2])
    for server in holders[:4]:
        server.kill()
    await asyncio.sleep(120)
    dropped.lift()
    await world.until(lambda: set(holders[:4]).isdisjoint(world.holders(file)))


@simulated(converges=False)
async def test_one_of_them_still_makes_the_seventh_after_a_power_cut(world):
    file, holders = await stored(world)
    for server in holders:
        server.kill(power=True)
    drop_calls(world, holders[:1])
    for server in holders[:7]:
        await asyncio.sleep(60 * (server is holders[6]))
        server.start()
    await asyncio.sleep(30)
    assert await file.read() == b"_"


@pytest.mark.parametrize("reach_each_other", [False, True])
@simulated(servers=20, group_bits=0, converges=False)
async def test_restarted_holders_that_cannot_rejoin_are_replaced_until_they_can(world, reach_each_other):
    file, holders = await stored(world)
    dropped = drop_calls(world, holders[:4], holders[: 4 * reach_each_other])
    for server in holders[:4]:
        server.kill()
        server.start()
        await asyncio.sleep(5)
    await asyncio.sleep(30)
    await file.append(b"A")
    await world.until(lambda: set(holders[:4]).isdisjoint(world.holders(file)), 2 * GRACE_S)
    dropped.lift()
    await world.until(lambda: world.holders(file) == holders, 300)


@simulated(converges=False)
async def test_a_grid_recovers_after_every_server_has_taken_itself_for_such_a_one(world):
    file, holders = await stored(world)
    unanswered = DroppedReplies(world.network, (Beat, Seen, Refused), None, None, lambda _: True)
    for server in holders:
        server.kill()
        server.start()
    await asyncio.sleep(60)
    unanswered.lift()
    await asyncio.sleep(20)
    await file.append(b"A")


@simulated(servers=14, group_bits=0, converges=False)
async def test_one_that_cannot_take_its_slot_back_keeps_no_other_from_its_own(world):
    file, holders = await stored(world)
    world.isolate(*holders[:2])
    await world.until(lambda: set(holders[:2]).isdisjoint(world.holders(file)))
    await file.append(b"A")
    drop_calls(world, holders[:1])
    world.network.heal()
    await world.until(lambda: holders[1] in world.holders(file), 150)


CUT_OFF = pytest.mark.xfail(strict=True, raises=AssertionError, reason="they answer as the survivors of an outage do")


@pytest.mark.parametrize("is_cut_off", [False, pytest.param(True, marks=CUT_OFF)])
@simulated(group_bits=0, converges=False)
async def test_revoked_holders_that_come_back_give_an_idle_device_no_old_version(world, is_cut_off):
    idle, holders = await stored(world)
    for server in (gone := holders[:6]):
        server.pause()
    await world.add_servers(6, wait=False)
    await revoke(world, *gone)
    await (await world.device().open(idle.cap)).append(b"A")
    world.network.partition(gone, [server for server in world.servers if is_cut_off and server not in gone])
    for server in gone:
        server.resume()
    await asyncio.sleep(30)
    for server in holders[6:]:
        server.pause()
    assert await outcome(idle.read()) != b"_"


@simulated(servers=15, group_bits=0, converges=False)
async def test_four_holders_whose_key_folders_hang_are_replaced(world):
    file, holders = await stored(world)
    for server in holders[:4]:
        server.key_drive.hung_until = world.clock() + 1000
    await outcome(file.append(b"A"))
    await asyncio.sleep(30)
    await file.append(b"B")


@simulated(converges=False)
async def test_a_notice_that_waits_for_two_slow_syncs_of_the_key_folder_counts_as_hung(world):
    files, slow = [await world.device().create(b"_") for _ in range(2)], world.servers[0]
    await asyncio.sleep(40)
    slow.key_drive.sync_s = 8
    for file in files:
        await file.append(b"A")
        await asyncio.sleep(1)
    await asyncio.sleep(11)
    assert slow.server.membership.guard.hung_s > 10


@simulated(servers=15, group_bits=0, converges=False)
async def test_four_holders_whose_key_folders_are_very_slow_are_replaced(world):
    file, holders = await stored(world)
    for server in holders[:4]:
        server.key_drive.sync_s = 8
    waits_s = []
    for _ in range(12):
        began_s = world.clock()
        await outcome(file.append(b"A"))
        waits_s.append(world.clock() - began_s)
        await asyncio.sleep(3)
    assert max(waits_s[6:]) < 3


async def save_slowly(file, servers, saves):
    for server in servers:
        server.key_drive.sync_s = 6
    outcomes = []
    for _ in range(saves):
        outcomes.append(await outcome(file.append(b"A")))
        await asyncio.sleep(10)
    return outcomes


@simulated(servers=12, group_bits=0)
async def test_a_holder_gets_its_slot_back_once_its_key_folder_is_quick_again(world):
    file, holders = await stored(world)
    await save_slowly(file, holders[:1], 4)
    await world.until(lambda: holders[0] not in world.holders(file), 120)
    await asyncio.sleep(600)
    assert holders[0] not in world.holders(file)
    holders[0].key_drive.sync_s = 0
    await world.until(lambda: holders[0] in world.holders(file), 300)


@simulated(servers=12, group_bits=0)
async def test_so_it_does_if_that_folder_has_failed_in_between(world):
    file, holders = await stored(world)
    await save_slowly(file, holders[:1], 4)
    await world.until(lambda: holders[0] not in world.holders(file), 120)
    holders[0].key_drive.failing_syncs = 10**6
    await asyncio.sleep(60)
    holders[0].key_drive.failing_syncs = holders[0].key_drive.sync_s = 0
    await asyncio.sleep(400)
    assert holders[0] in world.holders(file)


@simulated(servers=12, group_bits=0)
async def test_one_slow_sync_of_the_key_folder_costs_no_slot(world):
    file, holders = await stored(world)
    for _ in range(4):
        await save_slowly(file, holders[:1], 1)
        holders[0].key_drive.sync_s = 0
        await file.append(b"B")
        await asyncio.sleep(120)
        assert world.holders(file) == holders


@simulated(servers=13, group_bits=0)
async def test_saves_resume_after_every_key_folder_was_slow(world):
    file, _ = await stored(world)
    await save_slowly(file, world.servers, 10)
    for server in world.servers:
        server.key_drive.sync_s = 0
    await asyncio.sleep(60)
    await file.append(b"B")


@simulated(converges=False)
async def test_four_very_slow_key_folders_fail_no_save_on_a_grid_without_spare_servers(world):
    file, holders = await stored(world)
    assert not any(isinstance(one, TenfoldError) for one in await save_slowly(file, holders[:4], 10))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a notice waits for the sync under way and for its own")
@simulated(converges=False)
async def test_four_very_slow_key_folders_fail_no_save_while_several_files_are_being_saved(world):
    async def save(file, after_s):
        await asyncio.sleep(after_s)
        return [await outcome(file.append(b"A")) for _ in range(4)]

    files = [(await stored(world))[0] for _ in range(6)]
    for server in world.servers[:4]:
        server.key_drive.sync_s = 8
    outcomes = await asyncio.gather(*(save(file, after_s) for after_s, file in enumerate(files)))
    assert not any(isinstance(one, TenfoldError) for own in outcomes for one in own)


@simulated(converges=False)
async def test_a_key_folder_that_cannot_be_synced_is_logged_once(world):
    file, holders = await stored(world)
    holders[0].key_drive.failing_syncs = 10**6
    for _ in range(50):
        await file.append(b"A")
        await asyncio.sleep(1)
    assert world.story().count("cannot keep notes") == 1
