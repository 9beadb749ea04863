"""A DuckDB database never meets another device's log."""

import asyncio
import fcntl
import shutil
import subprocess
import sys

import duckdb
import pytest

from tenfold.base import database_files
from tenfold.client.directory.table import Table
from tenfold.errors import UnavailableError
from tenfold.frontends.sync.acting.steps import Steps
from tests.mount.conftest import start_mount  # noqa: F401
from tests.mount.mounting import needs_fuse

PROGRAM = """
import duckdb, os, sys
database = duckdb.connect(sys.argv[1])
print(database.execute(sys.argv[2]).fetchall(), flush=True)
os._exit(0) if sys.argv[3] == "dies" else database.close()
"""


def query(place, text, end="closes"):
    return subprocess.check_output([sys.executable, "-c", PROGRAM, place, text, end], text=True).strip()


@pytest.fixture(autouse=True)
def synced(a, b):
    query(a / "d.db", "CREATE TABLE t AS SELECT 0 x"), a.write({"other": b"other"}), a.once(), b.once()


@pytest.mark.parametrize("is_deleted", [False, True])
def test_one_whose_program_has_died_keeps_its_log_and_its_commits(a, b, on_grid, is_deleted):
    query(a / "d.db", "INSERT INTO t VALUES (1)", "dies")
    assert a.status()["state"] == "behind"
    assert "commits wait" in a.once(code=1) and on_grid().keys() == {"d.db", "other"}
    (b / "d.db").unlink() if is_deleted else query(b / "d.db", "INSERT INTO t VALUES (2)")
    b.once(), a.once(code=1)
    assert query(a / "d.db", "FROM t") == "[(0,), (1,)]"
    a.once(), b.once()
    assert {query(place, "FROM t") for place in b.top.glob("*.db")} == {
        f"[(0,), ({row},)]" for row in ([1] if is_deleted else [1, 2])
    }


@pytest.mark.parametrize("ending", [".wal.checkpoint", ".wal.recovery"])
def test_the_logs_of_a_checkpoint_stay_with_it_too(a, on_grid, ending):
    query(a / "d.db", "INSERT INTO t VALUES (1)", "dies"), (a / "d.db.wal").rename(a / f"d.db{ending}")
    assert "commits wait" in a.once(code=1) and on_grid().keys() == {"d.db", "other"}


def test_a_log_that_an_earlier_release_has_sent_is_not_fetched(a, b, root):
    query(a / "d.db", "INSERT INTO t VALUES (1)", "dies"), (root / "d.db.wal").create((a / "d.db.wal").read_bytes())
    assert "commits wait" in b.once(code=1) and not (b / "d.db.wal").exists()


@pytest.fixture
async def upgraded(a, b, synced, monkeypatch):
    """An earlier release has synced a log."""
    query(a / "d.db", "INSERT INTO t VALUES (1)", "dies")
    with monkeypatch.context() as earlier:
        earlier.delitem(database_files._SIDE_FILES, ".wal"), earlier.delitem(database_files._LOGS, ".wal")
        await a.once_in_process(), await b.once_in_process()


@pytest.mark.parametrize("by", ["this release", "an earlier one"])
def test_a_later_log_does_not_travel_without_its_database(a, b, root, upgraded, by):
    query(a / "d.db", "INSERT INTO t VALUES (2); CHECKPOINT; INSERT INTO t VALUES (3)", "dies")
    if by == "this release":
        a.once(code=1)
    else:
        (root / "d.db").put((a / "d.db").read_bytes()), (root / "d.db.wal").put((a / "d.db.wal").read_bytes())
    b.once(code=None)
    assert query(b / "d.db", "FROM t") == "[(0,), (1,)]"


def test_one_that_was_synced_before_the_upgrade_goes_when_its_database_is_closed(a, b, on_grid, upgraded):
    a.once(), b.once()
    assert b.status()["state"] == "synced"
    query(a / "d.db", "INSERT INTO t VALUES (2)")
    for device in a, b:
        device.once()
    assert on_grid().keys() == b.files().keys() == {"d.db", "other"}
    assert query(b / "d.db", "FROM t") == "[(0,), (1,), (2,)]"


def test_any_other_file_of_such_a_name_is_synced(a, b):
    a.write(files := {"other.wal": b"wallpaper", "empty.wal": b""}), a.once(), b.once()
    assert b.files().items() >= files.items()


def test_its_commits_stay_on_the_grid_until_the_database_has_them(a, b, upgraded):
    query(a / "d.db", "INSERT INTO t VALUES (2)")
    a.once(), b.once()
    assert query(b / "d.db", "FROM t") == "[(0,), (1,), (2,)]"


def test_so_they_do_if_its_program_opens_it_again_at_once(a, b, upgraded):
    query(a / "d.db", "INSERT INTO t VALUES (2)")
    with duckdb.connect(a / "d.db"):
        a.once(), b.once()
    assert query(b / "d.db", "FROM t") == "[(0,), (1,), (2,)]"


@pytest.mark.parametrize("failing", ["_send", "_remove_remote"])
async def test_a_synced_logs_commits_stay_if_sending_its_database_or_removing_it_fails(
    a, b, on_grid, upgraded, monkeypatch, failing
):
    query(a / "d.db", "INSERT INTO t VALUES (2)")
    monkeypatch.setattr(Steps, failing, cut_line)
    await a.once_in_process(), b.once(code=None)
    assert (
        "d.db.wal" in on_grid() and query(shutil.copytree(b.top, f"{b.top} copy") + "/d.db", "FROM t") == "[(0,), (1,)]"
    )
    a.once(), b.once()
    assert query(b / "d.db", "FROM t") == "[(0,), (1,), (2,)]"


