"""Some of a folder's files are put back from a backup, which may be from before the folder was emptied."""

import asyncio
import os
import random

import pytest

from tenfold.protocol.file.state import FileState
from tenfold.store import mirrors
from tenfold.store.archive import Card
from tenfold.store.disk import FolderDisk
from tenfold.store.errors import ForgottenError
from tenfold.store.packed import END
from tenfold.store.store import Store
from tenfold.store.volume import LOG_NAMES
from tests.store.machine import simulate
from tests.store.model import SHARE, ModelFile
from tests.store.test_lost_catalogs import edit

SEEDS = int(os.environ.get("TENFOLD_STORE_SEEDS", "3"))
KINDS = (*mirrors.NAMES, "catalog", *LOG_NAMES, "log", "pack", "graves", "kept", "kept-table")


class Life:
    """A folder from empty on. All lives take the same steps, so that their files are as alike as they can be."""

    def __init__(self, name):
        self.files = [ModelFile(f"{name} {number}") for number in range(6)]
        self.name, self.states, self.lists = name, {}, {}

    async def work(self, store):
        store.put_meta(b"joined", b"yes")
        for _ in range(12):
            file = ModelFile(f"{self.name} deleted {len(self.states)}")
            self.states[file.index] = await file.mark_deleted(store)
        for pause_s in 30, 0:
            for file in self.files:
                runs = [(file.sequence % 6, 2)] if file.head else [(0, 8)]
                self.states[file.index] = await file.edit(store, 8, runs=runs)
                self.lists[file.index] = file.random.randbytes(100)
                place = await store.archive.append(file.index, self.lists[file.index])
                store.archive.put(Card(file.index, *place, anchor=self.lists[file.index]), {place.pack: place.size})
                await store.sync()
            await store.archive.sync()
            await asyncio.sleep(pause_s)


async def check(store, lives, change):
    """It has what it says that it has. Unless it knows better or is behind its key folder, it has everything."""
    files = {file.index: file for life in lives for file in life.files}
    is_current = not store.fresh and store.durable_change >= change
    for index in sorted({*dict(await store.list_all(b"", END, 999)), *lives[-1].states}):
        state = await store.load(index)
        if is_current and index not in store.lost:
            assert state.headers() == lives[-1].states.get(index, FileState()).headers()
        for copy in state.copies:
            assert copy.header.index == index
            for at in (at for first, count in copy.present() for at in range(first, first + count)):
                record, _ = await store.read_with_proof(index, copy.header.id, SHARE, at, 1)
                assert record == files[index].versions[copy.header.id].chunks[at][0]
    async for card in store.archive.cards():
        data, is_sound, _ = await store.archive.shelf.read(card.file, card.place)
        assert is_sound and data.startswith(card.anchor)


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("source", ["this life", "a shorter life", "an equal life", "a longer life"])
@pytest.mark.parametrize("seed", range(SEEDS))
def test_no_mixture_of_old_and_present_files_makes_the_store_claim_what_it_lacks(source, seed):
    async def live(machine, life, rounds):
        machine.drive.restore({})
        store, folders = await machine.start(), []
        for _ in range(rounds):
            await machine.run(life.work(store))
            folders.append(machine.drive.snapshot())
        machine.kill()
        return folders

    async def scenario(machine):
        lives, rng = [Life("earlier"), Life("present")], random.Random(seed)
        earlier, (*_, backup, _, present) = await live(machine, lives[0], 4), await live(machine, lives[1], 3)
        old = {"a shorter life": earlier[1], "an equal life": earlier[2], "a longer life": earlier[3]}.get(
            source, backup
        )
        change, choices = (
            machine.store.durable_change,
            [[name for name in old if name.startswith(kind)] for kind in KINDS],
        )
        assert all(choices)
        for names in choices + [rng.sample(sorted(old), rng.randint(1, len(old) // 2)) for _ in range(8)]:
            if source != "this life" and {*names} & {*LOG_NAMES} and {*names} & {*mirrors.NAMES}:
                continue  # That is the other folder, which the key folder knows by its run.
            machine.drive.restore(present | {name: old[name] for name in names})
            for _ in range(2):
                await machine.run(check(store := await machine.start(), lives, change))
                if len(names) == 1 and names[0] in mirrors.NAMES:
                    assert not (store.fresh or store.lost)
                if all(name.startswith("kept-table") for name in names) and source != "this life":
                    assert all(map(store.archive.card, lives[1].lists))
                is_behind = store.durable_change < change
                machine.kill()
                if is_behind:
                    break

    simulate(scenario, seed)


@pytest.mark.usefixtures("small_limits")
def test_a_plot_of_another_life_is_not_read_under_the_name_of_a_present_one(monkeypatch):
    monkeypatch.setattr("tenfold.store.graves.gap_after", lambda last, disk: 0)

    async def plots_of(machine, life):
        machine.drive.restore({})
        await machine.run(life.work(await machine.start()))
        machine.kill()
        return {name: data for name, data in machine.drive.snapshot().items() if name.startswith("graves")}

    async def scenario(machine):
        old = await plots_of(machine, Life("earlier"))
        assert old.keys() & await plots_of(machine, Life("present"))
        machine.drive.restore(machine.drive.snapshot() | old)
        with pytest.raises(ForgottenError):
            await machine.run((await machine.start()).list_all(b"", END, 999))
        machine.kill()
        assert (await machine.start()).fresh

    simulate(scenario)


async def replaced_while_running(folder, prefix):
    """Returns the store, a file that was saved between the backup and the restore, and one that was saved after."""
    store, files = Store.open(FolderDisk(folder)), [ModelFile("cold"), ModelFile("busy")]
    store.put_meta(b"joined", b"yes")
    await edit(store, files[1], 4, runs=[(0, 4)])
    await store.close()
    old = {path: path.read_bytes() for path in folder.glob(prefix + "*")}
    await edit(store := Store.open(FolderDisk(folder)), files[0], 4, runs=[(0, 4)])
    await store.close()
    await files[1].check(store := Store.open(FolderDisk(folder)), files[1].head.header.id)
    for path, data in old.items():
        (folder / "restoring").write_bytes(data)
        (folder / "restoring").rename(path)
    await edit(store, files[1], 4, runs=[(1, 1)])
    return store, files


@pytest.mark.parametrize("prefix", [*mirrors.NAMES, "catalog"])
async def test_mirrors_that_are_renamed_over_those_of_a_running_store_cost_nothing(tmp_path, prefix):
    store, files = await replaced_while_running(tmp_path, prefix)
    await store.close()
    assert len({(tmp_path / name).read_bytes() for name in mirrors.NAMES}) == 1
    store = Store.open(FolderDisk(tmp_path))
    assert not (store.fresh or store.lost)
    for file in files:
        await file.check(store, file.head.header.id)
    await store.close()


@pytest.mark.parametrize("prefix", [*LOG_NAMES, "pack"])
async def test_a_store_stops_writing_to_files_that_have_been_replaced(tmp_path, prefix, monkeypatch):
    monkeypatch.setattr("tenfold.store.upkeep.MAX_DIRTY_FILES", 0)
    store, _ = await replaced_while_running(tmp_path, prefix)
    assert isinstance(await asyncio.wait_for(store.failed(), 60), ForgottenError)
    await store.close()
