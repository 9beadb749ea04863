"""The room that a store takes beforehand: how much, and when it gives that up."""

import asyncio
import contextlib
import os
from types import SimpleNamespace

import pytest

from tenfold.store import reserve
from tenfold.store.disk import FolderDisk
from tenfold.store.reserve import LEAST_BYTES, STEP_BYTES
from tests.simulation.disk import SimDisk
from tests.store.machine import simulate
from tests.store.model import ModelFile
from tests.store.test_shared_disks import claim_all, delete_all


def held_bytes(machine):
    file = machine.drive.files.get(reserve.NAME)
    return len(file.data) if file else 0


async def started(machine, capacity_bytes=None):
    await machine.start(capacity_bytes, has_reserve=True)
    assert not held_bytes(machine)
    await asyncio.sleep(30)
    return machine.store


async def stored(machine, name, chunks):
    async def save():
        await file.edit(machine.store, chunks, runs=[(0, chunks)])
        await machine.store.sync()

    file = ModelFile(name)
    await machine.run(save())
    return file


@pytest.mark.parametrize(
    ("disk_bytes", "limit_bytes", "most_bytes"),
    [(1 << 40, None, LEAST_BYTES), (32 << 20, None, 2 << 20), (1 << 40, 16 << 20, 4 << 20)],
)
def test_it_takes_a_small_part_of_the_disk_and_of_the_volunteers_limit(disk_bytes, limit_bytes, most_bytes):
    async def scenario(machine):
        machine.drive.capacity_bytes = disk_bytes
        await started(machine, limit_bytes)
        assert most_bytes * 3 // 4 <= held_bytes(machine) <= most_bytes

    simulate(scenario)


def test_it_shrinks_as_the_store_comes_near_the_volunteers_limit():
    async def scenario(machine):
        await started(machine, 12 << 20)
        for number in range(25):
            await stored(machine, f"file {number}", 256)
            await asyncio.sleep(5)
            assert machine.drive.used_bytes() <= 12 << 20
        assert 0 < held_bytes(machine) < 2 << 20

    simulate(scenario)


def test_on_a_full_disk_it_takes_back_what_the_store_frees_but_not_what_others_do():
    async def scenario(machine):
        await started(machine, 40 << 20)
        machine.drive.fill()
        files = [await stored(machine, f"file {number}", 256) for number in range(4)]
        await asyncio.sleep(100)
        left_bytes = held_bytes(machine)
        assert left_bytes < LEAST_BYTES - (1 << 20)
        machine.drive.capacity_bytes += 3 << 20
        await asyncio.sleep(100)
        assert held_bytes(machine) <= left_bytes + 2 * STEP_BYTES
        await machine.run(delete_all(machine.store, files))
        await asyncio.sleep(200)
        assert held_bytes(machine) > left_bytes + 2 * STEP_BYTES

    simulate(scenario)


def test_deletions_go_on_while_another_program_takes_every_byte_that_is_given_up(monkeypatch):
    def write(disk, *arguments):
        plain_write(disk, *arguments)
        disk._hardware.fill()

    async def scenario(machine):
        await started(machine)
        files = [await stored(machine, f"file {number}", 4) for number in range(20)]
        monkeypatch.setattr(SimDisk, "write", write)
        machine.drive.fill()
        for work in claim_all, delete_all:
            await asyncio.wait_for(machine.run(work(machine.store, files)), 600)

    plain_write = SimDisk.write
    simulate(scenario)


def test_a_reserve_that_somebody_has_deleted_is_taken_again():
    async def scenario(machine):
        store = await started(machine)
        del machine.drive.files[reserve.NAME]
        await asyncio.sleep(30)
        assert held_bytes(machine) == LEAST_BYTES
        await machine.run(store.close())

    simulate(scenario)


def test_it_is_no_room_for_new_data_on_a_disk_without_inodes(tmp_path, monkeypatch):
    (tmp_path / reserve.NAME).write_bytes(bytes(STEP_BYTES))
    space = SimpleNamespace(f_bavail=0, f_frsize=4096, f_files=256, f_favail=50)
    monkeypatch.setattr(os, "fstatvfs", lambda _: space)
    with contextlib.closing(FolderDisk(tmp_path)) as disk:
        assert reserve.ReservingDisk(disk).free_bytes() == STEP_BYTES
        space.f_favail = 0
        assert reserve.ReservingDisk(disk).free_bytes() == 0
