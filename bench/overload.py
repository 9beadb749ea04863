"""Servers that are short of processor time are offered more than they can do. Prints JSON.

python -m bench.overload [--times 3 10] [--devices 60]
python -m bench.overload --servers 20 --weak 6 --rates 100 200 300

The weak servers, by default all, share one core. Capacity is what the grid serves while twenty devices each keep three
operations under way. Then comes an open loop of small saves and reads, on files of uneven popularity. The devices of a
process share files, and check every answer. More devices take more claims for each save, so `--saturating 60` gives
the capacity for the open loop's own traffic, with as many operations under way.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import math
import os
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import tenfold
from bench.contents import Contents, Write
from bench.figures import summary
from bench.localgrid import cpu_s, fresh_grid

_FILE_BYTES = 4096
_UNDER_WAY = 60
_SETTLING_S = 3
_files: list[tuple[str, Contents]] = []


class Done(NamedTuple):
    began: float
    ended: float
    error: str
    version: object
    """Edits that were saved together are one operation's work for the servers."""


class Device:
    def __init__(self, grid: tenfold.Grid, reads: float) -> None:
        self._grid, self._reads = grid, reads

    async def make_file(self) -> None:
        contents = Contents(_FILE_BYTES)
        _files.append((str((await self._grid.create(b"".join(contents.first_version()))).cap), contents))

    async def operate(self, began: float) -> Done:
        [(cap, contents)] = random.choices(_files, [(rank + 3) ** -0.6 for rank in range(len(_files))])
        file = await self._grid.open(cap)
        try:
            version = await (self._read if random.random() < self._reads else self._save)(file, contents, began)
        except tenfold.TenfoldError as error:
            return Done(began, time.monotonic(), f"{type(error).__name__}: {error}"[:60], None)
        return Done(began, time.monotonic(), "", version)

    async def check(self) -> None:
        for cap, contents in _files:
            await self._read(await self._grid.open(cap), contents, time.monotonic())

    async def _read(self, file: tenfold.File, contents: Contents, began: float) -> object:
        contents.check(0, _FILE_BYTES, await file.read(), began, time.monotonic())
        return random.random()

    async def _save(self, file: tenfold.File, contents: Contents, began: float) -> object:
        contents.add(write := Write(random.randrange(_FILE_BYTES - 200), 200, began))
        stat = await file.write(write.offset, write.data())
        write.saved = time.monotonic()
        return stat.version


# ---- In each of the devices' processes ----

_runner, _devices, _open = asyncio.Runner(), list[Device](), contextlib.AsyncExitStack()


def in_process(job, *arguments):
    return _runner.run(job(*arguments))


async def connect(home: str, devices: int, files: int, reads: float) -> list[Done]:
    for _ in range(devices):
        _devices.append(device := Device(await _open.enter_async_context(tenfold.connect(home)), reads))
        for _ in range(files):
            await device.make_file()
    return []


async def saturate(devices: int, each: int, stop: float) -> list[Done]:
    async def work(device: Device) -> None:
        while time.monotonic() < stop:
            done.append(await device.operate(time.monotonic()))

    done: list[Done] = []
    await asyncio.gather(*map(work, each * _devices[:devices]))
    return done


async def offer(rate: float, at: float, stop: float) -> list[Done]:
    tasks = []
    while (at := at + random.expovariate(rate)) < stop:
        if at > time.monotonic():
            await asyncio.sleep(at - time.monotonic())
        tasks.append(asyncio.create_task(random.choice(_devices).operate(at)))
    return await asyncio.gather(*tasks)


async def finish() -> list[Done]:
    await _devices[0].check()
    await _open.aclose()
    return []


# ---- In the first process ----


def served_s(done: list[Done], start: float, stop: float) -> float:
    versions = {one.version for one in done if not one.error and start + _SETTLING_S < one.ended < stop}
    return len(versions) / (stop - start - _SETTLING_S)


def figures_of(done: list[Done], start: float, stop: float, capacity: float, used_s: float) -> dict[str, object]:
    waits = summary(one.ended - one.began for one in done if not one.error)
    return {
        "served, of capacity": round(served_s(done, start, stop) / capacity, 2),
        "failed, percent": round(100 * sum(bool(one.error) for one in done) / len(done), 2),
        "weak servers' ms an operation": round(1e3 * used_s / len(done), 2),
        "served ms": [round(waits.get(name) or math.inf) for name in ("p50_ms", "p99_ms")],
        "drained after s": round(max(one.ended for one in done) - stop, 1),
        "errors": dict(Counter(one.error for one in done if one.error).most_common(4)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"servers": 10, "devices": 60, "processes": 5, "files": 20, "seconds": 20}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--saturating", type=int, default=20, help="how many devices find the capacity")
    parser.add_argument("--weak", type=int, help="how many servers share the core")
    parser.add_argument("--times", type=float, nargs="+", default=[3, 10, 0.5], help="of the capacity, in turn")
    parser.add_argument("--rates", type=float, nargs="+", help="operations a second, in place of --times")
    parser.add_argument("--reads", type=float, default=0.5, help="their share of the operations")
    parser.add_argument("--scratch", type=Path)
    options = parser.parse_args()
    with fresh_grid(options.servers, options.scratch) as grid, contextlib.ExitStack() as stack:
        core, *others = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, others)
        pools = [stack.enter_context(ProcessPoolExecutor(1)) for _ in range(options.processes)]
        weak = [server["pid"] for server in grid.servers[: options.weak]]

        def everywhere(*job: object) -> list[Done]:
            started = [pool.submit(in_process, *job) for pool in pools]
            return list(itertools.chain.from_iterable(one.result() for one in started))

        everywhere(connect, grid.home, options.devices // len(pools), options.files, options.reads)
        for server in grid.servers:
            for thread in Path(f"/proc/{server['pid']}/task").iterdir():
                os.sched_setaffinity(int(thread.name), [core] if server["pid"] in weak else others)
        capacity = 0.0
        if not options.rates:
            stop, before_s = (start := time.monotonic()) + options.seconds / 2, sum(map(cpu_s, weak))
            done = everywhere(saturate, options.saturating // len(pools), _UNDER_WAY // options.saturating, stop)
            capacity, each_ms = served_s(done, start, stop), 1e3 * (sum(map(cpu_s, weak)) - before_s) / len(done)
            print(json.dumps({"capacity, a second": round(capacity), "ms each": round(each_ms, 2)}), flush=True)
        for amount in options.rates or options.times:
            stop, before_s = (start := time.monotonic()) + options.seconds, sum(map(cpu_s, weak))
            done = everywhere(offer, amount * (capacity or 1) / len(pools), start, stop)
            figures = figures_of(done, start, stop, capacity or amount, sum(map(cpu_s, weak)) - before_s)
            print(json.dumps({f"{amount:g} {'times' if capacity else 'a second'}": figures}), flush=True)
        everywhere(finish)


if __name__ == "__main__":
    main()
