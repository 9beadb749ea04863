"""A stand-in of a large group adopts only what members ask for, and a holder that returns takes over from it at once.

Here every group counts as large for a stand-in, which needs five minutes to adopt one.
"""

import asyncio
from unittest import mock

import pytest

from bench.membership import is_renewed, revoke
from tenfold.protocol.membership.succession import GRACE_S
from tenfold.server.membership.adopting import Adoption
from tests.simulation import blackouts
from tests.simulation.test_early_votes import replaced_early, seat_of
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.world import simulated


class Payments:
    def __init__(self, world, length_s=300):
        self.begun_by, run = set(), Adoption.run

        async def slowly(adoption):
            if adoption._seat.early:
                self.begun_by.add(adoption._local.key)
                ends_s = world.clock() + length_s
                while world.clock() < ends_s and adoption._local.key in adoption._seat.view.bidders:
                    await asyncio.sleep(0.5)
            return await run(adoption)

        async def is_large(adoption):
            return True

        world.patches.enter_context(mock.patch.multiple(Adoption, run=slowly, is_large=is_large))


async def with_debtors(world, away, length_s=300):
    cold = await world.device().create(b"cold")
    file, holders = await stored_everywhere(world, b"v1")
    payments = Payments(world, length_s)
    stand_ins = await replaced_early(world, file, holders[:away])
    await file.replace(b"v2")
    return file, cold, holders, stand_ins, payments


@pytest.mark.parametrize("away", [2, 5, 6])
@simulated(servers=21, group_bits=0, seeds=range(2))
async def test_holders_that_return_have_their_slots_back_within_seconds_while_saves_go_on(world, away):
    file, cold, holders, _, payments = await with_debtors(world, away)
    for server in world.servers:
        server.latency_s = 0.02
    await asyncio.sleep(10)
    world.calm()
    returned_s, saves = world.clock(), 0
    while world.holders(file) != holders or not all(one.server and one.standing(cold).witness for one in holders):
        began_s, saves = world.clock(), saves + 1
        await file.append(b"!")
        assert world.clock() < min(began_s + 2, returned_s + 6)
    assert bool(payments.begun_by) == (away == 6)
    assert await read_from(world, file, world.servers) == b"v2" + b"!" * saves
    assert await read_from(world, cold, world.servers) == b"cold"


@simulated(servers=21, group_bits=0)
async def test_stand_ins_adopt_the_group_once_its_holders_have_stayed_away_for_two_minutes(world):
    _, cold, _, stand_ins, payments = await with_debtors(world, 4, length_s=1)
    await asyncio.sleep(GRACE_S - 10)
    assert not payments.begun_by
    await world.until(lambda: all(server.standing(cold).witness for server in stand_ins), 20)


@simulated(servers=21, group_bits=0)
async def test_stand_ins_adopt_the_group_as_soon_as_only_four_sources_are_left(world):
    _, cold, holders, stand_ins, _ = await with_debtors(world, 4, length_s=1)
    for server in holders[4:6]:
        server.kill(power=True)
    await world.until(lambda: all(server.standing(cold).witness for server in stand_ins), 30)


@simulated(servers=21, group_bits=0, converges=False)
async def test_unpaid_debts_do_not_keep_a_revoked_key_in_power(world):
    _, _, holders, _, _ = await with_debtors(world, 4, length_s=1)
    await revoke(world, holders[:1])
    await world.until(lambda: is_renewed(world), 60)


@simulated(servers=21, group_bits=0)
async def test_a_stand_in_whose_sources_have_all_restarted_still_votes_on_new_files(world):
    file, cold, holders, stand_ins, payments = await with_debtors(world, 4)
    for server in holders[4:]:
        server.kill()
        server.start()
    await asyncio.sleep(5)
    began_s = world.clock()
    await cold.append(b"er")
    assert world.clock() < began_s + 5
    assert not payments.begun_by and all(seat_of(server, file).debt for server in stand_ins)


def test_a_random_run_of_blackouts_loses_no_save_and_no_held_version():
    world, violations = blackouts.run_schedule(2)
    assert not violations, world.story()


@simulated(servers=21, group_bits=0, seeds=range(2), converges=False)
async def test_a_vacancy_does_not_go_to_a_replaced_stand_in_that_could_not_vote_early(world):
    file, _, holders, (replaced, _), _ = await with_debtors(world, 2)
    await replaced_early(world, file, [replaced, holders[2]])
    replaced.start()
    await asyncio.sleep(10)
    holders[3].kill()
    holders[4].kill()
    await asyncio.sleep(30)
    assert len({*world.holders(file)} - {replaced, *holders[:5]}) == 10
