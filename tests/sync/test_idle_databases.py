"""Databases in which no transaction is under way, and the folder's own."""

import sqlite3
from contextlib import closing

import pytest

from tenfold import Kind
from tenfold.frontends.sync.acting.steps import Steps
from tenfold.frontends.sync.memory.record import DamagedError, Record
from tenfold.frontends.sync.trees import Local, Remote, Synced


def execute(place, script):
    with closing(sqlite3.connect(place)) as database:
        database.executescript(script)


def test_one_is_not_replaced_under_a_connection_that_only_reads(a, b):
    execute(a / "dues.db", "CREATE TABLE t (x); INSERT INTO t VALUES (1)"), a.once(), b.once()
    execute(b / "dues.db", "UPDATE t SET x = 2"), b.once()
    with closing(sqlite3.connect(f"file:{a / 'dues.db'}?mode=ro", uri=True)) as reader:
        assert reader.execute("SELECT x FROM t").fetchall() == [(1,)]
        assert "in use" in a.once(code=1)
    a.once()
    assert a.files() == b.files()


@pytest.mark.parametrize("command", ["rm -r d", "mv d/seeds.db d/new.db"])
def test_an_empty_journal_goes_with_its_databases_name(a, b, on_grid, command):
    a.write({"d/x": b"x", "other": b"other"})
    execute(a / "d/seeds.db", "PRAGMA journal_mode = TRUNCATE; CREATE TABLE t (x)"), a.once(), b.once()
    b.shell(command), b.once(), a.once(), a.once()
    assert a.files() == on_grid() == b.files()


def test_any_flipped_bit_in_a_row_of_the_record_is_called_damage(tmp_path):
    node = Synced(Local(Kind.FILE, b"digest", "1:2"), Remote(Kind.FILE, b"version", "ab"))
    with closing(Record(path := tmp_path / "synced.db")) as record:
        record.put(dict.fromkeys("abc", node))
    with closing(sqlite3.connect(path)) as database:
        ((row,),) = database.execute("SELECT node FROM synced WHERE path = 'a'")
    for at in range(len(row)):
        flipped = row[:at] + bytes([row[at] ^ 1]) + row[at + 1 :]
        execute(path, f"UPDATE synced SET node = x'{flipped.hex()}' WHERE path = 'a'")
        with pytest.raises(DamagedError):
            Record(path)


async def test_one_is_sent_though_a_commit_comes_between_every_scan_and_its_step(a, on_grid, monkeypatch, tmp_path):
    async def commit_and_run(steps, step):
        execute(a / "dues.db", "INSERT INTO t VALUES (1)")
        await run(steps, step)

    execute(a / "dues.db", "CREATE TABLE t (x)"), a.once(), execute(a / "dues.db", "INSERT INTO t VALUES (1)")
    run = Steps.run
    monkeypatch.setattr(Steps, "run", commit_and_run)
    await a.once_in_process()
    (sent := tmp_path / "sent.db").write_bytes(on_grid()["dues.db"])
    with closing(sqlite3.connect(sent)) as database:
        assert database.execute("SELECT * FROM t").fetchall()
    assert not list((a / ".tenfold-sync/incoming").iterdir())
