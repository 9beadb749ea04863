"""A program that reads a file which others here lock, as `cp` does a database, gets one version or an error."""

import contextlib
import errno
import fcntl
import mmap
import os
import signal
import sqlite3
import subprocess
import tempfile
from functools import partial

import duckdb
import pytest

from tenfold.client.directory.removal.removing import lease_cap
from tests.live_grid import wait_for
from tests.mount import mounting
from tests.mount.mounting import needs_fuse, sh
from tests.mount.test_locked_content import STALE, opened  # noqa: F401

pytestmark = needs_fuse

OLD = b"o" * 1_000_000


@pytest.fixture
def save(grid):
    """As a colleague who locks the file would, this waits until the lease has gone back."""

    def save(stored, content):
        wait_for(lambda: not grid.open(lease_cap(stored.cap)).read())
        stored.replace(content)

    return save


@pytest.fixture
def locker(here):
    """`locker(name)` has another program take a turn under a lock. It keeps the file open."""
    script = 'read name; exec 9<> "$0/$name"; while flock 9 && flock -u 9 && echo done && read; do :; done'
    pipe = subprocess.PIPE
    with subprocess.Popen(["bash", "-c", script, here.path], stdin=pipe, stdout=pipe, bufsize=0) as program:

        def take_a_turn(name):
            program.stdin.write(f"{name}\n".encode())
            assert program.stdout.readline() == b"done\n"

        yield take_a_turn


@pytest.mark.parametrize("mover", ["a lock", "an open"])
def test_a_reader_that_comes_after_a_locker_keeps_its_version(here, root, save, locker, mover):
    stored = (root / "file").create(OLD)
    locker("file")
    with open(here / "file", "rb", buffering=0) as reader, open(here / "file", "rb") as unread:
        start = reader.read(10)
        size = os.fstat(unread.fileno()).st_size
        save(stored, b"n" * 2 * len(OLD))
        locker("file") if mover == "a lock" else sh("wc file", here.path)
        assert start + reader.readall() == OLD
        assert unread.read(size) == OLD


@pytest.mark.parametrize("is_cached", [False, True])
def test_one_that_came_first_is_told_that_it_has_lost_it(here, root, save, opened, locker, is_cached):  # noqa: F811
    stored = (root / "file").create(OLD)
    (reader := opened(here / "file", "rb")).read(10)
    locker("file")
    save(stored, new := b"n" * len(OLD))
    locker("file")
    assert not is_cached or opened(here / "file").read() == new
    for step in reader.readall, reader.close:
        with pytest.raises(OSError, match=STALE):
            step()


def test_so_is_one_that_gets_the_cache_all_the_same_by_sendfile(here, root, save, opened, locker, tmp_path):  # noqa: F811
    stored = (root / "file").create(OLD)
    locker("file")
    with (
        pytest.raises(OSError, match=STALE),
        open(here / "file", "rb") as reader,
        open(tmp_path / "copy", "wb") as copy,
    ):
        reader.read()
        os.sendfile(copy.fileno(), reader.fileno(), 0, 10)
        save(stored, b"n" * len(OLD))
        opened(here / "file").read()
        os.sendfile(copy.fileno(), reader.fileno(), 10, len(OLD))


@pytest.mark.parametrize("by", ["another device", "this one"])
def test_so_is_one_that_was_shown_a_smaller_size_although_the_file_has_grown_again(here, root, save, locker, by):
    stored = (root / "file").create(b"old text")
    locker("file")
    with pytest.raises(OSError, match=STALE), open(here / "file", "rb", buffering=0) as reader:
        os.pread(reader.fileno(), 100, 0)
        save(stored, b"new" if by == "another device" else b"new text"), locker("file")
        if by == "this one":
            os.truncate(here / "file", 3)
        size = os.fstat(reader.fileno()).st_size
        save(stored, b"the newest text"), locker("file")
        reader.read(size)


