#!/usr/bin/env python3
"""A store with very many small files, whose rows each have a header, a claim and a notice. Prints a line of JSON.

`make` fills a folder. `open` measures a start and then some work, in a process of its own so that its memory shows.
With `--kill` it then saves as much as in a minute at the peak, and ends so that the next start must replay that.
`make --bare` gives the files only a header, so that millions fit on a small disk.
"""

import argparse
import asyncio
import gc
import json
import os
import random
import time
from collections.abc import Awaitable
from pathlib import Path
from typing import Any

import uvloop
from msgspec.structs import replace
from store import File, Unsigned, closed_loop, drop_cache, save

from tenfold.format.crypto import storage_index
from tenfold.format.statements import Claim, Notice
from tenfold.protocol.file.state import FileState
from tenfold.protocol.wire.compare_messages import Range
from tenfold.store.disk import FolderDisk
from tenfold.store.store import Delta, Store

SAVES = 20_000
PEAK_MINUTE_SAVES = 2000


def memory_mib(kind: str) -> int:
    return int(Path("/proc/self/status").read_text().partition(kind + ":")[2].split()[0]) >> 10


def new_file(number: int) -> tuple[bytes, FileState, Delta]:
    file = File(number, 1)
    index, state, delta = file.edit(1)
    version = state.copies[0].header.version
    notice, claim = Notice.sign(file.signer, version), Claim.sign(file.signer, 1, bytes(8))
    return index, replace(state, notice=notice, claim=claim, high=version), delta


def bare_file(number: int) -> tuple[bytes, FileState, Delta]:
    return File(number, 0).next_version([])


async def edit(store: Store, numbers: list[int]) -> None:
    async def writer(own: list[int]) -> None:
        for number in own:
            file = File(number, 1)
            file.state = await store.load(storage_index(Unsigned(number).key))
            if not file.state.head:
                raise SystemExit("the store has lost a file")
            await save(store, *file.edit(1))
        await file.check(store)

    await asyncio.gather(*(writer([number for number in numbers if number % 32 == at]) for at in range(32)))


async def compare(store: Store, files: int) -> None:
    bits = (files // 1024).bit_length()
    for prefix in range(1 << bits):
        await store.digests().of(Range(bits, prefix))


async def cpu_s(work: Awaitable[None]) -> float:
    began = time.process_time()
    await work
    return time.process_time() - began


async def make(folder: Path, files: int, bare: bool) -> None:
    store = Store.open(FolderDisk(folder))
    await closed_loop(store, map(bare_file if bare else new_file, range(files)), 256)
    await store.close()


async def measure(folder: Path, files: int, kill: bool) -> None:
    drop_cache(folder)
    figures: dict[str, Any] = {"files": files, "before_mib": memory_mib("VmRSS")}
    began, cpu_began = time.monotonic(), time.process_time()
    store = Store.open(FolderDisk(folder))
    figures |= {"open_s": round(time.monotonic() - began, 2), "open_cpu_s": round(time.process_time() - cpu_began, 2)}
    figures |= {"open_mib": memory_mib("VmRSS"), "opening_mib": memory_mib("VmHWM")}
    gc.freeze()
    figures["compare_cpu_s"] = round(await cpu_s(compare(store, files)), 2)
    first = random.getrandbits(60)
    work = {
        "new_file_us": closed_loop(store, map(new_file, range(first, first + SAVES)), 32),
        "warm_edit_us": edit(store, random.choices(range(256), k=SAVES)),
        "cold_edit_us": edit(store, random.sample(range(files), SAVES)),
    }
    figures |= {name: round(await cpu_s(one) / SAVES * 1e6) for name, one in work.items()}
    catalog_bytes = sum(path.stat().st_size for path in folder.glob("catalog-*"))
    print(json.dumps(figures | {"most_mib": memory_mib("VmHWM"), "catalog_mb": catalog_bytes // 10**6}), flush=True)
    if kill:
        await asyncio.sleep(10)
        await edit(store, random.sample(range(files), PEAK_MINUTE_SAVES))
        os._exit(0)
    await store.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["make", "open"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--files", type=int, default=222_000)
    parser.add_argument("--kill", action="store_true")
    parser.add_argument("--bare", action="store_true")
    given = parser.parse_args()
    step, flag = (make, given.bare) if given.step == "make" else (measure, given.kill)
    uvloop.run(step(given.folder, given.files, flag))
