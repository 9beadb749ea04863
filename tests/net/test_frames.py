"""On real sockets, messages arrive whole however TCP cuts them up, and not at all once they are altered."""

import asyncio
import contextlib
import random
import subprocess
import sys
import time

import pytest

from tenfold.format.crypto import Signer
from tenfold.format.deed import Pass, Role
from tenfold.net.channel import Acquaintance, Request
from tenfold.net.host import Host
from tenfold.net.packets import UNIT_BYTES
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire.features import PROTOCOL
from tenfold.protocol.wire.messages import MAX_FRAME_BYTES

SERVER = Signer(bytes(32))
MEMBER = Identity(SERVER, Pass.issue(SERVER, Role.MEMBER, SERVER.key))
EDGES = [0, 1, UNIT_BYTES - 1, UNIT_BYTES, UNIT_BYTES + 1, 16384, 32768, 32769, 65536, 300_000, MAX_FRAME_BYTES]


class Echo:
    protocol = PROTOCOL

    def __init__(self, channel, hello, binding):
        self.on_frame = channel.send

    def on_close(self):
        pass


class Inbox(asyncio.Queue):
    """A caller."""

    oldest_protocol = PROTOCOL

    def __init__(self, identity=MEMBER):
        super().__init__()
        self.identity, self.known, self.waiting = identity, Acquaintance(), {}

    def send(self, channel, number, body, after=0):
        self.waiting[number] = Request(body, number, on_reply=None)
        channel.send(self.waiting[number], self.waiting.get(after), Host.now())

    def on_open(self, round_trip_s):
        self.put_nowait("open")

    def on_frame(self, request, body, now):
        del self.waiting[request.number]
        self.put_nowait((request.number, body))

    def on_close(self, ending):
        self.put_nowait(None)

    def on_left(self, request, time_s):
        pass

    def on_recalled(self, request):
        pass

    def on_silent(self):
        pass


@pytest.fixture
async def dial(port):
    """Calls an echoing server through a relay of TCP alone that passes on `alter(data)`, a list of pieces."""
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


@pytest.mark.parametrize(("longest_piece", "lengths"), [(3, EDGES[:6]), (50_000, EDGES * 4)])
async def test_messages_survive_any_cutting_and_a_full_socket(dial, longest_piece, lengths):
    rng = random.Random(longest_piece)

    def cut(data):
        while data:
            at = rng.randint(1, longest_piece)
            yield data[:at]
            data = data[at:]

    channel, inbox = await dial(cut)
    frames = [(number, rng.randbytes(length)) for number, length in enumerate(rng.sample(lengths, len(lengths)), 1)]
    for frame in frames:
        inbox.send(channel, *frame)
    assert sorted([await inbox.get() for _ in frames]) == frames


@pytest.mark.parametrize("seed", range(20))
async def test_a_flipped_bit_delivers_nothing_altered(dial, seed):
    rng, flips = random.Random(seed), []

    def flip(data):
        altered = bytearray(data)
        if len(data) > 5000 and len(flips) < 3:
            flips.append(rng.randrange(len(data)))
            altered[flips[-1]] ^= 1 << rng.randrange(8)
        return [altered]

    channel, inbox = await dial(flip)
    for number in range(1, 51):
        inbox.send(channel, number, bytes([number]) * 6000)
    delivered = set()
    while len(delivered) < 50 and (frame := await inbox.get()):
        assert frame[1] == bytes([frame[0]]) * 6000 and frame[0] not in delivered
        delivered.add(frame[0])
    assert flips


async def test_a_small_request_overtakes_a_large_one_unless_it_must_follow_it(dial):
    channel, inbox = await dial(lambda data: [data])
    inbox.send(channel, 1, random.Random(1).randbytes(MAX_FRAME_BYTES))
    inbox.send(channel, 2, bytes(40_000), after=1)
    inbox.send(channel, 3, b"small")
    assert [(await inbox.get())[0] for _ in range(3)] == [3, 1, 2]


@pytest.mark.parametrize(
    ("listen", "address"), [("0.0.0.0", "127.0.0.2"), ("[::]", "127.0.0.2"), ("[::]", "localhost")]
)
def test_a_server_on_every_address_answers_from_the_one_that_was_called(listen, address):
    """In a network namespace of its own, since it listens on more than loopback."""
    script = f"import asyncio, tests.net.test_frames as t; asyncio.run(t.call({listen!r}, {address!r}))"
    command = 'ip link set lo up && exec "$0" -c "$1"'
    subprocess.run(["unshare", "--map-root-user", "--net", "sh", "-c", command, sys.executable, script], check=True)


async def call(listen, address):
    with contextlib.closing(await Host().listen(f"{listen}:7000", Identity(SERVER, None), Echo)):
        channel = Host().dial(ServerEntry(SERVER.key, f"{address}:7000", 0, ""), inbox := Inbox())
        inbox.send(channel, 1, b"small")
        assert [await inbox.get(), await inbox.get()] == ["open", (1, b"small")]
        assert inbox.known.cookie
        channel.close()


async def test_a_request_on_a_stream_has_waited_for_those_that_were_read_with_it(dial, monkeypatch):
    waits, held, is_open = asyncio.Queue(), bytearray(), False

    def accept(receiver, channel, *_):
        def work(number, body):
            waits.put_nowait(channel.waited_s)
            time.sleep(0.01)

        receiver.on_frame = work

    def in_one_piece(data):
        held.extend(data)
        if not is_open or len(held) > 5000:
            yield bytes(held)
            held.clear()

    monkeypatch.setattr(Echo, "__init__", accept)
    channel, inbox = await dial(in_one_piece)
    is_open = True
    for number in range(1, 6):
        inbox.send(channel, number, bytes(1000))
    assert [await waits.get() for _ in range(5)][-1] >= 0.04
