"""Frames over TLS 1.3. A frame is its body's length and a request number, each four bytes, and then the body.

TLS runs on memory buffers here because asyncio's own TLS layer keeps 256 KiB for each idle connection.
"""

import asyncio
import functools
import os
import socket
import ssl
import struct
import threading
from collections.abc import Callable
from typing import cast

from tenfold.net.certificate import certificate, pem_bundle
from tenfold.net.channel import Channel, Receiver
from tenfold.protocol.messages import MAX_FRAME_BYTES
from tenfold.protocol.roster import Identity, ServerEntry

_PREFIX = struct.Struct(">II")
_RECORD_BYTES = 16384
# OpenSSL's memory buffers never shrink, so large frames pass through them in slices.
_SLICE_BYTES = 4 * _RECORD_BYTES
_BACKLOG = 1024
_UNSENT_HIGH_BYTES = 1 << 20
MAX_UNFINISHED_BYTES = 256 << 20


class _Scratch(threading.local):
    """One receive buffer serves every connection of an event loop."""

    def __init__(self) -> None:
        self.buffer = memoryview(bytearray(256 << 10))


_scratch = _Scratch()


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def _context(protocol: int) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_ecdh_curve("X25519")
    return context


@functools.cache
def _client_context() -> ssl.SSLContext:
    context = _context(ssl.PROTOCOL_TLS_CLIENT)
    # No certificate authority is involved: TlsChannel compares the certificate with the roster's key.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context


def _server_context(identity: Identity) -> ssl.SSLContext:
    context = _context(ssl.PROTOCOL_TLS_SERVER)
    context.num_tickets = 0
    # The ssl module loads keys only from a path; this one never touches a disk.
    with open(os.memfd_create("key"), "wb", buffering=0) as memory:
        memory.write(pem_bundle(identity.signer))
        context.load_cert_chain(f"/proc/self/fd/{memory.fileno()}")
    return context


class _Unfinished:
    """The large frames that a server has begun to receive. When they take too much, the oldest is cut off."""

    def __init__(self) -> None:
        self._lengths: dict[TlsChannel, int] = {}
        self._total = 0

    def begin(self, channel: "TlsChannel", length: int) -> None:
        if channel not in self._lengths:
            self._lengths[channel] = length
            self._total += length
            while self._total > MAX_UNFINISHED_BYTES:
                oldest = next(iter(self._lengths))
                self.end(oldest)
                oldest.close()

    def end(self, channel: "TlsChannel") -> None:
        self._total -= self._lengths.pop(channel, 0)


