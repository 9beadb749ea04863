"""All who write to a file or lock it share one kernel cache, whichever version and name they opened."""

import contextlib
import fcntl
import mmap
import os
import random
import resource
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.live_grid import wait_for
from tests.mount.mounting import at_once, needs_fuse, sh
from tests.mount.test_faults import servers  # noqa: F401
from tests.mount.test_locked_content import STALE, content, opened, sharing  # noqa: F401
from tests.operations.test_cooperative import Member

pytestmark = needs_fuse

PAGE = mmap.PAGESIZE


@pytest.fixture
def holders(here, root, opened):  # noqa: F811
    """A file of two pages of zeros, and three descriptors that opened different versions of it and hold a lock."""
    stored, descriptors = (root / "file").create(), []
    for filler in (2, 1, 0):
        stored.replace(bytes([filler]) * 2 * PAGE)
        descriptors.append(opened(here / "file").fileno())
    for descriptor in descriptors:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
    return stored, descriptors


def test_a_read_and_a_sync_include_what_another_holder_has_written_to_its_mapping(sharing):  # noqa: F811
    stored, first, second = sharing
    with mmap.mmap(first.fileno(), 0) as memory:
        assert second.read() == b"....."
        memory[0] = ord("A")
        assert os.pread(second.fileno(), 5, 0) == b"A...."
        memory[1] = ord("B")
        os.fsync(second.fileno())
        assert stored.read() == b"AB..."


def test_a_mapping_reaches_what_another_holder_has_appended_since_it_was_made(holders):
    stored, (first, second, _) = holders
    os.ftruncate(first, 3 * PAGE)
    with mmap.mmap(first, 0) as memory:
        os.ftruncate(first, 2 * PAGE + 1)
        os.pwrite(second, b"end", 2 * PAGE + 1)
        memory[2 * PAGE + 2] = ord("N")
        memory.flush()
    assert stored.read(2 * PAGE) == b"\0eNd"


@pytest.mark.parametrize("seed", range(3))
def test_holders_that_take_turns_at_random_see_what_a_local_disk_would_show(holders, seed):
    stored, descriptors = holders
    choose, expected = random.Random(seed), bytearray(2 * PAGE)
    maps = [mmap.mmap(descriptor, 0) for descriptor in descriptors]
    for step in range(1, 200):
        side, at = choose.randrange(3), PAGE + choose.randrange(-2, 2)
        match choose.choice(["map", "map", "write", "append", "truncate", "read", "read the map"]):
            case "map":
                maps[side][at] = expected[at] = step
            case "write":
                expected[at : at + 2] = bytes([step]) * os.pwrite(descriptors[side], bytes([step]) * 2, at)
            case "append":
                expected += b"+" * os.pwrite(descriptors[side], b"+++", len(expected))
            case "truncate":
                os.ftruncate(descriptors[side], size := 2 * PAGE + choose.randrange(8))
                expected = expected[:size].ljust(size, b"\0")
            case "read":
                assert os.pread(descriptors[side], 3 * PAGE, 0) == expected
            case _:
                assert maps[side][:] == expected[: 2 * PAGE]
    for memory in maps:
        memory.close()
    os.fsync(descriptors[0])
    assert stored.read() == expected


def test_holders_that_read_and_write_across_one_edge_of_a_page_at_once_all_finish(holders):
    stored, descriptors = holders

    def work(side):
        for step in range(50):
            os.pwrite(descriptors[side], b"both", PAGE - 2)
            os.pwrite(descriptors[side], bytes([step]), side)
            assert os.pread(descriptors[side], 2 * PAGE, 0)[side] == step

    at_once(work, 0, 1, 2)
    os.fsync(descriptors[0])
    assert (stored.read(0, 3), stored.read(PAGE - 2, 4)) == (bytes([49] * 3), b"both")


def test_a_read_ends_where_another_holder_has_cut_the_file(servers, start_mount, opened):  # noqa: F811
    assert read_at_a_cut(servers, start_mount, opened, is_cut_here=True) == b"b"


def test_or_where_another_device_had_cut_it_before_the_lock(servers, start_mount, opened):  # noqa: F811
    assert read_at_a_cut(servers, start_mount, opened, is_cut_here=False) == b"b"


def read_at_a_cut(servers, start_mount, opened, *, is_cut_here):  # noqa: F811
    """The kernel takes no size from a read that a write has overtaken."""

    def is_waiting():
        with open(f"/proc/self/task/{reader}/syscall") as call:
            return call.read().split()[3:5] == [hex(PAGE), hex(last)]  # The read's length and offset.

    mount, descriptors, last = start_mount(servers.home, "home:"), [], 1000 * PAGE
    colleague, top = Member(servers, "colleague"), servers.cli("cap", "write", "home:").text
    for filler in (b"a", b"b"):
        colleague("put", "-", f"{top}/file", stdin=filler * (last + PAGE))
        descriptors.append(opened(mount / "file").fileno())
    if not is_cut_here:
        colleague("truncate", f"{top}/file", str(last + 1))
    for descriptor in descriptors:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
    with ThreadPoolExecutor(1) as thread:
        reader = thread.submit(threading.get_native_id).result()
        servers.pause(*range(10))
        try:
            if is_cut_here:
                os.ftruncate(descriptors[0], last + 1)
            reading = thread.submit(os.pread, descriptors[1], PAGE, last)
            wait_for(is_waiting)
            os.pwrite(descriptors[1], bytes(PAGE), 0)
        finally:
            servers.resume(*range(10))
    return reading.result()


