"""Damage costs what it touched, and never makes a store quietly forget."""

import asyncio
import contextlib
import errno
import itertools
import os
import struct

import pytest
from msgspec.structs import replace

from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.tree import around, cover
from tenfold.protocol.file.chunk_set import NO_CHUNKS, ChunkSet
from tenfold.store import cells, manifest
from tenfold.store.errors import DamagedError, StoreError
from tenfold.store.volume import LOG_NAMES
from tests.simulation.disk import SECTOR_BYTES, SimDisk
from tests.simulation.loop import KilledError
from tests.store.machine import Workload, check_totals, simulate
from tests.store.model import SHARE, ModelFile, Nowhere, WrongRecords

SEEDS = int(os.environ.get("TENFOLD_STORE_SEEDS", "60"))


def find_all(machine, prefix, needle):
    found = []
    for name, file in sorted(machine.drive.files.items()):
        at = file.data.find(needle) if name.startswith(prefix) else -1
        while at >= 0:
            found.append((name, at))
            at = file.data.find(needle, at + 1)
    assert found
    return found


def flip(machine, places):
    for name, offset in places:
        machine.drive.files[name].data[offset] ^= 0x10


def map_sectors(machine):
    packs = [(name, bytes(file.data)) for name, file in machine.drive.files.items() if name.startswith("pack")]
    return [(name, at * SECTOR_BYTES) for name, data in packs for at, cell in enumerate(cells.scan(data)) if cell]


def signature_of(machine, prefix, header):
    """Where a piece of a header is stored that no cell's edge cuts in two."""
    pieces = header.raw[-64:-32], header.raw[-32:]
    everything = b"".join(bytes(file.data) for name, file in machine.drive.files.items() if name.startswith(prefix))
    return find_all(machine, prefix, max(pieces, key=everything.count))


