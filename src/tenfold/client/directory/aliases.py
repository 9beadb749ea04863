"""A member's short names for caps.

They are a directory on the grid whose cap follows from the member's secret. So every device of theirs has the same
aliases, and the recovery code alone brings them back.
"""

from typing import TYPE_CHECKING

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.errors import EntryExistsError, NoSuchEntryError
from tenfold.client.directory.names import clean_alias
from tenfold.client.directory.table import Change, Table
from tenfold.errors import BadInputError, BygoneError, NotFoundError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import tagged_hash

if TYPE_CHECKING:
    from tenfold.client.api.grid import Grid


class Aliases:
    def __init__(self, grid: "Grid", secret: bytes) -> None:
        if not secret:
            raise BadInputError("this device has no secret, so it cannot keep aliases")
        self._grid = grid
        self._table = Table(grid.file(WriteCap(tagged_hash("aliases", secret), directory=True)))

    async def get(self, name: str) -> Cap:
        name = clean_alias(name)
        try:
            entry = await self._table.get(name)
        except NotFoundError:
            entry = None
        except BygoneError:
            raise BygoneError("your list of aliases", "'tenfold revive' with no argument") from None
        return _cap_of(entry, name)

    async def all(self) -> dict[str, Cap]:
        try:
            return {entry.name: entry.cap for entry in await self._table.entries() if entry.cap}
        except NotFoundError:
            return {}

    async def add(self, name: str, cap: Cap) -> None:
        """Never replaces another cap, of which the alias may be the only copy."""
        name = clean_alias(name)

        def add(old: Entry | None) -> Entry:
            if old and old.cap != cap:
                raise EntryExistsError(f"the alias {name!r} already exists")
            return Entry.for_cap(name, cap)

        await self._swap(name, add)

    async def remove(self, name: str) -> Cap:
        """Forgets the name, not the file, and returns its cap."""
        name = clean_alias(name)
        return _cap_of(await self._swap(name, lambda _: None), name)

    async def revive(self) -> bool:
        """As `File.revive`, for the list itself."""
        return await self._table.file.revive()

    async def _swap(self, name: str, change: Change) -> Entry | None:
        try:
            return await self._table.swap(name, change)
        except NotFoundError:
            await self._grid.create(cap=self._table.file.cap.write_cap())
            return await self._table.swap(name, change)


def _cap_of(entry: Entry | None, name: str) -> Cap:
    if not (entry and entry.cap):
        raise NoSuchEntryError(f"there is no alias {name!r}; 'tenfold alias list' shows yours")
    return entry.cap
