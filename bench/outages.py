#!/usr/bin/env python3
"""How soon files are read again when servers restart together and others stay off, on a local grid. Prints JSON.

  five-of-14    all 14 are killed, and five stay off
  nine-of-30    all 30 are killed, and nine stay off
  one-empty     of ten, three stay off, and four restart together, one of them on an empty disk

In the second, about one file in 500 is left with fewer than four holders, and no rule could read it.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import shutil
import signal
import time
from pathlib import Path
from typing import NamedTuple

from localgrid import LocalGrid, fresh_grid

import tenfold


class Outage(NamedTuple):
    servers: int
    off: int
    restarted: int
    emptied: int = 0


OUTAGES = {"five-of-14": Outage(14, 5, 9), "nine-of-30": Outage(30, 9, 21), "one-empty": Outage(10, 3, 4, 1)}
SETTLE_S = 10.0


async def measure(grid: LocalGrid, outage: Outage, files: int, limit_s: float) -> dict[str, object]:
    async with tenfold.connect(grid.home) as client:
        contents = {str((await client.create(data)).cap): data for data in (os.urandom(9000) for _ in range(files))}
    await asyncio.sleep(SETTLE_S)
    lost = random.sample(grid.servers, outage.off + outage.restarted)
    restarted = lost[outage.off :]
    grid.signal((server["index"] for server in lost), signal.SIGKILL)
    await asyncio.sleep(1)
    for server in restarted[: outage.emptied]:
        shutil.rmtree(server["dir"])
    started = time.monotonic()
    await asyncio.to_thread(grid.command, "start", *(server["index"] for server in restarted))

    async def read(cap: str) -> float | None:
        while time.monotonic() < started + limit_s:
            with contextlib.suppress(tenfold.UnavailableError):
                if await (await client.open(cap)).read() != contents[cap]:
                    raise AssertionError("a file was read wrongly")
                return time.monotonic() - started
        return None

    async with tenfold.connect(grid.home, timeout_s=2) as client:
        times = [took_s for took_s in await asyncio.gather(*map(read, contents)) if took_s is not None]
    return {"read": len(times), "last_s": round(max(times), 1) if times else None}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("outage", choices=OUTAGES)
    parser.add_argument("--files", type=int, default=60)
    parser.add_argument("--seconds", type=float, default=30, help="when to give up")
    parser.add_argument("--scratch", type=Path, help="where the grid goes")
    options = parser.parse_args()
    outage = OUTAGES[options.outage]
    with fresh_grid(outage.servers, options.scratch) as grid:
        figures = asyncio.run(measure(grid, outage, options.files, options.seconds))
    print(json.dumps({"outage": options.outage, "files": options.files} | figures))


if __name__ == "__main__":
    main()
