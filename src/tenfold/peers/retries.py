"""Trying again after overloaded servers have refused, without making the overload worse."""

import asyncio
import math

from tenfold.errors import OverloadedError
from tenfold.net.host import Host

BURST = 6
EARN_S = 5.0
PAUSE_S = 0.8
REST_S = 0.5


class Retries:
    """A device may retry a few times in a row, and then only now and again, however many operations it has.

    A refusal costs ten servers a message each. So a device with no retries left briefly refuses new operations itself.
    """

    def __init__(self, host: Host) -> None:
        self._host = host
        self._owed_until = -math.inf
        self._rests_until = -math.inf

    def check_rested(self) -> None:
        if self._host.now() < self._rests_until:
            raise OverloadedError

    async def wait_or_raise(self) -> None:
        now = self._host.now()
        owed_until = max(self._owed_until, now) + EARN_S
        if owed_until > now + BURST * EARN_S:
            self._rests_until = now + REST_S
            raise OverloadedError
        self._owed_until = owed_until
        await self.wait()

    async def wait(self) -> None:
        await asyncio.sleep(PAUSE_S * self._host.random.uniform(0.5, 1.5))
