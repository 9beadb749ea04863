"""Every step that changes the folder minds the programs that are at work there."""

import errno
import fcntl
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from tenfold import Kind
from tenfold.client.directory.errors import PathError
from tenfold.frontends.sync.disk import folder, replaced, system
from tenfold.frontends.sync.disk.content import ChangedError, digest_of, stamp_of
from tenfold.frontends.sync.trees import Local
from tests.live_grid import wait_for
from tests.sync.test_databases import make, rows

COMMIT = """import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript("INSERT INTO t VALUES ('mine')")"""


def disown(monkeypatch, place):
    """Linux gives no lease for the file, as if it were another user's."""

    def refusing(file, command, *arguments):
        if command == fcntl.F_SETLEASE and os.fstat(file.fileno()).st_ino == inode:
            raise PermissionError(errno.EACCES, "Permission denied")
        return real(file, command, *arguments)

    real, inode = fcntl.fcntl, place.stat().st_ino
    monkeypatch.setattr(fcntl, "fcntl", refusing)


@pytest.fixture
def foreign(a, monkeypatch):
    a.write({"f": b"old", "other": b"other"})
    a.once()
    disown(monkeypatch, a / "f")
    return a / "f"


@pytest.mark.parametrize("change", ["edit", "removal"])
async def test_what_is_written_to_another_users_replaced_file_comes_back(a, root, on_grid, foreign, change):
    with foreign.open("ab") as held:
        (root / "f").put(b"theirs") if change == "edit" else (root / "f").remove()
        await a.once_in_process()
        held.write(b" and more")
    await a.once_in_process()
    assert b"old and more" in on_grid().values()


async def test_another_users_replaced_file_is_kept_until_the_machine_restarts(a, root, foreign, monkeypatch):
    (root / "f").put(b"theirs")
    await a.once_in_process()
    assert len(os.listdir(a / ".tenfold-sync/replaced")) == 1
    monkeypatch.setattr(replaced, "uptime_s", lambda: 0)
    await a.once_in_process()
    assert not os.listdir(a / ".tenfold-sync/replaced") and a.files() == {"f": b"theirs", "other": b"other"}


def test_a_pipe_that_takes_a_files_name_is_not_waited_for(tmp_path):
    os.mkfifo(tmp_path / "f")
    with pytest.raises(ChangedError):
        digest_of(str(tmp_path / "f"), 1)


def crash_after_a_commit(path):
    program = "import os, sqlite3, sys; (d := sqlite3.connect(sys.argv[1])).executescript(sys.argv[2]); os._exit(0)"
    subprocess.run([sys.executable, "-c", program, path, "INSERT INTO t VALUES ('mine')"], check=True)


@pytest.mark.parametrize("how", ["fetched", "renamed"])
def test_no_database_is_put_beside_the_log_of_another(a, b, root, how):
    a.write({"other": b"other"})
    make(a, "WAL")
    b.once()
    with closing(sqlite3.connect(a / "db")) as database:
        database.executescript("INSERT INTO t VALUES ('theirs')")
    crash_after_a_commit(b / "db")
    if how == "fetched":
        (b / "db").unlink()
        a.once()
    else:
        (b / "db-wal").rename(b / "new-wal"), (b / "db-shm").unlink()
        a.once(), b.once()
        (root / "db").rename(root / "new")
    name = "db" if how == "fetched" else "new"
    assert "left from another SQLite database" in b.once(code=1)
    assert not (b / name).exists()
    (b / f"{name}-wal").unlink()
    b.once()
    assert rows(b / name) == ["first", "theirs"]


def test_a_directory_is_not_renamed_under_a_transaction(a, root):
    (a / "d/deep").mkdir(parents=True)
    with closing(sqlite3.connect(a / "d/deep/db", isolation_level=None)) as database:
        database.execute("CREATE TABLE t(x)")
        a.once()
        database.executescript("BEGIN; INSERT INTO t VALUES ('mine')")
        (root / "d").rename(root / "e")
        assert "holds a DuckDB or SQLite database in use" in a.once(code=1)
        database.execute("COMMIT")
    a.once()
    assert rows(a / "e/deep/db") == ["mine"]


