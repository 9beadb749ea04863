#!/usr/bin/env python3
"""Where a warm 4 KiB save's time goes: when each frame leaves and arrives, in microseconds. Prints JSON.

It gives the medians of all saves, and the means of the slowest 1%.
"""

import argparse
import asyncio
import json
import os
import random
import statistics
import time
from collections import Counter
from pathlib import Path

import localgrid

import tenfold
from tenfold.net.link import Link

SIZE = 32 << 20
SHOWN = ("Fetch 1", "Fetch 3", "Records 1", "Records 3", "Write 1", "Write 7", "Write 10", "Stored 1", "Stored 7")


async def measure(home: str, saves: int, pause_s: float) -> dict[str, dict[str, int]]:
    events, timelines = [], []
    send = Link.send

    def traced(link, request, on_reply, **options):
        def replied(reply):
            own.append((type(reply).__name__, time.perf_counter()))
            on_reply(reply)

        own = events
        own.append((type(request).__name__, time.perf_counter()))
        send(link, request, replied, **options)

    async with tenfold.connect(home) as grid:
        file = await grid.create(os.urandom(SIZE))
        os.sync()
        Link.send = traced
        for _ in range(saves):
            offset, data = random.randrange(SIZE - 4096), os.urandom(4096)
            await asyncio.sleep(pause_s)
            events, seen, started = [], Counter(), time.perf_counter()
            await file.write(offset, data)
            times = {"returned": time.perf_counter() - started}
            for kind, at in events:
                seen[kind] += 1
                times[f"{kind} {seen[kind]}"] = at - started
            if all(name in times for name in SHOWN):
                timelines.append(times)
    timelines.sort(key=lambda times: times["returned"], reverse=True)
    slowest = timelines[: 1 + len(timelines) // 100]
    return {
        label: {name: round(average([times[name] for times in chosen]) * 1e6) for name in (*SHOWN, "returned")}
        for label, average, chosen in (("all", statistics.median, timelines), ("slowest", statistics.mean, slowest))
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--saves", type=int, default=1000)
    parser.add_argument("--pause", type=float, default=0, metavar="MS", help="between saves")
    parser.add_argument("--scratch", type=Path, help="where the grid goes")
    options = parser.parse_args()
    with localgrid.fresh_grid(10, options.scratch) as grid:
        print(json.dumps(asyncio.run(measure(grid.home, options.saves, options.pause / 1000))))


if __name__ == "__main__":
    main()
