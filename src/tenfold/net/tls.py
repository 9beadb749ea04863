"""Frames over TLS 1.3. A frame is its body's length and a request number, each four bytes, and then the body."""

import asyncio
import contextlib
import functools
import socket
import time
from collections.abc import Callable

from tenfold.net import _tls, congestion
from tenfold.net.certificate import certificate
from tenfold.net.channel import Caller, Channel, Receiver
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire.messages import MAX_FRAME_BYTES

MAX_UNFINISHED_BYTES = 256 << 20
_SMALL_BYTES = 16384
_UNSENT_HIGH_BYTES = 1 << 20
_BACKLOG = 1024
_ACCEPTS_PER_TURN = 32
_ACCEPT_PAUSE_S = 0.1

_client_context = functools.cache(_tls.context)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


class _Unfinished:
    """The large frames that a server has begun to receive. When they take too much, the oldest is cut off."""

    def __init__(self) -> None:
        self._lengths: dict[TlsChannel, int] = {}
        self._total = 0

    def begin(self, channel: "TlsChannel", length: int) -> None:
        self._lengths[channel] = length
        self._total += length
        while self._total > MAX_UNFINISHED_BYTES:
            next(iter(self._lengths)).close()

    def end(self, channel: "TlsChannel") -> None:
        self._total -= self._lengths.pop(channel, 0)


