"""A read that fails proves nothing of the bytes, so nothing is removed or overwritten because of it."""

import asyncio
import errno

import pytest

from tenfold.store import cells, cleaner
from tenfold.store.errors import ForgottenError, StoreError
from tenfold.store.mirrors import NAMES
from tests.simulation.disk import SECTOR_BYTES, SimDisk
from tests.store.machine import simulate
from tests.store.model import ModelFile
from tests.store.test_damage import large_file, saved_files, unsound_chunks


def fail_reads(machine, prefix="", start=0):
    for name, file in machine.drive.files.items():
        if name.startswith(prefix):
            file.unreadable = set(range(start, len(file.data), SECTOR_BYTES))


def mend_reads(machine):
    for file in machine.drive.files.values():
        file.unreadable = set()


@pytest.mark.parametrize(
    ("prefix", "start"), [("", 0), ("catalog", 0), ("catalog", 12 << 10), ("log", 0), ("log", 8 << 10)]
)
def test_a_start_that_cannot_read_refuses_and_gives_nothing_up(prefix, start):
    async def scenario(machine):
        files = await saved_files(machine, count=3)
        await asyncio.sleep(10)
        for file in files:
            await machine.run(file.edit(machine.store, 100, runs=[(5, 2)]))
            await machine.run(machine.store.sync())
        machine.kill()
        fail_reads(machine, prefix, start)
        with pytest.raises(StoreError, match="fails to read"):
            await machine.start()
        mend_reads(machine)
        store = await machine.start()
        assert not (store.fresh or store.lost)
        for file in files:
            await machine.run(file.check(store, file.head.header.id))

    simulate(scenario)


@pytest.mark.parametrize("chunks", [200, 1024], ids=["in the row", "in a map"])
def test_the_cleaner_leaves_a_pack_that_it_cannot_read_and_empties_it_later(chunks):
    async def fill(store):
        for file in files:
            await file.edit(store, chunks, staged=[(0, chunks)])
        await store.close()

    async def scenario(machine):
        await machine.run(fill(await machine.start()))
        store, before = await machine.start(), machine.disk_bytes
        fail_reads(machine, "pack")
        await machine.run(files[0].delete(store))
        await asyncio.sleep(60)
        mend_reads(machine)
        assert not await machine.run(unsound_chunks(store, files[1]))
        await asyncio.sleep(cleaner.UNREADABLE_REST_S)
        await machine.run(files[1].edit(store, chunks, runs=[(0, 1)]))
        await asyncio.sleep(60)
        assert machine.disk_bytes < before - 1000 * chunks
        assert not await machine.run(unsound_chunks(store, files[1]))

    files = ModelFile("deleted"), ModelFile("kept")
    simulate(scenario)


def test_a_map_that_cannot_be_read_is_not_folded_into_an_empty_one():
    async def scenario(machine):
        file = await large_file(machine)
        store = await machine.start()
        fail_reads(machine, "pack")
        await machine.run(file.edit(store, 1024, runs=[(0, 300)]))
        await machine.run(file.edit(store, 1024))
        await asyncio.sleep(60)
        mend_reads(machine)
        assert not await machine.run(unsound_chunks(store, file))

    simulate(scenario)


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("failing_s", [10, 600])
def test_graves_outlast_read_errors(failing_s):
    async def bury(store):
        store.put_meta(b"joined", b"yes")
        for file in files:
            await file.mark_deleted(store)
        await asyncio.sleep(60)

    async def scenario(machine):
        await machine.run(bury(store := await machine.start()))
        buried = next(file for file in files if not store.head(file.index).head)
        await machine.run(store.close())
        store = await machine.start()
        fail_reads(machine, "graves")
        loading = asyncio.gather(machine.run(store.load(buried.index)), return_exceptions=True)
        await asyncio.sleep(failing_s)
        mend_reads(machine)
        [outcome] = await loading
        assert isinstance(outcome, StoreError) if failing_s > 60 else outcome.head.deleted
        machine.kill()
        store = await machine.start()
        assert not store.fresh and (await machine.run(store.load(buried.index))).head.deleted

    files = [ModelFile(number) for number in range(30)]
    simulate(scenario)


