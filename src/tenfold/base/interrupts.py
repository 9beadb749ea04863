"""Running a command's event loop so that Ctrl-C takes effect between two callbacks.

asyncio cancels the main task from inside its signal handler, which Python may run between any two bytecodes. A callback
that has just found a future pending would then fail to settle it.
"""

import asyncio
import inspect
import signal
import threading
from collections.abc import Awaitable
from types import FrameType
from typing import TypeVar

from tenfold.base import system

T = TypeVar("T")


def run(work: Awaitable[T]) -> T:
    """As `asyncio.run`. A second Ctrl-C raises at once, even in a call that blocks the loop."""
    main = _with_deferred_interrupt(work)
    try:
        with asyncio.Runner(loop_factory=system.new_event_loop) as runner:
            return runner.run(main)
    finally:
        for one in (main, work):  # Python would warn of one that an early Ctrl-C has kept from starting.
            if inspect.iscoroutine(one) and inspect.getcoroutinestate(one) == inspect.CORO_CREATED:
                one.close()


async def _with_deferred_interrupt(work: Awaitable[T]) -> T:
    loop, cancel = asyncio.get_running_loop(), signal.getsignal(signal.SIGINT)
    if not callable(cancel) or threading.current_thread() is not threading.main_thread():
        return await work

    def defer(number: int, frame: FrameType | None) -> None:
        signal.signal(number, signal.default_int_handler)
        loop.call_soon_threadsafe(cancel, number, frame)

    signal.signal(signal.SIGINT, defer)
    try:
        return await work
    finally:
        if signal.getsignal(signal.SIGINT) is defer:
            signal.signal(signal.SIGINT, cancel)
