"""What each call costs and promises, and the store on a real folder."""

import asyncio
from collections import Counter

import pytest

from tenfold.format.chunks import MAX_CHUNKS
from tenfold.format.tree import around
from tenfold.protocol.file.state import FileState
from tenfold.store.disk import FolderDisk
from tenfold.store.errors import ForgottenError
from tenfold.store.store import Delta, Run, Store, StoreError, Urgency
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
        files, store = [ModelFile(number) for number in range(3)], await machine.start()
        for file in files:
            await machine.run(file.edit(store, MAX_CHUNKS, runs=[(777_770, 40)]))
        await machine.run(store.close())
        await machine.run(work(await machine.start(), files))

    simulate(scenario)
    assert calls == ["sync"]


@pytest.mark.parametrize("change", [{"runs": [(0, 1)]}, {"staged": [(0, 40)]}])
@pytest.mark.parametrize("fails", [False, True])
def test_a_waiter_is_called_once_when_a_change_is_on_disk_or_never_will_be(change, fails):
    async def work(store, machine, file, heard):
        def hear(error):
            heard.append(error)
            machine.cut_power()

        store.when_durable(file.index, heard.append)
        assert heard.pop() is None
        await file.edit(store, 40, **change)
        machine.drive.failing_syncs = fails
        store.when_durable(file.index, hear)
        assert not heard

    async def scenario(machine):
        file, heard = ModelFile(0), []
        await machine.run(work(await machine.start(), machine, file, heard))
        await asyncio.sleep(10)
        [error] = heard
        assert isinstance(error, StoreError) if fails else (await machine.start()).head(file.index).head

    simulate(scenario)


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
        (ValueError, version, Run(1, record, leaf)),
        (ValueError, version, Run(2, record, leaf)),
        (ValueError, version, Run(1, record[1:], leaf)),
        (ValueError, version, Run(1, record, leaf * 2)),
    ]:
        with pytest.raises(error):
            store.save(file.index, state, Delta(version, SHARE, 2, base, [run]))
    with pytest.raises(ValueError, match="root"):
        store.save(file.index, state, Delta(version, SHARE, 2, version, kept={(1, 0): leaf}))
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


@pytest.mark.parametrize("synced", [False, True])
async def test_a_folder_emptied_under_a_running_store_stops_it(tmp_path, synced):
    store, file = Store.open(FolderDisk(tmp_path)), ModelFile(0)
    for path in tmp_path.iterdir():
        path.unlink()
    with pytest.raises(ForgottenError):
        await file.edit(store, 40, staged=[(0, 40)], synced=synced)
        await store.durable(file.index)
    assert isinstance(await store.failed(), ForgottenError)
    await store.close()


async def cold_store(machine, files=1, chunks=2048, with_rows=True):
    store, made = await machine.start(), [ModelFile(number) for number in range(files)]
    for file in made:
        await machine.run(file.edit(store, chunks, staged=[(0, chunks)]))
        for at in 100, 101, 1500:
            await machine.run(file.edit(store, chunks, runs=[(at % chunks, 1)]))
    await machine.run(store.close())
    store = await machine.start()
    for file in made if with_rows else ():
        await machine.run(store.load(file.index))
    machine.drive.spin()
    machine.drive.counts.clear()
    return store, *made


@pytest.mark.parametrize(("chunks", "chunk", "reads"), [(2048, 99, 2), (2048, 700, 2), (2048, 100, 2), (20, 7, 1)])
def test_a_cold_chunk_and_its_proof_take_two_reads_at_most(chunks, chunk, reads):
    async def scenario(machine):
        store, file = await cold_store(machine, chunks=chunks)
        nodes, hashes = around([(chunk, 1)], chunks), file.head.hashes()
        found = await machine.run(store.read_with_proof(file.index, file.head.header.id, SHARE, chunk, 1))
        assert found == (file.head.chunks[chunk][0], b"".join(hashes[node] for node in nodes))
        assert machine.drive.counts["read"] <= reads

    simulate(scenario)


