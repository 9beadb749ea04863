"""SQLite databases arrive whole, whoever has them open, in a folder or on a mount."""

import fcntl
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import ExitStack, asynccontextmanager, closing, suppress

import pytest

import tenfold
from tenfold.client.api.file import File
from tenfold.client.directory.directory import Directory
from tenfold.errors import OutcomeUnknownError
from tenfold.frontends import lease
from tenfold.frontends.sync import databases, steps
from tenfold.frontends.sync.planner import Do
from tests.live_grid import tenfold as run
from tests.live_grid import wait_for
from tests.mount.conftest import start_mount  # noqa: F401
from tests.mount.mounting import needs_fuse
from tests.operations.test_cooperative import Member, coop, publish
from tests.sync.test_races import Killed, planned

ROWS = [(bytes([1]) * 3000,)] * 100


def connect(path, mode):
    database = sqlite3.connect(path, isolation_level=None, timeout=30)
    database.executescript(f"PRAGMA journal_mode = {mode}; PRAGMA cache_size = 1")
    return closing(database)


def rows(path):
    with closing(sqlite3.connect(path)) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return [row for (row,) in database.execute("SELECT x FROM t")]


def make(device, mode):
    with connect(device / "db", mode) as database:
        database.executescript("CREATE TABLE t(x); INSERT INTO t VALUES ('first')")
    device.once()


@pytest.mark.parametrize("mode", ["MEMORY", "OFF"])
@pytest.mark.parametrize("is_new", [False, True])
def test_rows_that_are_not_committed_are_not_sent(a, b, on_grid, mode, is_new):
    if not is_new:
        make(a, mode)
    before = on_grid()
    with connect(a / "db", mode) as database:
        database.executescript("BEGIN; CREATE TABLE IF NOT EXISTS t(x)")
        database.executemany("INSERT INTO t VALUES (?)", ROWS)
        assert "SQLite database in use" in a.once(code=1) and on_grid() == before
        database.execute("COMMIT")
        a.once(), b.once()
    assert len(rows(b / "db")) == len(ROWS) + (not is_new)


def test_a_database_is_not_replaced_under_a_reader(a, b):
    make(a, "WAL"), b.once()
    with closing(sqlite3.connect(f"file:{b / 'db'}?mode=ro", uri=True)) as reader:
        reader.execute("SELECT * FROM t").fetchall()
        with connect(a / "db", "WAL") as database:
            database.execute("INSERT INTO t VALUES ('second')")
        a.once()
        assert "SQLite database in use" in b.once(code=1)
    b.once()
    assert rows(b / "db") == ["first", "second"]


def test_side_files_stay_out_both_ways_even_without_their_database(a, b, root, on_grid, tmp_path):
    diary = {"travel": b"", "travel-journal": b"dear diary"}
    with connect(tmp_path / "db", "WAL") as database:
        database.execute("CREATE TABLE t(x)")
        for ending in "-wal", "-shm":
            (root / f"theirs{ending}").put(content := (tmp_path / f"db{ending}").read_bytes())
            a.write({f"mine{ending}": content} | diary)
    a.once(), b.once()
    assert b.files() == diary and on_grid().keys() == {*diary, "theirs-wal", "theirs-shm"}


def test_nothing_is_renamed_into_a_side_file(a, root):
    make(a, "DELETE")
    (root / "other").put(b"anything"), a.once()
    (root / "other").rename(root / "db-journal"), (root / "db-wal").symlink("db")
    assert "which is left out" in a.once(code=1)
    assert not list(a.top.glob("db-*"))


@pytest.mark.parametrize("how", ["made", "renamed"])
def test_no_database_is_sent_to_where_another_has_left_its_log(a, root, on_grid, tmp_path, how):
    if how == "renamed":
        make(a, "DELETE")
    with connect(tmp_path / "db", "WAL") as database:
        database.execute("CREATE TABLE t(x)")
        (root / "seeds-wal").put((tmp_path / "db-wal").read_bytes())
    (a / "db" if how == "renamed" else tmp_path / "db").rename(a / "seeds")
    assert "'seeds-wal', which is left from another" in a.once(code=1) and "seeds" not in on_grid()
    (root / "seeds-wal").remove(), a.once()
    assert on_grid().keys() == {"seeds"}