@pytest.mark.parametrize("mirror", "ab")
def test_a_bad_sector_at_the_end_of_one_catalog_mirror_is_left_behind(mirror, monkeypatch):
    """As on Linux, writing a part of its block fails too."""

    def write(disk, name, offset, *pieces):
        file, stop = disk._hardware.files.get(name), offset + sum(map(len, pieces))
        if file and any(offset < at + cells.BLOCK_BYTES and at < stop for at in file.unreadable):
            raise OSError(errno.EIO, "Input/output error")
        plain_write(disk, name, offset, *pieces)

    async def scenario(machine):
        (file,) = await saved_files(machine)
        await machine.run(machine.store.close())
        [bad] = [found for name, found in machine.drive.files.items() if name.startswith("cat") and name[-1] == mirror]
        bad.unreadable.add((len(bad.data) - 1) // cells.BLOCK_BYTES * cells.BLOCK_BYTES)
        for _ in range(2):
            store = await machine.start()
            assert not (store.fresh or store.lost)
            await machine.run(file.edit(store, 100, runs=[(5, 1)]))
            await machine.run(store.close())

    plain_write = SimDisk.write
    monkeypatch.setattr(SimDisk, "write", write)
    simulate(scenario)


@pytest.mark.parametrize("code", [errno.EBADMSG, errno.EUCLEAN])
def test_a_pack_with_a_damaged_inode_costs_only_its_chunks(code, monkeypatch):
    def find(disk, name):
        if name == min(name for name in disk.names() if name.startswith("pack")):
            raise OSError(code, "damaged")
        return plain_find(disk, name)

    async def scenario(machine):
        file = await large_file(machine, 96)
        monkeypatch.setattr(SimDisk, "_file", find)
        machine.drive.cached = 0
        store = await machine.start()
        assert not store.fresh and list(store.head(file.index).copies[-1].missing) == [(0, 96)]
        await machine.run(file.fill(store, [(0, 96)]))
        await asyncio.sleep(60)
        assert not await machine.run(unsound_chunks(store, file))

    plain_find = SimDisk._file
    simulate(scenario)


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("harm", ["removed", "cut"])
def test_chunks_in_packs_that_are_gone_are_known_to_be_missing_from_the_start(harm):
    async def fill(store):
        for first in range(0, 256, 32):
            await file.edit(store, 256, staged=[(first, 32)])
        await file.edit(store, 256)
        await store.close()

    async def scenario(machine):
        await machine.run(fill(await machine.start()))
        name = sorted(name for name in machine.drive.files if name.startswith("pack"))[1]
        if harm == "cut":
            del machine.drive.files[name].data[1000:]
        else:
            del machine.drive.files[name]
        for _ in range(2):
            store = await machine.start()
            missing = {
                at for first, count in store.head(file.index).copies[-1].missing for at in range(first, first + count)
            }
            assert 0 < len(missing) < 256 and missing == await machine.run(unsound_chunks(store, file))
            machine.cut_power()

    file = ModelFile("spread")
    simulate(scenario)


@pytest.mark.parametrize("how", ["runs", "staged"])
def test_nothing_is_entrusted_to_a_pack_that_has_been_removed(how):
    async def save(store):
        await later.edit(store, 8, synced=True, **{how: [(0, 8)]})
        await store.durable(later.index)

    async def scenario(machine):
        await saved_files(machine)
        await asyncio.sleep(10)
        for name in [name for name in machine.drive.files if name.startswith("pack")]:
            del machine.drive.files[name]
        [refusal] = await asyncio.gather(machine.run(save(machine.store)), return_exceptions=True)
        assert isinstance(await asyncio.wait_for(machine.run(machine.store.failed()), 100), ForgottenError)
        assert bool(refusal) == (how == "staged")
        machine.kill()
        store = await machine.start()
        if not refusal:
            await machine.run(later.check(store, later.head.header.id))

    later = ModelFile("later")
    simulate(scenario)


@pytest.mark.parametrize("harm", ["removed", "cut"])
def test_a_missing_pack_that_only_the_log_points_to_is_noticed_too(harm):
    async def save(store):
        store.put_meta(b"joined", b"yes")
        await small.edit(store, 1, runs=[(0, 1)])
        await uploaded.edit(store, 8, staged=[(0, 8)], synced=True)
        await small.edit(store, 32, runs=[(0, 32)])
        await store.sync()

    async def scenario(machine):
        await machine.run(save(await machine.start()))
        machine.kill()
        [pack] = [name for name in machine.sizes if name.startswith("pack")]
        del machine.drive.files[pack].data[100:]
        if harm == "removed":
            del machine.drive.files[pack]
        store = await machine.start()
        assert list(store.head(uploaded.index).copies[-1].missing) == [(0, 8)]
        await machine.run(small.check(store, small.head.header.id))

    small, uploaded = ModelFile("small"), ModelFile("uploaded")
    simulate(scenario)


def test_a_start_without_a_catalog_does_not_take_an_unreadable_log_for_an_empty_one():
    async def scenario(machine):
        (file,) = await saved_files(machine)
        machine.kill()
        machine.drive.restore({name: data for name, data in machine.drive.snapshot().items() if "catalog" not in name})
        fail_reads(machine, "log", 0)
        with pytest.raises(StoreError, match="fails to read"):
            await machine.start()
        mend_reads(machine)
        await machine.run(file.check(await machine.start(), file.head.header.id))

    simulate(scenario)


def test_errors_while_a_lost_mirror_is_copied_cost_nothing_once_they_pass():
    async def scenario(machine):
        files = await saved_files(machine, count=3)
        await machine.run(machine.store.close())
        store = await machine.start()
        machine.drive.files[NAMES[1]].truncate(0)
        fail_reads(machine, NAMES[0], 0)
        await machine.run(store._parts.catalog.mirrors.mend())
        mend_reads(machine)
        await machine.run(store._parts.catalog.mirrors.mend())
        machine.kill()
        machine.drive.files[NAMES[0]].truncate(0)
        store = await machine.start()
        assert not (store.fresh or store.lost)
        for file in files:
            await machine.run(file.check(store, file.head.header.id))

    simulate(scenario)
