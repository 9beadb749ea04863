"""Frames over TLS 1.3.

The standard library does TLS in memory here, not inside the event loop's transport. So the same code runs over a socket
and through a relay, the handshake's last message shares a packet with the first request, and an idle one is small.

An empty frame numbered 0 only shows that the connection is alive. A server answers one with another at once.
"""

import asyncio
import contextlib
import functools
import os
import ssl
from collections.abc import Callable, Iterator
from typing import Protocol, cast

from tenfold.base import system
from tenfold.net import tcp, tuning
from tenfold.net.bulk import BULK, LEAST_PIECE_BYTES, PIECE, BulkSender, Traffic
from tenfold.net.certificate import certificate, pem
from tenfold.net.channel import Accepted, Caller, Channel, Receiver
from tenfold.net.frames import PREFIX, FrameReader, FrameTooLongError
from tenfold.net.hello import hello
from tenfold.net.tunnel import Tunnel
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire.messages import encode
from tenfold.protocol.wire.tunnel_messages import Onward

MAX_UNFINISHED_BYTES = 256 << 20
PULSE_S = 0.25
"""A server that has been receiving for this long without answering shows that it is alive: a ping may be far behind."""
_RECORD_BYTES = 16384
_SLICE_BYTES = 4 * _RECORD_BYTES
"""The most that passes through one of OpenSSL's buffers at a time. They never shrink."""
_UNSENT_HIGH_BYTES = 1 << 20

Accept = Callable[[Accepted], Receiver]


class Pipe(Protocol):
    """What TLS runs over: the part of `asyncio.Transport` that a tunnel has too."""

    def writelines(self, list_of_data: list[bytes]) -> None: ...
    def get_write_buffer_size(self) -> int: ...
    def pause_reading(self) -> None: ...
    def resume_reading(self) -> None: ...
    def abort(self) -> None: ...


class TlsChannel(asyncio.Protocol):
    """What both ends do."""

    def __init__(self, context: ssl.SSLContext, receiver: Receiver | None, traffic: Traffic) -> None:
        self.arrivals = 0
        self._receiver = receiver
        self._loop = asyncio.get_running_loop()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, context.protocol == ssl.PROTOCOL_TLS_SERVER)
        self._frames = FrameReader()
        self._pipe: Pipe | None = None
        self._open = False
        self._corked: list[bytes] | None = None
        """Ciphertext that waits for more, so that it leaves in fewer packets."""
        self._traffic = traffic
        self._greeted_at = self._handshake_s = 0.0
        self._bulk: BulkSender | None = None
        self._pieces: bytearray | None = None
        """What has come of a bulk frame."""

    def send(self, number: int, body: bytes) -> None:
        if not self._open:
            return
        if number & BULK:
            self._bulk = self._bulk or BulkSender(self._write, system.now, self._traffic, self._handshake_s)
            self._bulk.add(number, body)
        else:
            if number:
                self._traffic.small_at = system.now()
            self._write(number, body)

    def _write(self, number: int, body: bytes | memoryview) -> None:
        if not self._pipe:
            return
        head = _SLICE_BYTES - PREFIX.size
        self._tls.write(PREFIX.pack(len(body), number) + body[:head])
        sealed = [self._outgoing.read()]
        for at in range(head, len(body), _SLICE_BYTES):
            self._tls.write(memoryview(body)[at : at + _SLICE_BYTES])
            sealed.append(self._outgoing.read())
        if self._corked is None:
            self._pipe.writelines(sealed)
        else:
            self._corked += sealed

    def ping(self) -> None:
        self.send(0, b"")

    def close(self) -> None:
        receiver, self._receiver = self._receiver, None
        pipe, self._pipe, self._open = self._pipe, None, False
        self._bulk = self._pieces = None
        if pipe:
            pipe.abort()
        if receiver:
            self._loop.call_soon(receiver.on_close)

    def unsent_bytes(self) -> int:
        queued_bytes = self._bulk.queued_bytes if self._bulk else 0
        return queued_bytes + self._pipe.get_write_buffer_size() if self._pipe else 0

    def limit_frames(self, max_bytes: int) -> None:
        self._frames.max_bytes = max_bytes

    def pause_reading(self) -> None:
        if self._pipe:
            self._pipe.pause_reading()

    def resume_reading(self) -> None:
        if self._pipe:
            self._pipe.resume_reading()

    def data_received(self, data: bytes) -> None:
        self.arrivals += 1
        incoming = self._incoming
        try:
            for at in range(0, len(data), _SLICE_BYTES):
                incoming.write(memoryview(data)[at : at + _SLICE_BYTES])
                try:
                    if self._pipe and not self._open:
                        self._shake_hands(self._pipe)
                    while self._open and incoming.pending:
                        self._take_record()
                except ssl.SSLWantReadError:
                    pass
        except (ssl.SSLError, ConnectionError):
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close()

    def _shake_hands(self, pipe: Pipe) -> None:
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            if self._outgoing.pending:
                self._greeted_at = system.now()
                pipe.writelines([self._outgoing.read()])
            raise
        self._handshake_s = system.now() - self._greeted_at
        self._open, self._corked = True, [self._outgoing.read()]
        self._opened()
        corked, self._corked = self._corked, None
        if self._open and any(corked):
            pipe.writelines(corked)

    def _take_record(self) -> None:
        record = self._tls.read(_RECORD_BYTES)
        if not record:
            raise ConnectionAbortedError
        for number, body in self._frames.feed(record):
            if not self._receiver:
                return
            if number & BULK:
                self._take_piece(self._receiver, number, body)
            elif number or body:
                self._receiver.on_frame(number, body)
            else:
                self._pinged()

    def _take_piece(self, receiver: Receiver, number: int, piece: bytes) -> None:
        if number == PIECE and not piece:
            if not self._bulk:
                raise ConnectionAbortedError
            self._bulk.acknowledged()
            return
        if number == PIECE and len(piece) < LEAST_PIECE_BYTES:
            raise ConnectionAbortedError
        pieces, self._pieces = self._pieces or bytearray(), None
        if len(pieces) + len(piece) > self._frames.max_bytes:
            raise FrameTooLongError
        self._write(PIECE, b"")
        if number == PIECE:
            pieces += piece
            self._pieces = pieces
        else:
            receiver.on_frame(number, b"".join((pieces, piece)) if pieces else piece)

    def _opened(self) -> None:
        pass

    def _pinged(self) -> None:
        pass


