"""Reads of one directory that are made together share the question to its ten holders.

A read shares only one that begins after it was asked for, so its answer is as fresh. None waits for an earlier one.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, TypeVar

from tenfold.base.waiting import abandon
from tenfold.client.api.file import File
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.errors import MalformedDirectoryError
from tenfold.client.read.snapshot import Snapshot
from tenfold.errors import RefusedError
from tenfold.format.caps import Cap

T = TypeVar("T")

_ALONE = 4
"""So many are under way before the next ones gather."""


@dataclass
class _Shared:
    questions: dict[Hashable, Callable[[Snapshot], Awaitable[Any]]] = field(default_factory=dict)
    waiting: int = 0
    answers: asyncio.Task[dict[Hashable, Any]] = field(init=False)


class Looks:
    def __init__(self) -> None:
        self._under_way: Counter[Cap] = Counter()
        self._gathering: dict[Cap, _Shared] = {}

    async def look(self, file: File, question: Hashable, function: Callable[[Snapshot], Awaitable[T]]) -> T:
        """As `File.look`. Those who ask the same `question` may get the same object, and must not change it."""
        self._under_way[file.cap] += 1
        try:
            if self._under_way[file.cap] > _ALONE:
                with suppress(MalformedDirectoryError, RefusedError):  # That may be about another's entry.
                    return await self._share(file, question, function)
            return await file.look(function)
        finally:
            self._under_way[file.cap] -= 1
            if not self._under_way[file.cap]:
                del self._under_way[file.cap]

    async def _share(self, file: File, question: Hashable, function: Callable[[Snapshot], Awaitable[T]]) -> T:
        if not ((shared := self._gathering.get(file.cap)) and shared.waiting):
            shared = self._gathering[file.cap] = _Shared()
            shared.answers = asyncio.create_task(self._answer(file, shared))
        shared.questions[question] = function
        shared.waiting += 1
        try:
            answer: T = (await asyncio.shield(shared.answers))[question]
            return answer
        finally:
            shared.waiting -= 1
            if not shared.waiting:
                abandon([shared.answers])

    async def _answer(self, file: File, shared: _Shared) -> dict[Hashable, Any]:
        del self._gathering[file.cap]
        answers = await file.look(lambda snapshot: each(shared.questions.values(), lambda read: read(snapshot)))
        return dict(zip(shared.questions, answers, strict=True))
