"""Trying again after overloaded servers have refused, without making the overload worse."""

import asyncio
import math

from tenfold.errors import OverloadedError
from tenfold.net import budget
from tenfold.net.host import Host

PAUSE_S = 0.8
REST_S = 0.5


class Retries:
    """Retries come out of the device's one budget for repeats, however many operations it has.

    A refusal costs ten servers a message each. So a device with no retries left briefly refuses new operations itself.
    """

    def __init__(self, host: Host) -> None:
        self._host = host
        self._rests_until = -math.inf

    def check_rested(self) -> None:
        if self._host.now() < self._rests_until:
            raise OverloadedError

    async def wait_or_raise(self) -> None:
        if not self._host.budget.take(2 * budget.ROUND):  # Double, since these servers have said that it hurts.
            self._rests_until = self._host.now() + REST_S
            raise OverloadedError
        await self.wait()

    async def wait(self) -> None:
        await asyncio.sleep(PAUSE_S * self._host.random.uniform(0.5, 1.5))
