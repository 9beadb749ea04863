"""Whether this process has more to do than its processor keeps up with. It then does less for each call.

A timer is late by as long as work queues in the event loop. It is only set while someone asks.
"""

import asyncio
import math
from collections.abc import Callable

_TICK_S = 0.01
_LATE_S = 0.005
_LATE_TICKS = 3
"""In a row, so that one long step or one pause does not count."""
_REMEMBERED_S = 5.0
"""Doing less ends the lateness, which would return at once without that."""


class Strain:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._until = -math.inf
        self._late_ticks = 0
        self._is_timing = False

    @property
    def is_lagging(self) -> bool:
        return self._now() < self._until

    def watch(self) -> None:
        """Call this while there is much to do."""
        if not self._is_timing:
            self._is_timing = True
            asyncio.get_running_loop().call_later(_TICK_S, self._tick, self._now() + _TICK_S)

    def keep(self) -> None:
        """A backlog is waiting, though perhaps for the line. Doing less for each call is what clears it."""
        self._until = self._now() + _REMEMBERED_S

    def _tick(self, due_at: float) -> None:
        self._is_timing = False
        self._late_ticks = self._late_ticks + 1 if self._now() > due_at + _LATE_S else 0
        if self._late_ticks >= _LATE_TICKS:
            self._until = self._now() + _REMEMBERED_S
