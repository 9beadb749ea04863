"""The log in the key folder: moving it there and back, and losing or restoring either folder."""

import asyncio
import itertools
from contextlib import suppress

import pytest

from tenfold.store import manifest
from tenfold.store.log_place import SPARE_LOGS
from tenfold.store.parts import OWNER
from tenfold.store.store import StoreError
from tenfold.store.volume import LOG_NAMES
from tests.simulation.loop import KilledError
from tests.store.machine import Workload, simulate
from tests.store.model import ModelFile


@pytest.fixture(autouse=True)
def small_logs(monkeypatch):
    monkeypatch.setattr("tenfold.store.parts.MAX_LOG_BYTES", 256 << 10)


def logs_on(drive):
    return [name for name in drive.files if name.startswith(LOG_NAMES)]


def opens_in_0_7_0(drive):
    """That release knows of no log but the data folder's, and refuses a folder if either manifest is above format 5."""
    sound = filter(None, (manifest.unwrap(bytes(drive.files[name].data)) for name in manifest.MANIFEST_NAMES))
    return all(version <= 5 for version, _ in sound)


async def save(machine, file):
    async def work():
        machine.store.put_meta(b"ours", b"1")
        state = await file.edit(machine.store, 4, base=file.head, runs=[(0, 4)])
        await machine.store.sync()
        return state

    return await machine.run(work())


async def state_of(machine, file):
    return await machine.run(machine.store.load(file.index))


@pytest.mark.parametrize("seed", range(12))
def test_nothing_durable_is_lost_however_the_log_moves_between_kills_and_power_cuts(seed):
    async def scenario(machine):
        workload, rng = Workload(seed, 3), machine.random
        for _ in range(6):
            store = await machine.start(log_apart=rng.random() < 0.7)
            await machine.run(workload.resume(store))
            assert not store.fresh or workload.meta.values == [None]
            running = asyncio.ensure_future(machine.run(workload.run(store, 5)))
            await asyncio.wait([running], timeout=rng.choice((0.01, 0.3, 3, 100)) * rng.random())
            if running.done() and rng.random() < 0.5:
                await machine.run(store.close())
            rng.choice((machine.kill, machine.cut_power))()
            with suppress(KilledError):
                await running

    simulate(scenario, seed)


@pytest.mark.parametrize("drive", ["drive", "key_drive"])
@pytest.mark.parametrize("move", ["out", "back at a start", "back at a stop"])
def test_a_power_cut_at_any_step_of_a_move_loses_nothing(move, drive):
    async def scenario(machine):
        await machine.start(log_apart=move != "out")
        saved = await save(machine, file := ModelFile(0))
        if move != "back at a stop":
            machine.kill()
        hardware = getattr(machine, drive)
        hardware.tripwire = hardware.changes + changes, machine.cut_power
        with suppress(KilledError):
            await (machine.run(machine.store.close()) if "stop" in move else machine.start(log_apart=move == "out"))
        was_cut, hardware.tripwire = not hardware.tripwire, None
        machine.cut_power()
        if opens_in_0_7_0(machine.drive):
            machine.key_drive.restore({})
        store = await machine.start(log_apart=changes % 2 == 0)
        assert opens_in_0_7_0(machine.drive) == (changes % 2 == 1)
        assert await state_of(machine, file) == saved
        assert not store.fresh
        return was_cut

    for changes in itertools.count(1):
        if not simulate(scenario, changes):
            break
    assert changes > 2


def test_a_stopped_servers_data_folder_is_complete():
    async def scenario(machine):
        await machine.start(log_apart=True)
        saved = await save(machine, file := ModelFile(0))
        assert not logs_on(machine.drive) and len(logs_on(machine.key_drive)) == 2
        await machine.run(machine.store.close())
        assert not logs_on(machine.key_drive) and opens_in_0_7_0(machine.drive)
        machine.key_drive.restore({})
        store = await machine.start()
        assert await state_of(machine, file) == saved
        assert not (store.fresh or store.may_have_forgotten())

    simulate(scenario)


@pytest.mark.parametrize("folder", ["drive", "key_drive"])
@pytest.mark.parametrize("before_s", [0.1, 100])
@pytest.mark.parametrize("after_s", [0.1, 100])
@pytest.mark.parametrize("is_gone", [False, True])
def test_a_folder_that_is_lost_or_restored_costs_a_save_only_if_the_store_comes_up_fresh(
    folder, before_s, after_s, is_gone
):
    async def scenario(machine):
        await machine.start(log_apart=True)
        await save(machine, file := ModelFile(0))
        await asyncio.sleep(before_s)
        backup = {} if is_gone else getattr(machine, folder).snapshot()
        saved = await save(machine, file)
        await asyncio.sleep(after_s)
        machine.kill()
        getattr(machine, folder).restore(backup)
        store = await machine.start(log_apart=True)
        assert store.fresh == (await state_of(machine, file) != saved) or (folder == "drive" and store.fresh)
        if folder == "key_drive":
            assert store.fresh == (after_s < 1)
            assert store.fresh or store.may_have_forgotten(meta=True)

    simulate(scenario)


