"""Telling whether this process kept up while it timed something. If not, a timeout says nothing about the other end."""

import asyncio
from typing import Self

_TICK_S = 0.1


class Lateness:
    def __enter__(self) -> Self:
        self._loop = asyncio.get_running_loop()
        self._began_at, self._ticks = self._loop.time(), 0
        self._tick()
        return self

    def __exit__(self, *_: object) -> None:
        self._timer.cancel()

    @property
    def is_behind(self) -> bool:
        """Whether its timers have taken over twice as long as they should."""
        return self._loop.time() - self._began_at > 2 * self._ticks * _TICK_S

    def _tick(self) -> None:
        self._ticks += 1
        self._timer = self._loop.call_later(_TICK_S, self._tick)
