"""Only sealed, only to the key in the roster, and only from those whom the cooperative admitted."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

import tenfold
from tenfold.config.cooperative import Cooperative
from tenfold.config.device import create_device
from tenfold.format.crypto import Signer
from tenfold.format.deed import Pass, Role
from tenfold.net import packets, tcp
from tenfold.net.host import Host
from tenfold.net.link import Link
from tenfold.net.names import split_address
from tenfold.protocol.membership.roster import Identity
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.features import PROTOCOL
from tenfold.protocol.wire.messages import (
    MAX_FRAME_BYTES,
    MAX_REQUESTS_PER_CONNECTION,
    Hello,
    Look,
    Refused,
    Report,
    Watch,
)
from tests.cluster.wire import frame, greeted, next_frame, opened
from tests.net.test_frames import Echo

STRANGER = Signer(b"s" * 32)
LOOK = Look(0, bytes(32))


async def test_plain_text_gets_no_answer(raw):
    reader, writer = await asyncio.open_connection(*split_address(raw.device.roster.servers[0].address))
    writer.write(b"GET / HTTP/1.1\r\n\r\n")
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        assert await reader.read() == b""


async def test_a_server_with_the_wrong_key_learns_nothing(raw, port):
    heard = []

    class Listener(Echo):
        def __init__(self, channel, hello, binding):
            heard.append(hello)
            self.on_frame = lambda number, body: channel.send(number, messages.encode(messages.Done()))

    entry = replace(raw.device.roster.servers[0], address=f"127.0.0.1:{port}")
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
    admission, member = raw.identity.admission.raw, raw.identity.signer
    own_pass = Pass.issue(STRANGER, Role.MEMBER, STRANGER.key).raw

    def greeting(binding):
        own, strange = member.sign("hello", binding), STRANGER.sign("hello", binding)
        first = {
            "device key": Hello(PROTOCOL, admission, own, (STRANGER.key, own)),
            "own pass": Hello(PROTOCOL, own_pass, strange),
            "another's pass": Hello(PROTOCOL, admission, strange),
            "replayed hello": Hello(PROTOCOL, admission, member.sign("hello", bytes(32))),
            "no hello": LOOK,
            "earlier protocol": Hello(2, admission, own, None, 2),
            "later protocol": Hello(PROTOCOL + 2, admission, own, None, PROTOCOL + 1),
        }
        return messages.encode(first[trick])

    async with opened(raw.device.roster.servers[0], greeting) as session:
        session.write(frame(1, LOOK))
        number, reply = await session.reply()
        reason = "unknown-format" if "protocol" in trick else "malformed" if trick == "no hello" else "not-admitted"
        assert (number, reply.reason) == (0, reason)
        assert await session.reply() is None


async def test_a_later_release_that_still_speaks_this_protocol_is_served_and_refused_only_what_is_new(raw):
    def greeting(binding):
        signature = raw.identity.signer.sign("hello", binding)
        return messages.encode(
            ["Hello", PROTOCOL + 1, raw.identity.admission.raw, signature, None, PROTOCOL, 0, None, "more"]
        )

    async with opened(raw.device.roster.servers[0], greeting) as session:
        assert int.from_bytes((await session.packet()).body[:2]) == PROTOCOL
        session.write(frame(1, messages.encode(["New"])) + frame(2, LOOK))
        assert [type((await session.reply())[1]) for _ in range(2)] == [Refused, Report]


async def test_a_revoked_member_is_shut_out_even_on_open_connections(make_grid, tmp_path):
    grid = make_grid()
    with Cooperative.open(grid.folder / "cooperative") as cooperative:
        create_device(tmp_path / "guest", cooperative.invite("guest", 10**9).keys, cooperative.roster_raw)
    async with tenfold.connect(tmp_path / "guest") as guest:
        file = await guest.create(b"kept")
        with Cooperative.open(grid.folder / "cooperative") as cooperative:
            cooperative.revoke("guest")
        grid.cli("publish", grid.folder / "cooperative" / "roster")
        # Under a standing claim the write goes out at once, and the device can save nothing that would settle it.
        with pytest.raises((tenfold.OutcomeUnknownError, tenfold.RefusedError), match="revoked"):
            await file.append(b"?")
        for operation in file.read, lambda: file.append(b"!"), guest.create:
            with pytest.raises(tenfold.RefusedError, match="revoked"):
                await operation()
    assert grid.cli("get", file.cap).stdout == b"kept"


@pytest.mark.parametrize("length", [MAX_FRAME_BYTES + 1, 2**32 - 1])
async def test_a_request_or_a_packet_over_the_limit_is_refused_before_its_body_is_sent(raw, length):
    async with greeted(raw.identity, raw.device.roster.servers[0]) as (session, _):
        session.say(packets.PIECE, 1, 0, bytes(packets.UNIT_BYTES), length)
        assert await session.reply() == (1, None)
        session.writer.write((tcp.MAX_PACKET_BYTES + 1).to_bytes(4))
        assert await session.reply() is None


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
