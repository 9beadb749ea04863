"""Whatever was called durable survives, and what survives is whole."""

import asyncio
import os
from contextlib import suppress

import pytest

from tenfold.store.store import StoreError
from tests.simulation.loop import KilledError
from tests.store.machine import Workload, check_live_bytes, simulate
from tests.store.model import ModelFile

pytestmark = pytest.mark.usefixtures("small_limits")
SEEDS = int(os.environ.get("TENFOLD_STORE_SEEDS", "12"))


async def come_to_rest(machine):
    await asyncio.sleep(90)
    assert not machine.store._volume.tasks
    return await machine.run(check_live_bytes(machine.store))


@pytest.mark.parametrize("seed", range(SEEDS))
def test_random_edits_agree_with_the_model_through_crashes(seed):
    async def scenario(machine):
        workload, rng = Workload(seed, files=6), machine.random
        for _ in range(6):
            machine.drive.latency_s = rng.choice((0.0001, 0.001, 0.05))
            store = await machine.start()
            await machine.run(workload.resume(store))
            ending = rng.choice((machine.kill, machine.cut_power, machine.cut_power, None))
            if ending:
                machine.drive.tripwire = machine.drive.changes + rng.randrange(250), ending
            with suppress(KilledError):
                await machine.run(workload.run(store, steps=12))
                await machine.run(store.close())
            machine.drive.tripwire = None
            (ending or machine.cut_power)()
        store = await machine.start()
        await machine.run(workload.resume(store))
        live_bytes = await come_to_rest(machine)
        assert machine.disk_bytes < 1.5 * live_bytes + (260 << 10), machine.sizes

    simulate(scenario, seed)


@pytest.mark.parametrize("part", range(4))
def test_a_power_cut_after_each_disk_change_loses_nothing(part):
    """From the store's creation to the end of cleaning, each followed by a second cut during recovery."""

    async def scenario(machine, change):
        workload = Workload(1, files=2)
        machine.drive.tripwire = change, machine.cut_power
        with suppress(KilledError, StoreError):
            store = await machine.start()
            await machine.run(workload.run(store, steps=9))
            await asyncio.sleep(90)
        if machine.drive.tripwire:
            return machine.store._parts.packs.removals
        machine.drive.tripwire = machine.drive.changes + 1 + change % 9, machine.cut_power
        with suppress(KilledError, StoreError):
            await machine.start()
        machine.drive.tripwire = None
        machine.cut_power()
        store = await machine.start()
        await machine.run(workload.resume(store))
        await come_to_rest(machine)

    for change in range(1 + part, 1000, 4):
        removals = simulate(lambda machine, change=change: scenario(machine, change))
        if removals is not None:
            assert change > 100 and removals
            return
    pytest.fail("the workload never ended")


def test_what_recovery_shows_after_a_kill_survives_a_power_cut():
    """A killed server's unsynced writes are in the page cache, and the next one reports them at once."""

    async def scenario(machine, change):
        workload, store = Workload(2, files=2), await machine.start()
        machine.drive.tripwire = machine.drive.changes + change, machine.kill
        with pytest.raises(KilledError):
            await machine.run(workload.run(store, steps=30))
        store = await machine.start()
        for index, file in store._files.busy.items():
            workload.states[index].resume(file.state)
        machine.cut_power()
        store = await machine.start()
        await machine.run(workload.resume(store))

    for change in range(1, 60):
        simulate(lambda machine, change=change: scenario(machine, change), seed=change)


@pytest.mark.parametrize("change", range(1, 40))
def test_what_recovery_shows_after_a_failed_sync_survives_a_power_cut(change):
    """The kernel keeps the pages of a failed sync as clean ones. They read back, but no later sync writes them."""

    async def scenario(machine):
        workload, store = Workload(2, files=2), await machine.start()
        machine.drive.tripwire = machine.drive.changes + 3 * change, lambda: setattr(machine.drive, "failing_syncs", 1)
        with pytest.raises(StoreError, match="failed to sync"):
            await machine.run(workload.run(store, steps=60))
        machine.kill()
        store = await machine.start()
        await machine.run(workload.resume(store))
        machine.cut_power()
        await machine.run(workload.resume(await machine.start()))

    simulate(scenario, seed=change)


def test_saves_outrun_the_log_after_a_power_cut_in_a_checkpoint():
    async def cut_off_in_a_checkpoint(store):
        store.put_meta(b"key", b"before")
        store._parts.log.cut()
        store.put_meta(b"key", b"during")
        await store.sync()

    async def outrun_the_log(store):
        await logged.edit(store, 30, runs=[(0, 30)])
        await staged.edit(store, 1, staged=[(0, 1)])
        await store.durable(staged.index)

    async def scenario(machine):
        await machine.run(cut_off_in_a_checkpoint(await machine.start()))
        machine.cut_power()
        await machine.run(outrun_the_log(await machine.start()))
        machine.cut_power()
        store = await machine.start()
        assert store.get_meta(b"key") == b"during"
        for file in logged, staged:
            await machine.run(file.check(store, file.head.header.id))

    logged, staged = ModelFile(0), ModelFile(1)
    simulate(scenario)


@pytest.mark.parametrize("seed", range(4))
def test_readers_and_a_writer_race_the_cleaner(seed, monkeypatch):
    # With no superseded version to hold a pack back, it is removed under the readers.
    monkeypatch.setattr("tenfold.store.files.GRACE_S", 0)

    async def work(store, rng):
        async def read():
            while True:
                version = file.head.header.id
                try:
                    await file.check(store, version)
                except KeyError:
                    assert version != file.head.header.id
                await asyncio.sleep(0.05)

        file = ModelFile(seed)
        await file.edit(store, 100, staged=[(0, 100)])
        async with asyncio.TaskGroup() as group:
            readers = [group.create_task(read()) for _ in range(3)]
            for _ in range(300):
                await file.edit(store, 100, runs=[(rng.randrange(95), rng.randint(1, 5))])
                await asyncio.sleep(rng.choice((0.01, 0.1, 0.1, 0.1, 1)))
            for reader in readers:
                reader.cancel()
        assert store._parts.packs.removals > 10

    async def scenario(machine):
        machine.drive.latency_s = 0.01
        await machine.run(work(await machine.start(), machine.random))
        await come_to_rest(machine)

    simulate(scenario, seed)


def test_a_seed_replays_exactly():
    async def scenario(machine):
        store = await machine.start()
        await machine.run(Workload(3, files=4).run(store, steps=10))
        await come_to_rest(machine)
        return machine.drive.snapshot()

    assert simulate(scenario) == simulate(scenario)
