"""Inserted and removed bytes, through the API: what they send, how long they take, and what they do to later reads.

Each row's files are made in one household on fast lines, and changed or read in another that has never seen them. Every
content is checked. Bytes are those on the household's line, packets' headers included.
"""

import asyncio
import base64
import io
import json
import random
import statistics
import subprocess
import sys
import time
from pathlib import Path

import tenfold
from bench.contents import noise
from bench.field.site import field
from tenfold.format.caps import parse_cap

ROUNDS = 5
SPLICES = 40
WEAR_EDITS = 100_000
EDITS_A_VERSION = 100


def add_options(parser):
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"any of {', '.join(ROWS)} (default: all)")
    parser.add_argument("--large-mb", type=int, default=2000)
    parser.add_argument("--worn-mb", type=int, default=30)


def measure(options):
    def job(household, *arguments):
        device = made.start_module(
            household, __name__, made.home(household), json.dumps(arguments), stdout=subprocess.PIPE
        )
        said, _ = device.communicate()
        assert not device.returncode
        return json.loads(said)

    with field(options, 2) as made:
        made.found_cooperative()
        results = {}
        for name in options.rows or ROWS:
            size_mb = {"large": options.large_mb, "worn": options.worn_mb}.get(name)
            made.slow(False)
            caps = job(made.households[0], name, 0, size_mb)
            made.slow(True)
            results[name] = job(made.households[1], name, 1, size_mb, caps) | {"late_packets": made.late_packets()}
            print(name, results[name], file=sys.stderr)
        return results


def line_bytes():
    counts = Path("/proc/self/net/dev").read_text().partition("home:")[2].split()
    return int(counts[8]), int(counts[0])


async def timed(work, linger_s=1.0):
    before, started_at = line_bytes(), time.perf_counter()
    await work
    seconds = time.perf_counter() - started_at
    await asyncio.sleep(linger_s)
    sent, received = ((new - old) / 1e6 for old, new in zip(before, line_bytes(), strict=True))
    return {"s": seconds, "sent_mb": sent, "received_mb": received}


def medians(runs):
    figures = {key: round(statistics.median(run[key] for run in runs), 3) for key in runs[0]}
    return figures | {"worst_s": round(max(run["s"] for run in runs), 3)}


def notebook(rng):
    """50 MB, nearly all of it pictures, and a character more near the top."""
    cell = b'  {"cell_type": "code", "source": ["plot(%d)"],\n   "outputs": [{"data": {"image/png": "%s"}}]},\n'
    content = b"".join(cell % (n, base64.b64encode(rng.randbytes(75_000))) for n in range(500))
    return content, lambda size: [(40, 0, b"#")]


