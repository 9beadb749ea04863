#!/usr/bin/env python3
"""Random damage to every kind of byte on all ten disks at once, at rising rates, on a local grid. Prints JSON.

The servers are killed, so the last edits are still in their logs. Each 4 KiB sector of each of their files is then
zeroed, overwritten with noise or given one flipped bit, with the rate as its chance. `expected_chunks` is how many
chunks that leaves with fewer than three sound records, if every bad sector costs all the records that touch it.
"""

import argparse
import asyncio
import json
import math
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from localgrid import LocalGrid, fresh_grid

import tenfold

SECTOR_BYTES, CHUNK_BYTES, RECORD_BYTES, MIB = 4096, 4096, 1475, 1 << 20


def damage(folder: Path, rate: float, rng: random.Random) -> None:
    for path in sorted(path for path in folder.rglob("*") if path.is_file()):
        data = bytearray(path.read_bytes())
        for at in range(0, len(data), SECTOR_BYTES):
            if rng.random() < rate:
                size, kind = min(SECTOR_BYTES, len(data) - at), rng.randrange(3)
                if kind:
                    data[at : at + size] = bytes(size) if kind == 1 else rng.randbytes(size)
                else:
                    data[at + rng.randrange(size)] ^= 1 << rng.randrange(8)
        path.write_bytes(data)


async def fill(home: str, options: argparse.Namespace, rng: random.Random) -> dict[str, bytearray]:
    sizes = [options.size_mib * MIB, *(rng.randrange(1, 50_000) for _ in range(options.files))]
    async with tenfold.connect(home) as grid:
        contents = [bytearray(os.urandom(size)) for size in sizes]
        files = [await grid.create(bytes(content)) for content in contents]
        await asyncio.sleep(20)
        for number in [0] * 20 + rng.sample(range(len(files)), len(files) // 5):
            offset, data = rng.randrange(sizes[number]), os.urandom(100)
            await files[number].write(offset, data)
            contents[number][offset : offset + len(data)] = data
        await asyncio.sleep(0.5)
    return {str(file.cap): content for file, content in zip(files, contents, strict=True)}


async def unreadable(home: str, contents: dict[str, bytearray]) -> int:
    """How many files cannot be read. A wrong answer ends the run."""

    async def fails(cap: str) -> bool:
        try:
            assert await (await grid.open(cap)).read() == contents[cap], "a wrong answer"
        except tenfold.UnavailableError:
            return True
        return False

    async with tenfold.connect(home, timeout_s=30) as grid:
        return sum(await asyncio.gather(*map(fails, contents)))


def restore(home: str, cap: str) -> int:
    """A file's shares after `tenfold repair`, which has every holder read its whole share."""
    for command in ("repair",), ("check", "--json"):
        done = subprocess.run([sys.executable, "-m", "tenfold", *command, cap, "--home", home], capture_output=True)
    return int(json.loads(done.stdout)["shares"])


def expected_chunks(rate: float, chunks: int) -> float:
    bad = 1 - (1 - rate) ** (1 + RECORD_BYTES / SECTOR_BYTES)
    return chunks * sum(math.comb(10, lost) * bad**lost * (1 - bad) ** (10 - lost) for lost in (8, 9, 10))


def run(grid: LocalGrid, rate: float, options: argparse.Namespace) -> dict[str, object]:
    rng = random.Random(options.seed)
    contents = asyncio.run(fill(grid.home, options, rng))
    grid.signal(range(10), signal.SIGKILL)
    time.sleep(0.5)
    for server in grid.servers:
        damage(Path(server["dir"]), rate, rng)
    grid.command("start", *range(10))
    started = time.monotonic()
    at_first = asyncio.run(unreadable(grid.home, contents))
    read_s = time.monotonic() - started
    with ThreadPoolExecutor(8) as pool:
        shares = list(pool.map(partial(restore, grid.home), contents))
    restored_s = time.monotonic() - started
    time.sleep(max(0.0, 45 - restored_s))
    return {
        "rate": rate,
        "expected_chunks": round(expected_chunks(rate, sum(map(len, contents.values())) // CHUNK_BYTES), 3),
        "unreadable_at_first": at_first,
        "unreadable_in_the_end": asyncio.run(unreadable(grid.home, contents)),
        "at_ten_shares": f"{shares.count(10)} of {len(shares)}",
        "read_s": round(read_s, 1),
        "restored_s": round(restored_s, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rates", type=float, nargs="*", default=[0.003, 0.01, 0.03, 0.1], metavar="RATE")
    parser.add_argument("--size-mib", type=int, default=64, help="of the large file")
    parser.add_argument("--files", type=int, default=100, help="small ones")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scratch", type=Path)
    options = parser.parse_args()
    for rate in options.rates:
        with fresh_grid(10, options.scratch) as grid:
            print(json.dumps(run(grid, rate, options)), flush=True)


if __name__ == "__main__":
    main()
