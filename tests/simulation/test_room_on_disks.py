"""Only live data fills a disk, and it never takes the room that repair and overwrites need."""

import asyncio
from types import SimpleNamespace

import pytest

from tenfold.errors import RefusedError, TenfoldError
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Refusal
from tenfold.server.repair.jobs import Job
from tenfold.server.repair.room import Room
from tests.repair.test_leaving import status
from tests.simulation.machines import outcome
from tests.simulation.splicing import created
from tests.simulation.world import simulated

DISK_BYTES = 16 << 20


async def shrink_disks(world):
    for server in world.servers:
        server.kill()
        server.drive.capacity_bytes = DISK_BYTES
        server.start()
    await asyncio.sleep(20)


@simulated(converges=False)
async def test_a_share_that_a_returning_server_has_no_room_for_does_not_keep_the_others_from_it(world):
    await shrink_disks(world)
    away, step = world.servers[0], 2 << 20
    large, small = [await created(world, world.random.randbytes(size)) for size in (10 * step, step)]
    away.kill()
    for at in range(0, 10 * step, step):
        await large.write(at, world.random.randbytes(step))
    away.start()
    await asyncio.sleep(60)
    await small.write(0, world.random.randbytes(step))
    await asyncio.sleep(60)
    [copy] = (await away.state(small.cap.index)).copies
    assert copy.header == small.header and not copy.missing


def test_repairs_begin_only_as_far_as_they_can_all_end():
    room = Room(
        SimpleNamespace(free_bytes=2500 * RECORD_BYTES, used_bytes=7500 * RECORD_BYTES, ask_for_room=lambda *_: None)
    )
    first, second, third = (Job(bytes([number]), 0, running=True) for number in range(3))
    room.take(first, 500, 1000)
    room.take(second, 500, 1000)
    with pytest.raises(Refusal, match="must end first"):
        room.take(third, 500, 1000)
    room.take(first, 500, 500)
    second.running = False
    room.take(third, 500, 1000)


@simulated(converges=False)
async def test_filling_holes_stops_where_growth_does_and_overwrites_go_on(world):
    await shrink_disks(world)
    ledger, image = await created(world, world.random.randbytes(1 << 20)), await created(world, b"")
    await image.truncate(1 << 30)
    at = 0
    for step in 1 << 20, 64 << 10:
        while not isinstance(await outcome(image.write(at, world.random.randbytes(step))), RefusedError):
            at += step
        await asyncio.sleep(10)
    assert min(server.server.store.free_bytes for server in world.servers) > DISK_BYTES // 10
    while not isinstance(await outcome(image.write(at, world.random.randbytes(4096))), RefusedError):
        at += 4096
        assert min(server.server.store.free_bytes for server in world.servers) > DISK_BYTES // 10
    for file in ledger, image:
        await file.write(0, world.random.randbytes(4096))
        await file.write(0, world.random.randbytes(512 << 10))


@simulated(converges=False)
async def test_a_new_file_waits_for_the_room_of_a_deleted_one(world):
    await shrink_disks(world)
    device = world.device()
    for _ in range(3):
        file = await device.run(device.grid.create(world.random.randbytes(18 << 20)))
        await device.run(file.delete())


@pytest.mark.parametrize("final", [False, True])
@pytest.mark.parametrize("filled", [4, 10])
@simulated(converges=False)
async def test_a_name_can_be_removed_while_another_program_has_filled_disks(world, filled, final):
    device = world.device()
    path = device.grid.path((await device.run(device.grid.create(directory=True))).cap) / "large"
    await device.run(path.create(world.random.randbytes(1 << 20)))
    await asyncio.sleep(70)
    for server in world.servers[:filled]:
        server.kill()
        server.drive.fill()
        server.start()
    await asyncio.sleep(20)
    await device.run(path.remove(final=final))
    assert not await device.run(path.find())


@simulated(converges=False)
async def test_a_server_restarts_after_many_edits_on_a_disk_that_another_program_has_filled(world):
    files = [await created(world, world.random.randbytes(20_000)) for _ in range(40)]
    await asyncio.sleep(70)
    server = world.servers[0]
    server.drive.fill()
    for _ in range(12):
        for file in files:
            await file.write(0, b"x")
        await asyncio.sleep(10)
    server.kill()
    server.start()
    await asyncio.sleep(30)
    assert server.server and server.server.store.free_bytes == 0


@pytest.mark.parametrize(("count", "size"), [(60, 100_000), (150, 20_000)])
@simulated(converges=False)
async def test_it_then_frees_deleted_files(world, count, size):
    device = world.device()
    files = [await device.run(device.grid.create(world.random.randbytes(size))) for _ in range(count)]
    await asyncio.sleep(70)
    server = world.servers[0]
    server.drive.fill()
    for _ in range(3):
        for file in files:
            await device.run(file.write(0, b"x"))
        await asyncio.sleep(10)
    server.kill()
    server.start()
    await asyncio.sleep(30)
    for file in files:
        await device.run(file.delete())
    await asyncio.sleep(120)
    assert server.server and server.server.store._parts.packs.size < count * size // 6


