"""All that the app holds while it runs: its settings, a connection for the pages, and the synced folders."""

import asyncio
import itertools
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Any

import msgspec

from tenfold.base.tasks import Tasks
from tenfold.client.api.grid import Grid, connect
from tenfold.client.directory.path import GridPath
from tenfold.config.keys import KEYS_FILE
from tenfold.config.records import read_record, write_record
from tenfold.frontends.app.folder import RunningFolder
from tenfold.frontends.app.listings import Listings
from tenfold.frontends.app.needs import Notifier, needs_of
from tenfold.frontends.app.space import Space

_SETTINGS_FILE = "app.json"
_LOOK_S = 2.0


class Settings(msgspec.Struct):
    folders: dict[str, str] = {}
    """By local folder, the place on the grid. That starts with an alias, so no cap is written down."""
    pins: dict[str, str] = {}
    """By local folder, the mark of the directory that the member chose."""
    has_saved_code: bool = False


class RunningDevice:
    grid: Grid
    """Only once the device has joined."""

    def __init__(self, home: Path, stop: asyncio.Event) -> None:
        self.home, self.stop = home, stop
        self.settings = read_record(file, Settings) if (file := home / _SETTINGS_FILE).exists() else Settings()
        self.folders: dict[str, RunningFolder] = {}
        self.notices: list[str] = []
        """What has just been done, for the next page to say."""
        self.walked: dict[str, Any] = {}
        """What walks through whole trees have found since the last change. A page shows it while it walks again."""
        self.listings, self.space = Listings(), Space()
        self.has_joined = False
        self._stack = AsyncExitStack()

    async def connect(self) -> None:
        """Starts all, if the device has joined since the last call. A command may have done that."""
        if self.has_joined or not (self.home / KEYS_FILE).exists():
            return
        self.grid = await self._stack.enter_async_context(connect(self.home))
        self.has_joined = True
        self.folders = {top: self._started(top) for top in self.settings.folders}
        (tasks := Tasks[None]()).start(None, self._keep_notifying())
        self._stack.push_async_callback(tasks.close)
        self._stack.push_async_callback(self.space.close)

    def add_folder(self, place: GridPath, top: Path) -> None:
        self.settings.folders[str(top)], self.settings.pins[str(top)] = str(place), place.pin
        self.folders[str(top)] = self._started(str(top))
        self.save()

    async def remove_folder(self, folder: RunningFolder) -> None:
        del self.settings.folders[str(folder.top)], self.folders[str(folder.top)]
        self.settings.pins.pop(str(folder.top), None)
        self.save()
        await folder.close()

    def save(self) -> None:
        write_record(self.home / _SETTINGS_FILE, self.settings)

    async def close(self) -> None:
        await asyncio.gather(*(folder.close() for folder in self.folders.values()), self._stack.aclose())

    def _started(self, top: str) -> RunningFolder:
        return RunningFolder(self.home, self.settings.folders[top], Path(top), self.settings.pins.get(top, ""))

    async def _keep_notifying(self) -> None:
        notifier = Notifier()
        while True:
            await asyncio.sleep(_LOOK_S)
            notifier.tell(itertools.chain(*(needs_of(one.top, one.status()) for one in self.folders.values())))
