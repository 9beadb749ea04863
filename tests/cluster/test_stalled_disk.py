"""A quick disk is synced on the event loop, so its first stall stops the whole server, as a pause would."""

import asyncio
import itertools
import subprocess
import sys
import time
from pathlib import Path

import pytest

import tenfold

STALL_S = 2


@pytest.mark.parametrize("call", ["fdatasync", "pwrite"])
async def test_a_stalled_disk_holds_up_no_save_and_its_server_recovers(make_grid, tmp_path, call):
    grid, numbers = make_grid(), itertools.count()
    stall, loop, thread = (tmp_path / name for name in ("stall", "loop", "thread"))
    grid.kill(0)
    stalling = [sys.executable, Path(__file__).with_name("stalling.py"), tmp_path, call]
    await asyncio.to_thread(subprocess.run, [*stalling, "grid", "start", "--dir", grid.folder, "0"], check=True)

    async def use(file, copy):
        data = next(numbers).to_bytes(8)
        await file.write(5000, data)
        assert await copy.read(5000, 8) == data

    async def load_until(condition):
        async with asyncio.timeout(120):
            while not condition():
                await asyncio.gather(*map(use, files, copies))

    async with tenfold.connect(grid.home) as writer, tenfold.connect(grid.home) as reader:
        files = [await writer.create(bytes(10_000)) for _ in range(3)]
        copies = [await reader.open(file.cap) for file in files]
        try:
            for _ in range(2):
                loop.unlink(missing_ok=True)
                thread.unlink(missing_ok=True)
                stall.touch()
                await load_until(lambda: loop.exists() or thread.exists())
                until = time.monotonic() + STALL_S
                await load_until(lambda until=until: time.monotonic() > until)
                stall.unlink()
                # With three others away, no save succeeds without it.
                grid.pause(1, 2, 3)
                for _ in range(10):
                    await asyncio.gather(*map(use, files, copies))
                grid.resume(1, 2, 3)
        finally:
            stall.unlink(missing_ok=True)
    assert not loop.exists(), "a disk that had just stalled held up the event loop again"
