"""A caller's two ways to one server: datagrams, and a TCP stream that is dialled when it is needed."""

import asyncio
import math
from collections.abc import Awaitable
from typing import Protocol

from tenfold.net.calls import Calls, Need
from tenfold.net.names import Endpoint
from tenfold.net.tcp import Stream, ignore, shorten_segments
from tenfold.net.udp import Send
from tenfold.net.uplink import Carrier, Owner, Path

STREAM_S = 2.0
"""How long a stream may at first owe an echo before it is replaced. A router may have forgotten it."""
_POLL_S = 0.01


class Ways(Protocol):
    """How to reach one server. Each may raise OSError."""

    def endpoint(self) -> Endpoint | Awaitable[Endpoint] | None:
        """Where datagrams go. It is awaited only for a name, and is None if there is only a stream."""

    async def stream(self) -> Stream: ...


class Session(Owner, Protocol):
    heard_at: float

    def greet(self, path: Path) -> None:
        """The path has a new carrier. Send what must come first on it."""

    def on_stream_packet(self, data: memoryview) -> None: ...

    def on_refused(self) -> None: ...

    def need(self, path: Path) -> Need: ...

    def datagrams_due_at(self) -> float:
        """Until when an answer to the datagrams that have been sent may simply be on its way."""

    def leave(self, path: Path) -> None:
        """What is on this path must go on by the stream."""

    def on_unreachable(self, *, only_stream: bool) -> None:
        """With `only_stream`, datagrams have been heard since the stream was dialled."""


class Datagrams:
    reliable = False

    def __init__(self, send: Send) -> None:
        self.send = send

    def unsent_bytes(self) -> int:
        return 0

    def close(self) -> None:
        pass


class Carriers:
    def __init__(self, session: Session, ways: Ways, calls: Calls) -> None:
        self.datagrams, self.stream = Path(session), Path(session)
        self.stream_answers = False
        self.stream_heard_at = -math.inf
        self.endpoint: Endpoint | None = None
        self._session, self._ways, self._calls, self._uplink = session, ways, calls, calls.uplink
        self._wanted_since = math.inf
        """Since when a stream has been wanted, while none has answered."""
        self._stream_s = STREAM_S
        self._dialling: asyncio.Task[None] | None = None
        self._resolving: asyncio.Future[Endpoint] | None = None
        self._closed = self._is_connecting = False

    @property
    def has_datagrams(self) -> bool:
        return bool(self.datagrams.carrier or self._resolving)

    @property
    def has_stream(self) -> bool:
        return bool(self.stream.carrier or self._dialling)

    def start(self) -> None:
        endpoint = self._ways.endpoint()
        if isinstance(endpoint, Endpoint):
            self._aim(endpoint)
        elif endpoint:
            self._resolving = asyncio.ensure_future(endpoint)
            self._resolving.add_done_callback(self._on_resolved)

    def dial(self) -> None:
        if not (self.has_stream or self._closed):
            self._dialling = asyncio.create_task(self._open_stream())

    def note_stream_answer(self) -> None:
        self.stream_answers, self._stream_s, self._wanted_since = True, STREAM_S, math.inf

    def stream_owed_since(self) -> float:
        return self._uplink.owed_since(self.stream) if self.stream_answers else self._wanted_since

    def replace_dead_stream(self, now: float) -> None:
        """An echo may wait behind a long reply, so any packet shows that the stream lives."""
        owed_since = max(self._uplink.owed_since(self.stream), self.stream_heard_at)
        if self.stream.carrier and now > owed_since + self._stream_s + 2 * self._calls.lag.trip_s:
            self._stream_s *= 2
            shorten_segments()
            self.drop_stream()

    def need(self) -> tuple[Need, float]:
        return Need.URGENT if self._is_connecting else self._session.need(self.stream), self._session.heard_at

    def drop_stream(self) -> None:
        self._close_path(old := self.stream)
        self._calls.free_stream(self)
        self.stream, self.stream_answers = Path(self._session), False
        self._session.leave(old)

    def drop_datagrams(self) -> None:
        self._close_path(self.datagrams)
        self._session.leave(self.datagrams)

    def close(self) -> None:
        self._closed = True
        self._close_path(self.datagrams)
        self._close_path(self.stream)
        self._calls.free_stream(self)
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
        self.endpoint = endpoint
        try:
            send = self._calls.socket(endpoint.family).sender(endpoint.address)
        except OSError:  # This machine may lack IPv6.
            self._session.on_refused()
        else:
            self._open(self.datagrams, Datagrams(send))

    async def _open_stream(self) -> None:
        await self._calls.take_stream(self)
        dialled_at, self._is_connecting = self._uplink.now(), True
        self._wanted_since = min(self._wanted_since, dialled_at)
        try:
            stream = await self._ways.stream()
        except OSError:
            self._calls.free_stream(self)
            self._is_connecting = False
            # A firewall refuses a stream sooner than any server could answer.
            while self._session.heard_at < dialled_at and self._uplink.now() < self._session.datagrams_due_at():
                await asyncio.sleep(_POLL_S)
            self._dialling, self._wanted_since = None, math.inf
            self._session.on_unreachable(only_stream=self._session.heard_at >= dialled_at)
            return
        self._dialling, self._is_connecting = None, False
        stream.on_packet, stream.on_end = self._session.on_stream_packet, self._on_stream_end
        stream.on_begun = self._on_stream_bytes
        self._open(self.stream, stream)
        # Datagrams may work again, or at the address of the name that has just worked.
        is_elsewhere = stream.peer != self.endpoint and self._session.heard_at == -math.inf
        if stream.peer and self.endpoint and (is_elsewhere or not self.datagrams.carrier):
            self.drop_datagrams()
            self._aim(stream.peer)

    def _open(self, path: Path, carrier: Carrier) -> None:
        path.carrier = carrier
        self._session.greet(path)
        self._uplink.open(path)

    def _on_stream_bytes(self, held_bytes: int) -> None:
        """On a thin line, one packet may take longer than the stream is given."""
        if self.stream_answers:
            self.stream_heard_at = self._uplink.now()

    def _on_stream_end(self) -> None:
        if self.stream_answers:
            self.drop_stream()
        else:
            self._session.on_unreachable(only_stream=False)

    def _close_path(self, path: Path) -> None:
        self._uplink.forget(path)
        carrier, path.carrier = path.carrier, None
        if isinstance(carrier, Stream):
            carrier.on_packet = carrier.on_begun = carrier.on_end = ignore
            carrier.close()
