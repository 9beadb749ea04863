"""The part of a local tree that `cp -r` sends in one step. See `client/directory/adding/planting.py`.

It takes only what is plain. The rest, with every fault, is left to the ordinary copy.
"""

from collections.abc import Collection
from contextlib import suppress
from typing import Self

from tenfold.base.database_files import database_of
from tenfold.cli.ends import Item, LocalEnd
from tenfold.client.directory.adding.copier import SMALL_BYTES
from tenfold.client.directory.adding.planting import FEWEST_NAMES, MOST_BYTES, MOST_NAMES, Names, NewDirectory
from tenfold.client.directory.directory import Upload
from tenfold.client.directory.entry import Kind
from tenfold.errors import BadInputError


class TreePart:
    def __init__(self) -> None:
        self.taken: dict[Names, tuple[LocalEnd, Item]] = {}
        self.new: dict[Names, NewDirectory | Upload] = {}
        """The same, as they are to be sent."""
        self.children: dict[Names, list[LocalEnd]] = {}
        """All of each directory that is taken."""
        self.size = 0

    @classmethod
    async def of(cls, top: LocalEnd, item: Item, above: Collection[object]) -> Self | None:
        """Depth first, so that a cut leaves few directories unfinished. None if it would be too small."""
        self, met = cls(), {*above, item.identity}
        waiting = await self._take((), top, item)
        while waiting and len(self.taken) <= MOST_NAMES:
            names, end = waiting.pop()
            with suppress(OSError, BadInputError):
                item = await end.item()
                if item.kind is Kind.DIRECTORY and item.identity not in met:
                    met.add(item.identity)
                    waiting += await self._take(names, end, item)
                elif item.kind is Kind.FILE and item.size <= min(SMALL_BYTES, MOST_BYTES - self.size):
                    await self._take(names, end, item)
        return self if len(self.taken) > FEWEST_NAMES else None

    async def _take(self, names: Names, end: LocalEnd, item: Item) -> list[tuple[Names, LocalEnd]]:
        """Returns what is to be looked at next, from the end. A database stays with its logs."""
        if item.kind is Kind.FILE:
            self.new[names] = Upload(end.name, end.opened, item.mode, item.mtime_ns, await end.digest(item))
            self.size += item.size
        else:
            self.children[names] = await end.children()
            self.new[names] = NewDirectory(item.mode, item.mtime_ns)
        self.taken[names] = end, item
        children = self.children.get(names, [])
        apart = {name for one in children if (database := database_of(one.name)) for name in (one.name, database)}
        return [((*names, one.name), one) for one in reversed(children) if one.name not in apart]
