"""A device's processor time and median wait for a small save, 33 a second, through each interface that users call.

It measures the Tenfold that is installed for the interpreter that runs it. The mount's row counts the mount's process.
"""

import argparse
import asyncio
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import fsspec
from compare import command

import tenfold

SMALL, LARGE, PLACES, GAP_S = 16 << 20, 2 * 10**9, 16, 1 / 33


class Load:
    """Edits at a few places, which the device therefore knows, and what the file must then have there."""

    def __init__(self, name, count, size=SMALL, length=100, pid=0):
        self.name, self.count, self.length, self.clock = name, count, length, ~pid << 3 | 2
        self.places = [chunk * 4096 for chunk in random.sample(range(size // 4096), PLACES)]
        self.written, self.waits, self.began = {}, [], 0.0

    def __iter__(self):
        """The caller makes each edit, calls `done`, and sleeps."""
        for turn in range(-2 * PLACES, self.count):
            if not turn:
                start_ns, self.waits = time.clock_gettime_ns(self.clock), []
            place, data = self.places[turn % PLACES], random.randbytes(self.length)
            self.written[place], self.began = data, time.perf_counter()
            yield place, data
        cpu_us = (time.clock_gettime_ns(self.clock) - start_ns) / 1e3 / self.count
        print(f"{self.name:24}{cpu_us:8.0f}{statistics.median(self.waits) * 1e3:8.2f}", flush=True)

    def done(self):
        self.waits.append(time.perf_counter() - self.began)
        return GAP_S

    def check(self, file):
        assert all(file.read(place, len(data)) == data for place, data in self.written.items()), self.name


async def awaited(home, cap, load, appends):
    async with tenfold.connect(home) as grid:
        file = await grid.open(cap)
        for place, data in load:
            stat = await (file.append(data) if appends else file.write(place, data))
            await asyncio.sleep(load.done())
        if appends:
            load.written = {stat.size - len(data): data}


def through_stream(stream, load, sync):
    for place, data in load:
        stream.seek(place)
        stream.write(data)
        sync()
        time.sleep(load.done())


def measure(new_home, count, scratch):
    def device():
        return shutil.copytree(new_home, tempfile.mkdtemp(dir=scratch), dirs_exist_ok=True)

    with tenfold.connect_blocking(device()) as grid:
        grid.aliases.create("bench")
        folder = grid.path("bench:")
        (folder / "file").create(os.urandom(SMALL))
        small, large = (folder / "file").open(), grid.create(b"")
        large.truncate(LARGE)
        for load, file in (
            (Load("await, 4 KiB", count, length=4096), small),
            (Load("await", count), small),
            (Load("await, 2 GB", count, LARGE), large),
            (Load("await, append", count), small),
        ):
            asyncio.run(awaited(device(), str(file.cap), load, "append" in load.name))
            load.check(file)

        with tenfold.connect_blocking(device()) as other:
            file = other.open(str(small.cap))
            for place, data in (load := Load("blocking", count)):
                file.write(place, data)
                time.sleep(load.done())
        load.check(small)

        with fsspec.filesystem("tenfold", home=device()).open(f"{folder.cap()}/file", "r+b") as stream:
            through_stream(stream, load := Load("fsspec", count), stream.flush)
        load.check(small)

        (point := Path(scratch, "mount")).mkdir()
        arguments = sys.executable, "-m", "tenfold", "mount", str(folder.cap()), point
        with subprocess.Popen(
            arguments, env=os.environ | {"TENFOLD_HOME": device()}, stdout=subprocess.DEVNULL
        ) as mount:
            try:
                while not point.is_mount() and mount.poll() is None:
                    time.sleep(0.05)
                with (point / "file").open("r+b", buffering=0) as stream:
                    through_stream(stream, load := Load("mount", count, pid=mount.pid), lambda: os.fsync(stream))
            finally:
                mount.terminate()
        load.check(small)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=150)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="interfaces-") as scratch:
        command("grid", "up", "--dir", grid := Path(scratch, "grid"), "--servers", 10)
        try:
            print(f"{'100 bytes, unless said':24}{'µs':>8}{'ms':>8}")
            measure(json.loads((grid / "grid.json").read_text())["home"], options.count, scratch)
        finally:
            command("grid", "down", "--dir", grid)


if __name__ == "__main__":
    main()
