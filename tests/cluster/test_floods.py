"""Thousands of requests at once wait their turn. They neither fail nor fill a server's memory."""

import asyncio
import contextlib
import re
import time
from pathlib import Path

import tenfold
from tenfold.peers.fetch import INLINE_CHUNKS
from tenfold.peers.timing import LATE_S
from tenfold.protocol.wire.messages import MAX_REQUESTS_PER_CONNECTION, MAX_RUN_CHUNKS, Fetch
from tests.cluster.raw import raw_member
from tests.cluster.wire import frame, greeted, next_frame


def peak_mib(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


async def test_small_requests_for_large_replies_take_little_memory_even_if_nobody_reads_them(make_grid):
    grid = make_grid()
    with raw_member(grid) as raw:
        built = await raw.store(raw.build(range(MAX_RUN_CHUNKS)))
        server, records = raw.link(built.cap, 0).server, built.records(0)
        fetch = Fetch(built.cap.index, built.header.id, 0, 0, MAX_RUN_CHUNKS)
        flood = b"".join(frame(number, fetch) for number in range(1, 1001))
        async with greeted(raw.identity, server) as (_, deaf), greeted(raw.identity, server) as (reader, writer):
            deaf.write(flood)
            writer.write(flood)
            for _ in range(1000):
                assert (await next_frame(reader))[1].records == records
        assert peak_mib(grid.servers[raw.number(built.cap, 0)].pid) < 150


async def test_replies_that_lie_unread_on_many_connections_take_bounded_memory(make_grid):
    grid = make_grid()
    with raw_member(grid) as raw:
        built = await raw.store(raw.build(range(INLINE_CHUNKS)))
        server, pid = raw.link(built.cap, 0).server, grid.servers[raw.number(built.cap, 0)].pid
        fetch = Fetch(built.cap.index, built.header.id, 0, 0, INLINE_CHUNKS)
        async with contextlib.AsyncExitStack() as stack:
            for _ in range(32):
                _, deaf = await stack.enter_async_context(greeted(raw.identity, server))
                deaf.write(b"".join(frame(number, fetch) for number in range(1, 331)))
                async with greeted(raw.identity, server) as (reader, writer):
                    writer.write(frame(1, fetch))
                    assert (await next_frame(reader))[1].records == built.records(0)
            assert peak_mib(pid) < 400


async def test_more_saves_at_once_than_a_connection_carries_all_succeed(make_grid):
    async with tenfold.connect(make_grid().home) as client:
        files = await asyncio.gather(
            *(client.create(b"%d" % number) for number in range(4 * MAX_REQUESTS_PER_CONNECTION))
        )
        for number in range(0, len(files), 100):
            assert await files[number].read() == b"%d" % number


async def test_they_also_outlast_a_stall_of_every_server(make_grid):
    grid = make_grid()
    async with tenfold.connect(grid.home, timeout_s=60) as client:
        grid.pause(*range(10))
        creating = asyncio.gather(*(client.create() for _ in range(2 * MAX_REQUESTS_PER_CONNECTION)))
        await asyncio.sleep(LATE_S + 2)
        grid.resume(*range(10))
        for file in (await creating)[::100]:
            assert await file.read() == b""


async def test_they_also_outlast_a_stall_of_the_device(make_grid):
    async def create(number):
        if number == 100:
            time.sleep(LATE_S + 0.5)
        return await client.create(b"%d" % number)

    async with tenfold.connect(make_grid().home) as client:
        await client.create()
        files = await asyncio.gather(*map(create, range(4 * MAX_REQUESTS_PER_CONNECTION)))
        assert await files[-1].read() == b"%d" % (len(files) - 1)
