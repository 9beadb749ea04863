"""Servers that lie to one that joins, or sign for a group that is none of theirs."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tenfold.format.caps import WriteCap
from tenfold.format.deed import Role
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Claim
from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership import certificates
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.membership.view import MAX_COUNCILS, Certificate, Council, View
from tenfold.protocol.wire.compare_messages import (
    MAX_RANGE_FILES,
    GetDigests,
    GetHeads,
    GetStates,
    pack_state,
    unpack_state,
)
from tenfold.protocol.wire.messages import Look
from tenfold.server.compare import comparison
from tenfold.store import digests
from tests.simulation.test_meddling_servers import answer
from tests.simulation.world import COOPERATIVE, identity, simulated


async def rejoin_empty(world, liar, joiner, file):
    """What the joiner knows of the file at the moment when its word starts to count."""
    for server in world.servers:
        server.latency_s = 0.0001 if server in (liar, joiner) else 0.005
    from_peers = world.hold(Look, sources=[joiner])
    joiner.wipe()
    joiner.start()
    await world.until(lambda: joiner.server and joiner.server.membership.ready)
    state = await joiner.state(file.cap.index)
    from_peers.release()
    return state


def changing_states(change):
    return GetStates, lambda _, reply: replace(reply, states=list(map(change, reply.states)))


def changing_heads(change):
    return GetHeads, lambda _, reply: replace(reply, cells=list(map(change, reply.cells)))


def forged(raw):
    """Every statement keeps its id, so the state still matches what the honest holders announced."""
    state = unpack_state(raw)
    for statement in filter(None, (*state.headers(), state.notice, state.claim)):
        raw = raw.replace(statement.raw, statement.raw[:-8] + bytes(8))
    return raw


FALSE_LISTS = {
    "misfiled": changing_heads(lambda cell: cell[:2] + bytes(30) + cell[32:]),
    "misplaced": changing_heads(lambda cell: bytes([cell[0] ^ 128]) + cell[1:]),
    "left out": changing_heads(lambda cell: b""),
    "nested": changing_states(lambda raw: raw[:1] + b"\x91" * 100_000 + b"\0"),
    "denied": changing_states(lambda raw: pack_state(FileState())),
    "forged": changing_states(forged),
    "endless": (GetDigests, lambda _, reply: replace(reply, files=MAX_RANGE_FILES + 1, cells=[])),
}


@pytest.mark.parametrize("lie", FALSE_LISTS)
@simulated()
async def test_a_false_list_hides_no_file_from_a_joiner(world, lie):
    file = await world.device().create(b"saved")
    await asyncio.sleep(5)
    liar, joiner = world.servers[:2]
    answer(liar, *FALSE_LISTS[lie])
    assert (await rejoin_empty(world, liar, joiner, file)).newest()


@simulated()
async def test_a_joiner_keeps_nothing_of_files_that_only_a_liar_knows(world):
    file = await world.device().create(b"saved")
    liar, joiner = world.servers[:2]
    invented = WriteCap(bytes(32))

    async def invent():
        store = liar.server.store
        await store.load(invented.index)
        store.save(invented.index, FileState(claim=Claim.sign(invented.signer, 1, bytes(8))))

    await liar.run(invent())
    await rejoin_empty(world, liar, joiner, file)
    assert await joiner.state(invented.index) == FileState()


@simulated()
async def test_a_member_cannot_bar_joiners_by_crowding_a_range_with_files(world):
    world.patches.enter_context(mock.patch.object(digests, "MAX_RANGE_FILES", 4))
    world.patches.enter_context(mock.patch.multiple(comparison, MAX_RANGE_FILES=4, RANGE_FILES=2))
    device = world.device()
    caps = [cap for cap in (WriteCap(n.to_bytes(32)) for n in range(3000)) if cap.index[0] == 0]
    assert len(caps) > 8
    for cap in caps:
        await device.run(device.grid.create(cap=cap))
    joiner = world.servers[0]
    world.hold(Look, sources=[joiner])
    joiner.wipe()
    joiner.start()
    await world.until(lambda: joiner.server and joiner.server.membership.ready)
    assert all([(await joiner.state(cap.index)).newest() for cap in caps])


def grid_of(count):
    signers = {signer.key: signer for signer in (identity(f"s{n}", Role.SERVER).signer for n in range(count))}
    return signers, tuple(ServerEntry(key, "", 1 << 40, "", spot=spot) for spot, key in enumerate(signers))


def named_by(signers, group, serial):
    council = Council(serial, tuple(signer.key for signer in signers))
    subject = certificates.about_council(council)
    return replace(
        council,
        certificate=Certificate(group, tuple((s.key, certificates.endorse(s, group, subject)) for s in signers)),
    )


def test_only_servers_that_have_been_on_a_groups_council_can_sign_for_it():
    signers, servers = grid_of(250)
    founding = Roster(COOPERATIVE.key, 1, servers[:130])
    group = Group(8, 77)
    first = View.first(founding, group)
    grown = founding.amended(servers=servers)
    now = [server.key for server in grown.placement.council(group)]
    former = [key for key in first.everyone if key not in now]
    far = [server.key for server in founding.placement.council(Group(8, 77 + 128))]
    for keys in now, former:
        view = first.with_council(named_by([signers[key] for key in keys[-4:]], group, 2))
        assert certificates.believe(first, view, group, grown) == view
    for roster in founding, grown:
        view = first.with_council(named_by([signers[key] for key in far[:4]], Group(0, 0), 2))
        with pytest.raises(Refusal, match="no certificate"):
            certificates.believe(first, view, group, roster)


def test_no_view_is_believed_that_could_not_be_stored_and_sent():
    signers, servers = grid_of(10)
    roster, group = Roster(COOPERATIVE.key, 1, servers), Group(0, 0)
    first = full = View.first(roster, group)
    for serial in range(1, MAX_COUNCILS):
        full = full.with_council(named_by(list(signers.values())[:4], group, serial))
    one_more = first.with_council(named_by(list(signers.values())[:4], group, MAX_COUNCILS))
    with pytest.raises(Refusal, match="councils"):
        certificates.believe(full, one_more, group, roster)
