"""Asking the grid whether names still lead where they did.

A cap goes on working wherever its file is moved: into someone's private tree, or into the trash. So knowing a cap is no
reason to touch the file. Only a chain of names that leads to it now, from the path that the member gave, is one.
"""

import asyncio
from collections.abc import Iterable
from typing import NamedTuple
from weakref import WeakValueDictionary

from tenfold.base.waiting import ignore_failure
from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.names import clean_alias
from tenfold.client.directory.path import GridPath
from tenfold.errors import NotFoundError, RefusedError, TenfoldError, vouched
from tenfold.format.caps import Cap

REMOVED = (
    "its owner has deleted it, so the copy here stays as it is, and no change in it is sent unless they restore it"
)
GATHER_S = 0.03
"""While many steps run, a read waits this long for more questions. A lone step never waits."""


class ElsewhereError(TenfoldError):
    def __init__(self) -> None:
        super().__init__("the directory has been moved, removed or unshared, so its path no longer leads to it")


class RemovedError(RefusedError):
    def __init__(self) -> None:
        super().__init__(REMOVED)


class Name(NamedTuple):
    holder: Cap
    entry: Entry


def names_on(place: GridPath, trail: list[Cap]) -> list[Name]:
    """`trail` is the directories that the path led through, from its root."""
    steps = list(zip(trail, place.names, trail[1:], strict=False))
    if isinstance(place.root, str):
        steps.append((place.grid.aliases.directory.cap, clean_alias(place.root), trail[0]))
    return [Name(holder, Entry.for_cap(name, cap)) for holder, name, cap in steps]


def lost_of(names: list[Name], found: list[Entry | None]) -> list[Name]:
    return [name for name, now in zip(names, found, strict=True) if not (now and now.names_same(name.entry))]


class Share:
    """Questions about one directory share a read, but only one that begins after they were asked."""

    def __init__(self, grid: Grid) -> None:
        self._grid = grid
        self._next: dict[Cap, tuple[list[str], asyncio.Task[dict[str, Entry | None]]]] = {}
        self._turns = WeakValueDictionary[Cap, asyncio.Lock]()

    async def find(self, names: Iterable[tuple[Cap, str]]) -> list[Entry | None]:
        """What each directory has under that name."""
        asked = [(name, self._ask(holder, name)) for holder, name in names]
        return [(await asyncio.shield(read)).get(name) for name, read in asked]

    def _ask(self, holder: Cap, name: str) -> asyncio.Task[dict[str, Entry | None]]:
        if holder not in self._next:
            ignore_failure(task := asyncio.create_task(self._read(holder)))
            self._next[holder] = [], task
        names, task = self._next[holder]
        names.append(name)
        return task

    async def _read(self, holder: Cap) -> dict[str, Entry | None]:
        if (turn := self._turns.setdefault(holder, asyncio.Lock())).locked():
            await asyncio.sleep(GATHER_S)
        async with turn:
            names = list({*self._next.pop(holder)[0]})
            try:
                with vouched():
                    return dict(zip(names, await self._grid.directory(holder).get_each(names), strict=True))
            except NotFoundError:
                return {}
