"""Only TLS 1.3, only to the key in the roster, and only from those whom the cooperative admitted."""

import asyncio
import contextlib
import ssl
import struct

import pytest
from msgspec.structs import replace

import tenfold
from tenfold.config.cooperative import Cooperative
from tenfold.config.device import create_device
from tenfold.format.crypto import Signer
from tenfold.format.deed import Pass, Role
from tenfold.net.host import Host
from tenfold.net.link import Link
from tenfold.net.names import split_address
from tenfold.protocol.membership.roster import Identity
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import (
    MAX_FRAME_BYTES,
    MAX_REQUESTS_PER_CONNECTION,
    PROTOCOL,
    Hello,
    Look,
    Refused,
    Report,
    Watch,
)
from tests.cluster.wire import frame, greeted, next_frame, tls_stream

STRANGER = Signer(b"s" * 32)
LOOK = Look(0, bytes(32))


async def test_tls_1_2_is_refused(raw):
    server = raw.device.roster.servers[0]
    async with tls_stream(server) as (_, writer):
        assert writer.get_extra_info("ssl_object").version() == "TLSv1.3"
    with pytest.raises((ssl.SSLError, ConnectionError)):
        async with tls_stream(server, ssl.TLSVersion.TLSv1_2):
            pass


async def test_plain_text_gets_no_answer(raw):
    reader, writer = await asyncio.open_connection(*split_address(raw.device.roster.servers[0].address))
    writer.write(frame(1, LOOK))
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        assert await reader.read() == b""


async def test_nothing_is_sent_to_a_server_with_the_wrong_key(raw, unused_tcp_port):
    heard = []

    class Listener:
        def __init__(self, channel):
            self.channel = channel

        def on_frame(self, number, body):
            heard.append(number)
            if number:
                self.channel.send(number, messages.encode(messages.Done()))

        def on_close(self):
            pass

    entry = replace(raw.device.roster.servers[0], address=f"127.0.0.1:{unused_tcp_port}")
    with contextlib.closing(await Host().listen(entry.address, Identity(STRANGER, raw.identity.admission), Listener)):
        with contextlib.closing(Link(Host(), raw.identity, entry)) as link:
            assert await link.ask(LOOK, 60) is None
        assert not heard
        with contextlib.closing(Link(Host(), raw.identity, replace(entry, key=STRANGER.key))) as link:
            assert await link.ask(LOOK, 60) == messages.Done()


@pytest.mark.parametrize(
    "trick",
    ["device key", "own pass", "another's pass", "replayed hello", "no hello", "earlier protocol", "later protocol"],
)
async def test_a_stranger_is_turned_away_and_served_nothing(raw, trick):
    server, elsewhere = raw.device.roster.servers[:2]
    admission, member = raw.identity.admission.raw, raw.identity.signer
    own_pass = Pass.issue(STRANGER, Role.MEMBER, STRANGER.key).raw
    forged = (STRANGER.key, member.sign("hello", server.key))
    first, reason = {
        "device key": (Hello(PROTOCOL, admission, member.sign("hello", server.key), forged), "not-admitted"),
        "own pass": (Hello(PROTOCOL, own_pass, STRANGER.sign("hello", server.key)), "not-admitted"),
        "another's pass": (Hello(PROTOCOL, admission, STRANGER.sign("hello", server.key)), "not-admitted"),
        "replayed hello": (Hello(PROTOCOL, admission, member.sign("hello", elsewhere.key)), "not-admitted"),
        "no hello": (LOOK, "malformed"),
        "earlier protocol": (Hello(1, admission, member.sign("hello", server.key)), "unknown-format"),
        "later protocol": (Hello(PROTOCOL + 1, admission, member.sign("hello", server.key)), "unknown-format"),
    }[trick]
    async with tls_stream(server) as (reader, writer):
        writer.write(frame(0, first) + frame(1, LOOK))
        number, reply = await next_frame(reader)
        assert (number, reply.reason) == (0, reason)
        assert await next_frame(reader) is None


async def test_a_revoked_member_is_shut_out_even_on_open_connections(make_grid, tmp_path):
    grid = make_grid()
    with Cooperative.open(grid.folder / "cooperative") as cooperative:
        create_device(tmp_path / "guest", cooperative.invite("guest", 10**9).keys, cooperative.roster_raw)
    async with tenfold.connect(tmp_path / "guest") as guest:
        file = await guest.create(b"kept")
        with Cooperative.open(grid.folder / "cooperative") as cooperative:
            cooperative.revoke("guest")
        grid.cli("publish", grid.folder / "cooperative" / "roster")
        for operation in file.read, lambda: file.append(b"!"), guest.create:
            with pytest.raises(tenfold.RefusedError, match="revoked"):
                await operation()
    assert grid.cli("get", file.cap).stdout == b"kept"


@pytest.mark.parametrize("length", [MAX_FRAME_BYTES + 1, 2**32 - 1])
async def test_a_frame_over_the_limit_ends_the_connection_before_its_body_is_sent(raw, length):
    async with greeted(raw.identity, raw.device.roster.servers[0]) as (reader, writer):
        writer.write(struct.pack(">II", length, 1))
        assert await next_frame(reader) is None


async def test_requests_past_the_limit_are_refused_while_others_are_served(raw):
    server = raw.device.roster.servers[0]
    link = raw.links[server.key]
    mark = (await link.ask(LOOK, 60)).mark
    async with greeted(raw.identity, server) as (reader, writer):
        writer.write(b"".join(frame(1 + at, Watch(LOOK.index, mark)) for at in range(MAX_REQUESTS_PER_CONNECTION + 1)))
        number, reply = await next_frame(reader)
        assert isinstance(reply, Refused)
        assert (number, reply.reason) == (MAX_REQUESTS_PER_CONNECTION + 1, "busy")
        assert isinstance(await link.ask(LOOK, 60), Report)
