"""A mount only reads a synced folder's database, and claims an unmarked one before a log can begin."""

import sqlite3
from contextlib import closing

import pytest

from tenfold.client.directory.removal.removing import lease_cap
from tenfold.format.statements import Header
from tenfold.frontends.sides import Side, claim, side_of
from tests.mount.mounting import is_deleted, needs_fuse, sh

pytestmark = needs_fuse


@pytest.fixture(params=["delete", "wal"])
def stored(request, root, tmp_path):
    """A database with one row and no mark."""
    sh(f"sqlite3 db 'PRAGMA journal_mode={request.param}; CREATE TABLE t(n); INSERT INTO t VALUES (1)'", tmp_path)
    return (root / "db").create((tmp_path / "db").read_bytes())


def connect(path):
    return closing(sqlite3.connect(path, isolation_level=None))


def side(stored):
    return side_of(Header.parse(stored.stat().header))


def give_to_folders(grid, stored):
    return grid.thread.run(lambda: claim(grid.twin.file(stored.cap), Side.FOLDERS))


def test_a_folders_database_is_read_without_a_lease_and_only_its_copy_is_changed(here, grid, stored):
    give_to_folders(grid, stored)
    before = stored.stat()
    with connect(here / "db") as database:
        assert database.execute("SELECT n FROM t").fetchall() == [(1,)]
        with pytest.raises(sqlite3.OperationalError, match="readonly"):
            database.execute("INSERT INTO t VALUES (2)")
    for script in ": > db", "echo more >> db", "truncate -s 0 db":
        assert "Permission denied" in sh(script, here.path, code=1)
    assert stored.stat() == before and is_deleted(grid.open(lease_cap(stored.cap)))
    assert sh("cp db own; sqlite3 own 'INSERT INTO t VALUES (2); SELECT sum(n) FROM t'", here.path) == "3"


def test_a_database_is_the_mounts_before_its_first_commit(here, grid, stored):
    with connect(here / "db") as database:
        database.executescript("BEGIN; INSERT INTO t VALUES (2)")
        assert give_to_folders(grid, stored) is Side.MOUNTS
        database.commit()
    assert sh("sqlite3 db 'SELECT sum(n) FROM t'", here.path) == "3"


@pytest.mark.parametrize("stored", ["delete"], indirect=True)
def test_reading_claims_no_database_that_has_a_rollback_journal(here, stored):
    assert sh("sqlite3 db 'SELECT n FROM t'", here.path) == "1"
    assert side(stored) is None


def test_a_connection_commits_nothing_if_a_folder_has_claimed_its_database_since(here, grid, stored):
    with connect(here / "db") as database:
        give_to_folders(grid, stored)
        with pytest.raises(sqlite3.OperationalError):
            database.execute("INSERT INTO t VALUES (2)")
    assert sh("sqlite3 db 'SELECT sum(n) FROM t'", here.path) == "1"


def test_nor_is_a_write_without_a_lock_saved_then(here, grid, stored):
    before = stored.read()
    with pytest.raises(PermissionError), open(here / "db", "r+b") as file:
        give_to_folders(grid, stored)
        file.write(b"x")
    assert stored.read() == before