def test_saves_to_cold_files_read_each_row_once_and_nothing_else_even_at_their_checkpoint():
    async def work(store, files):
        for at in range(5):
            for file in files:
                await file.edit(store, 1024, runs=[(at * 200, 1)])
                await store.durable(file.index)
        await asyncio.sleep(100)

    async def scenario(machine):
        store, *files = await cold_store(machine, files=3, chunks=1024, with_rows=False)
        await machine.run(work(store, files))
        assert machine.drive.counts["read"] == len(files) and machine.drive.counts["sync"] < 15 + 20

    simulate(scenario)


@pytest.mark.parametrize("level", [Urgency.MEMBER, Urgency.REPAIR])
def test_a_save_does_not_queue_behind_reads_and_abandoned_reads_cost_nothing(level):
    async def work(store, file, drive):
        version, clock = file.head.header.id, asyncio.get_running_loop().time
        await store.read(file.index, version, SHARE, 0, 1)
        with store.working_for(level):
            reads = [asyncio.create_task(store.read(file.index, version, SHARE, at, 1)) for at in range(0, 2048, 97)]
        await asyncio.sleep(0.001)
        started = clock()
        await file.edit(store, 2048, runs=[(0, 1)])
        await store.durable(file.index)
        assert clock() - started < 0.03
        for task in reads:
            task.cancel()
        await asyncio.sleep(0.5)
        assert drive.counts["read"] <= 5

    async def scenario(machine):
        await machine.run(work(*await cold_store(machine), machine.drive))

    simulate(scenario)


def test_background_reads_take_a_quarter_of_a_disk_that_members_use_and_all_of_an_idle_one():
    async def repair(store, file, done):
        with store.working_for(Urgency.REPAIR):
            while True:
                await store.read(file.index, file.head.header.id, SHARE, len(done) * 97 % 2048, 1)
                done.append(None)

    async def work(store, file, other):
        done = []
        await asyncio.sleep(2)  # Loading the rows was members' work.
        task = asyncio.create_task(repair(store, file, done))
        await asyncio.sleep(2)
        assert len(done) > 180
        done.clear()
        for _ in range(10):
            await store.read(other.index, other.head.header.id, SHARE, 7, 1)
            await asyncio.sleep(0.19)
        assert 35 < len(done) < 55
        task.cancel()

    async def scenario(machine):
        await machine.run(work(*await cold_store(machine, files=2)))

    simulate(scenario)


def test_the_least_urgent_work_is_not_starved_by_other_background_work():
    async def read_on(store, file, level, done):
        with store.working_for(level):
            while True:
                await store.read(file.index, file.head.header.id, SHARE, done.total() * 97 % 2048, 1)
                done[level] += 1

    async def work(store, file):
        done, levels = Counter(), (Urgency.MEMBER, Urgency.BULK, Urgency.REPAIR, Urgency.CLEANING, Urgency.SCRUB)
        tasks = [asyncio.create_task(read_on(store, file, level, done)) for level in 2 * levels]
        await asyncio.sleep(12)
        assert done[Urgency.MEMBER] > done.total() / 2 and all(done[level] >= 2 for level in levels)
        for task in tasks:
            task.cancel()

    async def scenario(machine):
        await machine.run(work(*await cold_store(machine)))

    simulate(scenario)


def test_a_busy_processor_does_not_leave_the_disk_idle_between_reads():
    async def read_all(store, files):
        await asyncio.gather(*(store.read(file.index, file.head.header.id, SHARE, 3, 1) for file in files))

    async def scenario(machine):
        store, *files = await cold_store(machine, files=32, chunks=4)
        machine.drive.handover_s, began_s = 0.03, machine.scheduler.now
        await machine.run(read_all(store, files))
        assert machine.scheduler.now - began_s < 32 * 0.03 / 2

    simulate(scenario)


