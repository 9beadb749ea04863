"""Background work that ends with its owner."""

import asyncio
from collections.abc import Coroutine, Iterable
from typing import Any, Generic, TypeVar

K = TypeVar("K")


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

    async def close(self) -> None:
        await stop(self._running.values())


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
