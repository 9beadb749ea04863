"""Councillors are asked together with a round, and their answers prove as much as a poll after it."""

import asyncio
from unittest import mock

import pytest

from tenfold.errors import OutcomeUnknownError, UnavailableError
from tenfold.peers.round import Round
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.compare_messages import GetDigests
from tenfold.protocol.wire.group_messages import Poll
from tenfold.protocol.wire.messages import Look, Propose, Write
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.test_two_grids import Frozen
from tests.simulation.world import simulated

TRIP_S = 0.1


async def known_file(world, *, far=0):
    """Its device has measured every holder. The last few are four times as far away."""
    file = await world.device().create(b"_")
    await asyncio.sleep(10)
    for server in world.servers:
        server.latency_s = TRIP_S / 2 * (4 if server in world.holders(file)[10 - far :] else 1)
    file = await world.device().open(file.cap)
    await file.write(0, b"_")
    for _ in range(5):
        await asyncio.sleep(1)
        await file.read()
    await asyncio.sleep(1)
    return file


async def round_trips(world, call):
    began_s = world.clock()
    await call
    return round((world.clock() - began_s) / TRIP_S)


@pytest.mark.parametrize("servers", [12, 15, 21])
@pytest.mark.parametrize("hung", [False, True])
def test_late_holders_cost_no_round_trip(servers, hung):
    @simulated(servers=servers, group_bits=0)
    async def script(world):
        file = await known_file(world, far=3)
        if hung:
            world.holders(file)[9].pause()
        assert await round_trips(world, file.append(b"a")) == 2
        assert await round_trips(world, file.read()) == 1
        await asyncio.sleep(100)
        newcomer = await world.device().open(file.cap)
        assert await round_trips(world, newcomer.append(b"b")) == 3
        if servers > 12:
            assert await round_trips(world, (await world.device().open(file.cap)).read()) == 1

    script()


@simulated(servers=21, group_bits=0)
async def test_nobody_else_is_asked_while_all_ten_are_near(world):
    file, polls = await known_file(world), []
    world.hold(Poll, sources=[file.device], where=polls.append)
    await file.append(b"a")
    assert await file.read() == b"_a" and not polls


async def asleep_through_a_replacement(world, branch, kind):
    """Its request leaves only when it wakes, for six holders that have been replaced meanwhile, and a liar."""
    hand, office = Hand(world, branch, branch.device), await world.device().open(branch.cap)
    six, liar = hand.holders[:6], hand.holders[6]
    report, rest = await hand.ask(liar, Look(0, branch.cap.index)), [one for one in world.servers if one not in six]
    unsent = world.hold(kind, sources=[branch.device])
    saving = asyncio.ensure_future(outcome(branch.append(b"B")))
    await asyncio.sleep(3 * TRIP_S)
    assert len(unsent.caught) == 10
    branch.device.pause(suspend=True)
    world.network.partition(six, [*rest, office.device])
    await asyncio.sleep(60)
    await office.append(b"O")
    world.network.partition([branch.device], [server for server in rest if server is not liar])
    unsent.release_through(Frozen(world, liar, branch.device, report))
    return saving, office


@simulated(servers=20, group_bits=0)
async def test_a_machine_whose_clock_hides_its_pause_is_not_told_that_such_a_write_is_saved(world):
    branch = await known_file(world, far=3)
    began_s = world.clock()
    saving, office = await asleep_through_a_replacement(world, branch, Write)
    branch.device.skew_s -= world.clock() - began_s
    branch.device.resume()
    assert isinstance(await saving, OutcomeUnknownError)
    world.calm()
    await asyncio.sleep(300)
    assert await office.read() == b"_O"


@simulated(servers=20, group_bits=0)
async def test_a_sleeper_writes_nothing_under_such_a_claim(world):
    branch, sent = await world.device().open((await known_file(world, far=3)).cap), []
    saving, office = await asleep_through_a_replacement(world, branch, Propose)
    world.hold(Write, sources=[branch.device], where=sent.append)
    branch.device.resume()
    assert isinstance(await saving, UnavailableError) and not sent
    world.calm()
    await asyncio.sleep(300)
    assert await office.read() == b"_O"


@simulated(servers=20, group_bits=0)
async def test_an_acknowledgement_from_before_a_sleep_is_no_answer_to_the_poll(world):
    """Nine that are cut off and three liars are one short. The joiners have not heard the holder that has the write."""
    branch = await known_file(world)
    hand, office = Hand(world, branch, branch.device), await world.device().open(branch.cap)
    four, liars, early, missed = hand.holders[:4], hand.holders[4:7], hand.holders[7], hand.holders[8:]
    nine = [*four, *[one for one in world.servers if one not in hand.holders][:5]]
    rest = [one for one in world.servers if one not in nine]
    for liar in liars:
        report, seen = await hand.ask(liar, Look(0, branch.cap.index)), await hand.ask(liar, Poll(Group(0, 0), 1, 0))
        Frozen(world, liar, branch.device, report, seen)
    unsent = world.hold(Write, sources=[branch.device], targets=four)
    world.hold(Write, sources=[branch.device], targets=missed)
    saving = asyncio.ensure_future(outcome(branch.append(b"B")))
    await asyncio.sleep(3 * TRIP_S)
    branch.device.pause(suspend=True)
    world.hold(GetDigests, targets=[early])
    world.network.partition(nine, [*rest, office.device])
    await asyncio.sleep(90)
    await office.append(b"O")
    world.network.partition([branch.device], [one for one in rest if one not in liars])
    unsent.release()
    branch.device.resume()
    assert isinstance(await saving, OutcomeUnknownError)
    world.calm()
    await asyncio.sleep(300)
    assert await office.read() == b"_O"


@simulated(servers=21, group_bits=0)
async def test_evidence_that_lapses_before_it_is_used_is_waited_for_again(world):
    """As when a new view arrives between the answer that was enough and the task that it wakes."""
    file = await known_file(world)
    peers, verdicts = file.device.grid.peers, []

    async def confirm(*_, **__):
        await asyncio.sleep(1)
        verdicts.append(True)
        asking.signal.check()
        await asyncio.sleep(1)
        return False

    asking = Round(peers, file.cap.index)
    with mock.patch.multiple(peers.groups, confirm=confirm, are_poll=lambda *_, **__: verdicts and verdicts.pop()):
        assert not await file.device.run(asking.are_surely_current())
