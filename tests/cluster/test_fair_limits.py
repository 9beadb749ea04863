"""One member cannot use up what a server has for all."""

import asyncio
import contextlib
import socket

from tenfold.config.server import load_server
from tenfold.net import packets
from tenfold.net.host import Host
from tenfold.net.link import Link
from tenfold.net.listener import Listener
from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.wire.messages import Refused
from tenfold.protocol.wire.status_messages import Reach, Reached
from tenfold.server.limits.pool import Pool
from tests.cluster.wire import opened
from tests.net.test_frames import SERVER, Echo


def test_one_key_gets_half_and_all_together_get_the_limit():
    pool = Pool(10)
    pool.take(b"a", 5)
    assert not pool.has_room(b"a")
    assert pool.has_room(b"b", 5)
    pool.take(b"b", 4)
    assert not pool.has_room(b"c", 2)
    pool.take(b"a", -1)
    assert pool.has_room(b"a")


async def test_half_sent_requests_are_dropped_oldest_first(port):
    server, half = ServerEntry(SERVER.key, f"127.0.0.1:{port}", 0, ""), 80 * packets.UNIT_BYTES
    with contextlib.closing(Listener(SERVER, Echo, Host().uplink, unfinished_bytes=330_000)) as listener:
        await listener.listen(server.address)
        async with opened(server, lambda binding: b"anyone") as session:
            assert (await session.packet()).kind == packets.WELCOME
            for number in 1, 2, 3, 4:
                session.say(packets.PIECE, number, 0, bytes(half), half + 1, mark=number)
                assert (await session.packet()).kind == packets.ECHO
            for number, kind in (4, packets.PIECE), (1, packets.HAVE):
                session.say(packets.PIECE, number, 0, b"!", half + 1, first=80)
                while (packet := await session.packet()).number != number:
                    pass
                assert packet.kind == kind


async def test_pieces_that_do_not_fit_are_never_part_of_a_request(port):
    server, unit = ServerEntry(SERVER.key, f"127.0.0.1:{port}", 0, ""), packets.UNIT_BYTES
    wrong = (0, b""), (0, b"!"), (1, bytes(unit)), (2, b"!"), (2**16 - 1, bytes(unit))
    with contextlib.closing(Listener(SERVER, Echo, Host().uplink)) as listener:
        await listener.listen(server.address)
        async with opened(server, lambda binding: b"anyone") as session:
            for first, body in *wrong, (0, b"a" * unit), (1, b"b"):
                session.say(packets.PIECE, 1, 0, body, unit + 1, first=first)
            reply = b""
            while len(reply) <= unit:
                packet = await session.packet()
                reply += packet.body * (packet.kind == packets.PIECE)
            assert reply == b"a" * unit + b"b"


async def test_a_server_can_have_another_try_only_a_few_addresses_at_once(shared_grid, port):
    """Each try takes sockets, and sends datagrams to a place that the caller chooses."""
    caller, server = (load_server(shared_grid.settings_folder(index)) for index in range(2))
    link = Link(Host(), caller.identity, caller.roster.by_key[server.identity.signer.key])
    with (
        contextlib.closing(link),
        socket.create_server(("127.0.0.1", port)),
        socket.socket(type=socket.SOCK_DGRAM) as deaf,
    ):
        deaf.bind(("127.0.0.1", port))
        replies = await asyncio.gather(*(link.ask(Reach(f"127.0.0.1:{port}"), 60) for _ in range(40)))
        assert {type(reply) for reply in replies} == {Reached, Refused}
        assert (await link.ask(Reach(), 60)).by_tcp


def test_two_members_leave_room_for_a_third():
    pool = Pool(100)
    for member in b"a", b"b":
        while pool.has_room(member):
            pool.take(member)
    assert pool.has_room(b"c")
