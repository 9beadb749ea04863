"""SQLite databases arrive whole, whoever has them open, in a folder or on a mount."""

import asyncio
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import ExitStack, closing, suppress

import pytest

import tenfold
from tenfold.client.api.file import File
from tenfold.client.api.masked_caps import lease_section
from tenfold.client.directory.directory import Directory
from tenfold.errors import OutcomeUnknownError
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.frontends.sides import Side, claim, side_of
from tenfold.frontends.sync.acting import steps
from tenfold.frontends.sync.planning.planner import Do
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


def store(root, tmp_path, mode, path="db"):
    """A database with no mark, as `put` and release 0.5.0 leave it."""
    with connect(scratch := tmp_path / "stored", mode) as database:
        database.executescript("CREATE TABLE t(x); INSERT INTO t VALUES ('first')")
    (root / os.path.dirname(path)).mkdir(parents=True, exist_ok=True)
    (root / path).put(scratch.read_bytes())


def side(path):
    return side_of(Header.parse(path.open().stat().header))


def insert(path, row):
    with closing(sqlite3.connect(path, isolation_level=None, timeout=30)) as database:
        database.execute("INSERT INTO t VALUES (?)", [row])


async def test_one_of_two_claims_wins_and_neither_is_an_edit(a, b, root, tmp_path):
    async def claim_on(device, wanted):
        async with tenfold.connect(device.home) as grid:
            return await claim(grid.file((root / "db").cap()), wanted)

    store(root, tmp_path, "WAL")
    before = (root / "db").open().stat()
    winners = await asyncio.gather(claim_on(a, Side.FOLDERS), claim_on(b, Side.MOUNTS))
    after = (root / "db").open().stat()
    assert winners == [side(root / "db")] * 2
    assert (after.last_change, after.modified_ns) == (before.version, before.modified_ns)


@pytest.mark.parametrize("change", ["fetched", "saved", "renamed", "copied"])
def test_a_folder_claims_an_unmarked_one_only_by_changing_it(a, root, tmp_path, change):
    store(root, tmp_path, "WAL"), a.once()
    if change == "saved":
        insert(a / "db", "ann")
    a.shell({"renamed": "mv db new", "copied": "cp db new"}.get(change, "")), a.once()
    found = {name: side(root / name) for name in a.files()}
    assert {name for name in found if found[name]} == {"fetched": set(), "saved": {"db"}}.get(change, {"new"})
    assert Side.MOUNTS not in found.values()


@pytest.mark.parametrize("marked_by", ["a claim", "a mount of release 0.5.0"])
@pytest.mark.parametrize("change", ["saved", "rm db", "mv db new", "echo text > db"])
async def test_a_folder_only_fetches_one_that_belongs_to_mounts(a, root, on_grid, tmp_path, marked_by, change):
    async def show_lease(draft):
        draft.sections[Tag.LEASE] = lease_section(file.cap)

    store(root, tmp_path, "WAL"), a.write({"other": b""})
    async with tenfold.connect(a.home) as grid:
        file = grid.file((root / "db").cap())
        await (claim(file, Side.MOUNTS) if marked_by == "a claim" else file.commit(show_lease))
    before = (root / "db").open().stat()
    a.once()
    insert(a / "db", "ann") if change == "saved" else a.shell(change)
    mine = set(a.files().values())
    assert "belongs to mounts" in a.once()
    assert (root / "db").open().stat() == before and rows(a / "db") == ["first"]
    assert a.files() == on_grid() and mine <= set(on_grid().values())


