"""A save returns only when seven holders have its notice on disk."""

import asyncio

import pytest

from tenfold.errors import OutcomeUnknownError, UnavailableError
from tenfold.protocol.wire.messages import Announce, Look, Propose, Write
from tests.simulation.by_hand import Hand
from tests.simulation.copies import Turncoat
from tests.simulation.endings import black_out
from tests.simulation.liars import Liar
from tests.simulation.machines import outcome
from tests.simulation.test_twins import conflicts_of, pair
from tests.simulation.world import simulated


@simulated()
async def test_six_stored_notices_are_not_enough(world):
    file = await world.device().create(b"_")
    lost = world.hold(Announce, targets=world.holders(file)[:4])
    assert isinstance(await outcome(file.append(b"A")), OutcomeUnknownError)
    lost.lift()
    await file.append(b"B")
    assert await file.read() == b"_AB"


@simulated(seeds=range(3))
async def test_the_notice_outlasts_a_power_cut_straight_after_the_save(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(10)
    world.hold(Look, sources=world.servers)
    saved = await file.append(b"A")
    file.device.kill()
    black_out(world)
    await world.until(lambda: all(server.server for server in world.servers))
    states = await world.states(file.cap.index)
    assert sum(state.floor().sequence == saved.sequence for state in states.values()) >= 7


@simulated(seeds=range(2), converges=False)
async def test_a_file_does_not_go_back_when_five_of_a_saves_seven_forget_it(world):
    """Three have missed it, and the writer dies as soon as it may."""
    file = await world.device().create(b"_")
    await asyncio.sleep(10)
    holders = world.holders(file)
    world.hold(Look, sources=holders)
    world.hold(Write, Announce, targets=holders[:3])
    saving = file.device.run(_append_and_die(file))
    await outcome(saving)
    for server in holders[3:8]:
        Liar(server, world.random, ("deny",))
    for server in holders[:3]:
        server.latency_s = 0.1
    read = await outcome((await world.device().open(file.cap)).read())
    assert read == b"_A" or isinstance(read, UnavailableError)


async def _append_and_die(file):
    await file.recorded.append(b"A")
    file.device.world.hold(Announce)


@pytest.mark.parametrize("liars", [1, 3])
@simulated(seeds=range(6))
async def test_liars_cannot_have_a_twin_displace_a_save_that_returns(world, liars):
    """A rival that they lead to the twin claims between the save's two rounds."""
    file, twin = await pair(world)
    holders = world.holders(file)
    starved = world.hold(Look, sources=holders)
    rules = [world.hold(Write, sources=[twin.device], targets=holders[3:]), world.hold(Propose, sources=[twin.device])]
    dying = asyncio.ensure_future(outcome(twin.append(b"B")))
    await asyncio.sleep(0.1)
    twin.device.kill()
    await dying
    for server in holders[3 : 3 + liars]:
        Turncoat(server, world.random)
    notices = world.hold(Announce, sources=[file.device])
    rules.append(world.hold(Write, sources=[file.device], targets=holders[:3]))
    saving = file.append(b"A")
    await asyncio.sleep(0.1)
    file.device.pause(suspend=True)
    starved.release()
    await asyncio.sleep(20)
    third = await world.device().open(file.cap)
    await third.append(b"T")
    for rule in rules:
        rule.lift()
    notices.release()
    file.device.resume()
    await saving
    assert sorted(await third.read()) == sorted(b"__AT" + b"B" * (b"B" in await third.read()))
    assert all(b"A" in kept for kept in await conflicts_of(third))


@simulated()
async def test_a_watch_gives_a_save_although_a_claim_followed_and_four_are_down(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(10)
    hand = Hand(world, file)
    world.hold(Look, sources=hand.holders)
    await file.device.run(_append_and_die(file))
    assert all([await hand.claim(server, 1000) for server in hand.holders])
    for server in hand.holders[:4]:
        server.kill()
    seen = []
    watching = (await world.device().open(file.cap)).watch(seen)
    await world.until(lambda: seen)
    watching.cancel()
    assert seen[0].size == 2
