"""Rot and cut files never make a store quietly forget: it keeps a header as a doubt, or comes up fresh."""

import asyncio
import errno
import os

import pytest

from tenfold.store import manifest
from tenfold.store.errors import DamagedError, ForgottenError, StoreError
from tests.simulation.disk import SimDisk
from tests.store.machine import Workload, check_totals, simulate
from tests.store.model import SHARE, ModelFile, WrongRecords

SEEDS = int(os.environ.get("TENFOLD_STORE_SEEDS", "40"))


def flip(machine, name, offset):
    machine.drive.files[name].data[offset] ^= 0x10


def flip_found(machine, prefix, needle):
    """Flip a bit in every place where these bytes are stored."""
    found = [(name, file.data.rfind(needle)) for name, file in machine.drive.files.items() if name.startswith(prefix)]
    found = [(name, offset) for name, offset in found if offset >= 0]
    assert found
    for name, offset in found:
        flip(machine, name, offset)


def damage(machine):
    rng, files = machine.random, machine.drive.files
    name = rng.choice(sorted(files))
    data, kind = files[name].data, rng.random()
    at = rng.randrange(len(data) + 1)
    if kind < 0.1:
        del files[name]
    elif kind < 0.3:
        del data[at:]
    elif kind < 0.5:
        data[at : at + 64] = rng.randbytes(len(data[at : at + 64]))
    else:
        for _ in range(rng.choice((1, 3, 30))):
            machine.drive.rot()


async def saved_files(machine, count=1, edits=3):
    async def work():
        files = [ModelFile(number) for number in range(count)]
        store.put_meta(b"joined", b"yes")
        for file in files:
            for edit in range(edits):
                await file.edit(store, 100, runs=[(edit * 32, 2)])
                await store.durable(file.index)
        return files

    store = await machine.start()
    return await machine.run(work())


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("seed", range(SEEDS))
def test_random_damage_is_never_mistaken_for_an_earlier_state(seed):
    async def examine(store, workload, before):
        assert store.fresh or store.get_meta(b"count") == workload.meta.values[-1]
        for file in workload.files:
            for copy in (await store.load(file.index)).copies:
                try:
                    await file.check(store, copy.header.id)
                except WrongRecords:
                    pass
                except (DamagedError, KeyError):
                    assert not (await store.load(file.index)).find(copy.header.id, SHARE)
            state = await store.load(file.index)
            if not store.fresh:
                assert (state.newest(), state.high) == (before[file.index].newest(), before[file.index].high)
                known = {header.id for header in state.headers()}
                assert all(
                    copy.header.id in known or copy.header.version < state.floor() for copy in before[file.index].copies
                )
        await store.scan(0, 1 << 16)
        await asyncio.sleep(30)
        for file in workload.files:
            await store.load(file.index)

    async def rewrite(store, workload):
        for file in workload.files:
            await file.edit(store, 40, runs=[(0, 40)], base=None)
            await store.durable(file.index)
        await asyncio.sleep(30)
        for file in workload.files:
            await file.check(store, file.head.header.id)
        await check_totals(store, workload.files)

    async def scenario(machine):
        workload, store = Workload(seed, files=5), await machine.start()
        await machine.run(workload.run(store, steps=7))
        await machine.run(store.close() if seed % 2 else store.sync())
        machine.kill()
        before = {index: history.values[-1] for index, history in workload.states.items()}
        damage(machine)
        store = await machine.start()
        try:
            await machine.run(examine(store, workload, before))
        except ForgottenError:
            await machine.run(store.close())
            store = await machine.start()
            assert store.fresh
            await machine.run(examine(store, workload, before))
        await machine.run(rewrite(store, workload))

    simulate(scenario, seed)


@pytest.mark.parametrize("edit", [0, 1, 2], ids=["first", "middle", "last"])
def test_rot_in_an_acknowledged_log_frame_makes_the_store_fresh(edit):
    async def scenario(machine):
        (file,) = await saved_files(machine)
        machine.kill()
        flip_found(machine, "log", file.head.chunks[edit * 32][0])
        assert (await machine.start()).fresh
        machine.cut_power()
        assert (await machine.start()).fresh, "it stays fresh until the server has joined again"

    simulate(scenario)


