#!/usr/bin/env python3
"""The main job: one device saves small changes to large files while another reads them. Prints JSON.

An open loop, timed from each operation's scheduled start; a failure is an infinite wait (null). Every read is checked,
and so is every byte of every file afterwards. It uses only the command line and the API that never change, so it times
whichever Tenfold is installed for the interpreter that runs it.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import resource
import signal
import socket
import struct
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import localgrid
import uvloop
from contents import Contents, Write, check_ledger
from figures import FAILED, summary
from pacing import Weighted, arrivals, open_loop, popular

import tenfold

FAULTS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
CHECK_BYTES = 8 << 20


def size(text: str) -> int:
    shift = 10 * (1 + "KMG".find(text[-1].upper()))
    return int(text[:-1] if shift else text) << shift


def size_mix(text: str) -> Weighted[int]:
    parts = [part.partition(":") for part in text.split(",")]
    return Weighted([size(length) for length, _, _ in parts], [float(weight or 1) for _, _, weight in parts])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--sizes", default="16M", help="file sizes, such as 1M,128M,2G; each gets the same traffic")
    add("--files", type=int, default=1, help="files of each size")
    add("--skew", type=float, default=1.0, help="Zipf exponent of their popularity")
    add("--edits", type=size_mix, default="4K", help="edit sizes with weights, such as 100:30,4K:69,1M:1")
    add("--read-size", type=size, default="4K", help="bytes in a read")
    add("--reads", type=float, default=0.5, help="share of operations that are reads")
    add("--appends", type=float, default=0.0, help="share of saves that append to a ledger")
    add("--second-writer", type=float, default=0.0, metavar="SHARE", help="share of saves that the reader makes")
    add("--rate", type=float, default=100, help="operations a second; 0 runs them back to back")
    add("--seconds", type=float, default=20, help="length of the timed run")
    add("--warm-up", type=float, default=2, help="seconds of the same load before it")
    add("--aligned", action="store_true", help="offsets are multiples of 4 KiB, as from a mounted file system")
    add("--read-first", action="store_true", help="the saving device has just read the place that it changes")
    add("--cold", action="store_true", help="each save is made by a new device with no connections")
    add("--fault", choices=FAULTS, help="what happens to three of the ten servers a third of the way through")
    add("--beside", type=size, metavar="SIZE", help="another device uploads files of this size throughout")
    add("--uvloop", action="store_true", help="run the devices on uvloop")
    add("--home", help="a device folder of a running grid; otherwise ten servers are started")
    add("--scratch", type=Path, help="where the grid and the files go")
    add("--seed", type=int, help="fixes the schedule and the offsets; the data is always fresh")
    options = parser.parse_args()
    if options.fault and options.home:
        parser.error("--fault needs a grid of the benchmark's own, so it cannot go with --home")
    return options


@dataclass
class Subject:
    label: str
    cap: str
    contents: Contents
    writer: Any = None
    reader: Any = None


def upload(label: str, home: str, scratch: Path | None) -> Subject:
    contents = Contents(size(label))
    with tempfile.NamedTemporaryFile(dir=scratch) as source:
        source.writelines(contents.first_version())
        source.flush()
        return Subject(label, localgrid.tenfold("put", source.name, "--home", home), contents)


@contextlib.contextmanager
def uploading(length: int, home: str, scratch: Path | None) -> Iterator[list[float]]:
    """Upload one file after another, and yield a list that gets the time each took. Sealing hides the zeros."""
    took_s, stop = [], threading.Event()

    def repeat() -> None:
        while not stop.is_set():
            began = time.monotonic()
            localgrid.tenfold("put", source.name, "--home", home)
            took_s.append(time.monotonic() - began)

    with tempfile.NamedTemporaryFile(dir=scratch) as source, ThreadPoolExecutor(1) as thread:
        source.truncate(length)
        uploads = thread.submit(repeat)
        try:
            yield took_s
        finally:
            stop.set()
            uploads.result()


def bytes_by_socket() -> dict[str, tuple[int, int]]:
    """What this process has sent and received on each TCP connection that it still has open."""
    counts = {}
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if (inode := os.readlink(f"/proc/self/fd/{name}")).startswith("socket:"):
                with socket.fromfd(int(name), socket.AF_INET, socket.SOCK_STREAM) as link:
                    info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136)
                counts[inode] = struct.unpack_from("QQ", info, 120)
    return counts


DATAGRAM_BYTES = [0, 0]


def count_datagrams() -> None:
    """Sent and received, since the kernel keeps no count for a UDP socket. Earlier releases are not counted."""
    try:
        from tenfold.net import _sockets
    except ImportError:
        return

    send, receive = _sockets.send, _sockets.receive

    def counted_send(*arguments):
        DATAGRAM_BYTES[0] += len(arguments[-1])
        return send(*arguments)

    def counted_receive(*arguments):
        arrivals = receive(*arguments)
        DATAGRAM_BYTES[1] += sum(len(data) for data, *_ in arrivals)
        return arrivals

    _sockets.send, _sockets.receive = counted_send, counted_receive


def socket_bytes() -> tuple[int, int]:
    counts = [*bytes_by_socket().values(), DATAGRAM_BYTES]
    return sum(sent for sent, _ in counts), sum(received for _, received in counts)


class Run:
    def __init__(self, options: argparse.Namespace, home: str, grid: localgrid.LocalGrid | None) -> None:
        self.options, self.home, self.grid = options, home, grid
        self.rng = random.Random(options.seed)
        self.by_size = [
            popular([upload(label, home, options.scratch) for _ in range(options.files)], options.skew)
            for label in options.sizes.split(",")
        ]
        self.subjects = [subject for group in self.by_size for subject in group.items]
        self.waits: defaultdict[str, list[float]] = defaultdict(list)
        self.answers: list[tuple[Subject, int, int, bytes, float, float]] = []
        self.appends: list[Write] = []
        self.ledger: Any = None
        self.faulted = False
        self.next_save = self._draw_save()

    async def measure(self) -> dict[str, Any]:
        options = self.options
        os.sync()
        count_datagrams()
        async with tenfold.connect(self.home) as writer, tenfold.connect(self.home) as reader:
            self.ledger = await writer.create(b"")
            for subject in self.subjects:
                subject.writer, subject.reader = await writer.open(subject.cap), await reader.open(subject.cap)
                await subject.writer.write(0, await subject.reader.read(0, 1))
            await self._load(options.warm_up)
            self.waits.clear()
            if options.fault:
                asyncio.get_running_loop().call_later(options.seconds / 3, self._inject_fault)
            connections = bytes_by_socket().keys()
            before = self._usage()
            await self._load(options.seconds)
            after = self._usage()
            if not connections <= bytes_by_socket().keys():  # A closed one has taken its counts with it.
                after = {name: amount for name, amount in after.items() if not name.endswith("_bytes")}
        report: dict[str, Any] = {name: summary(waits) for name, waits in sorted(self.waits.items())}
        count = max(1, len(self.waits["start_lag"]))
        report["per_operation"] = {name: round((after[name] - before[name]) / count, 1) for name in after}
        report["client_peak_mib"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        return report

    def _usage(self) -> dict[str, float]:
        usage = {"client_cpu_us": time.process_time() * 1e6}
        if not self.options.cold and not self.options.fault:
            usage["sent_bytes"], usage["received_bytes"] = socket_bytes()
        if self.grid and not self.options.fault:
            usage["server_cpu_us"] = sum(self.grid.cpu_s().values()) / 10 * 1e6
        return usage

    def _inject_fault(self) -> None:
        assert self.grid
        self.grid.signal(self.rng.sample(range(10), 3), FAULTS[self.options.fault])
        self.faulted = True

    async def _load(self, length_s: float) -> None:
        if not self.options.rate:
            stop = time.monotonic() + length_s
            while (now := time.monotonic()) < stop:
                await self._operate(now)
            return
        await open_loop(arrivals(self.rng, time.monotonic(), [(self.options.rate, length_s)]), self._operate)

    def _place(self, length: int) -> tuple[Subject, int, int]:
        subject = self.rng.choice(self.by_size).pick(self.rng)
        length = min(length, subject.contents.size)
        return (
            subject,
            self.rng.randrange(0, subject.contents.size - length + 1, 4096 if self.options.aligned else 1),
            length,
        )

    def _draw_save(self) -> tuple[Subject, Write, bytes]:
        subject, offset, length = self._place(self.options.edits.pick(self.rng))
        write = Write(offset, length)
        return subject, write, write.data()

    async def _operate(self, due: float) -> None:
        self.waits["start_lag"].append(time.monotonic() - due)
        if self.rng.random() < self.options.reads:
            subject, offset, length = self._place(self.options.read_size)
            self._record("read", subject.label, await self._read(subject, subject.reader, offset, length) - due)
        elif self.rng.random() < self.options.appends:
            append = Write(0, max(16, self.options.edits.pick(self.rng)))
            self.appends.append(append)
            with contextlib.suppress(tenfold.TenfoldError):
                await self.ledger.append(append.data())
                append.saved = time.monotonic()
            self.waits["append"].append(append.saved - due)
        else:
            await self._save(due)

    async def _save(self, due: float) -> None:
        # Data is drawn after the previous save, so that making it is not timed.
        subject, write, data = self.next_save if self.next_save[1].began == FAILED else self._draw_save()
        write.began = time.monotonic()
        subject.contents.add(write)
        if self.options.read_first:
            await self._read(subject, subject.writer, write.offset, write.length)
            due += time.monotonic() - write.began
        with contextlib.suppress(tenfold.TenfoldError):
            async with contextlib.AsyncExitStack() as stack:
                file = subject.reader if self.rng.random() < self.options.second_writer else subject.writer
                if self.options.cold:
                    file = await (await stack.enter_async_context(tenfold.connect(self.home))).open(subject.cap)
                await file.write(write.offset, data)
                write.saved = time.monotonic()
        self._record("save", subject.label, write.saved - due)
        if self.next_save[1].began != FAILED:
            self.next_save = self._draw_save()

    async def _read(self, subject: Subject, file: Any, offset: int, length: int) -> float:
        began = time.monotonic()
        try:
            answer = await file.read(offset, length)
        except tenfold.TenfoldError:
            return FAILED
        ended = time.monotonic()
        self.answers.append((subject, offset, length, answer, began, ended))
        return ended

    def _record(self, kind: str, label: str, wait_s: float) -> None:
        self.waits[kind].append(wait_s)
        if len(self.by_size) > 1:
            self.waits[f"{kind}_{label}"].append(wait_s)
        if self.options.fault:
            self.waits[f"{kind}_{'after' if self.faulted else 'before'}_fault"].append(wait_s)

    async def check(self) -> None:
        for subject, *answer in self.answers:
            subject.contents.check(*answer)
        async with tenfold.connect(self.home) as grid:
            check_ledger(await (await grid.open(str(self.ledger.cap))).read(), self.appends)
            for subject in self.subjects:
                file = await grid.open(subject.cap)
                for offset in range(0, subject.contents.size + 1, CHECK_BYTES):
                    now = time.monotonic()
                    subject.contents.check(offset, CHECK_BYTES, await file.read(offset, CHECK_BYTES), now, now)


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with contextlib.ExitStack() as stack:
        grid = None if options.home else stack.enter_context(localgrid.fresh_grid(10, options.scratch))
        run = Run(options, grid.home if grid else options.home, grid)
        beside = uploading(options.beside, run.home, options.scratch) if options.beside else contextlib.nullcontext()
        with beside as took_s:
            report = (uvloop.run if options.uvloop else asyncio.run)(run.measure())
        if took_s:
            report["beside"] = {"mb_s": round(options.beside / took_s[0] / 1e6)}
        asyncio.run(run.check())
    print(json.dumps(report))


if __name__ == "__main__":
    main()
