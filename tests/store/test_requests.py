"""What each call costs and promises, and the store on a real folder."""

import asyncio
import threading

import pytest

from tenfold.format.chunks import MAX_CHUNKS
from tenfold.protocol.file.state import FileState
from tenfold.store.disk import FolderDisk
from tenfold.store.errors import ForgottenError
from tenfold.store.store import Delta, Run, Store, StoreError
from tests.simulation.disk import SimDisk
from tests.store.machine import Workload, simulate
from tests.store.model import SHARE, ModelFile


def test_a_group_of_saves_is_one_sync_and_no_read(monkeypatch):
    calls = []

    async def work(store, files):
        for file in files:
            await store.load(file.index)
        for name in "read", "read_cached", "sync":
            monkeypatch.setattr(SimDisk, name, lambda *_, name=name: calls.append(name))
        for file in files:
            await file.edit(store, MAX_CHUNKS, runs=[(777_777, 1)])
        await asyncio.gather(*(store.durable(file.index) for file in files))

    async def scenario(machine):
        files, store = [ModelFile(number) for number in range(8)], await machine.start()
        for file in files:
            await machine.run(file.edit(store, MAX_CHUNKS, runs=[(777_770, 40)]))
        await machine.run(store.close())
        await machine.run(work(await machine.start(), files))

    simulate(scenario)
    assert calls == ["sync"]


def test_a_hung_disk_shows_and_acknowledges_nothing():
    async def work(store, drive):
        file = ModelFile(0)
        drive.hung_until = asyncio.get_running_loop().time() + 20
        await file.edit(store, 1, runs=[(0, 1)])
        durable = asyncio.create_task(store.durable(file.index))
        await asyncio.sleep(10)
        assert not durable.done() and store.stalled_s == pytest.approx(10, abs=0.1)
        await asyncio.sleep(60)
        assert durable.done() and store.stalled_s == 0

    async def scenario(machine):
        await machine.run(work(await machine.start(), machine.drive))

    simulate(scenario)


@pytest.mark.usefixtures("small_limits")
def test_scan_pages_through_written_and_unwritten_files():
    async def work(store):
        files = [ModelFile(number) for number in range(30)]
        for number, file in enumerate(files):
            await file.edit(store, 0)
            await asyncio.sleep(20 if number == 19 else 0)
        for file in files[::7]:
            await store.load(file.index)
            store.save(file.index, FileState())
        expected = sorted(file.index for number, file in enumerate(files) if number % 7 and file.index[0] >= 0x20)
        for _ in range(2):
            found = []
            while page := await store.scan(0x2000, 1 << 16, found[-1] if found else b"", limit=4):
                assert len(page) == min(4, len(expected) - len(found))
                found += [index for index, _ in page]
            assert found == expected
            await asyncio.sleep(20)

    async def scenario(machine):
        await machine.run(work(await machine.start()))

    simulate(scenario)


async def test_a_wrong_delta_changes_nothing(tmp_path):
    store, file = Store.open(FolderDisk(tmp_path)), ModelFile(0)
    state = await file.edit(store, 2, runs=[(0, 2)])
    version = file.head.header.id
    record, leaf = file.head.chunks[0]
    for error, base, run in [
        (KeyError, bytes(32), Run(1, record, leaf)),
        (ValueError, version, Run(2, record, leaf)),
        (ValueError, version, Run(1, record[1:], leaf)),
        (ValueError, version, Run(1, record, leaf * 2)),
    ]:
        with pytest.raises(error):
            store.save(file.index, state, Delta(version, SHARE, 2, base, [run]))
    await file.check(store, version)
    await store.close()


async def test_a_real_folder_keeps_its_files_and_admits_one_server(tmp_path):
    async def no_pause():
        pass

    workload = Workload(0, files=4)
    workload._pause = no_pause
    for fresh in True, False, False:
        store = Store.open(FolderDisk(tmp_path))
        assert store.fresh == fresh
        with pytest.raises(StoreError, match="another server"):
            FolderDisk(tmp_path)
        await workload.resume(store)
        await workload.run(store, steps=10)
        await store.close()


async def test_a_folder_emptied_under_a_running_store_stops_it(tmp_path):
    store, file = Store.open(FolderDisk(tmp_path)), ModelFile(0)
    for path in tmp_path.iterdir():
        path.unlink()
    await file.edit(store, 40, staged=[(0, 40)])
    with pytest.raises(ForgottenError):
        await store.durable(file.index)
    await store.close()


class ColdDisk(FolderDisk):
    """Only what it has read is cached, and its reads can be held up."""

    def __init__(self, path):
        super().__init__(path)
        self.seeks, self.turning = [], threading.Event()
        self.turning.set()

    def read(self, name, offset, length):
        self.turning.wait()
        self.seeks.append((name, offset, offset + length))
        return super().read(name, offset, length)

    def read_cached(self, name, offset, length):
        hit = any(name == pack and start <= offset <= stop - length for pack, start, stop in self.seeks)
        return super().read(name, offset, length) if hit else None

    def is_quick(self):
        return False


async def cold_store(folder):
    store, file = Store.open(FolderDisk(folder)), ModelFile(0)
    await file.edit(store, 2048, staged=[(first, 256) for first in range(0, 2048, 256)])
    await store.close()
    return Store.open(disk := ColdDisk(folder)), disk, file


async def test_a_save_does_not_queue_behind_reads(tmp_path):
    store, disk, file = await cold_store(tmp_path)
    await store.load(file.index)
    disk.turning.clear()
    version = file.head.header.id
    reads = [asyncio.create_task(store.read(file.index, version, SHARE, at, 1)) for at in range(0, 1280, 32)]
    try:
        await asyncio.sleep(0)
        await file.edit(store, 2048, runs=[(0, 1)])
        await asyncio.wait_for(store.durable(file.index), 60)
        assert not any(task.done() for task in reads)
    finally:
        disk.turning.set()
    await asyncio.gather(*reads)
    await store.close()


async def test_a_cold_read_seeks_only_to_the_index_the_row_and_the_segment(tmp_path):
    store, disk, file = await cold_store(tmp_path)
    disk.seeks.clear()
    assert await store.read(file.index, file.head.header.id, SHARE, 100, 1) == file.head.chunks[100][0]
    assert len(disk.seeks) == 3
    await store.close()
