"""Large saves from a household: their time, and the bytes that each uplink carries for each byte. Use --servers 10.

Each is a new file from a new process. Meanwhile a second device in the household makes small saves, and so does one in
another household, which feels only the volunteers' lines. Everything is read back. The limit is one copy on the line.
"""

import asyncio
import dataclasses
import filecmp
import json
import os
import select
import subprocess
import sys
import time
from pathlib import Path

import tenfold
from bench.field.site import HOUSEHOLD, field
from bench.figures import summary

SMALL_GAP_S, QUIET_BYTES = 0.15, 300_000


def add_options(parser):
    parser.add_argument("--mbit", type=float, default=20, help="the household's uplink")
    parser.add_argument("--mb", type=float, nargs="+", default=[3, 11, 70])
    parser.add_argument("--count", type=int, default=3, help="of each size")
    parser.add_argument("--beside", action="store_true", help="make the small saves, whose bytes then count too")
    parser.add_argument("--sources", type=Path, nargs="*", default=[], help="other src/ folders, which take turns")


def measure(options):
    line = dataclasses.replace(HOUSEHOLD, up_mbit=options.mbit, down_mbit=max(options.mbit, HOUSEHOLD.down_mbit))
    pipes, found, saved = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}, {}, []
    with field(options, 2, line) as made:
        made.slow(True)  # Or the servers would remember each other as near.
        made.found_cooperative()
        home, other = made.households
        homes = {"same line": (home, made.new_device(home, "small")), "other line": (other, made.home(other))}
        small = {name: made.start_module(n, __name__, at, **pipes) for name, (n, at) in homes.items() if options.beside}
        for device in small.values():
            device.stdout.readline()
        for mb in options.mb:
            for source in [None, *options.sources] * options.count:
                (path := made.scratch / f"sent-{len(saved)}").write_bytes(os.urandom(int(mb * 1e6)))
                before, env = made.traffic(), os.environ | ({"PYTHONPATH": str(source)} if source else {})
                saving = made.start_module(home, __name__, made.home(home), path, env=env, **pipes)
                cap, began, ended = json.loads(saving.communicate()[0])
                sent = [(now[0] - then[0]) / mb / 1e6 for now, then in zip(settled(made), before, strict=True)]
                row = found.setdefault(f"{mb:g} MB {source or ''}".strip(), {"limit_s": 8 * mb / options.mbit})
                figures = {"s": ended - began, "member": sent[home], "volunteers": sum(sent[:home])}
                for name, figure in (figures | {"busiest": max(sent[:home])}).items():
                    row.setdefault(name, []).append(round(figure, 2))
                saved.append((row, cap, path, began, ended))
        for name, device in small.items():
            waits = json.loads(device.communicate("\n")[0])
            for row in found.values():
                spells = [spell for own, _, _, *spell in saved if own is row]
                figures = summary(wait_s for at, wait_s in waits if any(began < at < ended for began, ended in spells))
                row[name] = {key: figures.get(key) for key in ("count", "p50_ms", "p90_ms", "p99_ms")}
        found["late_packets"] = made.late_packets()
        made.slow(False)
        for _, cap, path, *_ in saved:
            made.as_member(other, "get", cap, back := path.with_suffix(".back"))
            assert filecmp.cmp(path, back, shallow=False)
            back.unlink()
    return found


def settled(made):
    """The traffic, once the slowest holders have their shares too."""
    before = made.traffic()
    while True:
        time.sleep(2)
        after = made.traffic()
        if all(now[1] - then[1] < QUIET_BYTES for now, then in zip(after, before, strict=True)):
            return after
        before = after


async def save_large(home, path):
    data = Path(path).read_bytes()
    async with tenfold.connect(home) as grid:
        began, file = time.monotonic(), await grid.create(data)
        print(json.dumps([str(file.cap), began, time.monotonic()]))


async def save_small(home):
    waits, content = [], bytearray(os.urandom(64 << 10))
    async with tenfold.connect(home) as grid:
        file = await grid.create(bytes(content))
        print(flush=True)
        while not select.select([sys.stdin], [], [], 0)[0]:
            at, began = len(waits) % 16 * 4096, time.monotonic()
            content[at : at + 500] = change = os.urandom(500)
            await file.write(at, change)
            waits.append((began, time.monotonic() - began))
            await asyncio.sleep(SMALL_GAP_S)
    async with tenfold.connect(home) as grid:
        assert await (await grid.open(file.cap)).read() == content
    print(json.dumps(waits))


if __name__ == "__main__":
    asyncio.run((save_large if sys.argv[2:] else save_small)(*sys.argv[1:]))
