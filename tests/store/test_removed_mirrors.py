"""The catalog's mirrors are removed, cut or replaced. One is enough, and a store knows what it has lost."""

import asyncio

import pytest

from tenfold.store.cells import BLOCK_BYTES
from tenfold.store.disk import FolderDisk
from tenfold.store.mirrors import NAMES
from tenfold.store.store import Store
from tests.simulation.disk import SimDisk
from tests.store.machine import simulate
from tests.store.model import ModelFile
from tests.store.test_damage import large_file, saved_files, unsound_chunks
from tests.store.test_lost_catalogs import edit


@pytest.mark.parametrize("closed", NAMES)
def test_two_removed_mirrors_are_written_again_from_the_one_that_is_open(tmp_path, closed):
    async def scenario():
        cold, busy = ModelFile("cold"), ModelFile("busy")
        store = Store.open(FolderDisk(tmp_path))
        store.put_meta(b"key", b"value")
        state = await cold.edit(store, 4, runs=[(0, 4)])
        await store.close()

        store = Store.open(disk := FolderDisk(tmp_path))
        del disk._open[closed]  # As reads of many packs would.
        for name in NAMES:
            (tmp_path / name).unlink()
        await busy.edit(store, 4, runs=[(0, 4)])
        await store.close()

        store = Store.open(FolderDisk(tmp_path))
        found = await store.load(cold.index)
        await store.close()
        if found != state and not (store.fresh or cold.index in store.lost):
            pytest.fail("the store has lost a file without knowing")
        assert found == state

    asyncio.run(scenario())


def test_a_store_with_one_mirror_starts_while_another_program_takes_what_it_frees(monkeypatch):
    def truncate(disk, name, size):
        plain_truncate(disk, name, size)
        if name in NAMES:
            disk._hardware.fill()

    async def scenario(machine):
        files = await saved_files(machine, 100, edits=1)
        await asyncio.sleep(90)
        await machine.run(machine.store.close())
        machine.drive.restore({name: data for name, data in machine.drive.snapshot().items() if name != NAMES[1]})
        machine.drive.fill()
        monkeypatch.setattr(SimDisk, "truncate", truncate)
        store = await machine.start()
        assert not (store.fresh or store.lost)
        for file in files[:20]:
            await machine.run(edit(store, file, 100))
        await asyncio.sleep(90)
        assert NAMES[1] not in machine.sizes
        monkeypatch.undo()
        machine.drive.make_room()
        await machine.run(edit(store, files[0], 100))
        await machine.run(store.close())
        del machine.drive.files[NAMES[0]]
        store = await machine.start()
        assert not (store.fresh or store.lost)
        for file in files:
            await machine.run(file.check(store, file.head.header.id))

    plain_truncate = SimDisk.truncate
    simulate(scenario)


def test_a_mirror_from_before_the_folder_was_emptied_is_not_taken_for_the_present_one():
    async def run_once(machine, file):
        store = await machine.start()

        async def work():
            store.put_meta(b"joined", b"yes")
            state = await file.edit(store, 2, runs=[(0, 2)])
            await store.close()
            return state

        return await machine.run(work())

    async def scenario(machine):
        await run_once(machine, ModelFile("earlier"))
        old_mirror = machine.drive.snapshot()[NAMES[0]]
        machine.drive.restore({})
        state = await run_once(machine, file := ModelFile("present"))
        await run_once(machine, ModelFile("another"))
        machine.drive.restore(machine.drive.snapshot() | {NAMES[0]: old_mirror})
        store = await machine.start()
        assert store.fresh or file.index in store.lost or await machine.run(store.load(file.index)) == state

    simulate(scenario)


def test_a_file_whose_row_was_cut_off_both_mirrors_claims_only_the_chunks_that_it_has():
    async def scenario(machine):
        file = await large_file(machine, 96)
        await machine.run(edit(await machine.start(), file, 96, runs=[(50, 2)]))
        machine.kill()
        folder = machine.drive.snapshot()
        machine.drive.restore(folder | {name: folder[name][:BLOCK_BYTES] for name in NAMES})
        store = await machine.start()
        copy = (await machine.run(store.load(file.index))).copies[-1]
        present = {at for first, count in copy.present() for at in range(first, first + count)}
        assert present.isdisjoint(await machine.run(unsound_chunks(store, file)))

    simulate(scenario)
