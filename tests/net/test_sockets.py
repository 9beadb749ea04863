"""On real sockets, many servers take few descriptors, and a closed port is known at once."""

import asyncio
import contextlib
import math
import os
import resource
import subprocess
import sys
import time

import pytest
import uvloop

from tenfold.grid import ports
from tenfold.net import tcp, udp
from tenfold.net.host import Host
from tenfold.net.link import Link
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire import messages
from tests.net.test_frames import MEMBER, SERVER, Echo

REQUEST = messages.encode(messages.Hashes(os.urandom(5000)))


def entry(port):
    return ServerEntry(SERVER.key, f"127.0.0.1:{port}", 0, "")


@pytest.fixture
def closed_port(tmp_path, port):
    """For UDP as well as TCP, and not one that the kernel may hand to another program's socket."""
    reserved = ports.reserve_new(tmp_path, 1)
    yield reserved[0]
    ports.release(tmp_path, reserved)


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_a_closed_port_is_known_at_once_and_harms_no_other_call(run, port, closed_port):
    async def main():
        host = Host()
        with (
            contextlib.closing(await Host().listen(entry(port).address, Identity(SERVER, None), Echo)),
            contextlib.closing(Link(host, MEMBER, entry(port))) as live,
        ):
            for turn in range(20):
                with contextlib.closing(Link(host, MEMBER, entry(closed_port))) as dead:
                    assert turn % 2 or not dead.connect()
                    replies = await asyncio.gather(dead.ask(REQUEST, 60), live.ask(REQUEST, 60))
                    assert replies == [None, messages.decode_reply(REQUEST)]
            assert not live.known.needs_stream and not live.known.losses.are_heavy

    run(main())


async def test_the_socket_for_other_systems_carries_messages(port):
    (host := Host()).connect_parts(udp.Socket)
    with (
        contextlib.closing(await Host().listen(entry(port).address, Identity(SERVER, None), Echo)),
        contextlib.closing(Link(host, MEMBER, entry(port))) as link,
    ):
        assert await link.ask(REQUEST, 60) == messages.decode_reply(REQUEST)
        assert link.known.cookie and not link.known.needs_stream


SAVING = """
import asyncio, os, sys, tenfold

async def main():
    async with tenfold.connect(sys.argv[1]) as grid:
        contents = [os.urandom(200_000) for _ in range(24)]
        files = [await grid.create(data) for data in contents[:12]]
        files += await asyncio.gather(*map(grid.create, contents[12:]))
    async with tenfold.connect(sys.argv[1]) as grid:
        assert [await (await grid.open(file.cap)).read() for file in files] == contents

asyncio.run(main())
"""


def test_a_device_with_few_descriptors_saves_to_many_servers(make_grid):
    def limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (78, 78))

    subprocess.run([sys.executable, "-c", SAVING, make_grid(60).home], preexec_fn=limit, check=True)


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_a_request_on_a_stream_has_waited_for_as_long_as_it_lay_unread(run, port, monkeypatch):
    channels, flush = [], tcp.Stream._flush

    def accept(channel, *rest):
        channels.append(channel)
        return Echo(channel, *rest)

    def flush_and_fall_behind(stream):
        flush(stream)
        time.sleep(0.1)

    async def main():
        with (
            contextlib.closing(await Host().listen(entry(port).address, Identity(SERVER, None), accept)),
            contextlib.closing(Link(Host(), MEMBER, entry(port))) as link,
        ):
            large = messages.encode(messages.Hashes(bytes(100_000)))
            assert await link.ask(large, 60)
            link.known.shun_datagrams(math.inf)
            monkeypatch.setattr(tcp.Stream, "_flush", flush_and_fall_behind)
            assert await link.ask(REQUEST, 60) and channels[-1].waited_s > 0.05

    run(main())
