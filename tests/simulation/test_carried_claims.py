"""A holder checks the claim that a write carries only when another member turns up, and a replay still gains little."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tenfold.format.deed import Role
from tenfold.format.statements import Claim
from tenfold.protocol.wire.messages import Propose, Write
from tests.simulation.machines import SimDevice
from tests.simulation.world import identity, simulated


async def write_with_a_claim(world):
    """The file, and what its first holder was sent."""
    file, writes = await world.device().create(b"first"), []
    await file.append(b"!")
    await asyncio.sleep(5)
    world.hold(Write, targets=world.holders(file)[:1], where=writes.append)
    await file.append(b"?")
    await asyncio.sleep(0.1)
    assert writes[0].fallback
    return file, writes[0]


@simulated()
async def test_no_holder_checks_the_signature_of_a_claim_that_is_not_needed(world):
    with mock.patch.object(Claim, "verify") as verify:
        await write_with_a_claim(world)
    assert not verify.called


@pytest.mark.parametrize("forges", [False, True])
@simulated()
async def test_a_member_who_replays_a_carried_claim_gets_only_a_short_turn(world, forges):
    """It may first send the write again, with a forged claim of a higher number."""
    file, write = await write_with_a_claim(world)
    reader, holder = SimDevice(world, "reader", identity("reader", Role.MEMBER)), world.holders(file)[0]
    claim = write.fallback.claim

    def ask(request):
        return reader.run(reader.grid.peers.ask(holder.key, request, 5))

    if forges:
        await ask(replace(write, fallback=replace(write.fallback, claim=claim[:34] + b"\x7f" + claim[35:])))
    assert (await ask(Propose(0, claim, 10_000))).granted
    assert holder.server.writes._turns.is_contended(file.cap.index, b"")
    await asyncio.sleep(0.5)
    assert not holder.server.writes._turns.is_contended(file.cap.index, b"")
