#!/usr/bin/env python3
"""Directories of several sizes, and whole trees through the command line. Prints medians, and the worst times."""

import argparse
import asyncio
import os
import random
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import localgrid
import uvloop
from saves import socket_bytes

import tenfold


async def report(label: str, operation, arguments) -> None:
    times_ms, before = [], socket_bytes()
    for argument in arguments:
        started = time.perf_counter()
        await operation(argument)
        times_ms.append((time.perf_counter() - started) * 1e3)
    sent, received = ((now - then) / len(times_ms) / 1e3 for now, then in zip(socket_bytes(), before, strict=True))
    print(f"{label}: {statistics.median(times_ms):.1f} ms ({max(times_ms):.0f}), {sent:.0f} kB up, {received:.0f} down")


async def one_directory(home: str, count: int) -> None:
    names = [os.urandom(10).hex() for _ in range(count)]
    async with tenfold.connect(home) as grid, tenfold.connect(home) as other:
        entry = tenfold.Entry.for_cap("", (await grid.create(b"x")).cap)

        async def fill(rows):
            for name in names:
                await rows.set(name, entry)

        directory = await grid.create(directory=True)
        await grid.directory(directory.cap).edit(fill)
        here, there = grid.path(directory.cap), other.path(directory.cap)
        elsewhere = grid.path((await grid.create(directory=True)).cap)
        await asyncio.sleep(1)
        await there.entry()
        fresh = [os.urandom(10).hex() for _ in range(100)]

        async def look_up_after_a_change(name):
            await (here / name).set_attributes(mode=random.randrange(0o777))
            await (there / name).entry()

        async def list_all(_):
            if [entry.name for entry in await there.entries()] != sorted(names):
                raise SystemExit("the listing is wrong")

        async def come_and_go(name):
            await (here / name).create(b"x")
            await (here / name).rename(elsewhere / name)

        await report(f"{count}: look up", lambda name: (there / name).entry(), random.choices(names, k=100))
        await report(f"{count}: change, then look up elsewhere", look_up_after_a_change, random.choices(names, k=100))
        await report(f"{count}: create a file, then move it out", come_and_go, fresh)
        await report(f"{count}: list", list_all, range(3))


def one_tree(home: str, files: int, scratch: Path) -> None:
    for number in range(files):
        (path := scratch / f"tree/{number % 5}/{number % 50}/{number}").parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(random.choice([100, 2000, 20_000])))
    top = localgrid.tenfold("mkdir", "--home", home)
    for label, *command in [
        ("cp -r up", "cp", "-r", scratch / "tree", top),
        ("cp -r up again", "cp", "-r", scratch / "tree", top),
        ("cp -r down", "cp", "-r", f"{top}/tree", scratch / "back"),
        ("ls -lr", "ls", "-lr", top),
        ("check -r", "check", "-r", top),
        ("rm -r", "rm", "-r", f"{top}/tree"),
    ]:
        started = time.perf_counter()
        localgrid.tenfold(*command, "--home", home)
        print(f"{files} files, {label}: {time.perf_counter() - started:.2f} s")
    subprocess.run(["diff", "-rq", scratch / "tree", scratch / "back"], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--entries", type=int, nargs="*", default=[10, 100_000], help="sizes of directories")
    parser.add_argument("--files", type=int, default=1000, help="small files in the tree")
    parser.add_argument("--scratch", type=Path, help="where the grid and the local files go")
    options = parser.parse_args()
    with localgrid.fresh_grid(10, options.scratch) as grid, tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        for count in options.entries:
            uvloop.run(one_directory(grid.home, count))
        one_tree(grid.home, options.files, Path(folder))


if __name__ == "__main__":
    main()