@pytest.fixture
def database(here, root, opened):  # noqa: F811
    """As `holders`, for two, and a file that begins as SQLite's do."""
    stored, descriptors = (root / "db").create(), []
    for filler in (b"-", b"."):
        stored.replace(b"SQLite format 3\0".ljust(2 * PAGE, filler))
        descriptors.append(opened(here / "db").fileno())
    for descriptor in descriptors:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
    return stored, *descriptors


def test_two_readers_of_a_database_both_keep_a_page_and_see_every_change(database):
    _, first, second = database
    with mmap.mmap(first, 0, prot=mmap.PROT_READ) as memory:
        assert (memory[PAGE], os.pread(second, 1, PAGE)) == (ord("."), b".")
        faults = resource.getrusage(resource.RUSAGE_THREAD).ru_majflt
        assert (memory[PAGE], resource.getrusage(resource.RUSAGE_THREAD).ru_majflt) == (ord("."), faults)
        os.pwrite(second, b"new", PAGE)
        assert memory[PAGE : PAGE + 4] == b"new."
    os.ftruncate(second, PAGE + 1)
    assert os.pread(first, 4, PAGE) == b"n"
    os.pwrite(second, b"!", PAGE + 2)
    assert os.pread(first, 4, PAGE) == b"n\0!"


def test_a_mapped_write_to_a_database_is_seen_by_the_other_holder_and_saved(database):
    stored, first, second = database
    with mmap.mmap(first, 0) as memory:
        memory[PAGE] = ord("x")
        os.pwrite(second, b"y", PAGE + 1)
        assert os.pread(second, 3, PAGE) == memory[PAGE : PAGE + 3] == b"xy."
        memory.flush()
    assert stored.read(PAGE, 3) == b"xy."


def test_a_write_to_part_of_a_databases_page_drops_its_own_copy_before_it_is_answered(database):
    """No copy from before a write is left for any holder to read, although all keep reading that page."""
    stored, *descriptors = database

    def work(place):
        for step in range(1000):
            os.pwrite(descriptors[place % 2], mark := b"%04d" % step, PAGE + 4 * place)
            assert [os.pread(one, 4, PAGE + 4 * place) for one in descriptors] == [mark, mark]

    at_once(work, *range(6))
    os.fsync(descriptors[0])
    assert stored.read(PAGE, 24) == b"0999" * 6


@pytest.mark.parametrize("size", [5, 100_001, 300_001, 1_000_001])
def test_reads_end_where_the_version_that_a_lock_has_brought_does(here, root, opened, size):  # noqa: F811
    stored = (root / "file").create(b"o" * 3_000_000)
    descriptor = opened(here / "file").fileno()
    stored.replace(new := random.Random(size).randbytes(size))
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    read = b"".join(iter(lambda: os.read(descriptor, 1 << 16), b""))
    assert len(read) == size and read == new


@pytest.fixture
def overtaken(here, root, opened):  # noqa: F811
    """A file, a descriptor that opened it before another device saved, and one that opened it afterwards."""
    stored = (root / "file").create(b"old")
    early = opened(here / "file")
    assert content(early) == b"old"
    stored.replace(b"theirs")
    return stored, early, opened(here / "file")


def test_an_outdated_descriptor_cannot_write_until_it_locks_and_hinders_no_other(overtaken):
    stored, early, late = overtaken
    for change in (lambda: early.write(b"X"), lambda: early.truncate(1), lambda: content(early)):
        with pytest.raises(OSError, match=STALE):
            change()
    assert content(late) == b"theirs"
    os.pwrite(late.fileno(), b"!", 6)
    late.close()
    assert stored.read() == b"theirs!"
    fcntl.flock(early, fcntl.LOCK_EX)
    early.write(b"T")
    early.close()
    assert stored.read() == b"Theirs!"


@pytest.mark.parametrize("then", ["nothing", "another maps it", "it locks"])
def test_nor_can_its_mapping(overtaken, here, then):
    stored, early, late = overtaken
    with (
        mmap.mmap(early.fileno(), 0) as memory,
        mmap.mmap(late.fileno() if then == "another maps it" else -1, 6),
        pytest.raises(OSError, match=STALE),
    ):
        memory[0] = ord("X")
        fcntl.flock(early, fcntl.LOCK_EX) if then == "it locks" else memory.flush()
    here.stop()
    assert stored.read() == b"theirs"


