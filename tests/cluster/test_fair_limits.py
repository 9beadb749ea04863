"""One member cannot use up what a server has for all."""

import contextlib

from tenfold.net import packets
from tenfold.net.host import Host
from tenfold.net.listener import Listener
from tenfold.protocol.membership.roster import ServerEntry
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
