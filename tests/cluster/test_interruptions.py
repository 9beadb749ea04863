"""Cancelling, mistakes, full disks and silent servers lose nothing and leave nothing behind."""

import asyncio
import gc
import os
import random
import tracemalloc
from pathlib import Path

import pytest

import tenfold
from tenfold.format.caps import WriteCap
from tenfold.net.link import MAX_UNSENT_BYTES
from tests.live_grid import wait_for

MIB = 1 << 20


@pytest.mark.parametrize("size", [10, 3 * MIB])
async def test_a_cancelled_append_is_applied_whole_or_not_at_all(client, other, size):
    rng = random.Random(size)
    file = await client.create()
    for number in range(1, 25):
        appending = asyncio.create_task(file.append(bytes([number]) * size))
        await asyncio.sleep(rng.random() * (0.002 + size / 30e6))
        appending.cancel()
        await asyncio.wait([appending])
        await file.append(b"\0")
        *done, last = (await (await other.open(file.cap)).read()).split(b"\0")
        assert (done == [bytes([number]) * size] or (appending.cancelled() and done == [b""])) is True
        assert last == b""
        await file.truncate(0)


async def test_cancelled_transfers_leave_no_task_and_no_descriptor(shared_grid):
    data = random.Random(1).randbytes(20 * MIB)
    before = asyncio.all_tasks(), len(os.listdir("/proc/self/fd"))
    async with tenfold.connect(shared_grid.home) as client:
        file = await client.create(data)
        for start in file.read, lambda: file.write(1, data), lambda: file.replace(data[::-1]):
            for delay_s in 0, 0.01, 0.05, 0.15:
                task = asyncio.create_task(start())
                await asyncio.sleep(delay_s)
                task.cancel()
                await asyncio.wait([task])
    async with asyncio.timeout(20):
        while asyncio.all_tasks() - before[0] or len(os.listdir("/proc/self/fd")) > before[1]:
            await asyncio.sleep(0.05)


async def test_an_edit_that_saves_its_own_file_fails_instead_of_waiting_for_itself(client):
    file = await client.create(b"a")
    with pytest.raises(tenfold.BadInputError, match="draft"):
        async with asyncio.timeout(20):
            await file.edit(lambda draft: file.append(b"b"))
    await file.append(b"c")
    assert await file.read() == b"ac"


def descriptors():
    """How many of this process's are not sockets, and how many are."""
    kinds = [entry.is_socket() for entry in Path("/proc/self/fd").iterdir()]
    return kinds.count(False), kinds.count(True)


async def test_a_paused_server_does_not_make_the_clients_memory_grow(make_grid):
    grid, rng = make_grid(), random.Random(1)
    async with tenfold.connect(grid.home) as client:
        file = await client.create(rng.randbytes(4 * MIB))
        grid.pause(0)
        files, sockets = descriptors()
        tracemalloc.start()
        try:
            for step in range(400):  # The paused server's part of this is 90 MB.
                await file.write(0, rng.randbytes(MIB // 2 if step % 20 else 3 * MIB))
            gc.collect()
            assert tracemalloc.get_traced_memory()[0] < MAX_UNSENT_BYTES + 8 * MIB
        finally:
            tracemalloc.stop()
        assert descriptors()[0] < files + 5, "a spool is kept for every upload"
        assert descriptors()[1] < sockets + 5, "attempts to reach the paused server pile up"


def one_line(result):
    assert result.stdout == b""
    (line,) = result.stderr.decode().splitlines()
    return line


def test_mistakes_get_one_line_and_the_right_exit_code(shared_grid, tmp_path):
    cli = shared_grid.cli
    cap = cli("put", "-", stdin=b"kept").text
    read_cap, verify_cap = (cli("cap", kind, cap).text for kind in ("read", "verify"))
    (out := tmp_path / "out").write_bytes(b"precious")
    for code, words, *arguments in [
        (2, "mistyped", "get", cap[:-1], out),
        (4, "read-only", "append", read_cap, "-"),
        (4, "verify cap", "get", verify_cap, out),
        (2, "nowhere", "put", tmp_path / "nowhere", cap),
        (3, "no server", "get", WriteCap(os.urandom(32)), out),
        (3, "no server", "append", WriteCap(os.urandom(32)), "-"),
        (2, "4 GiB", "write", cap, "-", "--offset", 2**32),
        (4, "changed", "append", cap, "-", "--if-version", "0" * 64),
    ]:
        line = one_line(cli(*arguments, stdin=b"x", code=code))
        assert words in line
        assert not any(secret[10:30] in line for secret in (cap, read_cap))
    assert (cli("get", cap).stdout, out.read_bytes()) == (b"kept", b"precious")


async def test_full_disks_refuse_an_upload_lose_nothing_and_free_its_parts(make_grid):
    grid, rng = make_grid(), random.Random(1)
    grid.command("down")
    for index in range(10):
        with open(grid.settings_folder(index) / "server.conf", "a") as settings:
            settings.write("disk = 30 MB\n")
    grid.command("up", "--servers", 10)
    async with tenfold.connect(grid.home) as client:
        file = await client.create(content := rng.randbytes(MIB))
        assert "full" in one_line(grid.cli("append", file.cap, "-", stdin=bytes(90 * MIB), code=4))
        assert (await file.read() == content) is True
        wait_for(lambda: grid.cli("append", file.cap, "-", stdin=content, code=None).returncode == 0, poll_s=1)
        await file.delete()


async def test_only_a_few_uploads_wait_for_a_paused_server(make_grid):
    """Each keeps a local copy of its whole edit."""
    grid = make_grid()
    async with tenfold.connect(grid.home) as client:
        file = await client.create(b"all ten connections are up")
        grid.pause(0)
        files, _ = descriptors()
        for _ in range(12):
            await file.write(0, bytes(MIB))
        await file.write(0, b"a small save gives the abandoned ones time to end")
        assert descriptors()[0] < files + 5