@asynccontextmanager
async def leased(device):
    async with tenfold.connect(device.home) as grid:
        file = grid.file(await (grid.path(device.cap) / "db").cap())
        async with databases.leased(grid, file):
            yield


@pytest.mark.parametrize("then", ["", "rm db", "mv db new"])
@pytest.mark.parametrize("taken_by", ["itself", "another device"])
async def test_taking_over_an_abandoned_lease_is_no_edit(a, on_grid, monkeypatch, then, taken_by):
    async def cut_off(*arguments, **options):
        raise OutcomeUnknownError("no answer")

    a.write({"other": b""}), make(a, "DELETE")
    with connect(a / "db", "DELETE") as database:
        database.executemany("INSERT INTO t VALUES (?)", ROWS)
    with monkeypatch.context() as patch:
        patch.setattr(File, "replace", cut_off)
        with pytest.raises(OutcomeUnknownError):
            async with planned(a, Do.SEND):
                pass
    monkeypatch.setattr(databases, "ABANDONED_S", 0)
    monkeypatch.setattr(lease, "TERM_S", 0)
    monkeypatch.setattr(lease.Lease, "seems_abandoned", True)
    if taken_by == "another device":
        async with leased(a):
            pass
    a.shell(then)
    files = a.files()
    await a.once_in_process()
    assert a.files() == on_grid() == files


async def test_a_lease_that_a_killed_mount_has_left_does_not_undo_a_deletion(a, on_grid, monkeypatch):
    a.write({"other": b""}), make(a, "DELETE")
    with pytest.raises(OutcomeUnknownError):
        async with leased(a):
            raise OutcomeUnknownError("no answer")
    monkeypatch.setattr(lease, "TERM_S", 0)
    monkeypatch.setattr(lease.Lease, "seems_abandoned", True)
    (a / "db").unlink()
    await a.once_in_process()
    assert a.files() == on_grid() == {"other": b""}


def test_a_member_whose_quota_was_lowered_far_only_deletes_them(live, tmp_path):
    member, top = Member(live, "keeper of databases"), tmp_path / "folder"
    member("alias", "create", "work"), top.mkdir()
    for name, mode in {"deleted": "DELETE", "shrunk": "DELETE", "renamed": "DELETE", "logged": "WAL"}.items():
        with connect(top / name, mode) as database:
            database.execute("CREATE TABLE t AS SELECT randomblob(3000000) AS x")
    member("sync", "work:", top, "--once")
    coop(live, "quota", "keeper of databases", "1 MB"), publish(live)
    wait_for(lambda: member("put", "-", stdin=b"x", code=None).returncode == 4)
    before = (top / "shrunk").read_bytes()
    with connect(top / "shrunk", "DELETE") as database:
        database.executescript("DELETE FROM t; VACUUM")
    (top / "deleted").unlink(), (top / "logged").unlink(), (top / "renamed").rename(top / "new")
    assert member("sync", "work:", top, "--once", code=4).stderr.decode().count("too far over quota") == 2
    assert member("ls", "work:").text.split() == ["renamed", "shrunk"]
    assert member("get", "work:shrunk").stdout == before
    member("mv", "work:renamed", "work:new"), member("put", top / "shrunk", "work:shrunk")
    member("sync", "work:", top, "--once")
    assert member("ls", "work:").text.split() == ["new", "shrunk"]
    assert member("get", "work:shrunk").stdout == (top / "shrunk").read_bytes()


def rename_many_at_a_full_quota(live, top, name):
    """Most of the overdraft is gone already, so that a few dozen leases use it up."""
    member = Member(live, name, "5 MB")
    member("alias", "create", "work"), top.mkdir(), (top / "film").write_bytes(os.urandom(3_000_000))
    for number in range(48):
        with connect(top / f"{number}", "DELETE") as database:
            database.execute(f"CREATE TABLE t{number}(x)")
    member("sync", "work:", top, "--once")
    for size in 500_000, 50_000:
        while member("put", "-", stdin=os.urandom(size), code=None).returncode == 0:
            pass
    coop(live, "quota", name, "4.1 MB"), publish(live)
    wait_for(lambda: member("put", "-", stdin=b"x", code=None).returncode == 4)
    for number in range(48):
        (top / f"{number}").rename(top / f"{number}.db")
    member("sync", "work:", top, "--once", code=None)
    return member


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each lease stays, and they use the overdraft up")
def test_any_number_of_them_are_renamed_at_a_full_quota(live, tmp_path):
    member = rename_many_at_a_full_quota(live, top := tmp_path / "folder", "renamer of many")
    assert set(member("ls", "work:").text.split()) == set(os.listdir(top)) - {".tenfold-sync"}


