"""One synced folder, kept running. Whatever would end `tenfold sync` is shown, and the folder is tried again.

It has a thread of its own. On the pages' loop, a large first upload would hold up each page for seconds.
"""

import asyncio
import logging
from pathlib import Path

from tenfold.base.tasks import until_one_ends
from tenfold.client.api.grid import connect
from tenfold.client.api.loop_thread import LoopThread
from tenfold.client.directory.names import fold
from tenfold.client.directory.path import GridPath
from tenfold.errors import TenfoldError
from tenfold.frontends.app.rendering import explained
from tenfold.frontends.sync.choices import read_choices
from tenfold.frontends.sync.memory.copies import check_not_bare
from tenfold.frontends.sync.reporting.health import LOOKING, Health, State, read_health, state_of
from tenfold.frontends.sync.reporting.status import Status, is_running, read_running_status, with_health
from tenfold.frontends.sync.running import LOOK_S, sync

log = logging.getLogger(__name__)

_RETRY_S = 10.0


class RunningFolder:
    def __init__(self, home: Path, place: str, top: Path, pin: str) -> None:
        self.place, self.top, self._home, self._pin = place, top, home, pin
        self._failure: Health | None = None
        self._has_begun = False
        self._thread, self._stop = LoopThread(), asyncio.Event()
        work = until_one_ends(self._keep_syncing(), self._stop.wait())
        self._ended = asyncio.run_coroutine_threadsafe(work, self._thread.loop)

    def status(self, *, scanning: bool = False) -> Status:
        """What an earlier run left never passes for all being saved. `scanning` is slow, but misses no late write."""
        try:
            check_not_bare(self.top, self._home)
            status, is_paused = read_running_status(self.top, scanning=scanning), read_choices(self.top).is_paused
        except (TenfoldError, OSError) as error:
            return with_health(Status(), _health_after(error))
        if is_paused:  # The folder itself says so only a moment later.
            return with_health(status or Status(), Health(State.PAUSED, "paused"))
        if self._failure:
            return with_health(Status(), self._failure)
        if not status and self._has_begun and (health := read_health(self.top, running=True)).cause:
            return with_health(Status(), health)
        if not status or status.state is State.PAUSED or (status.state is not State.OFFLINE and not self._has_begun):
            return with_health(Status(), Health(State.BEHIND, LOOKING))
        return status

    def path_of(self, place: GridPath) -> str | None:
        """Where it has that place, if it does."""
        own = place.grid.path(self.place)
        is_inside = own.root == place.root and own.names == place.names[: len(own.names)]
        return fold("/".join(place.names[len(own.names) :])) if is_inside else None

    async def close(self) -> None:
        self._thread.loop.call_soon_threadsafe(self._stop.set)
        await asyncio.wrap_future(self._ended)
        await asyncio.to_thread(self._thread.close)

    async def _keep_syncing(self) -> None:
        while True:
            try:
                while is_running(self.top):  # By a command. Its status is as good, and the app takes over when it ends.
                    self._begin()
                    await asyncio.sleep(LOOK_S)
                # A folder tells its connection which trash to spare and which changes to log, so each has its own.
                async with connect(self._home) as grid:
                    grid.cache.take_edits_while_idle()
                    await sync(grid, grid.path(self.place).pinned(self._pin), self.top, self._begin)
            except Exception as error:  # The other folders go on.
                if (failure := _health_after(error)) != self._failure:
                    is_bug = not isinstance(error, TenfoldError | OSError)
                    log.warning("%s is not synced: %s", self.top, failure.cause, exc_info=is_bug)
                self._failure = failure
            await asyncio.sleep(_RETRY_S)

    def _begin(self) -> None:
        self._failure, self._has_begun = None, True


def _health_after(error: Exception) -> Health:
    return Health(state_of(error) if isinstance(error, TenfoldError) else State.BEHIND, explained(error))
