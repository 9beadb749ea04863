"""Four of a large file's holders vanish without a word: how long the next save takes, and the saves after it."""

import asyncio
import json
import math
import os
import random
import signal
import subprocess
import sys
import tempfile
import time

import tenfold
from bench.field.site import field
from bench.figures import summary

MIB, EDIT_BYTES = 1 << 20, 1000
OTHER_FILE_BYTES = 200_000


def add_options(parser):
    parser.add_argument("--size-mib", type=int, default=256)
    parser.add_argument("--vanished", type=int, default=4)
    parser.add_argument("--others", type=int, default=600, help="further files, which fill the groups")
    parser.add_argument("--saves", type=int, default=30, help="before, and after the first one")
    parser.add_argument("--limit", type=float, default=300, help="seconds after which the first save is given up")


def measure(options):
    from tenfold.config.device import load_device

    with field(options) as made:
        made.found_cooperative()
        (household,) = made.households
        home, pipes = made.home(household), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        numbers = {server.key.hex(): int(server.name[1:]) for server in load_device(home).roster.servers}
        device = made.start_module(household, __name__, home, options.size_mib, options.others, options.limit, **pipes)
        cap, holders = device.stdout.readline().strip(), []
        while len(holders) < 10:
            check = made.start(household, made.tenfold, "check", cap, "--json", "--home", home, **pipes)
            holders = [numbers[server["id"]] for server in json.loads(check.communicate()[0])["servers"]]

        def ask(what):
            print(what, file=device.stdin, flush=True)
            return json.loads(device.stdout.readline())

        made.slow(True)
        with made.forgetting_pages():
            calm = ask(options.saves)
            for server in random.Random(options.seed).sample(holders, options.vanished):
                made.running[server].send_signal(signal.SIGSTOP)
            (first,) = ask(1)
            after = ask(options.saves) if first < math.inf else []
            assert first == math.inf or ask("check"), "the file lacks a confirmed edit"
    return {"calm": summary(calm), "next save": {"seconds": round(first, 1)}, "after it": after and summary(after)}


async def device(home, size, others, limit_s):
    """Makes the files, and then as many saves as each line of standard input says."""
    confirmed, places = {}, iter(random.sample(range(0, size - EDIT_BYTES, EDIT_BYTES), 500))

    async def save():
        """A member whose save fails tries again at once, so the wait is that for all the tries."""
        await asyncio.sleep(random.uniform(0.1, 0.5))
        offset, data, began = next(places), os.urandom(EDIT_BYTES), time.monotonic()
        while time.monotonic() < began + limit_s:
            try:
                await file.write(offset, data)
            except tenfold.TenfoldError:
                continue
            confirmed[offset] = data
            return time.monotonic() - began
        return math.inf

    async with tenfold.connect(home) as grid:
        for _ in range(0, others, 10):
            await asyncio.gather(*(grid.create(os.urandom(OTHER_FILE_BYTES)) for _ in range(10)))
        with tempfile.TemporaryFile() as content:
            content.writelines(os.urandom(MIB) for _ in range(size // MIB))
            content.seek(0)
            file = await grid.create(content)
        print(file.cap, flush=True)
        while asked := (await asyncio.to_thread(sys.stdin.readline)).strip():
            if asked == "check":
                async with tenfold.connect(home) as fresh:
                    other = await fresh.open(file.cap)
                    answer = all([await other.read(offset, EDIT_BYTES) == data for offset, data in confirmed.items()])
            else:
                answer = [await save() for _ in range(int(asked))]
            print(json.dumps(answer), flush=True)


if __name__ == "__main__":
    asyncio.run(device(sys.argv[1], int(sys.argv[2]) * MIB, int(sys.argv[3]), float(sys.argv[4])))
