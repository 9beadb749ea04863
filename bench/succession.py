"""What replacing the keeper costs those who are saving: `python bench/succession.py [--old OLD/bin/tenfold]`.

Each member appends to a file of their own at a fixed rate, timed from the scheduled start, and checks it at the end.
With `--old`, that release founds the grid, and the servers are first upgraded one at a time.
"""

import argparse
import asyncio
import json
import os
import signal
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import tenfold

NEW = sys.executable, "-m", "tenfold"


async def run(*arguments, program=NEW):
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(*program, *map(str, arguments), stdout=pipe, stderr=pipe)
    out, err = await process.communicate()
    assert not process.returncode, err.decode()
    return out.decode().strip()


class Load:
    def __init__(self):
        self.phase = "starting"
        self.waits = defaultdict(list)

    async def save(self, home, gap_s):
        async def append(number, phase):
            await file.append(b"%d," % number)
            self.waits[phase].append(time.monotonic() - began_s - number * gap_s)

        async with tenfold.connect(home) as grid:
            file, count, began_s = await grid.create(b""), 0, time.monotonic()
            async with asyncio.TaskGroup() as saves:
                while self.phase:
                    saves.create_task(append(count, self.phase))
                    count += 1
                    await asyncio.sleep(began_s + count * gap_s - time.monotonic())
            assert sorted(map(int, (await file.read()).split(b",")[:-1])) == list(range(count))


async def upgrade():
    for server in json.loads(Path("grid.json").read_text())["servers"]:
        os.kill(server["pid"], signal.SIGTERM)
        while os.path.exists(f"/proc/{server['pid']}/exe"):
            await asyncio.sleep(0.05)
        await run("grid", "start", "--dir", ".", server["index"])
        await run("server", "status", "--wait", "--dir", f"servers/{server['index']}")
    await run("coop", "enable", "protocol-5")
    await run("publish", "cooperative/roster", "--home", "home")


async def change_keeper(load, arguments):
    if arguments.old:
        load.phase = "upgrading"
        await upgrade()
    await asyncio.sleep(5)
    load.phase = "before"
    await asyncio.sleep(arguments.seconds)
    load.phase = "naming trustees"
    await run("coop", "trustees", *[await run("trustee", "new", name, "--dir", name) for name in "abcde"])
    await run("publish", "cooperative/roster", "--home", "home")
    while f"\n{arguments.members} of " not in await run("coop", "trustees"):
        await asyncio.sleep(1)
    mark = (await run("coop", "propose", "cooperative/roster", "--not-stolen", "--dir", "new")).split()[-1]
    codes = [await run("trustee", "sign", "new/succession.txt", "--fingerprint", mark, "--dir", name) for name in "abc"]
    load.phase = "succession, renewal"
    print(await run("coop", "take-over", *codes, "--dir", "new"))
    await asyncio.sleep(arguments.renewal)
    load.phase = "after"
    await asyncio.sleep(arguments.seconds)
    load.phase = ""


async def main(arguments):
    program, load = [arguments.old] if arguments.old else NEW, Load()
    await run("grid", "up", "--dir", ".", "--servers", arguments.servers, program=program)
    try:
        homes = [f"member-{number}" for number in range(arguments.members)]
        for home in homes:
            await run("join", await run("coop", "invite", home, program=program), "--home", home, program=program)
        Path("minutes").write_text("minutes")
        cap = await run("put", "minutes", "--home", homes[0], program=program)
        gap_s = len(homes) / arguments.rate
        await asyncio.gather(change_keeper(load, arguments), *(load.save(home, gap_s) for home in homes))
        await run("append", cap, "minutes", "--home", homes[-1])
        assert await run("get", cap, "--home", homes[0]) == "minutes" * 2
    finally:
        await run("grid", "down", "--dir", ".")
    print(f"{'':20} {'saves':>6} {'median':>8} {'p99':>8} {'longest':>8}  (ms; none failed)")
    for phase, waits in load.waits.items():
        figures = statistics.median(waits), sorted(waits)[len(waits) * 99 // 100], max(waits)
        print(f"{phase:20} {len(waits):6}", *(f"{1000 * figure:8.1f}" for figure in figures))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old", type=os.path.abspath)
    for name, default in ("servers", 12), ("members", 4), ("rate", 100), ("seconds", 10), ("renewal", 70):
        parser.add_argument(f"--{name}", type=int, default=default)
    chosen = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        asyncio.run(main(chosen))
