"""Anyone can open a session by naming a later keeper. That takes nothing from members."""

import asyncio
import contextlib
import os
from types import SimpleNamespace
from unittest import mock

import pytest

from model.keepers import FIRST, NAMED, signer
from tenfold.format.deed import Pass, Role
from tenfold.net import packets
from tenfold.net.hello import hello
from tenfold.net.host import Host
from tenfold.net.listener import Listener
from tenfold.net.tcp import Stream
from tenfold.protocol.membership.roster import Identity
from tenfold.server.serving.connection import Connections

SERVER = signer("server")
MEMBER = Identity(signer("member"), Pass.issue(FIRST, Role.MEMBER, signer("member").key))
FLOODER = Identity(signer("flooder"), Pass.issue(FIRST, Role.MEMBER, signer("flooder").key))
IMPOSTOR = Identity(signer("stranger"), MEMBER.admission)


class Caller(asyncio.Transport):
    """The server's transport to a caller who reads nothing after the welcome."""

    def __init__(self, listener, identity):
        self.unsent, self.stream = bytearray(), listener.adopt(Stream())
        self.stream.connection_made(self)
        secret = os.urandom(packets.SECRET_BYTES)
        greeting = hello(identity, packets.binding(SERVER.key, secret), int(identity is IMPOSTOR))
        self.keys = packets.Keys(opening := packets.seal_opening(SERVER.key, secret, greeting), secret, calling=True)
        self.send(opening)
        self.answer = listener._sessions[self.keys.session][0]

    def send(self, packet, count=1):
        self.stream.data_received((len(packet).to_bytes(4) + packet) * count)

    def say(self, kind, *fields, count=1, **more):
        self.send(self.keys.seal(kind, self.answer.epoch, 0, *fields, **more), count)

    def writelines(self, pieces):
        self.unsent += b"".join(pieces)

    def get_write_buffer_size(self):
        return len(self.unsent)

    def ignore(self, *_):
        return None

    get_extra_info = set_write_buffer_limits = is_closing = abort = pause_reading = ignore


@pytest.fixture
async def listener():
    host = Host()
    connections = Connections(host, SimpleNamespace(when_durable=None), SERVER.key, lambda: NAMED, None, None, None)
    with contextlib.closing(Listener(SERVER, connections.accept, host.uplink, unfinished_bytes=2 << 20)) as opened:
        yield opened


async def test_echoes_do_not_pile_up_for_a_stranger(listener):
    (stranger := Caller(listener, IMPOSTOR)).say(packets.PADDING, mark=1, count=3000)
    await asyncio.sleep(0)
    assert 0 < len(stranger.unsent) < 16 << 10


@mock.patch.multiple("tenfold.server.serving.connection", MAX_ALL_UNSENT_BYTES=400_000, _RECOUNT_BYTES=100_000)
async def test_a_members_unread_echoes_count_towards_the_limit(listener):
    callers = [Caller(listener, MEMBER) for _ in range(20)]
    for caller in callers:
        caller.say(packets.PADDING, mark=1, count=1000)
        await asyncio.sleep(0)
    assert sum(caller.stream.unsent_bytes() for caller in callers) < 600_000


@mock.patch("tenfold.server.serving.connection.MAX_ALL_UNSENT_BYTES", 50_000)
async def test_a_stranger_who_claims_a_members_key_does_not_get_their_connection_closed(listener):
    (member := Caller(listener, MEMBER)).say(packets.PADDING, mark=1, count=400)
    for stranger in (strangers := [Caller(listener, IMPOSTOR) for _ in range(5)]):
        stranger.say(packets.PADDING, mark=1, count=90)
    member.answer.receiver._all.recount()
    assert not member.stream.closed and any(one.stream.closed for one in strangers)


@pytest.mark.parametrize("limit", ["MAX_STREAMS", "MAX_UNPROVED"])
async def test_strangers_push_out_no_members_stream_or_new_session(listener, monkeypatch, limit):
    monkeypatch.setattr(f"tenfold.net.listener.{limit}", 4)
    monkeypatch.setattr("tenfold.net.listener.MAX_GUEST_STREAMS", 6, raising=False)
    member, strangers = Caller(listener, MEMBER), [Caller(listener, IMPOSTOR) for _ in range(10)]
    assert strangers[0].stream.closed and not member.stream.closed


async def test_strangers_push_out_no_members_half_sent_request(listener):
    half = 80 * packets.UNIT_BYTES
    (member := Caller(listener, MEMBER)).say(packets.PIECE, 1, 0, bytes(half), half + 1)
    stranger = Caller(listener, IMPOSTOR)
    for number in range(1, 50):
        stranger.say(packets.PIECE, number, 0, bytes(half), half + 1)
    assert 1 in member.answer._exchanges and 1 not in stranger.answer._exchanges


async def test_a_member_cannot_push_out_anothers_stream(listener, monkeypatch):
    monkeypatch.setattr("tenfold.net.listener.MAX_STREAMS", 4)
    first, *others = (Caller(listener, who) for who in (MEMBER, *[FLOODER] * 10))
    assert not first.stream.closed and sum(not other.stream.closed for other in others) == 3


async def test_nor_anothers_half_sent_request(listener):
    first, *others = callers = [Caller(listener, who) for who in (MEMBER, *[FLOODER] * 100)]
    for caller in callers:
        caller.stream.data_received((60_000).to_bytes(4) + bytes(50_000))
    assert not first.stream.closed and others[0].stream.closed
