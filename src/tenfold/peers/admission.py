"""Letting saves start only as fast as the line carries them, so that any number of them take bounded memory."""

import asyncio
from collections import defaultdict, deque
from collections.abc import Callable
from functools import partial

SMALL_BYTES = 320 << 10
"""What 64 KiB of a file comes to, for ten servers. Saves up to this size have a queue of their own."""
_AHEAD_S = 2.0
_MOST_BYTES = 32 << 20
_LEAST_SAVES = 3
"""So many always start, so that a long upload holds up no other."""
_MOST_SAVES = 64

Leave = Callable[[], None]


class _Lane:
    def __init__(self, bytes_s: Callable[[], float]) -> None:
        self._bytes_s = bytes_s
        self._inside: dict[object, int] = {}
        self._bytes = 0
        self._waiting: deque[tuple[asyncio.Future[None], int]] = deque()

    async def enter(self, length: int) -> Leave:
        if not self._waiting and self._take(place := object(), length):
            return partial(self._leave, place)
        turn: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiting.append((turn, length))
        self._admit()
        try:
            await turn
        except asyncio.CancelledError:
            self._leave(turn)
            raise
        return partial(self._leave, turn)

    def _take(self, place: object, length: int) -> bool:
        if (saves := len(self._inside)) >= _LEAST_SAVES and (
            saves >= _MOST_SAVES or self._bytes + length > min(_AHEAD_S * self._bytes_s(), _MOST_BYTES)
        ):
            return False
        self._inside[place] = length
        self._bytes += length
        return True

    def _leave(self, place: object) -> None:
        self._bytes -= self._inside.pop(place, 0)
        self._admit()

    def _admit(self) -> None:
        while self._waiting:
            turn, length = self._waiting[0]
            if not turn.cancelled():
                if not self._take(turn, length):
                    return
                turn.set_result(None)
            self._waiting.popleft()


class Admission:
    def __init__(self, bytes_s: Callable[[], float]) -> None:
        self._lanes: defaultdict[tuple[bool, bool], _Lane] = defaultdict(lambda: _Lane(bytes_s))

    async def enter(self, length: int, *, creates: bool = False) -> Leave:
        """Wait until a save of so many bytes on the wire may start. Call the result when it has ended.

        New files queue apart from edits, so that copying a folder of them does not hold up work on another.
        """
        return await self._lanes[length <= SMALL_BYTES, creates].enter(length)
