"""Under a lock all programs see one content, and the lease is that content's."""

import contextlib
import errno
import fcntl
import mmap
import os
import sqlite3

import pytest

import tenfold
from tenfold.client.directory.removal.removing import lease_cap
from tenfold.frontends.mount.view import Saved, View
from tests.live_grid import wait_for
from tests.mount.mounting import at_once, needs_fuse, sh
from tests.operations.test_cooperative import Member, coop, publish

pytestmark = needs_fuse

STALE = os.strerror(errno.ESTALE)


@pytest.fixture
def opened():
    with contextlib.ExitStack() as stack:

        def close(file):
            with contextlib.suppress(OSError):
                file.close()

        def opened(path, mode="r+b"):
            stack.callback(close, file := open(path, mode, buffering=0))  # noqa: SIM115
            return file

        yield opened


def content(file):
    return os.pread(file.fileno(), 100, 0)


def test_holders_of_shared_locks_see_each_others_writes_whichever_version_they_opened(here, root, opened):
    stored = (root / "file").create(b"one")
    first = opened(here / "file")
    stored.replace(b"two")
    second = opened(here / "file")
    for file in (first, second):
        fcntl.flock(file, fcntl.LOCK_SH)
        assert content(file) == b"two"
    os.pwrite(second.fileno(), b"three", 0)
    assert content(first) == b"three"
    first.truncate(2)
    assert content(second) == b"th"
    first.close()
    os.pwrite(second.fileno(), b"e end", 2)
    second.close()
    assert stored.read() == (here / "file").read_bytes() == b"the end"


def test_programs_that_opened_different_versions_write_to_one_page_at_once(here, root, opened):
    stored, files = (root / "file").create(), []
    for filler in b"ab":
        stored.replace(bytes([filler]) * 100)
        files.append(opened(here / "file"))
    for file in files:
        fcntl.flock(file, fcntl.LOCK_SH)

    def write(side):
        for offset in range(side, 100, 2):
            os.pwrite(files[side].fileno(), b"%d" % side, offset)

    at_once(write, 0, 1)
    os.fsync(files[0].fileno())
    assert stored.read() == b"01" * 50


@pytest.fixture
def sharing(here, root, opened):
    """A file, and two descriptors that opened different versions of it and now both hold a lock."""
    stored, files = (root / "file").create(), []
    for filler in b"-.":
        stored.replace(bytes([filler]) * 5)
        files.append(opened(here / "file"))
    for file in files:
        fcntl.flock(file, fcntl.LOCK_SH)
    return stored, *files


@pytest.mark.parametrize(
    ("second_maps", "offset", "result"), [(False, 2, b"AAB.."), (True, 2, b"AAB.."), (False, 1, b"AB...")]
)
def test_one_holders_mapped_page_does_not_undo_anothers_later_write(sharing, second_maps, offset, result):
    stored, first, second = sharing
    with mmap.mmap(first.fileno(), 0) as memory:
        memory[:2] = b"AA"
        if second_maps:
            with mmap.mmap(second.fileno(), 0) as other:
                other[offset] = ord("B")
                other.flush()
        else:
            os.pwrite(second.fileno(), b"B", offset)
        memory.flush()
    assert stored.read() == result


def test_one_holders_mapped_page_does_not_zero_what_another_has_appended(here, sharing):
    stored, first, second = sharing
    with mmap.mmap(first.fileno(), 0) as memory:
        os.pwrite(second.fileno(), b"end", 5)
        os.fsync(second.fileno())
        with contextlib.suppress(OSError):
            memory[0] = ord("A")
            os.pwrite(first.fileno(), b"!", 8)
            memory.flush()
    assert stored.read()[5:8] == b"end"
    here.stop()


def test_an_fcntl_lock_covers_every_descriptor_of_its_process(here, root, opened):
    """SQLite takes it once for all of a process's connections."""
    stored = (root / "file").create(b"one")
    first = opened(here / "file")
    stored.replace(b"two")
    second = opened(here / "file")
    assert content(second) == b"two"
    with pytest.raises(OSError, match=STALE):
        content(first)
    stored.replace(b"new")
    fcntl.lockf(first, fcntl.LOCK_SH)
    third = opened(here / "file")
    assert content(first) == content(second) == content(third) == b"new"
    os.pwrite(third.fileno(), b"N", 0)
    assert content(first) == content(second) == b"New"


