"""Two mounts of one directory: each sees whole versions, and what cannot be saved fails loudly."""

import contextlib
import errno
import fcntl
import mmap
import os
import random
import re
import signal
import sqlite3
import subprocess
from contextlib import closing

import pytest

from tests.live_grid import wait_for
from tests.mount.mounting import at_once, needs_fuse, sh

pytestmark = needs_fuse

STALE = os.strerror(errno.ESTALE)


def test_an_open_sees_whatever_was_closed_before_it(here, there):
    assert not (there / "file").exists()
    for number in range(1, 10):
        data = b"%d" % number * (number * 7919 % 20_000)
        (here / ("file" if number % 3 else "new")).write_bytes(data)
        if not number % 3:
            os.rename(here / "new", here / "file")
        assert (there / "file").read_bytes() == data
    (here / "file").unlink()
    with pytest.raises(FileNotFoundError):
        (there / "file").read_bytes()


@pytest.mark.parametrize("how", ["written", "replaced"])
def test_stat_is_current_for_a_program_that_has_just_made_a_lock_file(here, root, how):
    """Under `refs/heads/main.lock`, git asks only `stat` whether `packed-refs` has changed."""
    (root / "refs/heads").mkdir(parents=True)
    stored = (root / "packed").create(b"")
    for size in range(1, 6):
        (root / "new").put(bytes(size))
        (here / "packed").stat()
        stored.replace(bytes(size)) if how == "written" else (root / "new").rename(root / "packed")
        (here / f"refs/heads/{size}.lock").touch(exist_ok=False)
        assert (here / "packed").stat().st_size == size


def test_stat_of_a_directory_shows_a_change_that_another_device_has_just_made(here, root):
    (root / "work").mkdir()
    for number in range(50):
        before = (here / "work").stat().st_mtime_ns
        (root / "work" / str(number)).create(b"")
        assert (here / "work").stat().st_mtime_ns != before


@pytest.mark.parametrize("moved", ["shop", "shop/logs"])
def test_stat_of_a_directory_shows_that_another_device_has_just_moved_it_or_set_its_mode(here, root, moved):
    for number in range(5):
        (root / "shop/logs").mkdir(parents=True)
        assert (here / "shop/logs").is_dir()
        (root / "shop/logs").set_attributes(mode=0o710)
        assert (here / "shop/logs").stat().st_mode & 0o777 == 0o710
        (root / moved).rename(root / str(number))
        assert not (here / "shop/logs").exists()


def test_fstat_of_an_open_directory_works_after_another_device_has_moved_it(here, root):
    (root / "work").mkdir()
    descriptor = os.open(here / "work", os.O_DIRECTORY)
    try:
        (root / "work").rename(root / "done")
        assert os.path.samestat(os.fstat(descriptor), (here / "done").stat())
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("how", ["written", "written while open", "replaced", "in a new directory"])
def test_the_size_from_stat_is_that_of_the_content_that_an_open_then_gets(here, root, how):
    """`git add` and `tarfile` read as much as `stat` says."""
    (root / "work").mkdir()
    stored = (root / "work/file").create(b"")
    for size in range(1, 30):
        with open(here / "work/file", "rb") if "open" in how else contextlib.nullcontext():
            (root / "new").mkdir(exist_ok=True)
            (root / "new/file").put(content := bytes([size]) * size)
            assert (here / "work/file").stat().st_size == size - 1
            if "written" in how:
                stored.replace(content)
            elif how == "replaced":
                (root / "new/file").rename(root / "work/file")
            else:
                (root / "work").rename(root / f"old {size}")
                (root / "new").rename(root / "work")
            assert (here / "work/file").stat().st_size == size
            with open(here / "work/file", "rb") as file:
                assert os.fstat(file.fileno()).st_size == len(file.read()) == size


