"""One retirement renews every group that the server sat on, so each renewal must be cheap, and they must not rush."""

import asyncio
from collections import Counter
from unittest import mock

from bench.membership import is_renewed, revoke
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership.placement import COUNCIL_SIZE
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.group_messages import Poll
from tenfold.server.server import Server
from tenfold.store.checkpoint import checkpoint
from tests.simulation.loop import Loop
from tests.simulation.test_stolen_keys import view_on
from tests.simulation.world import simulated


def retire_a_councillor(world, view):
    without_a_slot = set(view.councils[0].members) - set(view.servers)
    world.retire(next(server for server in world.servers if server.key in without_a_slot))


@simulated(servers=24, group_bits=0, seeds=range(2))
async def test_a_group_renews_within_15_s_and_without_a_storm_of_polls(world):
    file = await world.device().create(b"")
    await asyncio.sleep(5)
    holders = world.holders(file)
    retire_a_councillor(world, view_on(holders[0], file))
    times = []
    world.hold(Poll, where=lambda _: times.append(world.clock()))
    await world.add_servers(1, wait=False)
    await world.until(lambda: all(holder.generation for holder in view_on(holders[0], file).holders), 15)
    assert len(times) < 400 * COUNCIL_SIZE
    assert max(sum(at <= other < at + 1 for other in times) for at in times[::COUNCIL_SIZE]) < 150 * COUNCIL_SIZE


@simulated(servers=24, group_bits=0)
async def test_a_holder_that_takes_its_turn_is_not_reported_as_catching_up(world):
    file = await world.device().create(b"")
    await asyncio.sleep(5)
    holders = world.holders(file)
    retire_a_councillor(world, view_on(holders[0], file))
    await world.add_servers(1, wait=False)
    async with asyncio.timeout(15):
        while not all(holder.generation for holder in view_on(holders[0], file).holders):
            assert all(holder.server.membership.ready for holder in holders)
            await asyncio.sleep(0.005)


@simulated(servers=24, group_bits=0, seeds=range(4))
async def test_slow_turns_leave_seven_witnesses(world):
    """With a silent holder and long links a turn outlasts the pace, so the later slots must still wait for theirs."""
    file = await world.device().create(b"")
    await asyncio.sleep(5)
    silent, *holders = world.holders(file)
    for server in world.servers:
        server.latency_s = 0.04
    silent.kill(power=True)
    retire_a_councillor(world, view_on(holders[0], file))
    await world.add_servers(1, wait=False)
    deadline_s = world.clock() + 25
    while not all(holder.generation for holder in view_on(holders[0], file).holders[1:]):
        assert sum(server.standing(file).witness for server in holders) >= WRITE_QUORUM
        assert world.clock() < deadline_s
        await asyncio.sleep(0.02)


@simulated(servers=14, group_bits=3, converges=False)
async def test_after_a_revocation_the_groups_renew_in_turn_and_within_a_home_uplink(world):
    await asyncio.sleep(5)
    gone, *others = world.servers
    gone.bury()
    await asyncio.sleep(10)
    sent = Counter()
    world.hold(Poll, where=lambda poll: sent.update({int(world.clock() / 5): len(messages.encode(poll))}))
    world.amend(revoked=(gone.key,))
    await world.add_servers(1, wait=False)

    def is_renewed():
        seats = (seat for server in others for seat in server.server.membership.held())
        return all(holder.generation for seat in seats for holder in seat.view.holders)

    await world.until(is_renewed, 90)
    assert max(sent.values()) / 5 / len(others) < 50_000


@simulated(servers=14, group_bits=3, converges=False)
async def test_a_timer_that_fires_a_little_early_costs_no_group_its_turn(world):
    """Those of uvloop often do."""
    call_later = Loop.call_later

    def early(loop, delay_s, *arguments, **options):
        return call_later(loop, delay_s - 0.0005 * (delay_s > 1), *arguments, **options)

    await asyncio.sleep(5)
    world.patches.enter_context(mock.patch.object(Loop, "call_later", early))
    await revoke(world, world.servers[:1])
    await world.until(lambda: is_renewed(world), 45)


@simulated(servers=14, group_bits=0, converges=False)
async def test_a_new_holder_renews_its_slot_while_it_still_copies_shares(world):
    copy_group, copying = Server._copy_group, []

    async def slow_once_joined(server, group, *arguments):
        if server.membership.seat_of(group).witness:
            copying.append(server)
            await asyncio.sleep(1000)
        await copy_group(server, group, *arguments)

    world.patches.enter_context(mock.patch.object(Server, "_copy_group", slow_once_joined))
    for server in world.servers:
        server.kill()
    world.calm()
    file = await world.device().create(b"")
    leaver, holder, *_ = world.holders(file)
    await leaver.run(leaver.server.membership.leave())
    await world.until(lambda: copying)
    await revoke(world, [next(server for server in world.servers if server not in (leaver, *world.holders(file)))])
    await world.until(lambda: all(one.generation for one in view_on(holder, file).holders), 60)


@simulated(servers=21, group_bits=0, seeds=range(2), converges=False)
async def test_turns_that_take_many_seconds_do_not_overlap(world):
    file = await world.device().create(b"")
    await asyncio.sleep(5)
    holders = world.holders(file)
    for server in world.servers:
        server.request_cost_s = world.random.choice((0.03, 0.06, 0.12))
        server.latency_s = 0.2
    await revoke(world, [next(server for server in world.servers if server not in holders)])
    async with asyncio.timeout(90):
        while not is_renewed(world):
            assert sum(server.standing(file).witness for server in holders) >= len(holders) - 1
            await asyncio.sleep(0.1)
    assert world.holders(file) == holders


@simulated(servers=21, group_bits=0, converges=False)
async def test_no_turn_waits_for_the_checkpoints_that_repair_needs(world):
    async def slowly(parts):
        await asyncio.sleep(60)
        await checkpoint(parts)

    await world.device().create(b"")
    await asyncio.sleep(5)
    world.patches.enter_context(mock.patch("tenfold.store.upkeep.checkpoint", slowly))
    for server in world.servers:
        server.server.store._parts._need_checkpoint()
    await revoke(world, [next(server for server in world.servers if not server.server.membership.held())])
    await world.until(lambda: is_renewed(world), 20)
