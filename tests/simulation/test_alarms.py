"""Holders that block a save are replaced within seconds, and those that are merely slow are not."""

import asyncio
from statistics import median

import pytest

from bench.blocked_save import measure
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.group_messages import Invite, Poll
from tests.simulation.taps import kind_of
from tests.simulation.world import simulated


@pytest.mark.parametrize("power", [True, False])
@pytest.mark.parametrize(("holders", "others", "limit_s"), [(4, 0, 3.5), (1, 7, 5), (4, 4, 5)])
def test_a_save_to_a_file_that_has_just_lost_holders_waits_only_seconds(holders, others, limit_s, power):
    """Heartbeats alone take 9 s or more. A lost packet can add a second or two to any one run."""
    assert median(measure(seed, holders, others, power=power)[0] for seed in range(3)) < limit_s


async def settled(world):
    """Returns a file, its holders, and a list that gets the kind of every request between servers."""
    for server in world.servers:
        server.latency_s = 0.02
    file = await world.device().create(b"minutes")
    await asyncio.sleep(15)
    await file.append(b"!")
    requests = []

    def note(end, number, body):
        if end.dialed and end.local in world.servers:
            requests.append(kind_of(body))
        return body

    note.stop = lambda: None
    world.network.taps.append(note)
    return file, world.holders(file), requests


async def sound_alarms(world, file, holders, length_s):
    device, ends_s = world.device(), world.clock() + length_s
    alarm = Poll(Group.of(file.cap.index, 0), is_alarm=True)
    while world.clock() < ends_s:
        await asyncio.gather(*(device.run(device.grid.peers.ask(server.key, alarm, 5)) for server in holders))


@pytest.mark.parametrize("paused", [0, 3])
@simulated(servers=21, group_bits=0)
async def test_false_alarms_depose_nobody_while_saves_go_through(world, paused):
    file, holders, requests = await settled(world)
    for server in holders[:paused]:
        server.pause()
    await sound_alarms(world, file, holders[3:], 2.5)
    await file.append(b"!")
    assert Invite.__name__ not in requests


@simulated(servers=21, group_bits=0)
async def test_a_member_that_keeps_sounding_alarms_costs_a_holder_one_poll_a_second(world):
    file, holders, requests = await settled(world)
    await sound_alarms(world, file, holders[:1], 10)
    assert 20 <= requests.count(Poll.__name__) <= 10 * 20


@simulated(servers=21, group_bits=0)
async def test_four_far_holders_keep_their_slots_although_every_save_waits_for_one(world):
    file, holders, requests = await settled(world)
    for server in holders[:4]:
        server.latency_s = 0.6
    await asyncio.sleep(60)
    for _ in range(5):
        await asyncio.gather(file.append(b"!"), sound_alarms(world, file, holders[4:], 1))
    assert Invite.__name__ not in requests


@pytest.mark.parametrize("stall_s", [0.3, 0.6, 0.85])
@simulated(servers=21, group_bits=0)
async def test_four_holders_that_stall_for_under_a_second_keep_their_slots(world, stall_s):
    file, holders, _ = await settled(world)
    for server in holders[:4]:
        server.busy_until = world.clock() + stall_s
    await file.append(b"!")
    await asyncio.sleep(10)
    assert world.holders(file) == holders and all(bid.tenure.number == 0 for bid in world.views(file)[0].bids)


@simulated(servers=21, group_bits=0)
async def test_a_holder_that_cannot_reach_four_others_does_not_get_them_replaced(world):
    file, holders, requests = await settled(world)
    world.network.partition(holders[9:], holders[:4])
    await sound_alarms(world, file, holders[9:], 3)
    world.calm()
    await asyncio.sleep(10)
    assert Invite.__name__ in requests
    assert all(bid.tenure.number == 0 for view in world.views(file) for bid in view.bids)


@simulated(servers=21, group_bits=0)
async def test_alarms_on_a_grid_whose_lines_have_all_just_slowed_down_depose_nobody(world):
    file, holders, requests = await settled(world)
    for server in world.servers:
        server.latency_s = 0.9 if server in holders[:4] else 0.5
    await asyncio.gather(file.append(b"!"), sound_alarms(world, file, holders[4:], 4))
    assert Invite.__name__ not in requests
