"""Running a command's event loop so that Ctrl-C takes effect between two callbacks.

asyncio cancels the main task from inside its signal handler, which Python may run between any two bytecodes. A callback
that has just found a future pending would then fail to settle it.
"""

import asyncio
import inspect
import signal
import threading
from collections.abc import Awaitable
from contextlib import ExitStack
from types import FrameType
from typing import TypeVar

from tenfold.base import system

T = TypeVar("T")


def run(work: Awaitable[T]) -> T:
    """As `asyncio.run`. A second Ctrl-C raises at once, even in a call that blocks the loop."""
    handlers = ExitStack()
    main = _with_deferred_interrupt(work, handlers)
    try:
        with handlers, asyncio.Runner(loop_factory=system.new_event_loop) as runner:
            return runner.run(main)
    finally:
        for one in (main, work):  # Python would warn of one that an early Ctrl-C has kept from starting.
            if inspect.iscoroutine(one) and inspect.getcoroutinestate(one) == inspect.CORO_CREATED:
                one.close()


async def _with_deferred_interrupt(work: Awaitable[T], handlers: ExitStack) -> T:
    """The handler stays until the loop is closed. asyncio's would raise once the work is done, and break that."""
    loop, task, cancel = asyncio.get_running_loop(), asyncio.current_task(), signal.getsignal(signal.SIGINT)
    if not (task and callable(cancel)) or threading.current_thread() is not threading.main_thread():
        return await work

    def defer(number: int, frame: FrameType | None) -> None:
        signal.signal(number, signal.default_int_handler)
        if not task.done():
            loop.call_soon_threadsafe(lambda: task.done() or cancel(number, frame))

    @handlers.callback
    def put_back() -> None:
        if signal.getsignal(signal.SIGINT) is defer:
            signal.signal(signal.SIGINT, signal.default_int_handler)

    signal.signal(signal.SIGINT, defer)
    return await work
