"""The transport on awkward lines, with real TCP and real queues. Run it with --easy --servers 10.

idle      The share of an idle uplink that one upload uses.
crowded   The same beside one CUBIC flow, which begins first or second.
thin      `cp -r` of many small files down a thin line.
poor      Small saves where the network treats datagrams badly, beside the same where it blocks them all.
"""

import asyncio
import dataclasses
import json
import os
import socket
import subprocess
import sys
import time

import tenfold
from bench.field.site import HOUSEHOLD, PORT, field
from bench.figures import summary

SINK_PORT = 7400
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
WIRE_BYTES = 3.75
"""Sent to all ten for each byte of a file."""
MANGLING = {
    "clean": ("", ""),
    "blocked": ("drop", "drop"),
    "full ones lost going out": ("udp length > 1300 drop", ""),
    "full ones lost coming in": ("", "udp length > 1300 drop"),
    "30% lost": ("numgen random mod 10 < 3 drop",) * 2,
    "policed": ("limit rate over 50/second drop",) * 2,
}


def add_options(parser):
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"any of {', '.join(CASES)} (default: all)")
    parser.add_argument("--mbit", type=float, nargs="+", help="the lines to try")
    parser.add_argument(
        "--files", nargs="+", default=["200x60000", "20x1000000"], metavar="COUNTxBYTES", help="for thin"
    )
    parser.add_argument("--seconds", type=float, default=15, help="of each upload, if it had the line to itself")


def measure(options):
    return {name: figures for case in options.cases or CASES for name, figures in CASES[case](options)}


def upload(made, mbit, seconds, rival_after_s=None):
    """Shares of the line, from the first second until the save returns."""
    (home,), rival = made.households, None
    device = made.start_module(
        home, __name__, "save", made.home(home), int(mbit * 125_000 * seconds / WIRE_BYTES), **PIPES
    )
    device.stdout.readline()
    if rival_after_s is not None:
        sink = made.start_module(0, __name__, "sink", **PIPES)
        sink.stdout.readline()
        rival = made.start_module(home, __name__, "flood", made.address(0), max(0, rival_after_s))
        time.sleep(max(0, -rival_after_s))

    def counts():
        if rival:
            print(file=sink.stdin, flush=True)
        return time.monotonic(), made.traffic()[home][0], int(sink.stdout.readline()) * 1.04 if rival else 0

    print(file=device.stdin, flush=True)
    before = counts()
    while made.traffic()[home][0] - before[1] < 100_000 and not rival:
        time.sleep(0.005)  # The device codes a file before it sends any.
        before = time.monotonic(), *before[1:]
    try:
        saved = device.wait(8 * seconds) == 0
    except subprocess.TimeoutExpired:
        saved = False
    took_s, sent, rivals = (after - earlier for after, earlier in zip(counts(), before, strict=True))
    for process in [device, *((rival, sink) if rival else ())]:
        process.kill()
        process.wait()
    line = mbit * 125_000 * took_s
    return {
        "saved": saved,
        "s": round(took_s, 1),
        "share": round((sent - rivals) / line, 2),
        "rival": round(rivals / line, 2),
    }


def idle(options):
    for mbit in options.mbit or (1, 5, 20, 100, 300):
        with field(options, 1, dataclasses.replace(HOUSEHOLD, up_mbit=mbit, down_mbit=1000)) as made:
            made.found_cooperative()
            made.slow(True)
            yield f"idle {mbit:g}", upload(made, mbit, options.seconds)


def crowded(options):
    for mbit in options.mbit or (20,):
        with field(options, 1, dataclasses.replace(HOUSEHOLD, up_mbit=mbit)) as made:
            made.found_cooperative()
            made.slow(True)
            for name, after_s in ("first", -3), ("second", 2):
                yield f"crowded {mbit:g}, CUBIC {name}", upload(made, mbit, options.seconds, after_s)


