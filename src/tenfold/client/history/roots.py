"""Restoring through an alias that has been removed, given to another directory, or left with a deleted one.

The old tree goes into the directory that has the alias now if that has become of the old one, or if it is the member's
alone. Otherwise the alias gets a new directory with fresh keys. No cap is lost: what had the alias, and the old
directory if it still exists, get aliases of their own.

A tree whose caps could not be taken back gets nothing, since a thief could destroy it again. It is set aside unread.
"""

from collections.abc import Iterator
from typing import NamedTuple

from tenfold.client.directory.aliases import is_top
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.location import Location, Places
from tenfold.client.directory.names import clean_alias
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.history.names import is_same, may_be_left
from tenfold.client.history.planning import Action, Change
from tenfold.errors import ConflictError
from tenfold.format.caps import Cap


class Root(NamedTuple):
    """Where the tree that an alias had then is to go."""

    then: Entry
    now: Entry | None
    cap: Cap | None
    """Of the directory, unless that has yet to be made."""
    aside: tuple[Entry, ...] = ()

    @classmethod
    async def of(cls, path: Location, then: Entry, *, is_exposed: bool) -> "Root":
        grid, alias = path.grid, clean_alias(str(path.root))
        now = await grid.aliases.directory.get(alias) if await grid.aliases.all() else None
        is_there = bool(now and now.cap and await may_be_left(grid, now.cap))
        if now and is_there and not is_exposed and (is_same(then, now) or (is_top(now) and not now.given)):
            return cls(then, now, now.cap)
        is_left = await may_be_left(grid, then.write_cap)
        if is_left and not (is_there or is_top(then)):  # It lies in a tree, so it stays there.
            return cls(then, now, then.cap)
        is_left &= then.cap not in (await grid.aliases.all()).values()
        return cls(then, now, None, (*[then] * is_left, *filter(None, [now] * is_there)))

    def changes(self) -> Iterator[Change]:
        for entry in self.aside:
            yield Change(Action.MOVE, f"{aside_name(entry)}:", f"from {entry.name}:")
        if not (self.now and self.now.cap == self.cap):
            yield Change(Action.UNDELETE if self.cap else Action.CREATE, f"{self.then.name}:")

    async def make(self, grid: Places) -> Cap:
        """If this is cut off, the alias is missing or has an empty directory, and a repeat goes on from there."""

        async def free_alias(rows: Rows) -> None:
            there = await rows.get(name)
            if (there and there.cap) != (self.now and self.now.cap):
                raise ConflictError(f"the alias {name!r} was changed meanwhile, so nothing was restored")
            for entry in self.aside:
                await rows.set(aside_name(entry), entry.but(name=aside_name(entry)))
            await rows.set(name, self.then if self.cap else None)

        if self.now and self.cap and self.now.cap == self.cap:
            return self.cap
        name = self.then.name
        await grid.aliases.make()
        await grid.aliases.directory.edit(free_alias)
        return self.cap or await grid.aliases.create(name)


def aside_name(alias: Entry) -> str:
    """For a cap whose alias another needs."""
    return f"{alias.name[:40]}-{alias.cap.index[:4].hex() if alias.cap else ''}"
