"""What is removed through a mount or WebDAV can be restored."""

import fcntl
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing

import duckdb
import fsspec
import pytest

from tenfold.client.directory.trash import expiring, restoring
from tests.live_grid import wait_for
from tests.mount.mounting import sh
from tests.mount.test_webdav import dav, start_dav  # noqa: F401
from tests.operations.test_cooperative import Member


def make_tree(root):
    (root / "tree/sub").mkdir(parents=True)
    for name in ("tree/a", "tree/sub/b"):
        (root / name).create(name.encode(), mode=0o600)


def test_a_tree_that_rm_has_removed_comes_back_whole(root, here):
    make_tree(root)
    (root / "tree/link").symlink("a")
    before = sh("find tree -printf '%p %y %m %l\\n' | sort; cat tree/a tree/sub/b", here.path)
    sh("rm -r tree", here.path)
    (root / "tree").restore()
    assert sh("find tree -printf '%p %y %m %l\\n' | sort; cat tree/a tree/sub/b", here.path) == before
    assert root.trash() == []


@pytest.mark.usefixtures("unhurried")
def test_journals_and_editors_saves_stay_out_of_the_trash(root, here):
    (root / "note").create(b"old")
    with closing(sqlite3.connect(here / "db", isolation_level=None)) as database:
        database.execute("create table t (n)")
        database.execute("insert into t values (1)")
    sh("sed -i s/old/new/ note; mkdir lock; rmdir lock", here.path)
    assert root.trash() == []
    sh("rm note", here.path)
    (root / "note").restore()
    assert (root / "note").open().read() == b"new"


_UNSYNCED_WAL = "delete; pragma locking_mode = exclusive; pragma journal_mode = wal; pragma synchronous = off"
"""With no `-shm`, whose unlocking would have the database saved."""


@pytest.mark.parametrize(
    ("mode", "log"),
    [
        ("delete", "db-journal"),
        ("wal", "db-wal"),
        ("duckdb", "db.wal"),
        (_UNSYNCED_WAL, "db-wal"),
    ],
)
def test_a_log_that_its_database_has_done_with_is_not_restored_beside_it(root, here, mode, log, caplog):
    (folder := here / "tree").mkdir()
    connect = duckdb.connect if mode == "duckdb" else sqlite3.connect
    with closing(connect(str(folder / "db"))) as database:
        if mode != "duckdb":
            database.executescript(f"pragma journal_mode = {mode}")
        database.execute("create table t (n int)")
        database.execute("insert into t values (1)")
        os.utime(folder / log, (0, 1))  # As if it had lived long.
        database.commit()
    sh("touch -d 2001-01-01 tree/db; rm -r tree", here.path)
    (root / "tree").restore()
    assert log not in os.listdir(folder)
    assert f"'tree/{log}' stays in the trash" in caplog.text and f"tree/{log}" in [one.path for one in root.trash()]
    with closing(connect(str(folder / "db"))) as database:
        assert database.execute("select * from t").fetchall() == [(1,)]


@pytest.mark.usefixtures("unhurried")
def test_a_live_log_that_its_own_program_removes_with_the_tree_comes_back(root, here):
    (folder := here / "tree").mkdir()
    with closing(sqlite3.connect(folder / "db", isolation_level=None)) as database:
        database.executescript("pragma locking_mode = exclusive; pragma journal_mode = wal; create table t (n)")
        sh("touch -c -d 2001-01-01 db db-wal", folder)
        shutil.rmtree(folder)
        assert sorted(one.path for one in root.trash()) == ["tree", "tree/db", "tree/db-wal"]


def test_so_does_the_log_of_a_database_whose_changes_are_not_saved_yet(root, here):
    with closing(sqlite3.connect(here / "db", isolation_level=None)) as database:
        database.executescript(f"pragma journal_mode = {_UNSYNCED_WAL}; create table t (n)")
        sh("touch -c -d 2001-01-01 db-wal", here.path)
    assert "db-wal" in [one.path for one in root.trash()]


