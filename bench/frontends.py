#!/usr/bin/env python3
"""Each front end beside the async API, one operation at a time, on a small file and a large one. Prints a table.

Every front end names the file by its cap, and every answer is checked. A command's time includes starting Python.
"""

import argparse
import asyncio
import contextlib
import filecmp
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import fsspec
import localgrid
import uvloop
from saves import size

import tenfold

SMALL = 4096
PART = 1 << 20


class Async:
    """The other front ends have the same methods. Only this one's wait for anything."""

    name = "async API"

    def __init__(self, grid):
        self.grid = grid

    async def upload(self, path):
        with open(path, "rb") as data:
            return str((await self.grid.create(data)).cap)

    async def replace(self, cap, path):
        with open(path, "rb") as data:
            await (await self.grid.open(cap)).replace(data)

    async def download(self, cap, path):
        with open(path, "wb") as out:
            async for part in (await self.grid.open(cap)).stream():
                out.write(part)

    @contextlib.asynccontextmanager
    async def opened(self, cap):
        self.file = await self.grid.open(cap)
        yield

    async def write(self, offset, data):
        await self.file.write(offset, data)

    async def read(self, offset):
        return await self.file.read(offset, SMALL)


class Blocking:
    name = "blocking API"

    def __init__(self, grid):
        self.grid = grid

    async def upload(self, path):
        with open(path, "rb") as data:
            return str(self.grid.create(data).cap)

    async def replace(self, cap, path):
        with open(path, "rb") as data:
            self.grid.open(cap).replace(data)

    async def download(self, cap, path):
        with open(path, "wb") as out:
            out.writelines(self.grid.open(cap).stream())

    @contextlib.asynccontextmanager
    async def opened(self, cap):
        self.file = self.grid.open(cap)
        yield

    async def write(self, offset, data):
        self.file.write(offset, data)

    async def read(self, offset):
        return self.file.read(offset, SMALL)


class Fsspec:
    """Through file objects, as pandas would."""

    name = "fsspec"

    def __init__(self, filesystem):
        self.filesystem = filesystem
        self.top = filesystem.grid.create(directory=True).cap

    async def upload(self, path):
        await self.replace(place := f"{self.top}/{os.urandom(4).hex()}", path)
        return str(self.filesystem.grid.path(place).cap())

    async def replace(self, cap, path):
        with open(path, "rb") as data, self.filesystem.open(cap, "wb") as out:
            shutil.copyfileobj(data, out, PART)

    async def download(self, cap, path):
        with self.filesystem.open(cap) as data, open(path, "wb") as out:
            shutil.copyfileobj(data, out, PART)

    @contextlib.asynccontextmanager
    async def opened(self, cap):
        with self.filesystem.open(cap, "r+b") as self.file:
            yield

    async def write(self, offset, data):
        self.file.seek(offset)
        self.file.write(data)
        self.file.flush()

    async def read(self, offset):
        self.file.seek(offset)
        return self.file.read(SMALL)


class CommandLine:
    name = "command line"

    def __init__(self, home):
        self.home = home

    def run(self, *arguments, stdin=b""):
        command = [Path(sys.executable).with_name("tenfold"), *map(str, arguments), "--home", self.home]
        return subprocess.run(command, input=stdin, stdout=subprocess.PIPE, check=True).stdout

    async def upload(self, path):
        return self.run("put", path).decode().strip()

    async def replace(self, cap, path):
        self.run("put", path, cap)

    async def download(self, cap, path):
        self.run("get", cap, path)

    @contextlib.asynccontextmanager
    async def opened(self, cap):
        self.cap = cap
        yield

    async def write(self, offset, data):
        self.run("write", self.cap, "-", "--offset", offset, stdin=data)

    async def read(self, offset):
        return self.run("get", self.cap, "--offset", offset, "--length", SMALL)


@contextlib.contextmanager
def timed(times_s: dict[str, list[float]], name: str) -> Iterator[None]:
    started = time.perf_counter()
    yield
    times_s.setdefault(name, []).append(time.perf_counter() - started)


async def measure(front, local: Path, seconds: float, times_s: dict[str, list[float]]) -> str:
    """`local` is edited alongside, so that it always has what the grid should have."""
    places = local.stat().st_size - SMALL
    with timed(times_s, "upload"):
        cap = await front.upload(local)
    with open(local, "r+b", buffering=0) as model:
        async with front.opened(cap):
            for name in ("4 KiB write", "4 KiB read"):
                stop = time.monotonic() + seconds
                while time.monotonic() < stop:
                    offset, data = random.randrange(places), os.urandom(SMALL)
                    with timed(times_s, name):
                        answer = await (front.write(offset, data) if name.endswith("write") else front.read(offset))
                    if answer is None:
                        os.pwrite(model.fileno(), data, offset)
                    elif answer != os.pread(model.fileno(), SMALL, offset):
                        raise SystemExit(f"{front.name} read wrong bytes")
        os.pwrite(model.fileno(), os.urandom(SMALL), random.randrange(places))
    with timed(times_s, "whole file, 4 KiB changed"):
        await front.replace(cap, local)
    with timed(times_s, "download"):
        await front.download(cap, copy := local.with_name("copy"))
    if not filecmp.cmp(local, copy, shallow=False):
        raise SystemExit(f"{front.name} downloaded wrong bytes")
    copy.unlink()
    return cap


async def run(options: argparse.Namespace, home: str, local: Path) -> None:
    filesystem = fsspec.filesystem("tenfold", home=home)
    async with tenfold.connect(home) as grid:
        fronts = [Async(grid), Blocking(filesystem.grid), Fsspec(filesystem), CommandLine(home)]
        print("| Median ms (worst) |", " | ".join(front.name for front in fronts), "|\n|---|" + "---|" * len(fronts))
        for label in options.sizes.split(","):
            with open(local, "wb") as file:
                file.writelines(os.urandom(PART) for _ in range(size(label) // PART))
            results = {front: {} for front in fronts}
            for _ in range(options.rounds):
                for front, times_s in results.items():
                    await (await grid.open(await measure(front, local, options.seconds, times_s))).delete()
                    await asyncio.sleep(options.seconds)
            for name in results[fronts[0]]:
                cells = [f"{statistics.median(t[name]) * 1e3:.1f} ({max(t[name]) * 1e3:.0f})" for t in results.values()]
                print(f"| {label}: {name} |", " | ".join(cells), "|", flush=True)
    filesystem.grid.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--sizes", default="1M,1G", help="file sizes, in whole MiB")
    parser.add_argument("--rounds", type=int, default=3, help="how often the front ends take turns")
    parser.add_argument("--seconds", type=float, default=1, help="of small writes, and of small reads, in each turn")
    parser.add_argument("--scratch", type=Path, help="where the grid and the local files go")
    options = parser.parse_args()
    with localgrid.fresh_grid(10, options.scratch) as grid, tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        uvloop.run(run(options, grid.home, Path(folder, "file")))


if __name__ == "__main__":
    main()