@pytest.mark.parametrize(("content", "mode"), [(b"12345", "r+b"), (b"", "a+b")])
def test_cutting_a_file_to_the_size_that_it_had_fails_after_anothers_save(here, root, content, mode):
    stored = (root / "file").create(content)
    with pytest.raises(OSError, match=STALE), open(here / "file", mode) as file:
        stored.replace(b"their longer text")
        file.truncate(len(content))
    assert stored.read() == b"their longer text"


@pytest.mark.parametrize("script", ["cp new file", "mv new file", "rm file"])
def test_a_reader_keeps_its_version_beside_those_who_open_later(here, there, root, script):
    old, new = b"o" * 3_000_000, b"n" * 4_000_000
    (root / "file").create(old)
    (root / "new").create(new)
    with open(here / "file", "rb", buffering=0) as reader, mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as memory:
        assert reader.read(10) == old[:10]
        sh(f"{script}; sleep 7", there.path)  # Longer than servers keep a version that nobody has pinned.
        if script != "rm file":
            assert (here / "file").read_bytes() == new
        assert memory[2_000_000:] == old[2_000_000:]
        assert reader.readall() == old[10:]


@pytest.mark.parametrize("size", [0, 5, 4096, 50_000])
def test_a_reader_is_shown_appends_but_no_other_change(here, root, size):
    stored = (root / "log").create(bytes(size))
    with open(here / "log", "rb", buffering=0) as log:
        assert log.readall() == bytes(size)
        stored.append(b"more")
        assert wait_for(log.readall) == b"more"
        stored.replace(b"X" + stored.read()[1:] + b"other")
        sh("sleep 1.1", here.path)
        assert log.readall() == b""


def test_a_reader_of_a_spliced_file_is_shown_appends_but_no_insertion(here, root):
    stored = (root / "log").create(content := b"".join(b"line %d\n" % number for number in range(30_000)))
    stored.splice(0, 0, b"top\n")
    with open(here / "log", "rb", buffering=0) as log:
        assert log.readall() == b"top\n" + content
        for more in b"more", b"x" * 5000:
            stored.append(more)
            assert wait_for(log.readall) == more
        stored.splice(8192, 0, bytes(4096))
        sh("sleep 1.1", here.path)
        assert log.readall() == b""


def test_a_version_does_not_change_under_a_lock(here, root):
    stored = (root / "file").create(b"old")
    with pytest.raises(OSError, match=STALE), open(here / "file", "r+b", buffering=0) as file:
        fcntl.lockf(file, fcntl.LOCK_SH)
        stored.replace(b"new")
        assert sh("cat file", here.path) == "new"
        fcntl.lockf(file, fcntl.LOCK_EX)
        file.write(file.read())
    assert stored.read() == b"new"


def test_a_directory_that_was_made_anew_is_found_at_once(here, there):
    for word in ("one", "two"):
        sh(f"rm -rf sub; mkdir sub; echo {word} > sub/file", there.path)
        assert (here / "sub/file").read_text() == f"{word}\n"


def test_opens_succeed_and_read_whole_versions_while_another_device_keeps_saving(here, root):
    file, done = (root / "file").create(bytes(300_000)), []

    def write():
        for number in range(1, 60):
            file.replace(bytes([number]) * (300_000 - number % 7 * 5000))
        done.append(True)

    def read():
        while not done:
            data = (here / "file").read_bytes()
            assert data == data[:1] * (300_000 - data[0] % 7 * 5000)

    at_once(lambda job: job(), write, read, read, read)


@pytest.mark.parametrize("mapped", [False, True])
def test_a_change_to_an_overtaken_version_fails_and_changes_nothing(here, there, root, mapped):
    stored = (root / "file").create(b"........")
    descriptor = os.open(here / "file", os.O_RDWR)
    with mmap.mmap(descriptor, 0) as memory:
        assert memory[:] == b"........"
        sh("printf B | dd of=file conv=notrunc status=none", there.path)
        memory.__setitem__(7, ord("A")) if mapped else os.pwrite(descriptor, b"A", 7)
        with pytest.raises(OSError, match=STALE):
            os.fsync(descriptor)
    for again in (os.fsync, lambda descriptor: os.write(descriptor, b"A"), os.close):
        with pytest.raises(OSError, match=STALE):
            again(descriptor)
    assert stored.read() == (here / "file").read_bytes() == b"B......."
    assert "cannot save 'file': another device has changed" in here.log
    sh("printf A | dd of=file conv=notrunc status=none seek=7 bs=1", here.path)
    assert stored.read() == b"B......A"