@pytest.mark.timeout(900)
@simulated(converges=False)
async def test_files_are_read_after_their_edits_have_failed_on_four_filled_disks(world):
    device = world.device()
    files = [await device.run(device.grid.create(world.random.randbytes(20_000))) for _ in range(120)]
    await asyncio.sleep(70)
    for server in world.servers[:4]:
        server.drive.fill()
    for _ in range(3):
        await asyncio.gather(*(outcome(device.run(file.write(0, b"x"))) for file in files))
    await asyncio.sleep(60)
    reads = await asyncio.gather(*(outcome(device.run(file.read())) for file in files))
    assert not {str(read) for read in reads if isinstance(read, TenfoldError)}


@simulated(converges=False)
async def test_a_name_can_be_removed_after_many_edits_on_four_filled_disks(world):
    device = world.device()
    path = device.grid.path((await device.run(device.grid.create(directory=True))).cap) / "large"
    file = await device.run(path.create(world.random.randbytes(4 << 20)))
    await asyncio.sleep(70)
    for server in world.servers[:4]:
        server.kill()
        server.drive.fill()
        server.start()
    await asyncio.sleep(20)
    for at in range(0, 4 << 20, 16 << 10):
        if isinstance(await outcome(device.run(file.write(at, b"edit"))), TenfoldError):
            break
    await device.run(path.remove(final=True))


async def remove_after_edits_on_four_filled_disks(world, more_rounds):
    device = world.device()
    path = device.grid.path((await device.run(device.grid.create(directory=True))).cap) / "note"
    await device.run(path.create(b"note"))
    files = [await device.run(device.grid.create(b"text")) for _ in range(45)]
    await asyncio.sleep(70)
    for server in world.servers[:4]:
        server.drive.fill()
    await asyncio.sleep(20)
    for file in 2 * files:
        if isinstance(await outcome(device.run(file.write(0, b"x"))), TenfoldError):
            break
    for edited in [files[-10:], *[files] * more_rounds]:
        await asyncio.gather(*(outcome(device.run(file.write(0, b"y"))) for file in edited))
    await device.run(path.remove(final=True))


@simulated(seeds=range(6), converges=False)
async def test_a_name_can_be_removed_after_edits_of_many_files_on_four_filled_disks(world):
    await remove_after_edits_on_four_filled_disks(world, 0)


@pytest.mark.xfail(strict=True, raises=TenfoldError, reason="refused edits have filled the catalog")
@simulated(seeds=[*range(5), 10], converges=False)
async def test_so_it_can_after_more_rounds_of_edits(world):
    """In some schedules, enough room happens to be left."""
    await remove_after_edits_on_four_filled_disks(world, 3)


@simulated(converges=False)
async def test_a_shorter_version_may_fill_only_holes_that_removals_left(world):
    await shrink_disks(world)
    rng, image, text = world.random, await created(world, b""), await created(world, world.random.randbytes(1_000_000))
    await image.truncate(1 << 30)
    await text.splice(500_000, 40_000)
    for size in 2 << 20, 256 << 10, 16 << 10:
        while not isinstance(
            await outcome(text.device.run(text.device.grid.create(rng.randbytes(size)))), RefusedError
        ):
            pass
    await text.replace(rng.randbytes(960_000))
    assert isinstance(await outcome(image.replace(rng.randbytes(2 << 20))), RefusedError)


@pytest.mark.xfail(strict=True, raises=TenfoldError, reason="a new trash is a new file, which full disks refuse")
@simulated(seeds=range(3), converges=False)
async def test_what_is_removed_while_four_disks_are_filled_can_be_restored(world):
    device = world.device()
    path = device.grid.path((await device.run(device.grid.create(directory=True))).cap) / "note"
    await device.run(path.create(b"note"))
    await asyncio.sleep(70)
    for server in world.servers[:4]:
        server.drive.fill()
    await asyncio.sleep(20)
    for _ in range(10):  # Until the room that they had counted on is used.
        await outcome(device.run(device.grid.create(bytes(50_000))))
    assert not isinstance(await outcome(device.run(path.remove())), TenfoldError)
    await asyncio.sleep(20)
    await device.run(path.restore())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it does not become a witness again")
@simulated(converges=False)
async def test_a_filled_server_catches_up_after_a_restart_although_it_has_refused_many_files(world):
    device = world.device()
    for _ in range(3):
        await device.create(bytes(3000))
    await asyncio.sleep(6)
    for server in world.servers[:4]:
        server.drive.fill()
    for _ in range(37):
        await outcome(device.run(device.grid.create(bytes(100))))
        await asyncio.sleep(3)
    server.kill()
    server.start()
    await asyncio.sleep(120)
    assert (await status(server)).ready
