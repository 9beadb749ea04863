"""One allowance for everything that a device or server repeats, so that a fault cannot multiply its work.

Costs are in requests, as servers feel them. Each answer earns a fifth of one. A little also comes with time, or a
device that hears nothing could never try again.
"""

from collections.abc import Callable

PROBE = 0.3
"""A server answers one from memory, but must still wake, unseal and seal."""
DIAL = 1.0
REQUEST = 1.0
ROUND = 10.0
"""An operation that starts again, and asks ten servers."""
POLL = 21.0
"""A group's council."""

_EARNED = 0.2
_PER_S = 5.0
_MOST = 100.0
_RESERVE = 10.0
"""Operations leave this much for probes and dials, without which none of them would get through."""
_SPARED = _MOST / 2
"""What is left by attempts to reach a server that has long been silent. In a storm every device has dozens of those."""


class Budget:
    def __init__(self, now: Callable[[], float]) -> None:
        self.answers = 0
        """Those that have come since the last `take`."""
        self._now = now
        self._left = _MOST
        self._at = now()

    def take(self, cost: float, *, in_vain: bool = False) -> bool:
        """`in_vain` says that it most likely will be."""
        now = self._now()
        self._left = min(self._left + self.answers * _EARNED + (now - self._at) * _PER_S, _MOST)
        self._at, self.answers = now, 0
        if self._left < cost + (_SPARED if in_vain else _RESERVE if cost >= ROUND else 0):
            return False
        self._left -= cost
        return True