def test_so_is_one_whose_lock_was_refused(here, root, save, opened):  # noqa: F811
    stored = (root / "file").create(OLD)
    reader, holder = opened(here / "file", "rb"), opened(here / "file")
    fcntl.flock(holder, fcntl.LOCK_EX)
    with pytest.raises(BlockingIOError):
        fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
    reader.read(10), fcntl.flock(holder, fcntl.LOCK_UN)
    save(stored, b"n" * len(OLD)), sh("wc file", here.path)
    with pytest.raises(OSError, match=STALE):
        reader.readall()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lock may guard any file beside its own")
def test_a_lock_on_a_neighbour_saves_no_half_of_another_programs_write(here, root, save, opened):  # noqa: F811
    stored, other = (root / "file").create(b"old old"), (root / "other").create(b"")
    opened(here / "file").write(b"new")
    fcntl.flock(locked := opened(here / "other"), fcntl.LOCK_SH), locked.close()
    save(other, b"")
    assert stored.read() == b"old old"


@pytest.mark.skipif(os.geteuid() != 0, reason="a namespace of processes needs root")
def test_so_is_one_whose_process_the_mount_cannot_see(request, monkeypatch, root, save):
    monkeypatch.setattr(mounting, "COUNTED", ["unshare", "--pid", "--kill-child=TERM", *mounting.COUNTED])
    here, stored = request.getfixturevalue("here"), (root / "file").create(OLD)
    with open(here / "file", "r+b") as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        fcntl.flock(locked, fcntl.LOCK_UN)
        with pytest.raises(OSError, match=STALE), open(here / "file", "rb", buffering=0) as reader:
            reader.read(10)
            save(stored, b"n" * len(OLD))
            fcntl.flock(locked, fcntl.LOCK_EX)
            reader.readall()
    subprocess.run(["fusermount3", "-uz", here.path], check=True)
    here.process.communicate()


def test_a_reader_that_locks_after_all_gets_the_newest_version(here, root, save, locker):
    stored = (root / "file").create(b"old")
    locker("file")
    with open(here / "file", "rb") as reader:
        reader.read()
        save(stored, b"new")
        locker("file")
        fcntl.flock(reader, fcntl.LOCK_SH)
        assert os.pread(reader.fileno(), 3, 0) == b"new"


def test_so_does_one_whose_shell_locks_another_descriptor(here, root, save, opened):  # noqa: F811
    stored = (root / "file").create(b"old")
    take_a_turn = partial(subprocess.check_call, "flock 0 && flock -u 0", shell=True, stdin=opened(here / "file"))
    take_a_turn()
    (reader := opened(here / "file", "rb")).read()
    save(stored, b"new")
    take_a_turn()
    assert os.pread(reader.fileno(), 3, 0) == b"new"