def test_so_does_a_live_log_that_its_program_removes_first(root, here):
    with closing(duckdb.connect(str(here / "db"))) as database:
        database.execute("create table t (n int)")
        os.utime(here / "db.wal", (0, 1))
        os.remove(here / "db.wal")
        assert [one.path for one in root.trash()] == ["db.wal"]
        (root / "db.wal").restore()
        assert (root / "db.wal").open().read()


def test_so_does_a_log_that_the_program_has_not_opened(root, here):
    with closing(duckdb.connect(str(here / "db"))):
        (root / "db.wal").create(b"a colleague's")
        os.remove(here / "db.wal")
        assert [one.path for one in root.trash()] == ["db.wal"]


@pytest.mark.usefixtures("unhurried")
def test_one_that_anyone_else_removes_goes_to_the_trash(root, here):
    (root / "travel").create(b"no database"), (root / "travel-journal").create(b"my diary")
    with open(here / "travel", "r+b") as locked:
        fcntl.lockf(locked, fcntl.LOCK_EX)
        os.remove(here / "travel-journal")
    with closing(sqlite3.connect(here / "db")) as database:
        database.execute("create table t (n)")
        database.execute("begin exclusive").execute("insert into t values (1)")
        sh("touch -d 2001-01-01 db-journal; rm db-journal", here.path)
        assert [one.path for one in root.trash()] == ["travel-journal", "db-journal"]


def expire(root, monkeypatch):
    monkeypatch.setattr(expiring, "KEPT_S", -60)
    assert root.trash() == []


_IN_BATCHES = """
import os
def remove(path):
    while os.path.isdir(path) and (names := os.listdir(path)):
        remove(f"{path}/{names[0]}")
    (os.rmdir if os.path.isdir(path) else os.unlink)(path)
remove("tree")
"""


@pytest.mark.parametrize(
    "command",
    ["rm -r tree", "find tree -delete", f"{sys.executable} -c '{_IN_BATCHES}'"],
    ids=["rm", "find", "batches"],
)
@pytest.mark.parametrize("pause_us", [0, restoring.PAUSE_US], ids=["every gap is a pause", "none is"])
def test_a_restore_undoes_just_the_command_that_removed_the_tree(root, here, monkeypatch, caplog, command, pause_us):
    make_tree(root)
    (root / "tree/draft").create(b"unwanted")
    cap = (root / "tree/sub").cap()
    sh(f"rm tree/draft; {command}", here.path)
    monkeypatch.setattr(restoring, "PAUSE_US", pause_us)
    (root / "tree").restore()
    assert sh("find tree -type f | sort", here.path).split() == ["tree/a", "tree/sub/b"]
    assert (root / "tree/sub").cap() == cap and "'tree/draft' had been removed earlier" in caplog.text


@pytest.mark.parametrize("command", ["echo text > new", "mkdir new", "ln -s b new", 'ln "$F" new', 'mv "$F" new'])
@pytest.mark.parametrize("has_notice", [True, False], ids=["is refused", "does not expire if it comes first"])
def test_what_is_added_to_a_working_directory_in_the_trash(root, here, command, monkeypatch, request, has_notice):
    if not has_notice:
        request.getfixturevalue("no_notices")
    make_tree(root)
    (root / "f").create(b"text")
    folder = os.open(here / "tree/sub", os.O_RDONLY)

    def succeeds():
        options = {"cwd": f"/proc/self/fd/{folder}", "pass_fds": [folder], "env": {**os.environ, "F": str(here / "f")}}
        return not subprocess.run(command, shell=True, check=False, **options).returncode

    try:
        (root / "tree").remove(recursive=True)
        assert succeeds() != has_notice
        if has_notice:
            (root / "tree").restore()
        else:
            expire(root, monkeypatch)
        assert [entry.name for entry in (root / "tree/sub").entries()] == ["b", *["new"] * (not has_notice)]
    finally:
        os.close(folder)