def test_a_mapping_from_before_another_devices_save_does_not_pass_for_a_later_holders(here, root, opened):  # noqa: F811
    stored = (root / "file").create(b"old...")
    early = opened(here / "file")
    with mmap.mmap(early.fileno(), 0) as outdated:
        stored.replace(b"theirs")
        fcntl.flock(holder := opened(here / "file"), fcntl.LOCK_EX)
        with mmap.mmap(holder.fileno(), 0) as memory:
            outdated[0] = ord("O")
            with pytest.raises(OSError, match=STALE):
                outdated.flush()
            memory[5] = ord("S")
            memory.flush()
    here.stop()
    assert stored.read() == b"theirS"


def test_a_refused_write_is_not_saved_with_a_page_that_a_mapping_has_changed(overtaken, here):
    stored, early, late = overtaken
    locker = subprocess.Popen(["flock", here / "file", "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    with locker, mmap.mmap(late.fileno(), 0) as memory:
        locker.stdin.write(b"\n")
        locker.stdout.readline()
        memory[0] = ord("T")
        with pytest.raises(OSError, match=STALE):
            os.pwrite(early.fileno(), b"X", 1)
        with pytest.raises(OSError, match=STALE):
            memory.flush()
    here.stop()
    assert stored.read() == b"theirs"


def test_a_reader_of_an_older_version_can_lock_only_while_nobody_writes_to_a_newer(here, root, opened):  # noqa: F811
    stored = (root / "file").create(b"old")
    reader = opened(here / "file", "rb")
    stored.replace(b"new")
    with open(here / "file", "r+b"):
        with pytest.raises(OSError, match=STALE):
            fcntl.flock(reader, fcntl.LOCK_SH)
        assert (content(reader), sh("flock file cat file", here.path)) == (b"old", "new")
    wait_for(lambda: locks(reader))
    assert content(reader) == b"new"


def locks(file):
    with contextlib.suppress(OSError):  # The kernel tells of a closed file only after `close` has returned.
        fcntl.flock(file, fcntl.LOCK_SH)
        return True
    return False


def test_it_reads_nothing_old_under_an_fcntl_lock_that_its_process_has_taken(here, root, opened):  # noqa: F811
    stored = (root / "file").create(b"old")
    reader = opened(here / "file", "rb")
    assert content(reader) == b"old"
    stored.replace(b"new")
    fcntl.lockf(writer := opened(here / "file"), fcntl.LOCK_SH)
    with pytest.raises(OSError, match=STALE):
        content(reader)
    fcntl.lockf(writer, fcntl.LOCK_UN)
    assert content(reader) == b"old"


def test_a_new_reader_can_lock_beside_a_writer_of_an_older_version(here, root, opened):  # noqa: F811
    stored = (root / "file").create(b"the old text")
    opened(here / "file")
    stored.replace(b"new")
    assert sh("flock file cat file", here.path) == "new"


def test_a_writer_takes_over_from_a_holder_that_a_save_without_the_lock_has_overtaken(here, root, opened):  # noqa: F811
    stored = (root / "file").create(b"old")
    fcntl.flock(holder := opened(here / "file"), fcntl.LOCK_EX)
    stored.replace(b"new")
    with open(here / "file", "r+b", buffering=0) as writer:
        writer.write(b"N")
        assert content(holder) == b"old"
        holder.write(b"O")
        with pytest.raises(OSError, match=STALE):
            holder.close()
    assert stored.read() == b"New"


@pytest.mark.parametrize("script", ["cat file", "flock file cat file", "cat <> file"])
def test_a_reader_keeps_its_version_beside_an_idle_writer(here, root, opened, script):  # noqa: F811
    stored = (root / "file").create(b"old")
    appender, reader = opened(here / "file", "ab"), opened(here / "file", "rb")
    stored.replace(b"new")
    assert (sh(script, here.path), content(reader)) == ("new", b"old")
    appender.write(b"er")
    assert sh(script, here.path) == "newer"


def test_a_reader_sees_what_is_written_under_another_name(here, root, opened):  # noqa: F811
    sh("printf old > file; ln file other", here.path)
    reader = opened(here / "file", "rb")
    opened(here / "other").write(b"new")
    assert content(reader) == b"new"


@pytest.mark.parametrize("link", ["hard", "to a cap", "to the cap of a replaced file"])
def test_writers_share_a_file_under_two_names(here, root, grid, opened, link):  # noqa: F811
    (root / "sub").mkdir()
    stored = (root / "file").create(b"....")
    (root / "sub/other").link(root / "file" if link == "hard" else grid.path((root / "file").cap()))
    if "replaced" in link:
        sh("sed -i s/x/y/ file", here.path)
    first, second = opened(here / "file"), opened(here / "sub/other")
    with mmap.mmap(first.fileno(), 0) as memory:
        memory[0] = ord("1")
        os.pwrite(second.fileno(), b"2", 1)
        assert memory[:] == content(second) == b"12.."
    os.fsync(second.fileno())
    os.fchmod(second.fileno(), 0o600)
    assert (stored.read(), (root / "sub/other").entry().mode) == (b"12..", 0o600)
