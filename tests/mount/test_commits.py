"""A commit that SQLite has confirmed on a mount is on the grid, whether or not SQLite syncs."""

import itertools
import random
import sqlite3
import tempfile
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

import pytest

import tenfold
from tenfold.client.directory.errors import NoSuchEntryError
from tests.mount.mounting import needs_fuse, sh
from tests.operations.test_cooperative import Member

pytestmark = needs_fuse

JOURNALS = "delete", "truncate", "persist", "wal", "memory", "off"


class Mode(NamedTuple):
    journal: str
    sync: str
    locking: str = "normal"
    more: str = ""
    options: str = ""

    def __str__(self):
        return " ".join(filter(None, self))

    def connect(self, path):
        database = sqlite3.connect(f"file:{path}?{self.options}", uri=True, isolation_level=None, timeout=200)
        settings = f"locking_mode={self.locking}", f"synchronous={self.sync}", f"journal_mode={self.journal}", self.more
        for setting in filter(None, settings):
            database.execute(f"PRAGMA {setting}").fetchall()
        database.execute("CREATE TABLE IF NOT EXISTS t(n, filler)")
        return database


MODES = [
    *itertools.starmap(Mode, itertools.product(JOURNALS, ("off", "normal", "full"), ("normal", "exclusive"))),
    Mode("wal", "off", more="wal_autocheckpoint=10"),
    Mode("wal", "off", "exclusive", "wal_autocheckpoint=10"),
    Mode("wal", "normal", more="wal_autocheckpoint=10"),
    Mode("wal", "off", more="mmap_size=100000000"),
    Mode("delete", "off", more="mmap_size=100000000"),
    Mode("memory", "off", "exclusive", "mmap_size=100000000"),
    Mode("persist", "off", more="journal_size_limit=0"),
    Mode("delete", "off", options="vfs=unix-dotfile"),
    Mode("delete", "full", options="vfs=unix-dotfile"),
    Mode("truncate", "off", options="nolock=1"),
    Mode("wal", "normal", "exclusive", options="vfs=unix-none"),
]
SIGNLESS = Mode("memory", "off", "exclusive"), Mode("off", "off", "exclusive")
"""Nothing shows a commit of theirs that does not grow the file. On a disk, a crash of the program can damage it."""


def insert(database, number, size=20_000):
    database.execute("INSERT INTO t VALUES (?, ?)", (number, random.Random(number).randbytes(size)))


def numbers_in(database):
    assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    return [number for (number,) in database.execute("SELECT n FROM t ORDER BY n")]


def saved_numbers(folder):
    """What would be left if the mount died now."""
    with tempfile.TemporaryDirectory() as copy:
        for name in "db", "db-journal", "db-wal":
            with suppress(NoSuchEntryError):
                Path(copy, name).write_bytes((folder / name).open().read())
        with closing(sqlite3.connect(Path(copy, "db"))) as database:
            return numbers_in(database)


@pytest.fixture
def cramped(shared_grid, start_mount, request):
    """A mount with 300 kB of its quota left, its directory, and a function that makes room."""
    name = "".join(filter(str.isalnum, request.node.name))[-50:]
    member = Member(shared_grid, name, quota="2 MB")
    with tenfold.connect_blocking(member.home) as own:
        folder, filler = own.path(own.create(directory=True).cap), own.create(random.Random(0).randbytes(1_700_000))
        mount = start_mount(member.home, folder.cap())
        yield mount, folder, filler.delete
        if mount.process.returncode is None:
            mount.stop()


@pytest.mark.parametrize("mode", MODES, ids=str)
def test_each_commit_is_saved_when_it_returns(here, root, mode):
    with closing(mode.connect(here / "db")) as database:
        for number in range(3):
            insert(database, number)
            assert saved_numbers(root) == list(range(number + 1))
        if mode[:3] not in [signless[:3] for signless in SIGNLESS]:
            database.execute("UPDATE t SET n = 7 WHERE n = 2")
            assert saved_numbers(root) == [0, 1, 7]


