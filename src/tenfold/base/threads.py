"""A thread pool for one event loop. The standard executor's two futures and their locks cost too much for each job."""

import asyncio
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")


Done = Callable[[Any, Exception | None], None]
"""Gets the work's result, or what it raised."""


def _settle(future: asyncio.Future[Any], result: Any, error: Exception | None) -> None:
    if not future.cancelled():
        future.set_exception(error) if error else future.set_result(result)


class Threads:
    """Starts a thread only when all the others are busy."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._jobs: SimpleQueue[tuple[Callable[[], Any], Done, asyncio.AbstractEventLoop] | None] = SimpleQueue()
        self._threads: list[threading.Thread] = []
        self._unfinished = 0

    def run(self, work: Callable[[], T]) -> asyncio.Future[T]:
        loop = asyncio.get_running_loop()
        future = loop.create_future()
        self.start(work, partial(_settle, future), loop)
        return future

    def start(self, work: Callable[[], Any], done: Done, loop: asyncio.AbstractEventLoop) -> None:
        """`done` is called on the event loop."""
        self._jobs.put((work, done, loop))
        self._unfinished += 1
        if len(self._threads) < min(self._unfinished, self._limit):
            thread = threading.Thread(target=self._serve, name="tenfold", daemon=True)
            thread.start()
            self._threads.append(thread)

    def _serve(self) -> None:
        while job := self._jobs.get():
            self._do(*job)
            del job

    def _do(self, work: Callable[[], Any], done: Done, loop: asyncio.AbstractEventLoop) -> None:
        error: Exception | None
        try:
            result, error = work(), None
        except StopIteration as stop:  # A future cannot hold one.
            result, error = None, RuntimeError(f"a job raised {stop!r}")
        except Exception as raised:
            result, error = None, raised
        with suppress(RuntimeError):  # the loop has closed
            loop.call_soon_threadsafe(self._finish, done, result, error)

    def _finish(self, done: Done, result: Any, error: Exception | None) -> None:
        self._unfinished -= 1
        done(result, error)

    def close(self, *, wait: bool = True) -> None:
        """The threads end after the work in hand. Later work starts new ones."""
        threads, self._threads = self._threads, []
        for _ in threads:
            self._jobs.put(None)
        for thread in threads if wait else ():
            thread.join()
