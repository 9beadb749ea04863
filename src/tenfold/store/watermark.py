"""A rising number that can be waited for."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from tenfold.store.errors import StoreError

logger = logging.getLogger("tenfold.store")

Waiter = Callable[[StoreError | None], object]
"""Called once: with None, or with the reason why what it waits for will never happen."""


def _settle(future: asyncio.Future[StoreError | None], error: StoreError | None) -> None:
    if not future.done():
        future.set_result(error)


class Watermark:
    def __init__(self, value: int, new_future: Callable[[], asyncio.Future[StoreError | None]]) -> None:
        self.value = value
        self._new_future = new_future
        self._waiters: list[tuple[int, Waiter]] = []
        self._error: StoreError | None = None

    def is_awaited(self) -> bool:
        return bool(self._waiters)

    def when(self, target: int, waiter: Waiter) -> None:
        if self.value >= target:
            waiter(None)
        elif self._error:
            waiter(self._error)
        else:
            self._waiters.append((target, waiter))

    async def reach(self, target: int) -> None:
        if self.value < target:
            future = self._new_future()
            self.when(target, partial(_settle, future))
            if error := await future:
                raise error.with_traceback(None)

    def advance(self, value: int) -> None:
        self.value = value
        waiters, self._waiters = self._waiters, []
        for target, waiter in waiters:
            try:
                self.when(target, waiter)
            except Exception:
                logger.exception("a reply failed")

    def fail(self, error: StoreError) -> None:
        """The number will rise no further."""
        self._error = error
        self.advance(self.value)
