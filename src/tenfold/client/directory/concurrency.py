"""Doing many things at once, but not too many."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")

AT_ONCE = 32


async def each(items: Iterable[T], function: Callable[[T], Awaitable[R]], at_once: int = AT_ONCE) -> list[R]:
    """The results in order. After a failure nothing new starts, and what has started finishes before it is raised."""
    waiting = enumerate(items)
    results: dict[int, R] = {}
    failures: list[Exception] = []

    async def work() -> None:
        try:
            for number, item in waiting:
                results[number] = await function(item)
                if failures:
                    return
        except Exception as error:
            failures.append(error)

    await asyncio.gather(*(work() for _ in range(at_once)))
    if failures:
        raise failures[0]
    return [results[number] for number in range(len(results))]
