"""Lock holders that opened different versions of a file have a kernel cache each, and still see one content."""

import asyncio
import fcntl
import mmap
import os
import random
import resource
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tenfold.frontends.mount.pages import Pages, _Claim
from tests.live_grid import wait_for
from tests.mount.mounting import at_once, needs_fuse
from tests.mount.test_faults import servers  # noqa: F401
from tests.mount.test_locked_content import STALE, opened, sharing  # noqa: F401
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel drops a smaller size if a write overtakes it")
def test_a_read_ends_where_another_holder_has_cut_the_file(servers, start_mount, opened):  # noqa: F811
    def is_waiting():
        with open(f"/proc/self/task/{reader}/syscall") as call:
            return call.read().split()[3:5] == [hex(PAGE), hex(last)]  # The read's length and offset.

    mount, descriptors, last = start_mount(servers.home, "home:"), [], 1000 * PAGE
    colleague, top = Member(servers, "colleague"), servers.cli("cap", "write", "home:").text
    for filler in (b"a", b"b"):
        colleague("put", "-", f"{top}/file", stdin=filler * (last + PAGE))
        descriptors.append(opened(mount / "file").fileno())
    for descriptor in descriptors:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
    with ThreadPoolExecutor(1) as thread:
        reader = thread.submit(threading.get_native_id).result()
        servers.pause(*range(10))
        try:
            os.ftruncate(descriptors[0], last + 1)
            reading = thread.submit(os.pread, descriptors[1], PAGE, last)
            wait_for(is_waiting)
            os.pwrite(descriptors[1], bytes(PAGE), 0)
        finally:
            servers.resume(*range(10))
    assert reading.result() == b"b"


def test_a_write_first_drops_a_page_that_its_own_node_may_have_read_since_the_kernel_took_it():
    """These are the kernel's requests. A mapping would otherwise send the page back later, without the write."""
    steps = []

    async def invalidate(node, offset, length):
        steps.append(("drop", node, offset, length))

    async def read_and_write():
        view = Mock(size=PAGE, write=lambda offset, data: steps.append(("write", offset)))
        own, other, shared = SimpleNamespace(id=1), SimpleNamespace(id=2), SimpleNamespace(turn=asyncio.Lock())
        handle = SimpleNamespace(node=own, other_nodes=[other], view=view, shared=shared)
        pages = Pages(SimpleNamespace(invalidate=invalidate))
        async with pages.reading(handle, 0, PAGE, cached=True):
            pass
        for offset in (5, 6):
            await pages.write(handle, offset, memoryview(b"x"), mapped=False)

    asyncio.run(read_and_write())
    assert steps == [("drop", 1, 0, PAGE), ("write", 5), ("write", 6)]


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


def test_a_mapped_write_to_a_database_that_two_caches_have_is_refused(database, here):
    stored, first, _ = database
    with mmap.mmap(first, 0) as memory:
        memory[PAGE] = ord("x")
        with pytest.raises(OSError, match=STALE):
            memory.flush()
    assert stored.read(PAGE, 1) == b"."
    here.stop()


def test_a_write_to_a_database_drops_the_copies_beyond_a_page_that_another_write_has_locked():
    """These are the kernel's requests. The second node's write has locked page 1, and is still being worked on."""
    dropped = set()

    async def invalidate(node, offset=0, length=0):
        for page in range(offset // PAGE, (offset + length) // PAGE):
            if (node, page) == (2, 1):
                await asyncio.Event().wait()
            dropped.add((node, page))

    async def write():
        view = Mock(size=3 * PAGE, base=None, read=AsyncMock(return_value=b"SQLite format 3\0"))
        own, other = (Mock(id=number, view=view) for number in (1, 2))
        handle = Mock(node=own, other_nodes=[other], view=view, shared=SimpleNamespace(turn=asyncio.Lock()))
        await (pages := Pages(SimpleNamespace(invalidate=invalidate, extend=AsyncMock()))).renew([own, other])
        with pages._caches_of(view).claiming(_Claim(other, range(1, 2))):
            await pages.write(handle, 0, memoryview(bytes(3 * PAGE)), mapped=False)

    asyncio.run(write())
    assert dropped == {(2, 0), (2, 2), (1, 0), (1, 1), (1, 2)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the write may have locked that page, and cannot tell")
def test_a_write_to_part_of_a_databases_page_drops_its_own_copy_before_it_is_answered():
    """These are the kernel's requests. That copy may have been read again since the kernel took the write."""

    async def write():
        view = Mock(size=PAGE, base=None, read=AsyncMock(return_value=b"SQLite format 3\0"))
        own, other = (Mock(id=number, view=view) for number in (1, 2))
        handle = Mock(node=own, other_nodes=[other], view=view, shared=SimpleNamespace(turn=asyncio.Lock()))
        await (pages := Pages(channel := AsyncMock())).renew([own, other])
        await pages.write(handle, 100, memoryview(b"x"), mapped=False)
        return [call.args for call in channel.invalidate.await_args_list]

    assert (1, 0, PAGE) in asyncio.run(write())
