"""Rot is found by readers, by `check` and by scrubbing, and only the rotten chunks are fetched again."""

import asyncio
from functools import partial

import pytest

from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.protocol.file import accept
from tenfold.protocol.wire.messages import Done, Fetch, GetHashes, Part
from tenfold.protocol.wire.repair_messages import Mend, Supply
from tenfold.server.serving.reads import MAX_LISTED_GAPS
from tests.history.convergence import eventually
from tests.repair.scripts import MIB, Traffic, check, head, offers, record, repair, restored, rot
from tests.simulation.by_hand import Hand
from tests.simulation.world import simulated


async def healed(server, file, chunk, good, limit_s):
    async def still_rotten():
        return not await head(server, file) or await record(server, file, chunk) != good

    assert not await eventually(still_rotten, limit_s)


@simulated()
async def test_check_does_not_count_a_rotten_share_and_repair_refills_it(world):
    file = await world.device().create(world.random.randbytes(2 * MIB))
    await restored(world, file)
    server = world.holders(file)[3]
    good = await record(server, file, 300)
    await rot(world, server, good[100:140])
    traffic = Traffic(world)
    health = await check(world, file)
    assert (health.shares, health.damaged) == (9, [server.key.hex()])
    assert server.key.hex() not in [holding.id for holding in health.servers]
    assert (await repair(world, file)).shares == 10
    assert await record(server, file, 300) == good
    assert traffic.records_in[server] == 3 * RECORD_BYTES


@simulated()
async def test_scrubbing_refills_a_record_that_nobody_reads(world):
    file = await world.device().create(world.random.randbytes(2 * MIB))
    await restored(world, file)
    server = world.holders(file)[3]
    good = await record(server, file, 511)
    await rot(world, server, good[100:140])
    assert await record(server, file, 511) != good
    await healed(server, file, 511, good, 60)
    assert server.server.repair.stats().damage_found == 1


@simulated()
async def test_rot_in_the_stored_tree_costs_no_record(world):
    file = await world.device().create(world.random.randbytes(2 * MIB))
    await restored(world, file)
    server = world.holders(file)[3]
    header, good = await head(server, file), await record(server, file, 77)
    [leaf] = await server.run(server.server.store.nodes(header.index, header.id, 3, [(0, 77)]))
    await rot(world, server, leaf)
    await world.until(lambda: server.server.repair.scrubber.passes)
    assert not server.server.repair.stats().fetched_bytes
    assert await server.run(server.server.store.nodes(header.index, header.id, 3, [(0, 77)])) == [leaf]
    assert await record(server, file, 77) == good


