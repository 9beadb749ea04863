"""WebDAV erases nothing that it replaces, and removes nothing for a request that it refuses."""

import errno
import fcntl
import io
import os
import random
import resource
import threading
from contextlib import ExitStack
from http.client import HTTPConnection

import fsspec
import pytest

import tenfold
from tenfold.base.database_files import SQLITE_MAGIC
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.path import GridPath
from tenfold.frontends.webdav.gate import Gate
from tenfold.frontends.webdav.listener import Listener
from tenfold.frontends.webdav.serve import _application
from tests.mount.mounting import needs_fuse
from tests.mount.test_webdav import Dav, start_dav  # noqa: F401
from tests.operations.test_cooperative import Member


class InProcess(Dav):
    def __init__(self, port):
        self.url, self.password = f"http://127.0.0.1:{port}/", "secret"
        self.connect = lambda: HTTPConnection("127.0.0.1", port)


@pytest.fixture
def dav(shared_grid, root):
    """It runs in this process, so that a test can step in between two of its steps."""
    with tenfold.connect_blocking(shared_grid.home) as grid:
        server = Listener(("127.0.0.1", 0), Gate(_application(grid, root.cap(), "secret")), None)
        server.prepare()
        threading.Thread(target=server.serve, daemon=True).start()
        yield InProcess(server.bind_addr[1])
        server.stop()


def contents(top):
    return {"/".join(place.twin.names): place.open().read() for place, entry in top.walk() if not entry.cap.directory}


@pytest.mark.parametrize("method", ["PUT", "COPY"])
def test_a_file_that_a_colleague_makes_during_an_upload_stays_in_history(dav, root, monkeypatch, method):
    async def after_a_colleague(directory, *arguments, **options):
        monkeypatch.undo()
        theirs.append(await directory.create("report", b"theirs"))
        return await directory.create_each(*arguments, **options)

    theirs = []
    (root / "draft").create(b"mine")
    monkeypatch.setattr(Directory, "create_each", after_a_colleague)
    answer = dav("PUT", "report", b"mine") if method == "PUT" else dav("COPY", "draft", Destination=f"{dav.url}report")
    assert answer.status == 201
    assert (root / "report").entry().cap == theirs[0].cap
    assert [revision.read() for revision in (root / "report").history()] == [b"mine", b"theirs"]


def test_a_save_that_fills_the_devices_disk_says_so_and_leaves_the_file(dav, root, monkeypatch):
    class FullDisk(io.BytesIO):
        def write(self, _):
            raise OSError(errno.ENOSPC, "No space left on device")

    stored = (root / "file").create(b"old")
    monkeypatch.setattr("tempfile.TemporaryFile", lambda **_: FullDisk())
    assert dav("PUT", "file", bytes(2 << 20)).status == 507
    for size in 10 << 20, 40 << 20:
        with pytest.raises(tenfold.TenfoldError, match="this device's disk: No space") as raised:
            stored.write(0, bytes([1]) * size)
        assert raised.value.errno == errno.ENOSPC
    assert stored.read() == b"old"


@pytest.mark.parametrize(("source", "target"), [("large/sub/file", "small"), ("large", "small/a"), ("large", "small")])
def test_a_copy_that_finds_no_room_leaves_its_destination(shared_grid, start_dav, source, target):  # noqa: F811
    member = Member(shared_grid, f"copying {source} to {target}".replace("/", " "), quota="3 MB")
    files = {"large/a/b": b"b", "large/sub/file": random.Random(0).randbytes(2_000_000)}
    files |= {"large/both/c": b"c", "small/a": b"a", "small/both/extra": b"extra"}
    with tenfold.connect_blocking(member.home) as grid:
        top = grid.path(grid.create(directory=True).cap)
        for name, content in files.items():
            (top / name).parent.mkdir(parents=True, exist_ok=True)
            (top / name).create(content)
        server = start_dav(member.home, top.cap())
        assert server("COPY", source, Destination=server.url + target).status == 507
        assert contents(top) in (files, files | {"small/both/c": b"c"})


@pytest.mark.parametrize("method", ["MOVE", "COPY"])
@pytest.mark.parametrize(("source", "target"), [("file", "folder"), ("folder", "file")])
def test_a_destination_comes_back_if_nothing_could_take_its_place(dav, root, monkeypatch, method, source, target):
    async def fail(*arguments, **options):
        raise tenfold.UnavailableError("too few servers answered")

    (root / "folder").mkdir()
    files = {name: (root / name).create(name.encode()).read() for name in ("file", "folder/inner")}
    with monkeypatch.context() as patch:
        patch.setattr(GridPath, "rename", fail)
        assert dav(method, source, Destination=dav.url + target).status == 503
    assert contents(root) == files
    assert dav(method, source, Destination=dav.url + target).status == 204
    moved = {name: content for name, content in files.items() if name.startswith(source)}
    assert contents(root) == {name.replace(source, target): text for name, text in moved.items()} | (
        moved if method == "COPY" else {}
    )


def test_an_upload_is_confirmed_while_over_a_thousand_files_are_open(dav, root):
    with ExitStack() as stack:
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(limits[0], 2048), limits[1]))
        for _ in range(1024):
            stack.enter_context(open(os.devnull))
        assert dav("PUT", "file", b"text").status == 201
    assert contents(root) == {"file": b"text"}


@needs_fuse
@pytest.mark.parametrize("method", ["PUT", "COPY", "MOVE", "fsspec"])
def test_a_database_that_a_mount_has_locked_is_not_replaced(dav, root, here, shared_grid, method):
    files = {"db": SQLITE_MAGIC + b"old", "backup": SQLITE_MAGIC + b"new"}
    for name, content in files.items():
        (root / name).create(content)
    with open(here / "db", "rb") as database:
        fcntl.flock(database, fcntl.LOCK_EX)
        if method == "fsspec":
            with pytest.raises(tenfold.RefusedError, match="on a mount"):
                fsspec.filesystem("tenfold", home=str(shared_grid.home)).mv(f"{root.cap()}/backup", f"{root.cap()}/db")
        else:
            request = ("db", files["backup"]) if method == "PUT" else ("backup",)
            assert dav(method, *request, Destination=f"{dav.url}db").status == 403
    assert contents(root) == files


def test_a_database_is_copied_over_its_backup_together_with_its_log(dav, root):
    for folder in "live", "backup":
        (root / folder).mkdir()
        for name in "db", "db-wal":
            (root / folder / name).create(SQLITE_MAGIC + folder.encode())
    assert dav("COPY", "live", Destination=f"{dav.url}backup").status == 204
    assert set(contents(root).values()) == {SQLITE_MAGIC + b"live"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the request does not show whether the log will follow")
def test_a_database_is_not_replaced_while_its_log_stays(dav, root):
    files = {"db": SQLITE_MAGIC + b"old", "db-wal": b"log", "backup": SQLITE_MAGIC + b"new"}
    for name, content in files.items():
        (root / name).create(content)
    assert (dav("MOVE", "backup", Destination=f"{dav.url}db").status, contents(root)) == (403, files)
