"""A store that has lost both mirrors of its catalog keeps what its log has."""

import asyncio

import pytest

from tests.store.machine import simulate
from tests.store.model import ModelFile
from tests.store.test_damage import large_file, saved_files, unsound_chunks


async def without_catalog(machine):
    machine.kill()
    machine.drive.restore({name: data for name, data in machine.drive.snapshot().items() if "catalog" not in name})
    return await machine.start()


async def edit(store, file, chunks, **change):
    await file.edit(store, chunks, **change)
    await store.durable(file.index)


@pytest.mark.parametrize("pause_s", [0, 10])
@pytest.mark.parametrize("seed", range(3))
def test_files_that_were_made_since_the_last_checkpoint_are_whole(seed, pause_s):
    async def scenario(machine):
        await saved_files(machine, count=2)
        await asyncio.sleep(pause_s)
        small, uploaded = ModelFile("small"), ModelFile("uploaded")
        await machine.run(edit(machine.store, small, 8, runs=[(0, 4)]))
        await machine.run(edit(machine.store, small, 8, runs=[(2, 4)]))
        await machine.run(edit(machine.store, uploaded, 100, staged=[(0, 100)]))
        store = await without_catalog(machine)
        for _ in range(2):
            assert store.fresh
            for file in small, uploaded:
                assert not store.head(file.index).copies[-1].missing
                await machine.run(file.check(store, file.head.header.id))
            machine.cut_power()
            store = await machine.start()

    simulate(scenario, seed)


def test_a_file_whose_base_is_gone_claims_only_the_chunks_that_it_has():
    async def scenario(machine):
        file = await large_file(machine, 96)
        for at in range(4):
            await machine.run(edit(await machine.start(), file, 96, runs=[(at, 1)]))
            await machine.run(machine.store.close())
        await machine.run(edit(await machine.start(), file, 96, runs=[(50, 2)]))
        store = await without_catalog(machine)
        present = {
            at for first, count in store.head(file.index).copies[-1].present() for at in range(first, first + count)
        }
        assert {50, 51} <= present and present.isdisjoint(await machine.run(unsound_chunks(store, file)))

    simulate(scenario)
