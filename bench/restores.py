#!/usr/bin/env python3
"""Restoring a large ledger after scattered edits, beside a fresh `put` of it. Prints JSON for each command."""

import argparse
import asyncio
import hashlib
import json
import os
import random
import resource
import time
from datetime import UTC, datetime
from pathlib import Path

from localgrid import LocalGrid, fresh_grid
from localgrid import tenfold as command

import tenfold
from tenfold.base.waiting import together
from tenfold.config.units import parse_size

CHUNK_BYTES = 4096
EDITS_A_SAVE = 200
SETTLED_S = 100
"""Servers have put the earlier version away by then."""


def peak_mib(pid: int) -> float:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) / 1024


def timed(grid: LocalGrid, name: str, *arguments: object) -> None:
    def device_s() -> float:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    began, device, servers = time.monotonic(), device_s(), sum(grid.cpu_s().values())
    command(*arguments, "--home", grid.home)
    figures = {
        "wall_s": time.monotonic() - began,
        "device_cpu_s": device_s() - device,
        "servers_cpu_s": sum(grid.cpu_s().values()) - servers,
        "server_peak_mib": max(peak_mib(server["pid"]) for server in grid.servers),
    }
    print(json.dumps({"command": name} | {key: round(value, 1) for key, value in figures.items()}), flush=True)


async def edit(grid: LocalGrid, places: list[int]) -> None:
    async with tenfold.connect(grid.home) as client:
        file = await client.open("home:ledger")
        await together((file.write(at, os.urandom(CHUNK_BYTES)) for at in places), EDITS_A_SAVE)


def digest(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def run(grid: LocalGrid, size: int, edits: int) -> None:
    source, back = grid.folder / "ledger", grid.folder / "restored"
    with source.open("wb") as file:
        file.writelines(os.urandom(CHUNK_BYTES) for _ in range(size // CHUNK_BYTES))
    command("alias", "create", "home", "--home", grid.home)
    timed(grid, "put", "put", source, "home:ledger")
    time.sleep(2)
    then = datetime.now(UTC).isoformat()
    time.sleep(2)
    asyncio.run(edit(grid, random.sample(range(0, size - CHUNK_BYTES, CHUNK_BYTES), edits)))
    time.sleep(SETTLED_S)
    timed(grid, "dry run", "restore", "home:ledger", "--at", then, "--dry-run")
    timed(grid, "restore", "restore", "home:ledger", "--at", then)
    timed(grid, "get", "get", "home:ledger", back)
    assert digest(back) == digest(source)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=parse_size, default="2 GB")
    parser.add_argument("--edits", type=int, default=100_000)
    parser.add_argument("--scratch", type=Path, help="where the grid lies, which takes ten times the size")
    options = parser.parse_args()
    with fresh_grid(10, options.scratch) as fresh:
        run(fresh, options.size, options.edits)
