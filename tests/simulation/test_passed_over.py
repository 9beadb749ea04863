"""A version that may have been saved is never passed over in silence."""

import asyncio

import pytest

from tenfold.errors import UnavailableError
from tenfold.protocol.wire.messages import Look, Pin, Pinned, Stored, Write
from tests.simulation.by_hand import Hand
from tests.simulation.liars import Liar
from tests.simulation.machines import outcome
from tests.simulation.test_meddling_servers import always
from tests.simulation.test_twins import conflicts_of, split
from tests.simulation.world import simulated


@pytest.mark.parametrize("paused", [4, 5])
@simulated(servers=16, group_bits=0)
async def test_a_confirmed_twin_outlasts_the_replacement_of_its_paused_holders(world, paused):
    cap, holders, starved = await split(world, 7, higher=False)
    for server in holders[:paused]:
        server.pause()
    starved.release()
    await asyncio.sleep(40)
    third = await world.device().open(cap)
    assert set(world.holders(third)).isdisjoint(holders[:paused])
    for call in third.read, lambda: third.append(b"early"):
        assert isinstance(await outcome(call()), UnavailableError)
    for server in holders[:paused]:
        server.resume()
    await asyncio.sleep(300)
    await third.append(b"T")
    assert (await third.read(), await conflicts_of(third)) == (b"__AT", [])


@simulated(seeds=range(2))
async def test_a_writer_keeps_its_cancelled_edit_that_a_watch_has_given(world):
    """Seven acknowledge it unheard. Then two of them deny it, and three are paused."""
    file = await world.device().create(b"_")
    await asyncio.sleep(1)
    holders, seen = world.holders(file), []
    watching = (await world.device().open(file.cap)).watch(seen)
    starved = world.hold(Look, sources=holders)
    missed, unheard = world.hold(Write, targets=holders[:3]), world.hold(Stored)
    saving = file.append(b"A")
    await world.until(lambda: seen and seen[-1].size == 2)
    saving.cancel()
    for rule in missed, unheard:
        rule.lift()
    for server in holders[3:5]:
        Liar(server, world.random, ("deny",))
        always(server, Pin, Pinned([]))
    for server in holders[5:8]:
        server.pause()
    await file.append(b"B")
    starved.release()
    watching.cancel()
    assert await file.read() == b"_AB"


@simulated(seeds=range(2))
async def test_a_read_does_not_go_on_to_a_twin_that_seven_deny(world):
    """The highest of three twins wins, but seven got it late. The middle one came second on one of its four."""
    world.history.siblings = True
    file = await world.device().create(b"_")
    await asyncio.sleep(1)
    hand = Hand(world, file)
    base, starved = (await hand.look(hand.holders[0])).head, world.hold(Look, sources=hand.holders)
    drafts = sorted((hand.sign(base, bytes([n]), saved=base.version) for n in b"ABC"), key=lambda d: d.header.id)
    for draft, servers in zip(drafts, (hand.holders[:1], hand.holders[:4], hand.holders[4:7]), strict=True):
        for server in servers:
            await hand.send(draft, server)
    assert all([await hand.claim(server, 1000) for server in hand.holders])
    for server in hand.holders[7:]:
        await hand.send(drafts[-1], server)
    starved.release()
    await asyncio.sleep(45)
    assert await (await world.device().open(file.cap)).read() == b"_"
