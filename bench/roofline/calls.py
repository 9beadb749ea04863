"""Where a small save's or read's processor time goes, function by function, on the device or on one server.

Operations come 33 a second, so the caches are as cold as they really are. The profiler adds about a microsecond to each
call. The count of calls does not depend on how busy the machine is.
"""

import argparse
import asyncio
import cProfile
import json
import os
import pstats
import random
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from compare import command

import tenfold

CHUNK, CHUNKS, FILES, PLACES = 4096, 4096, 4, 16


def serve(folder, output):
    """A server that profiles its main thread from one SIGUSR1 to the next."""
    from tenfold.server.run import run_server

    profile, turns = cProfile.Profile(), iter(range(2))

    def toggle():
        profile.dump_stats(output) if next(turns) else profile.enable()

    def on_listening():
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, toggle)
        print(flush=True)

    run_server(Path(folder), on_listening)


async def drive(home, options, toggle):
    async with tenfold.connect(home) as writer, tenfold.connect(shutil.copytree(home, f"{home}-2")) as reader:
        written = [await writer.create(os.urandom(CHUNK * CHUNKS)) for _ in range(FILES)]
        opened = [await reader.open(file.cap) for file in written]
        places = random.sample(range(CHUNKS), PLACES)

        async def operate(turn):
            if options.kind == "save":
                await written[turn % FILES].write(places[turn // FILES % PLACES] * CHUNK, random.randbytes(CHUNK))
            elif options.kind == "read":
                await opened[turn % FILES].read(random.randrange(CHUNKS) * CHUNK, CHUNK)
            elif options.kind in ("poll", "opening"):
                known = reader.peers.groups.known(written[0].cap.index)
                for key in known.view.servers if options.kind == "opening" else ():
                    reader.peers.link(key).reset()
                await asyncio.gather(*(reader.peers.ask(key, known.request(), 3) for key in known.view.servers))

        for turn in range(2 * FILES * PLACES):
            await operate(turn)
        await asyncio.sleep(options.settle)
        toggle()
        for turn in range(options.count):
            await asyncio.sleep(1 / 33)
            await operate(turn)
        toggle()


def show(stats, options):
    rows = [
        (own_s * 1e6 / options.count, calls / options.count, file.rpartition("tenfold/")[2][-40:], name)
        for (file, _, name), (_, calls, own_s, _, _) in stats.stats.items()
        if "'poll'" not in name
    ]
    times, counts = Counter(), Counter()
    for own_us, calls, file, _ in rows:
        times[file] += own_us
        counts[file] += calls
    print(f"{'µs':>8}{'calls':>8}  for each operation. '~' is native code, whose time includes waiting for the disk.")
    for own_us, calls, file, name in sorted(rows, reverse=True)[: options.top]:
        print(f"{own_us:8.1f}{calls:8.2f}  {file} {name}")
    print()
    for file, own_us in times.most_common(options.top // 2):
        print(f"{own_us:8.1f}{counts[file]:8.2f}  {file}")
    print(f"{times.total() - times['~']:8.1f}{counts.total() - counts['~']:8.2f}  all Python")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("side", choices=("device", "server"))
    parser.add_argument(
        "kind", choices=("save", "read", "poll", "opening", "idle"), help="idle has 33 empty turns a second"
    )
    parser.add_argument("--count", type=int, default=300)
    parser.add_argument("--settle", type=float, default=3)
    parser.add_argument("--top", type=int, default=60)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="calls-") as scratch:
        grid, output, server = Path(scratch, "grid"), f"{scratch}/profile", None
        command("grid", "up", "--dir", grid, "--servers", 10)
        try:
            layout, profile, turns = json.loads((grid / "grid.json").read_text()), cProfile.Profile(), iter(range(2))
            if options.side == "server":
                from tenfold.grid import processes
                from tenfold.grid.layout import Layout

                processes.stop([folder := Layout(grid).server(0)])
                arguments = sys.executable, __file__, "--serve", folder, output
                server = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
                server.stdout.readline()

            def toggle():
                if server:
                    server.send_signal(signal.SIGUSR1)
                else:
                    profile.dump_stats(output) if next(turns) else profile.enable()

            asyncio.run(drive(layout["home"], options, toggle))
        finally:
            if server:
                server.terminate()
                server.wait()
            command("grid", "down", "--dir", grid)
        show(pstats.Stats(output), options)


if __name__ == "__main__":
    serve(*sys.argv[2:]) if sys.argv[1:2] == ["--serve"] else main()
