"""Waiting for conditions and for several jobs."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

T = TypeVar("T")


class Signal:
    """Lets a task sleep until callbacks have made a condition true. It is woken once, not for each of them."""

    __slots__ = ("_condition", "_future", "_others")

    def __init__(self) -> None:
        self._future: asyncio.Future[bool] | None = None
        self._condition: Callable[[], object] = bool
        self._others: tuple[Signal, ...] = ()
        """One for each further task that waits meanwhile, which is rare."""

    def check(self) -> None:
        if self._future and not self._future.done() and self._condition():
            self._future.set_result(True)
        for other in self._others:
            other.check()

    async def until(self, condition: Callable[[], object], timeout_s: float | None) -> bool:
        if condition():
            return True
        if self._future:
            self._others += (own := Signal(),)
            try:
                return await own.until(condition, timeout_s)
            finally:
                self._others = tuple(other for other in self._others if other is not own)
        loop = asyncio.get_running_loop()
        self._condition = condition
        future: asyncio.Future[bool] = loop.create_future()
        self._future = future
        timer = None if timeout_s is None else loop.call_later(timeout_s, self._expire)
        try:
            return await future
        finally:
            if timer:
                timer.cancel()
            self._future, self._condition = None, bool

    def _expire(self) -> None:
        if self._future and not self._future.done():
            self._future.set_result(False)


async def wait(event: asyncio.Event, timeout_s: float) -> None:
    """Set the event after a while, unless something else does."""
    timer = asyncio.get_running_loop().call_later(timeout_s, event.set)
    try:
        await event.wait()
    finally:
        timer.cancel()


async def together(jobs: Iterable[Awaitable[T]], limit: int) -> list[T]:
    """Await jobs, at most `limit` at once, and keep their order. The first failure cancels the rest."""
    results: dict[int, T] = {}
    numbered = enumerate(jobs)

    async def work() -> None:
        for number, job in numbered:
            results[number] = await job

    workers = [asyncio.ensure_future(work()) for _ in range(limit)]
    try:
        await asyncio.gather(*workers)
    finally:
        abandon(workers)
    return [results[number] for number in range(len(results))]


def ignore_failure(task: asyncio.Future[T]) -> None:
    task.add_done_callback(lambda task: task.cancelled() or task.exception())


def abandon(tasks: Iterable[asyncio.Future[T]]) -> None:
    """Cancel tasks whose results nobody wants, failures included."""
    for task in tasks:
        ignore_failure(task)
        task.cancel()
