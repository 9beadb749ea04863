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
from tenfold.errors import NotFoundError, TenfoldError
from tenfold.format.caps import Cap

GATHER_S = 0.03
"""While many steps run, a read waits this long for more questions. A lone step never waits."""


class ElsewhereError(TenfoldError):
    def __init__(self) -> None:
        super().__init__("the directory has been moved, removed or unshared, so its path no longer leads to it")


class Name(NamedTuple):
    holder: Cap
    entry: Entry


def names_on(place: GridPath, trail: list[Cap]) -> list[Name]:
    """`trail` is the directories that the path led through, from its root."""
    steps = list(zip(trail, place.names, trail[1:], strict=False))
    if isinstance(place.root, str):
        steps.append((place.grid.aliases.directory.cap, clean_alias(place.root), trail[0]))
    return [Name(holder, Entry.for_cap(name, cap)) for holder, name, cap in steps]


class Share:
    """Questions about one directory share a read, but only one that begins after they were asked."""

    def __init__(self, grid: Grid) -> None:
        self._grid = grid
        self._next: dict[Cap, tuple[list[str], asyncio.Task[dict[str, Entry | None]]]] = {}
        self._turns = WeakValueDictionary[Cap, asyncio.Lock]()

    async def lost(self, names: Iterable[Name]) -> list[Name]:
        """Those that are gone, or lead to something else. All are read at once."""
        asked = [(name, self._ask(name)) for name in names]
        found = [(name, (await asyncio.shield(read)).get(name.entry.name)) for name, read in asked]
        return [name for name, now in found if not (now and now.names_same(name.entry))]

    def _ask(self, name: Name) -> asyncio.Task[dict[str, Entry | None]]:
        if name.holder not in self._next:
            ignore_failure(task := asyncio.create_task(self._read(name.holder)))
            self._next[name.holder] = [], task
        names, task = self._next[name.holder]
        names.append(name.entry.name)
        return task

    async def _read(self, holder: Cap) -> dict[str, Entry | None]:
        if (turn := self._turns.setdefault(holder, asyncio.Lock())).locked():
            await asyncio.sleep(GATHER_S)
        async with turn:
            names = list({*self._next.pop(holder)[0]})
            try:
                return dict(zip(names, await self._grid.directory(holder).get_each(names), strict=True))
            except NotFoundError:
                return {}
