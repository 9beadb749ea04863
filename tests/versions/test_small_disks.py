"""Putting a version on the shelf needs room, and so does taking it off. Neither may cost a version, or stay undone."""

import asyncio
import errno
from unittest import mock

import pytest

from tenfold.protocol.wire.history_messages import GetKept
from tenfold.protocol.wire.status_messages import Holdup
from tenfold.server.limits.reserve import reserved_bytes
from tenfold.store import volume
from tenfold.store.archive import Card
from tenfold.store.errors import DiskFullError
from tests.simulation.disk import SimDisk
from tests.simulation.machines import outcome
from tests.store.machine import simulate
from tests.versions.helpers import contents, kept_bytes, later, on_device, settled

DISK_BYTES = 12 << 20


async def rewritten(world, grid, part):
    """The first server's disk is small, and each of a file's last two versions takes that part of its room."""
    (small := world.servers[0]).kill()
    small.drive.capacity_bytes = DISK_BYTES
    small.start()
    await asyncio.sleep(20)
    world.hold(GetKept, sources=[small])  # Repair would hide a loss.
    size = int(small.server.store.free_bytes * part * 2.65)
    file = await grid.create(b"0")
    for text in b"1", world.random.randbytes(size), world.random.randbytes(size):
        await file.replace(text)
        await settled()
    return small, file


async def listed(server, file):
    reply = await server.run(server.server.history.reads.versions(None, GetKept(file.cap.index)))
    return len(reply.versions)


@pytest.mark.parametrize("part", [0.3, 0.35])
@on_device()
async def test_a_rewrite_keeps_every_version_if_all_of_them_fit(world, grid, part):
    small, file = await rewritten(world, grid, part)
    small.kill()
    small.start()
    await asyncio.sleep(1200)
    assert await listed(small, file) == 3 and len(await contents(file)) == 4


@on_device()
async def test_a_version_that_stays_held_gives_way_to_new_files(world, grid):
    small, file = await rewritten(world, grid, 0.35)
    other = await grid.create(world.random.randbytes(file.latest.header.size))
    await asyncio.sleep(300)
    assert [copy.missing.total() for copy in (await small.state(other.cap.index)).copies] == [0]
    assert await listed(small, file) < 3


@on_device()
async def test_and_it_is_erased_with_the_others(world, grid):
    small, file = await rewritten(world, grid, 0.35)
    assert small.server.store.holds(file.cap.index)
    await file.forget_history()
    await asyncio.sleep(10)
    assert not small.server.store.holds(file.cap.index)


@on_device(converges=False)
async def test_making_room_does_not_rewrite_the_shelf_again_and_again(world, grid):
    async def rewrite(times):
        for _ in range(times):
            await world.random.choice(files).replace(world.random.randbytes(world.random.choice([3_000, 90_000])))
            await asyncio.sleep(1)

    for server in world.servers[:1] + world.servers[7:]:
        server.kill()
    (small := world.servers[0]).drive.capacity_bytes = 16 << 20
    small.start()
    files, shelf = [await grid.create(b"") for _ in range(40)], small.server.store.archive.shelf
    while small.server.store.free_bytes > 1.3 * reserved_bytes(small.server.store):
        await rewrite(10)
    size = shelf.size
    with mock.patch.object(shelf, "append", wraps=shelf.append) as append:
        await rewrite(120)
    assert shelf.size > size * 3 // 4
    assert sum(len(call.args[1]) for call in append.call_args_list) < 8 * size


