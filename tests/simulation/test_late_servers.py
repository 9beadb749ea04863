"""Servers take no slowness for failure, and while they are late they start only work that adds a vote."""

import asyncio

from tenfold.protocol.membership.silence import PUT_OFF_S, Delay
from tenfold.protocol.wire.group_messages import Invite
from tests.simulation.test_alarms import settled
from tests.simulation.world import simulated


async def keep_late(world, servers, queue_s, length_s):
    """Their queues grow by half a second each second, up to this length."""
    began_s = world.clock()
    while (passed_s := world.clock() - began_s) < length_s:
        for server in servers:
            server.busy_until = max(server.busy_until, world.clock() + min(queue_s, passed_s / 2))
        await asyncio.sleep(0.1)


@simulated(servers=14, group_bits=0)
async def test_no_holder_is_replaced_while_every_server_answers_eight_seconds_late(world):
    _, _, requests = await settled(world)
    late = asyncio.ensure_future(keep_late(world, world.servers, 8, 60))
    while not late.done():
        assert not any(one.server.membership.is_absent(other.key) for one in world.servers for other in world.servers)
        await asyncio.sleep(0.5)
    assert Invite.__name__ not in requests


@simulated(servers=14, group_bits=0)
async def test_late_servers_replace_holders_that_block_saves_but_put_off_handing_the_slots_back(world):
    file, holders, _ = await settled(world)
    late = asyncio.ensure_future(keep_late(world, world.servers, 1, 200))
    await asyncio.sleep(10)
    for server in holders[:4]:
        server.kill(power=True)
    await world.until(lambda: all(one.up and one.standing(file).witness for one in world.holders(file)), 40)
    world.calm()
    await asyncio.sleep(PUT_OFF_S - 10)
    assert not set(holders[:4]) & set(world.holders(file))
    await world.until(lambda: set(holders[:4]) & set(world.holders(file)))
    assert not late.done()
    late.cancel()


@simulated(servers=14, group_bits=0)
async def test_late_servers_wait_a_minute_before_they_fill_slots_that_no_save_needs(world):
    file, holders, requests = await settled(world)
    late = asyncio.ensure_future(keep_late(world, world.servers, 1, 200))
    await asyncio.sleep(10)
    for server in holders[:2]:
        server.kill(power=True)
    await asyncio.sleep(PUT_OFF_S)
    assert Invite.__name__ not in requests
    await world.until(lambda: all(one.up and one.standing(file).witness for one in world.holders(file)))
    assert not late.done()
    late.cancel()


def test_three_servers_that_answer_late_on_purpose_cannot_make_another_wait_longer():
    delay = Delay()
    for number in range(9):
        delay.note(bytes([number]), 9.0 if number < 3 else 0.01, 0.0)
    assert delay.usual_s(1.0) == 0.01


@simulated(converges=False)
async def test_three_slow_holders_make_no_other_take_itself_for_late(world):
    """Those with the highest keys send few beats of their own, so they have timed only a few fellows."""
    slow, others = world.servers[:3], world.servers[3:]
    await world.device().create(b"")
    await asyncio.sleep(5)
    for server in slow:
        server.latency_s = 0.4
    for _ in range(240):
        await asyncio.sleep(0.5)
        assert not any(server.server.membership.contacts.is_late for server in others)
