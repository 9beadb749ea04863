"""Frames written by hand, over the standard library's own TLS streams."""

import asyncio
import contextlib
import ssl
import struct

from tenfold.net.names import split_address
from tenfold.protocol.wire import messages


def frame(number, message):
    body = message if isinstance(message, bytes) else messages.encode(message)
    return struct.pack(">II", len(body), number) + body


async def next_frame(reader):
    """A request number and its reply, or None once the connection has ended."""
    with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
        while not any(prefix := await reader.readexactly(8)):
            pass  # A sign of life.
        length, number = struct.unpack(">II", prefix)
        return number, messages.decode_reply(await reader.readexactly(length))


@contextlib.asynccontextmanager
async def tls_stream(server, newest=ssl.TLSVersion.TLSv1_3):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, newest
    reader, writer = await asyncio.open_connection(*split_address(server.address), ssl=context)
    try:
        yield reader, writer
    finally:
        writer.transport.abort()


@contextlib.asynccontextmanager
async def greeted(identity, server):
    async with tls_stream(server) as (reader, writer):
        signature = identity.signer.sign("hello", server.key)
        writer.write(frame(0, messages.Hello(messages.PROTOCOL, identity.admission.raw, signature)))
        yield reader, writer
