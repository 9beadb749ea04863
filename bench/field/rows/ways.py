"""One small edit of a file in a directory, by each way in: the library, a mount, commands and a synced folder.

Each is timed `again`, after this device's own save, and `handed over`, after another household's. Cells are the median
and the worst in ms. A synced folder's save counts from the program's write until the other household's watch sees it.
"""

import contextlib
import os
import statistics
import subprocess
import sys
import time

from bench.field.rows.programs import Desk
from bench.field.rows.synced import WATCHER
from bench.field.site import field

FILE_BYTES, EDIT_BYTES = 60_000, 100
THINKING_S = 1.2
"""Between a program's opening and its write, and between saves. A mount believes a name for less than that."""

LIBRARY = """
import sys, tenfold
with tenfold.connect_blocking(sys.argv[1]) as grid:
    for place, offset, data in map(str.split, sys.stdin):
        grid.open(place).write(int(offset), bytes.fromhex(data))
        print(flush=True)
"""


def add_options(parser):
    parser.add_argument("ways", nargs="*", metavar="WORD", help="only the ways that have one of these in their names")
    parser.add_argument("--repeats", type=int, default=5)
    parser.set_defaults(scale=1)


class Ways:
    """Each way saves `content`, which has changed at `at`. One that has to prepare returns its own seconds."""

    def __init__(self, desk, stack):
        self.desk, self.made, self.stack = desk, desk.made, stack
        self.content, self.at = bytearray(desk.rng.randbytes(FILE_BYTES)), 0
        self.local, self.mounted, self.path = self.made.scratch / "local", desk.here / "a/note", "work:a/note"
        desk.new_folder("a")
        self.command("alias", "add", "work", desk.cap)
        self.mounted.write_bytes(self.content)
        self.cap = self.command("cap", "write", self.path).strip()
        self.programs = [
            self.start(n, self.made.python, "-c", LIBRARY, self.made.home(n)) for n in self.made.households
        ]
        self.watcher = None

    @property
    def edit(self):
        return self.content[self.at : self.at + EDIT_BYTES]

    def change(self):
        self.at = self.desk.rng.randrange(FILE_BYTES - EDIT_BYTES)
        self.content[self.at : self.at + EDIT_BYTES] = self.desk.rng.randbytes(EDIT_BYTES)

    def start(self, host, *command):
        process = self.made.start(host, *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.stack.callback(lambda: (process.terminate(), process.wait()))
        return process

    def command(self, *arguments):
        return self.made.as_member(self.desk.household, *arguments)

    def library(self, place, household=0):
        print(place, self.at, self.edit.hex(), file=self.programs[household].stdin, flush=True)
        assert self.programs[household].stdout.readline()

    def in_place(self, thinking_s=0):
        with open(self.mounted, "r+b", buffering=0) as file:
            if thinking_s:
                file.read()
                time.sleep(thinking_s)
            began = time.perf_counter()
            os.pwrite(file.fileno(), self.edit, self.at)
            os.fsync(file.fileno())
        return thinking_s and time.perf_counter() - began

    def write(self, place):
        self.local.write_bytes(self.edit)
        self.command("write", "--offset", self.at, place, self.local)

    def put(self, place):
        self.local.write_bytes(self.content)
        self.command("put", self.local, place)

    def whole(self):
        self.mounted.write_bytes(self.content)

    def synced(self):
        made, home, path = self.made, self.desk.household, self.made.scratch / "folder/a/note"
        command = made.tenfold, "sync", self.desk.cap, path.parents[1], "--home", made.home(home)
        if not self.watcher:
            self.start(home, *command)
            self.watcher = self.start(home + 1, made.python, "-c", WATCHER, made.home(home + 1), self.cap)
        before = self.desk.elsewhere(self.mounted).read_bytes()
        while not (path.exists() and path.read_bytes() == before):
            time.sleep(0.1)
        time.sleep(THINKING_S)
        began = time.time()
        path.write_bytes(self.content)
        return next(seen for seen in map(float, self.watcher.stdout) if seen > began) - began

    def timed_ms(self, way, *, handed_over):
        if handed_over:
            self.change()
            self.library(self.cap, 1)
        time.sleep(THINKING_S)
        self.change()
        began = time.perf_counter()
        seconds = way() or time.perf_counter() - began
        assert self.desk.elsewhere(self.mounted).read_bytes() == self.content
        return round(1e3 * seconds)


def measure(options):
    with field(options, 2) as made, contextlib.ExitStack() as stack:
        made.found_cooperative()
        ways, results = Ways(Desk(made, stack, options), stack), {}
        made.slow(True)
        for name, way in {
            "library, by cap": lambda: ways.library(ways.cap),
            "library, by path": lambda: ways.library(ways.path),
            "mount, an open file": lambda: ways.in_place(THINKING_S),
            "mount, opening too": ways.in_place,
            "mount, rewritten whole": ways.whole,
            "command write, by cap": lambda: ways.write(ways.cap),
            "command write, by path": lambda: ways.write(ways.path),
            "command put, by path": lambda: ways.put(ways.path),
            "synced folder": ways.synced,
        }.items():
            if not options.ways or any(word in name for word in options.ways):
                ways.timed_ms(way, handed_over=False)
                results[name] = {}
                for case in "again", "handed over":
                    waits = [ways.timed_ms(way, handed_over=case != "again") for _ in range(options.repeats)]
                    results[name][case] = statistics.median(waits), max(waits)
                print(name, results[name], file=sys.stderr)
        return results
