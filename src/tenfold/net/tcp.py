"""Packets over TCP, each after its length in four bytes. This carries what is too large for datagrams."""

import asyncio
import contextlib
import itertools
import math
import socket
import struct
from collections.abc import Callable, Coroutine, Sequence
from functools import partial
from typing import Any, cast

from tenfold.base import system
from tenfold.net.meter import meter
from tenfold.net.names import Endpoint, resolve

ATTEMPT_GAP_S = 0.25
CONNECT_S = 3.0
BACKLOG = 1024
PUNCHING_PORTS = range(49152, 65536)
"""No service listens on these."""

MAX_PACKET_BYTES = 512 << 10
_PREFIX_BYTES = 4
_LEAST_WRITE_BYTES = 1024
"""Shorter pieces are joined, since each would wait in the transport at several times its size."""
_SHORT_SEGMENT_BYTES = 1200
_SHORT_FOR_S = 600.0
_LAST_DATA_MS = struct.Struct("52xI")
"""Linux's `tcp_info`, as far as `tcpi_last_data_recv`."""
_TICK_MS = 10
"""The kernel's clock for that may be so coarse."""


class _Segments:
    short_until = -math.inf


def shorten_segments() -> None:
    """For a while, new streams use segments that fit any line, both ways. That costs 1% of a line's rate.

    PPPoE or a tunnel may drop full-sized packets and say nothing, so that a stream opens and then stalls.
    """
    _Segments.short_until = system.now() + _SHORT_FOR_S


def ignore(*_: object) -> None:
    pass


class Stream(asyncio.Protocol):
    reliable = True

    def __init__(self, most_unsent_bytes: int = 16 << 20) -> None:
        self._most_unsent_bytes = most_unsent_bytes
        self.on_packet: Callable[[memoryview], None] = ignore
        self.on_end: Callable[[], None] = ignore
        """Called once, also after `close`, and never from inside it."""
        self.on_begun: Callable[[int], None] = ignore
        """Hears how many bytes are held of a packet that is still arriving."""
        self.max_bytes = MAX_PACKET_BYTES
        self.is_relayed = False
        self._transport: asyncio.Transport | None = None
        self._begun = bytearray()
        self._arrived_by: float | None = None
        self._corked: list[bytes] = []

    @property
    def closed(self) -> bool:
        return self._transport is None

    @property
    def peer(self) -> Endpoint | None:
        address = self._transport and self._transport.get_extra_info("peername")
        return Endpoint(socket.AF_INET if len(address) == 2 else socket.AF_INET6, address) if address else None

    @property
    def is_looped(self) -> bool:
        """A socket that dials its own address and port is connected to itself."""
        ask = self._transport and self._transport.get_extra_info
        return bool(ask and ask("peername") == ask("sockname"))

    def arrived_by(self, now: float) -> float:
        """When, at the latest, what has just been read reached the kernel. It asks once a read. Only for Linux."""
        if self._arrived_by is None:
            self._arrived_by = now
            if made := self._transport and self._transport.get_extra_info("socket"):
                info = made.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_MS.size)
                self._arrived_by -= max(0, int(_LAST_DATA_MS.unpack(info)[0]) - _TICK_MS) / 1000
        return self._arrived_by

    def send(self, data: bytes) -> None:
        """All that is sent in one turn of the loop leaves in one write."""
        if self._transport:
            if not self._corked:
                asyncio.get_running_loop().call_soon(self._flush)
                meter.stream_pieces += 1
            meter.stream_bytes += _PREFIX_BYTES + len(data)
            self._corked += len(data).to_bytes(_PREFIX_BYTES), data

    def unsent_bytes(self) -> int:
        return self._transport.get_write_buffer_size() + sum(map(len, self._corked)) if self._transport else 0

    def close(self) -> None:
        self._flush()
        transport, self._transport = self._transport, None
        if transport:
            transport.abort()

    def pause_reading(self) -> None:
        if self._transport:
            self._transport.pause_reading()

    def resume_reading(self) -> None:
        if self._transport:
            self._transport.resume_reading()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(self._most_unsent_bytes, self._most_unsent_bytes)

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport, self._begun = None, bytearray()
        self.on_end()

    def pause_writing(self) -> None:
        """A peer that reads nothing would otherwise pile up the echoes that it asks for."""
        self.pause_reading()

    def resume_writing(self) -> None:
        self.resume_reading()

    def data_received(self, data: bytes) -> None:
        meter.stream_bytes += len(data)
        meter.stream_pieces += 1
        self._arrived_by = None
        whole: bytes | bytearray = data
        if was_begun := bool(self._begun):
            self._begun += data
            whole = self._begun
        view, at = memoryview(whole), 0
        while self._transport and len(view) >= at + _PREFIX_BYTES:
            length = int.from_bytes(view[at : at + _PREFIX_BYTES])
            stop = at + _PREFIX_BYTES + length
            if length > self.max_bytes:
                self.close()
            elif stop > len(view):
                break
            else:
                self.on_packet(view[at + _PREFIX_BYTES : stop])
                at = stop
        if at or not was_begun:
            self._begun = bytearray(view[at:])
        view.release()
        if self._transport and (was_begun or self._begun):
            self.on_begun(len(self._begun))

    def _flush(self) -> None:
        corked, self._corked = self._corked, []
        if corked and self._transport and not self._transport.is_closing():
            are_short = len(corked) * _LEAST_WRITE_BYTES > sum(map(len, corked))
            self._transport.writelines([b"".join(corked)] if are_short else corked)