@pytest.mark.parametrize("mode", MODES, ids=str)
def test_at_the_quota_a_commit_fails_or_stays(cramped, mode):
    mount, folder, make_room = cramped
    confirmed, refused = [], []
    with closing(mode.connect(mount / "db")) as database:
        for number in range(200):
            try:
                insert(database, number, 20_000 if number % 2 or mode[:3] == SIGNLESS[1][:3] else 10)
                confirmed.append(number)
            except sqlite3.Error:
                refused.append(number)
            if len(refused) == 3:
                break
    assert len(confirmed) > 2 and refused
    make_room()
    if mode[:3] == SIGNLESS[1][:3]:  # Without a journal SQLite cannot go on after an error, as on a full disk.
        confirmed = [number for number in confirmed if number < refused[0]]
    assert set(confirmed) <= set(saved_numbers(folder))
    with closing(sqlite3.connect(mount / "db", timeout=200)) as database:
        assert set(confirmed) <= set(numbers_in(database))


@pytest.mark.parametrize("journal", ["wal", "delete", "persist", "memory"])
def test_a_transaction_that_outgrows_the_cache_is_saved_when_it_returns(here, root, journal):
    """In a WAL it overwrites its own frames, and so ends by writing their checksums."""
    with closing(Mode(journal, "off", more="cache_size=5").connect(here / "db")) as database:
        database.execute("BEGIN")
        for number in range(40):
            insert(database, number, 3000)
        database.execute("UPDATE t SET n = n + 100")
        database.execute("COMMIT")
        assert saved_numbers(root) == list(range(100, 140))


@pytest.mark.parametrize("checkpoint", ["PASSIVE", "RESTART", "TRUNCATE"])
def test_a_wal_is_not_begun_anew_before_its_checkpoint_is_saved(here, root, checkpoint):
    with closing(Mode("wal", "off").connect(here / "db")) as database:
        insert(database, 0)
        for number in range(1, 4):
            database.execute(f"PRAGMA wal_checkpoint({checkpoint})").fetchall()
            assert saved_numbers(root) == [number - 1]
            database.execute("UPDATE t SET n = n + 1")
            database.execute("PRAGMA user_version = 1")
            assert saved_numbers(root) == [number]


@pytest.mark.parametrize("sync", ["off", "normal", "full"])
def test_connections_in_wal_mode_go_on_after_a_refused_commit(cramped, sync):
    mount, folder, make_room = cramped
    mode = Mode("wal", sync)
    with closing(mode.connect(mount / "db")) as first:
        insert(first, 0)
        with pytest.raises(sqlite3.OperationalError):
            insert(first, 1, 400_000)
        insert(first, 2)
        make_room()
        with closing(mode.connect(mount / "db")) as second:
            insert(second, 3, 100_000)
        assert numbers_in(first) == saved_numbers(folder) == [0, 2, 3]
    assert saved_numbers(folder) == [0, 2, 3]


def test_connections_in_wal_mode_go_on_although_their_shared_index_has_found_no_room(cramped):
    mount, folder, make_room = cramped
    mode = Mode("wal", "normal")
    with closing(mode.connect(mount / "db")) as first:
        for size in 100_000, 10_000, 10:
            with suppress(sqlite3.OperationalError):
                while True:
                    insert(first, 0, size)
        before = numbers_in(first)
        sh("sync db-shm", mount.path, code=None)
        with closing(mode.connect(mount / "db")) as second:
            assert numbers_in(second) == before
            make_room()
            insert(second, 1)
        assert numbers_in(first) == saved_numbers(folder) == [*before, 1]
    assert mount.stop() == 0, mount.log


def test_a_connection_whose_wal_has_failed_does_not_take_its_frames_for_anothers(here, root):
    """Those of its failed commit lie where the other's now are."""
    mode = Mode("wal", "full")
    with closing(mode.connect(here / "db")) as first:
        insert(first, 0)
        (root / "db-wal").open().append(b"by a device that takes no lock")
        with pytest.raises(sqlite3.OperationalError):
            insert(first, 1, 200_000)
        with closing(mode.connect(here / "db")) as second:
            insert(second, 2)
        with suppress(sqlite3.OperationalError):
            assert numbers_in(first) == [0, 2]
    assert saved_numbers(root) == [0, 2]
    here.stop()
