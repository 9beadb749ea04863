"""How much repair traffic may flow in one direction: within the operator's limit, and without filling the line."""

import math

NARROWEST_BYTES = 160 << 10
WIDEST_BYTES = 6 << 20
_SLOW_S = 0.4
"""A transfer that takes longer than this is standing in a queue, where it delays members' requests too."""
_BURST_S = 0.25


class Flow:
    """Transfers that a save waits for are `pressing`. They have a window of their own, and others make up for them."""

    def __init__(self, limit_bytes_s: int | None, now: float) -> None:
        self.moved_bytes = 0
        self._limit_bytes_s = limit_bytes_s
        self._window_bytes = 4 * NARROWEST_BYTES
        self._flying_bytes = [0, 0]
        """Of transfers that yield, and of pressing ones."""
        self._paid_at = now
        """When the limit will have allowed for all that has been moved."""

    def portion_bytes(self, *, narrow: bool) -> int:
        """A good size for one transfer. In smaller ones than the narrowest, the proofs would cost too much."""
        most_bytes = min(self._window_bytes, self._limit_bytes_s or WIDEST_BYTES) // 4
        return NARROWEST_BYTES if narrow else max(NARROWEST_BYTES, most_bytes)

    def room_at(self, size: int, *, pressing: bool, narrow: bool) -> float:
        """When a transfer may start. That is never, if another must end first."""
        flying = self._flying_bytes[True] if pressing else sum(self._flying_bytes)
        if flying and flying + size > (NARROWEST_BYTES if narrow else self._window_bytes):
            return math.inf
        if pressing or not self._limit_bytes_s:
            return -math.inf
        return self._paid_at + min(size, NARROWEST_BYTES) / self._limit_bytes_s

    def start(self, size: int, now: float, *, pressing: bool) -> None:
        self._flying_bytes[pressing] += size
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
