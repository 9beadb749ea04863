"""How long an operation goes on trying."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

from tenfold.net import budget
from tenfold.net.host import Host

T = TypeVar("T")

_LAGGING_TRIPS = 8
_FIRST_PAUSE_S = 0.01
_LONGEST_PAUSE_S = 0.5
_UNFUNDED_PAUSE_S = 1.2
"""With the budget for repeats spent. To wait for the budget instead would fail operations after an outage has ended."""
_OVERLOADED_S = (0.1, 3.2)
"""The first and longest pause after a refusal. Most overloads are brief, and asking one holder again costs little."""
_OVERLOADED_REQUEST_S = 0.03
"""The pause is at least this long for each request that will follow it."""


class Patience:
    """A deadline that progress pushes back, with growing pauses between attempts. One retry is always allowed."""

    def __init__(self, host: Host, timeout_s: float) -> None:
        self._host = host
        self._timeout_s = timeout_s
        self._extra_s = 0.0
        self._furthest = 0
        self._has_recovered = False
        self.renew()

    def renew(self) -> None:
        self._deadline = self._host.now() + self._timeout_s
        self._pause_s = _FIRST_PAUSE_S
        self._overloaded_s = _OVERLOADED_S[0]
        self._failures = 0

    def note_progress(self, done: int) -> None:
        """How far an attempt got. One that only repeats the work of an earlier one has made no progress."""
        if done > self._furthest:
            self._furthest = done
            self.renew()

    def excuse(self, waited_s: float) -> None:
        """Time spent at work, or behind this device's other operations, was not spent on an outage."""
        self._deadline += waited_s

    async def excusing(self, work: Awaitable[T]) -> T:
        """Only if the work succeeds."""
        began_at = self._host.now()
        result = await work
        self.excuse(self._host.now() - began_at)
        return result

    def allow(self, extra_s: float) -> None:
        """There is reason to wait up to this much longer than usual."""
        self._extra_s = max(self._extra_s, extra_s)

    def prolong(self, most_s: float) -> None:
        """There is reason to try once more, unless it has already waited this much longer than usual."""
        self.allow(min(most_s, self._host.now() + self._timeout_s / 2 - self._deadline))

    def note_recovery(self) -> None:
        """Seven holders are back after an outage, and may have yet to catch up. Once, the allowance begins anew."""
        if self._extra_s and self._failures and not self._has_recovered:
            self._has_recovered, self._deadline = True, max(self._deadline, self._host.now())

    def allow_for_backlog(self, extra_s: float) -> None:
        """Both allowances of `note_recovery` at once. Overloaded holders may refuse the claim that would show one."""
        if not self._has_recovered:
            self._has_recovered = True
            self.allow(2 * extra_s)

    def spent(self) -> bool:
        """Count a failure, and say whether to give up. The one retry covers a process that was itself paused."""
        self._failures += 1
        return self._failures > 1 and self._is_over()

    def _is_over(self) -> bool:
        return self._host.now() >= self._deadline + self._extra_s + _LAGGING_TRIPS * self._host.lag.trip_s

    async def pause(self) -> None:
        pause_s = self._pause_s if self._host.budget.take(budget.ROUND) else _UNFUNDED_PAUSE_S
        await asyncio.sleep(pause_s * self._host.random.uniform(0.5, 1.5))
        self._pause_s = min(2 * self._pause_s, _LONGEST_PAUSE_S)

    async def wait_out_overload(self, cost: float) -> None:
        """Servers have refused for overload. Wait ever longer, and until the budget has this much or time is up."""
        while True:
            pause_s = max(self._overloaded_s, cost * _OVERLOADED_REQUEST_S)
            self._overloaded_s = min(2.5 * pause_s, _OVERLOADED_S[1])
            left_s = self._deadline + self._extra_s - self._host.now()
            await asyncio.sleep(min(pause_s * self._host.random.uniform(0.5, 1.5), max(left_s, _OVERLOADED_S[0])))
            if self._host.budget.take(cost) or self._is_over():
                return
