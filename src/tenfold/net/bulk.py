"""Sending large frames so that small ones need not wait behind them.

An upload has a part of 377 KB on its way to each of ten servers, which fills a 20 Mbit/s uplink for 1.5 s. Whatever is
handed to TCP leaves in order, so a listing would wait that long for each of its round trips. Instead a bulk frame
leaves in pieces, which the other end acknowledges, and TCP gets only a window of them. Other frames go at once.

The window is what the connection has lately delivered in one round trip plus a chosen delay. So that delay is about how
long pieces queue, wherever they do: in the kernel or in the home router.
"""

import math
from collections import deque
from collections.abc import Callable

BULK = 1 << 31
"""Set in the number of a request that others may overtake, and so in that of its reply."""
PIECE = (1 << 32) - 1
"""The number of every piece but a frame's last, which has the frame's own. An empty one is an acknowledgement."""
LEAST_PIECE_BYTES = 1024
"""Except for a frame's last. Each piece is acknowledged, and a peer that does not read must not pile those up."""

BUSY_DELAY_S = 0.01
QUIET_DELAY_S = 0.25
"""With no small frames to make way for, a longer queue rides out losses and stalls."""
BUSY_S = 1.0
"""How long a small frame counts, if it was sent beside the bulk and not just before it."""
_REST_S = 1.0
"""After this long with nothing to send, a new transfer begins."""
_FIRST_WINDOW_BYTES = 16 << 10
_LEAST_BYTES_S = 50_000
_RATE_S = 0.5
"""The highest rate is remembered for once or twice this long."""
_PIECES = 3
"""To a window, so that it never runs empty."""


class Traffic:
    """When a small frame was last sent. A device's connections share one, as they share its uplink."""

    small_at = -math.inf


class BulkSender:
    def __init__(
        self, send: Callable[[int, memoryview], None], now: Callable[[], float], traffic: Traffic, round_trip_s: float
    ) -> None:
        """`round_trip_s` is the handshake's, from before any pieces queued."""
        self.queued_bytes = 0
        self._send = send
        self._now = now
        self._traffic = traffic
        self._frames: deque[tuple[int, memoryview]] = deque()
        self._flight: deque[tuple[int, float, int]] = deque()
        """Each unacknowledged piece's length, when it was sent, and `_delivered_bytes` then."""
        self._flying_bytes = self._delivered_bytes = 0
        self._least_s = round_trip_s
        self._rates = (0.0, 0.0)
        self._rates_since = self._began_at = self._acknowledged_at = -math.inf
        self._starting_bytes = 0
        """As in TCP's slow start, a least window that doubles with each round trip. 0 once a queue has formed."""

    def add(self, number: int, body: bytes) -> None:
        if not self._flight and self._now() > self._acknowledged_at + _REST_S:
            self._began_at, self._starting_bytes = self._now(), _FIRST_WINDOW_BYTES
        self._frames.append((number, memoryview(body)))
        self.queued_bytes += len(body)
        self._fill()

    def acknowledged(self) -> None:
        if not self._flight:
            raise ConnectionAbortedError("no piece was on its way")
        length, sent_at, delivered_before = self._flight.popleft()
        now = self._acknowledged_at = self._now()
        took_s = max(now - sent_at, 1e-4)
        self._flying_bytes -= length
        self._delivered_bytes += length
        self._least_s = min(self._least_s, took_s)
        starting = self._starting_bytes and took_s < 2 * self._least_s + BUSY_DELAY_S
        self._starting_bytes = self._starting_bytes + length if starting else 0
        if now > self._rates_since + _RATE_S:
            self._rates, self._rates_since = (self._rates[1], 0.0), now
        self._rates = self._rates[0], max(self._rates[1], (self._delivered_bytes - delivered_before) / took_s)
        self._fill()

    def _fill(self) -> None:
        now = self._now()
        delay_s = BUSY_DELAY_S if self._traffic.small_at > max(self._began_at, now - BUSY_S) else QUIET_DELAY_S
        measured_bytes = max(*self._rates, _LEAST_BYTES_S) * (self._least_s + delay_s)
        window_bytes = max(measured_bytes, self._starting_bytes, _PIECES * LEAST_PIECE_BYTES)
        piece_bytes = math.ceil(window_bytes / _PIECES)
        while self._frames and self._flying_bytes + piece_bytes / 2 <= window_bytes:
            number, rest = self._frames.popleft()
            if len(rest) > piece_bytes:
                self._frames.appendleft((number, rest[piece_bytes:]))
                number, rest = PIECE, rest[:piece_bytes]
            self._flight.append((len(rest), now, self._delivered_bytes))
            self._flying_bytes += len(rest)
            self.queued_bytes -= len(rest)
            self._send(number, rest)