def csv(rng):
    """10 MB, and a row more in the middle."""
    row = b"%d,2026-01-%02d,member %d,paid,%d.00\n"
    content = b"".join(row % (n, n % 28 + 1, rng.randrange(40_000), rng.randrange(999)) for n in range(243_000))
    return content, lambda size: [(size // 2 + rng.randrange(100_000), 0, row % (0, 1, 2, 3))]


def scattered(rng):
    """30 MB, with a removal, a longer replacement and an insertion."""
    changes = (0.9, 300, b""), (0.5, 10, b"y" * 200), (0.1, 0, b"x" * 50)
    return rng.randbytes(30_000_000), lambda size: [
        (int(size * at) + rng.randrange(99_999), *rest) for at, *rest in changes
    ]


def saved_whole(document):
    async def prepare(grid, size_mb):
        return [str((await grid.create(document(random.Random(1))[0])).cap)]

    async def run(grid, size_mb, caps):
        content, changes = document(random.Random(1))
        content, file, runs = bytearray(content), await grid.open(caps[0]), []
        await file.stat()
        for _ in range(ROUNDS):
            for offset, length, data in changes(len(content)):
                content[offset : offset + length] = data
            runs.append(await timed(file.replace(io.BytesIO(content))))
        assert await file.read() == content
        return {"first": medians(runs[:1]), "all": medians(runs)}

    return prepare, run


async def prepare_large(grid, size_mb):
    file = await grid.create(b"")
    for offset in range(0, size_mb * 10**6, 10**8):
        await file.append(noise(b"large", offset, min(10**8, size_mb * 10**6 - offset)))
    return [str(file.cap)]


async def run_large(grid, size_mb, caps):
    """Saves of 100 bytes at new places, and at places just read. Those in place come first, while the file is plain."""
    rng, file, results = random.Random(1), await grid.open(caps[0]), {}

    async def saves(length, just_read, count=SPLICES):
        runs = []
        for _ in range(count):
            offset, data = rng.randrange(size_mb * 10**6 - 200), rng.randbytes(100)
            old = await file.read(offset, 200) if just_read else b""
            await asyncio.sleep(0.2)
            runs.append(await timed(file.splice(offset, 0, data) if not length else file.write(offset, data), 0.2))
            assert (await file.read(offset, 300)).startswith(data + old[length:])
        return medians(runs)

    async def first_reads():
        runs = []
        for _ in range(ROUNDS):
            async with tenfold.connect(fresh_device()) as other:
                await (await other.open(warming)).stat()
                reader = await other.open(file.cap.read_cap())
                runs.append(await timed(reader.read(rng.randrange(size_mb * 10**6 - 200), 100), 0.2))
        return medians(runs)

    warming = (await grid.create(b"")).cap.read_cap()
    for name, length in ("in_place", 100), ("insertion", 0), ("in_place_afterwards", 100):
        if not length:  # The table of extents still fits into the header.
            results["first_insertions"] = {
                "just_read": await saves(0, True, 12),
                "a_new_device_reads": await first_reads(),
            }
        results[name] = {"just_read": await saves(length, True), "new_place": await saves(length, False)}
        results[name]["a_new_device_reads"] = await first_reads()
    return results


def fresh_device():
    home = Path(sys.argv[1])
    (folder := home.with_name(f"{home.name}-{time.time_ns()}")).mkdir(0o700)
    for part in "keys.json", "roster":
        (folder / part).write_bytes((home / part).read_bytes())
    return folder


def wear(size_mb):
    """The versions of a file under random insertions and removals of up to 200 bytes."""
    rng, size = random.Random(2), size_mb * 10**6
    for _ in range(WEAR_EDITS // EDITS_A_VERSION):
        changes = []
        for _ in range(EDITS_A_VERSION):
            length = rng.randint(1, 200)
            offset, inserts = rng.randrange(size - length), rng.random() < 0.5
            changes.append((offset, 0, rng.randbytes(length)) if inserts else (offset, length, b""))
            size += length if inserts else -length
        yield changes


async def prepare_worn(grid, size_mb):
    content = bytearray(noise(b"worn", 0, size_mb * 10**6))
    file = await grid.create(content)
    for changes in wear(size_mb):

        async def apply(draft, changes=changes):
            for change in changes:
                await draft.splice(*change)

        await file.edit(apply)
        for offset, length, data in changes:
            content[offset : offset + length] = data
    return [str(file.cap), str((await grid.create(content)).cap)]


async def run_worn(grid, size_mb, caps):
    """A file after 100,000 insertions and removals, beside a fresh one with its content."""
    rng, results = random.Random(3), {}
    files = [await grid.open(parse_cap(cap).read_cap()) for cap in caps]
    content = await files[1].read()

    async def check(file, offset, length):
        assert await file.read(offset, length) == content[offset : offset + length]

    for name, file in zip(("worn", "fresh"), files, strict=True):
        whole = [await timed(check(file, 0, len(content))) for _ in range(3)]
        parts = [await timed(check(file, rng.randrange(len(content)), 30_000), 0.05) for _ in range(100)]
        results[name] = {"chunks": file.latest.header.chunks, "whole": medians(whole), "30_kb": medians(parts)}
    return results


ROWS = {
    **{document.__name__: saved_whole(document) for document in (notebook, csv, scattered)},
    "large": (prepare_large, run_large),
    "worn": (prepare_worn, run_worn),
}


async def main(home, name, step, *arguments):
    async with tenfold.connect(home, timeout_s=60) as grid:
        print(json.dumps(await ROWS[name][step](grid, *arguments)))


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1], *json.loads(sys.argv[2])))
