"""Room that a store has really taken, so that no other program can have it.

The store counts it as free, and any write that finds the disk full gets some of it. A store whose disk another program
has filled is then like one that has filled its own: it refuses growth, and has room to edit, delete and clean up.
The ballast in `volume.py` is the last resort after that. The file has no meaning, and may be deleted at any time.
"""

import threading
from contextlib import suppress
from functools import partial
from typing import Any

from tenfold.store.disk import Disk
from tenfold.store.errors import DiskFullError
from tenfold.store.volume import NO_SPACE, Volume, noise

NAME = "reserve"
LEAST_BYTES, MOST_BYTES = 8 << 20, 1 << 30
STEP_BYTES = 256 << 10
_USED_PART = 4
_FREE_PART = 16
"""It grows to no more than such a part of what others have left free."""


class ReservingDisk:
    """A `Disk`. Writes may come from the event loop and from a thread at once."""

    def __init__(self, disk: Disk) -> None:
        self._disk, self._lock = disk, threading.Lock()
        self.held_bytes = self._measure()
        self._footprint_bytes = 0
        """What the store and its reserve have lately taken together."""

    def __getattr__(self, name: str) -> Any:
        setattr(self, name, method := getattr(self._disk, name))
        return method

    def __str__(self) -> str:
        return str(self._disk)

    def free_bytes(self) -> int:
        free_bytes = self._disk.free_bytes()
        return 0 if not free_bytes and self._disk.lacks_inodes() else free_bytes + self.held_bytes

    def write(self, name: str, offset: int, *pieces: bytes | memoryview) -> None:
        while True:
            try:
                return self._disk.write(name, offset, *pieces)
            except OSError as error:
                if error.errno not in NO_SPACE or not self.held_bytes or self._needs_inode(name):
                    raise
            self._cut(self.held_bytes - STEP_BYTES - sum(map(len, pieces)))

    async def resize(self, volume: Volume, used_bytes: int, working_bytes: int, limit_bytes: int | None) -> None:
        """It stays within the volunteer's limit. On a full disk it takes back only what the store itself has freed.

        `working_bytes` is what the store keeps free for its logs and its cleaner. A nearly empty one needs less.
        """
        wanted = min(max(LEAST_BYTES, used_bytes // _USED_PART + min(working_bytes, 2 * used_bytes)), MOST_BYTES)
        if limit_bytes is not None:
            wanted = min(wanted, max(0, limit_bytes - used_bytes) // 4)
        with suppress(DiskFullError):
            if self.held_bytes > 2 * wanted or self._measure() < self.held_bytes:
                await volume.try_write(partial(self._cut, wanted))
            wanted = min(wanted, max(self._footprint_bytes - used_bytes, self.free_bytes() // _FREE_PART))
            if self.held_bytes < wanted * 7 // 8 and self._may_grow(wanted):
                while self._may_grow(wanted):
                    await volume.try_write(partial(self._grow, volume))
                await volume.try_write(partial(self._sync, volume))
        self._footprint_bytes = max(used_bytes + self.held_bytes, min(self._footprint_bytes, used_bytes + wanted))

    def _needs_inode(self, name: str) -> bool:
        """Giving up room would not help such a write."""
        with suppress(OSError):
            self._disk.size(name)
            return False
        return self._disk.lacks_inodes()

    def _may_grow(self, wanted_bytes: int) -> bool:
        return self.held_bytes + STEP_BYTES <= wanted_bytes and self._disk.free_bytes() > 2 * STEP_BYTES

    def _measure(self) -> int:
        try:
            return self._disk.size(NAME)
        except OSError:
            return 0

    def _grow(self, volume: Volume) -> None:
        with self._lock:
            self._disk.write(NAME, self.held_bytes, noise(self.held_bytes + 1, STEP_BYTES))
            self.held_bytes += STEP_BYTES
            volume.write_back(NAME)

    def _sync(self, volume: Volume) -> None:
        with self._lock:
            if self.held_bytes:
                volume.sync(NAME)
                volume.sync(None)

    def _cut(self, size: int) -> None:
        with self._lock:
            if size <= 0 or self._measure() < self.held_bytes:
                self.held_bytes = 0
                with suppress(FileNotFoundError):  # One that somebody has deleted keeps its room until this closes it.
                    self._disk.remove(NAME)
            elif size < self.held_bytes:
                self._disk.truncate(NAME, size)
                self.held_bytes = size
                self._disk.sync(NAME)  # Some filesystems give the blocks out again only after that.