@pytest.mark.parametrize("how", ["replaced", "removed", "renamed", "set aside"])
def test_a_database_that_is_opened_just_as_it_loses_its_name_keeps_it(a, monkeypatch, how):
    def opening_first(rename):
        def late(source, target):
            if not programs and place in map(str, (source, target)):
                programs.append(subprocess.Popen([sys.executable, "-c", COMMIT, place]))
                wait_for(lambda: programs[0].poll() is not None or is_awaited(place))
            return rename(source, target)

        return late

    make(a, "WAL")
    place, programs = str(a / "db"), []
    for owner, name in (os, "rename"), (folder, "exchange"), (folder, "rename_new"):
        monkeypatch.setattr(owner, name, opening_first(getattr(owner, name)))
    with closing(folder.Folder(a.top, a.home)) as opened, pytest.raises(ChangedError):
        seen, incoming = Local(Kind.FILE, stamp=stamp_of(os.lstat(place))), shutil.copy(place, opened.new_incoming())
        if how in ("replaced", "removed"):
            opened.replace(place, seen, incoming if how == "replaced" else None)
        else:
            opened.add(place, str(a / "new")) if how == "renamed" else opened.set_aside(place)
    assert programs[0].wait() == 0 and a.files().keys() == {"db"} and rows(place) == ["first", "mine"]


def is_awaited(place):
    leases = Path("/proc/locks").read_text().splitlines()
    return any("BREAKING" in line and f":{os.stat(place).st_ino} " in line for line in leases)


@pytest.mark.parametrize("change", ["edit", "removal"])
@pytest.mark.parametrize("where", ["on macOS", "on a network disk"])
async def test_what_is_written_to_a_replaced_file_comes_back_where_nothing_tells_that_it_is_open(
    a, root, on_grid, monkeypatch, change, where
):
    def as_on_macos(path):
        with monkeypatch.context() as patch:
            patch.setattr(system, "sys", SimpleNamespace(platform="darwin"))
            return system.is_open_for_writing(path)

    a.write({"f": b"old", "other": b"other"}), a.once()
    monkeypatch.setattr(folder, "is_open_for_writing", as_on_macos if where == "on macOS" else lambda path: True)
    with (a / "f").open("ab") as held:
        (root / "f").put(b"theirs") if change == "edit" else (root / "f").remove()
        await a.once_in_process()
        held.write(b" and more")
    await a.once_in_process()
    assert [path for path, content in on_grid().items() if content == b"old and more" and "conflict" in path]


@pytest.mark.parametrize("where", ["as another user's", "on macOS"])
def test_a_database_that_is_opened_just_as_it_is_renamed_keeps_its_commit(a, monkeypatch, where):
    def late(source, target):
        if not programs:
            programs.append(sqlite3.connect(place))
            programs[0].executescript("INSERT INTO t VALUES ('mine')")
        return rename(source, target)

    make(a, "WAL")
    place, programs, rename = str(a / "db"), [], folder.rename_new
    with closing(folder.Folder(a.top, a.home)) as opened, suppress(ChangedError, PathError):
        disown(monkeypatch, a / "db")
        opened._tells_writers = where != "on macOS"
        monkeypatch.setattr(folder, "rename_new", late)
        opened.add(place, str(a / "new"))
    for program in programs:
        program.close()
    assert rows(place if os.path.exists(place) else a / "new") == ["first", *["mine"] * len(programs)]


@pytest.mark.parametrize("mode", ["WAL", "DELETE"])
async def test_another_users_database_is_replaced_only_if_it_has_no_wal(a, b, monkeypatch, mode):
    make(a, mode), b.once()
    subprocess.run([sys.executable, "-c", COMMIT, b / "db"], check=True), b.once()
    disown(monkeypatch, a / "db")
    status = await a.once_in_process()
    assert ("another user" in status.problems.get("db", "")) == (mode == "WAL") == (rows(a / "db") == ["first"])
    a.once()
    assert a.files().keys() == {"db"} and rows(a / "db") == ["first", "mine"]
