"""Doing many things at once, but not too many."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from tenfold.base.waiting import abandon

T = TypeVar("T")
R = TypeVar("R")

AT_ONCE = 32
NAMES_AT_ONCE = 256
"""So many are moved, removed or restored together. They share their directories' saves."""


async def each(items: Iterable[T], function: Callable[[T], Awaitable[R]], at_once: int = AT_ONCE) -> list[R]:
    """The results in order. After a failure nothing new starts, and what has started finishes before it is raised."""
    items = list(items)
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

    workers = [asyncio.create_task(work()) for _ in range(min(at_once, len(items)))]
    try:
        if workers:
            await asyncio.wait(workers)  # `gather` would cancel by recursion, as deep as the tree that is being walked.
    finally:
        abandon(workers)
    if failures:
        raise failures[0]
    return [results[number] for number in range(len(items))]
