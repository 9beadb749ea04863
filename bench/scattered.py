#!/usr/bin/env python3
"""Scattered 4 KiB edits of a large file whose saves need its stand-ins. Prints a line of JSON for each stage.

Four of the ten holders are killed, and the stand-ins can copy only slowly. Each stage edits new places. Halfway, the
stand-ins restart in turn, and so miss some edits. At the end they get their lines back, and the file is read from them.
"""

import argparse
import asyncio
import json
import os
import random
import signal
import time
from pathlib import Path

from localgrid import LocalGrid, cpu_s, fresh_grid, memory_mib
from localgrid import tenfold as command

import tenfold
from tenfold.base.waiting import together
from tenfold.config.units import parse_size

CHUNK_BYTES = 4096
STAGES = 10


def restart(grid: LocalGrid, indexes: list[int], bandwidth: str) -> None:
    for index in indexes:
        folder = grid.folder / "servers" / str(index)
        lines = [line for line in (folder / "server.conf").read_text().splitlines() if "bandwidth" not in line]
        (folder / "server.conf").write_text("\n".join([*lines, f"bandwidth = {bandwidth}\n"]))
        grid.signal([index], signal.SIGKILL)
        time.sleep(1)
        grid.command("start", index)
        command("server", "status", "--wait", "--dir", folder)


def check(grid: LocalGrid, cap: object) -> list[int]:
    ids = {server["id"] for server in json.loads(command("check", cap, "--json", "--home", grid.home))["servers"]}
    return [server["index"] for server in grid.servers if server["id"] in ids]


async def run(grid: LocalGrid, size: int, count: int, width: int, in_order: bool) -> None:
    content = bytearray().join(os.urandom(CHUNK_BYTES) for _ in range(size // CHUNK_BYTES))
    places = random.sample(range(0, len(content), CHUNK_BYTES), count)
    async with tenfold.connect(grid.home) as client:
        file = await client.create(bytes(content))
        while len(holders := await asyncio.to_thread(check, grid, file.cap)) < 10:
            await asyncio.sleep(2)
        stand_ins = [index for index in range(len(grid.servers)) if index not in holders]
        await asyncio.to_thread(restart, grid, stand_ins, "2 Mbit/s")
        grid.signal(holders[:4], signal.SIGKILL)
        await asyncio.sleep(12)
        waits_s: list[float] = []

        async def edit(at: int) -> None:
            content[at : at + CHUNK_BYTES] = data = os.urandom(CHUNK_BYTES)
            began = time.monotonic()
            await file.write(at, data)
            waits_s.append(time.monotonic() - began)

        def cost_ms(indexes: list[int]) -> float:
            pids = [grid.servers[index]["pid"] for index in indexes]
            return round(max(cpu_s(pid) - before.get(pid, 0) for pid in pids) * 1000 / len(waits_s), 2)

        for stage in range(STAGES):
            before, restarted = grid.cpu_s(), stand_ins if stage == STAGES // 2 else []
            edits = together(map(edit, (sorted if in_order else list)(places[stage::STAGES])), width)
            await asyncio.gather(edits, asyncio.to_thread(restart, grid, restarted, "2 Mbit/s"))
            waits_s.sort()
            figures = {
                "places": count * (stage + 1) // STAGES,
                "wait_ms": [round(waits_s[int(part * (len(waits_s) - 1))] * 1000) for part in (0.5, 0.99, 1)],
                "holder_cpu_ms": cost_ms(holders[4:]),
                "stand_in_cpu_ms": cost_ms(stand_ins),
                "stand_in_mib": round(max(memory_mib(grid.servers[index]["pid"]) for index in stand_ins)),
            }
            print(json.dumps(figures), flush=True)
            waits_s.clear()
    began = time.monotonic()
    restart(grid, stand_ins, "1000 Mbit/s")
    while len(check(grid, file.cap)) < 10:
        time.sleep(10)
    print(json.dumps({"filled_s": round(time.monotonic() - began)}), flush=True)
    grid.signal(holders[4:], signal.SIGKILL)
    command("get", file.cap, grid.folder / "read", "--salvage", "--home", grid.home)
    print(json.dumps({"right": (grid.folder / "read").read_bytes() == content}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=parse_size, default="2 GB")
    parser.add_argument("--places", type=int, default=100_000)
    parser.add_argument("--at-once", type=int, default=4)
    parser.add_argument("--in-order", action="store_true", help="go through the file once in each stage")
    parser.add_argument("--scratch", type=Path)
    arguments = parser.parse_args()
    with fresh_grid(14, arguments.scratch) as local:
        asyncio.run(run(local, arguments.size, arguments.places, arguments.at_once, arguments.in_order))
