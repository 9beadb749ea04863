"""With its reserve, a server whose disk another program has filled is like one that has filled its own."""

import asyncio

import pytest

from tenfold.errors import RefusedError, TenfoldError
from tests.repair.test_leaving import status
from tests.simulation.machines import outcome
from tests.simulation.test_room_on_disks import remove_after_edits_on_four_filled_disks
from tests.simulation.world import simulated


async def take_reserves(world, disk_bytes=None):
    for server in world.servers:
        server.kill()
        server.has_reserve, server.drive.capacity_bytes = True, disk_bytes or server.drive.capacity_bytes
        server.start()
    await asyncio.sleep(20)


async def filled(world, disk_bytes=None, count=45):
    """Four disks are filled, and a member has then stored all that those servers would take."""
    await take_reserves(world, disk_bytes)
    device = world.device()
    path = device.grid.path((await device.run(device.grid.create(directory=True))).cap) / "note"
    await device.run(path.create(b"note"))
    files = [await device.run(device.grid.create(world.random.randbytes(20_000))) for _ in range(count)]
    await asyncio.sleep(70)
    for server in world.servers[:4]:
        server.drive.fill()
    await asyncio.sleep(20)
    for size in 1_000_000, 50_000, 100:
        while not isinstance(await outcome(device.run(device.grid.create(world.random.randbytes(size)))), RefusedError):
            pass
    return device, path, files


@pytest.mark.parametrize("disk_bytes", [150 << 20, 1 << 40])
@simulated(converges=False)
async def test_small_edits_and_reads_and_deletions_go_on(world, disk_bytes):
    device, path, files = await filled(world, disk_bytes)
    for turn in range(6):
        await asyncio.gather(*(device.run(file.write(0, bytes([turn]))) for file in files))
        await asyncio.sleep(10)
    assert await asyncio.gather(*(device.run(file.read(0, 1)) for file in files)) == [b"\5"] * 45
    await device.run(path.remove(final=True))


@simulated(converges=False)
async def test_files_are_read_after_their_growth_was_refused(world):
    device, path, files = await filled(world)
    for _ in range(6):
        await asyncio.gather(*(outcome(device.run(file.append(bytes(9000)))) for file in files))
    await asyncio.sleep(60)
    assert all(await asyncio.gather(*(device.run(file.read()) for file in files)))
    await device.run(path.remove(final=True))


@simulated(converges=False)
async def test_a_filled_server_catches_up_after_a_restart_and_many_refused_files(world):
    device, _, _ = await filled(world, count=0)
    for _ in range(60):
        assert isinstance(await outcome(device.run(device.grid.create(bytes(100)))), TenfoldError)
        await asyncio.sleep(3)
    (server := world.servers[0]).kill()
    server.start()
    await asyncio.sleep(120)
    assert (await status(server)).ready


@simulated(converges=False)
async def test_a_name_can_be_removed_after_many_rounds_of_edits_on_filled_disks(world):
    await take_reserves(world)
    await remove_after_edits_on_four_filled_disks(world, 8)
