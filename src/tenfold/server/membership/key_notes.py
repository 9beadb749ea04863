"""What a server writes beside its keys about its data folder. `protocol/membership/rollback.py` says why.

`progress` is one small record, overwritten in place. `substitute` is a log of what the server has done on another
folder while its own is missing, so that the missing one and this log together have forgotten nothing.
"""

import zlib
from collections.abc import Iterator
from contextlib import suppress

import msgspec

from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.rollback import Missing, Progress
from tenfold.store.disk import Disk

_RECORD, _LOG = "progress", "substitute"
_RECORD_BYTES = 512
MAX_LOG_BYTES = 64 << 20


class Joined(msgspec.Struct, array_like=True, tag=0):
    """The substitute folder has joined a group. Its states of this era and later follow, unless the era is 0."""

    group: Group
    era: int


class Changed(msgspec.Struct, array_like=True, tag=1):
    index: bytes
    state: bytes


class Swapped(msgspec.Struct, array_like=True, tag=2):
    """The substitute has gone missing in its turn. What follows is news to it too, should it return."""

    missing: Missing


Entry = Joined | Changed | Swapped


class _Record(msgspec.Struct, array_like=True):
    progress: Progress
    missing: Missing | None
    synced_log_bytes: int
    """A log that ends before this has been damaged, and not merely cut short by a power cut."""


def framed(value: object) -> bytes:
    body = msgspec.msgpack.encode(value)
    length = len(body).to_bytes(4, "little")
    return length + zlib.crc32(length + body).to_bytes(4, "little") + body


def bodies_in(raw: bytes) -> Iterator[bytes]:
    """Of the frames before the first unsound one."""
    at = 0
    while length := int.from_bytes(raw[at : at + 4], "little"):
        body = raw[at + 8 : at + 8 + length]
        if zlib.crc32(raw[at : at + 4] + body).to_bytes(4, "little") != raw[at + 4 : at + 8]:
            return
        yield body
        at += 8 + length


class KeyNotes:
    """Change `progress` and `missing`, or `append`, and then `write`. Disk errors are raised as OSError."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self.progress: Progress | None = None
        self.missing: Missing | None = None
        self._log_bytes = self._written_bytes = self._synced_bytes = 0
        self._unwritten: list[bytes] = []

    def load(self) -> list[Entry]:
        """Blocks. Returns the log."""
        raw = next(bodies_in(self._read(_RECORD)), None)
        if not raw:
            return []
        record = msgspec.msgpack.decode(raw, type=_Record)
        bodies = list(bodies_in(self._read(_LOG))) if record.missing else []
        length = sum(8 + len(body) for body in bodies)
        self.progress = record.progress
        if length < record.synced_log_bytes:
            return []
        self.missing, self._synced_bytes = record.missing, record.synced_log_bytes
        self._log_bytes = self._written_bytes = length
        return [msgspec.msgpack.decode(body, type=Entry) for body in bodies]

    def _read(self, name: str) -> bytes:
        return self._disk.read(name, 0, self._disk.size(name)) if name in self._disk.names() else b""

    def begin_log(self, missing: Missing | None) -> None:
        self.missing, self._unwritten = missing, []
        self._log_bytes = self._written_bytes = self._synced_bytes = 0

    def append(self, entry: Entry) -> None:
        """Once the log is full, the missing folder is given up."""
        self._unwritten.append(frame := framed(entry))
        self._log_bytes += len(frame)
        if self._log_bytes > MAX_LOG_BYTES:
            self.begin_log(None)

    async def write(self) -> None:
        """Afterwards it outlives the process, but not yet a power cut. Only one call at a time."""
        disk, offset, frames = self._disk, self._written_bytes, self._unwritten
        record = self._record()
        self._written_bytes, self._unwritten = self._log_bytes, []

        def write() -> None:
            if frames:
                disk.write(_LOG, offset, *frames)
            disk.write(_RECORD, 0, record)

        await disk.run(write)

    def write_at_once(self) -> bool:
        """The same without a thread, if there is only the record to write and the page cache takes it."""
        return not self._unwritten and self._disk.write_cached(_RECORD, 0, self._record())

    def _record(self) -> bytes:
        record = framed(_Record(self.progress, self.missing, self._synced_bytes)) if self.progress else b""
        return record.ljust(_RECORD_BYTES, b"\0")

    async def trim(self) -> None:
        """Cut off what is not part of the log, and make sure that both files exist. Call it after `write`."""
        disk, length = self._disk, self._written_bytes

        def trim() -> None:
            disk.sync(_RECORD)
            if _LOG not in disk.names():
                disk.write(_LOG, 0, b"\0")
                disk.truncate(_LOG, 0)
                disk.sync_folder()
            elif disk.size(_LOG) > length:
                disk.truncate(_LOG, length)
                disk.sync(_LOG)

        await disk.run(trim)

    async def sync(self) -> None:
        disk, missing, length = self._disk, self.missing, self._written_bytes
        if length > self._synced_bytes:
            await disk.run(lambda: disk.sync(_LOG))
            if self.missing is missing:
                self._synced_bytes = max(self._synced_bytes, length)
        await disk.run(lambda: disk.sync(_RECORD))

    async def give_up(self) -> None:
        """Notes that are no longer kept up must not vouch for a folder at the next start."""
        self.begin_log(None)
        with suppress(OSError):
            await self._disk.run(lambda: self._disk.remove(_RECORD))