def test_a_change_to_a_file_that_was_replaced_by_renaming_fails(here, there, root):
    (root / "file").create(b"old")
    with pytest.raises(OSError, match=STALE), open(here / "file", "r+b") as file:
        sh("sed -i s/old/new/ file", there.path)
        file.write(b"X")
    assert (here / "file").read_bytes() == b"new"


def test_counters_without_locks_lose_no_confirmed_increment(here, there, root):
    stored = (root / "count").create(b"0")

    def count(mount):
        confirmed = 0
        for _ in range(60):
            try:
                with open(mount / "count", "r+b", buffering=0) as file:
                    os.pwrite(file.fileno(), b"%d" % (int(file.read()) + 1), 0)
                confirmed += 1
            except OSError as error:
                assert error.errno == errno.ESTALE
        return confirmed

    assert sum(at_once(count, here, there)) == int(stored.read()) > 0


def test_appends_from_both_all_land_whole_and_in_order(here, there, root):
    def append(mount):
        mark = b"h" if mount is here else b"t"
        with open(mount / "log", "ab", buffering=0) as log:
            for number in range(60):
                log.write(b"%s %d %s\n" % (mark, number, mark * 3000))
                if number % 3:
                    os.fsync(log.fileno())

    at_once(append, here, there)
    lines = (root / "log").open().read().splitlines()
    assert len(lines) == 120
    for mark in (b"h", b"t"):
        assert [line for line in lines if line[:1] == mark] == [b"%s %d %s" % (mark, n, mark * 3000) for n in range(60)]


def test_only_one_creates_a_name_exclusively(here, there):
    def create(mount):
        made = set()
        for number in range(30):
            try:
                (mount / str(number)).open("x").close()
                made.add(number)
            except FileExistsError:
                pass
        return made

    mine, theirs = at_once(create, here, there)
    assert mine ^ theirs == set(range(30))


def add_one(file):
    fcntl.flock(file, fcntl.LOCK_EX)
    os.pwrite(file.fileno(), b"%d" % (int(os.pread(file.fileno(), 9, 0)) + 1), 0)
    fcntl.flock(file, fcntl.LOCK_UN)


def test_a_lock_holds_between_devices_and_brings_the_file_up_to_date(here, there, root):
    stored = (root / "count").create(b"0")

    def count(mount):
        with open(mount / "count", "r+b", buffering=0) as file:
            for _ in range(20):
                add_one(file)
                subprocess.run(["sleep", "0.06"])

    at_once(count, here, there, here, there)
    assert stored.read() == b"80"


def test_a_lock_holds_between_programs_that_opened_different_versions(here, root):
    stored = (root / "count").create(b"0")

    def count(file):
        for _ in range(20):
            add_one(file)

    with contextlib.ExitStack() as stack:
        files = []
        for number in range(1, 5):
            stored.write(0, b"%d" % number)
            files.append(stack.enter_context(open(here / "count", "r+b", buffering=0)))
        at_once(count, *files)
    assert stored.read() == b"84"


