"""A server acknowledges a change before it has the rest of the file, and no chunk is the worse for it."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.format.refusal import Reason
from tenfold.protocol.wire.messages import Announce, GetHashes, Look, Refused, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.repair.scripts import MIB, Traffic, budget, check, restored
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.world import simulated

CHUNK_COST = 3 * RECORD_BYTES
CHUNKS = 200


class Edited:
    """A file on all its holders, and what it should read as."""

    @classmethod
    async def of(cls, world, size=CHUNKS * CHUNK_BYTES):
        self = cls()
        self.world, self.content = world, bytearray(world.random.randbytes(size))
        self.file = await world.device(timeout_s=30).create(bytes(self.content))
        await restored(world, self.file)
        await asyncio.sleep(5)
        self.holders = world.holders(self.file)
        return self

    async def write(self, chunk, chunks=1, *, missed_by=()):
        data = self.world.random.randbytes(chunks * CHUNK_BYTES)
        rule = self.world.hold(Write, Announce, targets=missed_by)
        await self.file.write(chunk * CHUNK_BYTES, data)
        await asyncio.sleep(0.1)
        rule.lift()
        self.content[chunk * CHUNK_BYTES : (chunk + chunks) * CHUNK_BYTES] = data

    async def copies(self, server):
        return (await server.state(self.file.cap.index)).copies

    async def assert_reads(self):
        assert await (await self.world.device().open(self.file.cap)).read() == self.content

    def stop_repair(self):
        return self.world.hold(Look, GetHashes, Supply, sources=self.world.servers)


async def save_while_stand_ins_fetch(world, vanished):
    """Returns the most bytes that one of them fetches for the file of 32 MiB."""
    edited = await Edited.of(world, 32 * MIB)
    for server in world.servers:
        server.bandwidth_bytes_s = 400_000
        server.kill()
        server.start()
    await world.until(lambda: all(server.server and server.server.membership.ready for server in world.servers))
    await edited.write(0)
    for server in edited.holders[:vanished]:
        server.pause(suspend=True)
    began_s = world.clock()
    await edited.write(4000)
    await edited.write(2000, 300)
    assert world.clock() - began_s < 15, "fetching the file takes 90 s"
    await edited.assert_reads()
    assert (await check(world, edited.file)).shares == 10 - vanished
    for server in edited.holders[:vanished]:
        server.kill()
    await restored(world, edited.file, limit_s=900)
    stand_ins = [server for server in world.servers if server.server and server not in edited.holders]
    return max(server.server.repair.stats().fetched_bytes for server in stand_ins)


@pytest.mark.parametrize("history", [False, True])
@pytest.mark.parametrize("vanished", [4, 6])
@simulated(servers=16, group_bits=0)
async def test_a_save_does_not_wait_for_stand_ins_to_fetch_the_file(world, vanished, history):
    world.old_files = not history
    fetched = await save_while_stand_ins_fetch(world, vanished)
    assert fetched <= budget(32 * MIB) or (history and fetched < 64 * MIB)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with history, one fetches half as much again")
@simulated(servers=16, group_bits=0)
async def test_a_stand_in_fetches_little_more_than_a_file_whose_earlier_versions_differ_little(world):
    assert await save_while_stand_ins_fetch(world, 6) <= budget(32 * MIB)


@simulated()
async def test_a_holder_that_missed_an_edit_acknowledges_the_next_without_asking_anyone(world):
    edited = await Edited.of(world)
    laggards, no_repair = edited.holders[:3], edited.stop_repair()
    await edited.write(5, missed_by=laggards)
    await asyncio.sleep(3)
    began_s = world.clock()
    await edited.write(150, missed_by=edited.holders[3:6])
    assert world.clock() - began_s < 0.5
    for server in laggards:
        older, *_, newest = await edited.copies(server)
        assert (list(older.missing), list(newest.present())) == ([], [(150, 1)])
    await edited.assert_reads()
    traffic = Traffic(world)
    no_repair.release()
    await restored(world, edited.file)
    assert [traffic.records_in[server] for server in laggards] == [CHUNK_COST] * 3
    assert [len(await edited.copies(server)) for server in laggards] == [1] * 3


@simulated(seeds=range(3))
async def test_servers_that_have_all_missed_different_edits_put_the_file_together(world):
    edited = await Edited.of(world)
    no_repair = edited.stop_repair()
    for turn in range(8):
        missed_by = [edited.holders[(3 * turn + at) % 10] for at in range(3)]
        await edited.write(100 + turn % 2, missed_by=missed_by)
        await asyncio.sleep(3)
    assert all([(await edited.copies(server))[-1].missing for server in edited.holders])
    no_repair.release()
    await restored(world, edited.file, limit_s=40)
    await edited.assert_reads()


@simulated()
async def test_on_a_busy_file_a_holder_waits_for_a_base_that_is_only_late(world):
    edited = await Edited.of(world)
    late, _ = edited.holders[0], edited.stop_repair()
    await edited.write(1)
    delayed = world.hold(Write, Announce, sources=[edited.file.device], targets=[late])
    await edited.write(2)
    await (await world.device().open(edited.file.cap)).write(0, b"from another device")
    await asyncio.sleep(0.3)
    delayed.release()
    await asyncio.sleep(0.3)
    assert [list(copy.missing) for copy in await edited.copies(late)] == [[]]
    await restored(world, edited.file, limit_s=0.1)


async def unsaved_change(world, edited, chunk, servers):
    """The writes of an edit that reaches only these servers, by share number."""
    others = world.hold(Write, targets=[server for server in world.servers if server not in servers])
    device = world.device()
    saving = asyncio.create_task(outcome((await device.open(edited.file.cap)).write(chunk * CHUNK_BYTES, b"unsaved")))
    await world.until(lambda: len(others.caught) >= 10 - len(servers))
    await asyncio.sleep(0.1)
    device.kill()
    await saving
    others.lift()
    edited.content[chunk * CHUNK_BYTES : chunk * CHUNK_BYTES + 7] = b"unsaved"
    return {write.share: write for _, _, write in others.caught}


@simulated()
async def test_what_an_unsaved_base_changed_is_on_seven_servers_before_a_save_builds_on_it(world):
    edited = await Edited.of(world)
    no_repair = edited.stop_repair()
    await unsaved_change(world, edited, 5, edited.holders[:4])
    await asyncio.sleep(3)
    world.loop.call_later(2, no_repair.release)
    await edited.write(150)
    heads = [(await edited.copies(server))[-1] for server in edited.holders]
    assert sum(head.header == heads[0].header and (5, 1) not in head.missing for head in heads) >= 7
    for server in edited.holders[:4]:
        server.kill()
    await edited.assert_reads()


@simulated(converges=False)
async def test_a_stand_in_fetches_what_an_unsaved_version_changed_before_it_lists_that(world):
    edited = await Edited.of(world, 40 * MIB)
    emptied = edited.holders[9]
    await unsaved_change(world, edited, 5000, edited.holders[:5])
    emptied.wipe()
    emptied.bandwidth_bytes_s = 100_000
    world.hold(Supply, where=lambda request: request.first != 5000)
    emptied.start()
    await asyncio.sleep(10)
    assert list((await edited.copies(emptied))[-1].present()) == [(5000, 1)]


@simulated()
async def test_a_reader_cannot_have_a_version_kept_without_its_change(world):
    edited = await Edited.of(world)
    victim, _ = edited.holders[9], edited.stop_repair()
    await edited.write(5, missed_by=[victim])
    write = (await unsaved_change(world, edited, 150, edited.holders[:2]))[9]
    hand = Hand(world, edited.file)
    base = (await hand.look(edited.holders[5])).head
    unsaved = (await hand.look(edited.holders[0])).head
    await asyncio.sleep(3)
    for root in base.root, unsaved.root:
        reply = await hand.ask(victim, replace(write, runs=[], hashes=root, base_header=base.raw))
        assert isinstance(reply, Refused) and reply.reason == Reason.BAD_PROOF
    following = hand.sign(unsaved, b"").header
    reply = await hand.ask(
        victim, Write(0, following.raw, unsaved.id, 9, [], [], unsaved.root, base_header=unsaved.raw)
    )
    assert reply.reason == Reason.UNKNOWN_BASE
    assert all(copy.header.version <= base.version for copy in await edited.copies(victim))


@simulated(converges=False)
async def test_an_older_copy_stays_until_the_saved_version_has_its_chunks_here(world):
    """The laggard's complete copy of a version that is never saved has overwritten one of them."""
    edited = await Edited.of(world)
    laggard, no_repair = edited.holders[9], edited.stop_repair()
    await edited.write(5, missed_by=[laggard])
    (older,) = await edited.copies(laggard)
    hand = Hand(world, edited.file)
    saved = (await hand.look(edited.holders[0])).head
    await hand.send(hand.sign(saved, b"never saved", saved=saved.version), laggard)
    no_repair.release()
    await asyncio.sleep(60)
    assert older in await edited.copies(laggard)


