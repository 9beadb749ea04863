"""Trees of small files through every way in: up, down, searched, and listed on a mount.

A `deep` tree has four files to a directory, and a `flat` one 300. Sizes are uneven, 3 kB on average. Every answer is
checked. Each cell is seconds, and the kilobytes that the household sent and received for each file.
"""

import contextlib
import itertools
import os
import random
import subprocess
import sys
import time
from pathlib import Path

from bench.field.rows import webdav
from bench.field.rows.programs import QUIET_S, sh
from bench.field.rows.synced import files_of
from bench.field.site import field

FILES_IN_DIRECTORY = {"deep": 4, "flat": 300}
WAYS = {}


def way(function):
    WAYS[function.__name__.replace("_", "-")] = function
    return function


def add_options(parser):
    parser.add_argument("ways", nargs="*", metavar="WAY", help=f"any of {', '.join(WAYS)} (default: all)")
    parser.add_argument("--files", type=int, default=1000)
    parser.add_argument("--shapes", nargs="+", choices=FILES_IN_DIRECTORY, default=list(FILES_IN_DIRECTORY))


def measure(options):
    results = {}
    with field(options, 2) as made:
        made.found_cooperative()
        for shape in options.shapes:
            tree = Tree(made, random.Random(f"{options.seed} {shape}"), shape, options.files)
            for name in options.ways or WAYS:
                results[f"{shape} {name}"] = WAYS[name](tree)
                print(shape, name, results[f"{shape} {name}"], file=sys.stderr)
    return results


