"""How long the repair that is left will take, at the pace of the last ten minutes."""

import asyncio
import math
from collections import deque
from collections.abc import Callable

SAMPLE_S = 20.0
SAMPLES = 30


class Forecast:
    def __init__(self, now: Callable[[], float], rebuilt: Callable[[], int]) -> None:
        self._now, self._rebuilt = now, rebuilt
        self._samples = deque([(now(), 0)], maxlen=SAMPLES)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_S)
            self._samples.append((self._now(), self._rebuilt()))

    def time_s(self, shares: int) -> int:
        """0 if none has been rebuilt lately. The idle time before the work began does not count."""
        began_at, before = max(sample for sample in self._samples if sample[1] == self._samples[0][1])
        done = self._rebuilt() - before
        return math.ceil(shares * (self._now() - began_at) / done) if done else 0
