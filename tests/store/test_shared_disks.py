"""A store shares its disk with other programs and users, and goes on as far as they let it."""

import asyncio
import errno
import os
import zlib
from contextlib import suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tenfold.format.statements import SESSION_BYTES, Claim
from tenfold.protocol.file.state import Fence
from tenfold.store.cleaner import MIN_DEAD_BYTES
from tenfold.store.disk import FolderDisk
from tenfold.store.errors import DiskFullError, StoreError
from tenfold.store.store import Store
from tests.simulation.disk import SimDisk
from tests.store.machine import simulate
from tests.store.model import SHARE, ModelFile, Nowhere
from tests.store.test_damage import saved_files


def test_it_restarts_several_times_while_another_program_takes_every_free_byte(monkeypatch):
    def write(disk, *arguments):
        plain_write(disk, *arguments)
        disk._hardware.fill()

    async def scenario(machine):
        await saved_files(machine)
        await machine.run(machine.store.close())
        machine.drive.fill()
        monkeypatch.setattr(SimDisk, "write", write)
        for run in range(3):
            store = await machine.start()
            assert store.get_meta(b"run") == (b"%d" % (run - 1) if run else None)
            await machine.run(record(store, run))

    async def record(store, run):
        store.put_meta(b"run", b"%d" % run)
        await asyncio.sleep(70)
        assert not store._volume.full
        await store.close()

    plain_write = SimDisk.write
    simulate(scenario)


async def crowded(machine, count):
    """Files whose rows take about as much as the ballast, at rest on a disk that another program has filled."""
    files = await saved_files(machine, count, edits=1)
    await asyncio.sleep(90)
    machine.drive.fill()
    return {file: await machine.run(machine.store.load(file.index)) for file in files}


async def change_rows(store, durable, rounds):
    """Each file's state gets another number, as it does with a claim."""
    for number in range(1, rounds + 1):
        for file, state in durable.items():
            store.save(file.index, state := replace(state, fence=Fence(number)))
            await store.durable(file.index)
            durable[file] = state


def test_changed_rows_do_not_use_up_the_ballast():
    async def scenario(machine):
        durable = await crowded(machine, 100)
        await asyncio.wait_for(machine.run(change_rows(machine.store, durable, 10)), 600)
        assert machine.sizes["ballast"] > 32 << 10
        machine.cut_power()
        store = await machine.start()
        for file, state in durable.items():
            assert await machine.run(store.load(file.index)) == state

    simulate(scenario)


def test_nor_do_rows_that_the_cleaner_has_rewritten():
    async def touch(store, durable):
        parts = store._parts
        for file in durable:
            parts.files.touch(await parts.files.load(file.index))
        await change_rows(store, dict([durable.popitem()]), 1)

    async def scenario(machine):
        durable = await crowded(machine, 140)
        machine.drive.fill(100_000)
        await machine.run(touch(machine.store, durable))
        await asyncio.sleep(90)
        assert machine.sizes.get("ballast") and not machine.store._volume.full

    simulate(scenario)