class CallerChannel(TlsChannel):
    """The end that dialled. It sends nothing until the server has proved that it has `key`."""

    def __init__(self, key: bytes, caller: Caller, traffic: Traffic) -> None:
        super().__init__(_caller_context(), caller, traffic)
        self._key = key
        self._caller = caller
        self.abandon: Callable[[], object] | None = None
        """Stops the making of the pipe, until there is one."""
        self._round_trip_s = 0.0

    def dial(self, address: str) -> None:
        self.abandon = self._loop.create_task(self._connect(address)).cancel

    def start(self, pipe: Pipe) -> None:
        """Begin the handshake."""
        self.abandon = None
        if not self._receiver:
            pipe.abort()
            return
        self._pipe = pipe
        with contextlib.suppress(ssl.SSLWantReadError):
            self._shake_hands(pipe)

    def close(self) -> None:
        if self.abandon:
            self.abandon()
        super().close()

    async def _connect(self, address: str) -> None:
        try:
            transport, self._round_trip_s = await tcp.connect(address)
        except OSError:
            self.close()
            return
        if transport.is_closing():
            self.close()
            return
        tuning.tune(transport.get_extra_info("socket"), tuning.CALLER_IDLE_S)
        transport.set_protocol(self)
        self.start(transport)

    def _opened(self) -> None:
        if self._tls.getpeercert(binary_form=True) != certificate(self._key):
            raise ConnectionRefusedError
        self._caller.on_open(self._round_trip_s or self._handshake_s)


class _Unfinished:
    """The large frames that a server has begun to receive. When they take too much, the oldest is cut off."""

    def __init__(self) -> None:
        self._lengths: dict[TlsChannel, int] = {}
        self._total = 0

    def note(self, channel: TlsChannel, length: int) -> None:
        self._total -= self._lengths.pop(channel, 0)
        if length > _RECORD_BYTES:
            self._lengths[channel] = length
            self._total += length
            while self._total > MAX_UNFINISHED_BYTES:
                next(iter(self._lengths)).close()


