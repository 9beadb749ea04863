"""A server's processor time in several builds at once, to tell what one change gains on a machine that is busy.

The servers of one grid are restarted from the given source folders, in turn, and so all builds get the same requests
at the same moments. Each folder needs its native modules built. Name the oldest first: it makes the grid.

There is no saturated load: on a shared core the slower build gets larger batches, which hides its slowness.
"""

import argparse
import asyncio
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import bare
from bare import CHUNK
from compare import load

import tenfold
from tenfold.grid import processes
from tenfold.grid.layout import Layout
from tenfold.protocol.wire.group_messages import Seen
from tenfold.protocol.wire.messages import Look, Report

CHUNKS, FILES, RATE = 4096, 16, 33
SERVE = (
    "import sys, pathlib, tenfold.server.run as r; r.run_server(pathlib.Path(sys.argv[1]), lambda: print(flush=True))"
)


def python(source, *arguments, **options):
    return subprocess.Popen([sys.executable, *map(str, arguments)], env=os.environ | {"PYTHONPATH": source}, **options)


def used_us(pids):
    return [time.clock_gettime_ns(~pid << 3 | 2) / 1e3 for pid in pids]


async def measure(layout, pids, options):
    places = random.sample(range(CHUNKS), bare.PLACES)
    async with tenfold.connect(layout["home"]) as grid:
        files = [await grid.create(os.urandom(CHUNK * CHUNKS)) for _ in range(FILES)]
        links = [grid.peers.link(bytes.fromhex(server["id"])) for server in layout["servers"]]

        async def save(number):
            await files[number].write(random.choice(places) * CHUNK, random.randbytes(CHUNK))

        async def read(number):
            """A device asks four of ten for the chunk, and mostly the same four. Here all take equal turns."""
            look = Look(0, files[number].cap.index, random.randrange(CHUNKS), int(random.random() < 0.4))
            for reply in await asyncio.gather(*(link.ask(look, 10) for link in links)):
                bare.require(isinstance(reply, Report) and bool(reply.data) == bool(look.count), "a read failed")

        async def poll(number):
            request = grid.peers.groups.known(files[number].cap.index).request()
            replies = await asyncio.gather(*(link.ask(request, 10) for link in links))
            bare.require(all(isinstance(reply, Seen) for reply in replies), "a poll failed")

        await load(save, FILES, 4 * FILES * bare.PLACES, 0)
        await asyncio.sleep(options.settle)
        for row, operate in ("save", save), ("read", read), ("poll", poll):
            await load(operate, FILES, 2 * RATE, RATE)
            before, count = used_us(pids), round(options.seconds * RATE)
            await load(operate, FILES, count, RATE)
            each = [(now - then) / count for now, then in zip(used_us(pids), before, strict=True)]
            builds = len(options.sources)
            print(f"{row:6}", *(f"{statistics.mean(each[at::builds]):7.0f}" for at in range(builds)), "µs", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="+", help="up to ten `src` folders")
    parser.add_argument("--seconds", type=float, default=10, help="of each load")
    parser.add_argument("--settle", type=float, default=5)
    options, servers = parser.parse_args(), []
    with tempfile.TemporaryDirectory(prefix="side-") as scratch:
        grid, quiet = Path(scratch, "grid"), subprocess.DEVNULL
        command = options.sources[0], "-m", "tenfold", "grid"
        try:
            bare.require(not python(*command, "up", "--dir", grid, "--servers", 10, stdout=quiet).wait(), "no grid")
            layout = json.loads((grid / "grid.json").read_text())
            for at in range(bare.SERVERS):
                processes.stop([folder := Layout(grid).server(at)])
                source = options.sources[at % len(options.sources)]
                servers.append(python(source, "-c", SERVE, folder, stdout=subprocess.PIPE, stderr=quiet))
                servers[-1].stdout.readline()
                os.sched_setscheduler(servers[-1].pid, os.SCHED_BATCH, os.sched_param(0))
            asyncio.run(measure(layout, [server.pid for server in servers], options))
        finally:
            for server in servers:
                server.terminate()
                server.wait()
            python(*command, "down", "--dir", grid, stdout=quiet).wait()


if __name__ == "__main__":
    main()