@pytest.mark.parametrize("seed", range(4))
def test_descriptors_that_count_in_any_order_lose_no_confirmed_increment(here, root, seed):
    """Each writes one more than it last read, however long ago, and whatever others have opened or locked since."""
    stored, choose, files, confirmed = (root / "count").create(b"0000"), random.Random(seed), {}, 0

    def close(file):
        del files[file]
        with contextlib.suppress(OSError):
            file.close()

    for _ in range(150):
        step = choose.choice(["open", "open", "close", "theirs", "write", "map", "lock and write", "lock and map"])
        if step == "theirs":
            stored.update(lambda old: b"%04d" % (int(old) + 1))
            confirmed += 1
        elif step == "open" or not files:
            file = open(here / "count", "r+b", buffering=0)  # noqa: SIM115
            files[file] = int(file.read())
            assert files[file] == confirmed
        elif step == "close":
            close(choose.choice(list(files)))
        else:
            file = choose.choice(list(files))
            try:
                count = increment(file, files[file], is_locked="lock" in step, is_mapped="map" in step)
            except OSError as error:
                assert error.errno == errno.ESTALE
                close(file)
            else:
                confirmed += 1
                # Programs on one device must lock to exclude each other, as on a local disk.
                files |= {
                    one: count for one, seen in files.items() if one is file or "lock" in step or seen == count - 1
                }
        assert int(stored.read()) == confirmed
    for file in list(files):
        close(file)
    here.stop()


def increment(file, seen, *, is_locked, is_mapped):
    if is_locked:
        fcntl.flock(file, fcntl.LOCK_EX)
        seen = int(os.pread(file.fileno(), 4, 0))
    if is_mapped:
        with mmap.mmap(file.fileno(), 0) as memory:
            memory[:] = b"%04d" % (seen + 1)
    else:
        os.pwrite(file.fileno(), b"%04d" % (seen + 1), 0)
    os.fsync(file.fileno())
    fcntl.flock(file, fcntl.LOCK_UN)
    return seen + 1