def spares_after(data, place):
    """Where the spare cells lie of the text that has this place in it."""
    heads = [struct.unpack_from("<4xQII", data, at) for at in range(0, len(data), SECTOR_BYTES)]
    tag, _, length = heads[place // SECTOR_BYTES]
    spares = [at for at, head in enumerate(heads) if head[0] == tag and head[1] * cells.PAYLOAD_BYTES >= length]
    return [at * SECTOR_BYTES for at in spares]


def damage(machine):
    rng, files = machine.random, machine.drive.files
    name = rng.choice(sorted(files))
    data, kind = files[name].data, rng.random()
    if kind < 0.1:
        del files[name]
    elif kind < 0.3:
        del data[rng.randrange(len(data) + 1) :]
    elif kind < 0.5:
        at = rng.randrange(len(data) + 1)
        data[at : at + 64] = rng.randbytes(len(data[at : at + 64]))
    elif kind < 0.75:
        for _ in range(rng.choice((1, 3, 30))):
            machine.drive.rot()
    else:
        machine.drive.zero_sectors(rng.choice((0.001, 0.01, 0.1, 0.3)))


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


async def large_file(machine, chunks=1024):
    store, file = await machine.start(), ModelFile("large")
    store.put_meta(b"joined", b"yes")
    await machine.run(file.edit(store, chunks, staged=[(0, chunks)]))
    await machine.run(store.close())
    return file


async def unsound_chunks(store, file):
    """Those that the store cannot give with a right proof."""
    content, found = file.head, set()
    hashes = content.hashes()
    for at, (record, _) in content.chunks.items():
        nodes = around([(at, 1)], content.header.chunks)
        try:
            given = await store.read_with_proof(file.index, content.header.id, SHARE, at, 1)
        except DamagedError:
            given = None
        if given != (record, b"".join(hashes[node] for node in nodes)):
            found.add(at)
    return found


def is_as(found, before):
    """The same, except that after a lost change its copies lack chunks, and some from below the floor have stayed."""
    held = [copy.header for copy in before.copies]
    copies = [copy for copy in found.copies if copy.header in held or copy.header.version >= before.floor()]
    return replace(found, copies=tuple(replace(copy, missing=NO_CHUNKS) for copy in copies)) == before


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("seed", range(SEEDS))
def test_random_damage_is_never_mistaken_for_an_earlier_state(seed):
    async def examine(store, workload, before):
        assert store.fresh or store.get_meta(b"count") == workload.meta.values[-1]
        for file in workload.files:
            assert store.fresh or file.index in store.lost or is_as(await store.load(file.index), before[file.index])
            for copy in (await store.load(file.index)).copies:
                with contextlib.suppress(WrongRecords, DamagedError):
                    await file.check(store, copy.header.id)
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
        for _ in range(2):
            await machine.run(examine(await machine.start(), workload, before))
            machine.cut_power()
        await machine.run(rewrite(await machine.start(), workload))

    simulate(scenario, seed)


@pytest.mark.parametrize("ending", ["kill", "close"])
def test_no_one_block_holds_anything_but_records_that_is_not_also_elsewhere(ending):
    async def scenario(machine):
        files = await saved_files(machine, count=3)
        await machine.run(machine.store.close() if ending == "close" else machine.store.sync())
        machine.kill()
        snapshot = machine.drive.snapshot()
        for name, data in snapshot.items():
            for at in range(0, len(data) if name != "ballast" else 0, cells.BLOCK_BYTES):
                machine.drive.restore(snapshot)
                machine.drive.files[name].unreadable.add(at)
                store = await machine.start()
                assert not (store.fresh or store.lost)
                assert [store.head(file.index).head for file in files] == [file.head.header for file in files]
                unsound = [await machine.run(unsound_chunks(store, file)) for file in files]
                assert sum(map(len, unsound)) <= 4
                machine.kill()

    simulate(scenario)


@pytest.mark.parametrize("seed", range(4))
def test_a_sector_that_belongs_elsewhere_costs_no_state_and_no_map(seed):
    async def edit(store, files):
        for file in files:
            await file.edit(store, file.head.header.chunks, runs=[(5, 1)])
            await store.durable(file.index)

    async def scenario(machine):
        rng, files = machine.random, [await large_file(machine, 448)]
        files += await saved_files(machine, count=2)
        for pause_s in 10, 10, 0:
            await machine.run(edit(machine.store, files[1:]))
            await asyncio.sleep(pause_s)
        states = [machine.store.head(file.index) for file in files]
        machine.kill()
        snapshot = machine.drive.snapshot()
        sectors = {name: list(cells.scan(data)) for name, data in snapshot.items()}
        places = [
            (name, at * SECTOR_BYTES)
            for name, found in sectors.items()
            for at, cell in enumerate(found)
            if cell or name.startswith("catalog")
        ]
        by_file = [list(group) for _, group in itertools.groupby(places, lambda place: place[0])]
        for _ in range(60):
            targets = rng.choice(by_file)
            (source, start), (name, at) = rng.choice(rng.choice((targets, places))), rng.choice(targets)
            machine.drive.restore(snapshot)
            machine.drive.files[name].data[at : at + SECTOR_BYTES] = snapshot[source][start : start + SECTOR_BYTES]
            store = await machine.start()
            assert not (store.fresh or store.lost) and [store.head(file.index) for file in files] == states
            for file in files:
                version = store.head(file.index).head
                await machine.run(store.nodes(file.index, version.id, SHARE, [(0, 5)]))
            machine.kill()

    simulate(scenario, seed)


@pytest.mark.parametrize("rate", [0.003, 0.01, 0.03, 0.06])
def test_zeroed_sectors_cost_little_more_than_the_records_in_them(rate):
    async def scenario(machine):
        file = await large_file(machine)
        machine.drive.zero_sectors(rate)
        packs = b"".join(file.data for name, file in machine.drive.files.items() if name.startswith("pack"))
        rotten = {at for at, (record, _) in file.head.chunks.items() if record not in packs}
        store = await machine.start()
        assert not (store.fresh or store.lost)
        unsound = await machine.run(unsound_chunks(store, file))
        assert rotten and rotten <= unsound
        return len(rotten), len(unsound)

    rotten, unsound = map(sum, zip(*(simulate(scenario, seed) for seed in range(3)), strict=True))
    assert unsound < 1.2 * rotten


def test_no_one_block_of_a_large_file_costs_more_than_the_records_in_it():
    async def scenario(machine):
        file = await large_file(machine, 96)
        snapshot = machine.drive.snapshot()
        for name in [name for name in snapshot if name.startswith("pack")]:
            for at in range(0, len(snapshot[name]), cells.BLOCK_BYTES):
                machine.drive.restore(snapshot)
                machine.drive.files[name].unreadable.add(at)
                assert len(await machine.run(unsound_chunks(await machine.start(), file))) <= 4
                machine.kill()

    simulate(scenario)


@pytest.mark.parametrize(("mirrors", "also"), [(2, None), (2, 70), (2, 95), (1, 72), (1, 75)])
def test_rotten_leaves_are_made_again_from_their_records_or_their_mirror(mirrors, also):
    async def scenario(machine):
        file = await large_file(machine, 128)
        for name, at in find_all(machine, "pack", file.head.chunks[72][1])[-mirrors:]:
            machine.drive.files[name].data[at : at + SECTOR_BYTES] = bytes(SECTOR_BYTES)
        flip(machine, find_all(machine, "pack", file.head.chunks[also][0]) if also else ())
        assert await machine.run(unsound_chunks(await machine.start(), file)) == {also} - {None}

    simulate(scenario)


def test_a_map_outlives_half_of_its_sectors_and_can_be_filled_in_once_it_is_gone():
    async def refill(store, file):
        with pytest.raises(DamagedError) as caught:
            await store.read(file.index, file.head.header.id, SHARE, 64, 1)
        assert caught.value.span == (0, 1024)
        for first in 512, 0:
            await file.fill(store, [(first, 512)])
            await asyncio.sleep(20)
            assert await unsound_chunks(store, file) == set(range(first))

    async def scenario(machine):
        file = await large_file(machine)
        places = map_sectors(machine)
        flip(machine, places[: len(places) // 2])
        assert not await machine.run(unsound_chunks(await machine.start(), file))
        await machine.run(machine.store.close())
        flip(machine, places[len(places) // 2 :])
        assert not await machine.run(unsound_chunks(await machine.start(), file)), "it has been written again"
        machine.kill()
        flip(machine, map_sectors(machine))
        await machine.run(refill(await machine.start(), file))

    simulate(scenario)


@pytest.mark.parametrize("edit", [0, 1, 2], ids=["first", "middle", "last"])
def test_a_rotten_record_in_the_log_costs_that_chunk(edit):
    async def scenario(machine):
        (file,) = await saved_files(machine)
        machine.kill()
        flip(machine, find_all(machine, "log", file.head.chunks[edit * 32][0]))
        store = await machine.start()
        assert not (store.fresh or store.lost)
        assert await machine.run(unsound_chunks(store, file)) == {edit * 32}

    simulate(scenario)


def test_the_last_save_is_not_taken_for_a_torn_one_when_its_record_and_four_marks_have_rotted():
    async def scenario(machine):
        (file,) = await saved_files(machine)
        machine.kill()
        [(name, _)] = places = find_all(machine, "log", file.head.chunks[64][0])
        found = list(cells.scan(bytes(machine.drive.files[name].data)))
        last = max(cell for cell in found if cell)
        flip(machine, places + [(name, at * SECTOR_BYTES) for at, cell in enumerate(found) if cell == last][:4])
        assert (await machine.start()).head(file.index).head == file.head.header

    simulate(scenario)


def rot_the_last_frame(drive, record):
    """One of its records, and all that follows the frame."""
    [(name, data)] = [(name, drive.files[name].data) for name in LOG_NAMES if record in drive.files[name].data]
    data[at := data.find(record)] ^= 0x10
    stop = cells.round_up(at + len(record), cells.BLOCK_BYTES)
    data[stop : stop + 2 * cells.BLOCK_BYTES] = bytes(2 * cells.BLOCK_BYTES)
    drive.files[name].unsynced.clear()


@pytest.mark.parametrize("with_meta", [False, True])
def test_a_store_that_drops_a_bad_last_frame_knows_it_whenever_the_power_fails(with_meta):
    async def last_save(store, file):
        if with_meta:
            store.put_meta(b"view", b"new")
        await file.edit(store, 100, runs=[(7, 1)])
        await store.durable(file.index)

    async def end_doubt(store):
        store.end_doubt()
        await store.sync()

    async def scenario(machine, change):
        (file,) = await saved_files(machine)
        machine.kill()
        store = await machine.start()
        assert not store.may_have_forgotten()
        await machine.run(last_save(store, file))
        machine.kill()
        rot_the_last_frame(machine.drive, file.head.chunks[7][0])
        machine.drive.tripwire = machine.drive.changes + change, machine.cut_power
        with contextlib.suppress(KilledError, StoreError):
            await machine.start()
        has_started, machine.drive.tripwire = bool(machine.drive.tripwire), None
        machine.cut_power()
        store = await machine.start()
        assert not store.fresh and store.may_have_forgotten() and store.may_have_forgotten(meta=True) == with_meta
        await machine.run(end_doubt(store))
        machine.kill()
        assert not (await machine.start()).may_have_forgotten()
        return has_started

    assert any(simulate(lambda machine, change=change: scenario(machine, change), change) for change in range(1, 99))


@pytest.mark.parametrize("where", ["log", "catalog"])
def test_a_state_that_has_rotted_in_both_mirrors_is_known_to_be_lost(where):
    async def scenario(machine):
        files = await saved_files(machine, count=5)
        await machine.run(machine.store.close() if where == "catalog" else machine.store.sync())
        machine.kill()
        places = signature_of(machine, where, files[2].head.header)
        flip(machine, places)
        if where == "catalog":
            snapshot = machine.drive.snapshot()
            assert not (await machine.start()).lost, "a spare cell makes up for one that is lost in both mirrors"
            machine.kill()
            machine.drive.restore(snapshot)
            flip(machine, [(name, at) for name, place in places for at in spares_after(snapshot[name], place)])
        for _ in range(2):
            store = await machine.start()
            assert not store.fresh and store.get_meta(b"joined") and files[2].index in store.lost
            for file in files[0], files[4]:
                assert file.index not in store.lost
                await machine.run(file.check(store, file.head.header.id))
            machine.cut_power()
        store = await machine.start()
        for index in list(store.lost):
            await machine.run(regain(store, index))
        machine.cut_power()
        assert not (await machine.start()).lost

    async def regain(store, index):
        store.regain(index)
        await store.sync()

    simulate(scenario)


def test_a_copy_with_many_gaps_keeps_an_edit_that_was_logged_after_a_lost_one():
    gaps = ChunkSet.of((at, 1) for at in range(50, 100, 2))

    async def work(store):
        def save_with_gaps(index, state, delta):
            save(index, replace(state, copies=tuple(replace(copy, missing=gaps) for copy in state.copies)), delta)

        save, store.save = store.save, save_with_gaps
        store.put_meta(b"joined", b"yes")
        await file.edit(store, 100, runs=[(0, 40)])
        await asyncio.sleep(30)
        for chunk in 5, 7:
            await file.edit(store, 100, runs=[(chunk, 1)])
            await store.durable(file.index)

    async def scenario(machine):
        await machine.run(work(await machine.start()))
        machine.kill()
        flip(machine, signature_of(machine, "log", list(file.versions.values())[1].header))
        newest = (await machine.start()).head(file.index).copies[-1]
        assert (newest.header, list(newest.present())) == (file.head.header, [(7, 1)])

    file = ModelFile(0)
    simulate(scenario)


def test_a_log_cut_anywhere_in_its_frames_makes_the_store_fresh():
    async def scenario(machine):
        await saved_files(machine, edits=3, count=4)
        machine.kill()
        snapshot = machine.drive.snapshot()
        name = max(LOG_NAMES, key=lambda name: len(snapshot[name]))
        for size in range(0, len(snapshot[name].rstrip(b"\0")), 2048):
            machine.drive.restore(snapshot | {name: snapshot[name][:size]})
            assert (await machine.start()).fresh
            machine.cut_power()
            assert (await machine.start()).fresh, "it stays fresh until the server has joined again"
            machine.kill()

    simulate(scenario)


@pytest.mark.parametrize("gone", ["manifest-0", "manifest", "-a", "-b"])
def test_a_store_does_without_its_manifests_or_either_mirror_of_its_catalog_and_makes_them_again(gone):
    async def scenario(machine):
        files = await saved_files(machine, count=3)
        await machine.run(machine.store.close())
        for _ in range(2):
            for name in [name for name in machine.drive.files if gone in name and name not in LOG_NAMES]:
                del machine.drive.files[name]
            store = await machine.start()
            assert not (store.fresh or store.lost)
            for file in files:
                await machine.run(file.check(store, file.head.header.id))
            await asyncio.sleep(30)
            machine.kill()
            sizes = [size for name, size in machine.sizes.items() if name.startswith("catalog")]
            assert len(sizes) == 2 and sizes[0] == sizes[1] and set(manifest.MANIFEST_NAMES) <= set(machine.sizes)

    simulate(scenario)


def test_a_catalog_that_is_removed_under_a_running_store_is_made_again():
    async def scenario(machine):
        files = await saved_files(machine, count=3)
        await asyncio.sleep(10)
        await machine.run(files[0].edit(machine.store, 100, runs=[(5, 1)]))
        for name in [name for name in machine.drive.files if name.startswith("catalog")]:
            del machine.drive.files[name]
        await asyncio.sleep(20)
        machine.cut_power()
        store = await machine.start()
        assert not store.fresh
        for file in files:
            await machine.run(file.check(store, file.head.header.id))

    simulate(scenario)


def test_without_a_catalog_the_store_starts_fresh_and_says_so(caplog):
    async def scenario(machine):
        (file,) = await saved_files(machine)
        await machine.run(machine.store.close())
        for name in [name for name in machine.drive.files if name.startswith("catalog")]:
            del machine.drive.files[name].data[30:]
        store = await machine.start()
        assert store.fresh and not store.get_meta(b"joined")
        await machine.run(file.check(store, file.head.header.id))

    simulate(scenario)
    assert "catalog is damaged" in caplog.text


def test_a_whole_new_copy_outlives_rot_in_the_one_that_it_replaced():
    async def scenario(machine):
        (file,) = await saved_files(machine)
        await machine.run(machine.store.close())
        flip(machine, find_all(machine, "pack", file.head.chunks[64][1]))
        store = await machine.start()
        for base in None, ...:
            await machine.run(file.edit(store, 100, runs=[(60, 10)], base=base))
        await asyncio.sleep(30)
        await machine.run(file.check(store, file.head.header.id))

    simulate(scenario)


def test_a_change_is_taken_on_no_base_and_filled_in_any_order():
    async def work(store, elsewhere):
        file = ModelFile(0)
        await file.edit(elsewhere, 300, staged=[(0, 300)])
        await file.edit(elsewhere, 300, runs=[(77, 1)])
        await file.fill(store, [(77, 1)], base=None)
        missing = set(range(300)) - {77}
        for span in (299, 1), (100, 150), (0, 77), (250, 49), (78, 22):
            assert await unsound_chunks(store, file) == missing
            await file.fill(store, [span])
            missing -= set(range(span[0], sum(span)))
            await asyncio.sleep(10)
        await file.check(store, file.head.header.id)

    async def scenario(machine):
        await machine.run(work(await machine.start(), Nowhere()))

    simulate(scenario)


@pytest.mark.parametrize("grafted", [False, True])
def test_a_change_on_an_older_version_needs_only_the_chunks_that_were_missed(grafted):
    async def work(store, elsewhere):
        file = ModelFile(0)
        await file.edit(store, 1000, staged=[(0, 1000)])
        older = file.head.header.id
        await asyncio.sleep(10)
        await file.edit(elsewhere, 1010, runs=[(600, 1), (1000, 10)])
        await file.edit(elsewhere, 1010, runs=[(3, 1)])
        await file.fill(store, [(3, 1)], base=None if grafted else older)
        if grafted:
            nodes = [node for span in ((0, 3), (4, 596), (601, 399)) for node in cover(*span)]
            await file.fill(store, [(3, 1), (600, 1), (1000, 10)], grafts=[(older, node) for node in nodes])
        else:
            assert await unsound_chunks(store, file) <= set(range(512, 1010))
            await asyncio.sleep(10)
            await file.fill(store, [(600, 1), (1000, 10)])
        await file.check(store, file.head.header.id)
        assert not await unsound_chunks(store, file)
        assert store.used_bytes < 1300 * RECORD_BYTES

    async def scenario(machine):
        await machine.run(work(await machine.start(), Nowhere()))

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


@pytest.mark.parametrize("older", [2, 3, 4])
def test_an_older_format_is_marked_as_the_present_one_before_anything_else_is_written(older):
    async def scenario(machine):
        (file,) = await saved_files(machine)
        machine.kill()
        before = machine.drive.snapshot() | dict.fromkeys(manifest.MANIFEST_NAMES, manifest.wrap(b"", older))
        machine.drive.restore(before)
        changed = []
        machine.drive.tripwire = machine.drive.changes + 1, lambda: changed.append(machine.drive.snapshot())
        await machine.run(file.check(await machine.start(), file.head.header.id))
        assert changed == [before | {"manifest-0": manifest.wrap(b"")}]

    simulate(scenario)


def test_a_newer_format_is_refused_and_left_alone():
    async def scenario(machine):
        await saved_files(machine)
        machine.kill()
        newer = machine.drive.snapshot() | {"manifest-0": manifest.wrap(b"unknown", manifest.NEWEST_FORMAT + 1)}
        machine.drive.restore(newer)
        with pytest.raises(StoreError, match="newer release"):
            await machine.start()
        assert machine.drive.snapshot() == newer

    simulate(scenario)


def test_a_large_map_outlives_the_loss_of_a_piece_wherever_that_is_stored():
    async def scenario(machine):
        file = await large_file(machine, 4096)
        flip(machine, find_all(machine, "pack", file.head.hashes()[5, 1]))
        assert not await machine.run(unsound_chunks(await machine.start(), file))

    simulate(scenario)


@pytest.mark.parametrize("seed", range(5))
def test_a_young_store_keeps_its_log_through_ten_flipped_bits_in_each_mirror_of_its_catalog(seed):
    async def scenario(machine):
        files = await saved_files(machine, count=2)
        machine.kill()
        mirrors = {name: len(file.data) for name, file in machine.drive.files.items() if name.startswith("catalog")}
        flip(machine, [(name, machine.random.randrange(size)) for name, size in mirrors.items() for _ in range(10)])
        store = await machine.start()
        assert not store.fresh and store.get_meta(b"joined")
        for file in files:
            await machine.run(file.check(store, file.head.header.id))

    simulate(scenario, seed)