def test_a_log_cut_anywhere_in_its_frames_makes_the_store_fresh():
    async def scenario(machine):
        await saved_files(machine, edits=3, count=4)
        machine.kill()
        snapshot = machine.drive.snapshot()
        name = max(("log-0", "log-1"), key=lambda name: len(snapshot[name]))
        ends = [at for at in range(len(snapshot[name])) if snapshot[name].startswith(snapshot[name][:8], at)]
        assert len(ends) == 13
        for size in (end + offset for end in ends for offset in (0, 5)):
            machine.drive.restore(snapshot | {name: snapshot[name][:size]})
            assert (await machine.start()).fresh
            machine.kill()

    simulate(scenario)


def test_either_manifest_is_enough_and_mends_the_other():
    async def scenario(machine):
        (file,) = await saved_files(machine)
        for name in 2 * manifest.MANIFEST_NAMES:
            machine.kill()
            flip(machine, name, 40)
            store = await machine.start()
            assert not store.fresh
            await machine.run(file.check(store, file.head.header.id))

    simulate(scenario)


def test_without_a_manifest_the_store_starts_empty_and_says_so(caplog):
    async def scenario(machine):
        await saved_files(machine)
        await machine.run(machine.store.close())
        for name in manifest.MANIFEST_NAMES:
            del machine.drive.files[name].data[30:]
        store = await machine.start()
        assert store.fresh and not await machine.run(store.scan(0, 1 << 16))

    simulate(scenario)
    assert "starting empty" in caplog.text


def test_a_rotten_page_leaves_a_doubt():
    async def scenario(machine):
        (file,) = await saved_files(machine)
        await machine.run(machine.store.close())
        flip_found(machine, "pack", file.head.chunks[64][1])
        store = await machine.start()
        with pytest.raises(DamagedError):
            await machine.run(store.read(file.index, file.head.header.id, SHARE, 64, 1))
        await machine.run(store.close())
        store = await machine.start()
        assert not store.fresh and (await machine.run(store.load(file.index))).doubts == (file.head.header,)

    simulate(scenario)


def test_a_whole_new_copy_outlives_rot_in_the_one_that_it_replaced():
    async def scenario(machine):
        (file,) = await saved_files(machine)
        await machine.run(machine.store.close())
        flip_found(machine, "pack", file.head.chunks[64][1])
        store = await machine.start()
        for base in None, ...:
            await machine.run(file.edit(store, 100, runs=[(60, 10)], base=base))
        await asyncio.sleep(30)
        await machine.run(file.check(store, file.head.header.id))

    simulate(scenario)


@pytest.mark.parametrize("running", [False, True])
def test_a_rotten_row_costs_that_file_and_the_right_to_vouch(running):
    async def scenario(machine):
        lost, *others = await saved_files(machine, count=3)
        await machine.run(machine.store.close())
        store = running and await machine.start()
        flip_found(machine, "pack", lost.head.header.raw)
        if running:
            with pytest.raises(ForgottenError):
                await machine.run(store.load(lost.index))
            assert isinstance(await machine.run(store.failed()), ForgottenError)
            await machine.run(store.close())
        store = await machine.start()
        assert store.fresh and store.get_meta(b"joined") is None
        for file in others:
            await machine.run(file.check(store, file.head.header.id))
        await machine.run(check_totals(store, others))

    simulate(scenario)


def test_a_failed_sync_is_final(monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def scenario(machine):
        (file,) = await saved_files(machine)
        store = machine.store
        await machine.run(file.edit(store, 100, runs=[(5, 1)]))
        with monkeypatch.context() as patch:
            patch.setattr(SimDisk, "sync", fail)
            with pytest.raises(StoreError, match="failed to sync"):
                await machine.run(store.durable(file.index))
        for call in store.durable, store.load:
            with pytest.raises(StoreError, match="failed to sync"):
                await machine.run(call(file.index))
        assert "failed to sync" in str(await machine.run(store.failed()))

    simulate(scenario)


def test_a_newer_format_is_refused_and_left_alone():
    async def scenario(machine):
        await saved_files(machine)
        machine.kill()
        newer = machine.drive.snapshot() | {"manifest-0": manifest.wrap(b"unknown", manifest.FORMAT + 1)}
        machine.drive.restore(newer)
        with pytest.raises(StoreError, match="newer release"):
            await machine.start()
        assert machine.drive.snapshot() == newer

    simulate(scenario)
