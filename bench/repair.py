#!/usr/bin/env python3
"""What repair fetches and how long it takes, on a local grid. Prints JSON.

  rebuild    one server restarts on an empty disk; with --saves, a device edits another file meanwhile
  return     one server misses some 4 KiB edits to each file, and restarts
  stand-in   four of a file's ten holders are killed, and a device keeps trying to save to it
  storm      the servers in --lost are killed; prints the files by number of shares, for real_size.py to match;
             with --saves, a device edits other files meanwhile

Bytes are all that the server received from its start until it had caught up, packet headers and joining
included. `start_bytes` is the same for a restart with nothing to fetch.
"""

import argparse
import asyncio
import contextlib
import io
import json
import os
import random
import shutil
import signal
import time
from collections import Counter
from pathlib import Path

from figures import summary
from localgrid import LocalGrid, fresh_grid
from traffic import Traffic, enter_own_network

import tenfold
from tenfold.base.waiting import together
from tenfold.config.units import parse_size
from tenfold.peers.inquiry import Inquiry
from tenfold.protocol.file import recovery
from tenfold.protocol.wire.status_messages import GetStatus, Status


class Noise(io.RawIOBase):
    def __init__(self, size: int) -> None:
        self._left = size

    def readable(self) -> bool:
        return True

    def read(self, size: int = -1) -> bytes:
        size = self._left if size < 0 else min(size, self._left)
        self._left -= size
        return os.urandom(size)


async def status(client: tenfold.Grid, server: dict[str, str]) -> Status | None:
    reply = await client.peers.ask(bytes.fromhex(server["id"]), GetStatus(), 10)
    return reply if isinstance(reply, Status) else None


async def restart(grid: LocalGrid, client: tenfold.Grid, files: int, *, wipe: bool = False) -> tuple[float, int]:
    """Start the stopped server 0, and wait until it has fetched that many files."""
    if wipe:
        shutil.rmtree(grid.servers[0]["dir"])
        os.mkdir(grid.servers[0]["dir"])
    traffic = Traffic()
    await asyncio.to_thread(grid.command, "start", 0)
    started, server = time.monotonic(), grid.servers[0]
    while not ((now := await status(client, server)) and now.ready and now.repairs_done >= files):
        await asyncio.gather(asyncio.sleep(0.25), asyncio.to_thread(traffic.note_sockets))
    if not files:
        await asyncio.sleep(5)
    return time.monotonic() - started, traffic.sent_and_received()[1][server["pid"]]


async def fill(grid: LocalGrid, client: tenfold.Grid, options: argparse.Namespace) -> list[tenfold.File]:
    """Servers are throttled only afterwards, since their limit holds for uploads too."""
    files = await together((client.create(Noise(options.size)) for _ in range(options.files)), 32)
    for file in files:
        while await shares_of(client, file) < 10:
            await asyncio.sleep(1)
    if options.bandwidth:
        await asyncio.to_thread(grid.command, "down")
        for settings in grid.folder.glob("servers/*/server.conf"):
            settings.write_text(f"{settings.read_text()}\nbandwidth = {options.bandwidth}\n")
        await asyncio.to_thread(grid.command, "up", "--servers", len(grid.servers))
    return files


async def stop(grid: LocalGrid) -> None:
    await asyncio.sleep(8)
    grid.signal([0], signal.SIGKILL)
    await asyncio.sleep(0.5)


async def save_until(file: tenfold.File, done: asyncio.Future[object], rate: float) -> dict[str, float | None]:
    waits, due = [], time.monotonic()
    while not done.done():
        await asyncio.sleep((due := due + 1 / rate) - time.monotonic())
        await file.write(4096 * random.randrange(256), os.urandom(4096))
        waits.append(time.monotonic() - due)
    return summary(waits)


