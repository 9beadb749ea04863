"""Stand-ins vote on the files that members ask for before they have adopted the group.

Here a group takes as long to adopt as a script says: comparisons of all of it wait, unlike those of one file.
"""

import asyncio
from unittest import mock

import pytest

from tenfold.errors import UnavailableError
from tenfold.protocol.wire.messages import Announce, Write
from tenfold.server.compare.comparison import Comparison
from tests.simulation.machines import outcome
from tests.simulation.planted import agree, edit, swap
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.world import simulated


class LargeGroups:
    def __init__(self, world):
        self.are_adopted, run = False, Comparison.run

        async def slowly(*arguments):
            while not self.are_adopted:
                await asyncio.sleep(0.5)
            await run(*arguments)

        world.patches.enter_context(mock.patch.object(Comparison, "run", slowly))


def seat_of(server, file):
    return server.server.membership.seat(file.cap.index)


async def replaced_early(world, file, away):
    def done():
        return all(world.holders(file)[slot].up and seat_of(world.holders(file)[slot], file).early for slot in slots)

    slots = [world.holders(file).index(server) for server in away]
    for server in away:
        server.kill(power=True)
    await world.until(done)
    return [world.holders(file)[slot] for slot in slots]


async def large_group(world):
    cold = await world.device().create(b"cold")
    file, holders = await stored_everywhere(world, b"v1")
    return file, cold, holders, LargeGroups(world)


@simulated(servers=15, group_bits=0)
async def test_the_first_save_after_four_holders_vanish_does_not_wait_for_the_group(world):
    file, cold, holders, groups = await large_group(world)
    for server in holders[:4]:
        server.kill(power=True)
    began_s = world.clock()
    await file.replace(b"v2")
    assert world.clock() - began_s < 10
    stand_ins = [server for server in world.holders(file) if server not in holders]
    assert any(server.standing(file).witness for server in stand_ins)
    assert not any(server.standing(cold).witness for server in stand_ins)
    groups.are_adopted = True
    await world.until(lambda: all(server.up and server.standing(cold).witness for server in world.holders(file)))
    assert not any(seat_of(server, file).debt for server in stand_ins)


@simulated(servers=21, group_bits=0, converges=False)
async def four_stand_ins_answer_for_a_file_that_nobody_has_used(world):
    file, cold, holders, _ = await large_group(world)
    stand_ins = await replaced_early(world, file, holders[:4])
    assert await read_from(world, cold, [server for server in world.servers if server not in holders]) is None
    for server in stand_ins:
        assert server.standing(cold).witness
        assert (await server.state(cold.cap.index)).floor().sequence


def test_a_stand_in_never_denies_a_save_that_its_slot_has_acknowledged():
    four_stand_ins_answer_for_a_file_that_nobody_has_used()
    with swap("server.membership.adopting.Adoption.run_for", agree)(), pytest.raises(AssertionError):
        four_stand_ins_answer_for_a_file_that_nobody_has_used()


@simulated(servers=15, group_bits=0, converges=False)
async def test_nor_a_claim(world):
    file, _, holders, _ = await large_group(world)
    rival = world.device()
    held = world.hold(Write, sources=[rival])
    saving = (await rival.open(file.cap)).append(b"!")
    await world.until(lambda: held.caught)
    claim = (await holders[9].state(file.cap.index)).claim
    rival.kill()
    saving.cancel()
    stand_ins = await replaced_early(world, file, holders[:4])
    assert await read_from(world, file, world.servers) == b"v1"
    await world.until(lambda: all(server.standing(file).witness for server in stand_ins))
    assert claim
    assert [(await server.state(file.cap.index)).claim for server in stand_ins] == [claim] * 4


@simulated(servers=15, group_bits=0)
async def test_stand_ins_that_lose_power_in_debt_vote_early_again(world):
    file, _, holders, groups = await large_group(world)
    stand_ins = await replaced_early(world, file, holders[:4])
    await file.replace(b"v2")
    for server in stand_ins:
        server.kill(power=True)
        server.start()
    await file.append(b"!")
    assert await read_from(world, file, world.servers) == b"v2!"
    groups.are_adopted = True


@simulated(servers=21, group_bits=0)
async def six_return_after_a_seventh_has_lost_its_disk(world):
    """Only the stand-ins are left to know of the last save, and only three holders have caught up."""
    file, cold, holders, groups = await large_group(world)
    stand_ins = await replaced_early(world, file, holders[:6])
    world.patches.enter_context(swap("server.repair.review.Reviews._hear", lambda *_: None)())
    world.hold(Write, Announce, targets=holders[7:])
    await file.replace(b"v2")
    for server in *stand_ins, *holders[7:]:
        server.kill(power=True)
    holders[6].wipe()
    groups.are_adopted = True
    world.calm(dead=holders[:6])
    assert isinstance(await outcome(world.device().create(b"new")), UnavailableError)
    world.calm()
    await world.device().create(b"new")
    assert {view.era for view in world.views(file)} == {0}
    assert await read_from(world, file, world.servers) == b"v2"
    assert await read_from(world, cold, world.servers) == b"cold"


def test_it_still_takes_seven_lost_disks_to_lose_a_group():
    six_return_after_a_seventh_has_lost_its_disk()
    without_pairs = edit("protocol.membership.quorum.sources_among", "(*whole, *shared)", "whole")
    with without_pairs(), pytest.raises(UnavailableError):  # The group stays lost until a person says so.
        six_return_after_a_seventh_has_lost_its_disk()


@simulated(servers=14, group_bits=0)
async def test_a_server_that_has_handed_a_slot_back_votes_early_the_next_time_too(world):
    file, _, holders, groups = await large_group(world)
    for _ in range(2):
        groups.are_adopted = False
        await replaced_early(world, file, holders[:4])
        await file.append(b"!")
        groups.are_adopted = True
        world.calm()
        await world.until(lambda: world.holders(file) == holders)
        await asyncio.sleep(15)