@simulated(converges=False)
async def test_a_chunk_is_put_together_from_servers_that_have_it_under_different_versions(world):
    """Two have the saved version whole. The third cannot take it, having had a newer one, and the rest a change."""
    edited = await Edited.of(world)
    *partial, stuck, first, _ = edited.holders
    no_repair = edited.stop_repair()
    for batch in partial[:3], partial[3:6], partial[6:]:
        for server in batch:
            server.wipe()
            server.start()
        await world.until(lambda batch=batch: all(s.server and s.standing(edited.file).witness for s in batch))
    await edited.write(5, missed_by=[stuck])
    hand = Hand(world, edited.file)
    saved = (await hand.look(first)).head
    await hand.send(hand.sign(saved, b"never saved", saved=saved.version), stuck)
    assert (await check(world, edited.file)).shares == 2
    no_repair.release()
    await asyncio.sleep(40)
    for server in partial:
        assert not (await edited.copies(server))[-1].missing
    await edited.assert_reads()


@simulated(converges=False)
async def test_an_owner_gets_no_room_by_calling_a_version_saved(world):
    edited = await Edited.of(world)
    world.amend(quotas={world.device().identity.admission.key: 2 * CHUNKS * CHUNK_BYTES})
    await edited.assert_reads()
    await asyncio.sleep(10)
    hand, server = Hand(world, edited.file), edited.holders[0]
    head = (await hand.look(server)).head
    huge = hand.sign(head, b"", size=1 << 30).header
    following = hand.sign(huge, b"", size=1 << 30, saved=huge.version).header
    reply = await hand.ask(server, Write(0, following.raw, huge.id, 0, [], [], huge.root, base_header=huge.raw))
    assert reply.reason == Reason.UNKNOWN_BASE
    assert [copy.header for copy in await edited.copies(server)] == [head]


@simulated()
async def test_a_hole_is_not_made_from_the_records_of_another_version(world):
    """Two servers have the version with the hole, and one still has the chunk that was there before."""
    edited = await Edited.of(world, 4 * CHUNK_BYTES)
    emptied, behind, *others = edited.holders
    world.hold(Write, Announce, targets=[behind])
    world.hold(Look, sources=[behind])
    await edited.file.truncate(CHUNK_BYTES)
    await edited.file.truncate(4 * CHUNK_BYTES)
    await asyncio.sleep(1)
    world.hold(Supply, targets=others[2:])
    emptied.wipe()
    emptied.start()
    await asyncio.sleep(400)
    assert not (await edited.copies(emptied))[-1].missing
