"""How much repair traffic may flow in one direction: within the operator's limit, and without filling the line.

What a server sends waits in its own queue, where members' replies pass it (`net/uplink.py`). What it fetches waits in
its provider's, with members' requests behind it. So while members are using a server, it times small questions to its
sources, and keeps as much in flight as leaves those prompt. Its own processor's lag counts too, since members feel that
as well. A source may be late for reasons of its own, so the best of several counts.
"""

import math
from collections.abc import Callable

NARROWEST_BYTES = 160 << 10
WIDEST_BYTES = 6 << 20
_SLOW_S = 0.4
"""A transfer that takes longer than this is standing in a queue, where it delays members' requests too."""
_BURST_S = 0.25
QUEUE_S = 0.015
"""The delay that repair may add to a member's request."""
TIMING_GAP_S = 0.1
_TIMED_SOURCES = 4
"""More than can lie about one file."""
_TIMED_FOR_S = 1.0
_GROWTH_BYTES = 48 << 10
_CUT = 0.8
_CROWDED_PART = 0.2
"""Of the limit, while uploads wait for it too. Repair may be fetching, three times over, what they are bringing."""


class Flow:
    """Transfers that a save waits for are `pressing`. They have a window of their own, and others make up for them."""

    def __init__(self, limit_bytes_s: int | None, now: float, *, inward: bool) -> None:
        self.moved_bytes = 0
        self.is_crowded: Callable[[], bool] = bool
        self._started_at = -math.inf
        self._limit_bytes_s = limit_bytes_s
        self._window_bytes = 4 * NARROWEST_BYTES
        self._spare_bytes: float = NARROWEST_BYTES if inward else WIDEST_BYTES
        """The window while the line is `shared` with members."""
        self._delays: dict[bytes, tuple[float, float]] = {}
        """By source, when its last answer came, and how much later than its quickest."""
        self._flying_bytes = [0, 0]
        """Of transfers that yield, and of pressing ones."""
        self._paid_at = now
        """When the limit will have allowed for all that has been moved."""

    def limit(self, bytes_s: int | None, now: float) -> None:
        """What is still unpaid for is paid at the new rate."""
        unpaid_bytes = max(0.0, self._paid_at - now) * (self._limit_bytes_s or 0)
        self._limit_bytes_s, self._paid_at = bytes_s, now + (unpaid_bytes / bytes_s if bytes_s else 0)

    def window_bytes(self, *, shared: bool) -> int:
        return min(int(self._spare_bytes), self._window_bytes) if shared else self._window_bytes

    def note_delay(self, source: bytes, delay_s: float, now: float) -> None:
        others = [(key, one) for key, one in self._delays.items() if key != source and one[0] > now - _TIMED_FOR_S]
        self._delays = dict([*others[1 - _TIMED_SOURCES :], (source, (now, delay_s))])
        queue_s = min(delay_s for _, delay_s in self._delays.values())
        if queue_s > QUEUE_S:
            self._spare_bytes = max(NARROWEST_BYTES, self._spare_bytes * _CUT)
        elif 2 * sum(self._flying_bytes) > self._spare_bytes:
            self._spare_bytes = min(WIDEST_BYTES, self._spare_bytes + _GROWTH_BYTES * (1 - queue_s / QUEUE_S))

    def portion_bytes(self, *, shared: bool) -> int:
        """A good size for one transfer. In smaller ones than the narrowest, the proofs would cost too much."""
        most_bytes = min(self.window_bytes(shared=shared), self._limit_bytes_s or WIDEST_BYTES) // 4
        return max(NARROWEST_BYTES, most_bytes)

    def room_at(self, size: int, *, pressing: bool, shared: bool) -> float:
        """When a transfer may start. That is never, if another must end first."""
        flying = self._flying_bytes[True] if pressing else sum(self._flying_bytes)
        if flying and flying + size > self.window_bytes(shared=shared):
            return math.inf
        if pressing or not self._limit_bytes_s:
            return -math.inf
        paid_at = self._paid_at + min(size, NARROWEST_BYTES) / self._limit_bytes_s
        if self.is_crowded():
            return max(paid_at, self._started_at + size / (_CROWDED_PART * self._limit_bytes_s))
        return paid_at

    def start(self, size: int, now: float, *, pressing: bool) -> None:
        self._flying_bytes[pressing] += size
        self._started_at = now
        self.charge(size, now)

    def end(self, size: int, took_s: float, *, pressing: bool) -> None:
        self._flying_bytes[pressing] -= size
        change = size if took_s < _SLOW_S else -size // 2
        self._window_bytes = max(NARROWEST_BYTES, min(WIDEST_BYTES, self._window_bytes + change))

    def charge(self, size: int, now: float) -> None:
        self.moved_bytes += size
        if self._limit_bytes_s:
            burst_s = max(_BURST_S, NARROWEST_BYTES / self._limit_bytes_s)
            self._paid_at = max(self._paid_at, now - burst_s) + size / self._limit_bytes_s
