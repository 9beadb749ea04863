"""Many new files at once over a thin uplink, through cp -r, fsspec, WebDAV, a mount and the API.

Each way reports how many files a second household then reads back whole, the bytes sent against those of the files'
ten shares, and the peak memory of the process that sent them. Packet headers alone add 4% to the bytes.
"""

import asyncio
import contextlib
import dataclasses
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import tenfold
from bench.field.rows import webdav
from bench.field.site import HOUSEHOLD, field
from tenfold.format.chunks import RECORD_BYTES, TOTAL_SHARES, chunk_count

OPEN_S = 6
"""How long a program keeps its files open on the mount."""


def add_options(parser):
    parser.add_argument("ways", nargs="*", metavar="WAY", help=f"any of {', '.join(WAYS)} (default: all)")
    parser.add_argument("--mbit", type=float, default=20, help="the household's uplink")
    parser.add_argument("--files", type=int, default=64)
    parser.add_argument(
        "--bytes", type=int, nargs="+", default=[1_000_000, 1_200_000], help="sizes, which the files take in turn"
    )


def measure(options):
    with field(options, 2, dataclasses.replace(HOUSEHOLD, up_mbit=options.mbit)) as made:
        made.found_cooperative()
        rng, sizes = random.Random(options.seed), (options.bytes * options.files)[: options.files]
        (source := made.scratch / "source").mkdir()
        for number, size in enumerate(sizes):
            (source / f"photo-{number}").write_bytes(rng.randbytes(size))
        results = {}
        for name in options.ways or WAYS:
            results[name] = upload(made, WAYS[name], source, sum(map(chunk_count, sizes)) * RECORD_BYTES * TOTAL_SHARES)
            print(name, results[name], file=sys.stderr)
        return results


def upload(made, way, source, share_bytes):
    here, there = made.households
    cap = made.as_member(here, "mkdir").strip()
    made.slow(True)
    before, started_at = made.traffic()[here][0], time.perf_counter()
    confirmed, peak_kib = way(made, here, source, cap)
    seconds, sent = time.perf_counter() - started_at, made.traffic()[here][0] - before
    made.slow(False)
    made.as_member(there, "cp", "-r", cap, back := made.scratch / f"back-{way.__name__}")
    whole = sum(path.read_bytes() == (source / path.name).read_bytes() for path in back.iterdir())
    figures = {"s": round(seconds), "sent_ratio": round(sent / share_bytes, 2), "peak_mib": peak_kib >> 10}
    return {"confirmed": confirmed, "whole": whole} | figures


def ended(process):
    """Whether it succeeded, and its peak memory."""
    _, status, usage = os.wait4(process.pid, 0)
    return status == 0, usage.ru_maxrss


def peak_kib(process):
    return int(Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split()[0])


def by_cp(made, host, source, cap):
    return ended(made.start(host, made.tenfold, "cp", "-r", f"{source}/.", cap, "--home", made.home(host)))


def by_fsspec(made, host, source, cap):
    return ended(made.start_module(host, __name__, "put_all", made.home(host), source, cap))


def by_gather(made, host, source, cap):
    return ended(made.start_module(host, __name__, "create_all", made.home(host), source, cap))


def by_webdav(made, host, source, cap):
    with webdav.serving(made, host, cap) as (server, settings):
        command = "rclone", "copy", "--transfers=16", source, ":webdav:"
        return made.start(host, *command, env=os.environ | settings).wait() == 0, peak_kib(server)


def by_mount(made, host, source, cap):
    (folder := made.scratch / "mounted").mkdir()
    command = made.tenfold, "mount", cap, folder, "--home", made.home(host)
    with made.start(host, *command, stdout=subprocess.PIPE) as mount, contextlib.ExitStack() as stack:
        stack.callback(mount.terminate)
        assert mount.stdout.readline(), "the mount did not start"
        try:
            with contextlib.ExitStack() as files:
                for path in source.iterdir():
                    files.enter_context((folder / path.name).open("wb")).write(path.read_bytes())
                time.sleep(OPEN_S)
        except OSError:
            return False, peak_kib(mount)
        return True, peak_kib(mount)


WAYS = {way.__name__.removeprefix("by_"): way for way in (by_cp, by_fsspec, by_webdav, by_mount, by_gather)}


def put_all(home, source, cap):
    import fsspec

    fsspec.filesystem("tenfold", home=home).put(f"{source}/*", f"{cap}/")


def create_all(home, source, cap):
    async def create(folder, path):
        with path.open("rb") as data:
            await (folder / path.name).create(data)

    async def gather():
        async with tenfold.connect(home) as grid:
            await asyncio.gather(*(create(grid.path(cap), path) for path in Path(source).iterdir()))

    asyncio.run(gather())


if __name__ == "__main__":
    {"put_all": put_all, "create_all": create_all}[sys.argv[1]](*sys.argv[2:])