class ServerChannel(TlsChannel):
    """The end that accepted."""

    def __init__(self, context: ssl.SSLContext, accept: Accept, unfinished: _Unfinished) -> None:
        super().__init__(context, None, Traffic())
        self._accept = accept
        self._unfinished = unfinished
        self._awaited_bytes = 0
        self._unanswered_since: float | None = None

    def _write(self, number: int, body: bytes | memoryview) -> None:
        self._unanswered_since = None
        super()._write(number, body)

    def close(self) -> None:
        self._unfinished.note(self, 0)
        super().close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        pipe = cast(asyncio.Transport, transport)
        pipe.set_write_buffer_limits(_UNSENT_HIGH_BYTES, _UNSENT_HIGH_BYTES)
        self.start(pipe)

    def start(self, pipe: Pipe) -> None:
        self._pipe = pipe
        self._receiver = self._accept(self)

    def unwrap(self) -> Receiver | None:
        if isinstance(self._pipe, Tunnel):
            return None
        inner = ServerChannel(self._tls.context, self._accept, self._unfinished)
        tunnel = Tunnel(inner)
        tunnel.outer = self
        inner.start(tunnel)
        return tunnel

    def data_received(self, data: bytes) -> None:
        if self._unanswered_since is None:
            self._unanswered_since = self._loop.time() if self._open else None
        elif self._loop.time() > self._unanswered_since + PULSE_S:
            self.ping()
        super().data_received(data)
        awaited_bytes = self._frames.awaited_bytes + len(self._pieces or b"")
        if awaited_bytes != self._awaited_bytes and self._open:
            self._awaited_bytes = awaited_bytes
            self._unfinished.note(self, self._awaited_bytes)

    def pause_writing(self) -> None:
        """A caller that does not read its replies gets no more requests served."""
        self.pause_reading()

    def resume_writing(self) -> None:
        self.resume_reading()

    def _pinged(self) -> None:
        if not self.unsent_bytes():
            self.ping()


def dial(server: ServerEntry, caller: Caller, traffic: Traffic) -> Channel:
    channel = CallerChannel(server.key, caller, traffic)
    channel.dial(server.address)
    return channel


class _ThroughRelay(Tunnel):
    def __init__(self, inner: CallerChannel, greeting: bytes) -> None:
        super().__init__(inner)
        self._start, self._greeting = inner.start, greeting

    def on_open(self, round_trip_s: float) -> None:
        self.outer.send(0, self._greeting)
        self._start(self)


def dial_through(relay: ServerEntry, identity: Identity, key: bytes, caller: Caller, traffic: Traffic) -> Channel:
    channel = CallerChannel(key, caller, traffic)
    tunnel = _ThroughRelay(channel, encode(Onward(hello(identity, relay.key), key)))
    tunnel.outer = dial(relay, tunnel, Traffic())
    channel.abandon = tunnel.abort
    return channel


async def listen(address: str, identity: Identity, accept: Accept) -> asyncio.Server:
    context, unfinished = _context(ssl.PROTOCOL_TLS_SERVER), _Unfinished()
    context.num_tickets = 0
    with _as_path(pem(identity.signer)) as certificate_path, _as_path(pem(identity.signer)) as key_path:
        context.load_cert_chain(certificate_path, key_path)
    return await asyncio.get_running_loop().create_server(
        lambda: ServerChannel(context, accept, unfinished), sock=await tcp.listen(address), backlog=tcp.BACKLOG
    )


@contextlib.contextmanager
def _as_path(data: bytes) -> Iterator[str]:
    """Python gives OpenSSL a key only by a file's name. A pipe has one, and keeps the key off the disk."""
    reading, writing = os.pipe()
    with open(reading, "rb"):
        with open(writing, "wb") as pipe:
            pipe.write(data)
        yield f"/dev/fd/{reading}"


def _context(protocol: ssl._SSLMethod) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_ecdh_curve("X25519")
    return context


@functools.cache
def _caller_context() -> ssl.SSLContext:
    """No authority is asked: the caller compares the certificate with the roster's key."""
    context = _context(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context
