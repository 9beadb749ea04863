"""One household's devices, at work on a file that other households use too. `rows/ledger.py` starts it.

It reads a pickled job, prints a line once its devices are ready, reads the starting time, and pickles its writes.
"""

import asyncio
import contextlib
import os
import pickle
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tenfold
from bench.contents import Write

LINE_BYTES = 100


@contextlib.asynccontextmanager
async def through_api(home, cap, kind):
    async def save(write):
        if kind == "append":
            write.landed = (await file.append(write.data())).offset
        elif kind == "name":
            await (grid.path(cap) / write.seed.hex()).create(write.data())
        else:
            await file.write(write.offset, write.data())

    async with tenfold.connect(home) as grid:
        file = await grid.open(cap)
        if kind != "new device":
            await file.stat()
        yield save


@contextlib.asynccontextmanager
async def through_mount(path, _, kind):
    """A program writes all that has come due, and then syncs."""

    def save_due():
        writes = [due.pop(0) for _ in range(len(due))]
        for write in writes:
            os.pwrite(descriptor, write.data(), write.offset)
        if writes:
            os.fsync(descriptor)
            saved.update(writes)

    async def save(write):
        due.append(write)
        await asyncio.get_running_loop().run_in_executor(thread, lambda: write in saved or save_due())
        if write not in saved:
            raise OSError("its sync has failed")

    descriptor, due, saved = os.open(path, os.O_WRONLY | os.O_APPEND * (kind == "append")), [], set()
    with ThreadPoolExecutor(1) as thread:
        yield save
    os.close(descriptor)


async def timed(save, write):
    await asyncio.sleep(write.began - time.monotonic())
    try:
        await save(write)
        write.saved = time.monotonic()
    except (tenfold.TenfoldError, OSError) as error:
        print(f"{type(error).__name__}: {error}", file=sys.stderr)
    return write


async def starting_time():
    print(flush=True)
    return await asyncio.to_thread(pickle.load, sys.stdin.buffer)


async def in_a_loop(way, places, cap, kind, seconds):
    """Each device saves once, and then without pause until the time is up."""

    async def work(save):
        writes.append(await timed(save, Write(0, LINE_BYTES, start)))
        while time.monotonic() < start + seconds:
            writes.append(await timed(save, Write(0, LINE_BYTES, time.monotonic())))

    async with contextlib.AsyncExitStack() as stack:
        saves = [await stack.enter_async_context(WAYS[way](place, cap, kind)) for place in places]
        start, writes = await starting_time(), []
        await asyncio.gather(*map(work, saves))
    return writes


def stall(seconds):
    """As a program does that has other work for half of the time."""
    time.sleep(seconds)
    loop = asyncio.get_running_loop()
    loop.call_soon(loop.call_later, seconds, stall, seconds)  # By then the loop has read the clock again.


async def as_planned(way, place, cap, writes, stall_s):
    async with WAYS[way](place, cap, "write") as save:
        start = await starting_time()
        if stall_s:
            stall(stall_s)
        for write in writes:
            write.began += start
        return await asyncio.gather(*(timed(save, write) for write in writes))


async def from_new_devices(homes, cap, writes):
    async def once(home, write):
        await asyncio.sleep(write.began - time.monotonic())
        async with through_api(home, cap, "new device") as save:
            return await timed(save, write)

    start = await starting_time()
    for write in writes:
        write.began += start
    return await asyncio.gather(*map(once, homes, writes))


WAYS = {"api": through_api, "mount": through_mount}

if __name__ == "__main__":
    job, *arguments = pickle.load(sys.stdin.buffer)
    jobs = {work.__name__: work for work in (in_a_loop, as_planned, from_new_devices)}
    pickle.dump(asyncio.run(jobs[job](*arguments)), sys.stdout.buffer)
