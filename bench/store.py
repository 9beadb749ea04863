#!/usr/bin/env python3
"""One server's store alone, without network or validation. Prints one JSON line for each scenario.

Headers are not signed, records are slices of one random pool and kept hashes are random, because saving looks at none
of them. Every scenario that writes ends by reading some of what it wrote.
Disk operations are those of the whole device under --dir.
"""

import argparse
import asyncio
import gc
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import uvloop
from figures import summary
from pacing import arrivals, open_loop, popular

from tenfold.format.chunks import CHUNK_BYTES, HASH_BYTES, RECORD_BYTES, chunk_count
from tenfold.format.crypto import SIGNATURE_BYTES, Signer, storage_index
from tenfold.format.deed import DEED_BYTES
from tenfold.format.statements import NO_VERSION, Header
from tenfold.format.tree import EMPTY, Node, around, cover_hashes, fold, unpack
from tenfold.protocol.file.accept import with_copy
from tenfold.protocol.file.state import Copy, FileState
from tenfold.store.disk import FolderDisk
from tenfold.store.store import Delta, Run, Store

Figures = dict[str, Any]
POOL_CHUNKS = 4096
PART_CHUNKS = 512
RANDOM = random.Random(0)
RECORDS, LEAVES = RANDOM.randbytes(POOL_CHUNKS * RECORD_BYTES), RANDOM.randbytes(POOL_CHUNKS * HASH_BYTES)
SMALL, LARGE = chunk_count(10**6), chunk_count(2 * 10**9)
EDIT_CHUNKS = {1: 55, 2: 25, 8: 10, 32: 9, 245: 1}
"""Edits from 100 bytes to 1 MB, and how many in a hundred have each size."""


class Unsigned(Signer):
    def __init__(self, number: int) -> None:
        self.key = number.to_bytes(32)

    def sign(self, tag: str, data: bytes) -> bytes:
        return bytes(SIGNATURE_BYTES)


def pooled(first: int, count: int) -> Run:
    at = RANDOM.randrange(POOL_CHUNKS - count)
    return Run(first, RECORDS[at * RECORD_BYTES : (at + count) * RECORD_BYTES], LEAVES[at * 32 : (at + count) * 32])


