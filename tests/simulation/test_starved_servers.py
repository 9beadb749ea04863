"""Servers that wait for a processor must still catch up while members go on saving."""

import asyncio
import itertools
import math
from unittest import mock

import pytest

from tenfold.base.waiting import together
from tenfold.protocol.membership import renewal
from tenfold.protocol.membership.certificates import ENDORSERS
from tenfold.protocol.wire.group_messages import Endorse, Invite, News
from tenfold.server.limits.budget import Chore
from tenfold.server.membership import joining
from tenfold.server.membership.seat import Seat
from tests.simulation.test_renewal import retire_a_councillor
from tests.simulation.test_stolen_keys import view_on
from tests.simulation.world import simulated
from tests.versions.helpers import settled

HANDOVER_S = 0.05


async def keep_saving(file):
    while True:
        await file.append(b".")
        await asyncio.sleep(0.3)


@pytest.mark.parametrize(("cached", "limit_s"), [(1, 20), (0, 120)])
@simulated()
async def test_a_returning_holder_soon_has_its_earlier_versions(world, cached, limit_s):
    device, away = world.device(), world.servers[0]
    ledger, *files = [await device.create(b"_") for _ in range(9)]

    async def rewrite_all(times):
        for _ in range(times):
            await asyncio.gather(*(file.replace(world.random.randbytes(20_000)) for file in files))

    await rewrite_all(2)
    away.kill()
    await rewrite_all(20)
    await settled()
    for server in world.servers:
        server.drive.handover_s, server.drive.cached = HANDOVER_S, cached
    saving = asyncio.create_task(keep_saving(ledger))
    away.start()
    await world.until(lambda: away.server and away.server.membership.ready)
    await world.until(lambda: not away.server.repair.stats().lacks_history, limit_s)
    saving.cancel()


async def lose_a_third(world):
    """Four holders go, and the 13 councillors that are left give too few receipts. So each endorser must publish."""
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders = world.holders(file)
    gone = [*holders[:4], *[server for server in world.servers if server not in holders][:4]]
    for server in gone:
        server.kill(power=True)
    return lambda: not {*gone} & {*world.holders(file)}


@simulated(servers=21, group_bits=0, seeds=range(2))
async def test_stand_ins_do_not_ask_a_whole_slow_council_to_endorse_them(world):
    for server in world.servers:
        server.latency_s = 0.3
    is_replaced, asked = await lose_a_third(world), []
    world.hold(Endorse, where=lambda request: asked.append(request.holding))
    await world.until(is_replaced)
    assert sum(asked) <= 4 * 1.5 * ENDORSERS


@simulated(servers=21, group_bits=0, seeds=range(2))
async def test_an_endorser_publishes_once_for_stand_ins_that_come_together(world):
    is_replaced = await lose_a_third(world)
    publish = world.patches.enter_context(mock.patch.object(joining, "publish", mock.Mock(wraps=joining.publish)))
    await world.until(is_replaced)
    assert publish.call_count <= 4 * 2 + 2 * ENDORSERS  # Each stand-in publishes its bid, and that it holds the slot.


async def lack_credit(world, server):
    """Its members wait for the processor, and other groups always have more urgent work."""
    budget = server.server.membership.budget
    budget._members = mock.Mock(asked_at=math.inf, wait_s=1.0)

    async def work():
        while True:
            await budget.turn(Chore.MEMBERSHIP, 100)

    await server.run(together([work(), work()], 2))


async def hear_late(world, server):
    """On a large grid a group's turn can be 80 s away, and each holder counts that from when it hears."""
    world.patches.enter_context(mock.patch.object(renewal, "delay_s", return_value=80))
    news = world.hold(News, targets=[server])
    await asyncio.sleep(110)
    news.release()


@pytest.mark.parametrize("hindrance", [lack_credit, hear_late])
@simulated(servers=14, group_bits=0, converges=False)
async def test_a_busy_holder_renews_its_slot_before_that_counts_as_vacant(world, hindrance):
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders, invited = world.holders(file), []
    hindering = asyncio.create_task(hindrance(world, holders[5]))
    await asyncio.sleep(1)
    world.hold(Invite, where=invited.append)
    retire_a_councillor(world, view_on(holders[0], file))
    holders[0].kill()
    holders[0].roster = world.roster, world.roster_raw
    holders[0].start()
    await asyncio.sleep(250)
    hindering.cancel()
    assert all(holder.generation for holder in view_on(holders[0], file).holders)
    assert not invited


@simulated(servers=21, group_bits=0, converges=False)
async def test_a_councillors_debt_does_not_spoil_a_bare_majoritys_publication(world):
    """Stand-ins that come together go into debt, and out of it, between each other's two rounds."""
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holder, *_ = holders = world.holders(file)
    debtor, *away = [server for server in world.servers if server not in holders]
    debts = itertools.cycle((0, 1))

    def boot(seat):
        return seat.local.boot | (seat.local.key == debtor.key and next(debts))

    world.patches.enter_context(mock.patch.object(Seat, "boot", property(boot)))
    for server in away:
        server.pause()
    seat, began_s = holder.server.membership.seat(file.cap.index), world.clock()
    await holder.run(joining.publish(seat, seat.view))
    assert world.clock() - began_s < 1
