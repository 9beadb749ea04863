"""Finding a path in one round trip, however deep it lies.

Every request names its file from the root. The directories on the way are remembered, only so that all of them can be
asked at once. An answer counts if the directory above, asked at the same time, still leads there.
"""

import asyncio

from tenfold.base.waiting import abandon
from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry
from tenfold.format.caps import Cap

REMEMBERED = 10_000


class Lookup:
    def __init__(self, grid: Grid, root: Cap) -> None:
        self._grid = grid
        self._root = root
        self._directories: dict[tuple[str, ...], Cap] = {}

    async def trail(self, names: tuple[str, ...]) -> list[Entry]:
        """The entries from the root on, as far as they exist."""
        guesses = [self._root, *(self._directories.get(names[:depth]) for depth in range(1, len(names)))]
        asked = {(cap, name): self._ask(cap, name) for cap, name in zip(guesses, names, strict=False) if cap}
        trail = [Entry.for_cap("", self._root)]
        try:
            for depth, name in enumerate(names):
                if not ((cap := trail[-1].cap) and cap.directory):
                    break
                self._remember(names[:depth], cap)
                if not (entry := await (asked.get((cap, name)) or self._ask(cap, name))):
                    break
                trail.append(entry)
        finally:
            abandon(asked.values())
        return trail

    def _ask(self, directory: Cap, name: str) -> asyncio.Task[Entry | None]:
        return asyncio.create_task((self._grid.path(directory) / name).find())

    def _remember(self, names: tuple[str, ...], cap: Cap) -> None:
        self._directories[names] = cap
        if len(self._directories) > REMEMBERED:
            del self._directories[next(iter(self._directories))]
