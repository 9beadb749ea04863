"""What a server writes beside its keys about its data folder. `protocol/membership/rollback.py` says why.

`progress` is one small record, overwritten in place. `notes`, which `store/notes.py` writes, has a later count if a
notice has been confirmed since. `substitute` is a log of the groups that the server has joined on another folder while
its own is missing. Should that one return, it is still good for all other groups.
"""

import zlib
from collections.abc import Iterator
from contextlib import suppress

import msgspec

from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.rollback import Missing, Progress
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.store.disk import Disk
from tenfold.store.notes import make_file
from tenfold.store.volume import NO_SPACE

_RECORD = "progress"
_LOGS = "substitute", "substitute-b"
"""Only releases before 0.8.0 begin the second."""
_RECORD_BYTES = 512
_SPARE_BYTES = 4096
"""The log's file is never shorter, so that a server with a new data folder can join although this disk is full."""


class Joined(msgspec.Struct, array_like=True, tag=0):
    """The substitute folder has joined a group."""

    group: Group
    era: int = 0
    slot: int = NO_SLOT
    sealed: int = 0
    stayed: bool = True
    """These four are for `legacy.py`. Only releases before 0.8.0 give an era, and then log what changes in it."""


class Changed(msgspec.Struct, array_like=True, tag=1):
    """For `legacy.py`."""

    index: bytes
    state: bytes


class Swapped(msgspec.Struct, array_like=True, tag=2):
    """The substitute has gone missing in its turn. The joins that follow count against it too, should it return."""

    missing: Missing


Entry = Joined | Changed | Swapped
_decode = msgspec.msgpack.Decoder(Entry).decode


class _Record(msgspec.Struct, array_like=True):
    progress: Progress
    missing: Missing | None
    synced_log_bytes: int
    """A log that ends before this has been damaged, and not merely cut short by a power cut."""
    log: int = 0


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
        self.synced: Progress | None = None
        """What would outlast a power cut."""
        self._written: Progress | None = None
        self._log = self._written_bytes = self._synced_bytes = 0
        self._unwritten: list[bytes] = []

    def load(self) -> list[Entry]:
        """Blocks. Returns the log."""
        raw = next(bodies_in(self._read(_RECORD)), None)
        if not raw:
            return []
        record = msgspec.msgpack.decode(raw, type=_Record)
        bodies = list(bodies_in(self._read(_LOGS[record.log]))) if record.missing else []
        length = sum(8 + len(body) for body in bodies)
        self.progress = record.progress
        if length < record.synced_log_bytes:
            return []
        self.missing, self._synced_bytes = record.missing, record.synced_log_bytes
        self._log, self._written_bytes = record.log, length
        return list(map(_decode, bodies))

    def _read(self, name: str) -> bytes:
        return self._disk.read(name, 0, self._disk.size(name)) if name in self._disk.names() else b""

    @property
    def has_unwritten_entries(self) -> bool:
        return bool(self._unwritten)

    def begin_log(self, missing: Missing | None) -> None:
        self.missing, self._unwritten = missing, []
        self._log = self._written_bytes = self._synced_bytes = 0

    def append(self, entry: Entry) -> None:
        if self.missing:
            self._unwritten.append(framed(entry))

    async def write(self) -> None:
        """Afterwards it outlives the process, but not yet a power cut. Only one call at a time. It may be repeated."""
        disk, name, offset, unwritten = self._disk, _LOGS[self._log], self._written_bytes, self._unwritten
        record, frames, self._written = self._record(), unwritten.copy(), self.progress

        def write() -> None:
            disk.write(_RECORD, 0, record)
            if frames:
                disk.write(name, offset, *frames)

        await disk.run(write)
        if frames and self._unwritten is unwritten:
            self._written_bytes += sum(map(len, frames))
            del unwritten[: len(frames)]

    def write_at_once(self) -> bool:
        """The same without a thread, if there is only the record to write and the page cache takes it."""
        return not self._unwritten and self._disk.write_cached(_RECORD, 0, self._record())

    def _record(self) -> bytes:
        record = framed(_Record(self.progress, self.missing, self._synced_bytes, self._log)) if self.progress else b""
        return record.ljust(_RECORD_BYTES, b"\0")

    async def trim(self) -> None:
        """Cut off what is not part of the log, and make sure that the files exist. Call it after `write`."""
        disk, length = self._disk, self._written_bytes
        name, other = _LOGS[self._log], _LOGS[1 - self._log]

        def trim() -> None:
            disk.sync(_RECORD)
            try:
                disk.write(name, length, bytes(max(0, _SPARE_BYTES - length)))
            except OSError as error:
                if error.errno not in NO_SPACE or name not in disk.names():
                    raise
                disk.truncate(name, length)
            if disk.size(name) > max(length, _SPARE_BYTES):
                disk.truncate(name, max(length, _SPARE_BYTES))
            disk.sync(name)
            disk.sync_folder()
            if other in disk.names():
                disk.truncate(other, 0)
            with suppress(OSError):  # Each notice then meets the error, and has the record synced in its place.
                make_file(disk)

        await disk.run(trim)

    async def sync(self) -> None:
        disk, missing, log, length = self._disk, self.missing, self._log, self._written_bytes
        written = self._written
        if length > self._synced_bytes:
            await disk.run(lambda: disk.sync(_LOGS[log]))
            if self.missing is missing and self._log == log:
                self._synced_bytes = max(self._synced_bytes, length)
        await disk.run(lambda: disk.sync(_RECORD))
        self.synced = written

    async def give_up(self) -> None:
        """Notes that are no longer kept up must not vouch for a folder at the next start."""
        self.begin_log(None)
        with suppress(OSError):
            await self._disk.run(lambda: self._disk.remove(_RECORD))
