"""A save whose only honest witnesses are stand-ins in debt is as safe as any other."""

import asyncio

from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.group_messages import Poll
from tenfold.protocol.wire.messages import Announce, Look, Write
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.test_early_votes import large_group, replaced_early
from tests.simulation.test_membership_schedules import read_from
from tests.simulation.test_two_grids import Frozen
from tests.simulation.world import simulated


async def saved_on_five_debtors(world):
    """Two holders only pretend to store it, and the other three miss it."""
    file, cold, holders, _ = await large_group(world)
    debtors, hand = await replaced_early(world, file, holders[:5]), Hand(world, file, file.device)
    await file.replace(b"v1")
    await asyncio.sleep(30)
    for liar in holders[5:7]:
        report, seen = await hand.ask(liar, Look(0, file.cap.index)), await hand.ask(liar, Poll(Group(0, 0), 1, 0))
        Frozen(world, liar, file.device, report, seen)
    world.hold(Write, Announce, sources=[file.device], targets=holders[7:])
    return file, cold, debtors, await file.replace(b"v2")


@simulated(servers=21, group_bits=0, converges=False)
async def test_holders_that_missed_it_soon_get_it(world):
    file, _, _, saved = await saved_on_five_debtors(world)
    await asyncio.sleep(60)
    for holder in world.holders(file)[7:]:
        assert (await holder.state(file.cap.index)).floor().sequence == saved.sequence


@simulated(servers=21, group_bits=0, converges=False)
async def test_the_successors_of_two_of_them_do_not_deny_it(world):
    file, cold, debtors, _ = await saved_on_five_debtors(world)
    world.network.partition([hurrying := world.device()], debtors[2:])
    saving = asyncio.ensure_future(outcome((await hurrying.open(cold.cap)).append(b"!")))
    await replaced_early(world, file, debtors[:2])
    content = await read_from(world, file, [server for server in world.servers if server not in debtors[2:]])
    await saving
    assert content != b"v1"
