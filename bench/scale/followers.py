"""A busy file: one device appends, and many follow it. An entry is the time at which it was due, and random bytes."""

import asyncio
import contextlib
import hashlib
import os
import random
import struct
import time

from bench.figures import FAILED
from bench.pacing import arrivals, open_loop
from bench.scale.devices import new_device
from bench.scale.plan import Plan
from bench.scale.scenarios import Phase
from bench.scale.tally import Tally
from bench.scale.workers import common_start
from tenfold import File, TenfoldError

ENTRY_BYTES = 256
_DUE = struct.Struct("d")
_DRAIN_S = 10


async def write(plan: Plan, phase: Phase) -> Tally:
    tally = Tally()
    grid = new_device(plan, plan.members[0])
    file = await grid.create(cap=plan.cap(0))
    start = await asyncio.to_thread(common_start)

    async def append(due: float) -> None:
        saved = FAILED
        with contextlib.suppress(TenfoldError):
            await file.append(_DUE.pack(due) + os.urandom(ENTRY_BYTES - _DUE.size))
            saved = time.monotonic()
        tally.wait("save", due - start, saved - due)

    await open_loop(arrivals(random.Random(), start, [(phase.saves_s, phase.length_s)]), append)
    await grid.close()
    return tally


async def follow(plan: Plan, process: int, phase: Phase) -> Tally:
    tally = Tally()
    grids = [new_device(plan, keys) for keys in plan.members_of(process)]
    files = [await grid.open(plan.cap(0)) for grid in grids]
    seen = [bytearray() for _ in files]
    for file in files:
        await _until_made(file)

    async def follow_one(file: File, got: bytearray) -> None:
        async for part in file.follow():
            whole = len(got) - len(got) % ENTRY_BYTES
            got += part
            for at in range(whole, len(got) - ENTRY_BYTES + 1, ENTRY_BYTES):
                (due,) = _DUE.unpack_from(got, at)
                tally.wait("seen", due - start, time.monotonic() - due)

    tasks = list(map(asyncio.create_task, map(follow_one, files, seen)))
    start = await asyncio.to_thread(common_start)
    before = time.process_time()
    ended, _ = await asyncio.wait(tasks, timeout=start + phase.length_s + _DRAIN_S - time.monotonic())
    tally.add("device_cores", 0, (time.process_time() - before) / phase.length_s)
    for task in tasks:
        task.cancel()
    tally.violations += [f"a follower stopped: {task.exception()!r}" for task in ended]
    truth = hashlib.sha256(await files[0].read()).digest()
    tally.violations += ["a follower did not get the file" for got in seen if hashlib.sha256(got).digest() != truth]
    tally.count("followers", len(files))
    await asyncio.gather(*(grid.close() for grid in grids))
    return tally


async def _until_made(file: File) -> None:
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(TenfoldError):
                await file.stat()
                return
            await asyncio.sleep(0.1)