def test_a_restored_log_that_lacks_only_a_meta_value_counts_as_torn():
    async def scenario(machine):
        store = await machine.start(log_apart=True)
        saved = await save(machine, file := ModelFile(0))
        backup = machine.key_drive.snapshot()

        async def change():
            store.put_meta(b"ours", b"2")
            await store.sync()
            await asyncio.sleep(0.1)

        await machine.run(change())
        machine.kill()
        machine.key_drive.restore(backup)
        for _ in range(2):
            store = await machine.start(log_apart=True)
            assert await state_of(machine, file) == saved
            assert store.may_have_forgotten(meta=True) and not store.fresh
            machine.cut_power()

    simulate(scenario)


def test_the_last_release_refuses_a_folder_whose_log_is_elsewhere():
    async def scenario(machine):
        for number in range(2):
            await machine.start(log_apart=True)
            await save(machine, ModelFile(number))
            machine.cut_power()
            assert not opens_in_0_7_0(machine.drive)

    simulate(scenario)


def test_another_servers_folder_is_refused_and_left_as_it_is():
    async def scenario(machine):
        await machine.start(log_apart=True)
        saved = await save(machine, file := ModelFile(0))
        machine.cut_power()
        with pytest.raises(StoreError, match="belongs to another server"):
            await machine.start(server=b"other")
        assert not (await machine.start()).fresh
        assert await state_of(machine, file) == saved

    simulate(scenario)


def test_a_crash_of_a_server_that_was_given_the_wrong_disk_does_not_lock_its_owner_out():
    async def scenario(machine):
        store = await machine.start(log_apart=True)
        saved = await save(machine, file := ModelFile(0))

        async def stop():
            store.put_meta(OWNER, b"ours")
            await store.close()

        await machine.run(stop())
        await machine.start(log_apart=True, server=b"other")
        machine.cut_power()
        assert not (await machine.start(log_apart=True)).fresh
        assert await state_of(machine, file) == saved and logs_on(machine.key_drive)

    simulate(scenario)


def test_the_log_stays_with_the_data_if_the_other_disk_is_full(caplog):
    async def scenario(machine):
        machine.key_drive.fill(500_000)
        await machine.start(log_apart=True)
        await save(machine, ModelFile(0))
        assert logs_on(machine.drive) and not logs_on(machine.key_drive)

    simulate(scenario)
    assert "no room for the log" in caplog.text


def test_saves_go_on_when_the_logs_disk_fills_later():
    async def scenario(machine):
        await machine.start(log_apart=True)
        machine.key_drive.fill()
        file = ModelFile(0)
        for _ in range(100):
            saved = await save(machine, file)
        machine.cut_power()
        await machine.start(log_apart=True)
        assert await state_of(machine, file) == saved

    simulate(scenario)


def test_the_logs_of_data_folders_that_are_gone_do_not_pile_up():
    async def scenario(machine):
        for _ in range(6):
            machine.drive.restore({})
            await machine.start(log_apart=True)
            machine.kill()
            await asyncio.sleep(1)
        assert len(logs_on(machine.key_drive)) == 2 * (1 + SPARE_LOGS)

    simulate(scenario)


def test_a_hung_data_disk_delays_no_small_save_but_shows_as_stalled():
    async def scenario(machine):
        store = await machine.start(log_apart=True)
        await save(machine, file := ModelFile(0))
        machine.drive.hung_until = (began_s := machine.scheduler.now) + 60
        await save(machine, file)
        assert machine.scheduler.now - began_s < 0.1
        await asyncio.sleep(20)
        assert store.stalled_s > 10

    simulate(scenario)


@pytest.mark.parametrize("options", [{"is_own_disk": True}, {"log_apart": True}])
def test_a_log_with_a_disk_to_spare_neither_grows_under_saves_nor_shrinks_at_rest(options):
    def sizes(machine):
        return [len(drive.files[name].data) for drive in (machine.drive, machine.key_drive) for name in logs_on(drive)]

    async def scenario(machine):
        await machine.start(**options)
        assert sizes(machine) == [256 << 10] * 2
        await save(machine, ModelFile(0))
        await asyncio.sleep(100)
        assert sizes(machine) == [256 << 10] * 2

    simulate(scenario)
