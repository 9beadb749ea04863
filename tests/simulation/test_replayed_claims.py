"""A member who replays another's claim has no cap, and must not hold up the file's writer."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.peers.timing import LATE_S
from tenfold.protocol.wire.messages import MAX_TURN_MS, Write
from tests.simulation.by_hand import Hand
from tests.simulation.world import simulated


@pytest.mark.parametrize("which", [0, -1])
@simulated()
async def test_a_claim_that_went_along_with_a_write_gets_only_a_short_turn(world, which):
    file, shown = await world.device().create(b"_"), []
    world.hold(Write, where=lambda write: write.fallback and shown.append(write.fallback))
    for _ in range(2):
        await asyncio.sleep(2)
        await file.append(b"A")
    hand = Hand(world, file, world.device("volunteer"))
    for server in hand.holders:
        await hand.ask(server, replace(shown[which], turn_ms=MAX_TURN_MS))
    began_s = world.clock()
    await file.append(b"B")
    assert world.clock() - began_s < LATE_S
