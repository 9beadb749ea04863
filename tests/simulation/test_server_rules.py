"""What a server keeps, grants and acknowledges. Each test is a schedule that breaks a simpler rule."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.errors import UnavailableError
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.protocol.wire.messages import Fetch, Records, Refused, Stored, Write
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.world import simulated

THREE_CHUNKS = b"abc" * CHUNK_BYTES


async def settled(world, data=b"saved"):
    """A file that all ten hold and know to be saved, a hand for it, and its header. No server can reach another."""
    file = await world.device().create(data)
    await asyncio.sleep(5)
    world.network.partition(world.servers, world.servers)
    hand = Hand(world, file)
    return file, hand, (await hand.look(hand.holders[0])).head


@pytest.mark.parametrize("size", [0, CHUNK_BYTES, 2 * CHUNK_BYTES, 5 * CHUNK_BYTES])
@simulated()
async def test_the_signed_size_fixes_the_shape_of_the_tree(world, size):
    _, hand, base = await settled(world)
    assert isinstance(await hand.send(hand.sign(base, THREE_CHUNKS, size=size), hand.holders[0]), Refused)
    assert (await hand.look(hand.holders[0])).head == base


@pytest.mark.parametrize("length", [RECORD_BYTES - 1, RECORD_BYTES + 1, 0])
@simulated()
async def test_every_record_has_one_length(world, length):
    _, hand, base = await settled(world)
    write = hand.sign(base, b"new").write(0)
    cut = replace(write, runs=[(0, (write.runs[0][1] + b"\0")[:length])])
    assert isinstance(await hand.ask(hand.holders[0], cut), Refused)
    assert (await hand.ask(hand.holders[0], write)).acknowledged


@simulated()
async def test_a_kept_hash_covers_only_chunks_that_both_versions_have(world):
    """The header drops the fourth chunk but keeps the root that covers it."""
    _, hand, base = await settled(world, THREE_CHUNKS + b"fourth")
    server = hand.holders[0]
    header = hand.sign(base, THREE_CHUNKS, root=base.root).header
    for nodes in ([(2, 0)], [(1, 0), (1, 1)], [(1, 0), (0, 2), (0, 3)], [(0, 2), (1, 0), (0, 3)]):
        hashes = b"".join(await server.run(server.server.store.nodes(base.index, base.id, 0, nodes)))
        for tail in b"", tree.EMPTY:
            assert isinstance(await hand.ask(server, Write(0, header.raw, base.id, 0, [], [], hashes + tail)), Refused)
    assert (await hand.look(server)).head == base


@simulated()
async def test_a_resend_is_acknowledged_again_and_refills_damaged_records(world):
    _, hand, base = await settled(world)
    server, draft = hand.holders[0], hand.sign(base, THREE_CHUNKS)
    fetch, records = Fetch(base.index, draft.header.id, 0, 0, 3), draft.write(0).runs[0][1]
    assert (await hand.send(draft, server)).acknowledged
    await asyncio.sleep(10)
    server.rot(records[RECORD_BYTES:][:64])
    assert isinstance(await hand.ask(server, fetch), Refused)
    assert (await hand.send(draft, server)).acknowledged
    reply = await hand.ask(server, fetch)
    assert isinstance(reply, Records) and reply.records == records


@simulated(seeds=range(3))
async def test_five_interrupted_writes_that_reach_two_servers_each_destroy_nothing(world):
    file, _, _ = await settled(world)
    holders = world.holders(file)
    for pair in range(5):
        laptop = world.device()
        lost = world.hold(Write, targets=holders[: 2 * pair] + holders[2 * pair + 2 :])
        saving = (await laptop.open(file.cap)).write(0, b"lost!")
        await world.until(lambda lost=lost: len(lost.caught) == 8)
        await asyncio.sleep(0.1)
        laptop.kill()
        lost.lift()
        await outcome(saving)
    await asyncio.sleep(10)
    assert [len(state.copies) for state in (await world.states(file.cap.index)).values()] == [2] * 10
    phone = await world.device().open(file.cap)
    assert await phone.read() == b"saved"
    await phone.append(b", and healed")
    await asyncio.sleep(5)
    assert [len(state.copies) for state in (await world.states(file.cap.index)).values()] == [1] * 10


@simulated()
async def test_no_number_of_unsaved_versions_pushes_the_saved_one_out_or_is_refused(world):
    _, hand, base = await settled(world)
    server = hand.holders[0]
    for number in range(1, 301):
        assert (await hand.send(hand.sign(base, b"unsaved", base.sequence + number), server)).acknowledged
    world.history.calls[-300:] = []  # They are on one server, so no read may show them.
    await asyncio.sleep(10)
    assert isinstance(await hand.ask(server, Fetch(base.index, base.id, 0, 0, 1)), Records)


@simulated()
async def test_having_pruned_a_version_is_not_denying_it(world):
    """Four servers have moved on and dropped v2. The others' v1 must not win because they no longer have v2."""
    file, hand, first = await settled(world)
    behind = hand.holders[:3]
    world.network.partition([file.device], behind)
    await file.write(0, b"v2")
    await file.write(0, b"v3")
    await asyncio.sleep(10)
    for server in hand.holders[3:]:
        state = await hand.look(server)
        assert len(state.copies) == 1 and state.floor() == state.head.version > first.version
    reader = world.device()
    world.isolate(reader, *behind, hand.holders[3])
    assert isinstance(await outcome((await reader.open(file.cap)).read()), UnavailableError)


@simulated()
async def test_having_lost_a_version_to_rot_is_not_denying_it(world):
    file, hand, _ = await settled(world)
    behind, rotten = hand.holders[:3], hand.holders[3]
    world.network.partition([file.device], behind)
    world.lose_notices()
    await file.write(0, b"v2")
    await asyncio.sleep(10)
    head = (await hand.look(rotten)).head
    rotten.rot((await hand.ask(rotten, Fetch(head.index, head.id, 3, 0, 1))).records[:64])
    assert isinstance(await hand.ask(rotten, Fetch(head.index, head.id, 3, 0, 1)), Refused)
    await asyncio.sleep(10)
    reader = world.device()
    world.isolate(reader, *behind, rotten)
    assert isinstance(await outcome((await reader.open(file.cap)).read()), UnavailableError)


@simulated()
async def test_a_claim_is_granted_only_above_the_head_and_the_held_claim_or_again_to_its_session(world):
    _, hand, base = await settled(world)
    server, rival = hand.holders[0], b"a rival!"
    assert not await hand.claim(server, base.sequence)
    for step in 1, 16:
        assert not await hand.claim(server, base.sequence + step), "that number is promised to the head's session"
    number = base.sequence + 30
    assert await hand.claim(server, number)
    assert await hand.claim(server, number)
    server.kill(power=True)
    server.start()
    await asyncio.sleep(2)
    assert not await hand.claim(server, number, rival)
    assert not await hand.claim(server, number - 1)
    assert not await hand.claim(server, number + 16, rival), "that number is promised to the claim's session"
    assert await hand.claim(server, number + 17, rival)
    assert not await hand.claim(server, number)


@simulated()
async def test_an_overtaken_write_is_stored_but_not_acknowledged_even_when_resent(world):
    _, hand, base = await settled(world)
    (early, late), draft = hand.holders[:2], hand.sign(base, b"new")
    assert (await hand.send(draft, early)).acknowledged
    for server in early, late:
        assert await hand.claim(server, base.sequence + 30, b"a rival!")
        reply = await hand.send(draft, server)
        assert isinstance(reply, Stored) and not reply.acknowledged
        assert (await hand.look(server)).head == draft.header
