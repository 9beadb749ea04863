"""The log that acknowledgements wait for: one write and one sync for each group of saves.

Two files take turns and are overwritten in place, so a sync has no file size to commit. Frames are numbered.
After each sync the next frame's header is written, empty. So a bad frame with a higher number anywhere beyond it
was once whole and has rotted, whereas a bad frame with none was torn and was never acknowledged.
"""

import struct
import zlib
from collections import deque
from collections.abc import Callable
from functools import partial

import msgspec

from tenfold.store.delta import Delta
from tenfold.store.disk import QUICK_SYNC_S
from tenfold.store.errors import DamagedError
from tenfold.store.volume import Volume

LOG_NAMES = ("log-0", "log-1")
SALT_BYTES = 8
BLOCK_BYTES = 4096
MIN_LOG_BYTES = 32 << 10
MAX_GROWTH_BYTES = 1 << 20
GROWTH_PIECE_BYTES = 64 << 10
MAX_INLINE_BYTES = 256 << 10
ENTRY_OVERHEAD_BYTES = 256

_FIELDS = struct.Struct(f"<{SALT_BYTES}sQII")
_HEADER_BYTES = _FIELDS.size + 4


class Saved(msgspec.Struct, array_like=True, tag=0, gc=False):
    index: bytes
    state: bytes
    delta: Delta | None


class MetaPut(msgspec.Struct, array_like=True, tag=1, gc=False):
    key: bytes
    value: bytes | None


class Position(msgspec.Struct, frozen=True, array_like=True):
    salt: bytes
    """Starts each frame. It is secret from members, so their data cannot pass for a frame."""
    file: int = 0
    offset: int = 0
    number: int = 1


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[Saved | MetaPut]).decode


def _header(salt: bytes, number: int, payload: bytes) -> bytes:
    fields = _FIELDS.pack(salt, number, len(payload), zlib.crc32(payload))
    return fields + zlib.crc32(fields).to_bytes(4, "little")


def _parse_header(salt: bytes, data: bytes, offset: int) -> tuple[int, int, int]:
    """A frame's number, length and checksum, or zeros."""
    fields, checksum = data[offset : offset + _FIELDS.size], data[offset + _FIELDS.size : offset + _HEADER_BYTES]
    if fields.startswith(salt) and checksum == zlib.crc32(fields).to_bytes(4, "little"):
        return _FIELDS.unpack(fields)[1:]
    return 0, 0, 0


