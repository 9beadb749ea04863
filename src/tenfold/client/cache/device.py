"""One device's memory: bounded, kept in its folder between runs, and never needed for a right answer."""

import math
from collections import OrderedDict
from functools import partial
from pathlib import Path

from tenfold.client.cache.contents import Contents
from tenfold.client.cache.database import Database
from tenfold.client.cache.floors import Floors
from tenfold.client.cache.sessions import Sessions
from tenfold.client.cache.siblings import Siblings
from tenfold.client.cache.views import Views
from tenfold.protocol.file.saving import Session

MAX_MEMORY_BYTES = 32 << 20
MAX_DISK_BYTES = 256 << 20
_FILE_BYTES = 2048


class DeviceCache:
    """Without a folder, all is forgotten at the end."""

    def __init__(self, folder: Path | None) -> None:
        self.database = Database(folder)
        self.floors = Floors(self.database, folder / "floors" if folder else None)
        self.sessions = Sessions(self.database)
        self.views = Views(self.database)
        self.siblings: Siblings | None = None
        self._files: OrderedDict[bytes, tuple[Contents, int]] = OrderedDict()
        """Each with the bytes that it is counted for, the least recently used first."""
        self._bytes = 0
        self._changed: set[bytes] = set()

    def contents(self, index: bytes, read_key: bytes) -> Contents:
        """Ask again for each operation. What an earlier call gave still works, but may no longer be kept."""
        if not read_key:
            return Contents(read_key)
        if index in self._files and (contents := self._files[index][0]).read_key == read_key:
            self._files.move_to_end(index)
            return contents
        contents = Contents(read_key, partial(self._on_change, index))
        if sealed := self.database.get("contents", index):
            contents.unseal(sealed)
        self._count(index, contents)
        return contents

    def take_edits_while_idle(self) -> None:
        """For a connection whose event loop no member's program can block."""
        if self.siblings:
            self.siblings.never_blocks = True

    def session(self, index: bytes, read_key: bytes, now_s: float) -> Session:
        """To be put back. A command may have saved the file while a mount or a folder paused, and left its claim."""
        own = self.sessions.take(index)
        if own and own.has_paused(now_s) and (newer := self.sessions.take_newer(index, own)):
            self.contents(index, read_key).unseal(self.database.get("contents", index) or b"")
            newer.rival_at, own = own.rival_at, newer
        if own and own.saved_at == -math.inf:
            self.floors.catch_up(index)  # A header with an older floor could pass for a twin of that process's last.
        return own or Session()

    def close(self) -> None:
        self.floors.save()
        self.sessions.save()
        self._evict(0)
        self.database.close()

    def _on_change(self, index: bytes, contents: Contents) -> None:
        if index in self._files and self._files[index][0] is contents:
            self._changed.add(index)
            self._count(index, contents)

    def _count(self, index: bytes, contents: Contents) -> None:
        size = contents.size_bytes + _FILE_BYTES
        self._bytes += size - self._files.pop(index, (contents, 0))[1]
        self._files[index] = contents, size
        if self._bytes > MAX_MEMORY_BYTES:
            self._evict(MAX_MEMORY_BYTES * 31 // 32)

    def _evict(self, kept_bytes: int) -> None:
        """The changed ones go to the disk."""

        def change() -> None:
            self.database.put("contents", {index: old.sealed() if old.size_bytes else None for index, old in leaving})
            self.database.trim("contents", MAX_DISK_BYTES)

        leaving, gone = [], []
        while self._bytes > kept_bytes:
            index, (contents, size) = self._files.popitem(last=False)
            self._bytes -= size
            gone.append(contents)
            if index in self._changed:
                self._changed.remove(index)
                leaving.append((index, contents))
        if leaving:
            self.database.changing(change)
        for contents in gone:
            contents.clear()
