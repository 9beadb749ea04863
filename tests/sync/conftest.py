import contextlib
import functools
import json
import os
import subprocess
from pathlib import Path

import pytest

import tenfold
from tenfold.frontends.sync import engine
from tenfold.frontends.sync.grid import remote
from tenfold.frontends.sync.memory import bookmark
from tenfold.frontends.sync.running import sync_once
from tests.live_grid import TENFOLD, wait_for
from tests.live_grid import tenfold as run


class Device:
    """A device of its own, and its folder for one directory."""

    def __init__(self, base, code, cap, stack):
        self.home, self.top, self.cap = base / "home", base / "folder", str(cap)
        self._log, self._stack = base / "log", stack
        self.top.mkdir(parents=True)
        run("join", "-", "--home", self.home, stdin=code)

    def __truediv__(self, path):
        return self.top / path

    def write(self, files):
        for path, content in files.items():
            (self / path).parent.mkdir(parents=True, exist_ok=True)
            (self / path).write_bytes(content)

    def files(self):
        found = {}
        for directory, below, names in os.walk(self.top):
            below[:] = [name for name in below if name != ".tenfold-sync"]
            for path in (self / directory / name for name in names):
                with contextlib.suppress(FileNotFoundError):
                    if path.is_file() and not path.is_symlink():
                        found[str(path.relative_to(self.top))] = path.read_bytes()
        return found

    def binned(self):
        """The contents that the bin has of each path, oldest first."""
        found = {}
        for hour in sorted((self / ".tenfold-sync/bin").glob("*")):
            for file in filter(Path.is_file, hour.rglob("*")):
                found.setdefault(str(file.relative_to(hour)), []).append(file.read_bytes())
        return found

    def once(self, *options, code=0):
        return run("sync", self.cap, self.top, "--once", "--home", self.home, *options, code=code).stderr.decode()

    async def once_in_process(self):
        """For a test that patches something. Gives the status."""
        async with tenfold.connect(self.home) as grid:
            return (await sync_once(grid, grid.path(self.cap), self.top))[0]

    def shell(self, command):
        subprocess.run(command, shell=True, cwd=self.top, check=True, timeout=60)

    def start(self, *options):
        with self._log.open("a") as log:
            command = [*TENFOLD, "sync", self.cap, self.top, "--home", self.home, *options]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        self._stack.callback(self.kill)

    def kill(self):
        self.process.kill()
        self.process.wait()

    @property
    def said(self):
        return self._log.read_text()

    def status(self):
        result = run("sync", "--status", self.top, "--json", code=None)
        return json.loads(result.stdout) if not result.returncode else {"waiting": {}, "problems": {}, "conflicts": []}

    def wait_until_synced(self, count):
        wait_for(lambda: (status := self.status()).get("state") == "synced" and status["files"] == count)

    def wait_until_it_has(self, files):
        with contextlib.suppress(AssertionError):
            wait_for(lambda: self.files() == files)
        assert self.files() == files, self.said


@pytest.fixture
def live(shared_grid):
    return shared_grid


@pytest.fixture
def root(live):
    """A new directory. What is changed through it is not announced, so a running folder is at first unaware."""
    with tenfold.connect_blocking(live.home) as grid:
        grid.twin.hints.is_automatic = False
        yield grid.path(grid.create(directory=True).cap)


@pytest.fixture
def on_grid(root):
    """`on_grid()` gives the directory's files."""
    return lambda: files_under(root)


def files_under(root):
    return {
        str(path).removeprefix("CAP/"): path.open().read()
        for path, entry in root.walk()
        if entry.kind is tenfold.Kind.FILE
    }


@pytest.fixture
def make_device(live, root, tmp_path):
    code = live.cli("recovery-code").stdout
    with contextlib.ExitStack() as stack:
        yield lambda name: Device(tmp_path / name, code, root.cap(), stack)


@pytest.fixture
def a(make_device):
    return make_device("a")


@pytest.fixture
def b(make_device):
    return make_device("b")


@pytest.fixture
def as_if_large(monkeypatch):
    """Any folder of this process, even for a single pass, starts from its bookmark, and closes all that it can."""

    async def resuming(self):
        found = None if self._folder.origin.is_copy else bookmark.read_bookmark(self._record)
        self.remote.start = functools.partial(self.remote.start, found)
        return await once(self)

    once = engine.Engine.once
    monkeypatch.setattr(engine.Engine, "once", resuming)
    monkeypatch.setattr(engine, "TIDY_S", 0.02)
    for module, name in (bookmark, "LEAST_PATHS"), (remote, "MOST_ENTRIES"), (remote, "KEPT_OPEN"):
        monkeypatch.setattr(module, name, 0)
