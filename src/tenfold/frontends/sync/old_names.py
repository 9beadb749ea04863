"""Whether the other names of a directory are all in the trash, as after a move that was killed.

Its register counts those too, but no deletion shows under them. Nothing records where a name is, so the trashes of the
synced tree are searched. A token that was found there stays so, since restoring it is a move, which takes another.
"""

import asyncio
import math

from tenfold.base import system
from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.register import Register
from tenfold.client.directory.walking import Place, Walk
from tenfold.format.caps import Cap, WriteCap

PAUSE_S = 600.0
"""Between two searches for one name, which read every directory."""


class OldNames:
    def __init__(self, grid: Grid, top: Cap) -> None:
        self._grid, self._top = grid, top
        self._trashed: set[tuple[Cap | None, int]] = set()
        self._sought_at: dict[tuple[Cap | None, int], float] = {}
        self._lock = asyncio.Lock()

    async def are_all_in_trash(self, entry: Entry) -> bool:
        if not (entry.register and isinstance(self._top, WriteCap)):
            return False
        register = Register(self._grid, entry)
        tokens, others = await asyncio.gather(register.tokens(), register.unconfirmed())
        if set(tokens) != {entry.token, *others}:
            return False
        names = {(entry.cap, token) for token in others}
        async with self._lock:
            if any(system.now() > self._sought_at.get(name, -math.inf) + PAUSE_S for name in names - self._trashed):
                walk = await Walk(self._grid).through([Place.of(self._top)])
                filed = (item.entry for item in walk.items if item.label and not item.row)
                self._trashed = {(one.cap, one.token) for one in filed if one.register and one.counted}
                self._sought_at |= dict.fromkeys(names, system.now())
        return names <= self._trashed
