"""Full disks, the volunteer's limit, and space that comes back."""

import asyncio
from contextlib import suppress

import pytest

from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.statements import Notice
from tenfold.protocol.file import accept
from tenfold.store.store import CrampedError, DiskFullError
from tests.store.machine import Workload, check_live_bytes, simulate
from tests.store.model import SHARE, ModelFile

EMPTY_STORE_BYTES = 232 << 10
"""The ballast, the logs, and both mirrors of a catalog that is too short to be worth renewing."""


async def fill(store, *, staged):
    """Add files until a store at rest refuses one, which must leave no trace."""
    files, rested = [], False
    while True:
        file = ModelFile(len(files))
        try:
            await file.edit(store, 64, **{"staged" if staged else "runs": [(0, 64)]})
        except DiskFullError:
            assert not (await store.load(file.index)).copies
            if rested:
                return files
            await asyncio.sleep(20)
            rested = True
        else:
            await store.durable(file.index)
            files.append(file)
            rested = False


@pytest.mark.parametrize("staged", [False, True])
@pytest.mark.parametrize("limit", ["disk", "capacity", "another program"])
@pytest.mark.parametrize("disk_bytes", [8 << 20, 24 << 20])
def test_a_full_store_reads_restarts_and_deletes(limit, staged, disk_bytes):
    async def scenario(machine):
        capacity_bytes = disk_bytes * 3 // 4 if limit == "capacity" else None
        machine.drive.capacity_bytes = 1 << 30 if capacity_bytes else disk_bytes
        store = await machine.start(capacity_bytes)
        files = await machine.run(fill(store, staged=staged))
        await asyncio.sleep(20)
        assert len(files) >= 10 and machine.disk_bytes < (capacity_bytes or disk_bytes)
        if limit == "another program":
            machine.drive.capacity_bytes = machine.disk_bytes
        machine.cut_power()
        store = await machine.start(capacity_bytes)
        for file in files:
            await machine.run(file.check(store, file.head.header.id))
        with pytest.raises(DiskFullError):
            await machine.run(files[0].edit(store, 400, runs=[(0, 400)]))
        for file in files[1:]:
            await machine.run(file.delete(store))
            await machine.run(store.durable(file.index))
        await asyncio.sleep(20)
        assert machine.disk_bytes < 1 << 20, machine.sizes
        await machine.run(files[0].edit(store, 64, runs=[(1, 2)]))
        await machine.run(files[0].check(store, files[0].head.header.id))

    simulate(scenario)


@pytest.mark.parametrize("staged", [False, True])
@pytest.mark.parametrize("limit", ["disk", "capacity"])
@pytest.mark.parametrize("limit_bytes", [12 << 20, 24 << 20])
def test_a_busy_store_does_not_refuse_early(limit, staged, limit_bytes):
    """`fill` waits out refusals, so it would not notice early ones."""

    async def work(store):
        count = 0
        with pytest.raises(DiskFullError):
            while True:
                file = ModelFile(count)
                await file.edit(store, 64, **{"staged" if staged else "runs": [(0, 64)]})
                await store.durable(file.index)
                count += 1
        # On the disk, a save that is not yet in a pack counts three times: in the log, and twice for its checkpoint.
        assert count * 64 * RECORD_BYTES > limit_bytes * (1 / 5 if limit == "disk" and not staged else 2 / 3)

    async def scenario(machine):
        machine.drive.capacity_bytes = limit_bytes if limit == "disk" else 1 << 30
        await machine.run(work(await machine.start(limit_bytes if limit == "capacity" else None)))

    simulate(scenario)


@pytest.mark.parametrize("limit", ["disk", "capacity"])
@pytest.mark.parametrize("chunks", [100, 1500])
def test_a_store_that_is_four_fifths_full_takes_overwrites_without_end(limit, chunks):
    async def overwrite(store, file, **change):
        while True:
            try:
                state = await file.edit(store, chunks, **change)
                store.save(file.index, accept.with_notice(state, Notice.sign(file.signer, state.head.version)))
                return await store.durable(file.index)
            except CrampedError as error:
                await store.make_room(error)

    async def work(store, rng, now):
        files = []
        while store.free_bytes - chunks * RECORD_BYTES > (store.used_bytes + store.free_bytes) / 5:
            files.append(ModelFile(len(files)))
            await overwrite(store, files[-1], staged=[(0, chunks)])
        for step in range(300):
            started_at, change = now(), {"runs": [(rng.randrange(chunks - 40), rng.choice((1, 40)))]}
            await overwrite(store, rng.choice(files), **(change if step % 30 else {"staged": [(0, chunks)]}))
            assert now() - started_at < 1
        for file in files[::7]:
            await file.check(store, file.head.header.id)

    async def scenario(machine):
        machine.drive.capacity_bytes = 32 << 20 if limit == "disk" else 1 << 30
        store = await machine.start(32 << 20 if limit == "capacity" else None)
        await machine.run(work(store, machine.random, lambda: machine.scheduler.now))

    simulate(scenario)


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("seed", range(6))
def test_space_that_comes_and_goes_costs_only_time(seed):
    async def squeeze(machine):
        while True:
            await asyncio.sleep(machine.random.random() * 2)
            machine.drive.capacity_bytes = machine.disk_bytes + machine.random.choice((0, 3000, 1 << 30, 1 << 30))

    async def scenario(machine):
        workload, store = Workload(seed, files=6), await machine.start()
        squeezer = asyncio.create_task(squeeze(machine))
        await machine.run(workload.run(store, steps=30))
        assert workload.refusals
        squeezer.cancel()
        machine.cut_power()
        machine.drive.capacity_bytes = 1 << 30
        store = await machine.start()
        await machine.run(workload.resume(store))
        await asyncio.sleep(90)
        await machine.run(check_live_bytes(store))

    simulate(scenario, seed)


