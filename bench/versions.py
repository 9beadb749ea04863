#!/usr/bin/env python3
"""What earlier versions cost, on ten local servers. Prints JSON. Every answer is checked.

Files with and without history take turns on one grid, so that both meet the same machine.
"""

import argparse
import asyncio
import json
import os
import random
import tempfile
import time
import tracemalloc
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import localgrid
from figures import summary

import tenfold
from tenfold.format.caps import WriteCap
from tenfold.server.history.holds import SETTLE_S
from tenfold.store.archive import Archive, Card
from tenfold.store.disk import FolderDisk
from tenfold.store.volume import Volume


async def make(grid: tenfold.Grid, data: bytes, *, history: bool) -> tenfold.File:
    await (file := grid.file(WriteCap(os.urandom(32)))).create(data, None, new_key=True, history=history)
    return file


def shelf_bytes(servers: localgrid.LocalGrid) -> int:
    return sum(path.stat().st_size for path in Path(servers.servers[0]["dir"]).glob("kept-*"))


async def one_edit(grid: tenfold.Grid, servers: localgrid.LocalGrid, size: int) -> dict[str, float]:
    """The file has 2 GB, of which `size` are not holes."""
    file = await make(grid, data := os.urandom(size), history=True)
    await file.truncate(2 * 10**9)
    await file.forget_history()
    before = datetime.now(UTC)
    await file.write(at := size // 2 + 100, os.urandom(4096))
    await asyncio.sleep(SETTLE_S + 15)
    kept, started = shelf_bytes(servers), time.perf_counter()
    await file.restore(at=before)
    restore_s = time.perf_counter() - started
    assert await file.read(at, 4096) == data[at : at + 4096]
    started = time.perf_counter()
    assert await (await file.revision(at=before)).read(0, size) == data
    return {"kept_bytes": kept, "restore_s": restore_s, "read_mb_s": size / 1e6 / (time.perf_counter() - started)}


async def small_saves(grid: tenfold.Grid, servers: localgrid.LocalGrid, count: int) -> list[dict[str, Any]]:
    runs = []
    for history in (False, True) * 4:
        file = await make(grid, bytes(data := bytearray(os.urandom(16 << 20))), history=history)
        waits, server_s, device_s = [], sum(servers.cpu_s().values()), time.process_time()
        for _ in range(count):
            at, started = random.randrange(64) * 4096, time.perf_counter()
            data[at : at + 4096] = new = os.urandom(4096)
            await file.write(at, new)
            waits.append(time.perf_counter() - started)
        server_us = (sum(servers.cpu_s().values()) - server_s) / 10 / count * 1e6
        device_us = (time.process_time() - device_s) / count * 1e6
        runs.append({"history": history, "server_us": round(server_us), "device_us": round(device_us)} | summary(waits))
        assert await file.read() == data
    return runs


async def rewritten_tree(grid: tenfold.Grid, servers: localgrid.LocalGrid, count: int) -> dict[str, float]:
    root = grid.path((await grid.create(directory=True)).cap)
    texts = {root / str(number): os.urandom(20_000) for number in range(count)}
    for path, text in texts.items():
        await path.create(text)
    before = datetime.now(UTC)
    for path in texts:
        await path.put(os.urandom(20_000))
    server_s = sum(servers.cpu_s().values())
    await asyncio.sleep(SETTLE_S + 15)
    server_s, started = sum(servers.cpu_s().values()) - server_s, time.perf_counter()
    await root.restore_to(before)
    restore_s = time.perf_counter() - started
    assert all([await (await path.open()).read() == text for path, text in texts.items()])
    return {"files": count, "restore_s": restore_s, "server_ms_a_file_while_settling": server_s / 10 / count * 1e3}


def cards_mb(files: int, members: int) -> float:
    with tempfile.TemporaryDirectory() as folder:
        volume, owners = Volume(FolderDisk(Path(folder))), [os.urandom(32) for _ in range(members)]
        archive = Archive(volume, [])
        place = archive.shelf.append(bytes(32), b"list")  # A start passes over cards that lead nowhere.
        for _ in range(files):
            card = Card(os.urandom(32), *place, owner=random.choice(owners), quota_bytes=10**11, kept_bytes=9999)
            archive.put(card, {place.pack: place.size})
        volume.finish(archive.sync())
        tracemalloc.start()
        volume.finish((archive := Archive(volume, volume.disk.names())).open())
        size, _ = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        assert archive.card(card.file)
        volume.disk.close()
    return size / 1e6


async def measure(servers: localgrid.LocalGrid, arguments: argparse.Namespace) -> dict[str, Any]:
    async with tenfold.connect(servers.home) as grid:
        return {
            "one_edit": await one_edit(grid, servers, arguments.mib << 20),
            "rewritten_tree": await rewritten_tree(grid, servers, arguments.files),
            "small_saves": await small_saves(grid, servers, arguments.saves),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--mib", type=int, default=64, help="how much of the large file is written")
    parser.add_argument("--files", type=int, default=300, help="in the tree")
    parser.add_argument("--saves", type=int, default=2000, help="in each run")
    parser.add_argument("--scratch", type=Path, help="where the grid goes")
    arguments = parser.parse_args()
    with localgrid.fresh_grid(10, arguments.scratch) as servers:
        figures = asyncio.run(measure(servers, arguments))
    print(json.dumps(figures | {"full_servers_cards_mb": cards_mb(222_000, 40_000)}))


if __name__ == "__main__":
    main()