@pytest.mark.parametrize("chunks", [1, 2])
def test_a_sync_for_a_small_save_moves_two_blocks_of_the_log(chunks, monkeypatch):
    moved, sync = [], SimDisk.sync

    def counting(disk, name):
        changes = disk._file(name).unsynced
        moved.append(len({block for at, data, _, _ in changes for block in range(at, at + len(data), 4096)}))
        assert all(at % 4096 == len(data) % 4096 == 0 for at, data, _, _ in changes)
        sync(disk, name)

    async def scenario(machine):
        store, file = await cold_store(machine, chunks=2048)
        monkeypatch.setattr(SimDisk, "sync", counting)
        for at in 4, 900, 1500:
            await machine.run(file.edit(store, 2048, runs=[(at, chunks)]))
            await machine.run(store.durable(file.index))
        assert moved[-1] == 2

    simulate(scenario)


def test_a_large_save_needs_no_checkpoint_and_outlasts_a_power_cut():
    async def scenario(machine):
        store, file = await cold_store(machine, chunks=2048)
        catalog = {name: size for name, size in machine.sizes.items() if name.startswith("catalog")}
        await machine.run(file.edit(store, 2048, staged=[(100, 300), (1000, 300)], synced=True))
        await machine.run(store.durable(file.index))
        assert machine.drive.counts["sync"] == 2 and catalog.items() <= machine.sizes.items()
        for _ in range(2):
            machine.cut_power()
            await machine.run(file.check(await machine.start(), file.head.header.id))

    simulate(scenario)


def test_a_meta_value_reaches_the_disk_and_leaves_nothing_running():
    async def put(store):
        store.put_meta(b"key", b"value")

    async def scenario(machine):
        store, _ = await cold_store(machine, chunks=20)
        await asyncio.sleep(30)
        machine.drive.counts.clear()
        await machine.run(put(store))
        await asyncio.sleep(4)
        assert machine.drive.counts["sync"] == 1 and not store._volume.tasks
        machine.cut_power()
        assert (await machine.start()).get_meta(b"key") == b"value"

    simulate(scenario)


def test_changes_lists_each_file_once_under_its_last_number(monkeypatch):
    monkeypatch.setattr("tenfold.store.packed.PAGE_RECORDS", 2)

    async def work(store, files):
        for number in 0, 1, 2, 1, 0, 1, 0, 1, 0:
            await files[number].edit(store, 0)

    async def scenario(machine):
        store, files = await machine.start(), [ModelFile(number) for number in range(3)]
        await machine.run(work(store, files))
        expected = [(3, files[2].index), (8, files[1].index), (9, files[0].index)]
        for _ in range(2):
            assert [change[:2] for change in store.changes(0, 10)] == expected
            assert [change[:2] for change in store.changes(3, 1)] == expected[1:2]
            await machine.run(store.close())
            store = await machine.start()

    simulate(scenario)


def test_a_long_pin_outlasts_a_restart_until_its_holder_ends_it():
    async def pin_and_replace(store, file):
        await file.edit(store, 40, runs=[(0, 40)])
        pinned = file.head.header.id
        assert store.pin(file.index, pinned, 3600, b"holder")
        await file.delete(store)
        await asyncio.sleep(20)
        return pinned

    async def read_and_release(store, file, pinned):
        await asyncio.sleep(1000)
        await file.check(store, pinned)
        store.pin(file.index, pinned, 0, b"holder")
        await asyncio.sleep(10)
        assert not store.copy(file.index, pinned, SHARE)

    async def scenario(machine):
        file = ModelFile(0)
        pinned = await machine.run(pin_and_replace(await machine.start(), file))
        machine.cut_power()
        await machine.run(read_and_release(await machine.start(), file, pinned))
        machine.cut_power()
        assert not (await machine.start()).copy(file.index, pinned, SHARE)

    simulate(scenario)
