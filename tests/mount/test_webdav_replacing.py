"""WebDAV erases nothing that it replaces, and removes nothing for a request that it refuses."""

import errno
import fcntl
import io
import os
import random
import resource
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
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
from tenfold.frontends.webdav.uploads import Uploads
from tests.live_grid import wait_for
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


@pytest.fixture
def send(dav, root, shared_grid, tmp_path):
    """Gives one name the content of another, and says whether that was accepted."""
    system, top = fsspec.filesystem("tenfold", home=str(shared_grid.home)), root.cap()

    def send(way, source, target):
        (local := tmp_path / "local").write_bytes(content := (root / source).open().read())
        if way in ("PUT", "COPY", "MOVE"):
            status = dav(way, *((target, content) if way == "PUT" else (source,)), Destination=dav.url + target).status
            assert status in (201, 204, 403)
            return status != 403
        if way == "command":
            return not shared_grid.cli("put", str(local), f"{top}/{target}", code=None).returncode
        try:
            if way == "open":
                with system.open(f"{top}/{target}", "wb") as file:
                    file.write(content)
            elif way == "pipe":
                system.pipe(f"{top}/{target}", content)
            else:
                getattr(system, way)(str(local) if way == "put" else f"{top}/{source}", f"{top}/{target}")
        except tenfold.RefusedError:
            return False
        return True

    return send


def plant(root, files):
    for name, content in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).create(content)
    return files


UPLOADS = ["PUT", "COPY", "pipe", "open", "put", "cp", "command"]
OLD, NEW = SQLITE_MAGIC + b"old", SQLITE_MAGIC + b"new"


@pytest.mark.parametrize("way", [*UPLOADS, "MOVE", "mv"])
def test_a_database_is_not_replaced_while_its_log_stays(root, send, way):
    files = plant(root, {"db": OLD, "db-wal": b"log", "backup": NEW, "backup-wal": b"its log", "empty": b""})
    assert not send(way, "backup", "db")
    assert not send(way, "backup-wal", "db-wal"), "a copy of one file at a time would leave a mixed pair"
    assert not send(way, "empty", "db"), "some programs empty a file before they send it"
    assert contents(root) == files
    (root / "db-wal").remove()
    assert send(way, "backup", "db")
    assert send(way, "backup-wal", "db-wal")
    assert [contents(root)[name] for name in ("db", "db-wal")] == [NEW, b"its log"]


@pytest.mark.parametrize("way", UPLOADS)
def test_a_database_that_is_deleted_first_is_not_replaced_while_its_log_stays(root, send, way):
    plant(root, {"db": OLD, "db-wal": b"log", "backup": NEW, "backup-wal": b"its log"})
    (root / "db").remove()
    assert not send(way, "backup", "db")
    (root / "db-wal").remove()
    assert send(way, "backup-wal", "db-wal")
    assert send(way, "backup", "db")


def test_a_log_that_overtakes_its_database_is_not_left_beside_the_old_one(root, send, monkeypatch):
    plant(root, {"db": OLD, "backup": NEW, "backup-wal": b"its log"})
    with monkeypatch.context() as patch:
        patch.setattr("tenfold.client.directory.database_uploads._FOLLOWING_S", 0)
        assert not send("PUT", "backup-wal", "db-wal")
    assert send("PUT", "backup", "db")
    assert send("PUT", "backup-wal", "db-wal")


@pytest.mark.parametrize("way", ["PUT", "MOVE", "pipe", "mv"])
def test_files_that_are_only_named_like_a_database_and_its_log_are_replaced(root, send, way):
    plant(root, {"travel": b"a", "travel-journal": b"b", "new": b"c", "newer": b"d"})
    assert send(way, "new", "travel")
    assert send(way, "newer", "travel-journal")


@pytest.mark.parametrize("way", ["COPY", "pipe", "put", "cp", "mv", "merge"])
@pytest.mark.parametrize("has_other_log", [False, True])
def test_one_call_replaces_a_database_and_its_log_or_neither(dav, root, shared_grid, tmp_path, way, has_other_log):
    system, top = fsspec.filesystem("tenfold", home=str(shared_grid.home)), root.cap()
    new, old = {"db-wal": b"its log", "db": NEW}, {"db": OLD, "db-wal": b"log"}
    old |= {"db-journal": b"journal"} if has_other_log else {}
    plant(root / "live", new), plant(root / "backup", old)
    for name, content in new.items():
        (tmp_path / name).write_bytes(content)
    sources, targets = ([f"{top}/{folder}/{name}" for name in new] for folder in ("live", "backup"))
    is_refused = has_other_log and way != "COPY"  # That removes what the source lacks.
    with pytest.raises(tenfold.RefusedError, match="db-journal") if is_refused else nullcontext():
        {
            "COPY": lambda: dav("COPY", "live", Destination=f"{dav.url}backup"),
            "pipe": lambda: system.pipe(dict(zip(targets, new.values(), strict=True))),
            "put": lambda: system.put([str(tmp_path / name) for name in new], targets),
            "cp": lambda: system.cp(sources, targets),
            "mv": lambda: system.mv(sources, targets),
            "merge": lambda: system.mv([f"{top}/live"], [f"{top}/backup"], recursive=True),
        }[way]()
    assert contents(root / "backup") == {f"backup/{name}": text for name, text in (old if is_refused else new).items()}


