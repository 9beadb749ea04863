"""How much room the member has left. That takes every server's count, so it is asked only while a page shows it."""

import math
from contextlib import suppress

from tenfold.base import system
from tenfold.base.tasks import Tasks
from tenfold.client.api.grid import Grid
from tenfold.client.api.usage import Usage, own_usage
from tenfold.errors import TenfoldError

_SOONEST_S, _LATEST_S = 5.0, 120.0


class Space:
    def __init__(self) -> None:
        self._usage: Usage | None = None
        self._asked_at = -math.inf
        self._occasion: object = None
        self._asking = Tasks[None]()

    def last_known(self, grid: Grid, occasion: object) -> Usage | None:
        """It never waits. The servers are asked again sooner if the `occasion` is not that of the last time."""
        if system.now() > self._asked_at + (_LATEST_S if self._usage and occasion == self._occasion else _SOONEST_S):
            self._asked_at, self._occasion = system.now(), occasion
            self._asking.start(None, self._ask(grid))
        return self._usage

    def note_change(self) -> None:
        self._occasion = None

    async def close(self) -> None:
        await self._asking.close()

    async def _ask(self, grid: Grid) -> None:
        with suppress(TenfoldError):
            self._usage = await own_usage(grid.peers)
