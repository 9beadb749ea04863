#!/usr/bin/env python3
"""Several devices, each a process, append to one ledger as fast as they can. Prints JSON.

The ledger is then checked: every confirmed record is there once. With --far, the first device's frames are held back.
"""

import argparse
import asyncio
import contextlib
import json
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import localgrid
from contents import Write, check_ledger
from figures import summary

import tenfold


def delay_frames(delay_s: float) -> None:
    from tenfold.net.call import Call  # Here, so that all but --far also runs with releases before 0.3.0.

    send = Call.send
    queue: list[tuple] = []

    def later(*arguments: object) -> bool:
        queue.append(arguments)
        asyncio.get_running_loop().call_later(delay_s, lambda: send(*queue.pop(0)))
        return True

    Call.send = later


async def append_until(home: str, cap: str, start: float, stop: float) -> list[Write]:
    appends = []
    async with tenfold.connect(home) as grid:
        ledger = await grid.open(cap)
        await ledger.stat()
        await asyncio.sleep(start - time.monotonic())
        while time.monotonic() < stop:
            append = Write(0, 100, time.monotonic())
            appends.append(append)
            with contextlib.suppress(tenfold.TenfoldError):
                await ledger.append(append.data())
                append.saved = time.monotonic()
    return appends


def device(delay_s: float, *arguments: object) -> list[Write]:
    if delay_s:
        delay_frames(delay_s)
    return asyncio.run(append_until(*arguments))


async def read(home: str, cap: str) -> bytes:
    async with tenfold.connect(home) as grid:
        return await (await grid.open(cap)).read()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--far", type=float, default=0, metavar="MS", help="added to the first device's round trip")
    parser.add_argument("--scratch", type=Path, help="where the grid goes")
    options = parser.parse_args()
    with localgrid.fresh_grid(10, options.scratch) as grid, ProcessPoolExecutor(options.devices) as pool:
        cap = localgrid.tenfold("put", "/dev/null", "--home", grid.home)
        start = time.monotonic() + 1.5
        delays = [options.far / 1000] + [0] * (options.devices - 1)
        jobs = [pool.submit(device, delay, grid.home, cap, start, start + options.seconds) for delay in delays]
        devices = [job.result() for job in jobs]
        everything = [append for appends in devices for append in appends]
        check_ledger(asyncio.run(read(grid.home, cap)), everything)
    figures = [summary(append.saved - append.began for append in appends) for appends in devices]
    report = {
        "appends_s": round(sum(append.saved <= start + options.seconds for append in everything) / options.seconds),
        "counts": [figure["count"] for figure in figures],
        "confirmed": min(figure["confirmed"] for figure in figures),
        "p99_ms": [figure["p99_ms"] for figure in figures],
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
