"""Whether a directory has a name elsewhere too, so that it must be shown as a symlink.

Its register is not enough. A move that was killed leaves a token there which may stand for no name, and a directory
that is wrongly shown as a symlink is left out of backups.
"""

import asyncio
from collections import OrderedDict
from contextlib import suppress

from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.register import Register
from tenfold.errors import NotFoundError
from tenfold.format.caps import Cap

_REMEMBERED = 16_384


class Namesakes:
    def __init__(self, grid: Grid) -> None:
        self._grid = grid
        self._seen: OrderedDict[tuple[Cap | None, int], tuple[Cap, str]] = OrderedDict()
        """For a directory and a token, where this mount has seen that name."""

    async def has_any(self, holder: Cap, entry: Entry) -> bool:
        """For an entry that has a register. One that `ln` has made takes any other token for a name."""
        self._seen[entry.cap, entry.token] = holder, entry.name
        if len(self._seen) > _REMEMBERED:
            self._seen.popitem(last=False)
        register = Register(self._grid, entry)
        if not (others := {*await register.tokens()} - {entry.token}):
            return False
        if not entry.owned or others & await register.confirmed():
            return True
        return any(await asyncio.gather(*(self._is_a_name(entry, token) for token in others)))

    async def _is_a_name(self, entry: Entry, token: int) -> bool:
        if place := self._seen.get((entry.cap, token)):
            with suppress(NotFoundError):
                other = await self._grid.directory(place[0]).get(place[1])
                return bool(other and other.names_same(entry) and other.token == token)
        return False
