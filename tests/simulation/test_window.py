"""A device holds operations back while its requests queue at servers, and repeats only what it has credit for."""

import asyncio
import math

import pytest

from tenfold.net import budget
from tenfold.peers.crowding import Crowding
from tenfold.peers.window import LEAST, LEAST_UNASKED, Window
from tenfold.protocol.wire.group_messages import Poll
from tenfold.protocol.wire.messages import Fetch, Write
from tests.simulation.slow_processors import capacity, slow_down
from tests.simulation.world import simulated


class Holder:
    answered_at, backlog = math.inf, 0

    def __init__(self, asked_at=math.inf, silent_s=0.0):
        self.late_s = lambda time_s: time_s - asked_at
        self.lately_late_s = lambda: 1.0
        self.silent_s = lambda: silent_s


class Overloaded:
    """A `Crowding` in which these groups say so."""

    def __init__(self, *groups):
        self.covers = lambda holders, since=None: set(holders) in map(set, groups)


async def run(window, holders, index, length_s, started):
    operation = object()
    try:
        if not window.enter(operation, lambda: holders):
            await window.wait(operation, lambda: holders, index)
        started.append(index)
        await asyncio.sleep(length_s)
    finally:
        window.leave(operation)


async def size_after(world, holders):
    window = Window(world.clock, Crowding(world.clock))
    running = asyncio.gather(*(run(window, holders, b"", 2, []) for _ in range(8)))
    await asyncio.sleep(1.9)
    size = window.size
    await running
    return size


@simulated(servers=0, converges=False)
async def test_only_four_holders_that_answer_late_narrow_the_window(world):
    assert await size_after(world, [Holder(0) for _ in range(4)]) == LEAST_UNASKED
    assert await size_after(world, [*(Holder(0) for _ in range(3)), Holder()]) == math.inf
    assert await size_after(world, [Holder(0, silent_s=5) for _ in range(10)]) == math.inf


@pytest.mark.parametrize(("overloaded", "size"), [(1, LEAST_UNASKED), (2, LEAST)])
@simulated(servers=0, converges=False)
async def test_it_narrows_further_only_if_most_groups_say_that_they_are_overloaded(world, overloaded, size):
    groups = [[Holder(0) for _ in range(4)] for _ in range(3)]
    window = Window(world.clock, Overloaded(*groups[:overloaded]))
    running = asyncio.gather(*(run(window, holders, b"", 2, []) for holders in groups * 8))
    await asyncio.sleep(1.9)
    assert window.size == size
    await running


@simulated(servers=0, converges=False)
async def test_a_process_that_is_behind_does_not_blame_the_servers(world):
    behind_s = 0.0
    window, holders = (
        Window(lambda: world.clock() + behind_s, Crowding(world.clock)),
        [Holder(world.clock()) for _ in range(10)],
    )
    running = asyncio.gather(*(run(window, holders, b"", 0.15, []) for _ in range(8)))
    await asyncio.sleep(0.05)
    behind_s = 2.0
    await asyncio.sleep(0.07)
    assert window.size == math.inf
    await running


@simulated(servers=0, converges=False)
async def test_but_while_it_stays_behind_it_starts_no_more(world):
    behind_s, started = 0.0, []
    window = Window(lambda: world.clock() + behind_s, Crowding(world.clock))
    async with asyncio.TaskGroup() as group:
        for _ in range(100):
            group.create_task(run(window, [Holder() for _ in range(10)], b"", 2, started))
            await asyncio.sleep(0.007)
            behind_s += 0.02
        assert len(started) < 40
    assert len(started) == 100


@simulated(servers=0, converges=False)
async def test_files_take_turns_however_many_operations_one_of_them_has(world):
    holders, started = [Holder(0) for _ in range(10)], []
    window = Window(world.clock, Overloaded(holders))
    first = asyncio.gather(*(run(window, holders, b"first", 1, started) for _ in range(3)))
    await asyncio.sleep(0.5)
    await asyncio.gather(first, *(run(window, holders, index, 1, started) for index in [b"busy"] * 20 + [b"quiet"]))
    assert started.index(b"quiet") == 4 and len(started) == 24