@pytest.mark.parametrize("ending", ["release", "cancel", "crash"])
def test_an_abandoned_upload_is_freed(ending):
    async def upload(store):
        extents = [await store.stage(first, b"r" * 500 * RECORD_BYTES, b"l" * 500 * 32) for first in (0, 500, 1000)]
        await asyncio.sleep(30)
        assert store.used_bytes > 1500 * RECORD_BYTES
        if ending == "cancel":
            task = asyncio.create_task(store.stage(1500, b"r" * 500 * RECORD_BYTES, b"l" * 500 * 32))
            await asyncio.sleep(0)
            task.cancel()
            with suppress(asyncio.CancelledError):
                await task
        if ending != "crash":
            store.release(extents)

    async def scenario(machine):
        await machine.run(upload(await machine.start()))
        if ending == "crash":
            machine.kill()
            await machine.start()
        await asyncio.sleep(10)
        assert machine.disk_bytes < EMPTY_STORE_BYTES

    simulate(scenario)


def test_a_pin_keeps_a_deleted_version_and_its_space_until_it_ends():
    async def work(store, machine):
        file = ModelFile(0)
        await file.edit(store, 1000, staged=[(0, 1000)])
        await file.edit(store, 1000, runs=[(7, 1)])
        pinned = file.head.header.id
        await file.edit(store, 1000, runs=[(8, 1)])
        unpinned = file.head.header.id
        store.pin(file.index, pinned, 60)
        await file.delete(store)
        await asyncio.sleep(3)
        await file.check(store, unpinned)
        await asyncio.sleep(50)
        await file.check(store, pinned)
        with pytest.raises(KeyError):
            await store.read(file.index, unpinned, SHARE, 0, 1)
        await asyncio.sleep(15)
        assert not store.copy(file.index, pinned, SHARE)
        assert machine.disk_bytes < EMPTY_STORE_BYTES

    async def scenario(machine):
        await machine.run(work(await machine.start(), machine))

    simulate(scenario)


def test_a_sitting_does_not_set_a_large_store_cleaning():
    async def sitting(store, file):
        for _ in range(100):
            await file.edit(store, 3, runs=[(0, 3)])
            await store.durable(file.index)

    async def scenario(machine):
        store = await machine.start()
        await machine.run(ModelFile(0).edit(store, 24_000, staged=[(0, 24_000)]))
        await machine.run(sitting(store, ModelFile(1)))
        await asyncio.sleep(60)
        assert store._parts.packs.dead_bytes > 400_000 and not store._parts.packs.removals

    simulate(scenario)


def test_a_pin_that_ends_just_after_a_checkpoint_does_not_put_off_the_next():
    """Its end changes a row without a save. The store is never idle, so only the clock brings a checkpoint."""

    async def work(store):
        large, small = ModelFile(0), ModelFile(1)
        await large.edit(store, 3000, staged=[(0, 3000)])
        for holder in range(61, 200):
            store.pin(large.index, large.head.header.id, holder, bytes([holder]))
        full_bytes = store.used_bytes
        for step in range(150):
            await (large.delete(store) if step == 80 else small.edit(store, 0))
            await asyncio.sleep(3)
        assert store.used_bytes < full_bytes / 4

    async def scenario(machine):
        await machine.run(work(await machine.start()))

    simulate(scenario)


def test_a_limit_below_what_is_in_use_stops_growth_and_not_small_edits():
    async def scenario(machine):
        files = await machine.run(fill(await machine.start(16 << 20), staged=False))
        await asyncio.sleep(20)
        machine.cut_power()
        store, used_bytes = await machine.start(8 << 20), machine.disk_bytes
        with pytest.raises(DiskFullError):
            await machine.run(files[0].edit(store, 65, runs=[(64, 1)]))
        for file in files[:5]:
            await machine.run(file.edit(store, 64, runs=[(1, 2)]))
        for file in files * 5:
            with suppress(DiskFullError):
                await machine.run(file.edit(store, 64, runs=[(8, 16)]))
        await asyncio.sleep(20)
        assert machine.disk_bytes < used_bytes * 17 // 16

    simulate(scenario)


def test_a_limit_of_just_what_is_in_use_does_not_stop_small_edits():
    async def scenario(machine):
        files = await machine.run(fill(await machine.start(16 << 20), staged=False))
        await asyncio.sleep(20)
        machine.cut_power()
        used_bytes = (await machine.start(16 << 20)).used_bytes
        machine.cut_power()
        store = await machine.start(used_bytes)
        for file in files[:5]:
            await machine.run(file.edit(store, 64, runs=[(1, 2)]))

    simulate(scenario)


def test_no_pack_outlasts_the_last_file_although_it_is_retired_while_another_is_being_removed():
    async def work(store):
        files = [ModelFile(number) for number in range(3)]
        for file in files:
            await file.edit(store, 700, staged=[(0, 700)])
            await store.durable(file.index)
        for file in files:
            await file.delete(store)

    async def scenario(machine):
        store, machine.drive.latency_s = await machine.start(), 0.2
        await machine.run(work(store))
        await asyncio.sleep(60)
        assert not [name for name in machine.sizes if name.startswith("pack")]

    simulate(scenario)