@pytest.mark.parametrize("way", ["cp", "mv", "merge"])
def test_a_database_that_is_refused_parts_no_other_from_its_log(root, shared_grid, way):
    system, top = fsspec.filesystem("tenfold", home=str(shared_grid.home)), root.cap()
    new = plant(root / "live", {"a": NEW, "a-wal": b"its log", "z": NEW, "z-wal": b"its log"})
    plant(root / "backup", {"a": OLD, "a-wal": b"log", "z": OLD, "z-wal": b"log", "z-journal": b"journal"})
    with pytest.raises(tenfold.RefusedError, match="z-journal"):
        if way == "merge":
            system.mv([f"{top}/live"], [f"{top}/backup"], recursive=True)
        else:
            getattr(system, way)(*([f"{top}/{folder}/{name}" for name in new] for folder in ("live", "backup")))
    found = contents(root / "backup")
    assert [found[f"backup/{name}"] for name in new] == [NEW, b"its log", OLD, b"log"]


def test_a_copy_that_fails_later_leaves_no_old_log_beside_a_new_database(dav, root, monkeypatch):
    async def fail(*arguments, **options):
        raise tenfold.UnavailableError("too few servers answered")

    plant(root, {"live/db": NEW, "backup/db": OLD, "backup/db-wal": b"log"})
    monkeypatch.setattr("tenfold.frontends.webdav.copying._Copying.clear_the_way", fail)
    assert dav("COPY", "live", Destination=f"{dav.url}backup").status == 503
    assert contents(root / "backup") == {"backup/db": NEW}


@pytest.mark.parametrize("is_refused", [False, True])
def test_a_log_that_is_sent_together_with_its_database_is_saved_after_it(dav, root, monkeypatch, is_refused):
    def let_pass(uploads, key, content, plain=Uploads._let_database_pass):
        if key == ("db-wal",):
            has_log.set()
        else:  # The log's thread must have seen this upload before it ends.
            wait_for(lambda: waits[1:])
        plain(uploads, key, content)

    def wait(condition, predicate, timeout=None, plain=threading.Condition.wait_for):
        if has_log.is_set() and predicate.__qualname__.startswith("Uploads._let_database_pass"):
            waits.append(timeout)
        return plain(condition, predicate, timeout)

    has_log, waits, log = threading.Event(), [], b"\x37\x7f\x06\x82 commits"
    old = plant(root, {"db": OLD} | ({"db-journal": b"journal"} if is_refused else {}))
    monkeypatch.setattr("tenfold.frontends.webdav.uploads._TOGETHER_S", 600)
    monkeypatch.setattr(Uploads, "_let_database_pass", let_pass)
    monkeypatch.setattr(threading.Condition, "wait_for", wait)
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(dav, "PUT", "db-wal", log)
        has_log.wait()
        assert (dav("PUT", "db", NEW).status, first.result().status) == ((403, 403) if is_refused else (204, 201))
    assert contents(root) == (old if is_refused else {"db": NEW, "db-wal": log})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same requests also mean a pair, and then a database")
def test_a_log_that_is_sent_first_is_not_left_beside_a_database_that_was_just_saved(root, send):
    plant(root, {"db": OLD, "backup": NEW, "backup-wal": b"its log"})
    send("PUT", "backup-wal", "db-wal")
    send("PUT", "backup", "db")
    assert (contents(root)["db"], contents(root).get("db-wal")) != (OLD, b"its log")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the database passes on the promise that its log follows")
def test_a_log_that_is_refused_leaves_no_old_one_beside_the_new_database(shared_grid):
    member = Member(shared_grid, "copying a large log", quota="3 MB")
    system = fsspec.filesystem("tenfold", home=str(member.home))
    top = system.grid.create(directory=True).cap
    system.pipe({f"{top}/db": OLD, f"{top}/db-wal": b"log"})
    with pytest.raises(tenfold.RefusedError, match="quota"):
        system.pipe({f"{top}/db": NEW, f"{top}/db-wal": random.Random(0).randbytes(10_000_000)})
    assert system.cat([f"{top}/db", f"{top}/db-wal"], on_error="omit") != {f"{top}/db": NEW, f"{top}/db-wal": b"log"}
