"""Sessions driven by hand over the standard library's streams, with none of a caller's care."""

import asyncio
import contextlib
import os
import struct

from tenfold.net import packets
from tenfold.net.hello import hello
from tenfold.net.names import split_address
from tenfold.net.pieces import Incoming
from tenfold.protocol.wire import messages


def frame(number, message):
    """A request, for `Session.write`."""
    body = message if isinstance(message, bytes) else messages.encode(message)
    return struct.pack(">II", len(body), number) + body


class Session:
    def __init__(self, reader, writer, keys):
        self.reader, self.writer, self.keys = reader, writer, keys
        self.epoch = 0
        self._replies = {}

    def send(self, data):
        self.writer.write(len(data).to_bytes(4) + data)

    def say(self, kind, *fields, **more):
        self.send(self.keys.seal(kind, self.epoch, 0, *fields, **more))

    def write(self, frames):
        at = 0
        while at < len(frames):
            length, number = struct.unpack_from(">II", frames, at)
            at += 8 + length
            self.say(packets.PIECE, number, 0, frames[at - length : at], length)

    async def packet(self):
        """None once the stream has ended."""
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            return self.keys.unseal(await self.reader.readexactly(int.from_bytes(await self.reader.readexactly(4))))

    async def reply(self):
        """A request number and its reply, with 0 for a rejection. None once the stream has ended."""
        while packet := await self.packet():
            self.epoch = packet.epoch
            if packet.mark:
                self.say(packets.ECHO, mark=packet.mark)
            if packet.kind == packets.REJECTED:
                return 0, messages.decode_reply(packet.body)
            if packet.kind == packets.GONE:
                return packet.number, None
            if packet.kind == packets.PIECE:
                incoming = self._replies.setdefault(packet.number, Incoming(packet.length))
                if body := incoming.add(packet):
                    del self._replies[packet.number]
                    return packet.number, messages.decode_reply(body)


async def next_frame(session):
    return await session.reply()


@contextlib.asynccontextmanager
async def opened(server, greeting):
    """`greeting` makes the `Hello` from what that must sign."""
    secret = os.urandom(packets.SECRET_BYTES)
    opening = packets.seal_opening(server.key, secret, greeting(packets.binding(server.key, secret)))
    reader, writer = await asyncio.open_connection(*split_address(server.address))
    try:
        session = Session(reader, writer, packets.Keys(opening, secret, calling=True))
        session.send(opening)
        yield session
    finally:
        writer.transport.abort()


@contextlib.asynccontextmanager
async def greeted(identity, server):
    """The session twice: to read from, and to write to."""
    async with opened(server, lambda binding: hello(identity, binding)) as session:
        yield session, session
