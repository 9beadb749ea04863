"""How long this process keeps packets waiting, because it is busy or short of processor time.

An echo that lies unread looks like one that has stood in the line's queue. But sending more slowly brings it no sooner,
so a sender that took it for one would slow down without end. A timer is late by as much, and for no other reason.
"""

import asyncio
import math
from collections.abc import Callable

_TICK_S = 0.01
_TIMER_ERROR_S = 0.002
_REMEMBERED_S = 0.25
_MOST_S = 0.3


class Stalls:
    def __init__(self, now: Callable[[], float], is_needed: Callable[[], bool]) -> None:
        self._now, self._is_needed = now, is_needed
        self._due_at = math.inf
        self._longest_s, self._longest_at = 0.0, -math.inf

    def watch(self) -> None:
        """From now on, for as long as it is needed."""
        if self._due_at == math.inf:
            self._due_at = self._now() + _TICK_S + _TIMER_ERROR_S
            asyncio.get_running_loop().call_later(_TICK_S, self._tick)

    def lately_s(self, now: float) -> float:
        """The longest, counting one that has yet to end."""
        remembered_s = self._longest_s if now < self._longest_at + _REMEMBERED_S else 0.0
        return min(max(remembered_s, now - self._due_at), _MOST_S)

    def _tick(self) -> None:
        now = self._now()
        if now - self._due_at >= self.lately_s(now):
            self._longest_s, self._longest_at = now - self._due_at, now
        self._due_at = math.inf
        if self._is_needed():
            self.watch()
