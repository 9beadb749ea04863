"""An event loop on a thread of its own, for callers that block.

The loop keeps running between calls, because a save goes on to the last three servers after it has returned.
"""

import asyncio
import os
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import ParamSpec, TypeVar

from tenfold.base import system
from tenfold.errors import TenfoldError

P = ParamSpec("P")
T = TypeVar("T")


class _Workers(ThreadPoolExecutor):
    """Python shuts every pool down when the main thread ends, while other threads and exit handlers still save."""

    def submit(self, function: Callable[P, T], /, *arguments: P.args, **options: P.kwargs) -> Future[T]:
        with suppress(RuntimeError):
            return super().submit(function, *arguments, **options)
        done: Future[T] = Future()
        done.set_result(function(*arguments, **options))
        return done


class LoopThread:
    def __init__(self) -> None:
        self.loop = system.new_event_loop()
        self.loop.set_default_executor(_Workers())
        self._pid = os.getpid()
        self._stopping = threading.RLock()  # The garbage collector may close a file while this is held.
        self._stopped = False
        self._calls: set[asyncio.Task[None]] = set()
        self._thread = threading.Thread(target=self._serve, name="tenfold", daemon=True)
        self._thread.start()

    @property
    def usable(self) -> bool:
        return not self._stopped and self._pid == os.getpid()

    def run(self, start: Callable[[], Awaitable[T]]) -> T:
        """Awaits `start()` on the loop, from any other thread. Interrupting the caller cancels it."""
        if threading.current_thread() is self._thread:
            raise TenfoldError("a callback cannot use the blocking API that called it")
        if self._pid != os.getpid():
            raise TenfoldError("a connection does not survive a fork; connect again in the new process")
        done = threading.Lock()
        done.acquire()
        results: list[T] = []
        failure: BaseException = TenfoldError("the connection was closed before the call had ended")
        task: asyncio.Task[None]

        async def call() -> None:
            nonlocal failure
            try:
                results.append(await start())
            except (Exception, KeyboardInterrupt, SystemExit) as error:
                failure = error

        def begin() -> None:
            nonlocal task
            task = self.loop.create_task(call())
            self._calls.add(task)
            task.add_done_callback(end)

        def end(ended: asyncio.Task[None]) -> None:
            self._calls.discard(ended)
            done.release()

        with self._stopping:
            if self._stopped:
                raise TenfoldError("the connection is closed")
            self.loop.call_soon_threadsafe(begin)
        try:
            done.acquire()
        except BaseException:
            self.loop.call_soon_threadsafe(lambda: task.cancel())
            raise
        if not results:
            raise failure
        return results[0]

    def close(self) -> None:
        """Calls that are still running fail."""
        with self._stopping:
            if not self.usable:
                return
            self._stopped = True
            self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()

    def _serve(self) -> None:
        # Leaving the runner cancels whatever is left, which releases those who wait for it.
        with asyncio.Runner(loop_factory=lambda: self.loop):
            asyncio.set_event_loop(self.loop)
            self.loop.run_forever()
