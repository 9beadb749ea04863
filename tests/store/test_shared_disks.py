"""A store shares its disk with other programs and users, and goes on as far as they let it."""

import asyncio
import os
import zlib
from types import SimpleNamespace

import pytest

from tenfold.store.disk import FolderDisk
from tenfold.store.errors import StoreError
from tenfold.store.store import Store
from tests.simulation.disk import SimDisk
from tests.store.machine import simulate
from tests.store.model import SHARE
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
