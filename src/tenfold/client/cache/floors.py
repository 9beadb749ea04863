"""The newest saved version that this device has seen of each file. It never accepts an older one."""

import asyncio
import contextlib
import struct
import zlib
from pathlib import Path

from tenfold.client.cache.database import Database
from tenfold.format.statements import NO_VERSION, Version

_ENTRY = struct.Struct(">Q32s")
SAVE_AFTER_S = 5.0
_MAX_IN_MEMORY = 100_000


class Floors:
    """A second line of defence behind the quorums."""

    def __init__(self, database: Database, old_folder: Path | None) -> None:
        self._database = database
        self._old_folder = old_folder
        self._floors: dict[bytes, Version] = {}
        self._unsaved: dict[bytes, Version | None] = {}
        self._timer: asyncio.TimerHandle | None = None

    def get(self, index: bytes) -> Version:
        if self._old_folder:
            self._take_over(self._old_folder)
        floor = self._floors.get(index)
        if floor is None:
            if len(self._floors) >= _MAX_IN_MEMORY:
                self.save()
                self._floors.clear()
            floor = self._floors[index] = self._load(index)
        return floor

    def catch_up(self, index: bytes) -> None:
        """With what other processes have left since this one last looked."""
        self.raise_to(index, self._load(index))

    def raise_to(self, index: bytes, version: Version) -> None:
        if version > self.get(index):
            self._floors[index] = version
            self._save_soon(index, version)

    def forget(self, index: bytes) -> None:
        """A deleted file takes no room on the disk. Its holders keep it deleted."""
        self._save_soon(index, None)

    def save(self) -> None:
        def change() -> None:
            news = ((index, new) for index, new in self._unsaved.items() if not new or new > self._load(index))
            self._database.put("floors", {index: new and _ENTRY.pack(*new) for index, new in news})

        if self._timer:
            self._timer.cancel()
        self._timer = None
        if self._unsaved and (self._database.changing(change) or len(self._unsaved) >= _MAX_IN_MEMORY):
            self._unsaved = {}

    def _take_over(self, folder: Path) -> None:
        """Format 1 kept a file for each floor in this folder."""
        self._old_folder = None
        with contextlib.suppress(OSError):
            for path in folder.iterdir():
                entry, check = (raw := path.read_bytes())[:-4], raw[-4:]
                with contextlib.suppress(ValueError, struct.error):
                    if zlib.crc32(entry).to_bytes(4) == check:
                        self._unsaved[bytes.fromhex(path.name)] = Version(*_ENTRY.unpack(entry))
            self._floors = {index: max(self._load(index), old) for index, old in self._unsaved.items() if old}
            self.save()
            if not self._unsaved:
                import shutil

                shutil.rmtree(folder)

    def _save_soon(self, index: bytes, version: Version | None) -> None:
        self._unsaved[index] = version
        self._timer = self._timer or asyncio.get_running_loop().call_later(SAVE_AFTER_S, self.save)

    def _load(self, index: bytes) -> Version:
        entry = self._database.get("floors", index)
        return Version(*_ENTRY.unpack(entry)) if entry else NO_VERSION