@pytest.mark.parametrize("magic", [b"DUCK", b"else"])
def test_duckdb_is_told_that_its_file_is_locked_if_that_has_changed_since_it_read_the_header(here, root, magic):
    """These are DuckDB's steps as it connects."""

    def connect(meanwhile):
        header = (here / "db").read_bytes()
        meanwhile()
        with open(here / "db", "r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return header

    stored = (root / "db").create(bytes(8) + magic + b"1")
    with pytest.raises(BlockingIOError) if magic == b"DUCK" else contextlib.nullcontext():
        connect(lambda: stored.write(12, b"2"))
    assert connect(lambda: None).endswith(b"2")


def connect(mount, timeout_s=200):
    return closing(sqlite3.connect(mount / "db", timeout=timeout_s, isolation_level=None))


def make_database(mount, journal="DELETE"):
    rows = "INSERT INTO t SELECT value, 0, randomblob(2000) FROM generate_series(1, 200)"
    sh(f"sqlite3 db 'PRAGMA journal_mode={journal}; CREATE TABLE t(id PRIMARY KEY, n, filler); {rows}'", mount.path)


def summary(mount):
    return sh("sqlite3 -cmd '.timeout 200000' db 'PRAGMA integrity_check; SELECT sum(n) FROM t'", mount.path)


@pytest.mark.parametrize(
    ("journal", "sync", "connections"), [("DELETE", "FULL", 2), ("PERSIST", "OFF", 2), ("WAL", "NORMAL", 6)]
)
def test_sqlite_on_both_keeps_every_commit(here, there, journal, sync, connections):
    make_database(here, journal)

    def work(mount):
        for _ in range(connections):
            with connect(mount) as database:
                database.executescript(f"PRAGMA journal_mode={journal}; PRAGMA synchronous={sync}")
                for number in range(12 // connections):
                    database.execute("UPDATE t SET n = n + 1, filler = randomblob(2000) WHERE id % 20 = ?", [number])
                    subprocess.run(["sleep", "0.1"])

    at_once(work, here, there)
    assert summary(here) == summary(there) == "ok\n240"


def begin_large_update(database):
    """So large that the journal is hot and the database is half written."""
    database.executescript("PRAGMA cache_size=5; BEGIN; UPDATE t SET n = n + 1, filler = randomblob(2000)")


def test_a_live_journal_is_not_rolled_back_by_the_other_device(here, there, root):
    make_database(here)
    with connect(here) as database:
        begin_large_update(database)
        assert (root / "db-journal").open().read(0, 4) == bytes.fromhex("d9d505f9")
        assert "database is locked" in sh("sqlite3 db 'SELECT count(*) FROM t'", there.path, code=5)
        database.execute("COMMIT")
    assert summary(there) == "ok\n200"


def test_the_journal_of_a_dead_device_is_rolled_back(here, there, root):
    make_database(here)
    with connect(here) as database:
        before = (root / "db").open().stat()
        begin_large_update(database)
        wait_for(lambda: (root / "db").open().stat() != before)
        here.stop(signal.SIGKILL)
    assert summary(there) == "ok\n0"


@pytest.mark.parametrize(("journal", "begun"), [("DELETE", "half written"), ("DELETE", "only read"), ("WAL", "idle")])
def test_a_device_that_slept_through_its_lock_harms_nothing(here, there, journal, begun):
    make_database(here, journal)
    with connect(here) as database:
        if begun == "half written":
            begin_large_update(database)
        else:
            database.executescript("BEGIN; SELECT * FROM t" if begun == "only read" else "SELECT * FROM t")
        here.process.send_signal(signal.SIGSTOP)
        try:
            with connect(there) as other:  # A child process would wait to close its copy of the paused descriptor.
                other.execute("UPDATE t SET n = n + 5")
        finally:
            here.process.send_signal(signal.SIGCONT)
        with pytest.raises(sqlite3.OperationalError):
            database.execute("UPDATE t SET n = n + 1 WHERE id < 100")
            database.commit()
    assert summary(there) == summary(here) == "ok\n1000"
    # What SQLite wrote to its shared memory meanwhile has no descriptor left through which to fail.
    code, lost = here.stop(), set(re.findall("changes to '(.*)' are lost", here.log))
    assert (code, lost) == (0, set()) or (journal, code, lost) == ("WAL", 1, {"db-shm"})


@pytest.fixture
def read_only(start_mount, shared_grid, root):
    return start_mount(shared_grid.home, root.cap().read_cap())


def test_a_read_only_mount_shows_a_file_as_soon_as_it_is_created(here, read_only):
    with open(here / "new", "wb") as file:
        assert os.listdir(read_only.path) == ["new"] and (read_only / "new").read_bytes() == b""
        file.write(b"text")
    assert (read_only / "new").read_bytes() == b"text"


def test_a_read_only_mount_never_shows_a_half_written_database_without_its_journal(here, read_only, root):
    """The reader takes SQLite's own steps, with the writer's rollback at the worst moment."""
    make_database(here)
    stored = (root / "db").open()
    committed = stored.read()
    with connect(here) as database:
        begin_large_update(database)
        wait_for(lambda: stored.read() != committed)
        with open(read_only / "db", "rb", buffering=0) as reader:
            fcntl.lockf(reader, fcntl.LOCK_SH)
            assert os.pread(reader.fileno(), len(committed), 0) != committed
            database.execute("ROLLBACK")
            assert not (read_only / "db-journal").exists()
            with pytest.raises(OSError):
                os.pread(reader.fileno(), len(committed), 0)
            fcntl.lockf(reader, fcntl.LOCK_UN)
            fcntl.lockf(reader, fcntl.LOCK_SH)
            assert not (read_only / "db-journal").exists()
            assert os.pread(reader.fileno(), len(committed), 0) == committed


def test_a_read_only_mount_never_lays_a_new_log_over_an_old_database(here, read_only):
    make_database(here, "WAL")
    with connect(here) as writer:
        writer.executescript("SELECT * FROM t")
        with connect(read_only) as reader:
            assert reader.execute("SELECT n FROM t WHERE id = 1").fetchall() == [(0,)]
            writer.executescript("UPDATE t SET n = 2; PRAGMA wal_checkpoint(TRUNCATE); UPDATE t SET n = 3 WHERE id = 1")
            subprocess.run(["sleep", "1.1"])  # The mount believes a size for a second.
            assert reader.execute("SELECT sum(n) FROM t").fetchall() == [(0,)]
        assert summary(read_only) == "ok\n401"
