"""Rot is found by readers, by `check` and by scrubbing, and only the rotten chunks are fetched again."""

import asyncio

from tenfold.format.chunks import RECORD_BYTES
from tenfold.protocol.wire.repair_messages import Supply
from tests.history.convergence import eventually
from tests.repair.scripts import MIB, Traffic, check, head, record, repair, restored, rot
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
async def test_scrubbing_finds_rot_in_the_stored_tree(world):
    file = await world.device().create(world.random.randbytes(2 * MIB))
    await restored(world, file)
    server = world.holders(file)[3]
    header, good = await head(server, file), await record(server, file, 77)
    [leaf] = await server.run(server.server.store.nodes(header.index, header.id, 3, [(0, 77)]))
    await rot(world, server, leaf)
    await world.until(lambda: server.server.repair.stats().done)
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
    await restored(world, file, shares=5)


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