async def catch_up(grid: LocalGrid, client: tenfold.Grid, options: argparse.Namespace) -> dict[str, object]:
    files = await fill(grid, client, options)
    busy = await client.create(os.urandom(1 << 20)) if options.saves else None
    await stop(grid)
    figures: dict[str, object] = {"start_bytes": (await restart(grid, client, 0))[1]}
    if busy:
        calm = asyncio.ensure_future(asyncio.sleep(10))
        figures["saves_calm"] = await save_until(busy, calm, options.saves)
    await stop(grid)
    changed = options.size
    if options.scenario == "return":
        changed = 4096 * options.edits
        for file in files:
            for chunk in random.sample(range(options.size // 4096), options.edits):
                await file.write(4096 * chunk, os.urandom(4096))
        await asyncio.sleep(4)
    catching_up = asyncio.ensure_future(restart(grid, client, len(files), wipe=options.scenario == "rebuild"))
    if busy:
        figures["saves_during"] = await save_until(busy, catching_up, options.saves)
    seconds, received = await catching_up
    return figures | {"seconds": round(seconds, 1), "bytes": received, "changed_bytes": changed * len(files)}


async def shares_of(client: tenfold.Grid, file: tenfold.File) -> int:
    inquiry = Inquiry(client.peers, file.cap.index)
    await inquiry.take([*inquiry.holders.servers, *client.peers.groups.stand_ins(file.cap.index)])
    header = inquiry.newest_recoverable()
    sources = inquiry.sources(header) if header else []
    return len(recovery.placed(source for source in sources if not inquiry.replies[source[0]].incomplete))


async def stand_in(grid: LocalGrid, client: tenfold.Grid, options: argparse.Namespace) -> dict[str, object]:
    file, *_ = await fill(grid, client, options)
    lost = [key.hex() for key in client.peers.groups.holders(file.cap.index).servers[:4]]
    grid.signal([server["index"] for server in grid.servers if server["id"] in lost], signal.SIGKILL)
    started, saved_s = time.monotonic(), None
    while not saved_s:
        with contextlib.suppress(tenfold.UnavailableError, tenfold.OutcomeUnknownError):
            await file.write(0, os.urandom(4096))
            saved_s = time.monotonic() - started
    while await shares_of(client, file) < 10:
        await asyncio.sleep(0.5)
    ten_s = time.monotonic() - started
    statuses = [await status(client, server) for server in grid.servers]
    fetched = max(one.repair_bytes for one in statuses if one)
    return {"first_save_s": round(saved_s, 1), "ten_shares_s": round(ten_s, 1), "most_fetched_bytes": fetched}


async def keep_saving(file: tenfold.File, rate: float) -> None:
    while True:
        await asyncio.sleep(random.expovariate(rate))
        await file.write(0, os.urandom(4096))


async def storm(grid: LocalGrid, client: tenfold.Grid, options: argparse.Namespace) -> dict[str, object]:
    files = await fill(grid, client, options)
    edited = await together((client.create(os.urandom(4096)) for _ in range(64 * bool(options.saves))), 32)
    await asyncio.sleep(10)
    members = [asyncio.ensure_future(keep_saving(file, options.saves / len(edited))) for file in edited]
    grid.signal(options.lost, signal.SIGKILL)
    started, timeline = time.monotonic(), {}
    for at_s in range(5, options.seconds, options.seconds // 10):
        await asyncio.sleep(started + at_s - time.monotonic())
        counts = Counter(await together((shares_of(client, file) for file in files), 32))
        timeline[at_s] = dict(sorted(counts.items()))
    for member in members:
        member.result() if member.done() else member.cancel()
    statuses = [await status(client, server) for server in grid.servers]
    return {"files_by_shares": timeline, "fetched_bytes": sum(one.repair_bytes for one in statuses if one)}


async def measure(grid: LocalGrid, options: argparse.Namespace) -> dict[str, object]:
    async with tenfold.connect(grid.home) as client:
        return await {"stand-in": stand_in, "storm": storm}.get(options.scenario, catch_up)(grid, client, options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=["rebuild", "return", "stand-in", "storm"])
    parser.add_argument("--servers", type=int, default=40, help="for stand-in and storm")
    parser.add_argument("--size", type=parse_size, default=8 << 20)
    parser.add_argument("--files", type=int, default=1)
    parser.add_argument("--edits", type=int, default=1)
    parser.add_argument("--saves", type=float, default=0, help="a second")
    parser.add_argument("--lost", type=int, nargs="+", default=[], help="servers' numbers")
    parser.add_argument("--seconds", type=int, default=200)
    parser.add_argument("--bandwidth", help="every server's limit for repair, such as '20 Mbit/s'")
    parser.add_argument("--scratch", type=Path, help="where the grid goes")
    options = parser.parse_args()
    enter_own_network()
    with fresh_grid(options.servers if options.scenario in ("stand-in", "storm") else 10, options.scratch) as grid:
        figures = asyncio.run(measure(grid, options))
    print(json.dumps({name: value for name, value in vars(options).items() if name != "scratch"} | figures))


if __name__ == "__main__":
    main()
