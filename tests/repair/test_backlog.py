"""What a server says of the repair that it has left, and of what it puts off."""

import asyncio

import pytest

from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.protocol.file.danger import PATIENCE_S
from tenfold.protocol.wire.repair_messages import Supply
from tests.repair.scripts import MIB, restored
from tests.repair.test_leaving import status
from tests.simulation.world import simulated


@simulated(servers=12, group_bits=0, converges=False)
async def test_a_stand_in_reports_what_it_puts_off_and_for_how_long(world):
    device = world.device()
    files = [await device.create(b"x") for _ in range(5)]
    before = world.holders(files[0])
    for server in before[:2]:
        server.kill()
    await asyncio.sleep(60)
    reply = await status(next(server for server in world.holders(files[0]) if server not in before))
    assert (reply.put_off_files, reply.repair_files_left) == (5, 0)
    assert reply.put_off_s == pytest.approx(PATIENCE_S[2], abs=60)
    reply = await status(before[-1])
    assert (reply.put_off_files, reply.put_off_s, reply.repair_files_left) == (0, 0, 0)


@simulated(group_bits=0)
async def test_a_server_reports_about_how_many_bytes_it_has_yet_to_fetch(world):
    device, size = world.device(), 8 * MIB
    files = [await device.create(world.random.randbytes(size)) for _ in range(2)]
    await restored(world, files[1])
    (server := world.holders(files[0])[0]).kill()
    files += [await device.create(world.random.randbytes(size)) for _ in range(3)]
    no_repair = world.hold(Supply)
    server.start()
    await asyncio.sleep(15)
    reply = await status(server)
    assert (reply.repair_files_left, reply.put_off_files) == (3, 0)
    assert reply.repair_bytes_left == pytest.approx(3 * size // CHUNK_BYTES * RECORD_BYTES, rel=0.5)
    no_repair.release()
    for file in files:
        await restored(world, file)
    assert (await status(server)).repair_bytes_left == 0
