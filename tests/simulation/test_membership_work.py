"""Membership does little more than it must, and still notices whatever it waits for."""

import asyncio

import pytest

from bench.membership import count
from tenfold.protocol.wire.group_messages import Invite, News, Seen
from tests.simulation.test_stolen_keys import view_on
from tests.simulation.world import simulated


@pytest.mark.parametrize("seed", range(2))
def test_replacing_a_slot_takes_few_polls(seed):
    counts = count("replace", seed)
    assert counts["Poll"] <= 150
    assert counts["joins"] == 1


@pytest.mark.parametrize("seed", range(2))
def test_a_renewal_compares_no_files_and_each_server_gets_the_roster_once(seed):
    counts = count("renew", seed)
    assert counts["Poll"] <= 700
    assert counts["joins"] == 0
    assert counts["rosters sent"] == counts["rosters verified"] == 23


@simulated(servers=24, group_bits=0, seeds=range(2))
async def test_servers_that_came_back_with_full_disks_get_their_slots_soon_after_they_have_room(world):
    file = await world.device().create(b"data")
    holders = world.holders(file)
    full = holders[-3:]
    for server in full:
        server.wipe()
    await world.until(lambda: not {*full} & {*world.holders(file)})
    for server in full:
        server.drive.fill(100_000)
        server.start()
    await asyncio.sleep(95)
    assert not {*full} & {*world.holders(file)}
    for server in full:
        server.drive.make_room()
    await world.until(lambda: world.holders(file) == holders, 15)


@simulated(servers=24, group_bits=0)
async def test_three_leaders_that_do_nothing_delay_a_replacement_only_a_little(world):
    file = await world.device().create(b"data")
    await asyncio.sleep(5)
    holders = world.holders(file)
    world.hold(Invite, sources=holders[:3])
    for server in holders[-2:]:
        server.kill()
    await world.until(lambda: not {*holders[-2:]} & {*world.holders(file)}, 25)
    await world.until(lambda: all(server.standing(file).witness for server in world.holders(file)), 5)
    assert view_on(holders[3], file).servers[:8] == tuple(server.key for server in holders[:8])


@simulated(servers=14, group_bits=0)
async def test_a_server_gets_a_new_roster_although_three_withhold_it(world):
    file = await world.device().create(b"data")
    *others, last = world.holders(file)
    world.hold(News, sources=others[:3], targets=[last])
    world.amend(quotas={last.key: 1})
    for server in others[:3]:
        await server.run(server.server.membership._answer_self(News(world.roster.serial, world.roster_raw)))
    await world.until(lambda: last.server.membership.roster.serial == world.roster.serial, 10)


@simulated(servers=10)
async def test_a_poll_goes_on_while_answers_keep_coming(world):
    file = await world.device().create(b"data")
    first, *others = world.holders(file)
    seat = first.server.membership.seat(file.cap.index)
    holds = [world.hold(Seen, sources=[server], targets=[first]) for server in others]
    polling = first.run(seat.poll(seat.is_polled))
    for hold in holds[:3]:
        await asyncio.sleep(3)
        hold.release()
    assert len(await polling) == 4
