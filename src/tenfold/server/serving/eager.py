"""Running coroutines without a task each. Making one and starting it costs a small request a tenth of its time."""

import asyncio
from collections.abc import Coroutine
from contextlib import suppress
from functools import partial
from typing import Any

from tenfold.base.tasks import stop

Work = Coroutine[Any, Any, None]


class Eager:
    """For work that raises nothing and never needs its own task, as `asyncio.timeout` does."""

    def __init__(self) -> None:
        self._unfinished: dict[Work, None] = {}
        self._keeper: asyncio.Task[None] | None = None

    def start(self, work: Work, *, at_once: bool) -> None:
        """Run it until it first waits: now, or else when a new task would."""
        self._keeper = self._keeper or asyncio.create_task(self._keep())
        self._unfinished[work] = None
        if at_once:
            self._step(work)
        else:
            self._keeper.get_loop().call_soon(self._step, work)

    def _step(self, work: Work, _: object = None) -> None:
        if work not in self._unfinished:
            return
        try:
            future = work.send(None)
        except (StopIteration, asyncio.CancelledError):
            del self._unfinished[work]
            return
        if future is None:
            asyncio.get_running_loop().call_soon(self._step, work)
        else:
            future._asyncio_future_blocking = False  # How a future learns that its waiter has taken it up.
            future.add_done_callback(partial(self._step, work))

    async def _keep(self) -> None:
        """Whatever cancels every task cancels this work too."""
        try:
            await asyncio.get_running_loop().create_future()
        finally:
            self._cancel()

    def _cancel(self) -> None:
        while self._unfinished:
            with suppress(StopIteration, asyncio.CancelledError):
                self._unfinished.popitem()[0].throw(asyncio.CancelledError())

    async def close(self) -> None:
        self._cancel()
        await stop([self._keeper] if self._keeper else [])
