"""Collecting replies from any servers until there are enough. A `Round` instead counts one file's witnesses."""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Generic, TypeVar

R = TypeVar("R")


class Canvass(Generic[R]):
    """Once the replies are `enough`, it waits up to `patience_s` more for the `awaited` servers, or for all.

    While they are only `passable`, the caller would have to ask again. So it waits as long again as they took.
    """

    def __init__(
        self,
        enough: Callable[[dict[bytes, R]], bool],
        patience_s: float = 0.0,
        awaited: Iterable[bytes] | None = None,
        passable: Callable[[dict[bytes, R]], bool] | None = None,
    ) -> None:
        self._enough = enough
        self._passable = passable
        self._loop = asyncio.get_running_loop()
        self._began_at = self._loop.time()
        self._timer: asyncio.TimerHandle | None = None
        self._is_patient = False
        self._silence_s: float | None = None
        self._timeout: asyncio.Timeout
        self._patience_s = patience_s
        self._awaited = None if awaited is None else tuple(awaited)
        self._replies: dict[bytes, R] = {}
        self._asked: set[bytes] = set()
        self._waiting: set[bytes] = set()
        self._done = asyncio.Event()

    @property
    def closed(self) -> bool:
        return self._done.is_set()

    def expect(self, keys: Iterable[bytes]) -> list[bytes]:
        """Those of them that are still to be asked."""
        new = [key for key in dict.fromkeys(keys) if key not in self._asked]
        self._asked.update(new)
        self._waiting.update(new)
        return new

    def record(self, key: bytes, reply: R | None) -> None:
        if self.closed:
            return
        self._waiting.discard(key)
        if reply is not None:
            self._replies[key] = reply
            if self._silence_s and not self._timeout.expired():
                self._timeout.reschedule(self._loop.time() + self._silence_s)
        if not self._waiting:
            self._done.set()
        elif self._enough(self._replies):
            if not self._patience_s or (self._awaited is not None and self._waiting.isdisjoint(self._awaited)):
                self._done.set()
            elif not self._is_patient:
                self._is_patient = True
                self._end_in(self._patience_s)
        elif self._passable and not self._timer and self._passable(self._replies):
            self._end_in(self._loop.time() - self._began_at)

    def _end_in(self, delay_s: float) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = self._loop.call_later(delay_s, self._done.set)

    async def result(self, timeout_s: float, *, of_silence: bool = False) -> dict[bytes, R]:
        """A timeout `of_silence` begins again with each reply."""
        self._silence_s = timeout_s if of_silence else None
        try:
            if self._waiting:
                with suppress(TimeoutError):
                    async with asyncio.timeout(timeout_s) as self._timeout:
                        await self._done.wait()
        finally:
            self._done.set()
            if self._timer:
                self._timer.cancel()
        return self._replies