class File:
    def __init__(self, number: int, chunks: int) -> None:
        self.signer, self.chunks, self.state = Unsigned(number), chunks, FileState()
        self.last = Run(0, b"", b"")

    def next_version(self, runs: list[Run], extents: Any = (), kept: Any = None) -> tuple[bytes, FileState, Delta]:
        head, tiling = self.state.head, dict(kept or {})
        for run in runs:
            tiling |= cover_hashes(run.first, run.leaves)
        for extent in extents:
            tiling |= {node: block.hash for node, block in extent.blocks.items()}
        header = Header.sign(
            self.signer,
            sequence=head.sequence + 1 if head else 1,
            size=self.chunks * CHUNK_BYTES,
            root=fold(tiling, self.chunks) if self.chunks else EMPTY,
            deed=bytes(DEED_BYTES),
            session=bytes(8),
            saved=head.version if head else NO_VERSION,
        )
        self.state = with_copy(self.state, Copy(header, 0, 1))
        self.last = runs[-1] if runs else self.last
        base = head.id if head else None
        return header.index, self.state, Delta(header.id, 0, self.chunks, base, runs, extents, kept=kept or {})

    def edit(self, count: int) -> tuple[bytes, FileState, Delta]:
        count = min(count, self.chunks)
        first = RANDOM.randrange(self.chunks // count) * count
        kept = {node: RANDOM.randbytes(HASH_BYTES) for node in around([(first, count)], self.chunks)}
        return self.next_version([pooled(first, count)], kept=kept)

    async def upload(self, store: Store, part_s: float = 0) -> None:
        extents, started = [], time.monotonic()
        for first in range(0, self.chunks, PART_CHUNKS):
            self.last = pooled(first, min(PART_CHUNKS, self.chunks - first))
            extents.append(await store.stage(first, self.last.records, self.last.leaves))
            await asyncio.sleep(started + len(extents) * part_s - time.monotonic())
        await save(store, *self.next_version([], extents))
        store.release(extents)

    async def read(self, store: Store, first: int, count: int) -> tuple[bytes, dict[Node, bytes]]:
        header, nodes = self.state.copies[-1].header, around([(first, count)], self.chunks)
        records, hashes = await store.read_with_proof(header.index, header.id, 0, first, count)
        return records, unpack(nodes, hashes)

    async def check(self, store: Store) -> None:
        header = self.state.copies[-1].header
        if await store.read(header.index, header.id, 0, self.last.first, self.last.count) != self.last.records:
            raise SystemExit("the store returned the wrong records")


async def save(store: Store, index: bytes, state: FileState, delta: Delta) -> None:
    store.save(index, state, delta)
    await store.durable(index)


async def uploaded(store: Store, sizes: list[int]) -> list[File]:
    files = [File(RANDOM.getrandbits(64), chunks) for chunks in sizes]
    for at in range(0, len(files), 32):
        await asyncio.gather(*(file.upload(store) for file in files[at : at + 32]))
    return files


async def closed_loop(store: Store, saves: Any, writers: int) -> None:
    async def writer() -> None:
        for one in saves:
            await save(store, *one)

    await asyncio.gather(*(writer() for _ in range(writers)))


def device_counts(folder: Path) -> list[int]:
    """Reads, writes and bytes written so far."""
    device = folder.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return [int(fields[0]), int(fields[4]), int(fields[6]) * 512]


def drop_cache(folder: Path) -> None:
    for path in folder.iterdir():
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def folder_mb(folder: Path) -> float:
    return round(sum(path.stat().st_blocks for path in folder.iterdir()) * 512 / 1e6, 1)


async def rate(store: Store, args: argparse.Namespace) -> Figures:
    """Saves a second and CPU for each, checkpoints and cleaning included, with 32 in flight."""
    figures = {}
    for name, chunks in ("1MB", SMALL), ("2GB", LARGE):
        (file,) = await uploaded(store, [chunks])
        for count, total in (1, 60_000), (32, 15_000):
            wall_s = cpu_s = 0.0
            for _ in range(total // 1000):
                saves = [file.edit(count) for _ in range(1000)]
                wall_s, cpu_s = wall_s - time.monotonic(), cpu_s - time.process_time()
                await closed_loop(store, iter(saves), 32)
                wall_s, cpu_s = wall_s + time.monotonic(), cpu_s + time.process_time()
            await file.check(store)
            figures[f"{name} x{count}"] = {"per_s": round(total / wall_s), "cpu_us": round(cpu_s / total * 1e6, 1)}
    return figures


async def latency(store: Store, args: argparse.Namespace) -> Figures:
    """One device editing a 2 GB file: a read with its proof, then a save."""
    (file,) = await uploaded(store, [LARGE])
    reads, saves = [], []
    for _ in range(10_000):
        started = time.monotonic()
        _, kept = await file.read(store, chunk := RANDOM.randrange(LARGE), 1)
        reads.append(time.monotonic() - started)
        edit, started = file.next_version([pooled(chunk, 1)], kept=kept), time.monotonic()
        await save(store, *edit)
        saves.append(time.monotonic() - started)
    await file.check(store)
    return {"read": summary(reads), "save": summary(saves)}


async def paced(store: Store, args: argparse.Namespace) -> Figures:
    """Processor time in µs at 33 operations a second, when the caches are cold, less that of an empty turn."""
    files = await uploaded(store, [4096] * 4)
    await asyncio.sleep(args.pause)

    async def cpu_us(operation: Any, prepare: Any) -> float:
        inputs = [prepare(files[turn % 4]) for turn in range(300)]
        started = time.process_time()
        for one in inputs:
            await asyncio.sleep(1 / 33)
            await operation(*one)
        return (time.process_time() - started) / len(inputs) * 1e6

    def place(file: File) -> Any:
        header = file.state.copies[-1].header
        return header.index, header.id, 0, RANDOM.randrange(file.chunks), 1

    async def nothing() -> None:
        pass

    empty = await cpu_us(nothing, lambda file: ())
    figures = {"read": await cpu_us(store.read_with_proof, place)}
    figures["save"] = await cpu_us(partial(save, store), lambda file: file.edit(1))
    with mock.patch.object(FolderDisk, "is_quick", lambda _: False):
        figures["save in a thread"] = await cpu_us(partial(save, store), lambda file: file.edit(1))
    for file in files:
        await file.check(store)
    return {name: round(us - empty) for name, us in figures.items()}


async def checkpoints(store: Store, args: argparse.Namespace) -> Figures:
    """Processor time in µs for each of 10,000 scattered edits to 100 files of 2 GB, with four checkpoints."""
    extents = []
    for first in range(0, LARGE, PART_CHUNKS):
        run = pooled(first, min(PART_CHUNKS, LARGE - first))
        extents.append(await store.stage(first, run.records, run.leaves))
    files = [File(number, LARGE) for number in range(100)]
    for file in files:
        await save(store, *file.next_version([], extents))
    store.release(extents)
    await asyncio.sleep(25)  # For the checkpoint of those.
    saves_s = checkpoints_s = 0.0
    for _ in range(4):
        saves = [RANDOM.choice(files).edit(1) for _ in range(2500)]
        started = time.process_time()
        await closed_loop(store, iter(saves), 32)
        saved = time.process_time()
        await asyncio.sleep(9)  # An idle store makes one.
        saves_s, checkpoints_s = saves_s + saved - started, checkpoints_s + time.process_time() - saved
    for file in files:
        await file.check(store)
    return {"save": round(saves_s * 100), "checkpoint": round(checkpoints_s * 100)}


async def beside(store: Store, args: argparse.Namespace) -> Figures:
    """200 small saves a second, alone and then beside one server's part of a 150 MB/s upload of 2 GB."""
    (file,) = await uploaded(store, [2048])
    figures: Figures = {}

    async def small_saves(name: str) -> None:
        async def operation(due: float) -> None:
            await save(store, *file.edit(1))
            waits.append(time.monotonic() - due)

        waits: list[float] = []
        await open_loop(arrivals(RANDOM, time.monotonic(), [(200, 15)]), operation)
        figures[name] = summary(waits)

    await small_saves("alone")
    await asyncio.gather(small_saves("beside"), File(0, LARGE).upload(store, PART_CHUNKS * CHUNK_BYTES / 150e6))
    await file.check(store)
    return figures


def mixed_sizes(count: int) -> list[int]:
    return RANDOM.choices([4, 32, SMALL, 2048, 16384], [30, 25, 25, 18, 2], k=count)


def mixed_edit(files: Any, args: argparse.Namespace) -> Any:
    count = args.chunks or RANDOM.choices(list(EDIT_CHUNKS), list(EDIT_CHUNKS.values()))[0]
    return files.pick(RANDOM).edit(count)


async def steady(store: Store, args: argparse.Namespace) -> Figures:
    """An open loop over 500 files with skewed popularity. --pause leaves time to slow the disk after the upload."""
    files = popular(await uploaded(store, mixed_sizes(500)))
    await asyncio.sleep(args.pause)
    if args.grown:
        await closed_loop(store, (files.items[0].edit(4) for _ in range(20_000)), 32)
        os.sync()
    if args.cold:
        drop_cache(args.dir)
    waits, lags = [], []

    async def operation(due: float) -> None:
        lags.append(time.monotonic() - due)
        await save(store, *mixed_edit(files, args))
        waits.append(time.monotonic() - due)

    before, started, cpu_s, first_mb = (
        device_counts(args.dir),
        time.monotonic(),
        time.process_time(),
        folder_mb(args.dir),
    )
    await open_loop(arrivals(RANDOM, started, [(args.rate, args.seconds)]), operation)
    counts = [round((now - then) / len(waits), 3) for then, now in zip(before, device_counts(args.dir), strict=True)]
    figures = {
        "per_s": round(len(waits) / (time.monotonic() - started)),
        "cpu_us": round((time.process_time() - cpu_s) / len(waits) * 1e6),
        "save": summary(waits),
        "loop_lag": summary(lags),
        "per_save": dict(zip(("disk_reads", "disk_writes", "bytes_written"), counts, strict=True)),
        "folder_mb": [first_mb, folder_mb(args.dir)],
    }
    for file in files.items[:10]:
        await file.check(store)
    return figures


async def compacting(store: Store, args: argparse.Namespace) -> Figures:
    """Scattered edits of 24 cold files of 64 MiB, while the packs that they share with 96 deleted ones are emptied.

    Once they are stored it prints a line and waits for one, so that the disk can be slowed.
    """
    files = await uploaded(store, [16384] * 120)
    await store.close()
    store, edited, waits = Store.open(FolderDisk(args.dir)), files[::5], []
    drop_cache(args.dir)
    print(flush=True)
    sys.stdin.readline()
    first_mb = folder_mb(args.dir)
    for file in set(files) - set(edited):
        file.chunks = 0
        for _ in range(2):
            await save(store, *file.next_version([]))

    async def operation(due: float) -> None:
        await save(store, *RANDOM.choice(edited).edit(args.chunks or 2))
        waits.append(time.monotonic() - due)

    started = time.monotonic()
    await open_loop(arrivals(RANDOM, started, [(args.rate, args.seconds)]), operation)
    figures = {"per_s": round(len(waits) / (time.monotonic() - started)), "save": summary(waits)}
    figures["folder_mb"] = [first_mb, folder_mb(args.dir)]
    for file in edited:
        await file.check(store)
    await store.close()
    return figures


async def day(store: Store, args: argparse.Namespace) -> Figures:
    """Space after mixed edits to 500 files. One of 900 servers sees 2.9 million in a day at the peak rate."""
    files = popular(await uploaded(store, mixed_sizes(500)))
    peak_mb = 0.0
    for _ in range(args.edits // 5000):
        await closed_loop(store, (mixed_edit(files, args) for _ in range(5000)), 32)
        await asyncio.sleep(0)
        peak_mb = max(peak_mb, folder_mb(args.dir))
    await asyncio.sleep(30)
    for file in files.items:
        await file.check(store)
    records_mb = round(sum(file.chunks for file in files.items) * RECORD_BYTES / 1e6, 1)
    return {"records_mb": records_mb, "peak_mb": peak_mb, "at_rest_mb": folder_mb(args.dir)}


async def scattered(store: Store, args: argparse.Namespace) -> Figures:
    """Megabytes of records a second, for a 2 GB file: uploaded, and read before and after 100,000 small edits."""

    async def sweep() -> Figures:
        speeds = {}
        await asyncio.sleep(10)
        drop_cache(args.dir)
        for cache in "cold", "warm":
            started = time.monotonic()
            for first in range(0, LARGE, PART_CHUNKS):
                await file.read(store, first, min(PART_CHUNKS, LARGE - first))
            speeds[cache] = round(LARGE * RECORD_BYTES / 1e6 / (time.monotonic() - started))
        return speeds

    started = time.monotonic()
    (file,) = await uploaded(store, [LARGE])
    figures = {"upload": round(LARGE * RECORD_BYTES / 1e6 / (time.monotonic() - started)), "before": await sweep()}
    await closed_loop(store, (file.edit(1) for _ in range(100_000)), 32)
    await file.check(store)
    return figures | {"after": await sweep()}


async def full(store: Store, args: argparse.Namespace) -> Figures:
    """Start-up with many one-chunk shares, in a new process with a cold cache, after a clean stop."""
    in_order = sorted(range(args.shares), key=lambda number: storage_index(Unsigned(number).key))  # That is quicker.
    await closed_loop(store, (File(number, 1).edit(1) for number in in_order), 256)
    await store.close()
    drop_cache(args.dir)
    command = [sys.executable, __file__, "start", f"--dir={args.dir}"]
    child = subprocess.run([*command, f"--shares={args.shares}"], stdout=subprocess.PIPE, check=True)
    return {"folder_mb": folder_mb(args.dir)} | json.loads(child.stdout)


async def start(args: argparse.Namespace) -> Figures:
    """The second half of `full`."""

    def memory_mib() -> int:
        """The most so far."""
        return int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10

    before_mib, started, file = memory_mib(), time.monotonic(), File(0, 1)
    store = Store.open(FolderDisk(args.dir))
    file.state = await store.load(file.edit(1)[0])
    await file.read(store, 0, 1)
    figures = {"first_read_s": round(time.monotonic() - started, 3), "added_mib": memory_mib() - before_mib}

    async def writer(numbers: Any) -> None:
        for number in numbers:
            file = File(number, 1)
            file.state = await store.load(file.edit(1)[0])
            await save(store, *file.edit(1))

    started, numbers = time.monotonic(), iter(RANDOM.sample(range(args.shares), min(args.shares, 30_000)))
    await asyncio.gather(*(writer(numbers) for _ in range(32)))
    figures["cold_saves_per_s"] = round(min(args.shares, 30_000) / (time.monotonic() - started))
    figures["added_mib_after_saves"] = memory_mib() - before_mib
    await store.close()
    return figures


SCENARIOS = {one.__name__: one for one in (rate, paced, checkpoints, latency, beside, steady, day, scattered, full)}
ON_REQUEST = {"compacting": compacting}


async def run(args: argparse.Namespace) -> None:
    if args.scenarios == ["start"]:
        print(json.dumps(await start(args)))
        return
    parent = args.dir
    for name in args.scenarios or SCENARIOS:
        args.dir = Path(tempfile.mkdtemp(prefix="tenfold-store-", dir=parent))
        store = Store.open(FolderDisk(args.dir))
        try:
            print(json.dumps({name: await (SCENARIOS | ON_REQUEST)[name](store, args)}), flush=True)
        finally:
            await store.close()
            shutil.rmtree(args.dir)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"default: {' '.join(SCENARIOS)}")
    parser.add_argument("--dir", type=Path, help="where to put scratch data (up to 4 GB)")
    parser.add_argument("--rate", type=float, default=400, help="steady: saves a second")
    parser.add_argument("--seconds", type=float, default=60, help="steady: for how long")
    parser.add_argument("--pause", type=float, default=5, help="steady: seconds between the upload and the saves")
    parser.add_argument("--grown", action="store_true", help="steady: first bring the log to its full size")
    parser.add_argument("--cold", action="store_true", help="steady: empty the page cache first")
    parser.add_argument("--chunks", type=int, help="steady, day: the size of every edit; default mixed")
    parser.add_argument("--edits", type=int, default=300_000, help="day: how many")
    parser.add_argument("--shares", type=int, default=222_000, help="full: how many")
    gc.freeze()  # as a server does
    uvloop.run(run(parser.parse_args()))


if __name__ == "__main__":
    main()
