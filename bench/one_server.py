#!/usr/bin/env python3
"""How many separately signed, durable partial writes one server takes on one core. Prints JSON.

A real client edits a file on nine servers while the tenth is paused, and what it would have sent the tenth is kept.
Then the nine are paused, and the tenth gets all of it. Every write must be acknowledged.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import signal
import time
from pathlib import Path

import localgrid
from figures import summary
from pacing import arrivals, open_loop
from saves import size, upload

import tenfold
from tenfold.net.channel import Request
from tenfold.net.link import Link
from tenfold.protocol.wire import messages

IN_FLIGHT = 64


async def create(home: str, files: int, file_bytes: int) -> list[str]:
    async with tenfold.connect(home) as grid:
        return [str((await grid.create(os.urandom(file_bytes))).cap) for _ in range(files)]


async def record(home: str, caps: list[str], key: bytes, options: argparse.Namespace, file_bytes: int) -> list[bytes]:
    writes = []

    def keep(request, on_reply, **_):
        body = request if isinstance(request, bytes) else messages.encode(request)
        if isinstance(messages.decode_request(body), messages.Write):
            writes.append(body)
        asyncio.get_running_loop().call_soon(on_reply, None)
        return Request(body, 1, on_reply=on_reply)

    async with tenfold.connect(home) as grid:
        grid.peers.link(key).send = keep
        files = [await grid.open(cap) for cap in caps]
        for file in itertools.islice(itertools.cycle(files), options.writes):
            await file.write(random.randrange(file_bytes // options.edit) * options.edit, os.urandom(options.edit))
    return writes


async def acknowledged(link: Link, write: bytes) -> None:
    reply = await link.ask(write, 60, about=b"in order")
    if not (isinstance(reply, messages.Stored) and reply.acknowledged):
        raise SystemExit(f"a write was not acknowledged: {reply}")


async def replay(home: str, key: bytes, pid: int, writes: list[bytes], rate: float) -> dict[str, object]:
    waits = []
    left = iter(writes)

    async def flat_out() -> None:
        for write in left:
            await acknowledged(link, write)

    async def paced(due: float) -> None:
        if write := next(left, None):
            await acknowledged(link, write)
            waits.append(time.monotonic() - due)

    async with tenfold.connect(home) as grid:
        link = grid.peers.link(key)
        await acknowledged(link, next(left))
        started, cpu_s = time.monotonic(), localgrid.cpu_s(pid)
        if rate:
            await open_loop(arrivals(random.Random(), started, [(rate, len(writes) / rate)]), paced)
        else:
            await asyncio.gather(*(flat_out() for _ in range(IN_FLIGHT)))
        count = len(waits) or len(writes) - 1
        report = {
            "writes_s": round(count / (time.monotonic() - started)),
            "cpu_us": round((localgrid.cpu_s(pid) - cpu_s) / count * 1e6),
        }
    return report | ({"all": summary(waits), "last_tenth": summary(waits[-count // 10 :])} if rate else {})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", default="2G", help="of the file")
    parser.add_argument("--files", type=int, default=1, help="edited in turn; over 4,096, each is cold when written")
    parser.add_argument("--edit", type=size, default="4K")
    parser.add_argument("--writes", type=int, default=10_000)
    parser.add_argument("--rate", type=float, default=0, help="an open loop at this rate, in place of flat out")
    parser.add_argument("--scratch", type=Path, help="where the grid and the file go")
    options = parser.parse_args()
    with localgrid.fresh_grid(10, options.scratch) as grid:
        caps = asyncio.run(create(grid.home, options.files - 1, size(options.size)))
        caps.append(upload(options.size, grid.home, options.scratch).cap)
        localgrid.tenfold("repair", caps[-1], "--home", grid.home)
        key, pid = bytes.fromhex(grid.servers[0]["id"]), grid.servers[0]["pid"]
        grid.signal([0], signal.SIGSTOP)
        writes = asyncio.run(record(grid.home, caps, key, options, size(options.size)))
        grid.signal(range(1, 10), signal.SIGSTOP)
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), {max(os.sched_getaffinity(0))})
        os.sync()
        grid.signal([0], signal.SIGCONT)
        print(json.dumps(asyncio.run(replay(grid.home, key, pid, writes, options.rate))))


if __name__ == "__main__":
    main()
