"""A thread pool for one event loop. The standard executor's two futures and their locks cost too much for each job."""

import asyncio
import threading
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")


class Threads:
    """Starts a thread only when all the others are busy."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._jobs: SimpleQueue[tuple[Callable[[], Any], asyncio.Future[Any]] | None] = SimpleQueue()
        self._threads: list[threading.Thread] = []
        self._unfinished = 0

    def run(self, work: Callable[[], T]) -> asyncio.Future[T]:
        future = asyncio.get_running_loop().create_future()
        self._jobs.put((work, future))
        self._unfinished += 1
        if len(self._threads) < min(self._unfinished, self._limit):
            thread = threading.Thread(target=self._serve, name="tenfold", daemon=True)
            thread.start()
            self._threads.append(thread)
        return future

    def _serve(self) -> None:
        while job := self._jobs.get():
            self._do(*job)
            del job

    def _do(self, work: Callable[[], Any], future: asyncio.Future[Any]) -> None:
        try:
            result, error = work(), None
        except Exception as raised:
            result, error = None, raised
        with suppress(RuntimeError):  # the loop has closed
            future.get_loop().call_soon_threadsafe(self._settle, future, result, error)

    def _settle(self, future: asyncio.Future[Any], result: Any, error: Exception | None) -> None:
        self._unfinished -= 1
        if not future.cancelled():
            future.set_exception(error) if error else future.set_result(result)

    def close(self, *, wait: bool = True) -> None:
        """The threads end after the work in hand. Later work starts new ones."""
        threads, self._threads = self._threads, []
        for _ in threads:
            self._jobs.put(None)
        for thread in threads if wait else ():
            thread.join()
