"""One member cannot use up what a server has for all."""

import asyncio
import contextlib
import ssl
import struct

from tenfold.net import tls
from tenfold.net.host import Host
from tenfold.protocol.membership.roster import Identity
from tenfold.server.limits.pool import Pool
from tests.cluster.test_connections import STRANGER


def test_one_key_gets_half_and_all_together_get_the_limit():
    pool = Pool(10)
    pool.take(b"a", 5)
    assert not pool.has_room(b"a")
    assert pool.has_room(b"b", 5)
    pool.take(b"b", 4)
    assert not pool.has_room(b"c", 2)
    pool.take(b"a", -1)
    assert pool.has_room(b"a")


async def test_half_sent_frames_are_cut_off_oldest_first(monkeypatch, unused_tcp_port):
    monkeypatch.setattr(tls, "MAX_UNFINISHED_BYTES", 250_000)
    frames = asyncio.Queue()

    class Receiver:
        def __init__(self, channel):
            pass

        def on_frame(self, number, body):
            frames.put_nowait((number, len(body)))

        def on_close(self):
            frames.put_nowait("closed")

    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with contextlib.closing(await Host().listen(f"127.0.0.1:{unused_tcp_port}", Identity(STRANGER, None), Receiver)):
        writers = []
        for number in range(3):
            _, writer = await asyncio.open_connection("127.0.0.1", unused_tcp_port, ssl=context)
            writer.write(struct.pack(">II", 0, 9) + struct.pack(">II", 100_000, number))
            assert await frames.get() == (9, 0)
            writers.append(writer)
        assert await frames.get() == "closed"
        for number in 1, 2:
            writers[number].write(bytes(100_000))
            assert await frames.get() == (number, 100_000)
        for writer in writers:
            writer.close()
