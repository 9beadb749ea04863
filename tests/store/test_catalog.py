"""Rows stay on disk, and what happens to them there is found out in time."""

import asyncio
import random
from contextlib import suppress

import pytest
from msgspec.structs import replace

from tenfold.protocol.file.state import Fence
from tenfold.store import mirrors
from tenfold.store.cells import BLOCK_BYTES
from tenfold.store.disk import FolderDisk
from tenfold.store.errors import ForgottenError
from tenfold.store.packed import END, PackedTable
from tenfold.store.store import Store, Urgency
from tests.simulation.loop import KilledError
from tests.store.machine import History, check_live_bytes, check_totals, simulate
from tests.store.model import ModelFile
from tests.store.test_damage import saved_files
from tests.store.test_graves import check, graveyard
from tests.store.test_shared_disks import crowded


def zero_block(machine, offset, names=mirrors.NAMES):
    start = offset - offset % BLOCK_BYTES
    for name in names:
        machine.drive.files[name].data[start : start + BLOCK_BYTES] = bytes(BLOCK_BYTES)


async def closed_store(machine, count=30):
    files = await saved_files(machine, count)
    await asyncio.sleep(30)
    await machine.run(machine.store.close())
    return files


@pytest.mark.usefixtures("small_limits")
def test_a_packed_table_agrees_with_a_dictionary():
    rng, table, model = random.Random(0), PackedTable(1, 3), {}
    for _ in range(3000):
        record, kind, (lo, hi) = rng.randbytes(3), rng.random(), sorted(bytes([at]) for at in rng.sample(range(256), 2))
        if kind < 0.6:
            table.put(record)
            model[record[:1]] = record
        elif kind < 0.98:
            table.remove(record[:1])
            model.pop(record[:1], None)
        else:
            new = {bytes([at]): bytes([at, 0, 0]) for at in range(lo[0], hi[0], rng.choice((1, 50)))}
            table.replace(lo, hi, b"".join(new.values()))
            model = {key: old for key, old in model.items() if not lo <= key < hi} | new
        later = sorted(key for key in model if key >= lo)
        assert (len(table), table.get(lo)) == (len(model), model.get(lo, b""))
        assert b"".join(table.runs(lo, hi)) == b"".join(model[key] for key in later if key < hi)
        assert table.take(lo, 14) == (b"".join(map(model.get, later[:5])), [*later[5:], END][0])


@pytest.mark.usefixtures("small_limits")
def test_a_start_reads_no_row_and_summaries_need_no_disk():
    async def scenario(machine):
        files = await closed_store(machine)
        before = machine.store.heads(b"", END, 100)
        for head in machine.store._heads.all():
            zero_block(machine, head.spot.offset)
        store = await machine.start()
        machine.drive.counts.clear()
        assert store.heads(b"", END, 100) == before and store.totals(0, 1 << 16) == (len(files), len(files))
        assert len(store.changes(0, 100)) == len(files) and not machine.drive.counts

    simulate(scenario)


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("by", ["a request", "the log"])
def test_a_row_that_is_found_rotten_costs_only_its_file(by):
    async def scenario(machine):
        victim, *_ = files = await closed_store(machine)
        store = await machine.start()
        if by == "the log":
            await machine.run(victim.edit(store, 100, runs=[(5, 1)]))
            await machine.run(store.sync())
        zero_block(machine, store._heads.get(victim.index).spot.offset)
        if by == "a request":
            with pytest.raises(ForgottenError):
                await machine.run(store.load(victim.index))
            assert isinstance(await machine.run(store.failed()), ForgottenError)
        for _ in range(2):
            machine.cut_power()
            store = await machine.start()
            assert not store.fresh and victim.index in store.lost and len(store.lost) < 6
            for file in [file for file in files if file.index not in store.lost]:
                await machine.run(file.check(store, file.head.header.id))
        await machine.run(check_totals(store, files))
        await machine.run(check_live_bytes(store))

    simulate(scenario)