@pytest.mark.parametrize("how", ["moved", "restored"])
def test_one_that_has_left_a_removed_tree_takes_new_names(root, here, how):
    make_tree(root)
    folder = os.open(here / "tree/sub", os.O_RDONLY)
    try:
        if how == "moved":
            (root / "tree/sub").rename(root / "sub")
        (root / "tree").remove(recursive=True)
        if how == "restored":
            (root / "tree/sub").restore()
        os.mkdir("new", dir_fd=folder)
    finally:
        os.close(folder)
    assert (root / ("tree/sub/new" if how == "restored" else "sub/new")).find()


@pytest.mark.parametrize("path", ["new", "sub/new", "sub/b"])
def test_a_mount_whose_top_is_in_the_trash_saves_nothing_until_it_is_restored(root, shared_grid, start_mount, path):
    make_tree(root)
    mount = start_mount(shared_grid.home, str((root / "tree").cap()))
    (root / "tree").remove(recursive=True)
    with pytest.raises(PermissionError):
        (mount / path).write_text("lost")
    (root / "tree").restore()
    (mount / path).write_text("text")
    assert (root / "tree" / path).open().read() == b"text"


def test_a_directory_in_the_trash_takes_no_new_name_although_a_link_leads_to_it(root, here):
    make_tree(root)
    (root / "sub").link(root / "tree/sub"), (root / "tree").remove(recursive=True)
    with pytest.raises(PermissionError):
        (here / "sub/new").mkdir()


def test_a_tree_that_is_moved_off_the_mount_includes_a_directory_with_another_name(root, here, tmp_path):
    make_tree(root)
    (root / "other").link(root / "tree/sub")
    sh(f"mv tree '{tmp_path}'", here.path)
    assert (tmp_path / "tree/sub/b").read_bytes() == b"tree/sub/b"


def test_a_file_gets_the_room_of_a_removed_one_once_the_trash_is_emptied_as_the_log_says(shared_grid, start_mount):
    member = Member(shared_grid, "swapping", quota="2 MB")
    member("alias", "create", "home")
    member("put", "-", "home:old", stdin=os.urandom(1_500_000))
    mount = start_mount(member.home, "home:")
    (mount / "old").unlink()
    with pytest.raises(OSError, match="quota"):
        (mount / "new").write_bytes(data := os.urandom(1_500_000))
    wait_for(lambda: "'tenfold trash empty'" in mount.log)
    assert " old" in member("trash", "list", "home:").text
    member("trash", "empty", "home:")
    (mount / "new").write_bytes(data)
    assert member("get", "home:new").stdout == data


def test_a_new_file_that_another_program_removes_at_once_is_no_scrap(root, here):
    sh("printf text > report; rm report; true", here.path)
    root.restore(everything=True)  # That leaves temporary files.
    assert (root / "report").open().read() == b"text"


def test_webdav_and_fsspec_name_the_cure_at_a_full_quota(shared_grid, start_dav):  # noqa: F811
    member = Member(shared_grid, "cramped over HTTP", quota="2 MB")
    member("alias", "create", "home")
    member("put", "-", "home:old", stdin=(data := os.urandom(1_500_000)))
    server = start_dav(member.home, "home:")
    assert server("DELETE", "old").status == 204
    reply = server("PUT", "new", data)
    assert reply.status == 507 and b"tenfold trash empty" in reply.body
    with pytest.raises(Exception, match="tenfold trash empty"):
        fsspec.filesystem("tenfold", home=member.home).pipe_file("home:new", data)
    member("trash", "restore", "home:old")


def test_webdav_deletes_to_the_trash(root, dav):  # noqa: F811
    make_tree(root)
    assert [dav("DELETE", name).status for name in ("tree/a", "tree")] == [204, 204]
    assert [one.path for one in root.trash()] == ["tree/a", "tree"]
    for name in ("tree/a", "tree"):
        (root / name).restore()
    assert [dav("GET", name).body for name in ("tree/a", "tree/sub/b")] == [b"tree/a", b"tree/sub/b"]
