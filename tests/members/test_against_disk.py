"""fsspec, WebDAV and the commands against a local disk.

Each has a subclass of `Disk` that holds the ways in which it is documented to differ from POSIX.
"""

import contextlib
import errno
import os
import shutil
import stat
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

import fsspec
import pytest

from tenfold import connect_blocking
from tests.against_disk import Disk, compare
from tests.live_grid import tenfold, wait_for
from tests.mount.test_webdav import Dav
from tests.operations.test_cooperative import Member


def fail(number):
    raise OSError(number, os.strerror(number))


class Commands:
    CAUSES = (
        ("does not exist", errno.ENOENT),
        ("already exists", errno.EEXIST),
        ("is not a directory", errno.ENOTDIR),
        ("is a directory", errno.EISDIR),
        ("is not empty", errno.ENOTEMPTY),
        ("into itself", errno.EINVAL),
        ("are the same file", errno.EINVAL),
    )

    class Expected(Disk):
        """As the programs `mv` and `ln`, whose target may be a directory to go into."""

        def _into(self, source, target):
            return f"{target}/{os.path.basename(source)}" if (self.folder / target).is_dir() else target

        def rename(self, source, target):
            super().rename(source, target := self._into(source, target))
            if source != target and (self.folder / source).exists():  # They are hard links of one file.
                fail(errno.EINVAL)
            left = {*Path(source).parents} - {*Path(target).parents}
            if any((self.folder / one).stat().st_mode & stat.S_ISVTX for one in left):
                self._copy_anew(self.folder / target)

        def mkdir(self, path):
            """The command prints a cap, which makes the directory a share. The sticky bit stands for that."""
            os.mkdir(self.folder / path, 0o1777)

        def _copy_anew(self, moved):
            """What leaves a share is copied, as between two disks. So it parts from its hard links elsewhere."""
            aside = moved.rename(self.folder.parent / "aside")
            subprocess.run(["cp", "-r", "--no-preserve=mode", "--preserve=links", aside, moved], check=True)
            subprocess.run(["rm", "-r", aside], check=True)

        def append(self, path, data):
            (self.folder / path).stat()
            super().append(path, data)

        def list(self, path):
            return [os.path.basename(path)] if (self.folder / path).is_file() else super().list(path)

        def link(self, source, target):
            super().link(source, self._into(source, target))

        def unlink(self, path):
            (super().rmdir if (self.folder / path).is_dir() else super().unlink)(path)

        rmdir = unlink

    def __init__(self, home, root, start_dav):
        self._home, self._top = home, root.cap()

    def _run(self, verb, *arguments, stdin=b""):
        words = [f"{self._top}/{word}" if isinstance(word, str) and word[0] != "-" else word for word in arguments]
        done = tenfold(verb, *words, "--home", self._home, stdin=stdin, code=None)
        if done.returncode:
            (number,) = [number for words, number in self.CAUSES if words.encode() in done.stderr]
            assert done.returncode == 2
            fail(number)
        return done.stdout

    def write(self, path, data):
        self._run("put", "-", path, stdin=data)

    def append(self, path, data):
        self._run("append", path, "-", stdin=data)

    def overwrite(self, path, offset, data):
        self._run("write", path, "-", "--offset", offset, stdin=data)

    def truncate(self, path, size):
        self._run("truncate", path, size)

    def read(self, path):
        return self._run("get", path)

    def list(self, path):
        return self._run("ls", path).decode().split()

    def rename(self, source, target):
        self._run("mv", "-f", source, target)

    def link(self, source, target):
        self._run("ln", source, target)

    def unlink(self, path):
        self._run("rm", path)

    rmdir = unlink

    def mkdir(self, path):
        self._run("mkdir", path)


class Linking:
    """A front end that cannot make hard links must still treat those well that the API has made."""

    def link(self, source, target):
        (self._root / target).link(self._root / source)


class Fsspec(Linking):
    class Expected(Disk):
        """Directories are made as they are needed, and one that is moved onto another is merged into it."""

        def _make_parents(self, path):
            try:
                (self.folder / path).parent.mkdir(parents=True, exist_ok=True)
            except FileExistsError:
                fail(errno.ENOTDIR)

        def write(self, path, data):
            self._make_parents(path)
            super().write(path, data)

        def append(self, path, data):
            self._make_parents(path)
            super().append(path, data)

        def list(self, path):
            return [os.path.basename(path)] if (self.folder / path).is_file() else super().list(path)

        def rename(self, source, target):
            if source != target:
                (self.folder / source).stat()
                self._merge(source, f"{target}/{os.path.basename(source)}" if self._is_dir(target) else target)

        def _merge(self, source, target):
            if target.startswith(f"{source}/"):
                fail(errno.EINVAL if self._is_dir(source) else errno.ENOTDIR)
            self._make_parents(target)
            if source == target or not (self._is_dir(source) and self._is_dir(target)):
                return super().rename(source, target)
            for name in self.list(source):
                self._merge(f"{source}/{name}", f"{target}/{name}")
            self.rmdir(source)

        def _is_dir(self, path):
            return (self.folder / path).is_dir()

        def unlink(self, path):
            (self.rmdir if self._is_dir(path) else super().unlink)(path)

    def __init__(self, home, root, start_dav):
        self._fs, self._root, self._top = fsspec.filesystem("tenfold", home=str(home)), root, root.cap()

    def _open(self, path, mode):
        return self._fs.open(f"{self._top}/{path}", mode)

    def write(self, path, data):
        with self._open(path, "wb") as file:
            file.write(data)

    def append(self, path, data):
        with self._open(path, "ab") as file:
            file.write(data)

    def overwrite(self, path, offset, data):
        with self._open(path, "r+b") as file:
            file.seek(offset)
            file.write(data)

    def truncate(self, path, size):
        with self._open(path, "r+b") as file:
            file.truncate(size)

    def read(self, path):
        with self._open(path, "rb") as file:
            return file.read()

    def list(self, path):
        return list(map(os.path.basename, self._fs.ls(f"{self._top}/{path}", detail=False)))

    def rename(self, source, target):
        self._fs.mv(f"{self._top}/{source}", f"{self._top}/{target}", recursive=True)

    def unlink(self, path):
        self._fs.rm(f"{self._top}/{path}")

    def mkdir(self, path):
        self._fs.mkdir(f"{self._top}/{path}", create_parents=False)

    def rmdir(self, path):
        self._fs.rmdir(f"{self._top}/{path}")


