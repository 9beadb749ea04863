#!/usr/bin/env python3
"""Whole saves on a running grid whose servers have slow disks. Prints JSON. journal/server-path.md shows a run.

`make` creates the files. `watch` runs beside each server, and counts its disk's operations. `save` is an open loop,
timed from each save's scheduled start, after which a sample of the changed places is read back and checked.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import time
from collections import defaultdict
from pathlib import Path

import uvloop
from contents import Contents, Write
from figures import summary
from pacing import arrivals, open_loop
from saves import size
from store import device_counts, folder_mb

import tenfold

AT_ONCE = 4
CHECKED = 20


async def make(options: argparse.Namespace) -> dict[str, object]:
    async def maker() -> None:
        for _ in left:
            caps.append(f"{(await grid.create(os.urandom(options.size))).cap} {options.size}\n")

    caps, left = [], iter(range(options.files))
    async with tenfold.connect(options.home) as grid:
        await asyncio.gather(*(maker() for _ in range(AT_ONCE)))
    options.caps.write_text("".join(caps))
    return {"files": len(caps)}


async def save(options: argparse.Namespace) -> dict[str, object]:
    contents = {cap: Contents(int(length)) for cap, length in map(str.split, options.caps.read_text().splitlines())}
    files, waits, saved = {}, defaultdict(list), []

    async def operation(due: float) -> None:
        cap = caps[len(waits["start_lag"]) % len(caps)]
        waits["start_lag"].append(time.monotonic() - due)
        offset = random.randrange(0, contents[cap].size - options.edit + 1, options.edit if options.aligned else 1)
        write = Write(offset, options.edit, time.monotonic())
        contents[cap].add(write)
        with contextlib.suppress(tenfold.TenfoldError):
            await (files.get(cap) or await grid.open(cap)).write(offset, write.data())
            write.saved = time.monotonic()
            saved.append((cap, write))
        waits["save"].append(write.saved - due)
        if due > started + 0.9 * options.seconds:
            waits["last_tenth"].append(write.saved - due)

    async with tenfold.connect(options.home) as grid:
        caps = random.sample(list(contents), len(contents))
        for cap in caps[: 1 if options.unopened else None]:
            file = files[cap] = await grid.open(cap)
            await file.write(0, await file.read(0, 1))
        await asyncio.sleep(max(0, options.at - time.time()))
        started = time.monotonic()
        await open_loop(arrivals(random.Random(), started, [(options.rate, options.seconds)]), operation)
        saves_s = round(len(saved) / (time.monotonic() - started), 1)
        for cap, write in random.sample(saved, min(CHECKED, len(saved))):
            now, answer = time.monotonic(), await (await grid.open(cap)).read(write.offset, write.length)
            contents[cap].check(write.offset, write.length, answer, now, now)
    return {"saves_s": saves_s} | {name: summary(some) for name, some in waits.items()}


async def watch(options: argparse.Namespace) -> dict[str, object]:
    folder, packs, peak_mb = options.data, set(), 0.0
    await asyncio.sleep(max(0, options.at - time.time()))
    before, stop = device_counts(folder), time.monotonic() + options.seconds
    while time.monotonic() < stop:
        packs.update(folder.glob("pack-*"))
        with contextlib.suppress(FileNotFoundError):
            peak_mb = max(peak_mb, folder_mb(folder))
            for path in folder.iterdir() if options.cold else ():
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        await asyncio.sleep(options.cold or 1)
    rates = [round((now - then) / options.seconds, 1) for then, now in zip(before, device_counts(folder), strict=True)]
    figures = dict(zip(("reads_s", "writes_s", "written_bytes_s"), rates, strict=True))
    return figures | {"packs_removed": len(packs - set(folder.glob("pack-*"))), "peak_mb": peak_mb}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = {command.__name__: command for command in (make, save, watch)}
    add = parser.add_argument
    add("command", choices=commands)
    add("--home", help="make, save: a device folder")
    add("--caps", type=Path, help="make, save: the list of files")
    add("--files", type=int, default=100, help="make: how many")
    add("--size", type=size, default="8M", help="make: of each")
    add("--rate", type=float, default=10, help="save: saves a second, to each file in turn")
    add("--edit", type=size, default="4K", help="save: bytes in each")
    add("--aligned", action="store_true", help="save: offsets are multiples of the edit, so no record is fetched")
    add("--unopened", action="store_true", help="save: each save opens its file first")
    add("--data", type=Path, help="watch: a server's data folder")
    add("--cold", type=float, default=0, metavar="S", help="watch: drop it from the page cache this often")
    add("--at", type=float, default=0, help="save, watch: when to start, in seconds since 1970")
    add("--seconds", type=float, default=30, help="save, watch: for how long")
    options = parser.parse_args()
    print(json.dumps(uvloop.run(commands[options.command](options))))


if __name__ == "__main__":
    main()
