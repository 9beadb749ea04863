"""Waiting for replies, and between attempts."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from tenfold.net.host import Host

T = TypeVar("T")

_FIRST_PAUSE_S = 0.01


class Signal:
    """Lets one task sleep until callbacks have made a condition true. It is woken once, not for each of them."""

    __slots__ = ("_condition", "_future")

    def __init__(self) -> None:
        self._future: asyncio.Future[bool] | None = None
        self._condition: Callable[[], object] = bool

    def check(self) -> None:
        if self._future and not self._future.done() and self._condition():
            self._future.set_result(True)

    async def until(self, condition: Callable[[], object], timeout_s: float | None) -> bool:
        if condition():
            return True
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


class Patience:
    """A deadline that progress pushes back, with growing pauses between attempts. One retry is always allowed."""

    def __init__(self, host: Host, timeout_s: float) -> None:
        self._host = host
        self._timeout_s = timeout_s
        self.renew()

    def renew(self) -> None:
        self._deadline = self._host.now() + self._timeout_s
        self._pause_s = _FIRST_PAUSE_S
        self._failures = 0

    def excuse(self, waited_s: float) -> None:
        """Time spent behind this device's other operations was not spent on an outage."""
        self._deadline += waited_s

    def spent(self) -> bool:
        """Count a failure, and say whether to give up. The one retry covers a process that was itself paused."""
        self._failures += 1
        return self._failures > 1 and self._host.now() >= self._deadline

    async def pause(self) -> None:
        await asyncio.sleep(self._pause_s * self._host.random.uniform(0.5, 1.5))
        self._pause_s = min(2 * self._pause_s, 0.5)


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
