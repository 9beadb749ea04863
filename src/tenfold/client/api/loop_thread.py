"""An event loop on a thread of its own, for callers that block.

The loop keeps running between calls, because a save goes on to the last three servers after it has returned.
"""

import asyncio
import os
import threading
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Any, ParamSpec, TypeVar

from tenfold.base import system
from tenfold.errors import ClosedError, TenfoldError

P = ParamSpec("P")
T = TypeVar("T")

_INTERRUPT_S = 0.2
"""On Windows, Ctrl-C takes effect only between waits."""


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
        self._pid = os.getpid()
        self._stopping = threading.RLock()  # The garbage collector may close a file while this is held.
        self._stopped = False
        self._calls: set[asyncio.Task[None]] = set()
        made: Future[asyncio.AbstractEventLoop] = Future()
        self._thread = threading.Thread(target=self._serve, args=(made,), name="tenfold", daemon=True)
        self._thread.start()
        self.loop = made.result()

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
        failure: BaseException = ClosedError()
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
            while not done.acquire(timeout=_INTERRUPT_S):
                pass
        except BaseException:
            self.loop.call_soon_threadsafe(lambda: task.cancel())
            raise
        if not results:
            raise failure
        return results[0]

    def clean_up(self, start: Callable[[], Coroutine[Any, Any, object]]) -> None:
        """As `run`, but from any thread, since the garbage collector may close a file on the loop's own."""
        if not self.usable:
            return
        if threading.current_thread() is self._thread:
            asyncio.run_coroutine_threadsafe(start(), self.loop)
        else:
            self.run(start)

    def close(self) -> None:
        """Calls that are still running fail."""
        with self._stopping:
            if not self.usable:
                return
            self._stopped = True
            self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()

    @staticmethod
    def _serve(made: Future[asyncio.AbstractEventLoop]) -> None:
        try:
            loop = system.new_event_loop()  # Made on the main thread, Windows' would take that thread's signals.
        except Exception as error:
            made.set_exception(error)
            return
        loop.set_default_executor(_Workers())
        made.set_result(loop)
        # Leaving the runner cancels whatever is left, which releases those who wait for it.
        with asyncio.Runner(loop_factory=lambda: loop):
            asyncio.set_event_loop(loop)
            loop.run_forever()
