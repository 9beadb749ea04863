"""Ordinary programs on a home line: editors, SQLite, git, cp, rm and rsync on a mount.

The files and the tree are drawn from the seed. What a program wrote is checked from a second household.
"""

import contextlib
import os
import random
import sqlite3
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.field.rows import webdav
from bench.field.site import field

ROWS = {}
ROUNDS = 5
QUIET_S = 2.5
"""Longer than a mount believes anything without asking."""


def row(function):
    ROWS[function.__name__.replace("_", "-")] = function
    return function


def add_options(parser):
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"any of {', '.join(ROWS)} (default: all)")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the large file's size and the tree's files")


def measure(options):
    with field(options, 2) as made, contextlib.ExitStack() as stack:
        made.found_cooperative()
        desk = Desk(made, stack, options)
        results = {}
        for name in options.rows or ROWS:
            made.slow(False)
            results[name] = ROWS[name](desk, desk.new_folder(name))
            print(name, results[name], file=sys.stderr)
        return results


def sh(script, folder):
    who = {f"GIT_{role}_{part}": "a@example.org" for role in ("AUTHOR", "COMMITTER") for part in ("NAME", "EMAIL")}
    command = ["bash", "-euo", "pipefail", "-c", f'cd "$0"; {script}', folder]
    return subprocess.run(command, env=os.environ | who, check=True, stdout=subprocess.PIPE, text=True).stdout