@simulated(servers=10, converges=False)
async def test_one_device_that_offers_too_much_keeps_the_servers_queues_short_and_loses_nothing(world):
    device, write_s = world.device(), 0.02
    files = [await device.create(b"first") for _ in range(100)]
    await asyncio.sleep(3)
    slow_down(world, world.servers, write_s)
    queues_s = []

    async def append(file):
        await file.append(b"x")

    async with asyncio.TaskGroup() as group:
        for step in range(round(3 * capacity(write_s) * 5)):
            group.create_task(append(files[step % len(files)]))
            await asyncio.sleep(1 / (3 * capacity(write_s)))
            queues_s.append(world.servers[0].busy_until - world.scheduler.now)
    assert max(queues_s) < 1


@simulated(servers=10)
async def test_nothing_is_fetched_ahead_after_a_save_that_stood_in_a_queue(world):
    cap = (await world.device().create(bytes([1]) * 100_000)).cap
    for is_slow in False, True:
        file = await world.device().open(cap)
        fetches, writes = world.hold(Fetch), world.hold(Write)
        saving = file.write(50_000, b"edit")
        await asyncio.sleep(1.0 * is_slow)
        writes.release()
        await saving
        await asyncio.sleep(0.1)
        assert bool(fetches.caught) != is_slow
        fetches.release()


@simulated(servers=10)
async def test_a_poll_after_a_failure_needs_credit(world):
    device, polls = world.device(), []
    index = (await device.create(b"first")).cap.index
    world.hold(Poll, sources=[device], where=polls.append)

    async def refresh():
        for _ in range(50):
            await device.grid.peers.groups.refresh(index)

    await device.run(refresh())
    assert 0 < len(polls) <= 10 * 10


def test_servers_that_stay_silent_leave_credit_for_the_others():
    allowance = budget.Budget(lambda: 0.0)
    while allowance.take(budget.PROBE, in_vain=True):
        pass
    assert allowance.take(budget.POLL) and allowance.take(budget.ROUND) and allowance.take(budget.PROBE)


@pytest.mark.parametrize(("silent", "size"), [(4, math.inf), (10, LEAST)])
@simulated(servers=10, converges=False)
async def test_a_failed_line_narrows_the_window_and_holders_that_vanish_do_not(world, silent, size):
    device = world.device()
    files = [await device.create(b"first") for _ in range(8)]
    await asyncio.sleep(3)
    lost = world.hold(Write, targets=world.servers[:silent])
    saves = [file.append(b"x") for file in files]
    await asyncio.sleep(2)
    assert device.grid.peers.window.size == size
    lost.release()
    await asyncio.gather(*saves)


@simulated(servers=0, converges=False)
async def test_a_process_that_stays_behind_finishes_all_the_calls_that_it_started_at_once(world):
    window, holders = Window(lambda: 4 * world.clock(), Crowding(world.clock)), [Holder() for _ in range(10)]
    first = asyncio.gather(*(run(window, holders, b"", 2, []) for _ in range(10)))
    await asyncio.sleep(1)
    assert window.is_full
    await asyncio.gather(first, *(run(window, holders, b"", 0.1, []) for _ in range(3000)))


@simulated(servers=0, converges=False)
async def test_a_process_that_stays_behind_does_not_queue_calls_without_bound(world):
    behind_s, calls = 0.0, []
    window = Window(lambda: world.clock() + behind_s, Crowding(world.clock))
    for _ in range(3000):
        calls.append(asyncio.create_task(run(window, [Holder() for _ in range(10)], b"", 2, [])))
        await asyncio.sleep(0.007)
        behind_s += 0.02
    waiting = sum(not call.done() for call in calls)
    await asyncio.gather(*calls, return_exceptions=True)
    assert waiting < 1500