@on_device(converges=False)
async def test_repairs_that_need_room_at_once_do_not_each_have_as_much_give_way(world, grid):
    async def make_room():
        await asyncio.gather(*(small.server.history.keeper._space.adopted(b"") for _ in range(16)))

    (small := world.servers[0]).kill()
    small.drive.capacity_bytes = 32 << 20
    small.start()
    for _ in range(40):
        await (file := await grid.create(b"0")).replace(world.random.randbytes(200_000))
        await file.replace(b"1")
    await settled()
    store, before = small.server.store, kept_bytes(small)
    small.drive.capacity_bytes -= (store.free_bytes - reserved_bytes(store) + before // 8) * 5 // 4
    await small.run(make_room())
    assert before // 2 < kept_bytes(small) <= before and store.free_bytes >= reserved_bytes(store)


def stored_bytes(server):
    return sum(len(file.data) for name, file in server.drive.files.items() if name.startswith(("pack", "kept")))


async def keep_full(server, seconds):
    for _ in range(10 * seconds):
        server.drive.fill()
        await asyncio.sleep(0.1)


@pytest.mark.parametrize("last", [b"", bytes(range(256)) * 8000], ids=["emptied", "large"])
@on_device()
async def test_a_file_with_earlier_versions_is_freed_on_a_disk_that_another_program_has_filled(world, grid, last):
    file, full = await grid.create(world.random.randbytes(2 << 20)), world.servers[0]
    await later(world, 2, reviewed=False)
    await file.replace(last)
    await settled()
    await (await grid.create(world.random.randbytes(100_000))).replace(b"other")
    await asyncio.sleep(10)
    await keep_full(full, 70)
    assert stored_bytes(full) > 700_000
    await file.delete()
    await later(world, 8)  # It was held.
    await asyncio.sleep(90)
    assert stored_bytes(full) < 300_000


@on_device()
async def test_so_is_one_that_was_uploaded_just_before_the_disk_filled(world, grid):
    world.patches.enter_context(mock.patch.object(volume, "MIN_BALLAST_BYTES", 16 << 10))
    (full := world.servers[0]).kill()
    full.start()
    await asyncio.sleep(30)
    file = await grid.create(world.random.randbytes(16 << 20))
    await keep_full(full, 1)
    await asyncio.sleep(10)
    await file.delete()
    await asyncio.sleep(90)
    assert stored_bytes(full) < 300_000


@on_device()
async def test_full_disks_take_the_deletion_of_a_file_that_they_had_no_room_for(world, grid):
    await grid.create(b"first")
    await settled()
    for server in world.servers[:3]:
        server.drive.fill()
    await asyncio.sleep(5)
    for _ in range(100):  # Until even the smallest is refused.
        file = await grid.create(b"")
    assert not (await world.servers[0].state(file.cap.index)).copies
    world.servers[9].kill()
    await file.delete()
    assert any([(await server.state(file.cap.index)).final_deletion() for server in world.servers[:3]])


def test_a_pack_that_could_not_be_made_is_not_synced_once_it_is_dead():
    async def put(archive, index):
        place = await archive.append(index, b"list")
        archive.put(Card(index, *place), {place.pack: place.size})
        return place

    async def script(archive):
        place = await put(archive, first := bytes(32))
        with mock.patch.object(SimDisk, "write", side_effect=OSError(errno.ENOSPC, "")), pytest.raises(DiskFullError):
            await archive.sync()
        archive.put(Card(first, 0), {place.pack: -place.size})
        await archive.sync()
        assert not archive.shelf.sizes

    async def scenario(machine):
        await machine.run(script((await machine.start()).archive))

    simulate(scenario)


@on_device()
async def test_a_server_has_not_caught_up_while_it_has_no_room_to_record_what_it_has_fetched(world, grid):
    await (await grid.create(b"old")).replace(b"new")
    await settled()
    (server := world.servers[0]).wipe()
    server.start()
    await world.until(lambda: server.server)
    mender = server.server.history.mender
    with mock.patch.object(server.server.store.archive, "sync", side_effect=DiskFullError):
        await settled()
        assert mender.is_behind and list(mender.holdups().values()) == [Holdup.NO_ROOM]
    await settled()
    assert not (mender.is_behind or mender.holdups())


async def burst(world, files, times):
    async def rewrite(file):
        for _ in range(times):
            await outcome(file.replace(world.random.randbytes(40_000)))

    await asyncio.gather(*map(rewrite, files))


async def with_a_tiny_disk(world, grid):
    (small := world.servers[0]).kill()
    small.drive.capacity_bytes = 7 << 20
    small.start()
    await asyncio.sleep(20)
    return small, [await grid.create(world.random.randbytes(40_000)) for _ in range(10)]


@on_device(converges=False)
async def test_held_versions_that_fill_a_disk_give_way_within_a_minute(world, grid):
    for server in world.servers[7:]:
        server.kill()
    small, files = await with_a_tiny_disk(world, grid)
    await burst(world, files, 40)
    await asyncio.sleep(60)
    assert small.server.store.free_bytes >= reserved_bytes(small.server.store)


@on_device(converges=False)
async def test_they_do_so_before_what_files_held_a_day_ago(world, grid):
    small, files = await with_a_tiny_disk(world, grid)
    world.hold(GetKept, sources=[small])  # Repair would hide a loss.
    guarded = [file.latest.header.id for file in files]
    await later(world, 2, reviewed=False)
    await asyncio.sleep(20)
    await burst(world, files, 1)
    await asyncio.sleep(0.02)
    for file in files:  # The second version becomes the anchor, and is as quickly replaced as any.
        small.server.history.keeper.holds.queue(file.cap.index, hurried=True)
    await asyncio.sleep(0.1)
    await burst(world, files, 60)
    await asyncio.sleep(60)
    for file, version in zip(files, guarded, strict=True):
        reply = await small.run(small.server.history.reads.versions(None, GetKept(file.cap.index)))
        assert version in [one.id for one in reply.versions]
