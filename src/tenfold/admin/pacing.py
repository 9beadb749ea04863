"""How many of a thousand servers are asked at once: many on a fast line, and on a thin one no more than it carries.

A question keeps its turn until it is answered or late, so servers that are down hold nobody up for long. A prompt
answer adds a turn and a late one takes several away. Silence changes nothing, since it says nothing of the line.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

T = TypeVar("T")

FEWEST, MOST = 16, 200
PROMPT_S, LATE_S = 0.2, 0.5
_CUT = 3


class Pacing:
    def __init__(self, most: int = MOST) -> None:
        self._most = most
        self._free, self._unanswered = asyncio.Semaphore(FEWEST), asyncio.Semaphore(MOST)
        self._turns = self._wanted = FEWEST

    async def run(self, ask: Callable[[], Awaitable[T]]) -> T:
        """`ask` gives None for no answer."""
        async with self._unanswered:
            return await self._in_turn(ask)

    async def _in_turn(self, ask: Callable[[], Awaitable[T]]) -> T:
        await self._free.acquire()
        loop = asyncio.get_running_loop()
        began_at = loop.time()
        timer: asyncio.TimerHandle = loop.call_later(LATE_S, lambda: self._end_turn(timer))
        try:
            if (answer := await ask()) is not None:
                took_s = loop.time() - began_at
                change = (took_s < PROMPT_S) - _CUT * (took_s > LATE_S)
                self._wanted = min(self._most, max(FEWEST, self._wanted + change))
            return answer
        finally:
            self._end_turn(timer)

    def _end_turn(self, timer: asyncio.TimerHandle) -> None:
        if not timer.cancelled():
            timer.cancel()
            self._turns -= 1
            while self._turns < self._wanted:
                self._turns += 1
                self._free.release()