@pytest.mark.parametrize("at_once", [1, 7, 140])
def test_rows_change_without_end_in_the_room_that_the_catalog_holds(at_once):
    """Not even the ballast's room is to be had, as when root has filled the disk."""

    async def change(store, durable, rng, number):
        changed = {file: replace(durable[file], fence=Fence(number)) for file in rng.sample(list(durable), at_once)}
        for file, state in changed.items():
            store.save(file.index, state)
        await store.sync()
        durable |= changed

    async def scenario(machine):
        durable = await crowded(machine, 140)
        machine.kill()
        machine.drive.restore({name: data for name, data in machine.drive.snapshot().items() if name != "ballast"})
        machine.drive.fill()
        sizes = machine.sizes
        for run in range(10):
            store = await machine.start()
            for file, state in durable.items():
                assert await machine.run(store.load(file.index)) == state
            for step in range(280 // at_once):
                await asyncio.wait_for(machine.run(change(store, durable, machine.random, 1000 * run + step)), 5)
            machine.cut_power()
        assert machine.sizes == sizes

    simulate(scenario)


async def grow_rows(store, files, new, at_once, pause_s=0):
    with pytest.raises(DiskFullError):
        for step in range(5000):
            file = ModelFile(f"new {step}") if new else files[step % len(files)]
            header, state = (await file.edit(Nowhere(), 0)).head, await store.load(file.index)
            store.save(file.index, replace(state, doubts=(*state.doubts, header)))
            await (asyncio.sleep(0) if step % at_once else store.sync())
            if pause_s:
                await asyncio.sleep(pause_s)
    await store.sync()


async def claim_all(store, files):
    for file in files:
        claim = Claim.sign(file.signer, 1 << 40, bytes(SESSION_BYTES))
        store.save(file.index, replace(await store.load(file.index), claim=claim))
    await store.sync()


async def delete_all(store, files):
    for file in files:
        await file.mark_deleted(store)
        await store.sync()


@pytest.mark.parametrize("at_once", [1, 1000])
@pytest.mark.parametrize("new", [False, True], ids=["longer rows", "more rows"])
def test_rows_stop_growing_while_deletions_can_still_be_recorded(new, at_once):
    async def scenario(machine):
        files = list(await crowded(machine, 140))
        full_bytes = machine.store._parts.packs.size
        await asyncio.wait_for(machine.run(grow_rows(machine.store, files, new, at_once)), 600)
        machine.cut_power()
        await asyncio.wait_for(machine.run(delete_all(await machine.start(), files)), 600)
        await asyncio.sleep(30)
        assert machine.store._parts.packs.size < full_bytes // 10

    simulate(scenario)


@pytest.mark.parametrize(("count", "new"), [(1, True), (5, True), (140, True), (9, False), (14, False), (24, False)])
def test_so_they_do_if_each_has_a_checkpoint_of_its_own(count, new):
    async def scenario(machine):
        files = list(await crowded(machine, count))
        await asyncio.wait_for(machine.run(grow_rows(machine.store, files, new, 1, pause_s=6)), 6000)
        assert machine.sizes.get("ballast") and not machine.store._volume.full
        await asyncio.wait_for(machine.run(claim_all(machine.store, files)), 600)
        await asyncio.wait_for(machine.run(delete_all(machine.store, files)), 600)

    simulate(scenario)


STUCK = pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a burst is admitted before its checkpoint has room")


@pytest.mark.parametrize(("count", "meta_bytes"), [(11, 2500), pytest.param(9, 3300, marks=STUCK)])
def test_so_they_do_in_a_burst_of_new_rows_and_deletions(count, meta_bytes):
    """It happens only if the last block has just too little room, so the sizes that show it depend on the formats."""

    async def burst(store):
        for step in range(100):
            with suppress(DiskFullError):
                header = (await (file := ModelFile(f"new {step}")).edit(Nowhere(), 0)).head
                state = await store.load(file.index)
                if step % 5:
                    store.save(file.index, replace(state, doubts=(header,)))
                else:
                    await file.mark_deleted(store)
        await store.sync()

    async def scenario(machine):
        files = await saved_files(machine, count, edits=1)
        machine.store.put_meta(b"seats", bytes(meta_bytes))
        await asyncio.sleep(90)
        machine.drive.fill()
        await asyncio.wait_for(machine.run(burst(machine.store)), 600)
        await asyncio.sleep(90)
        for work in claim_all, delete_all:
            await asyncio.wait_for(machine.run(work(machine.store, files)), 600)

    simulate(scenario)


@pytest.mark.parametrize("killed", [False, True])
@pytest.mark.parametrize("edits", [150, 800])
def test_edits_that_are_only_in_the_log_when_the_disk_fills_still_reach_a_pack(edits, killed):
    async def edit(store, files):
        for step in range(edits):
            await files[step % len(files)].edit(store, 100, runs=[(0, 1)])
            await store.sync()
            await asyncio.sleep(0.05)

    async def delete(store, files):
        for file in files:
            await file.check(store, file.head.header.id)
            await file.mark_deleted(store)
            await store.sync()

    async def scenario(machine):
        files = await saved_files(machine, 20, edits=1)
        await asyncio.sleep(30)
        await machine.run(edit(machine.store, files))
        machine.drive.fill()
        if killed:
            machine.kill()
            await machine.start()
        await asyncio.sleep(90)
        await asyncio.wait_for(machine.run(delete(machine.store, files)), 60)
        await asyncio.sleep(30)
        assert machine.store._parts.packs.size <= MIN_DEAD_BYTES and not machine.store._volume.full

    simulate(scenario)


def test_a_file_that_a_write_found_full_gives_its_room_back_when_it_is_removed(tmp_path, monkeypatch):
    def fail(descriptor, *_):
        descriptors.append(descriptor)
        raise OSError(errno.ENOSPC, "No space left on device")

    disk, descriptors = FolderDisk(tmp_path), []
    monkeypatch.setattr(os, "pwrite", fail)
    with pytest.raises(OSError, match="No space") as kept:
        disk.write("pack", 0, b"records")
    disk.remove("pack")
    with pytest.raises(OSError, match="Bad file descriptor"):
        os.fstat(descriptors[0])
    del kept
    disk.close()


def test_the_ballast_holds_its_room_on_a_disk_that_compresses():
    async def scenario(machine):
        await saved_files(machine)
        machine.kill()
        machine.drive.restore(machine.drive.snapshot() | {"ballast": bytes(128 << 10)})
        await machine.start()
        assert len(zlib.compress(machine.drive.files["ballast"].data)) >= 128 << 10

    simulate(scenario)


@pytest.mark.parametrize(("inodes", "left", "has_room"), [(256, 0, False), (256, 50, True), (0, 0, True)])
def test_a_disk_without_inodes_counts_as_full(tmp_path, monkeypatch, inodes, left, has_room):
    space = SimpleNamespace(f_bavail=1 << 20, f_frsize=4096, f_files=inodes, f_favail=left)
    monkeypatch.setattr(os, "fstatvfs", lambda _: space)
    disk = FolderDisk(tmp_path)
    assert bool(disk.free_bytes()) == has_room
    disk.close()


def test_a_pack_that_it_may_not_open_is_named_at_the_start(tmp_path, monkeypatch):
    def open_file(name, *arguments, **options):
        if name == pack.name:
            raise PermissionError(13, "Permission denied", name)
        return plain_open(name, *arguments, **options)

    pack, plain_open = tmp_path / "pack-000000001", os.open
    pack.touch(0o000)
    monkeypatch.setattr(os, "open", open_file)
    with pytest.raises(StoreError, match=f"Permission denied: '{pack.name}'"):
        Store.open(FolderDisk(tmp_path))


def test_a_short_pin_outlasts_an_orderly_restart():
    async def pin_and_close(store, file):
        await asyncio.sleep(10)
        assert store.pin(file.index, file.head.header.id, 30)
        await store.close()

    async def scenario(machine):
        (file,) = await saved_files(machine)
        pinned = file.head.header.id
        await machine.run(pin_and_close(machine.store, file))
        store = await machine.start()
        await machine.run(file.delete(store))
        await asyncio.sleep(15)
        assert store.copy(file.index, pinned, SHARE)

    simulate(scenario)