def test_a_descriptor_of_a_replaced_file_does_not_reach_the_new_one_by_locking(here, there, root, opened):
    (root / "ledger").create(b"old\n")
    early = opened(here / "ledger", "a+b")
    sh("sed -i s/old/new/ ledger", there.path)
    fcntl.flock(opened(there / "ledger"), fcntl.LOCK_EX)
    with pytest.raises(OSError, match=STALE):
        fcntl.flock(early, fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert content(early) == b"old\n"


def test_an_append_under_a_lock_does_not_land_in_the_file_that_has_replaced_it(here, there, root, opened):
    (root / "ledger").create(b"old\n")
    fcntl.flock(early := opened(here / "ledger", "a+b"), fcntl.LOCK_EX)
    sh("sed -i s/old/new/ ledger", there.path)
    early.write(b"more\n")
    with pytest.raises(OSError, match=STALE):
        os.fsync(early.fileno())
    assert (root / "ledger").open().read() == b"new\n"


def test_a_link_that_is_opened_anew_takes_the_lease_of_the_new_file(here, there, root, grid, opened):
    (root / "ledger").create(b"old\n")
    (root / "link").link(grid.path((root / "ledger").cap()))
    early = opened(here / "link")
    for kind in (fcntl.LOCK_EX, fcntl.LOCK_UN):
        fcntl.flock(early, kind)
    sh("sed -i s/old/new/ ledger", there.path)
    fcntl.flock(theirs := opened(there / "ledger"), fcntl.LOCK_EX)
    mine = opened(here / "link")
    with pytest.raises(BlockingIOError):
        fcntl.flock(mine, fcntl.LOCK_EX | fcntl.LOCK_NB)
    theirs.close()
    fcntl.flock(mine, fcntl.LOCK_EX)
    assert content(mine) == b"new\n"


def test_changes_to_a_mapping_are_saved_before_the_next_device_gets_the_lock(here, there, root, opened):
    (root / "counter").create(bytes(10))
    files, seen = [opened(mount / "counter") for mount in (here, there)], []
    with mmap.mmap(files[0].fileno(), 0) as mine, mmap.mmap(files[1].fileno(), 0) as theirs:
        for file, memory in [*zip(files, (mine, theirs), strict=True)] * 2:
            fcntl.flock(file, fcntl.LOCK_EX)
            seen.append(memory[0])
            memory[0] += 1
            fcntl.flock(file, fcntl.LOCK_UN)
    assert seen == [0, 1, 2, 3]


def test_changes_to_a_mapping_are_saved_before_the_file_is_renamed(here, root, opened):
    stored = (root / "new").create(b"half")
    with mmap.mmap(opened(here / "new").fileno(), 0) as memory:
        memory[:] = b"done"
        os.rename(here / "new", here / "file")
        assert stored.read() == b"done"


def test_a_member_whose_quota_is_full_can_lock_and_read_a_database(shared_grid, start_mount, here, root):
    sh("sqlite3 db 'CREATE TABLE t(n); INSERT INTO t VALUES (7)'; cp db unlocked", here.path)
    member = Member(shared_grid, "brimming", quota="1 MB")
    with tenfold.connect_blocking(member.home) as own:
        for size in (300_000, 30_000, 0):
            with contextlib.suppress(tenfold.RefusedError):
                while True:
                    own.create(bytes(size))
    mount = start_mount(member.home, root.cap())
    with contextlib.closing(sqlite3.connect(mount / "unlocked")) as database:
        assert database.execute("SELECT n FROM t").fetchall() == [(7,)]


def test_a_colleague_whose_quota_was_lowered_far_does_not_block_a_lock(shared_grid, here, root, opened):
    stored = (root / "file").create(b"x")
    member = Member(shared_grid, "once a reader")
    member("put", "-", stdin=bytes(3_000_000))
    with tenfold.connect_blocking(member.home) as own:  # This is what their lock leaves, once its versions are freed.
        own.thread.run(lambda: own.twin.create(cap=lease_cap(stored.cap)))
    coop(shared_grid, "quota", "once a reader", "1 MB")
    publish(shared_grid)
    wait_for(lambda: member("put", "-", stdin=b"x", code=None).returncode == 4)
    fcntl.flock(opened(here / "file"), fcntl.LOCK_SH)


def test_a_save_that_cannot_be_told_from_another_devices_is_known_by_its_content(grid, monkeypatch):
    """A device that lists a new name makes its file too, and may leave its tag in the first version."""
    file, send = grid.create(b"old"), View._send

    async def send_inexactly(view, locked):
        return Saved((await send(view, locked)).stat, None)

    async def save_twice(twin):
        async with twin.file(file.cap).snapshot() as base:
            view = View(twin, twin.file(file.cap), base)
        with contextlib.closing(view):
            for offset, data in enumerate([b"N", b"ew"]):
                view.write(offset, memoryview(data))
                await view.save()

    monkeypatch.setattr(View, "_send", send_inexactly)
    grid.thread.run(lambda: save_twice(grid.twin))
    assert file.read() == b"New"


def test_a_mapping_can_clear_what_another_holder_appended_before_it_was_made(sharing):
    stored, first, second = sharing
    os.pwrite(second.fileno(), b"end", 5)
    second.close()
    with mmap.mmap(first.fileno(), 0) as memory:
        assert memory[5:] == b"end"
        memory[5:] = bytes(3)
        memory.flush()
    assert stored.read() == b"....." + bytes(3)


def test_one_holders_mapped_page_does_not_undo_the_same_bytes_that_another_has_synced(sharing):
    stored, first, second = sharing
    with mmap.mmap(first.fileno(), 0) as memory, mmap.mmap(second.fileno(), 0) as other:
        memory[:3] = b"old"
        other[:3] = b"NEW"
        other.flush()
        with contextlib.suppress(OSError):
            memory.flush()
    assert stored.read() == b"NEW.."


@pytest.mark.parametrize("unshared", ["jobs", "jobs/lock"])
def test_a_lock_that_unshare_has_ended_guards_no_change_once_another_device_has_it(here, there, root, opened, unshared):
    (root / "jobs").mkdir()
    (root / "jobs/lock").create(b""), (root / "jobs/count").create(b"0")
    fcntl.flock(opened(here / "jobs/lock"), fcntl.LOCK_EX)
    (root / unshared).unshare()
    sh("flock jobs/lock sh -c 'printf theirs > jobs/count'", there.path)
    with pytest.raises(OSError, match=STALE):
        (here / "jobs/count").write_bytes(b"outdated")
    assert (root / "jobs/count").open().read() == b"theirs"


def test_unsharing_a_file_that_is_no_longer_locked_delays_no_lock(here, there, root, grid):
    stored = (root / "lock").create(b"")
    sh("flock lock true", here.path)
    wait_for(lambda: not grid.open(lease_cap(stored.cap)).read())
    (root / "lock").unshare()
    sh("flock --nonblock lock true", there.path)