class WebDav(Linking):
    class Expected(Disk):
        """As RFC 4918 has it. An error's status takes the place of a result."""

        def write(self, path, data):
            place = self.folder / path
            return 405 if place.is_dir() else 409 if not place.parent.is_dir() else super().write(path, data)

        def read(self, path):
            place = self.folder / path
            return 301 if place.is_dir() else super().read(path) if place.exists() else 404  # To its page, at "path/".

        def list(self, path):
            place = self.folder / path
            return super().list(path) if place.is_dir() else [] if place.exists() else 404

        def rename(self, source, target):
            old, new = self.folder / source, self.folder / target
            if not old.exists():
                return 404
            if not new.parent.is_dir():
                return 409
            if old.is_relative_to(new) or new.is_relative_to(old) or (new.exists() and new.samefile(old)):
                return 403
            if new.exists() and (old.is_dir() or new.is_dir()):
                self.unlink(target)
            return super().rename(source, target)

        def unlink(self, path):
            place = self.folder / path
            return shutil.rmtree(place) if place.is_dir() else super().unlink(path) if place.exists() else 404

        rmdir = unlink

        def mkdir(self, path):
            place = self.folder / path
            return 405 if place.exists() else 409 if not place.parent.is_dir() else super().mkdir(path)

    def __init__(self, home, root, start_dav):
        self._dav, self._root = start_dav(home, root.cap()), root

    def _error(self, *request, **headers):
        status = self._dav(*request, **headers).status
        return status if status >= 300 else None

    def write(self, path, data):
        return self._error("PUT", path, data)

    def read(self, path):
        answer = self._dav("GET", path)
        return answer.body if answer.status == 200 else answer.status

    def list(self, path):
        return self._error("PROPFIND", path, Depth="0") or sorted(
            os.path.basename(name.rstrip("/")) for name in self._dav.names(path)[1:]
        )

    def rename(self, source, target):
        return self._error("MOVE", source, Destination=self._dav.url + quote(target))

    def unlink(self, path):
        return self._error("DELETE", path)

    rmdir = unlink

    def mkdir(self, path):
        return self._error("MKCOL", path)


@pytest.fixture
def start_dav(unused_tcp_port_factory):
    with contextlib.ExitStack() as stack:
        yield lambda *place: stack.enter_context(contextlib.closing(Dav(*place, unused_tcp_port_factory())))


@pytest.fixture(params=[Commands, Fsspec, WebDav])
def front_end(request):
    return request.param


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", 4))))
def test_random_operations_end_as_on_a_local_disk(
    shared_grid, second_device, root, start_dav, tmp_path, front_end, seed
):
    """Odd seeds have a second device, and every other pair of seeds has pauses."""

    def tree():
        found = [(path, entry) for path, entry in root.walk() if path.twin.names]
        return {"/".join(path.twin.names): None if entry.cap.directory else path.open().read() for path, entry in found}

    (folder := tmp_path / "disk").mkdir()
    drivers = [front_end(home, root, start_dav) for home in (shared_grid.home, second_device)[: 1 + seed % 2]]
    compare(seed, front_end.Expected(folder), drivers, tree, pauses=seed % 4 > 1)


@pytest.mark.parametrize("target", ["log.1", "old/log.1"])
def test_a_log_that_is_rotated_loses_no_append(shared_grid, second_device, root, start_dav, front_end, target):
    (root / "old").mkdir()
    (root / target).create(b"last week\n")
    (root / "kept").link(root / target)
    (root / "log").create()
    driver, confirmed, done = front_end(shared_grid.home, root, start_dav), [], threading.Event()

    def append(log):
        while not done.is_set():
            log.append(line := b"%d\n" % len(confirmed))
            confirmed.append(line)

    with connect_blocking(second_device) as other, ThreadPoolExecutor() as pool:
        appending = pool.submit(append, other.open(f"{root.cap()}/log"))
        try:
            wait_for(lambda: confirmed or appending.done())
            assert not driver.rename("log", target)
            before = len(confirmed)
            wait_for(lambda: len(confirmed) > before + 1 or appending.done())
        finally:
            done.set()
    appending.result()
    assert [(root / name).open().read() for name in (target, "kept")] == [b"".join(confirmed), b"last week\n"]


@pytest.mark.parametrize("target", ["other", "sub/other"])
def test_a_rename_moves_no_content_and_needs_no_room(shared_grid, start_dav, front_end, target):
    member = Member(shared_grid, f"{front_end.__name__}-{len(target)}", quota="10 MB")
    with connect_blocking(member.home) as grid:
        root = grid.path(grid.create(directory=True).cap)
        (root / "sub").mkdir()
        shared = (root / target).create(b"old").cap.read_cap()
        version = (root / "large").create(data := os.urandom(6_000_000)).stat().version
        assert not front_end(member.home, root, start_dav).rename("large", target)
        assert ((root / target).info().version, (root / "large").find()) == (version, None)
        assert grid.open(shared).read() == data
