"""A caller's two ways to one server: a socket for datagrams, and a TCP stream that is dialled when it is needed."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Protocol

from tenfold.net.channel import Acquaintance
from tenfold.net.names import Endpoint
from tenfold.net.tcp import Stream, ignore
from tenfold.net.uplink import Carrier, Owner, Path, Uplink

STREAM_S = 2.0
"""How long a stream may at first owe an echo before it is replaced. A router may have forgotten it."""


class Socket(Carrier, Protocol):
    refused: bool
    """The system has said that a datagram did not get there."""


class Ways(Protocol):
    """How to reach one server. Each may raise OSError."""

    def datagrams(
        self, endpoint: Endpoint, on_packet: Callable[[bytes], None], on_error: Callable[[], None]
    ) -> Socket: ...

    def endpoint(self) -> Endpoint | Awaitable[Endpoint] | None:
        """Where datagrams go. It is awaited only for a name, and is None if there is only a stream."""

    async def stream(self) -> Stream: ...


class Session(Owner, Protocol):
    def greet(self, path: Path) -> None:
        """The path has a new carrier. Send what must come first on it."""

    def on_packet(self, path: Path, data: bytes | memoryview) -> None: ...

    def leave(self, path: Path) -> None:
        """What is on this path must go on by the stream."""

    def on_unreachable(self, *, only_stream: bool) -> None:
        """With `only_stream`, datagrams have been heard since the stream was dialled."""


class Carriers:
    def __init__(self, session: Session, ways: Ways, known: Acquaintance, uplink: Uplink) -> None:
        self.datagrams, self.stream = Path(session), Path(session)
        self.stream_answers = False
        self.doubts_datagrams = False
        """Some have gone unanswered, and none has come since."""
        self._session, self._ways, self._known, self._uplink = session, ways, known, uplink
        self._socket: Socket | None = None
        self._endpoint: Endpoint | None = None
        self._heard_at = self._dialled_at = -math.inf
        self._wanted_since = math.inf
        """Since when a stream has been wanted, while none has answered."""
        self._stream_s = STREAM_S
        self._dialling: asyncio.Task[None] | None = None
        self._resolving: asyncio.Future[Endpoint] | None = None
        self._closed = False

    @property
    def has_datagrams(self) -> bool:
        return not self._known.needs_stream and bool(self.datagrams.carrier or self._resolving)

    @property
    def has_stream(self) -> bool:
        return bool(self.stream.carrier or self._dialling)

    @property
    def is_refused(self) -> bool:
        return self.doubts_datagrams or bool(self._socket and self._socket.refused)

    def start(self) -> None:
        endpoint = self._ways.endpoint()
        if isinstance(endpoint, Endpoint):
            self._aim(endpoint)
        elif endpoint:
            self._resolving = asyncio.ensure_future(endpoint)
            self._resolving.add_done_callback(self._on_resolved)
        if not self.has_datagrams:
            self.dial()

    def dial(self) -> None:
        if not (self.has_stream or self._closed):
            self._dialled_at = self._uplink.now()
            self._wanted_since = min(self._wanted_since, self._dialled_at)
            self._dialling = asyncio.create_task(self._open_stream())

    def doubt_datagrams(self) -> None:
        """The first time, try a new socket. The old one may belong to a network that this machine has left."""
        if not self.doubts_datagrams and self._socket and self._endpoint and self._heard_at > -math.inf:
            self._socket.close()
            self._aim(self._endpoint)
        self.doubts_datagrams = True

    def heard(self, path: Path, cookie: int, now: float) -> None:
        """If the stream answers while datagrams do not, the network blocks them."""
        self._heard_at, known = now, self._known
        if path is self.datagrams:
            known.cookie, known.endpoint = cookie, self._endpoint
            known.needs_stream = self.doubts_datagrams = False
        else:
            self.stream_answers, self._stream_s, self._wanted_since = True, STREAM_S, math.inf
            if self.doubts_datagrams and not known.needs_stream:
                known.needs_stream = True
                self._session.leave(self.datagrams)

    def stream_owed_since(self) -> float:
        return self._uplink.owed_since(self.stream) if self.stream_answers else self._wanted_since

    def replace_dead_stream(self, now: float) -> None:
        if self.stream.carrier and now > self._uplink.owed_since(self.stream) + self._stream_s:
            self._stream_s *= 2
            self._drop_stream()

    def close(self) -> None:
        self._closed = True
        self._close_path(self.datagrams)
        self._close_path(self.stream)
        for task in self._dialling, self._resolving:
            if task:
                task.cancel()

    def _on_resolved(self, resolving: asyncio.Future[Endpoint]) -> None:
        self._resolving = None
        if resolving.cancelled() or resolving.exception():
            self._session.on_unreachable(only_stream=False)
        elif not self._closed:
            self._aim(resolving.result())

    def _aim(self, endpoint: Endpoint) -> None:
        path, self._endpoint = self.datagrams, endpoint
        try:
            self._socket = self._ways.datagrams(endpoint, partial(self._session.on_packet, path), self._on_error)
        except OSError:
            self._on_error()
        else:
            self._open(path, self._socket)

    def _on_error(self) -> None:
        """The server's port is closed, or this machine has left its network. Either way an old stream is dead too."""
        if self.stream_answers and not self.doubts_datagrams:
            self._drop_stream()
        self._close_path(self.datagrams)
        self.doubts_datagrams = True
        self._session.leave(self.datagrams)
        if self._heard_at == -math.inf:
            self.dial()

    async def _open_stream(self) -> None:
        try:
            stream = await self._ways.stream()
        except OSError:
            self._dialling, self._wanted_since = None, math.inf
            self._session.on_unreachable(only_stream=self._heard_at >= self._dialled_at)
            return
        self._dialling = None
        stream.on_packet, stream.on_end = partial(self._session.on_packet, self.stream), self._on_stream_end
        self._open(self.stream, stream)
        # Datagrams may work with a new socket, or at the address that has just worked.
        peer, is_lost = stream.peer, not self.datagrams.carrier
        if peer and self._endpoint and self.doubts_datagrams and (is_lost or peer != self._endpoint):
            self._session.leave(self.datagrams)
            self._close_path(self.datagrams)
            self._aim(peer)

    def _open(self, path: Path, carrier: Carrier) -> None:
        path.carrier = carrier
        self._session.greet(path)
        self._uplink.open(path)

    def _on_stream_end(self) -> None:
        if self.stream_answers:
            self._drop_stream()
        else:
            self._session.on_unreachable(only_stream=False)

    def _drop_stream(self) -> None:
        self._close_path(old := self.stream)
        self.stream, self.stream_answers = Path(self._session), False
        self._session.leave(old)

    def _close_path(self, path: Path) -> None:
        self._uplink.forget(path)
        carrier, path.carrier = path.carrier, None
        if isinstance(carrier, Stream):
            carrier.on_packet = carrier.on_end = ignore
        if carrier:
            carrier.close()