@pytest.mark.usefixtures("small_limits")
def test_the_scrubber_mends_a_row_that_has_rotted_in_either_mirror():
    async def scrub(store, file):
        store.work_for(Urgency.SCRUB)
        assert (await store.load(file.index)).head == file.head.header

    async def scenario(machine):
        file, *_ = await closed_store(machine)
        for name in 2 * mirrors.NAMES:
            store = await machine.start()
            zero_block(machine, store._heads.get(file.index).spot.offset, [name])
            await machine.run(scrub(store, file))
            await asyncio.sleep(20)
            machine.cut_power()

    simulate(scenario)


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("name", mirrors.NAMES)
def test_an_older_copy_of_one_mirror_is_not_believed(name):
    async def scenario(machine):
        files = await closed_store(machine)
        older, store = machine.drive.snapshot()[name], await machine.start()
        for file in 2 * files:
            await machine.run(file.edit(store, 100, runs=[(5, 1)]))
        await machine.run(store.close())
        machine.drive.restore(machine.drive.snapshot() | {name: older})
        store = await machine.start()
        assert not (store.fresh or store.lost)
        for file in files:
            await machine.run(file.check(store, file.head.header.id))

    simulate(scenario)


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("part", ["root", "oldest frame", "newest frame"])
def test_without_its_heads_a_store_finds_every_row_and_comes_up_fresh(part):
    async def scenario(machine):
        files = await closed_store(machine)
        frames = machine.store._parts.catalog._frames
        zero_block(machine, 0 if part == "root" else frames[0 if part == "oldest frame" else -1].spot.offset)
        for _ in range(2):
            store = await machine.start()
            assert store.fresh
            for file in files:
                await machine.run(file.check(store, file.head.header.id))
            await machine.run(check_totals(store, files))
            machine.cut_power()

    simulate(scenario)


@pytest.mark.usefixtures("small_limits")
def test_a_row_that_is_found_so_does_not_come_out_of_its_grave():
    async def scenario(machine):
        store = await machine.start()
        for number in range(8):
            await machine.run(ModelFile(f"kept {number}").edit(store, 1, runs=[(0, 1)]))
        await machine.run(store.close())
        states = await graveyard(machine)
        machine.kill()
        frames = machine.store._parts.catalog._frames
        beginning = min(frames, key=lambda frame: frame.stop)
        zero_block(machine, next(frame for frame in frames if frame != beginning).spot.offset)
        store = await machine.start()
        assert store.fresh
        await machine.run(check(store, states))

    simulate(scenario)


@pytest.mark.parametrize("names", [mirrors.NAMES[:1], mirrors.NAMES[1:], mirrors.NAMES], ids=["a", "b", "both"])
async def test_mirrors_that_are_removed_from_a_real_folder_are_made_again_with_the_rows_not_in_use(tmp_path, names):
    files = [ModelFile(number) for number in range(3)]
    for file in files:
        store = Store.open(FolderDisk(tmp_path))
        store.put_meta(b"joined", b"yes")
        await file.edit(store, 2, runs=[(0, 2)])
        for name in names if file is files[-1] else ():
            (tmp_path / name).unlink()
        await store.close()
    assert all((tmp_path / name).exists() for name in mirrors.NAMES)
    store = Store.open(FolderDisk(tmp_path))
    assert not (store.fresh or store.lost)
    for file in files:
        await file.check(store, file.head.header.id)
    await store.close()


def test_a_stray_cell_of_the_log_is_never_taken_for_the_root():
    async def scenario(machine):
        await closed_store(machine, 1)
        files = machine.drive.files
        files[mirrors.NAMES[0]].data[:BLOCK_BYTES] = files["log-a"].data[:512] * 8
        assert not (await machine.start()).fresh

    simulate(scenario)


@pytest.mark.parametrize("seed", range(4))
def test_power_cuts_in_checkpoints_of_many_commits_lose_nothing(seed, monkeypatch):
    monkeypatch.setattr("tenfold.store.catalog.ROW_GROWTH_BYTES", 64)

    async def change(store, histories, rng):
        while True:
            changed = rng.sample(list(histories), rng.choice((1, 10, 60)))
            for file in changed:
                store.save(file.index, replace(await store.load(file.index), fence=Fence(rng.randrange(1 << 30))))
                histories[file].values.append(store.head(file.index))
            await store.sync()
            for file in changed:
                histories[file].resume(histories[file].values[-1])

    async def scenario(machine):
        histories = {file: History(state) for file, state in (await crowded(machine, 60)).items()}
        for _ in range(25):
            machine.drive.tripwire = machine.drive.changes + machine.random.randrange(1, 150), machine.cut_power
            with suppress(KilledError):
                await machine.run(change(machine.store, histories, machine.random))
            store = await machine.start()
            assert not (store.fresh or store.lost)
            for file, history in histories.items():
                history.resume(await machine.run(store.load(file.index)))
        catalog = store._parts.catalog
        assert catalog.mirrors.serial > catalog.root.checkpoint + 25 + 10
        await machine.run(check_live_bytes(store))

    simulate(scenario, seed)