def test_a_follower_that_starts_again_because_the_file_has_shrunk_gets_no_old_lines(here, root, save, opened, locker):  # noqa: F811
    stored = (root / "file").create(b"old lines")
    locker("file")
    (follower := opened(here / "file", "rb")).read()
    save(stored, b"new")
    locker("file")
    with pytest.raises(OSError, match=STALE):
        os.pread(follower.fileno(), 100, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a mapping shares the kernel's cache with all who lock")
def test_a_reader_that_maps_the_file_gets_one_version(here, root, save, opened, locker):  # noqa: F811
    stored = (root / "file").create(OLD)
    locker("file")
    with mmap.mmap(opened(here / "file", "rb").fileno(), 0, prot=mmap.PROT_READ) as memory:
        save(stored, b"n" * len(OLD))
        other = opened(here / "file")
        for _ in range(10):  # The cache is emptied once more when the lease goes back.
            os.pread(other.fileno(), len(OLD), 0)
            with contextlib.suppress(OSError), tempfile.TemporaryFile(buffering=0) as copy:
                copy.write(memory)  # The kernel reads it, so that a missing page is an error and not a signal.
                assert os.pread(copy.fileno(), 3, 0) == OLD[:3]


FROM_THE_CACHE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mount is not asked for cached pages")


@pytest.mark.parametrize("rest", [-1, pytest.param(1000, marks=FROM_THE_CACHE)])
def test_a_reader_that_could_also_write_gets_one_version_or_an_error(here, root, opened, rest):  # noqa: F811
    stored = (root / "file").create(OLD)
    start = (reader := opened(here / "file")).read(10)
    stored.replace(b"n" * len(OLD))
    sh("wc file", here.path)
    with contextlib.suppress(OSError):
        assert set(start + reader.read(rest)) == set(OLD)


@pytest.mark.parametrize("kind", [fcntl.LOCK_EX, fcntl.LOCK_SH])
def test_an_flock_that_would_exclude_no_other_device_is_refused(shared_grid, start_mount, root, kind):
    (root / "file").create(b"text")
    mount = start_mount(shared_grid.home, root.cap().read_cap())
    with open(mount / "file", "rb") as file:
        with pytest.raises(OSError, match=os.strerror(errno.ENOLCK)):
            fcntl.flock(file, kind)
        fcntl.lockf(file, fcntl.LOCK_SH)


@pytest.mark.parametrize("end", ["unlocks", "is killed"])
def test_a_read_caps_lock_waits_for_a_writer_that_has_saved_half(shared_grid, start_mount, root, opened, end):  # noqa: F811
    (root / "file").create(b"50 50")
    writing, reading = (start_mount(shared_grid.home, cap) for cap in (root.cap(), root.cap().read_cap()))
    writer, reader = opened(writing / "file"), opened(reading / "file", "rb")
    fcntl.flock(writer, fcntl.LOCK_EX)
    writer.write(b"40"), os.fsync(writer)
    with pytest.raises(BlockingIOError):
        fcntl.lockf(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
    writer.write(b" 60"), os.fsync(writer)
    fcntl.flock(writer, fcntl.LOCK_UN) if end == "unlocks" else writing.stop(signal.SIGKILL)
    fcntl.lockf(reader, fcntl.LOCK_SH)
    assert reader.read() == b"40 60"


def test_duckdb_reads_through_a_read_cap_beside_a_writer(shared_grid, start_mount, here, root):
    mount = start_mount(shared_grid.home, root.cap().read_cap())
    with duckdb.connect(here / "sums.db") as writer:
        writer.execute("CREATE TABLE t AS SELECT 7; CHECKPOINT")
        with duckdb.connect(mount / "sums.db", read_only=True) as reader:
            assert reader.execute("FROM t").fetchall() == [(7,)]


def test_a_shared_fcntl_lock_on_a_read_only_mount_waits_for_a_writer(shared_grid, start_mount, here, root):
    (root / "file").create(b"text")
    mount = start_mount(shared_grid.home, root.cap().read_cap())
    with open(here / "file", "r+b") as writer, open(mount / "file", "rb") as reader:
        fcntl.lockf(writer, fcntl.LOCK_EX)
        with pytest.raises(BlockingIOError):
            fcntl.lockf(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
        fcntl.lockf(writer, fcntl.LOCK_UN)
        fcntl.lockf(reader, fcntl.LOCK_SH)


def test_the_first_lock_of_a_file_changes_neither_its_time_nor_its_last_change(here, root):
    before = (stored := (root / "file").create(b"text")).stat()
    sh("flock file true", here.path)
    assert (stored.stat().modified_ns, stored.stat().last_change) == (before.modified_ns, before.last_change)


def test_a_read_only_mount_refuses_to_lock_an_empty_file_except_for_sqlite(shared_grid, start_mount, root):
    (root / "empty").create(b"")
    mount = start_mount(shared_grid.home, root.cap().read_cap())
    with open(mount / "empty", "rb") as file, pytest.raises(OSError, match=os.strerror(errno.ENOLCK)):
        fcntl.lockf(file, fcntl.LOCK_SH)
    with contextlib.closing(sqlite3.connect(mount / "empty")) as database:
        assert database.execute("SELECT * FROM sqlite_master").fetchall() == []


def test_a_command_under_flock_is_not_run_on_a_read_only_mount(shared_grid, start_mount, root):
    (root / "file").create(b"50 50")
    mount = start_mount(shared_grid.home, root.cap().read_cap())
    said = sh("! flock -s file cat file 2>&1", mount.path)
    assert os.strerror(errno.ENOLCK) in said and "50" not in said


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Linux does not tell the mount of it")
def test_a_lock_on_a_directory_excludes_other_devices(here, there):
    sh(f"flock . flock --nonblock '{there.path}' true", here.path, code=1)