class TlsChannel:
    """Only a server's channels have `unfinished`."""

    def __init__(self, receiver: Receiver | None, unfinished: _Unfinished | None = None) -> None:
        self.receiver = receiver
        self.connecting: asyncio.Task[None] | None = None
        self.usual_congestion = b""
        """The congestion control to go back to for bulk, while another is in use."""
        self.paced = False
        self.on_open: Callable[[], None] | None = None
        self._unfinished = unfinished
        self._loop = asyncio.get_running_loop()
        self._socket: socket.socket | None = None
        self._stream: _tls.Stream | None = None
        self._held: list[tuple[int, bytes]] = []
        self._max_bytes = MAX_FRAME_BYTES
        self._awaited_bytes = 0
        self._reading = self._writing = False

    def start(self, connected: socket.socket, context: object, server_certificate: bytes = b"") -> None:
        self._socket = connected
        try:
            connected.setblocking(False)
            connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        except OSError:
            self.close()
            return
        self._stream = _tls.Stream(context, connected.fileno(), server_certificate)
        self._stream.max_bytes = self._max_bytes
        self._watch(reading=True, writing=False)
        self._receive()

    def send(self, number: int, body: bytes) -> None:
        stream = self._stream
        if stream and stream.ready:
            if len(body) > congestion.BULK_BYTES and self.usual_congestion and self._socket:
                self.paced = congestion.restore(self._socket, self.usual_congestion)
                self.usual_congestion = b""
            try:
                if stream.send(number, body) or self._writing:
                    self._pace(stream)
            except ConnectionError:
                self.close()
        elif self.receiver:
            self._held.append((number, body))

    def close(self) -> None:
        receiver, self.receiver = self.receiver, None
        if not receiver:
            return
        if self._stream:
            self._watch(reading=False, writing=False)
            self._stream.socket = -1
        if self._socket:
            self._socket.close()
        if self.connecting:
            self.connecting.cancel()
        if self._unfinished:
            self._unfinished.end(self)
        self._stream, self._held = None, []
        self._loop.call_soon(receiver.on_close)

    def unsent_bytes(self) -> int:
        if self._held:
            return sum(len(body) for _, body in self._held)
        return self._stream.unsent_bytes if self._stream else 0

    def limit_frames(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        if self._stream:
            self._stream.max_bytes = max_bytes

    def _receive(self) -> None:
        stream, receiver = self._stream, self.receiver
        if not (stream and receiver):
            return
        try:
            stream.receive(receiver.on_frame)
        except BaseException as error:
            self.close()
            if isinstance(error, ConnectionError):
                return
            raise
        if self.on_open and stream.ready:
            on_open, self.on_open = self.on_open, None
            on_open()
        if self._held and stream.ready:
            held, self._held = self._held, []
            for frame in held:
                self.send(*frame)
        if self._unfinished and stream.awaited_bytes != self._awaited_bytes and self._stream:
            self._awaited_bytes = stream.awaited_bytes
            self._unfinished.end(self)
            if self._awaited_bytes > _SMALL_BYTES:
                self._unfinished.begin(self, self._awaited_bytes)

    def _flush(self) -> None:
        if stream := self._stream:
            try:
                stream.flush()
                self._pace(stream)
            except ConnectionError:
                self.close()

    def _pace(self, stream: _tls.Stream) -> None:
        # A client that does not read its replies gets no more requests served. A client always reads.
        reading = not self._unfinished or stream.unsent_bytes <= _UNSENT_HIGH_BYTES
        self._watch(reading=reading, writing=stream.unsent_bytes > 0)

    def _watch(self, *, reading: bool, writing: bool) -> None:
        loop, descriptor = self._loop, self._stream.socket if self._stream else -1
        if reading != self._reading:
            loop.add_reader(descriptor, self._receive) if reading else loop.remove_reader(descriptor)
        if writing != self._writing:
            loop.add_writer(descriptor, self._flush) if writing else loop.remove_writer(descriptor)
        self._reading, self._writing = reading, writing


async def _resolve(address: str) -> list[tuple[socket.AddressFamily, tuple[object, ...]]]:
    """A numeric address needs no thread."""
    host, port = split_address(address)
    try:
        found = socket.getaddrinfo(host.encode(), port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        found = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return [(family, where) for family, _, _, _, where in found]


async def _reach(attempt: socket.socket, where: tuple[object, ...]) -> None:
    """uvloop's `sock_connect` would resolve the address again, on a pool of threads."""
    loop = asyncio.get_running_loop()
    with contextlib.suppress(BlockingIOError):
        attempt.connect(where)
    settled = asyncio.Event()
    loop.add_writer(attempt.fileno(), settled.set)
    try:
        await settled.wait()
    finally:
        loop.remove_writer(attempt.fileno())
    if error := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        raise OSError(error, "cannot connect")


async def _connect(channel: TlsChannel, server: ServerEntry, caller: Caller) -> None:
    for family, where in await _resolve(server.address):
        with contextlib.suppress(OSError), contextlib.ExitStack() as undo:
            attempt = undo.enter_context(socket.socket(family))
            attempt.setblocking(False)
            channel.usual_congestion = congestion.stop_pacing(attempt)
            began_at = time.perf_counter()
            await _reach(attempt, where)
            channel.on_open = functools.partial(caller.on_open, time.perf_counter() - began_at)
            undo.pop_all()
            channel.connecting = None
            channel.start(attempt, _client_context(), certificate(server.key))
            return
    channel.close()


def dial(server: ServerEntry, receiver: Caller) -> Channel:
    def ended(task: asyncio.Task[None]) -> None:
        if task.cancelled() or task.exception():
            channel.close()

    channel = TlsChannel(receiver)
    channel.connecting = asyncio.create_task(_connect(channel, server, receiver))
    channel.connecting.add_done_callback(ended)
    return channel


class Acceptor:
    def __init__(self, listening: socket.socket, identity: Identity, accept: Callable[[Channel], Receiver]) -> None:
        self._socket = listening
        self._context = _tls.context(certificate(identity.signer.key), identity.signer.seed)
        self._accept = accept
        self._unfinished = _Unfinished()
        self._loop = asyncio.get_running_loop()
        listening.setblocking(False)
        self._resume()

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()

    def _resume(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._take)

    def _take(self) -> None:
        for _ in range(_ACCEPTS_PER_TURN):
            try:
                connected, _ = self._socket.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError:  # Out of descriptors or memory. Callers wait in the backlog.
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(_ACCEPT_PAUSE_S, self._resume)
                return
            channel = TlsChannel(None, self._unfinished)
            channel.receiver = self._accept(channel)
            channel.start(connected, self._context)


async def listen(address: str, identity: Identity, accept: Callable[[Channel], Receiver]) -> Acceptor:
    family, where = min(await _resolve(address))
    both = family == socket.AF_INET6 and socket.has_dualstack_ipv6()
    return Acceptor(socket.create_server(where, family=family, backlog=_BACKLOG, dualstack_ipv6=both), identity, accept)
