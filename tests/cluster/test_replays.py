"""Holders and readers see a writer's signed statements. Sending those again cannot get in the writer's way."""

import pytest

from tenfold.config.cooperative import Cooperative
from tenfold.config.server import load_server
from tenfold.format.statements import Claim
from tenfold.protocol.wire.messages import MAX_TURN_MS, Done, Look, Propose
from tests.cluster.raw import raw_member


@pytest.fixture
async def reader(shared_grid, request):
    """Another member, who has only a verify cap."""
    with Cooperative.open(shared_grid.folder / "cooperative") as cooperative:
        identity = cooperative.invite(request.node.name[:30], 10**9).keys.identity()
    with raw_member(shared_grid, identity) as member:
        yield member


async def test_an_old_part_does_not_spoil_an_upload(raw, reader):
    base = await raw.store(raw.build(range(4), session=b"the same"))
    edit = raw.build(range(4), base, session=b"the same")
    assert await raw.ask(base.cap, 0, edit.part(0, 0, 4)) == Done()
    await reader.ask(base.cap, 0, base.part(0, 0, 4))
    assert (await raw.ask(base.cap, 0, edit.commit(0))).acknowledged


async def test_an_unused_claim_cannot_be_used_to_hold_the_turn(raw, reader):
    cap = (await raw.store(raw.build([0]))).cap
    assert (await raw.ask(cap, 0, Propose(0, Claim.sign(cap.signer, 500, b"given up").raw, 0))).granted
    seen = (await reader.ask(cap, 0, Look(0, cap.index))).claim
    await reader.ask(cap, 0, Propose(0, seen, MAX_TURN_MS))
    assert (await raw.ask(cap, 0, Propose(0, Claim.sign(cap.signer, 600, b"the next").raw, 0))).granted


async def test_a_holder_cannot_pass_a_claim_on(shared_grid, raw):
    base = await raw.store(raw.build([0]))
    claim = Claim.sign(base.cap.signer, 999, bytes(8))
    with raw_member(shared_grid, load_server(shared_grid.settings_folder(0)).identity) as holder:
        assert (await holder.ask(base.cap, 1, Propose(0, claim.raw, MAX_TURN_MS))).reason == "not-admitted"
