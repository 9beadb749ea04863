"""All that the app holds while it runs: its settings, a connection for the pages, and the synced folders."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Iterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from tenfold.base.tasks import Tasks
from tenfold.client.api.grid import Grid, connect
from tenfold.client.directory.errors import EntryExistsError
from tenfold.client.directory.moves.leaving import HOME
from tenfold.client.directory.path import GridPath
from tenfold.config.keys import KEYS_FILE
from tenfold.config.records import read_record, write_record
from tenfold.errors import BadInputError, TenfoldError
from tenfold.frontends.app import first_use
from tenfold.frontends.app.folder import RunningFolder
from tenfold.frontends.app.listings import Listings
from tenfold.frontends.app.needs import Notifier, needs_of, news_of_bin
from tenfold.frontends.app.space import Space
from tenfold.frontends.sync.choices import changing_choices, choices_file, read_choices
from tenfold.frontends.sync.reporting.status import is_running
from tenfold.frontends.sync.trees import TOP

_SETTINGS_FILE = "app.json"
_LOOK_S, _JOIN_S = 2.0, 10.0


class Settings(msgspec.Struct):
    folders: dict[str, str] = {}
    """By local folder, the place on the grid. That starts with an alias, so no cap is written down."""
    pins: dict[str, str] = {}
    """By local folder, the mark of the directory that the member chose."""
    has_saved_code: bool = False
    skipped: dict[str, dict[str, str]] = {}
    """By local folder, a copy of its `Choices.skipped`, for when the folder is lost."""


async def provide_home(grid: Grid) -> None:
    if HOME not in await grid.aliases.all():
        with suppress(EntryExistsError):  # A joining that was cut off may be finishing at this moment.
            await grid.aliases.provide(HOME)


class RunningDevice:
    grid: Grid
    """Only once the device has joined."""

    def __init__(self, home: Path, stop: asyncio.Event) -> None:
        self.home, self.stop = home, stop
        self.folders: dict[str, RunningFolder] = {}
        self.notices: list[str] = []
        """What has just been done, for the next page to say."""
        self.walked: dict[str, Any] = {}
        """What walks through whole trees have found since the last change. A page shows it while it walks again."""
        self.listings, self.space = Listings(), Space()
        self.has_joined = False
        self.settings = self._read_settings()
        self.changes = 0
        """How many of the pages' requests are changing something."""
        self._stack, self._tasks = AsyncExitStack(), Tasks[str]()
        self._connecting = asyncio.Lock()
        self._keys: bytes | None = None
        self.is_first: bool | None = None
        """Whether the member's files are those of this device's secret. None until the servers have told."""
        self._joining, self._has_tried = asyncio.Lock(), asyncio.Event()

    async def start(self) -> None:
        await self.connect()
        self._tasks.start("looking", self._keep_looking())
        if self.has_joined:
            self._tasks.start("joining", self._keep_joining())
        else:
            self._has_tried.set()

    async def connect(self) -> None:
        """Starts all anew if the device has joined or got a new key since the last call. A command may do either."""
        async with self._connecting:
            keys = file.read_bytes() if (file := self.home / KEYS_FILE).exists() else None
            if keys is None or keys == self._keys:
                return
            self.grid = await self._stack.enter_async_context(connect(self.home))
            await self._stop_folders()
            self.has_joined, self._keys, self.is_first = True, keys, None
            self.folders = {top: self._started(top) for top in self.settings.folders}

    async def finish_joining(self, *, anew: bool = False) -> bool:
        """Returns False if the invitation has been used on another device. Raises if the servers cannot tell."""
        async with self._joining:
            if not self.is_first:
                self.is_first = await first_use.finish_joining(self.grid, self.home, anew=anew)
            return self.is_first

    async def is_second(self) -> bool:
        """Whether that is known, after one try. A device that has folders is past the question."""
        if not self.settings.folders:
            await self._has_tried.wait()
        return self.is_first is False and not self.settings.folders

    async def leave(self) -> None:
        """So that the device can join again. Its keys are only put aside."""
        async with self._connecting:
            await self._stop_folders()
            (self.home / KEYS_FILE).rename(self.home / f"former-{secrets.token_hex(4)}-{KEYS_FILE}")
            self.has_joined, self.settings, self.folders = False, Settings(), {}
            self.save()

    def folders_with(self, place: GridPath) -> Iterator[tuple[RunningFolder, str]]:
        """Those that have any of it, each with the path of that part."""
        for folder in self.folders.values():
            own = self.grid.path(folder.place)
            if (path := folder.path_of(place)) is not None:
                yield folder, path
            elif (own.root, own.names[: len(place.names)]) == (place.root, place.names):
                yield folder, TOP

    def retry(self) -> None:
        """After a change that may have ended a refusal."""
        for folder in self.folders.values():
            with suppress(TenfoldError, OSError), changing_choices(folder.top) as choices:
                choices.retries += 1

    def add_folder(self, place: GridPath, top: Path) -> None:
        self.settings.folders[str(top)], self.settings.pins[str(top)] = str(place), place.pin
        self.folders[str(top)] = self._started(str(top))
        self.save()

    async def remove_folder(self, folder: RunningFolder) -> None:
        del self.settings.folders[str(folder.top)], self.folders[str(folder.top)]
        self.settings.pins.pop(str(folder.top), None)
        self.settings.skipped.pop(str(folder.top), None)
        self.save()
        await folder.close()
        with suppress(TenfoldError, OSError), changing_choices(folder.top) as choices:  # Its disk may be unplugged.
            choices.merges |= not is_running(folder.top)  # A command may go on syncing it.

    @asynccontextmanager
    async def stopped(self, folder: RunningFolder) -> AsyncIterator[None]:
        async with self._connecting:
            await self.folders[top := str(folder.top)].close()
            try:
                yield
            finally:
                self.folders[top] = self._started(top)

    def note_skipped(self) -> None:
        for top, folder in self.folders.items():
            with suppress(TenfoldError, OSError):
                skipped = read_choices(folder.top).skipped
                if choices_file(folder.top).exists() and skipped != self.settings.skipped.get(top, {}):
                    self.settings.skipped[top] = skipped
                    self.save()

    def save(self) -> None:
        write_record(self.home / _SETTINGS_FILE, self.settings)

    async def close(self) -> None:
        async with self._connecting:
            await self._tasks.close()
            await asyncio.gather(self._stop_folders(), self._stack.aclose())

    def _started(self, top: str) -> RunningFolder:
        return RunningFolder(self.home, self.settings.folders[top], Path(top), self.settings.pins.get(top, ""))

    async def _stop_folders(self) -> None:
        await asyncio.gather(*(folder.close() for folder in self.folders.values()))

    def _read_settings(self) -> Settings:
        if (file := self.home / _SETTINGS_FILE).exists():
            try:
                return read_record(file, Settings)
            except BadInputError as error:
                self.notices.append(f"No folder is being synced, because {error}. Choose your folders again.")
        return Settings()

    async def _keep_joining(self) -> None:
        """Until that is finished, the invitation would work on another device."""
        while True:
            try:
                with suppress(TenfoldError):
                    await self.finish_joining()
                    return
            finally:
                self._has_tried.set()
            await asyncio.sleep(_JOIN_S)

    async def _keep_looking(self) -> None:
        notifier = Notifier()
        while True:
            await asyncio.sleep(_LOOK_S)
            with suppress(TenfoldError, OSError):
                await self.connect()
            self.note_skipped()
            statuses = [(one.top, one.status()) for one in self.folders.values()]
            notifier.tell(need for pair in statuses for need in (*needs_of(*pair), news_of_bin(*pair)) if need)