def test_the_rest_are_once_there_is_room(live, tmp_path):
    member = rename_many_at_a_full_quota(live, top := tmp_path / "folder", "renamer who makes room")
    member("rm", "--final", "work:film"), member("sync", "work:", top, "--once")
    assert set(member("ls", "work:").text.split()) == {f"{number}.db" for number in range(48)}


def test_a_directory_that_has_one_under_two_names_is_renamed(a, root, on_grid):
    make(a, "WAL"), a.shell("mkdir d && mv db d"), a.once()
    run("ln", f"{a.cap}/d/db", f"{a.cap}/d/again", "--home", a.home)
    a.once(), a.shell("mv d e"), a.once()
    assert on_grid().keys() == {"e/db", "e/again"}


async def test_a_killed_rename_of_their_directory_undoes_no_deletion(a, b, on_grid, monkeypatch):
    async def interrupted(*arguments, **options):
        raise OutcomeUnknownError("cut off")

    a.write({"other": b"", "d/kept": b"kept"}), make(a, "WAL"), a.shell("mv db d"), a.once(), b.once()
    a.shell("mv d e"), b.shell("rm d/db")
    with monkeypatch.context() as patch:
        patch.setattr(Directory, "rename", interrupted)
        await a.once_in_process()
    monkeypatch.setattr(lease, "TERM_S", 0), monkeypatch.setattr(lease, "_TRUSTED_S", -1)
    await a.once_in_process()
    b.once()
    assert on_grid().keys() == b.files().keys() == {"other", "e/kept"}