def thin(options):
    for mbit in options.mbit or (5, 10):
        with field(options, 2, dataclasses.replace(HOUSEHOLD, down_mbit=mbit)) as made:
            made.found_cooperative()
            here, there = made.households
            for count, size in (map(int, files.split("x")) for files in options.files):
                (source := made.scratch / f"source-{size}").mkdir()
                for number in range(count):
                    (source / str(number)).write_bytes(os.urandom(size))
                made.as_member(here, "cp", "-r", f"{source}/.", cap := made.as_member(here, "mkdir").strip())
                made.slow(True)
                before, started_at, back = made.traffic()[there][1], time.monotonic(), made.scratch / f"back-{size}"
                code = made.start(there, made.tenfold, "cp", "-r", cap, back, "--home", made.home(there)).wait()
                took_s, got = time.monotonic() - started_at, made.traffic()[there][1] - before
                made.slow(False)
                whole = sum(path.read_bytes() == (source / path.name).read_bytes() for path in back.iterdir())
                figures = {"exit": code, "whole": whole, "s": round(took_s, 1), "ratio": round(got / count / size, 2)}
                yield f"thin {mbit:g}, {count} files of {size}", figures | {"least_s": count * size / mbit / 125_000}


def poor(options):
    with field(options) as made:
        made.found_cooperative()
        made.slow(True)
        (home,) = made.households
        for name, (out, back) in MANGLING.items():
            # Each is dropped where it arrives, so that its sender is told of no error.
            for host in *made.servers, home:
                rule = (
                    f"udp sport {PORT} {back}"
                    if host == home
                    else f"udp dport {PORT} ip saddr {made.address(home)} {out}"
                )
                chain = f"chain in {{ type filter hook input priority 0; {rule}; }};"
                assert not made.start(host, "nft", f"flush ruleset; table ip poor {{ {chain} }}").wait()
            device = made.start_module(home, __name__, "edit", made.home(home), options.seconds, **PIPES)
            for kind, waits in json.loads(device.communicate()[0]).items():
                yield f"{name}: {kind}", {key: summary(waits).get(key) for key in ("p50_ms", "p90_ms", "p99_ms")}


CASES = {case.__name__: case for case in (idle, crowded, thin, poor)}


async def save(home, size):
    data = os.urandom(int(size))
    async with tenfold.connect(home) as grid:
        print(flush=True)
        sys.stdin.readline()
        await grid.create(data)
        os._exit(0)


async def edit(home, seconds):
    """Saves of one chunk, each with a read of another by a second device. The first second's are left out."""
    waits, content = {"save": [], "read": []}, bytearray(os.urandom(1 << 20))
    async with tenfold.connect(home) as writer, tenfold.connect(home) as reader:
        written = await writer.create(bytes(content))
        opened, started_at = await reader.open(written.cap), time.monotonic()
        while (began := time.monotonic()) < started_at + float(seconds):
            at = 4096 * int.from_bytes(os.urandom(1))
            content[at : at + 4096] = data = os.urandom(4096)
            await written.write(at, data)
            saved_at = time.monotonic()
            assert await opened.read(at, 4096) == data
            if began > started_at + 1:
                waits["save"].append(saved_at - began)
                waits["read"].append(time.monotonic() - saved_at)
    print(json.dumps(waits))


async def sink():
    got = 0

    async def drain(reader, _):
        nonlocal got
        while data := await reader.read(1 << 16):
            got += len(data)

    await asyncio.start_server(drain, port=SINK_PORT, family=socket.AF_INET)
    while True:
        print(got, flush=True)
        await asyncio.to_thread(sys.stdin.readline)


async def flood(address, after_s):
    time.sleep(float(after_s))
    with socket.socket() as flow:
        flow.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        flow.connect((address, SINK_PORT))
        while True:
            flow.sendall(bytes(1 << 16))


if __name__ == "__main__":
    asyncio.run({job.__name__: job for job in (save, edit, sink, flood)}[sys.argv[1]](*sys.argv[2:]))
