"""Frames arrive whole and in order however TCP cuts them up, and not at all once they are altered."""

import asyncio
import contextlib
import random

import pytest

from tenfold.format.crypto import Signer
from tenfold.net.bulk import BULK, PIECE
from tenfold.net.host import Host
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire.messages import MAX_FRAME_BYTES

SERVER = Signer(bytes(32))
EDGES = [0, 1, 7, 8, 16375, 16376, 16377, 16384, 32760, 65536, 300_000, MAX_FRAME_BYTES]


class Echo:
    def __init__(self, channel):
        self.on_frame = channel.send

    def on_close(self):
        pass


class Inbox(asyncio.Queue):
    def on_open(self, round_trip_s):
        self.put_nowait("open")

    def on_frame(self, number, body):
        self.put_nowait((number, body))

    def on_close(self):
        self.put_nowait(None)


@pytest.fixture
async def dial(unused_tcp_port_factory):
    """Connects to an echoing server through a relay that passes on `alter(data)`, a list of pieces."""
    port = unused_tcp_port_factory()
    async with contextlib.AsyncExitStack() as stack:
        stack.callback((await Host().listen(f"localhost:{port}", Identity(SERVER, None), Echo)).close)

        async def dial(alter):
            async def copy(reader, writer):
                with contextlib.suppress(ConnectionError), contextlib.closing(writer):
                    while data := await reader.read(1 << 16):
                        for piece in alter(data):
                            writer.write(piece)
                            await writer.drain()
                            await asyncio.sleep(0)

            async def relay(reader, writer):
                with contextlib.suppress(asyncio.CancelledError):  # Python 3.11 logs a handler that ends cancelled.
                    onward_reader, onward_writer = await asyncio.open_connection("127.0.0.1", port)
                    await asyncio.gather(copy(reader, onward_writer), copy(onward_reader, writer))

            server = await asyncio.start_server(relay, "127.0.0.1", 0)
            stack.callback(server.close)
            address = f"localhost:{server.sockets[0].getsockname()[1]}"
            channel = Host().dial(ServerEntry(SERVER.key, address, 0, ""), inbox := Inbox())
            stack.callback(channel.close)
            assert await inbox.get() == "open"
            return channel, inbox

        yield dial


@pytest.mark.parametrize("kind", [0, BULK])
@pytest.mark.parametrize(("longest_piece", "lengths"), [(3, EDGES[:6]), (50_000, EDGES * 4)])
async def test_frames_survive_any_cutting_and_a_full_socket(dial, longest_piece, lengths, kind):
    rng = random.Random(longest_piece)

    def cut(data):
        while data:
            at = rng.randint(1, longest_piece)
            yield data[:at]
            data = data[at:]

    channel, inbox = await dial(cut)
    frames = [(rng.getrandbits(31) | kind, rng.randbytes(length)) for length in rng.sample(lengths, len(lengths))]
    for frame in frames:
        channel.send(*frame)
    assert [await inbox.get() for _ in frames] == frames
    assert channel.unsent_bytes() == 0


@pytest.mark.parametrize("seed", range(20))
async def test_a_flipped_bit_ends_the_connection_and_delivers_nothing_altered(dial, seed):
    rng = random.Random(seed)

    def flip(data):
        altered = bytearray(data)
        if len(data) > 5000:
            altered[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        return [altered]

    channel, inbox = await dial(flip)
    for number in range(50):
        channel.send(number, bytes([number]) * 6000)
    delivered = 0
    while frame := await inbox.get():
        assert frame == (delivered, bytes([delivered]) * 6000)
        delivered += 1
    assert delivered < 50


async def test_a_small_frame_overtakes_bulk(dial):
    channel, inbox = await dial(lambda data: [data])
    frames = [(BULK | 1, random.Random(1).randbytes(MAX_FRAME_BYTES)), (2, b"small")]
    for frame in frames:
        channel.send(*frame)
    assert [await inbox.get() for _ in frames] == frames[::-1]


@pytest.mark.parametrize(
    "pieces", [[b""], [bytes(MAX_FRAME_BYTES), bytes(2000)], [b"!"]], ids=["unowed", "too long", "too short"]
)
async def test_wrong_pieces_end_the_connection(dial, pieces):
    channel, inbox = await dial(lambda data: [data])
    for piece in pieces:
        channel.send(PIECE, piece)
    assert await inbox.get() is None
