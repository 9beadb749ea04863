"""What one device can do, and what that costs it. Run it with --easy --servers 10.

    busiest   one process edits and reads a large file at random, in an open loop
    paced     the processor time of a small save, ten a second to twenty files; `saturated` makes them back to back
    second    a program saves a file about twice a second, and so does a new process of its device, now and then
    starved   what an upload sends for each byte, while its process runs for only a share of the time
    memory    a process's memory while it rewrites large files

Every file is read back and checked.
"""

import asyncio
import dataclasses
import itertools
import json
import os
import random
import select
import signal
import subprocess
import sys
import time

import tenfold
from bench.contents import Contents, Write
from bench.field.site import HOUSEHOLD, field
from bench.field.workload import arrivals
from bench.figures import summary
from bench.localgrid import memory_mib

_SLICE_S = 0.25


def add_options(parser):
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--rate", type=float, default=600, help="busiest: edits a second, and as many reads")
    parser.add_argument("--mib", type=int, default=128, help="the file's size, for busiest, starved and memory")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--mbit", type=float, default=1000, help="the household's uplink")
    parser.add_argument("--runs", type=float, default=0.15, help="starved: the share of the time")


def measure(options):
    line = dataclasses.replace(HOUSEHOLD, down_mbit=max(100, options.mbit), up_mbit=options.mbit)
    settings = json.dumps({name: getattr(options, name) for name in ("rate", "mib", "seconds", "seed")})
    pipes, found = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}, {}
    with field(options, 1, line) as made:
        made.found_cooperative()
        (home,) = made.households
        for case in options.cases:
            device = made.start_module(home, __name__, case, made.home(home), settings, **pipes)
            device.stdout.readline()
            made.slow(True)
            before = made.traffic()[home][0]
            print(file=device.stdin, flush=True)
            if case == "starved":
                starve(device, options.runs)
            found[case] = json.loads(device.stdout.readline())
            found[case] |= {"sent_mib": round((made.traffic()[home][0] - before) / 2**20, 1)}
            found[case] |= {"late_packets": made.late_packets()}
            made.slow(False)
            device.communicate("\n")
            assert not device.returncode, "a wrong answer, or a failure"
    return found


def starve(process, share):
    """Until it has something to say."""
    while not select.select([process.stdout], [], [], share * _SLICE_S)[0]:
        process.send_signal(signal.SIGSTOP)
        time.sleep((1 - share) * _SLICE_S)
        process.send_signal(signal.SIGCONT)


# ---- On the device ----


async def hand_back(figures=None):
    """The lines become slow after the first call, and quick again after the second."""
    print(json.dumps(figures), flush=True)
    await asyncio.to_thread(sys.stdin.readline)


class Subject:
    async def make(self, grid, size):
        self.contents = Contents(size)
        self.file = await grid.create(b"".join(self.contents.first_version()))
        return self

    async def write(self, offset, length, began, file=None):
        self.contents.add(write := Write(offset, length, began))
        await (file or self.file).write(offset, write.data())
        write.saved = time.monotonic()
        return write.saved - began

    async def check(self, home):
        async with tenfold.connect(home) as grid:
            answer = await (await grid.open(self.file.cap)).read()
        self.contents.check(0, self.contents.size, answer, time.monotonic(), time.monotonic())


def waits(seconds):
    return {name: value for name, value in summary(seconds).items() if name in ("count", "p50_ms", "p90_ms", "p99_ms")}


async def open_loop(rng, rate, seconds, operation):
    tasks, start = [], time.monotonic()
    for at_s in arrivals(rng, lambda _: rate, 0, seconds):
        if (left_s := start + at_s - time.monotonic()) > 0:
            await asyncio.sleep(left_s)
        tasks.append(asyncio.create_task(operation(start + at_s)))
    return await asyncio.gather(*tasks)