class Log:
    def __init__(self, volume: Volume, start: Position) -> None:
        self._volume = volume
        self._salt, self._file, self._offset, self._number = start.salt, start.file, start.offset, start.number
        self.start = start
        """Where the newest durable checkpoint ends."""
        self.sizes = [0, 0]
        self.synced = volume.watermark(start.number - 1)
        self.after_replies: Callable[[], object] = lambda: None
        """Called after each sync, once those who waited for it have had their turn."""
        self._entries: list[Saved | MetaPut] = []
        self._entries_bytes = 0
        self._frames: deque[tuple[int, int, int, bytes]] = deque()
        self._writing = False
        self._wanted = 0
        self._trim = False

    async def recover(self) -> tuple[list[Saved | MetaPut], bool]:
        """The entries since the checkpoint, and whether those are all that were ever synced."""
        files = [await self._read(name) for name in LOG_NAMES]
        self.sizes = [len(data) for data in files]
        entries: list[Saved | MetaPut] = []
        whole = min(self.sizes) >= MIN_LOG_BYTES
        while True:
            for file, offset in (self._file, self._offset), (1 - self._file, 0):
                number, length, checksum = _parse_header(self._salt, files[file], offset)
                length = length if number == self._number else 0
                end = offset + _HEADER_BYTES + length
                whole &= end + (_HEADER_BYTES if length else 0) <= self.sizes[file]
                payload = files[file][end - length : end]
                if payload and zlib.crc32(payload) == checksum:
                    entries += _decode(payload)
                    self._file, self._offset, self._number = file, end, number + 1
                    break
            else:
                break
        for data in files:
            at = data.find(self._salt)
            while at >= 0:
                whole &= _parse_header(self._salt, data, at)[0] <= self._number
                at = data.find(self._salt, at + 1)
        self.synced.advance(self._number - 1)
        if whole:
            await self._volume.write(self._vouch)
        return entries, whole

    async def _read(self, name: str) -> bytes:
        try:
            return await self._volume.read(name, 0, self._volume.disk.size(name))
        except (FileNotFoundError, DamagedError):
            return b""

    def _vouch(self) -> None:
        """A killed server may have left frames in the page cache only."""
        for name in LOG_NAMES:
            self._volume.sync(name)
        self._mark_end(self._file, self._offset, self._number)

    def restart(self) -> None:
        """Begin an empty log. What the files hold counts for nothing once a checkpoint has recorded the new salt."""
        self._salt = self._volume.disk.random(SALT_BYTES)
        self._file = self._offset = 0
        self.start = Position(self._salt, 1)

    async def make_files(self) -> None:
        for file in 0, 1:
            await self._volume.write(partial(self._grow, file, MIN_LOG_BYTES))
        await self._volume.write(partial(self._volume.sync, None))

    def end_after(self, entry_bytes: int) -> int:
        """How far into its file the log would reach with one more entry."""
        return self._offset + self._entries_bytes + entry_bytes + ENTRY_OVERHEAD_BYTES

    def fits(self, entry_bytes: int) -> bool:
        return self.end_after(entry_bytes) <= self.sizes[self._file]

    def append(self, entry: Saved | MetaPut, entry_bytes: int) -> int:
        """Returns the number of the frame that will hold the entry."""
        self._entries.append(entry)
        self._entries_bytes += entry_bytes + ENTRY_OVERHEAD_BYTES
        return self._number

    @property
    def newest(self) -> int:
        return self._number if self._entries else self._number - 1

    def cut(self) -> Position:
        """Where a checkpoint of this instant ends. Moves to the other file if nothing needs it."""
        self._close_frame()
        if self.start.file == self._file and self._offset:
            self._file, self._offset = 1 - self._file, 0
        return Position(self._salt, self._file, self._offset, self._number)

    def request(self, number: int) -> None:
        """Have frames up to this one written. Whatever is appended while the disk is busy shares the next sync."""
        if number > self._wanted:
            self._wanted = number
        if (self._wanted > self.synced.value or self._trim) and not self._writing:
            self._writing = True
            self._volume.loop.call_soon(self._commit)

    @property
    def needs_checkpoint_to_trim(self) -> bool:
        return self.start.file != self._file or self._offset + _HEADER_BYTES > MIN_LOG_BYTES

    def trim(self) -> None:
        """Give back the space that a burst of saves took."""
        self._trim = max(self.sizes) > MIN_LOG_BYTES
        self.request(0)

    def _close_frame(self) -> None:
        if self._entries:
            payload = _encode(self._entries)
            self._frames.append((self._file, self._offset, self._number, payload))
            self._offset += _HEADER_BYTES + len(payload)
            self._number += 1
            self._entries, self._entries_bytes = [], 0

    def _commit(self) -> None:
        """Runs after every request that arrived with the first one."""
        volume = self._volume
        if self._wanted == self._number and not (self._frames or self._trim) and volume.is_quick():
            self._close_frame()
            file, _, number, payload = self._frames[0]
            small = len(payload) <= MAX_INLINE_BYTES and self._offset + _HEADER_BYTES <= self.sizes[file]
            if small and volume.write_now(self._write_frame, *self._frames[0]):
                self._frames.clear()
                self._writing = False
                volume.quick_save_at = volume.loop.time()
                self.synced.advance(number)
                # After the waiters have replied, and before the next commit.
                volume.loop.call_soon(volume.write_now, self._mark_end, file, self._offset, number + 1)
                volume.loop.call_soon(self.after_replies)
                return
        if not volume.failure:
            volume.spawn(self._write_frames())

    async def _write_frames(self) -> None:
        while self._wanted > self.synced.value or self._trim:
            if self._wanted > self.synced.value:
                if not self._frames:
                    self._close_frame()
                frame = self._frames.popleft()
                self._volume.log_due = self._volume.loop.time() + 2 * QUICK_SYNC_S
                await self._volume.write(partial(self._grow_write_and_mark, *frame))
                if (now := self._volume.loop.time()) < self._volume.log_due:
                    self._volume.quick_save_at = now
                self._volume.log_due = 0.0
                self.synced.advance(frame[2])
                self._volume.loop.call_soon(self.after_replies)
            else:
                self._trim = False
                if not self.needs_checkpoint_to_trim:
                    await self._volume.write(self._shrink)
        self._writing = False

    def _grow_write_and_mark(self, file: int, offset: int, number: int, payload: bytes) -> None:
        end = offset + _HEADER_BYTES + len(payload)
        if end + _HEADER_BYTES > self.sizes[file]:
            # A file's holders log the same saves. If their logs grew at the same one, no seven would be quick.
            self._grow(file, end + min(end, MAX_GROWTH_BYTES) * (256 + self._salt[1]) // 512)
        self._write_frame(file, offset, number, payload)
        self._mark_end(file, end, number + 1)

    def _write_frame(self, file: int, offset: int, number: int, payload: bytes) -> None:
        # To change only a part of a block that is not cached, the kernel would first have to read it.
        end = offset + _HEADER_BYTES + len(payload)
        padding = bytes(min(_HEADER_BYTES + -(end + _HEADER_BYTES) % BLOCK_BYTES, self.sizes[file] - end))
        self._volume.disk.write(LOG_NAMES[file], offset, _header(self._salt, number, payload), payload, padding)
        self._volume.sync(LOG_NAMES[file])

    def _mark_end(self, file: int, offset: int, number: int) -> None:
        self._volume.disk.write(LOG_NAMES[file], offset, _header(self._salt, number, b""))

    def _grow(self, file: int, size: int) -> None:
        """Synced ahead of the frame, so that a file which ends too early can only have been cut."""
        if size > self.sizes[file]:
            # In pieces: the kernel caches a large write as one unit, and walks all of that unit at every later sync.
            for offset in range(self.sizes[file], size, GROWTH_PIECE_BYTES):
                self._volume.disk.write(LOG_NAMES[file], offset, bytes(min(GROWTH_PIECE_BYTES, size - offset)))
            self._volume.sync(LOG_NAMES[file])
            self.sizes[file] = size

    def _shrink(self) -> None:
        for file, name in enumerate(LOG_NAMES):
            if self.sizes[file] > MIN_LOG_BYTES:
                self._volume.disk.truncate(name, MIN_LOG_BYTES)
                self._volume.sync(name)
                self.sizes[file] = MIN_LOG_BYTES
