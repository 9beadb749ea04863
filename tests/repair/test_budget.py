"""A server's own work needs credit, which shrinks as members wait and goes to the most urgent first."""

import asyncio
import math
from collections import Counter
from types import SimpleNamespace

import pytest

from tenfold.protocol.file.danger import ROUTINE, WAITED_FOR
from tenfold.protocol.membership.silence import PUT_OFF_S
from tenfold.server.limits.budget import LEAST_PER_S, MOST_PER_S, REQUEST_BYTES, Budget, Chore
from tenfold.server.limits.overload import PROMPT_S
from tests.simulation.world import simulated

LENGTH_S = 10


def budget_of(world, wait_s, asked_at=math.inf, *, is_late=False):
    return Budget(world.clock, SimpleNamespace(wait_s=wait_s, asked_at=asked_at, is_late=is_late), None)


async def rates(budget, chores, cost=10):
    """What each chore gets a second while all of them always want more."""
    spent = Counter()

    async def work(chore):
        while True:
            await budget.turn(chore, cost)
            spent[chore] += cost / LENGTH_S
            await asyncio.sleep(0.001)

    tasks = [asyncio.create_task(work(chore)) for chore in chores for _ in range(2)]
    await asyncio.sleep(LENGTH_S)
    for task in tasks:
        task.cancel()
    return spent


@simulated(servers=0, converges=False)
async def test_credit_shrinks_as_members_wait_and_only_minimums_are_left_before_any_is_refused(world):
    calm, busy, crowded = [await rates(budget_of(world, wait_s), [Chore.REPAIR]) for wait_s in (0, 0.02, PROMPT_S)]
    assert calm.total() == pytest.approx(MOST_PER_S, rel=0.05)
    assert 2 * crowded.total() < busy.total() < calm.total() / 2
    assert crowded.total() == pytest.approx(LEAST_PER_S[Chore.REPAIR], rel=0.2)


@simulated(servers=0, converges=False)
async def test_the_most_urgent_chore_gets_the_credit_and_every_other_its_minimum(world):
    spent = await rates(budget_of(world, 0), [Chore.SCRUB, Chore.REPAIR, Chore.HISTORY, Chore.RESCUE])
    assert spent[Chore.RESCUE] > 0.9 * MOST_PER_S
    for chore in Chore.HISTORY, Chore.REPAIR, Chore.SCRUB:
        assert LEAST_PER_S[chore] <= spent[chore] + 1e-6 <= LEAST_PER_S[chore] + 20


@pytest.mark.parametrize("wait_s", [0, PROMPT_S], ids=["prompt", "late"])
@simulated(servers=0, converges=False)
async def test_votes_go_before_shares_which_still_never_stop(world, wait_s):
    shares = [Chore.RESCUE, Chore.REPAIR, Chore.HISTORY]
    spent = await rates(budget_of(world, wait_s), [*shares, Chore.MEMBERSHIP])
    assert spent[Chore.MEMBERSHIP] > 0.9 * max(LEAST_PER_S[Chore.MEMBERSHIP], spent.total())
    assert all(spent[chore] for chore in shares)


@pytest.mark.parametrize("is_own", [True, False], ids=["itself", "its fellows"])
@simulated(servers=0, converges=False)
async def test_repair_all_but_stops_for_the_first_minute_in_which_a_server_is_late(world, is_own):
    budget = budget_of(world, PROMPT_S, is_late=is_own)
    budget.are_answers_late = lambda: not is_own
    for _ in range(int(PUT_OFF_S / LENGTH_S)):
        assert 0 < (await rates(budget, [Chore.RESCUE])).total() < LEAST_PER_S[Chore.RESCUE] / 10
    assert (await rates(budget, [Chore.RESCUE])).total() >= 0.9 * LEAST_PER_S[Chore.RESCUE]


@simulated(servers=0, converges=False)
async def test_nothing_waits_where_no_member_asks(world):
    budget, began_s = budget_of(world, 1, asked_at=-math.inf, is_late=True), world.clock()
    for _ in range(100):
        await budget.turn(Chore.SCRUB, 1000)
    assert world.clock() < began_s + 0.001


@simulated(servers=0, converges=False)
async def test_work_that_a_save_waits_for_starts_at_once_and_starves_nothing(world):
    budget, pressing = budget_of(world, 1), []
    await budget.turn(Chore.REPAIR, 1000)
    waiting = asyncio.create_task(budget.turn(Chore.REPAIR, 1, is_pressing=lambda: pressing))
    await asyncio.sleep(1)
    assert not waiting.done()
    pressing.append(True)
    await asyncio.wait_for(waiting, 0.1)

    async def press():
        while True:
            async with budget.inward.transfer(100 * REQUEST_BYTES, WAITED_FOR, 0, 0.001):
                budget.spend(Chore.REPAIR, 100)
                await asyncio.sleep(0.01)

    pressed = asyncio.create_task(press())
    async with budget.outward.transfer(REQUEST_BYTES, ROUTINE, 0, 5):
        assert not pressed.done()
    pressed.cancel()


@simulated(servers=0, converges=False)
async def test_a_transfer_that_waits_for_credit_leaves_a_later_chore_its_minimum(world):
    budget = budget_of(world, 1)

    async def transfer(chore):
        async with budget.inward.transfer(REQUEST_BYTES, ROUTINE, 0, 10, chore):
            pass

    await budget.turn(Chore.REPAIR, 1000)
    waiting = asyncio.create_task(transfer(Chore.REPAIR))
    await asyncio.sleep(0.1)
    await transfer(Chore.HISTORY)
    assert not waiting.done()
    await waiting


@simulated(servers=0, converges=False)
async def test_a_thousand_waiting_turns_are_not_all_looked_at_for_each_new_one(world):
    def is_pressing():
        looks["all"] += 1

    budget, looks, turns = budget_of(world, 0), Counter(), []
    for _ in range(1000):
        turns.append(asyncio.create_task(budget.turn(Chore.REPAIR, 10, 0, is_pressing)))
        await asyncio.sleep(0.001)
    await asyncio.wait_for(asyncio.gather(*turns), 1.2 * 1000 * 10 / MOST_PER_S)
    assert looks["all"] < 200 * 1000


@simulated(servers=0, converges=False)
async def test_history_has_no_higher_minimum_than_repair_on_a_late_server(world):
    budget = budget_of(world, PROMPT_S, is_late=True)
    budget._is_storm = bool
    spent = await rates(budget, [Chore.REPAIR, Chore.HISTORY])
    assert spent[Chore.HISTORY] == pytest.approx(spent[Chore.REPAIR], rel=0.2)
