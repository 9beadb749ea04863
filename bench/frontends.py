#!/usr/bin/env python3
"""Each front end beside the async API, one operation at a time, on a small file and a large one. Prints a table.

Every answer is checked. A command's time includes starting Python.
"""

import argparse
import asyncio
import base64
import contextlib
import filecmp
import functools
import http.client
import os
import random
import re
import shutil
import socket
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


class Served:
    """A front end that is a process of its own, on a directory."""

    def __init__(self, grid, home, stack, *arguments):
        self.top = grid.path(grid.create(directory=True).cap)
        self.names = {}
        command = [Path(sys.executable).with_name("tenfold"), self.command, str(self.top.cap()), *arguments]
        process = stack.enter_context(subprocess.Popen([*command, "--home", home], stdout=subprocess.PIPE))
        stack.callback(process.terminate)
        if not process.stdout.readline():
            raise SystemExit(f"{self.name} did not start")

    async def upload(self, path):
        self.send(name := os.urandom(4).hex(), path)
        self.names[cap := str((self.top / name).cap())] = name
        return cap

    async def replace(self, cap, path):
        self.send(self.names[cap], path)


class Mount(Served):
    """Each write is synced. Reads start from an empty page cache, and drop what they put in it."""

    name = command = "mount"

    def __init__(self, grid, home, stack):
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        super().__init__(grid, home, stack, self.folder)

    def send(self, name, path):
        with open(path, "rb") as data, open(self.folder / name, "wb") as out:
            shutil.copyfileobj(data, out, PART)

    async def download(self, cap, path):
        with open(self.folder / self.names[cap], "rb") as data, open(path, "wb") as out:
            shutil.copyfileobj(data, out, PART)

    def forget(self, cap):
        with open(self.folder / self.names[cap], "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    @contextlib.asynccontextmanager
    async def opened(self, cap):
        self.forget(cap)
        with open(self.folder / self.names[cap], "r+b", buffering=0) as self.file:
            yield

    async def write(self, offset, data):
        os.pwrite(self.file.fileno(), data, offset)
        os.fsync(self.file.fileno())

    async def read(self, offset):
        os.posix_fadvise(self.file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return os.pread(self.file.fileno(), SMALL, offset)


class WebDav(Served):
    """The protocol cannot write part of a file."""

    name, command, write = "WebDAV", "webdav", None

    def __init__(self, grid, home, stack):
        with socket.create_server(("127.0.0.1", 0)) as free:
            self.port = free.getsockname()[1]
        super().__init__(grid, home, stack, "--listen", f"127.0.0.1:{self.port}")
        secret = base64.b64encode(b"bench:" + Path(home, "webdav-password").read_bytes().strip())
        self.headers = {"Authorization": b"Basic " + secret}

    def connection(self):
        return contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, blocksize=PART))

    def ask(self, connection, method, name, body=None, headers=None):
        connection.request(method, f"/{name}", body, self.headers | (headers or {}))
        if (response := connection.getresponse()).status >= 300:
            raise SystemExit(f"WebDAV answered {response.status}")
        return response

    def send(self, name, path):
        with open(path, "rb") as data, self.connection() as connection:
            self.ask(connection, "PUT", name, data, {"Content-Length": path.stat().st_size})

    async def download(self, cap, path):
        with self.connection() as connection, open(path, "wb") as out:
            shutil.copyfileobj(self.ask(connection, "GET", self.names[cap]), out, PART)

    @contextlib.asynccontextmanager
    async def opened(self, cap):
        with self.connection() as connection:
            self.get = functools.partial(self.ask, connection, "GET", self.names[cap], None)
            yield

    async def read(self, offset):
        return self.get({"Range": f"bytes={offset}-{offset + SMALL - 1}"}).read()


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
            for name in ("4 KiB write", "4 KiB read")[not front.write :]:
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
    if isinstance(front, Mount):
        front.forget(cap)
    with timed(times_s, "download"):
        await front.download(cap, copy := local.with_name("copy"))
    if not filecmp.cmp(local, copy, shallow=False):
        raise SystemExit(f"{front.name} downloaded wrong bytes")
    copy.unlink()
    return cap


def cell(times_s: list[float] | None) -> str:
    return f"{statistics.median(times_s) * 1e3:.2f} ({max(times_s) * 1e3:.0f})" if times_s else "-"


async def run(options: argparse.Namespace, home: str, local: Path, stack: contextlib.ExitStack) -> None:
    filesystem = fsspec.filesystem("tenfold", home=home)
    async with tenfold.connect(home) as grid:
        fronts = [Async(grid), Blocking(filesystem.grid), Fsspec(filesystem), CommandLine(home)]
        fronts += [served(filesystem.grid, home, stack) for served in (Mount, WebDav)]
        fronts = [front for front in fronts if re.search(options.only, front.name)]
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
                cells = [cell(times_s.get(name)) for times_s in results.values()]
                print(f"| {label}: {name} |", " | ".join(cells), "|", flush=True)
    filesystem.grid.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--sizes", default="1M,1G", help="file sizes, in whole MiB")
    parser.add_argument("--rounds", type=int, default=3, help="how often the front ends take turns")
    parser.add_argument("--seconds", type=float, default=1, help="of small writes, and of small reads, in each turn")
    parser.add_argument("--scratch", type=Path, help="where the grid and the local files go")
    parser.add_argument("--only", default=".", help="a pattern for the names of the front ends, such as async|mount")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        grid = stack.enter_context(localgrid.fresh_grid(10, options.scratch))
        folder = stack.enter_context(tempfile.TemporaryDirectory(dir=options.scratch))
        uvloop.run(run(options, grid.home, Path(folder, "file"), stack))


if __name__ == "__main__":
    main()