Dial = Callable[[], Coroutine[Any, Any, Stream]]


async def connect(address: str, wait_s: float = CONNECT_S) -> Stream:
    """Raises OSError.

    The attempts overlap, as in Happy Eyeballs (RFC 8305). A lone address that stays silent is tried twice, because TCP
    waits a whole second before it repeats a lost SYN.
    """
    ways = [partial(dial, endpoint, 0, wait_s) for endpoint in _alternate_families(await resolve(address))]
    return await first_of(ways, ATTEMPT_GAP_S, ways if len(ways) == 1 else ())


async def first_of(ways: Sequence[Dial], gap_s: float, if_silent: Sequence[Dial] = ()) -> Stream:
    """Each begins when the one before has failed, or has taken `gap_s`. Raises the last failure."""
    untried = list(ways)
    attempts: set[asyncio.Task[Stream]] = set()
    try:
        while True:
            if untried:
                attempts.add(asyncio.create_task(untried.pop(0)()))
            wait_s = gap_s if untried or if_silent else None
            ended, _ = await asyncio.wait(attempts, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
            if not ended:
                untried, if_silent = [*untried, *if_silent], ()
            for attempt in ended:
                attempts.remove(attempt)
                if not attempt.exception() or not (attempts or untried):
                    return attempt.result()
    finally:
        for attempt in attempts:
            attempt.cancel()
            attempt.add_done_callback(_discard)


async def dial(endpoint: Endpoint, own_port: int = 0, wait_s: float = CONNECT_S) -> Stream:
    """Raises OSError."""
    loop = asyncio.get_running_loop()
    with contextlib.ExitStack() as undo:
        made = undo.enter_context(socket.socket(endpoint.family, socket.SOCK_STREAM, socket.IPPROTO_TCP))
        made.setblocking(False)
        if own_port:
            made.bind(("", own_port))
        if system.now() < _Segments.short_until:
            with contextlib.suppress(OSError, AttributeError):  # Windows has no such option.
                made.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, _SHORT_SEGMENT_BYTES)
        async with asyncio.timeout(wait_s):
            await loop.sock_connect(made, endpoint.address)
        undo.pop_all()
    transport, stream = await loop.create_connection(Stream, sock=made)
    if transport.is_closing():
        raise ConnectionResetError
    return stream


async def punch(peer: Endpoint, port: int) -> Stream:
    """Dial a port of the peer's host from the same port, while the peer does likewise. Raises OSError.

    Each router takes the other's SYN for the answer to its own, and TCP makes one connection of the two.
    """
    stream = await dial(Endpoint(peer.family, (peer.address[0], port, *peer.address[2:])), port)
    if stream.is_looped:
        stream.close()
        raise ConnectionRefusedError
    return stream


async def listen(address: str) -> socket.socket:
    """`[::]` stands for every address of the machine, IPv4's included, whether or not it has IPv6."""
    family, where = min(await resolve(address))
    both = family == socket.AF_INET6 and socket.has_dualstack_ipv6()
    if where[0] == "::" and not both:
        family, where = socket.AF_INET, ("0.0.0.0", where[1])
    return socket.create_server(where, family=family, backlog=BACKLOG, dualstack_ipv6=both)


def _alternate_families(endpoints: list[Endpoint]) -> list[Endpoint]:
    preferred = [endpoint for endpoint in endpoints if endpoint.family == endpoints[0].family]
    others = [endpoint for endpoint in endpoints if endpoint.family != endpoints[0].family]
    return [endpoint for pair in itertools.zip_longest(preferred, others) for endpoint in pair if endpoint]


def _discard(attempt: asyncio.Task[Stream]) -> None:
    if not attempt.cancelled() and not attempt.exception():
        attempt.result().close()
