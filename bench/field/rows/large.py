"""Saves of one segment and more, one at a time, each followed at once by a small one. Run it with --servers 10.

The limit is the time that seven shares take on the household's line, and the seventh holder's round trip.
"""

import asyncio
import dataclasses
import json
import os
import statistics
import subprocess
import sys
import time

import tenfold
from bench.field.site import HOUSEHOLD, field
from tenfold.format.chunks import RECORD_BYTES, chunk_count

FILE_BYTES = 8 << 20


def add_options(parser):
    parser.add_argument("--mbit", type=float, default=20, help="the household's uplink")
    parser.add_argument("--kib", type=int, nargs="+", default=[64, 128, 400, 1024, 4096])
    parser.add_argument("--count", type=int, default=7, help="of each size, with streams open and without")


def measure(options):
    with field(options, 1, dataclasses.replace(HOUSEHOLD, up_mbit=options.mbit)) as made:
        made.found_cooperative()
        (home,), pipes = made.households, {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        device = made.start_module(home, __name__, made.home(home), options.count, *options.kib, **pipes)
        device.stdout.readline()
        made.slow(True)
        trip_ms = 2 * (HOUSEHOLD.one_way_ms + sorted(line.one_way_ms for line in made.lines[: options.servers])[6])
        found = json.loads(device.communicate("\n")[0])
    for kib in options.kib:
        limit_ms = 7 * chunk_count(kib << 10) * RECORD_BYTES / options.mbit / 125 + trip_ms
        found[f"{kib} KiB"] = {"limit_ms": round(limit_ms)} | {
            name: [round(1e3 * figure(waits)) for figure in (statistics.median, max)]
            for name, waits in found[f"{kib} KiB"].items()
        }
    return found


async def device(home, count, sizes):
    async def timed(file, at, length):
        content[at : at + length], began = os.urandom(length), time.monotonic()
        await file.write(at, bytes(content[at : at + length]))
        return time.monotonic() - began

    content, found = bytearray(os.urandom(FILE_BYTES)), {}
    async with tenfold.connect(home) as grid:
        cap = (await grid.create(bytes(content))).cap
    print(flush=True)
    sys.stdin.readline()
    for kib in sizes:
        waits = found[f"{kib} KiB"] = {"first": [], "second": [], "small after it": []}
        for _ in range(count):
            async with tenfold.connect(home) as grid:
                file = await grid.open(cap)
                for _ in range(3):
                    await timed(file, 0, 4096)
                for name in "first", "second":
                    waits[name].append(await timed(file, 1 << 20, kib << 10))
                    waits["small after it"].append(await timed(file, 1 << 20, 4096))
                    await asyncio.sleep(0.3 + waits[name][-1] / 2)
    async with tenfold.connect(home) as grid:
        assert await (await grid.open(cap)).read() == content
    print(json.dumps(found))


if __name__ == "__main__":
    asyncio.run(device(sys.argv[1], int(sys.argv[2]), list(map(int, sys.argv[3:]))))