class Desk:
    """One directory, mounted in two households. Rows prepare on fast lines, and `timed` makes them slow."""

    def __init__(self, made, stack, options):
        self.made, self.scale, self.rng = made, options.scale, random.Random(options.seed)
        self.household = made.households[0]
        self.cap = self.made.as_member(self.household, "mkdir").strip()
        self.here, self.there = (stack.enter_context(self._mounted(host)) for host in made.households)

    def new_folder(self, name):
        (self.here / name).mkdir()
        return self.here / name

    def elsewhere(self, path):
        return self.there / path.relative_to(self.here)

    def copy_in(self, source, path):
        """From the other household, so that this one has nothing of it in a cache."""
        self.made.as_member(self.made.households[1], "cp", "-r", source, f"{self.cap}/{path.relative_to(self.here)}")

    def timed(self, work, *arguments):
        """Seconds, and the megabytes that the household moved until a moment later."""
        self.made.slow(True)
        time.sleep(QUIET_S)
        with self.made.forgetting_pages():
            before, started_at = self.made.traffic()[self.household], time.perf_counter()
            work(*arguments)
            seconds = time.perf_counter() - started_at
        time.sleep(1)
        after = self.made.traffic()[self.household]
        sent, received = ((new - old) / 1e6 for old, new in zip(before, after, strict=True))
        return {"s": round(seconds, 3), "sent_mb": round(sent, 2), "received_mb": round(received, 2)}

    def tree(self, files):
        """A local tree like a project's: folders of very uneven size, nested at random, and mostly small files."""
        top = self.made.scratch / f"tree-{self.rng.getrandbits(32)}"
        count = round(files * self.scale)
        folders = [top]
        for number in range(count // 25):
            folders.append(self.rng.choice(folders) / f"{self.rng.getrandbits(16):x}-{number}")
        weights = [self.rng.lognormvariate(0, 1) for _ in folders]
        for folder in folders:
            folder.mkdir()
        for number, folder in enumerate(self.rng.choices(folders, weights, k=count)):
            size = min(int(self.rng.lognormvariate(7.5, 1.2)), 100_000)
            (folder / f"{self.rng.getrandbits(24):x}-{number}.txt").write_bytes(self.rng.randbytes(size))
        return top, count

    @contextlib.contextmanager
    def _mounted(self, host):
        (path := self.made.scratch / f"mount-{host}").mkdir()
        command = self.made.tenfold, "mount", self.cap, path, "--home", self.made.home(host)
        with self.made.start(host, *command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout.readline(), "the mount did not start"
                yield path
            finally:
                self.made.slow(False)
                process.terminate()


def median_of(runs):
    worst = {"worst_s": max(run["s"] for run in runs)}
    return {name: round(statistics.median(run[name] for run in runs), 3) for name in runs[0]} | worst


def for_each(figures, count):
    return figures | {"files": count, "ms_each": round(1000 * figures["s"] / count, 1)}


def same_tree(desk, source, copy):
    desk.made.slow(False)
    sh(f"diff -r {source} .", copy)


def large_file(desk, folder):
    data = bytearray(desk.rng.randbytes(int(20e6 * desk.scale)))
    (local := desk.made.scratch / "large").write_bytes(data)
    desk.copy_in(local, folder / "book")
    return data


def write_synced(path, data):
    with open(path, "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def saves(desk, folder, change, save, rounds):
    data, runs = large_file(desk, folder), []
    for _ in range(rounds):
        change(data, desk.rng.randrange(len(data)))
        runs.append(desk.timed(save, folder, data))
        desk.made.slow(False)
        assert desk.elsewhere(folder / "book").read_bytes() == data
    return median_of(runs)


def flip(data, at):
    data[at] ^= 1


def by_renaming(folder, data):
    write_synced(folder / "book.tmp", data)
    os.rename(folder / "book.tmp", folder / "book")


@row
def rename(desk, folder):
    """One byte of a large file changes, and the program writes a new file, syncs it and renames it."""
    return saves(desk, folder, flip, by_renaming, 3)


@row
def jupyter(desk, folder):
    """The same change as Jupyter saves it: a copy for safety, the file written anew, and the copy removed."""

    def save(folder, data):
        sh("cp -p book .~book", folder)
        write_synced(folder / "book", data)
        os.unlink(folder / ".~book")

    return saves(desk, folder, flip, save, 3)


@row
def insert(desk, folder):
    """One byte is inserted in the middle, which shifts all that follows."""
    return saves(desk, folder, lambda data, _: data.insert(len(data) // 2, 32), by_renaming, 1)


@row
def vim(desk, folder):
    """From starting vim until it has saved and gone, with a swap file and its usual backup."""
    (folder / "note").write_text("a line\n" * 300)
    script = "vim -u NONE -N -e -s -c 'set swapfile updatecount=200 backupskip=' -c '$s/$/x/' -c wq note < /dev/null"
    runs = [desk.timed(sh, script, folder) for _ in range(ROUNDS)]
    assert desk.elsewhere(folder / "note").read_text().endswith(f"line{'x' * ROUNDS}\n")
    return median_of(runs)


def commits(desk, paths, pause_s):
    """The devices commit in turn."""
    sh("sqlite3 db 'CREATE TABLE t(filler)'", paths[0].parent)
    desk.made.slow(True)
    waits = []
    with contextlib.ExitStack() as stack:
        opened = (sqlite3.connect(path, timeout=100, isolation_level=None) for path in paths)
        databases = [stack.enter_context(contextlib.closing(database)) for database in opened]
        for number in range(20):
            time.sleep(pause_s)
            started_at = time.perf_counter()
            databases[number % len(paths)].execute("INSERT INTO t VALUES(randomblob(200))")
            waits.append({"s": round(time.perf_counter() - started_at, 3)})
    check = "sqlite3 -cmd '.timeout 100000' db 'PRAGMA integrity_check; SELECT count(*) FROM t'"
    assert sh(check, desk.elsewhere(paths[0].parent)).split() == ["ok", "20"]
    return median_of(waits)


@row
def sqlite(desk, folder):
    return commits(desk, [folder / "db"], 0)


@row
def sqlite_with_pauses(desk, folder):
    """Each commit has to take the lease again."""
    return commits(desk, [folder / "db"], 0.5)


@row
def sqlite_on_two(desk, folder):
    return commits(desk, [folder / "db", desk.elsewhere(folder / "db")], 0)


@row
def cp(desk, folder):
    source, count = desk.tree(100)
    figures = desk.timed(sh, f"cp -r {source} tree", folder)
    same_tree(desk, source, desk.elsewhere(folder / "tree"))
    return for_each(figures, count)


@row
def rm(desk, folder):
    source, count = desk.tree(200)
    desk.copy_in(source, folder / "tree")
    figures = desk.timed(sh, "rm -r tree", folder)
    assert not os.listdir(desk.elsewhere(folder))
    return for_each(figures, count)


@row
def rsync(desk, folder):
    """Nothing has changed."""
    source, count = desk.tree(550)
    sh(f"rsync -a {source}/ tree", desk.elsewhere(folder))
    return for_each(desk.timed(sh, f'test -z "$(rsync -ai {source}/ tree)"', folder), count)


@row
def read_again(desk, folder):
    source, count = desk.tree(200)
    desk.copy_in(source, folder / "tree")
    same_tree(desk, source, folder / "tree")
    return for_each(desk.timed(sh, f"diff -r {source} tree", folder), count)


@row
def git(desk, folder):
    source, count = desk.tree(550)
    sh("git init -q --template=; git add -A; git -c maintenance.auto=0 commit -qm one; git gc -q", source)
    desk.copy_in(source, work := folder / "work")
    sh("git status --porcelain; sleep 1; git status --porcelain", work)
    check = 'test -z "$(git status --porcelain)"'
    status = desk.timed(sh, check, work)
    sh("echo more >> $(git ls-files | tail -1)", work)
    commit = desk.timed(sh, "git commit -qam two", work)
    desk.made.slow(False)
    assert sh("git fsck --strict; git rev-list --count HEAD", desk.elsewhere(work)) == "2\n"
    return {"files": count, "status": status, "commit": commit}


@row
def freshness(desk, folder):
    """One device keeps asking for a name, and must find it once the other has closed it. Times the other."""

    def watch(part):
        stale = 0
        while True:
            due = closed.is_set()
            found = (part / "new").exists() and "new" in os.listdir(part)
            stale += due and not (found and (part / "new").read_text() == part.name)
            if due:
                return stale

    parts = [folder / str(number) for number in range(20)]
    for part in parts:
        part.mkdir()
    desk.made.slow(True)
    stale, waits, closed = 0, [], threading.Event()
    with ThreadPoolExecutor() as pool:
        for part in parts:
            closed.clear()
            watching = pool.submit(watch, part)
            time.sleep(0.3 + desk.rng.random() / 5)
            started_at = time.perf_counter()
            desk.elsewhere(part / "new").write_text(part.name)
            closed.set()
            waits.append({"s": round(time.perf_counter() - started_at, 3)})
            stale += watching.result()
    assert not stale
    return median_of(waits)


@row
def ls_beside_upload(desk, folder):
    sh("mkdir many; for n in $(seq 50); do echo $n > many/$n; done", folder)
    data = desk.rng.randbytes(int(20e6 * desk.scale))

    def listing():
        return desk.timed(sh, "test $(ls -l many | wc -l) = 51", folder)["s"]

    usual, busy = [listing() for _ in range(3)], []
    with ThreadPoolExecutor() as pool:
        upload = pool.submit(Path.write_bytes, folder / "large", data)
        while not upload.done():
            busy.append(listing())
        upload.result()
    busy = busy[:-1] or busy  # The upload may have ended before the last one began.
    return {"usual_s": statistics.median(usual), "s": statistics.median(busy), "worst_s": max(busy)}


@row
def outage(desk, folder):
    """The household's line is cut for 45 s in the middle of copying a large file."""
    (local := desk.made.scratch / "large").write_bytes(data := desk.rng.randbytes(int(20e6 * desk.scale)))

    def copy():
        with subprocess.Popen(["cp", local, folder / "large"]) as copying:
            time.sleep(15)
            desk.made.cut(desk.household, desk.made.servers)
            time.sleep(45)
            desk.made.cut(desk.household, desk.made.servers, on=False)
        codes.append(copying.returncode)

    codes = []
    figures = desk.timed(copy)
    desk.made.slow(False)
    return figures | {"copied": codes == [0] and desk.elsewhere(folder / "large").read_bytes() == data}


@row
def rclone(desk, folder):
    """Over WebDAV, without the mount."""
    return webdav.tree(desk.made, desk.rng, desk.scale)
