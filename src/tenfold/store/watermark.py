"""A rising number that tasks can wait for."""

import asyncio
from collections.abc import Callable

from tenfold.store.errors import StoreError


class Watermark:
    def __init__(self, value: int, new_future: Callable[[], asyncio.Future[None]]) -> None:
        self.value = value
        self._new_future = new_future
        self._waiters: list[tuple[int, asyncio.Future[None]]] = []
        self._error: StoreError | None = None

    async def reach(self, target: int) -> None:
        if self.value < target and not self._error:
            waiter = self._new_future()
            self._waiters.append((target, waiter))
            await waiter
        if self._error and self.value < target:
            raise self._error.with_traceback(None)

    def advance(self, value: int) -> None:
        self.value = value
        waiters, self._waiters = self._waiters, []
        for target, waiter in waiters:
            if waiter.done():
                continue
            if target <= value or self._error:
                waiter.set_result(None)
            else:
                self._waiters.append((target, waiter))

    def fail(self, error: StoreError) -> None:
        """The number will rise no further."""
        self._error = error
        self.advance(self.value)
