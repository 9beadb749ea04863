"""Timed scripts that kill commands and mounts at random moments. "Not applied" must be true, and no space may leak."""

import contextlib
import json
import re
import signal
import sqlite3
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from random import Random

from tests.audit.devices import mounted
from tests.audit.network import sent
from tests.audit.outside import HUNG_S, TENFOLD, wait_until
from tests.audit.scripting import MIB, on_a_device, script

NOT_APPLIED = (2, 3, 4)
EMPTY_LIST_BYTES = 5700 + 4096
"""One file of one page: a directory that has been emptied keeps its root. Any two files cost more."""
SIGNALS = (signal.SIGKILL, signal.SIGKILL, signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
_CAP = re.compile(r"^tf1[fd]w-\S+", re.MULTILINE)
_MOVED_OUT = re.compile(r"^tenfold: .* has new keys, so the caps that were handed out .* do not follow\n")
"""`mkdir` prints its directory's cap, so a move out of one directory can succeed with this warning."""
_DELETE_AND_DIE = """
import os, sys, tenfold
with tenfold.connect_blocking(sys.argv[1]) as grid:
    file = grid.open(input())
    file.append(b"!")
    file.delete()
    os._exit(0)
"""
_REMOVE_AND_DIE = """
import os, sys, tenfold
with tenfold.connect_blocking(sys.argv[1]) as grid:
    folder = grid.path(input())
    (folder / "draft").create(bytes(range(256)) * 80)
    (folder / "draft").remove()
    (folder / os.urandom(4).hex()).symlink("nowhere")
    os._exit(0)
"""
_CHECK_LIST_OF_TRASHES = """
import asyncio, sys, tenfold
from tenfold.client.directory.stored.pages import Page
async def main():
    async with tenfold.connect(sys.argv[1]) as grid:
        stored = await grid.file(grid.trash.lists[0]).read()
        assert stored == Page(0, [], [], []).pack(), f"the list of trashes still has {Page.parse(stored).keys}"
asyncio.run(main())
"""
_PROGRAMS = """
import itertools, os, shutil, sqlite3, sys
os.chdir(sys.argv[1])
database = sqlite3.connect("db", isolation_level=None, timeout=60)
database.execute("create table if not exists t (n)")
for n in itertools.count():
    database.execute("insert into t values (?)", (sys.argv[2] + str(n),))
    print(sys.argv[2] + str(n), flush=True)
    folder = os.urandom(4).hex()
    os.mkdir(folder)
    with open(folder + "/draft", "wb") as file:
        file.write(os.urandom(20_000))
    os.rename(folder + "/draft", "letter")
    with open(folder + "/spare", "wb") as file:
        file.write(os.urandom(5_000))
    shutil.rmtree(folder)
"""


def used_bytes(grid):
    return json.loads(grid.do("usage", "--json"))["used_bytes"]


def insist(grid, *arguments, **options):
    def attempt():
        result = grid.run(*arguments, **options)
        assert result.returncode in (0, 3, 5), result.stderr
        return result.returncode == 0 and result

    return wait_until(attempt, arguments[0], 120).stdout.decode()


def get_everything_back(grid, roots, caps):
    for cap in caps:
        assert grid.run("rm", "-r", cap).returncode in (0, 3)
    for root in roots:
        insist(grid, "rm", "-r", root)
    spare = insist(grid, "mkdir").strip()  # The member's list of trashes stays, so it must certainly be there.
    for words in (("put", "-", f"{spare}/x"), ("rm", f"{spare}/x"), ("rm", "-r", spare)):
        grid.do(*words)
    deadline = time.monotonic() + 40
    while (used := used_bytes(grid)) > EMPTY_LIST_BYTES and time.monotonic() < deadline:
        time.sleep(1)
    assert used <= EMPTY_LIST_BYTES, f"{used} bytes are still charged"
    on_a_device(grid, _CHECK_LIST_OF_TRASHES, "")  # A page costs the same with rows in it.


class Member:
    """Changes a tree of its own with commands, half of which it stops."""

    def __init__(self, grid, seed):
        self.grid, self.random, self.home = grid, Random(seed), grid.new_home()
        self.root = grid.do("mkdir").decode().strip()
        self.view = grid.do("cap", "read", self.root).decode().strip()
        self.printed, self.unsure, self.endings, self.taken_s = [], set(), Counter(), {}
        self.local = self.home.with_suffix(".local")
        for number in range(40):
            (self.local / f"d{number % 4}").mkdir(parents=True, exist_ok=True)
            (self.local / f"d{number % 4}/f{number}").write_bytes(self.random.randbytes(500 * number))
        (self.local / "d0/f0").write_bytes(self.random.randbytes(6 * MIB))

    def names(self):
        """Through the read cap, which finishes nobody's work."""
        return {line.rstrip("/") for line in insist(self.grid, "ls", "-r", self.view).splitlines()}

    def has(self, name):
        """`ls -r` reads directories at different moments, and a killed move's last save may land between them."""
        parent, _, last = f"{self.view}/{name}".rpartition("/")
        result = self.grid.run("ls", parent)
        return result.returncode == 0 and last in {line.rstrip("/") for line in result.stdout.decode().splitlines()}

    def choose(self, names):
        """A command, and the names that it may change. Folders' names start with d, and files' with f."""
        pick, new = self.random.choice, self.random.randbytes(3).hex()
        folders, files = (sorted(name for name in names if name.rpartition("/")[2][0] == kind) for kind in "df")
        place = pick(["", *(f"{folder}/" for folder in folders)])
        source = self.local / pick(["d0/f0", "d1/f5"])
        options = [("put", source, f"{place}f{new}"), ("mkdir", f"{place}d{new}"), ("put", source), ("mkdir",)]
        options += [("cp", "-r", self.local, f"{place}d{new}")] * (len(names) < 150)
        if files:
            one, two = pick(files), pick(files)
            options += [("rm", one), ("put", source, one), ("mv", "-f", one, two)]
            options += [(verb, one, f"{place}f{new}") for verb in ("mv", "mv", "ln", "ln", "cp")]
        if folders:
            one = pick(folders)
            options += [("rm", "-r", one), ("mv", one, f"{place}d{new}")]
        verb, *words = pick(options)
        touched = [word for word in words if isinstance(word, str) and word[0] != "-"]
        return [verb, *(f"{self.root}/{word}" if word in touched else word for word in words)], touched

    def step(self, names):
        words, touched = self.choose(names)
        kind, started = f"{words[0]} {'-r' * ('-r' in words)}".strip(), time.monotonic()
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen([TENFOLD, *words, "--home", self.home], **pipes) as process:
            if stops := kind in self.taken_s and self.random.random() < 0.5:
                time.sleep(self.random.uniform(0.5, 1) * self.taken_s[kind])
                process.send_signal(self.random.choice(SIGNALS))
            said, complaint = process.communicate(timeout=HUNG_S)
        code = process.returncode
        self.endings[code] += 1
        with self.home.with_suffix(".commands").open("a") as journal:
            print(f"{time.time():.3f}", code, kind, *touched, complaint.strip(), file=journal)
        if (kind, code) == ("mv", 0):
            complaint = _MOVED_OUT.sub("", complaint, count=1)
        assert stops or (code in (0, *NOT_APPLIED, 5) and complaint.count("\n") == bool(code)), (kind, code, complaint)
        if code == 0 and not stops and time.monotonic() - started < 3:
            self.taken_s[kind] = time.monotonic() - started
        if not touched:
            self.printed += _CAP.findall(said)
        after = self.names()
        changed = {name for name in names ^ after if not any(f"{name}/".startswith(f"{n}/") for n in self.unsure)}
        assert code not in NOT_APPLIED or not changed, f"{kind} {touched} said {complaint!r} and changed {changed}"
        if code not in (0, *NOT_APPLIED) or {*touched} & self.unsure:
            self.unsure.update(touched)
        if words[0] == "mv" and touched[0] in names and not self.unsure.isdisjoint(touched):
            assert {*touched} & after or any(map(self.has, touched)), f"a move of {touched} left neither name"
            if "-f" not in words:  # The new name is looked for first, so a move that lands meanwhile shows only one.
                assert not all(map(self.has, reversed(touched))), f"a move of {touched} left both names"
        return after

    def work(self, deadline):
        names = set()
        while time.monotonic() < deadline:
            names = self.step(names)

    def finish(self):
        """Whatever has a name can be read."""
        insist(self.grid, "cp", "-r", self.view, self.home.with_suffix(".copy"))
        self.printed += _CAP.findall(insist(self.grid, "tidy", *[self.root] * self.random.randrange(2), home=self.home))


def _killed_commands(grid, watch, random, disturb):
    members, deadline = [Member(grid, random.random()) for _ in range(6)], time.monotonic() + 100
    with ThreadPoolExecutor(len(members)) as threads:
        working = [threads.submit(member.work, deadline) for member in members]
        while time.monotonic() < deadline:
            time.sleep(random.uniform(2, 6))
            disturb()
        for future in working:
            future.result()
        watch.lines.append(f"exit codes: {dict(sum((member.endings for member in members), Counter()))}")
        grid.wait_until_ready()
        list(threads.map(Member.finish, members))
    get_everything_back(grid, [each.root for each in members], [cap for each in members for cap in each.printed])


@script(10)
def killed_commands(grid, watch, random):
    """Commands are killed or interrupted at random moments. After `rm -r` the member is charged nothing."""
    _killed_commands(grid, watch, random, lambda: None)


@script(10)
def cut_off_commands(grid, watch, random):
    """The same while four or more servers go away for long enough to make commands fail."""

    def disturb():
        grid.kill(*random.sample(grid.everyone, random.choice([4, 4, 6, 10])))
        time.sleep(random.choice([1, 12]))
        grid.start(*grid.stopped)

    _killed_commands(grid, watch, random, disturb)


@script(10)
def put_repeated(grid, watch, random):
    """A large `put` is stopped twice and repeated. The source of a replacement is changed each time."""

    def stop_midway(command):
        start = sent()
        with subprocess.Popen([TENFOLD, *command, "--home", home], stdout=subprocess.PIPE) as process:
            while sent() - start < 0.3 * coded:
                assert process.poll() is None, f"it ended too soon, with exit code {process.returncode}"
                time.sleep(0.005)
            process.send_signal(random.choice(SIGNALS))
            assert not process.stdout.read()

    size, home, source = 160 * MIB, grid.new_home(), grid.folder / "source"
    root, coded, caps = grid.do("mkdir").decode().strip(), 3.6 * size, []
    for what, place in (("a new name", [f"{root}/big"]), ("a replacement", [f"{root}/big"]), ("no name", [])):
        data = bytearray(random.randbytes(size))
        for _ in range(2):
            source.write_bytes(data)
            stop_midway(["put", source, *place])
            for offset in (random.randrange(size // 8), random.randrange(size - 1)):
                data[offset] ^= what == "a replacement"  # A new file with other content must get another key.
        source.write_bytes(data)
        start = sent()
        caps += _CAP.findall(grid.do("put", source, *place, home=home).decode())
        part = (sent() - start) / coded
        watch.lines.append(f"{what}: the last try sent {part:.0%} of the whole")
        assert grid.do("get", *(place or caps[-1:])) == data
        assert part < 0.8, "it started from the beginning"
    get_everything_back(grid, [root], caps + _CAP.findall(insist(grid, "tidy", home=home)))


@script(10)
def deleter_dies(grid, watch, random):
    """A device dies between a deletion and its notice. Removing the name or the cap again frees the space."""
    root = grid.do("mkdir").decode().strip()
    grid.do("put", "-", f"{root}/named", data=random.randbytes(MIB))
    caps = [grid.do("cap", "write", f"{root}/named").decode().strip(), grid.put(random.randbytes(2 * MIB))]
    for cap in caps:
        on_a_device(grid, _DELETE_AND_DIE, cap)
    time.sleep(3)
    watch.lines.append(f"charged after the deletions: {used_bytes(grid):,} bytes")
    get_everything_back(grid, [root], caps[1:])


@script(10)
def remover_dies(grid, watch, random):
    """A device makes a file, removes it, changes the directory again and dies, all at once. Nothing stays charged."""
    root = grid.do("mkdir").decode().strip()
    for _ in range(10):
        on_a_device(grid, _REMOVE_AND_DIE, root)
    get_everything_back(grid, [root], [])


@script(10)
def killed_mounts(grid, watch, random):
    """Mounts are killed under SQLite and an editor. No committed row is lost, and `rm -r` gets all the space back."""
    root, committed = grid.do("mkdir").decode().strip(), []
    for number in range(5):
        with mounted(grid, root) as (point, mount):
            command = [sys.executable, "-c", _PROGRAMS, point, f"row-{number}-"]
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as programs:
                first = programs.stdout.readline()
                assert first, programs.stderr.read()
                time.sleep(random.uniform(0.5, 2))
                mount.kill()
                committed += (first + programs.stdout.read()).split()
    with mounted(grid, root) as (point, _), contextlib.closing(sqlite3.connect(point / "db", timeout=60)) as database:
        assert database.execute("pragma integrity_check").fetchall() == [("ok",)]
        rows = [row for (row,) in database.execute("select n from t")]
        assert len(rows) == len({*rows}) and {*rows} >= {*committed}
        assert (point / "letter").stat().st_size == 20_000
    watch.lines.append(f"{len(committed)} rows committed")
    get_everything_back(grid, [root], [])