class TlsChannel(asyncio.BufferedProtocol):
    """`server_key` is the key that the other end must prove, or None on a server."""

    def __init__(
        self, context: ssl.SSLContext, server_key: bytes | None, unfinished: _Unfinished | None = None
    ) -> None:
        self._unfinished = unfinished
        self.receiver: Receiver | None = None
        self.connecting: asyncio.Task[None] | None = None
        self._server_key = server_key
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=server_key is None)
        self._transport: asyncio.Transport | None = None
        self._held: list[bytes] | None = []
        self._received = bytearray()
        self._max_bytes = MAX_FRAME_BYTES
        self._closed = False

    def send(self, number: int, body: bytes) -> None:
        if self._closed:
            return
        frame = _PREFIX.pack(len(body), number) + body
        if self._held is None:
            self._write(frame)
        else:
            self._held.append(frame)

    def close(self) -> None:
        self._closed = True
        if self._transport:
            self._transport.abort()
        elif self.connecting:
            self.connecting.cancel()

    def unsent_bytes(self) -> int:
        if self._held is not None:
            return sum(map(len, self._held))
        return self._transport.get_write_buffer_size() if self._transport and not self._closed else 0

    def limit_frames(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(_UNSENT_HIGH_BYTES)
        if self._closed:
            self.close()
        else:
            self._shake_hands()

    def connection_lost(self, exc: Exception | None) -> None:
        self._closed = True
        self._received = bytearray()
        if self._unfinished:
            self._unfinished.end(self)
        receiver, self.receiver = self.receiver, None
        if receiver:
            receiver.on_close()

    def pause_writing(self) -> None:
        # A client that does not read its replies gets no more requests served. A client always reads.
        if self._server_key is None and self._transport:
            self._transport.pause_reading()

    def resume_writing(self) -> None:
        if self._server_key is None and self._transport and not self._closed:
            self._transport.resume_reading()

    def get_buffer(self, sizehint: int) -> memoryview:
        return _scratch.buffer

    def buffer_updated(self, nbytes: int) -> None:
        buffer = _scratch.buffer
        for at in range(0, nbytes, _SLICE_BYTES):
            self._incoming.write(buffer[at : min(nbytes, at + _SLICE_BYTES)])
            if self._held is not None:
                self._shake_hands()
            if self._held is None:
                self._decrypt()
            if self._closed:
                return
        self._deliver()

    def _shake_hands(self) -> None:
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            self._flush()
            return
        except ssl.SSLError:
            self.close()
            return
        if self._server_key and self._tls.getpeercert(binary_form=True) != certificate(self._server_key):
            self.close()
            return
        held, self._held = self._held, None
        if held:
            self._write(b"".join(held))
        else:
            self._flush()

    def _write(self, data: bytes) -> None:
        transport, encrypt, encrypted = self._transport, self._tls.write, self._outgoing.read
        if not transport or transport.is_closing():
            return
        try:
            if len(data) <= _SLICE_BYTES:
                encrypt(data)
                transport.write(encrypted())
                return
            view, slices = memoryview(data), []
            for at in range(0, len(data), _SLICE_BYTES):
                encrypt(view[at : at + _SLICE_BYTES])
                slices.append(encrypted())
            transport.writelines(slices)
        except ssl.SSLError:
            self.close()

    def _flush(self) -> None:
        if self._transport and not self._transport.is_closing():
            self._transport.write(self._outgoing.read())

    def _decrypt(self) -> None:
        try:
            while self._incoming.pending:
                plain = self._tls.read(_RECORD_BYTES)
                if not plain:
                    self.close()
                    return
                self._received += plain
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            self.close()

    def _deliver(self) -> None:
        received = self._received
        while len(received) >= _PREFIX.size and self.receiver and not self._closed:
            length, number = _PREFIX.unpack_from(received)
            stop = _PREFIX.size + length
            if length > self._max_bytes:
                self.close()
            elif len(received) < stop:
                if self._unfinished and length > _RECORD_BYTES:
                    self._unfinished.begin(self, length)
                return
            else:
                if self._unfinished and length > _RECORD_BYTES:
                    self._unfinished.end(self)
                body = bytes(memoryview(received)[_PREFIX.size : stop])
                del received[:stop]
                self.receiver.on_frame(number, body)


def dial(server: ServerEntry, receiver: Receiver) -> Channel:
    channel = TlsChannel(_client_context(), server.key)
    channel.receiver = receiver
    loop = asyncio.get_running_loop()

    async def connect() -> None:
        await loop.create_connection(lambda: channel, *split_address(server.address))

    def connected(task: asyncio.Task[None]) -> None:
        if task.cancelled() or task.exception():
            channel.connection_lost(None)

    channel.connecting = loop.create_task(connect())
    channel.connecting.add_done_callback(connected)
    return channel


async def listen(address: str, identity: Identity, accept: Callable[[Channel], Receiver]) -> asyncio.Server:
    context = _server_context(identity)
    unfinished = _Unfinished()

    def new_channel() -> TlsChannel:
        channel = TlsChannel(context, None, unfinished)
        channel.receiver = accept(channel)
        return channel

    host, port = split_address(address)
    loop = asyncio.get_running_loop()
    return await loop.create_server(new_channel, host, port, family=socket.AF_UNSPEC, backlog=_BACKLOG)
