"""An open loop: operations start on a schedule, whether or not earlier ones have ended."""

import asyncio
import ctypes
import itertools
import os
import random
import struct
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator, Sequence
from typing import Any, Generic, TypeVar

T = TypeVar("T")

_libc = ctypes.CDLL(None, use_errno=True)
_ABSOLUTE = 1


class Alarm:
    """Wakes within microseconds. The event loop's own timers round to a millisecond, which is most of a save."""

    def __init__(self) -> None:
        self._fd = _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)
        if self._fd < 0:
            raise OSError(ctypes.get_errno(), "timerfd_create")

    def set(self, at: float) -> None:
        """`at` is on the clock of `time.monotonic`."""
        _libc.timerfd_settime(self._fd, _ABSOLUTE, struct.pack("4l", 0, 0, int(at), int(at % 1 * 1e9)), None)

    def fileno(self) -> int:
        return int(self._fd)

    def close(self) -> None:
        os.close(self._fd)


def arrivals(rng: random.Random, start: float, phases: Iterable[tuple[float, float]]) -> Iterator[float]:
    """Poisson arrival times. Each phase is (operations a second, seconds)."""
    for rate, length_s in phases:
        at, start = start, start + length_s
        while rate and (at := at + rng.expovariate(rate)) < start:
            yield at


async def open_loop(times: Iterator[float], operation: Callable[[float], Coroutine[Any, Any, None]]) -> None:
    """Run `operation(due)` at each time, and return when all have ended. The first exception ends the run."""
    loop = asyncio.get_running_loop()
    alarm = Alarm()
    started_all = asyncio.Event()
    due = next(times, None)

    def start_those_due() -> None:
        nonlocal due
        now = time.monotonic()
        while due is not None and due <= now:
            group.create_task(operation(due))
            due = next(times, None)
        if due is None:
            loop.remove_reader(alarm.fileno())
            started_all.set()
        else:
            alarm.set(due)

    try:
        async with asyncio.TaskGroup() as group:
            loop.add_reader(alarm.fileno(), start_those_due)
            try:
                start_those_due()
                await started_all.wait()
            finally:
                loop.remove_reader(alarm.fileno())
    finally:
        alarm.close()


class Weighted(Generic[T]):
    def __init__(self, items: Sequence[T], weights: Iterable[float]) -> None:
        self.items = items
        self._sums = list(itertools.accumulate(weights))

    def pick(self, rng: random.Random) -> T:
        return rng.choices(self.items, cum_weights=self._sums)[0]


def popular(items: Sequence[T], skew: float = 1.0) -> Weighted[T]:
    """Zipf's law: the item of rank r is picked in proportion to 1 / r^skew."""
    return Weighted(items, (rank**-skew for rank in range(1, len(items) + 1)))
