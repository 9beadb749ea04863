"""Finding a file and its version in one round trip.

The cap that a path last led to is remembered, only so that its file can be asked while the path is looked up again.
"""

import asyncio
from contextlib import suppress

from tenfold.base.waiting import abandon
from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.errors import NotDirectoryError, PathError
from tenfold.client.directory.location import Info
from tenfold.client.directory.moves.copies import may_have_moved_out
from tenfold.client.directory.path import GridPath
from tenfold.client.read.reader import SMALL_FILE_BYTES
from tenfold.errors import DeletedError, NotFoundError, TenfoldError
from tenfold.format.caps import Cap

REMEMBERED = 10_000

Names = tuple[str, ...]


class Lookup:
    """For use on the connection's loop."""

    def __init__(self, grid: Grid, root: Cap, place: GridPath) -> None:
        self._grid = grid
        self._top, self._place = Entry.for_cap("", root), place
        self._caps: dict[Names, Cap] = {}

    @property
    def root(self) -> Cap:
        assert self._top.cap
        return self._top.cap

    async def anchor(self) -> None:
        """From now on the root is followed through any number of moves to fresh keys."""
        self._top = await self._place.anchor(self.root)

    async def trail(self, names: Names) -> list[Entry]:
        """The entries from the root on, as far as they exist."""
        try:
            trail = await self._known_trail(GridPath(self._grid, root := self.root, names))
            if not names:
                await self._grid.file(root).stat()
        except NotDirectoryError:
            return await self.trail(names[:-1])
        except DeletedError:  # Someone may have been removed from the share.
            if not await self._has_moved(root):
                raise
            return await self.trail(names)
        if may_have_moved_out(self._grid.file(root).last_seen) and await self._has_moved(root):
            return await self.trail(names)
        if len(trail) > len(names) and trail[-1].cap:
            self.remember(names, trail[-1].cap)
        return trail

    async def lasting_root(self) -> GridPath:
        """For a long job. By the member's own name for it, if that still holds, paths follow its fresh keys."""
        with suppress(NotFoundError, PathError):
            if (await self._place.entry()).cap == self.root:
                return self._place
        await self.trail(())
        return GridPath(self._grid, self.root)

    async def _has_moved(self, root: Cap) -> bool:
        self._top = await self._place.directory_after(self._top) or self._top
        return self.root != root

    def as_named(self, names: Names) -> GridPath:
        """Only by this path does a link to a named share take a fresh key."""
        return GridPath(self._grid, self._place.root, (*self._place.names, *names))

    async def _known_trail(self, path: GridPath) -> list[Entry]:
        with suppress(DeletedError):
            trail = await path.known_trail()
            linked = (self._grid.file(entry.cap).last_seen for entry in trail if entry.grant and entry.cap)
            if not (trail[-1].grant or any(map(may_have_moved_out, linked))):
                return trail
        with suppress(NotFoundError, PathError):
            await self.as_named(path.names).known_trail()
        return await path.known_trail()

    async def trail_to_edit(self, names: Names) -> list[Entry]:
        """The file is claimed meanwhile."""
        await GridPath(self._grid, self.root, names).expect_edit(0, SMALL_FILE_BYTES)
        return await self.trail(names)

    async def described_trail(self, names: Names) -> tuple[list[Entry], Info | None]:
        """With the last entry's size and version, if its cap was guessed right."""
        if not (guess := self._caps.get(names)):
            return await self.trail(names), None
        asked = asyncio.create_task(self._grid.file(guess).stat())
        try:
            trail = await self.trail(names)
            with suppress(TenfoldError):
                if trail[-1].cap == guess:
                    stat = await asked
                    return trail, Info(trail[-1], stat.size, trail[-1].modified_ns(stat), stat.last_change)
            return trail, None
        finally:
            abandon([asked])

    def remember(self, names: Names, cap: Cap) -> None:
        self._caps.pop(names, None)
        self._caps[names] = cap
        if len(self._caps) > REMEMBERED:
            del self._caps[next(iter(self._caps))]