def test_duckdb_refuses_a_log_that_its_database_has_taken_in(a):
    """Mounts can see the two together, until the folder that has sent the database removes the log."""
    query(a / "d.db", "INSERT INTO t VALUES (1)", "dies")
    log = (a / "d.db.wal").read_bytes()
    query(a / "d.db", "INSERT INTO t VALUES (2)"), (a / "d.db.wal").write_bytes(log)
    assert database_files.names_its_checkpoint(log)
    with pytest.raises(duckdb.IOException, match="checkpoint"):
        duckdb.connect(a / "d.db")


@pytest.fixture
def older(monkeypatch):
    """Its log names no checkpoint, so it could be played twice."""
    monkeypatch.setattr("tenfold.frontends.sync.acting.steps.names_its_checkpoint", lambda start: False)


def cut_line(*_):
    raise UnavailableError("the line is cut")


async def test_a_log_that_could_be_played_twice_goes_in_the_save_that_brings_its_database(
    a, b, on_grid, upgraded, older, monkeypatch
):
    async def edit(*arguments, original=Table.edit, **options):
        seen.append(await asyncio.to_thread(pair))
        return await original(*arguments, **options)

    def pair():
        return [on_grid().get(name) for name in ("d.db", "d.db.wal")]

    seen, before = [], pair()
    query(a / "d.db", "INSERT INTO t VALUES (2)")
    monkeypatch.setattr(Table, "edit", edit)
    await a.once_in_process()
    assert pair() == (after := [(a / "d.db").read_bytes(), None])
    assert before in seen and all(one in (before, after) for one in seen)
    a.once(), b.once()
    assert b.files().keys() == {"d.db", "other"} and query(b / "d.db", "FROM t") == "[(0,), (1,), (2,)]"


async def test_an_older_duckdbs_synced_log_stays_if_its_database_cannot_be_sent(
    a, on_grid, upgraded, older, monkeypatch
):
    query(a / "d.db", "INSERT INTO t VALUES (2)")
    monkeypatch.setattr(Steps, "_sending", cut_line)
    await a.once_in_process()
    assert "d.db.wal" in on_grid()


@pytest.mark.parametrize("is_older", [False, True])
async def test_a_folder_keeps_a_synced_log_until_it_has_fetched_its_database(
    a, b, upgraded, monkeypatch, request, is_older
):
    query(a / "d.db", "INSERT INTO t VALUES (2)")
    if is_older:
        request.getfixturevalue("older")
    await a.once_in_process()
    monkeypatch.setattr(Steps, "_fetched", cut_line)
    await b.once_in_process()
    assert query(shutil.copytree(b.top, f"{b.top} copy") + "/d.db", "FROM t") == "[(0,), (1,)]"
    b.once()
    assert query(b / "d.db", "FROM t") == "[(0,), (1,), (2,)]"


def test_it_is_not_deleted_from_under_a_program_that_has_replayed_it(a, b, upgraded):
    query(b / "d.db", "FROM t"), b.once(code=None)
    with duckdb.connect(a / "d.db"):
        a.once(code=None)
        assert (a / "d.db.wal").exists()


def test_nor_is_it_renamed(a, root, upgraded):
    (root / "d.db.wal").rename(root / "old.log")
    with duckdb.connect(a / "d.db"):
        a.once(code=1)
        assert (a / "d.db.wal").exists()


@pytest.mark.parametrize(("moved", "place"), [("d/d.db", "new"), ("d", "new/d.db")])
def test_a_colleagues_rename_waits_for_the_program_that_has_it_open(a, root, moved, place):
    a.shell("mkdir d && mv d.db d"), a.once(), (root / moved).rename(root / "new")
    with duckdb.connect(a / "d/d.db") as database:
        assert "database in use" in a.once(code=1)
        database.execute("INSERT INTO t VALUES (1)")
    a.once()
    assert query(a / place, "FROM t") == "[(0,), (1,)]" and not (a / "d/d.db").exists()


def test_it_is_not_replaced_under_a_reader(a, b):
    query(b / "d.db", "INSERT INTO t VALUES (1)"), b.once()
    with duckdb.connect(a / "d.db", read_only=True):
        assert "database in use" in a.once(code=1)
    a.once()
    assert query(a / "d.db", "FROM t") == "[(0,), (1,)]"


@needs_fuse
@pytest.mark.parametrize("command", ["mv d/d.db d/e.db", "mv d e", "rm d/d.db"])
def test_nor_does_it_lose_its_name_under_a_program_on_a_mount(a, live, root, on_grid, start_mount, command):  # noqa: F811
    a.shell("mkdir d && mv d.db d"), a.once()
    mount = start_mount(live.home, root.cap())
    with duckdb.connect(mount / "d/d.db"):
        a.shell(command)
        assert "database in use" in a.once(code=1) and "d/d.db" in on_grid()


@needs_fuse
def test_a_lock_on_any_other_file_there_holds_up_no_rename(a, live, root, on_grid, start_mount):  # noqa: F811
    a.write({"d/f": bytes(4096)}), a.once()
    with (start_mount(live.home, root.cap()) / "d/f").open("r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX), a.shell("mv d e"), a.once()
    assert "e/f" in on_grid()