async def busiest(grid, home, rng, rate, mib, seconds):
    async def edit(due):
        length = rng.choice((100, 1000, 4096, 4096))
        return await subject.write(rng.randrange(size - length), length, due)

    async def read(due):
        offset, began = rng.randrange(size - 4096), time.monotonic()
        answers.append((offset, 4096, await subject.file.read(offset, 4096), began, time.monotonic()))
        return time.monotonic() - due

    subject, answers = await Subject().make(grid, size := mib << 20), []
    await hand_back()
    await asyncio.gather(*(open_loop(rng, rate, 2, one) for one in (edit, read)))
    began, used_s = time.monotonic(), time.process_time()
    edits, reads = await asyncio.gather(*(open_loop(rng, rate, seconds, one) for one in (edit, read)))
    pair_us, served = 1e6 * (time.process_time() - used_s) / len(edits), len(edits) / (time.monotonic() - began)
    await hand_back({"edits": waits(edits), "reads": waits(reads), "per_s": round(served), "pair_us": round(pair_us)})
    for answer in answers:
        subject.contents.check(*answer)
    await subject.check(home)


async def paced(grid, home, rng, seconds, pause_s=2.0, **_):
    async def save_again_and_again(subject):
        done = []
        while time.monotonic() < stop:
            await asyncio.sleep(rng.uniform(0.5, 1.5) * pause_s)
            done.append(await subject.write(8192, 4096, time.monotonic()))
        return done

    subjects = [await Subject().make(grid, 1 << 20) for _ in range(20 if pause_s else 100)]
    await hand_back()
    await asyncio.gather(*(subject.write(8192, 4096, time.monotonic()) for subject in subjects))
    await asyncio.sleep(1)
    stop, used_s = time.monotonic() + seconds, time.process_time()
    saves = [*itertools.chain(*await asyncio.gather(*map(save_again_and_again, subjects)))]
    await hand_back({"saves": waits(saves), "save_us": round(1e6 * (time.process_time() - used_s) / len(saves))})
    for subject in subjects:
        await subject.check(home)


async def saturated(grid, home, rng, seconds, **_):
    await paced(grid, home, rng, seconds, 0)


async def second(grid, home, rng, seconds, **_):
    async def own(subject, due):
        return await subject.write(rng.randrange(16_000), 1000, due)

    async def other(subject, due):
        async with tenfold.connect(home) as fresh:
            return await subject.write(rng.randrange(16_000), 1000, due, await fresh.open(subject.file.cap))

    async def both(rate, save):
        loops = (open_loop(rng, rate, seconds, lambda due, one=one: save(one, due)) for one in subjects)
        return waits(itertools.chain(*await asyncio.gather(*loops)))

    subjects = [await Subject().make(grid, 1 << 20) for _ in range(10)]
    await hand_back()
    await hand_back(dict(zip(("first", "second"), await asyncio.gather(both(2, own), both(0.2, other)), strict=True)))
    for subject in subjects:
        await subject.check(home)


async def starved(grid, home, mib, **_):
    content = os.urandom(mib << 20)
    await hand_back()
    began = time.monotonic()
    file = await grid.create(content)
    await hand_back({"mib": mib, "took_s": round(time.monotonic() - began, 1)})
    assert await file.read() == content


async def memory(grid, home, rng, mib, seconds, **_):
    files, sizes, stop = [await grid.create(b"") for _ in range(3)], [], time.monotonic() + seconds
    await hand_back()
    while time.monotonic() < stop:
        await (file := rng.choice(files)).replace(content := os.urandom(rng.randrange(mib << 19, mib << 20)))
        assert await file.read() == content
        del content
        sizes.append(round(memory_mib(os.getpid())))
    await hand_back({"rewrites": len(sizes), "memory_mib": sizes[:: -(-len(sizes) // 12)]})


CASES = {case.__name__: case for case in (busiest, paced, saturated, second, starved, memory)}


async def run(case, home, settings):
    async with tenfold.connect(home, timeout_s=30) as grid:
        await CASES[case](grid, home, rng=random.Random(settings.pop("seed")), **settings)


if __name__ == "__main__":
    asyncio.run(run(sys.argv[1], sys.argv[2], json.loads(sys.argv[3])))
