"""Background work that ends with its owner."""

import asyncio
import logging
from collections.abc import Coroutine, Generator, Iterable
from contextvars import Context
from typing import Any, Generic, TypeVar

K = TypeVar("K")

log = logging.getLogger(__name__)


class Supervisor:
    """Watches loops that their owner cannot do without."""

    def __init__(self) -> None:
        self.failed = asyncio.Event()
        """Set once one has raised."""

    def start(self, *loops: Coroutine[Any, Any, None]) -> list[asyncio.Task[None]]:
        tasks = list(map(asyncio.create_task, loops))
        for task in tasks:
            task.add_done_callback(self._ended)
        return tasks

    def _ended(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()):
            log.error("background work has stopped", exc_info=error)
            self.failed.set()


class Tasks(Generic[K]):
    """At most one running task for each key."""

    def __init__(self) -> None:
        self._running: dict[K, asyncio.Task[None]] = {}

    def __contains__(self, key: K) -> bool:
        return key in self._running

    def __len__(self) -> int:
        return len(self._running)

    def start(self, key: K, work: Coroutine[Any, Any, None]) -> None:
        """The work is dropped if that key's is still running."""
        if key in self._running:
            work.close()
        else:
            task = self._running[key] = asyncio.create_task(work)
            task.add_done_callback(lambda _: self._running.pop(key))

    async def wait(self, key: K) -> None:
        """Until that key's task has ended, if it has one."""
        if task := self._running.get(key):
            await asyncio.wait([task])

    def cancel(self) -> None:
        for task in self._running.values():
            task.cancel()

    async def close(self) -> None:
        await stop(self._running.values())


class _Begun(Coroutine[Any, Any, None]):
    """A coroutine that has run to its first suspension, in the form that a new task can go on with."""

    def __init__(self, work: Coroutine[Any, Any, None], awaited: asyncio.Future[Any] | None) -> None:
        self._work, self._awaited = work, awaited
        if awaited:
            awaited._asyncio_future_blocking = False  # As a task does with every future that is yielded to it.

    def send(self, value: None) -> Any:
        awaited, self._awaited = self._awaited, None
        if not awaited or awaited.done():
            return self._work.send(value)
        awaited._asyncio_future_blocking = True
        return awaited

    def throw(self, *error: Any) -> Any:
        awaited, self._awaited = self._awaited, None
        if awaited:
            awaited.cancel()
        return self._work.throw(*error)

    def close(self) -> None:
        self._work.close()

    def __await__(self) -> Generator[Any, None, None]:
        raise TypeError("only a task can run this")


def run_now(work: Coroutine[Any, Any, None]) -> asyncio.Task[None] | None:
    """Run it at once in an empty context, and give it a task only if it suspends, as Python 3.12's eager tasks do.

    Until then there is no current task, which `asyncio.timeout` and `asyncio.TaskGroup` need.
    """
    context = Context()
    try:
        awaited = context.run(work.send, None)
    except StopIteration:
        return None
    return asyncio.get_running_loop().create_task(_Begun(work, awaited), context=context)


async def stop(tasks: Iterable[asyncio.Task[Any]]) -> None:
    """Cancel tasks, and wait until they have ended."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def until_one_ends(*jobs: Coroutine[Any, Any, object]) -> None:
    """Run jobs side by side. When the first returns or raises, stop the others and do the same."""
    tasks = list(map(asyncio.create_task, jobs))
    try:
        ended, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in ended:
            task.result()
    finally:
        await stop(tasks)