@needs_fuse
class TestWithAMount:
    @pytest.fixture
    def mount(self, start_mount, live, root):  # noqa: F811
        return start_mount(live.home, root.cap())

    @pytest.mark.parametrize("bob_writes", [False, True])
    def test_a_row_that_is_committed_here_while_it_is_open_there_is_kept(self, a, mount, bob_writes):
        make(a, "WAL")
        with connect(mount / "db", "WAL") as bob:
            bob.execute("INSERT INTO t VALUES ('bob')" if bob_writes else "SELECT * FROM t").fetchall()
            a.once()
            assert a.files().keys() == {"db"}
            with connect(a / "db", "WAL") as ann:
                ann.execute("INSERT INTO t VALUES ('ann')")
            assert "on another device" in a.once(code=1)
        mount.stop(), a.once()
        found = sorted(rows(a / name) for name in a.files())
        assert found == [["first", "ann"], ["first", "bob"]][: 1 + bob_writes]

    def test_a_commit_there_beats_a_deletion_here(self, a, mount):
        a.write({"other": b""}), make(a, "WAL")
        with connect(mount / "db", "WAL") as bob:
            bob.execute("INSERT INTO t VALUES ('bob')")
            (a / "db").unlink()
            assert "on another device" in a.once(code=1)
        mount.stop(), a.once()
        assert rows(a / "db") == ["first", "bob"]

    @pytest.mark.parametrize(
        ("command", "do", "path"),
        [
            ("rm d/e/db", Do.REMOVE_REMOTE, "d/e/db"),
            ("mv d/e/db new", Do.MOVE_REMOTE, "new"),
            ("mv d new", Do.MOVE_REMOTE, "new/e/db"),
        ],
    )
    async def test_one_that_is_opened_there_after_the_plan_keeps_its_log(self, a, on_grid, mount, command, do, path):
        a.write({"other": b""}), make(a, "WAL"), a.shell("mkdir -p d/e && mv db d/e"), a.once()
        a.shell(command)
        with ExitStack() as stack:
            async with planned(a, do):
                bob = stack.enter_context(connect(mount / "d/e/db", "WAL"))
                bob.execute("INSERT INTO t VALUES ('bob')")
            assert "d/e/db" in on_grid()
        mount.stop(), a.once()
        assert rows(a / path) == ["first", "bob"]

    @pytest.mark.parametrize("to", ["new", "d/new"])
    async def test_a_rename_is_undone_if_the_lease_was_lost_during_it(self, a, root, on_grid, mount, monkeypatch, to):
        async def suspended(*arguments, **options):
            if not opened:  # This blocks the folder until the mount has taken over.
                opened.append(bob := stack.enter_context(connect(mount / "db", "WAL")))
                bob.execute("INSERT INTO t VALUES ('bob')")
            return await rename(*arguments, **options)

        a.write({"d/other": b""}), make(a, "WAL"), a.shell(f"mv db {to}")
        opened, rename = [], Directory.rename
        monkeypatch.setattr(Directory, "rename", suspended)
        with ExitStack() as stack:
            await a.once_in_process()
            assert {"db", "db-wal"} <= on_grid().keys()
        mount.stop(), a.once()
        assert rows(a / to) == ["first", "bob"]

    async def test_also_if_an_empty_log_lies_at_the_new_name(self, a, on_grid, mount, monkeypatch):
        async def suspended(*arguments, **options):
            if not opened:
                (mount / "new-wal").touch()
                opened.append(bob := stack.enter_context(connect(mount / "db", "WAL")))
                bob.execute("INSERT INTO t VALUES ('bob')")
            await rename(*arguments, **options)

        a.write({"other": b""}), make(a, "WAL"), a.shell("mv db new")
        opened, rename = [], Directory.rename
        monkeypatch.setattr(Directory, "rename", suspended)
        with ExitStack() as stack:
            await a.once_in_process()
            assert {"db", "db-wal"} <= on_grid().keys()
        mount.stop(), a.once()
        assert rows(a / "new") == ["first", "bob"]

    async def test_but_not_if_the_new_name_was_opened(self, a, on_grid, mount, monkeypatch):
        async def suspended(*arguments, **options):
            await rename(*arguments, **options)
            if not opened:
                wait_for((mount / "new").exists)
                opened.append(bob := stack.enter_context(connect(mount / "new", "WAL")))
                bob.execute("INSERT INTO t VALUES ('bob')")

        a.write({"other": b""}), make(a, "WAL"), a.shell("mv db new")
        opened, rename = [], Directory.rename
        monkeypatch.setattr(Directory, "rename", suspended)
        with ExitStack() as stack:
            await a.once_in_process()
            assert {"new", "new-wal"} <= on_grid().keys()
        mount.stop(), a.once()
        assert rows(a / "new") == ["first", "bob"]

    @pytest.mark.parametrize("end", [Killed, OutcomeUnknownError], ids=["killed", "cut off"])
    async def test_a_commit_is_kept_if_the_folder_that_lost_the_lease_stops_as_it_wakes(
        self, a, mount, monkeypatch, end
    ):
        async def suspended(*arguments, **options):
            stack.enter_context(connect(mount / "db", "WAL")).execute("INSERT INTO t VALUES ('bob')")
            await rename(*arguments, **options)
            raise end("no answer")

        a.write({"other": b""}), make(a, "WAL"), a.shell("mv db new")
        rename = Directory.rename
        monkeypatch.setattr(Directory, "rename", suspended)
        with ExitStack() as stack:
            with suppress(OutcomeUnknownError):
                async with planned(a, Do.MOVE_REMOTE):
                    pass
            a.once(code=None)
        mount.stop(), a.once(code=None)
        assert rows(a / "new") == ["first", "bob"]

    async def test_but_a_database_that_has_changed_since_is_not_put_back_beside_that_log(
        self, a, root, on_grid, tmp_path, monkeypatch
    ):
        async def suspended(*arguments, **options):
            await rename(*arguments, **options)
            raise Killed

        a.write({"other": b""}), make(a, "WAL"), a.shell("mv db new")
        rename = Directory.rename
        with monkeypatch.context() as patch:
            patch.setattr(Directory, "rename", suspended)
            async with planned(a, Do.MOVE_REMOTE):
                pass
        with connect(shutil.copy(a / "new", tmp_path / "db"), "WAL") as database:
            database.execute("INSERT INTO t VALUES ('bob')")
            (root / "db-wal").put((tmp_path / "db-wal").read_bytes())
            database.execute("UPDATE t SET x = 'later'")
        (root / "new").put((tmp_path / "db").read_bytes())
        a.once()
        assert "db" not in on_grid() and rows(a / "new") == ["later", "later"]

    @pytest.mark.xfail(strict=True, raises=AssertionError, reason="a program takes the lease before it begins its log")
    async def test_a_commit_is_kept_if_its_log_is_begun_just_after_such_a_rename(self, a, mount, monkeypatch):
        async def suspended(*arguments, **options):
            opened.append(stack.enter_context(closing(sqlite3.connect(mount / "db", isolation_level=None))))
            fcntl.lockf(stack.enter_context((mount / "db").open("rb")), fcntl.LOCK_SH, 1)  # It takes the lease over.
            await rename(*arguments, **options)

        a.write({"other": b""}), make(a, "WAL"), a.shell("mv db new")
        opened, rename = [], Directory.rename
        monkeypatch.setattr(Directory, "rename", suspended)
        with ExitStack() as stack:
            await a.once_in_process()
            opened[0].execute("INSERT INTO t VALUES ('bob')")
        mount.stop(), a.once(code=None)
        assert rows(a / "new") == ["first", "bob"]

    @pytest.mark.parametrize("quota", ["15 GB", "1 MB"])
    async def test_a_commit_during_a_rename_is_kept_whatever_the_members_quota(
        self, a, b, live, mount, monkeypatch, quota
    ):
        async def open_and_rename(*arguments, **options):
            bob = stack.enter_context(closing(sqlite3.connect(mount / "db", isolation_level=None, timeout=0)))
            with suppress(sqlite3.OperationalError):  # The lease keeps it out.
                bob.execute("INSERT INTO t VALUES ('bob')")
                committed.append("bob")
            return await rename(*arguments, **options)

        member = Member(live, name := f"renamer with {quota}")
        member("put", "-", stdin=os.urandom(3_000_000))
        b.home = member.home
        a.write({"other": b""}), make(a, "WAL"), b.once(), b.shell("mv db new")
        coop(live, "quota", name, quota), publish(live)
        wait_for(lambda: member("put", "-", stdin=b"x", code=None).returncode == (4 if quota == "1 MB" else 0))
        committed, rename = ["first"], Directory.rename
        monkeypatch.setattr(Directory, "rename", open_and_rename)
        with ExitStack() as stack:
            await b.once_in_process()
        mount.stop(), a.once(code=None)
        assert rows(a / ("db" if quota == "1 MB" else "new")) == committed

    async def test_one_with_a_journal_is_not_renamed_without_its_lease_either(self, a, b, live, mount, monkeypatch):
        """A program that begins then, and is killed, would leave its journal under the old name."""

        async def begin_and_rename(*arguments, **options):
            script = "PRAGMA cache_size = 1; BEGIN; UPDATE t SET x = randomblob(3000)"
            program = f"import os, sqlite3; db = sqlite3.connect('db'); db.executescript({script!r}); os._exit(0)"
            subprocess.run([sys.executable, "-c", program], cwd=mount / "", check=True)
            return await rename(*arguments, **options)

        member = Member(live, name := "renamer of a journalled one")
        member("put", "-", stdin=os.urandom(3_000_000))
        b.home = member.home
        with connect(a / "db", "DELETE") as database:
            database.execute("CREATE TABLE t(x)"), database.executemany("INSERT INTO t VALUES (?)", ROWS)
        a.write({"other": b""}), a.once(), b.once(), b.shell("mv db new")
        coop(live, "quota", name, "1 MB"), publish(live)
        wait_for(lambda: member("put", "-", stdin=b"x", code=None).returncode == 4)
        rename = Directory.rename
        monkeypatch.setattr(Directory, "rename", begin_and_rename)
        await b.once_in_process()
        mount.stop(), a.once(code=None)
        assert rows(a / ("new" if (a / "new").exists() else "db")) == [row for (row,) in ROWS]

    @pytest.mark.xfail(strict=True, raises=AssertionError, reason="far over quota, no lease can be held")
    async def test_so_is_one_during_a_deletion_far_over_quota(self, a, b, on_grid, live, mount, monkeypatch):
        async def open_and_remove(*arguments, **options):
            bob = stack.enter_context(closing(sqlite3.connect(mount / "db", isolation_level=None, timeout=0)))
            with suppress(sqlite3.OperationalError):
                bob.execute("INSERT INTO t VALUES ('bob')")
                committed.append("bob")
            return await remove(*arguments, **options)

        member = Member(live, name := "deleter far over quota")
        member("put", "-", stdin=os.urandom(3_000_000))
        b.home = member.home
        a.write({"other": b""}), make(a, "WAL"), b.once(), b.shell("rm db")
        coop(live, "quota", name, "1 MB"), publish(live)
        wait_for(lambda: member("put", "-", stdin=b"x", code=None).returncode == 4)
        committed, remove = [], steps.remove_unless_changed
        monkeypatch.setattr(steps, "remove_unless_changed", open_and_remove)
        with ExitStack() as stack:
            await b.once_in_process()
        assert not committed or "db" in on_grid()

    @pytest.mark.xfail(strict=True, raises=AssertionError, reason="renaming a directory holds no database's lease")
    async def test_nobody_there_can_begin_a_log_while_its_directory_is_renamed(self, a, on_grid, mount, monkeypatch):
        async def open_and_rename(*arguments, **options):
            bob = stack.enter_context(closing(sqlite3.connect(mount / "d/deep/db", isolation_level=None, timeout=0)))
            with suppress(sqlite3.OperationalError):  # The lease keeps it out.
                bob.execute("INSERT INTO t VALUES ('bob')")
            return await rename(*arguments, **options)

        make(a, "WAL"), a.shell("mkdir -p d/deep && mv db d/deep"), a.once(), a.shell("mv d e")
        rename = Directory.rename
        monkeypatch.setattr(Directory, "rename", open_and_rename)
        with ExitStack() as stack:
            await a.once_in_process()
            assert on_grid().keys() == {"e/deep/db"}

    @pytest.mark.parametrize(
        ("command", "owner", "method"),
        [("mv db new", Directory, "rename"), ("rm db", steps, "remove_unless_changed"), ("", File, "replace")],
        ids=["renamed", "deleted", "saved"],
    )
    async def test_nobody_there_can_begin_a_log_while_it_is(
        self, a, on_grid, mount, monkeypatch, command, owner, method
    ):
        async def open_and_change(*arguments, **options):
            with (
                closing(sqlite3.connect(mount / "db", timeout=0)) as bob,
                pytest.raises(sqlite3.OperationalError, match="locked"),
            ):
                bob.execute("INSERT INTO t VALUES ('bob')")
            return await change(*arguments, **options)

        a.write({"other": b""}), make(a, "WAL")
        with connect(a / "db", "WAL") as ann:
            ann.execute("SELECT * FROM t" if command else "INSERT INTO t VALUES ('ann')").fetchall()
        a.shell(command)
        change = getattr(owner, method)
        monkeypatch.setattr(owner, method, open_and_change)
        await a.once_in_process()
        assert on_grid() == a.files()
        for name in on_grid().keys() - {"other"}:
            with closing(sqlite3.connect(mount / name, timeout=0)) as bob:
                assert len(bob.execute("SELECT x FROM t").fetchall()) == (1 if command else 2)

    @pytest.mark.parametrize("mode", ["DELETE", "MEMORY"])
    @pytest.mark.parametrize("only_reads", [False, True])
    def test_a_transaction_there_is_not_fetched_before_its_commit(self, a, root, mount, mode, only_reads):
        make(a, mode)
        a.cap = str(root.cap().read_cap()) if only_reads else a.cap
        with connect(mount / "db", mode) as bob:
            bob.execute("BEGIN")
            bob.executemany("INSERT INTO t VALUES (?)", ROWS)
            wait_for(lambda: (root / "db").info().size > (a / "db").stat().st_size)
            assert "on another device" in a.once(code=1)
            assert a.files().keys() == {"db"} and rows(a / "db") == ["first"]
            bob.execute("COMMIT")
        mount.stop(), a.once()
        assert len(rows(a / "db")) == len(ROWS) + 1
