#!/usr/bin/env python3
"""What the size of a chunk decides: bytes and waits for each size of edit and read, storage, and bulk speed.

Operations run one at a time, at random unaligned offsets, on ten local servers. The member's link is imitated inside
the client: all frames share one uplink and one downlink, and each is delayed by half the round trip. Bytes are those
of the frames, without TLS and TCP. Everything read is checked. Prints JSON.
"""

import argparse
import asyncio
import json
import os
import random
import statistics
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import localgrid

import tenfold
from tenfold.client.api.grid import Grid
from tenfold.config.device import load_device
from tenfold.net.channel import Channel, Receiver
from tenfold.net.host import Host
from tenfold.peers.peers import Peers
from tenfold.protocol.membership.roster import ServerEntry

FILE_BYTES = 256 << 20
EDITS = {100: 30, 4096: 30, 32 << 10: 20, 128 << 10: 10, 1 << 20: 5}
"""How often each length is tried."""
SMALL_FILES, SMALL_BYTES = 500, 2000
ONE_WAY_S, UP_BYTES_S, DOWN_BYTES_S = 0.02, 20e6 / 8, 100e6 / 8


class Direction:
    """A queue that passes bytes at a fixed rate, in order, after a delay."""

    def __init__(self, bytes_s: float) -> None:
        self.bytes_s, self.passed, self.free_at = bytes_s, 0, 0.0
        self._queue: deque[Callable[[], None]] = deque()

    def carry(self, deliver: Callable[[int, bytes], None], number: int, body: bytes) -> None:
        loop = asyncio.get_running_loop()
        self.passed += len(body)
        self.free_at = max(self.free_at, loop.time()) + len(body) / self.bytes_s
        self._queue.append(partial(deliver, number, body))
        loop.call_at(self.free_at + ONE_WAY_S, lambda: self._queue.popleft()())


class Through:
    """A channel or a receiver, one of whose methods goes through a queue."""

    def __init__(self, inner: object, method: str, direction: Direction) -> None:
        self._inner = inner
        setattr(self, method, partial(direction.carry, getattr(inner, method)))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._inner, name)


class HomeLink(Host):
    def __init__(self) -> None:
        super().__init__()
        self.up, self.down = Direction(UP_BYTES_S), Direction(DOWN_BYTES_S)

    def dial(self, server: ServerEntry, receiver: Receiver) -> Channel:
        return Through(super().dial(server, Through(receiver, "on_frame", self.down)), "send", self.up)

    async def measure(self, operation: Callable[[], Any], count: int) -> dict[str, float]:
        up, down, waits = self.up.passed, self.down.passed, []
        for _ in range(count):
            started = time.monotonic()
            await operation()
            waits.append(time.monotonic() - started)
            while (busy_s := max(self.up.free_at, self.down.free_at) + 2.5 * ONE_WAY_S - time.monotonic()) > 0:
                await asyncio.sleep(busy_s)
        return {
            "sent_kb": round((self.up.passed - up) / count / 1000, 1),
            "received_kb": round((self.down.passed - down) / count / 1000, 1),
            "median_ms": round(1000 * statistics.median(waits)),
        }


def stored_bytes(grid: localgrid.LocalGrid) -> int:
    """What the servers keep, without their logs, once a clean stop has emptied those."""
    grid.command("down")
    total = sum(path.stat().st_size for server in grid.servers for path in Path(server["dir"]).glob("pack-*"))
    grid.command("up", "--servers", 10)
    return total


async def create_small_files(home: str) -> None:
    async with tenfold.connect(home) as grid:
        for _ in range(SMALL_FILES):
            await grid.create(os.urandom(SMALL_BYTES))


async def bulk(home: str, content: bytes, report: dict[str, Any]) -> str:
    async with tenfold.connect(home) as grid:
        started, cpu_s = time.monotonic(), time.process_time()
        file = await grid.create(content)
        report["up_mb_s"] = round(len(content) / 1e6 / (time.monotonic() - started))
        report["up_client_cpu_s"] = round(time.process_time() - cpu_s, 2)
        await asyncio.sleep(3)  # The last three servers finish.
        started, cpu_s, at = time.monotonic(), time.process_time(), 0
        async for part in file.stream():
            assert content.startswith(part, at)
            at += len(part)
        assert at == len(content)
        report["down_mb_s"] = round(at / 1e6 / (time.monotonic() - started))
        report["down_client_cpu_s"] = round(time.process_time() - cpu_s, 2)
    return str(file.cap)


async def on_a_home_link(home: str, cap: str, content: bytearray, report: dict[str, Any]) -> None:
    device, link, rng = load_device(home), HomeLink(), random.Random(1)
    grid = Grid(Peers(link, device.identity, device.roster, device.roster_raw))
    file, ledger, appended = await grid.open(cap), await grid.create(), bytearray()

    async def write(length: int) -> None:
        offset, data = rng.randrange(len(content) - length), os.urandom(length)
        content[offset : offset + length] = data
        await file.write(offset, data)

    async def read(length: int) -> None:
        offset = rng.randrange(len(content) - length)
        assert await file.read(offset, length) == content[offset : offset + length]

    async def append(length: int) -> None:
        appended.extend(data := os.urandom(length))
        await ledger.append(data)

    await link.measure(partial(write, 1), 1)
    for length, count in EDITS.items():
        report[f"write_{length}"] = await link.measure(partial(write, length), count)
        report[f"read_{length}"] = await link.measure(partial(read, length), count)
    report["append_200"] = await link.measure(partial(append, 200), 30)
    await grid.close()
    async with tenfold.connect(home) as checker:
        assert await (await checker.open(cap)).read() == content
        assert await (await checker.open(ledger.cap)).read() == appended


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scratch", type=Path, help="where the grid goes")
    report: dict[str, Any] = {}
    content = os.urandom(FILE_BYTES)
    with localgrid.fresh_grid(10, parser.parse_args().scratch) as grid:
        asyncio.run(create_small_files(grid.home))
        small = stored_bytes(grid)
        report["small_file_stored_kb"] = round(small / SMALL_FILES / 1000, 1)
        cap = asyncio.run(bulk(grid.home, content, report))
        report["stored_per_byte"] = round((stored_bytes(grid) - small) / FILE_BYTES, 3)
        asyncio.run(on_a_home_link(grid.home, cap, bytearray(content), report))
    print(json.dumps(report))


if __name__ == "__main__":
    main()