@pytest.mark.parametrize("sent_by", ["sync", "cp"])
def test_a_member_whose_quota_was_lowered_far_still_tidies_them(live, tmp_path, sent_by):
    member, top = Member(live, who := f"keeper of databases from {sent_by}"), tmp_path / "folder"
    member("alias", "create", "work"), top.mkdir()
    for name, mode in {"deleted": "DELETE", "shrunk": "DELETE", "renamed": "DELETE", "logged": "WAL"}.items():
        with connect(top / name, mode) as database:
            database.execute("CREATE TABLE t AS SELECT randomblob(3000000) AS x")
    if sent_by == "cp":
        member("cp", "-r", f"{top}/.", "work:")
    member("sync", "work:", top, "--once")
    coop(live, "quota", who, "1 MB"), publish(live)
    wait_for(lambda: member("put", "-", stdin=b"x", code=None).returncode == 4)
    with connect(top / "shrunk", "DELETE") as database:
        database.executescript("DELETE FROM t; VACUUM")
    (top / "deleted").unlink(), (top / "logged").unlink(), (top / "renamed").rename(top / "new")
    member("sync", "work:", top, "--once")
    assert member("ls", "work:").text.split() == ["new", "shrunk"]
    assert member("get", "work:shrunk").stdout == (top / "shrunk").read_bytes()


@pytest.mark.parametrize("sent_by", ["sync", "cp"])
def test_any_number_of_them_are_renamed_at_a_full_quota(live, tmp_path, sent_by):
    """Most of the overdraft is gone already, so that a small file for each would use it up."""
    top, name = tmp_path / "folder", f"renamer of many from {sent_by}"
    member = Member(live, name, "5 MB")
    member("alias", "create", "work"), top.mkdir(), (top / "film").write_bytes(os.urandom(3_000_000))
    for number in range(48):
        with connect(top / f"{number}", "DELETE") as database:
            database.execute(f"CREATE TABLE t{number}(x)")
    if sent_by == "cp":
        member("cp", "-r", f"{top}/.", "work:")
    member("sync", "work:", top, "--once")
    for size in 500_000, 50_000:
        while member("put", "-", stdin=os.urandom(size), code=None).returncode == 0:
            pass
    coop(live, "quota", name, "4.1 MB"), publish(live)
    wait_for(lambda: member("put", "-", stdin=b"x", code=None).returncode == 4)
    for number in range(48):
        (top / f"{number}").rename(top / f"{number}.db")
    member("sync", "work:", top, "--once")
    assert set(member("ls", "work:").text.split()) == set(os.listdir(top)) - {".tenfold-sync"}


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
    await a.once_in_process()
    b.once()
    assert on_grid().keys() == b.files().keys() == {"other", "e/kept"}


def test_the_advice_for_a_log_beside_a_folders_database_brings_back_its_commits(a, root, on_grid, tmp_path):
    """No program on a mount can ever play it in, since the database is read-only there."""
    make(a, "WAL")
    with connect(shutil.copyfile(a / "db", tmp_path / "theirs"), "WAL") as bob:
        bob.execute("INSERT INTO t VALUES ('bob')")
        (root / "db-wal").create((tmp_path / "theirs-wal").read_bytes())
    assert "'tenfold get' it to beside a copy of that database" in a.once(code=1)
    for name, content in on_grid().items():
        (tmp_path / name).write_bytes(content)
    assert rows(tmp_path / "db") == ["first", "bob"]
    (root / "db-wal").remove(), a.once()