class Tree:
    """A local tree, `source`. Commands run in the first household, each time on a device that remembers nothing."""

    def __init__(self, made, rng, shape, count):
        self.made, self.count, self.host, self._numbers = made, count, made.households[0], itertools.count()
        self.source, self._stored = made.scratch / shape, None
        directories = [self.source]
        for number in range(count // FILES_IN_DIRECTORY[shape]):
            directories.append(rng.choice(directories) / f"{rng.getrandbits(16):x}-{number}")
        for directory in directories:
            directory.mkdir()
        weights = [rng.lognormvariate(0, 1) for _ in directories]
        for number, directory in enumerate(rng.choices(directories, weights, k=count)):
            size = min(1 + int(rng.lognormvariate(7.4, 1.1)), 100_000)
            (directory / f"{rng.getrandbits(24):x}-{number}.txt").write_bytes(rng.randbytes(size))

    def new_path(self):
        return self.made.scratch / f"{self.source.name}-{next(self._numbers)}"

    def new_device(self):
        return self.made.new_device(self.host, self.new_path().name)

    def new_cap(self):
        return self.made.as_member(self.host, "mkdir").strip()

    def store(self, source):
        self.made.as_member(self.made.households[1], "cp", "-r", f"{source}/.", cap := self.new_cap())
        return cap

    @property
    def cap(self):
        """A directory that has the tree."""
        self._stored = self._stored or self.store(self.source)
        return self._stored

    def run(self, *command):
        process = self.made.start(self.host, *command, stdout=subprocess.PIPE, text=True)
        said, _ = process.communicate()
        assert not process.returncode, command[1]
        return said

    def command(self, home, *arguments):
        """Its cell, and what it printed."""
        return self.timed(self.run, self.made.tenfold, *arguments, "--home", home)

    def timed(self, work, *arguments):
        self.made.slow(True)
        before, began_s = self.made.traffic()[self.host], time.monotonic()
        said = work(*arguments)
        took_s, after = time.monotonic() - began_s, self.made.traffic()[self.host]
        self.made.slow(False)
        sent, received = (round((new - old) / self.count / 1e3, 1) for old, new in zip(before, after, strict=True))
        return f"{took_s:.1f} s, {sent}+{received} kB", said

    def check(self, cap):
        self.made.as_member(self.made.households[1], "cp", "-r", cap, back := self.new_path())
        assert files_of(back) == files_of(self.source)
        self._stored = cap

    def has(self, command, word):
        """An earlier release may not."""
        return word in subprocess.run([self.made.tenfold, *command, "--help"], capture_output=True, text=True).stdout

    @contextlib.contextmanager
    def mounted(self, cap, *options):
        (path := self.new_path()).mkdir()
        command = self.made.tenfold, "mount", cap, path, *options, "--home", self.new_device()
        with self.made.start(self.host, *command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout.readline(), "the mount did not start"
                yield path
            finally:
                process.terminate()


@way
def sync_up(tree):
    sh(f"cp -a {tree.source} {(folder := tree.new_path())}", "/")
    arguments = tree.new_device(), "sync", (cap := tree.new_cap()), folder, "--once"
    first, again = (tree.command(*arguments)[0] for _ in range(2))
    tree.check(cap)
    return {"first": first, "again": again}


@way
def sync_down(tree):
    cell, _ = tree.command(tree.new_device(), "sync", tree.cap, folder := tree.new_path(), "--once")
    assert files_of(folder) == files_of(tree.source)
    return cell


@way
def cp_up(tree):
    cell, _ = tree.command(tree.new_device(), "cp", "-r", tree.source, target := f"{tree.new_cap()}/tree")
    tree.check(target)
    return cell


@way
def cp_down(tree):
    cell, _ = tree.command(tree.new_device(), "cp", "-r", tree.cap, folder := tree.new_path())
    assert files_of(folder) == files_of(tree.source)
    return cell


@way
def fsspec_up(tree):
    home, cap = tree.new_device(), tree.new_cap()
    put = f"import fsspec; fsspec.filesystem('tenfold', home='{home}').put('{tree.source}/', '{cap}', recursive=True)"
    cell, _ = tree.timed(tree.run, tree.made.python, "-c", put)
    tree.check(cap)
    return cell


@way
def fsspec_down(tree):
    home, folder = tree.new_device(), tree.new_path()
    get = f"import fsspec; fsspec.filesystem('tenfold', home='{home}').get('{tree.cap}/', '{folder}', recursive=True)"
    cell, _ = tree.timed(tree.run, tree.made.python, "-c", get)
    assert files_of(folder) == files_of(tree.source)
    return cell


@way
def webdav_up(tree):
    return webdav.upload(tree.made, tree.source, "--create-empty-src-dirs")


@way
def find(tree):
    names = sorted(str(path.relative_to(tree.source)) for path in tree.source.rglob("*"))
    cell, said = tree.command(tree.new_device(), "ls", "-r", tree.cap)
    assert sorted(said.splitlines()) == names
    cells, home = {"ls -r": cell}, tree.new_device()
    for turn in ("first", "again") if tree.has([], "\n    find ") else ():
        cells[turn], said = tree.command(home, "find", tree.cap, "--name", "*7.txt")
        assert sorted(said.splitlines()) == [name for name in names if name.endswith("7.txt")]
    return cells


@way
def trash_list(tree):
    cell, said = tree.command(tree.new_device(), "trash", "list", tree.cap)
    assert ".txt" not in said
    return cell


@way
def mount(tree):
    """`ls -l` of 300 files, and `git status` of 550."""
    (top := tree.new_path()).mkdir()
    files = sorted(files_of(tree.source).items())
    flat = {Path("flat", path.name): data for path, data in files[:300]}
    for path, data in (flat | {"git" / path: data for path, data in files[:550]}).items():
        (top / path).parent.mkdir(parents=True, exist_ok=True)
        (top / path).write_bytes(data)
    sh("git init -q --template=; git add -A; git -c maintenance.auto=0 commit -qm one; git gc -q", top / "git")
    cap, cells = tree.store(top), {}
    for options in [(), *[("--stat-age", "5")] * tree.has(["mount"], "--stat-age")]:
        with tree.mounted(cap, *options) as path:
            sh("git status --porcelain; sleep 1; git status --porcelain", path / "git")
            time.sleep(QUIET_S + 5)
            cells[" ".join(["git", *options])], said = tree.timed(sh, "git status --porcelain", path / "git")
            assert not said
            cells[" ".join(["ls", *options])], said = tree.timed(sh, "ls -l", path / "flat")
            sizes = {line.split()[-1]: int(line.split()[4]) for line in said.splitlines()[1:]}
            assert sizes == {name: os.path.getsize(top / "flat" / name) for name in os.listdir(top / "flat")}
    return cells
