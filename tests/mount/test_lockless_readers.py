"""A program that reads a file which others here lock, as `cp` does a database, gets one version or an error."""

import contextlib
import errno
import fcntl
import os
import subprocess

import pytest

from tests.mount.mounting import needs_fuse, sh
from tests.mount.test_locked_content import STALE, opened  # noqa: F401

pytestmark = needs_fuse

OLD = b"o" * 1_000_000


def take_a_turn(locker):
    """From another process, since a lock covers all of its process's descriptors."""
    subprocess.run("flock 0 && flock -u 0", shell=True, stdin=locker, check=True)


@pytest.mark.parametrize("mover", ["a lock", "an open"])
def test_a_reader_that_comes_after_a_locker_keeps_its_version(here, root, opened, mover):  # noqa: F811
    stored = (root / "file").create(OLD)
    take_a_turn(locker := opened(here / "file"))
    with open(here / "file", "rb", buffering=0) as reader:
        start = reader.read(10)
        stored.replace(new := b"n" * len(OLD))
        take_a_turn(locker) if mover == "a lock" else sh("wc file", here.path)
        assert start + reader.readall() == OLD
    assert locker.read() == new


@pytest.mark.parametrize("is_cached", [False, True])
def test_one_that_came_first_is_told_that_it_has_lost_it(here, root, opened, is_cached):  # noqa: F811
    stored = (root / "file").create(OLD)
    (reader := opened(here / "file", "rb")).read(10)
    take_a_turn(locker := opened(here / "file"))
    stored.replace(new := b"n" * len(OLD))
    take_a_turn(locker)
    assert not is_cached or locker.read() == new
    for step in reader.readall, reader.close:
        with pytest.raises(OSError, match=STALE):
            step()


def test_a_reader_that_locks_after_all_gets_the_newest_version(here, root, opened):  # noqa: F811
    stored = (root / "file").create(b"old")
    take_a_turn(locker := opened(here / "file"))
    with open(here / "file", "rb") as reader:
        stored.replace(b"new")
        take_a_turn(locker)
        fcntl.flock(reader, fcntl.LOCK_SH)
        assert reader.read() == b"new"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it shares the kernel's cache with all who write")
def test_a_reader_that_could_also_write_gets_one_version_or_an_error(here, root, opened):  # noqa: F811
    stored = (root / "file").create(OLD)
    start = (reader := opened(here / "file")).read(10)
    stored.replace(b"n" * len(OLD))
    sh("wc file", here.path)
    with contextlib.suppress(OSError):
        assert set(start + reader.readall()) == set(OLD)


def test_an_exclusive_lock_that_would_exclude_no_other_device_is_refused(shared_grid, start_mount, root):
    (root / "file").create(b"text")
    mount = start_mount(shared_grid.home, root.cap().read_cap())
    with open(mount / "file", "rb") as file:
        with pytest.raises(OSError, match=os.strerror(errno.ENOLCK)):
            fcntl.flock(file, fcntl.LOCK_EX)
        fcntl.flock(file, fcntl.LOCK_SH)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a read cap cannot take the lease")
def test_a_shared_lock_on_a_read_only_mount_waits_for_another_devices_writer(shared_grid, start_mount, here, root):
    (root / "file").create(b"text")
    mount = start_mount(shared_grid.home, root.cap().read_cap())
    with open(here / "file", "r+b") as writer, open(mount / "file", "rb") as reader:
        fcntl.flock(writer, fcntl.LOCK_EX)
        with pytest.raises(OSError):
            fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Linux does not tell the mount of it")
def test_a_lock_on_a_directory_excludes_other_devices(here, there):
    sh(f"flock . flock --nonblock '{there.path}' true", here.path, code=1)