@simulated(converges=False)
async def test_a_rebuild_gets_round_rot_in_different_chunks_of_its_sources(world):
    file = await world.device().create(world.random.randbytes(MIB // 4))
    await restored(world, file)
    server, *others = world.holders(file)
    world.hold(Supply, sources=others[:4])  # Or they would mend themselves first.
    for chunk, source in enumerate(others[:4]):
        await rot(world, source, (await record(source, file, chunk))[100:140])
    for source in others[4:]:
        source.kill()
    server.wipe()
    server.start()
    await asyncio.sleep(20)
    assert (server, 0) in await offers(world, file)


@simulated()
async def test_rot_is_refilled_in_a_file_that_is_edited_all_the_time(world):
    file = await world.device().create(world.random.randbytes(MIB))
    await restored(world, file)
    server = world.holders(file)[3]
    good = await record(server, file, 200)
    await rot(world, server, good[100:140])
    checking = check(world, file)
    for _ in range(150):
        await file.write(0, b"x")
    await checking
    assert await record(server, file, 200) == good


@simulated(converges=False)
async def test_scrubbing_is_slow_and_resumes_after_a_restart(world):
    """Storj issue 6708."""
    device = world.device()
    server = world.servers[0]
    for _ in range(200):
        await device.create(b"x")
    scrubber = server.server.repair.scrubber
    await asyncio.sleep(1)
    passes = scrubber.passes
    while scrubber.passes == passes:
        await asyncio.sleep(1)
    start = scrubber.scrubbed_bytes
    while scrubber.scrubbed_bytes == start:
        await asyncio.sleep(1)
    await asyncio.sleep(30)
    before = (scrubber.scrubbed_bytes - start) // RECORD_BYTES
    assert 60 < before < 170
    server.kill()
    server.start()
    await world.until(lambda: server.server and server.server.repair.scrubber.passes, 120)
    assert 200 <= before + server.server.repair.stats().scrubbed_bytes // RECORD_BYTES < 260


async def rot_chunks(world, file, chunks_of):
    """Damage these chunks of these servers while repair is held back. Returns the rule that holds it."""
    no_repair = world.hold(Supply)
    await asyncio.sleep(15)
    for server, chunks in chunks_of.items():
        records = [await record(server, file, chunk) for chunk in chunks]
        server.kill()
        for good in records:
            server.rot(good[100:140])
        server.start()
        await world.until(lambda server=server: server.server and server.standing(file).witness)
    return no_repair


@simulated(seeds=range(2))
async def test_any_three_sound_records_of_each_chunk_are_enough_for_everything(world):
    """Seven of ten records of some chunks are rotten, and no server has any long stretch whole."""
    content = bytearray(world.random.randbytes(300 * CHUNK_BYTES))
    file = await world.device().create(bytes(content))
    await restored(world, file)
    holders = world.holders(file)
    rotten = {chunk: world.random.sample(holders, 7) for chunk in world.random.sample(range(300), 30)}
    no_repair = await rot_chunks(world, file, {s: [c for c in rotten if s in rotten[c]] for s in holders})
    other = await world.device().open(file.cap)
    assert await other.read() == content
    health = await check(world, file)
    assert (health.shares, len(health.damaged)) == (3, 10)
    sent = world.hold(Part)
    content[min(rotten) * CHUNK_BYTES] ^= 1
    await other.replace(bytes(content))
    assert not sent.caught, "only the changed chunk is sent"
    sent.lift()
    traffic = Traffic(world)
    no_repair.release()
    assert (await repair(world, file)).shares == 10
    assert sum(traffic.records_in.values()) <= 1.1 * 30 * 7 * 3 * RECORD_BYTES
    assert await other.read() == content


@simulated(converges=False)
async def test_a_chunk_that_is_lost_costs_a_rebuild_only_that_chunk(world):
    file = await world.device().create(world.random.randbytes(MIB))
    await restored(world, file)
    emptied, *others = world.holders(file)
    no_repair = await rot_chunks(world, file, {server: [77] for server in others[:7]})
    emptied.wipe()
    emptied.start()
    no_repair.release()
    await asyncio.sleep(40)
    assert [tuple(copy.missing) for copy in (await emptied.state(file.cap.index)).copies] == [((77, 1),)]
    assert (await check(world, file)).shares == 2
    await file.write(77 * CHUNK_BYTES, bytes(CHUNK_BYTES))
    await restored(world, file)


@simulated(converges=False)
async def test_records_that_the_disks_only_failed_to_read_for_a_while_come_back(world):
    content = world.random.randbytes(MIB)
    file = await world.device().create(content)
    await restored(world, file)
    holders = world.holders(file)
    index, share_of = file.cap.index, {server: share for share, server in enumerate(holders)}
    version = (await head(holders[0], file)).id
    for server in holders:
        rule = partial(accept.with_rot, version_id=version, share=share_of[server], spans=[(3, 70)])
        await server.run(server.server.shares.learn(index, rule))
    await restored(world, file, limit_s=40)
    assert await (await world.device().open(file.cap)).read() == content


@pytest.mark.parametrize("places", [range(5, 1024, 40), range(0, 2 * MAX_LISTED_GAPS + 2, 2)], ids=len)
@simulated(converges=False)
async def test_repair_mends_rot_in_many_places(world, places):
    file = await world.device().create(world.random.randbytes(places.stop * CHUNK_BYTES))
    await restored(world, file)
    server = world.holders(file)[0]
    (await rot_chunks(world, file, {server: places})).release()
    assert isinstance(await Hand(world, file).ask(server, Mend(file.cap.index, 0)), Done)
    assert await server.rotten_chunks((await server.state(file.cap.index)).copies[-1]) == set()


@simulated(converges=False)
async def test_repair_finds_rot_that_the_samples_miss(world):
    file = await world.device().create(world.random.randbytes(24 * MIB))
    await restored(world, file)
    holders = world.holders(file)
    good = [await record(server, file, 6000) for server in holders[:5]]
    (await rot_chunks(world, file, {server: [6000] for server in holders[:5]})).release()
    assert (await repair(world, file)).shares == 10
    assert [await record(server, file, 6000) for server in holders[:5]] == good


@simulated()
async def test_sound_records_whose_hashes_have_rotted_still_count(world):
    """Eight servers each lose a chunk and its leaf, and so cannot prove any chunk of that segment by themselves."""
    content = world.random.randbytes(MIB)
    file = await world.device().create(content)
    await restored(world, file)
    holders = world.holders(file)
    header = await head(holders[0], file)
    await asyncio.sleep(15)
    no_repair = world.hold(Supply, GetHashes, sources=holders)
    for share, server in enumerate(holders[:8]):
        chunk = 40 + share
        [leaf] = await server.run(server.server.store.nodes(header.index, header.id, share, [(0, chunk)]))
        good = await record(server, file, chunk)
        server.kill()
        server.rot(leaf)
        server.rot(good[100:140])
        server.start()
        await world.until(lambda server=server: server.server and server.standing(file).witness)
    assert (await check(world, file)).shares == 2
    no_repair.release()
    await restored(world, file, limit_s=40)
    assert await (await world.device().open(file.cap)).read() == content


@simulated()
async def test_a_save_that_is_lost_from_the_log_costs_only_its_chunks(world):
    file = await world.device().create(world.random.randbytes(2 * MIB))
    await restored(world, file)
    await asyncio.sleep(15)
    server = world.holders(file)[3]
    await file.write(5 * CHUNK_BYTES, b"lost from both mirrors")
    await restored(world, file, limit_s=0.1)
    signature = (await head(server, file)).raw[-64:]
    for chunk in 100, 200, 300:
        await file.write(chunk * CHUNK_BYTES, b"later")
    await restored(world, file, limit_s=0.1)
    server.kill()
    for name, stored in server.drive.files.items():
        for piece in (signature[:32], signature[32:]) if name.startswith("log") else ():
            stored.data[:] = stored.data.replace(piece, bytes(32))
    server.rotted = True
    traffic = Traffic(world)
    server.start()
    await asyncio.sleep(20)
    (copy,) = (await server.state(file.cap.index)).copies
    assert not (copy.missing or await server.rotten_chunks(copy))
    assert 0 < traffic.records_in[server] <= 2 * 3 * RECORD_BYTES


@simulated(converges=False)
async def test_a_holder_that_is_already_mending_some_rot_still_reads_its_whole_share(world):
    file = await world.device().create(world.random.randbytes(MIB))
    await restored(world, file)
    server, hand = world.holders(file)[0], Hand(world, file)
    good, header = await record(server, file, 200), await head(server, file)
    no_repair = await rot_chunks(world, file, {server: [5, 200]})
    await hand.ask(server, Fetch(header.index, header.id, 0, 5, 1))
    await world.until(lambda: no_repair.caught)
    world.loop.call_later(1, no_repair.release)
    assert isinstance(await hand.ask(server, Mend(header.index, 0)), Done)
    assert await record(server, file, 200) == good
