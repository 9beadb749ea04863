"""Whether a directory has a name elsewhere too, so that it must be shown as a symlink.

Its register is not enough. A move that was killed leaves a token there which may stand for no name, and a directory
that is wrongly shown as a symlink is left out of backups. Nothing records where that token's row is, so it is looked
for in all that the member can reach.
"""

import asyncio
from collections import OrderedDict
from contextlib import suppress

from tenfold.base.tasks import Tasks, until_one_ends
from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import HIDDEN, Entry
from tenfold.client.directory.nesting import Edge
from tenfold.client.directory.register import Register
from tenfold.errors import NotFoundError, TenfoldError
from tenfold.format.caps import Cap

_REMEMBERED = 16_384
_POLL_S = 0.25


class Namesakes:
    def __init__(self, grid: Grid) -> None:
        self._grid = grid
        self._seen: OrderedDict[tuple[Cap | None, int], Edge | None] = OrderedDict()
        """For a directory and a token, its row as this mount last saw it. None if a search did not find one."""
        self._failures: dict[tuple[Cap | None, int], TenfoldError] = {}
        """Of each last search that could not tell."""
        self._searches: Tasks[tuple[Cap | None, int]] = Tasks()

    async def close(self) -> None:
        await self._searches.close()

    async def has_any(self, holder: Cap, entry: Entry) -> bool:
        """For an entry that has a register. One that `ln` has made takes any other token for a name."""
        self._note(entry, entry.token, Edge(holder, entry))
        register = Register(self._grid, entry)
        if not (others := {*await register.tokens()} - {entry.token}):
            return False
        if not entry.owned or others & await register.confirmed():
            return True
        return any(await asyncio.gather(*(self._is_a_name(entry, token) for token in others)))

    async def _is_a_name(self, entry: Entry, token: int) -> bool:
        if await self._is_where_seen(entry, token):
            return True
        key = entry.cap, token
        edge = self._seen.get(key)
        if key in self._seen and (not edge or edge.entry.hidden):  # Only a name can have moved since.
            return False
        self._searches.start(key, self._search(entry, token))
        await self._searches.wait(key)
        if failure := self._failures.get(key):
            raise failure
        return await self._is_where_seen(entry, token)

    async def _is_where_seen(self, entry: Entry, token: int) -> bool:
        """A hidden row may have become the name since."""
        if edge := self._seen.get((entry.cap, token)):
            with suppress(NotFoundError):
                other = await self._grid.directory(edge.holder).get(edge.entry.name.partition(HIDDEN)[0])
                if other and other.names_same(entry) and other.token == token:
                    self._note(entry, token, Edge(edge.holder, other))
                    return True
        return False

    async def _search(self, entry: Entry, token: int) -> None:
        """A move that is still running soon takes its spare token out, which ends the search."""

        async def walk() -> None:
            self._note(entry, token, await self._grid.trash.row_of(entry, token))

        async def watch() -> None:
            while {entry.token, token} <= {*await Register(self._grid, entry).tokens()}:
                await asyncio.sleep(_POLL_S)

        try:
            await until_one_ends(walk(), watch())
            self._failures.pop((entry.cap, token), None)
        except TenfoldError as error:
            self._failures[entry.cap, token] = error

    def _note(self, entry: Entry, token: int, edge: Edge | None) -> None:
        self._seen[entry.cap, token] = edge
        if len(self._seen) > _REMEMBERED:
            self._seen.popitem(last=False)