@needs_fuse
class TestWithAMount:
    @pytest.fixture
    def mount(self, start_mount, live, root):  # noqa: F811
        return start_mount(live.home, root.cap())

    @pytest.fixture(params=["a folder's", "unmarked", "a mount's"])
    def whose(self, request):
        return request.param

    @pytest.fixture
    def place(self, whose, a, root, live, tmp_path):
        """`await place(path, mode)` puts a database on the grid and in the folder."""

        async def place(path="db", mode="WAL"):
            a.write({"other": b""}), store(root, tmp_path, mode, path)
            if whose != "unmarked":
                async with tenfold.connect(live.home) as grid:
                    await claim(grid.file((root / path).cap()), Side.MOUNTS if whose == "a mount's" else Side.FOLDERS)
            a.once()

        return place

    @pytest.fixture
    def bob(self, mount):
        """`bob.commit(path)` tries to add a row on the mount, and leaves the database open until `bob.close()`."""

        def commit(path):
            with suppress(sqlite3.OperationalError):
                database = sqlite3.connect(f"file:{mount / path}?mode=rw", uri=True, isolation_level=None, timeout=0)
                bob.enter_context(closing(database)).execute("INSERT INTO t VALUES ('bob')")
                bob.rows.append("bob")

        with ExitStack() as bob:
            bob.commit, bob.rows = commit, ["first"]
            yield bob

    @pytest.mark.parametrize("mode", ["WAL", "DELETE"])
    def test_a_folders_database_is_read_only_there(self, a, mount, mode):
        make(a, mode)
        with pytest.raises(sqlite3.OperationalError, match="readonly"):
            insert(mount / "db", "bob")
        assert rows(mount / "db") == ["first"]
        insert(a / "db", "ann"), a.once()
        wait_for(lambda: rows(mount / "db") == ["first", "ann"])
        insert(shutil.copyfile(mount / "db", mount / "copy"), "bob")
        mount.stop(), a.once()
        assert rows(a / "copy") == ["first", "ann", "bob"]

    @pytest.mark.parametrize("bob_writes", [False, True])
    def test_a_row_that_is_committed_here_while_it_is_open_there_is_kept(self, a, root, mount, tmp_path, bob_writes):
        store(root, tmp_path, "WAL"), a.once()
        with connect(mount / "db", "WAL") as bob:
            bob.execute("INSERT INTO t VALUES ('bob')" if bob_writes else "SELECT * FROM t").fetchall()
            assert ("wait in its -wal" in a.once(code=int(bob_writes))) == bob_writes
            assert a.files().keys() == {"db"}
            insert(a / "db", "ann")
            assert "on another device" in a.once(code=1)
        mount.stop(), a.once()
        found = sorted(rows(a / name) for name in a.files())
        assert found == sorted([["first", "ann"], ["first", "bob"][: 1 + bob_writes]])

    @pytest.mark.parametrize(
        ("command", "do", "path"),
        [
            ("rm d/e/db", Do.REMOVE_REMOTE, "d/e/db"),
            ("rm -r d", Do.REMOVE_REMOTE, "d/e/db"),
            ("mv d/e/db new", Do.MOVE_REMOTE, "d/e/db"),
            ("mv d new", Do.MOVE_REMOTE, "new/e/db"),
        ],
    )
    async def test_one_that_is_opened_there_after_the_plan_keeps_its_log(
        self, a, root, on_grid, mount, bob, tmp_path, command, do, path
    ):
        a.write({"other": b""}), store(root, tmp_path, "WAL", "d/e/db"), a.once()
        a.shell(command)
        async with planned(a, do):
            bob.commit("d/e/db")
        a.once(code=1)
        assert "d/e/db" in on_grid()
        bob.close(), mount.stop(), a.once()
        assert rows(a / path) == ["first", "bob"]

    @pytest.mark.parametrize("end", [None, Killed], ids=["goes on", "is killed"])
    @pytest.mark.parametrize(
        ("command", "owner", "method"),
        [("mv db new", Directory, "rename"), ("rm db", steps, "remove_unless_changed"), ("", File, "replace")],
        ids=["renamed", "deleted", "saved"],
    )
    @pytest.mark.parametrize("whose", ["a folder's", "unmarked"])
    async def test_nobody_there_can_begin_a_log_while_it_is(
        self, a, on_grid, place, bob, monkeypatch, command, owner, method, end
    ):
        async def open_and_change(*arguments, **options):
            bob.commit("db"), reached.append(True)
            result = await change(*arguments, **options)
            if end:
                raise end
            return result

        await place()
        a.shell(command) if command else insert(a / "db", "ann")
        change, files, reached = getattr(owner, method), a.files(), []
        monkeypatch.setattr(owner, method, open_and_change)
        with suppress(Killed):
            await a.once_in_process()
        a.once()
        assert reached and bob.rows == ["first"]
        for found in a.files(), on_grid():  # SQLite makes side files even to read.
            assert not found.get("db-wal") and {at: found[at] for at in found.keys() - {"db-wal", "db-shm"}} == files

    async def test_a_commit_is_kept_if_its_log_is_begun_just_after_such_a_rename(self, a, mount, place, whose):
        """The program has opened it before the folder begins."""
        await place()
        committed = ["first"]
        with closing(sqlite3.connect(mount / "db", isolation_level=None)) as bob:
            a.shell("mv db new"), a.once()
            with suppress(sqlite3.OperationalError):
                bob.execute("INSERT INTO t VALUES ('bob')")
                committed.append("bob")
        mount.stop(), a.once()
        assert ("bob" in committed) == (whose == "a mount's")
        assert rows(a / ("db" if whose == "a mount's" else "new")) == committed

    @pytest.mark.parametrize("whose", ["a folder's", "unmarked"])
    async def test_nor_is_a_journal_left_under_the_old_name(self, a, mount, place, monkeypatch):
        async def begin_and_rename(*arguments, **options):
            script = "PRAGMA cache_size = 1; BEGIN; UPDATE t SET x = randomblob(300000)"
            program = f"import os, sqlite3; db = sqlite3.connect('db'); db.executescript({script!r}); os._exit(0)"
            ended = subprocess.run([sys.executable, "-c", program], cwd=mount / "", capture_output=True, check=False)
            assert b"readonly" in ended.stderr
            return await rename(*arguments, **options)

        await place(mode="DELETE")
        a.shell("mv db new")
        rename = Directory.rename
        monkeypatch.setattr(Directory, "rename", begin_and_rename)
        await a.once_in_process()
        mount.stop(), a.once()
        assert rows(a / "new") == ["first"]

    async def test_so_is_one_during_a_deletion_far_over_quota(self, b, on_grid, live, place, bob, monkeypatch, whose):
        async def open_and_remove(*arguments, **options):
            bob.commit("db")
            return await remove(*arguments, **options)

        member = Member(live, name := f"deleter far over quota {len(whose)}")
        member("put", "-", stdin=os.urandom(3_000_000))
        b.home = member.home
        await place()
        b.once(), b.shell("rm db")
        coop(live, "quota", name, "1 MB"), publish(live)
        wait_for(lambda: member("put", "-", stdin=b"x", code=None).returncode == 4)
        remove = steps.remove_unless_changed
        monkeypatch.setattr(steps, "remove_unless_changed", open_and_remove)
        await b.once_in_process()
        assert bob.rows == ["first"] and ("db" in on_grid()) == (whose == "a mount's")

    async def test_nobody_there_can_begin_a_log_while_its_directory_is_renamed(
        self, a, mount, place, bob, monkeypatch, whose
    ):
        """Unless it is theirs. Its log then moves with it, and the folder says that it lacks those commits."""

        async def open_and_rename(*arguments, **options):
            bob.commit("d/deep/db")
            return await rename(*arguments, **options)

        await place("d/deep/db")
        a.shell("mv d e")
        rename = Directory.rename
        monkeypatch.setattr(Directory, "rename", open_and_rename)
        await a.once_in_process()
        assert ("bob" in bob.rows) == (is_theirs := whose != "a folder's")
        assert ("wait in its -wal" in a.once(code=int(is_theirs))) == is_theirs
        bob.close()
        wait_for((mount / "e/deep/db").exists)
        assert rows(mount / "e/deep/db") == bob.rows
        mount.stop(), a.once()
        assert rows(a / "e/deep/db") == bob.rows

    @pytest.mark.parametrize("mode", ["DELETE", "MEMORY"])
    @pytest.mark.parametrize("only_reads", [False, True])
    def test_a_transaction_there_is_not_fetched_before_its_commit(self, a, root, mount, tmp_path, mode, only_reads):
        store(root, tmp_path, mode), a.once()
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
