"""The log that acknowledgements wait for: one write and one sync for each group of saves.

Two files take turns and are overwritten in place, so a sync has no file size to commit. A frame takes whole blocks:
first its cells, and then the records, which prove themselves. For one small save that is one block.

Once it is synced, a *trailer* is written after it, which reaches the disk with the next frame. That has the cells
again, against rot, and a mark which shows that the frame was finished. Frames are numbered from a random start that
members cannot know, so their data cannot pass for a frame.
"""

import zlib
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from tenfold.store import frames
from tenfold.store.arm import Urgency, urgency
from tenfold.store.cells import BLOCK_BYTES, CELL_BYTES, round_up
from tenfold.store.disk import QUICK_SYNC_S
from tenfold.store.frames import Label
from tenfold.store.manifest import FORMAT
from tenfold.store.volume import Volume

LOG_NAMES = ("log-a", "log-b")
MIN_LOG_BYTES = 32 << 10
MAX_GROWTH_BYTES = 2 << 20
GROWTH_PIECE_BYTES = 64 << 10
MAX_INLINE_BYTES = 256 << 10
FRAME_OVERHEAD_BYTES = 4 * BLOCK_BYTES
NUMBERS = 1 << 32
"""No frame that is still needed lies further than this beyond a checkpoint."""


class _Closed(NamedTuple):
    number: int
    change: int
    file: int
    offset: int
    trailer_at: int
    end: int
    body: bytes
    mirror: bytes


def logged_bytes(item_bytes: int, record_bytes: int) -> int:
    """A little more than an item adds to a frame."""
    return item_bytes * 17 // 8 + 256 + record_bytes


def layout(record_bytes: int, mirror_bytes: int) -> tuple[int, int]:
    """Within a frame, where its trailer starts and ends."""
    trailer_at = round_up(mirror_bytes + record_bytes, BLOCK_BYTES)
    return trailer_at, trailer_at + round_up(mirror_bytes + CELL_BYTES, BLOCK_BYTES)


class Log:
    def __init__(self, volume: Volume, limit_bytes: int) -> None:
        self._volume = volume
        self.limit_bytes = limit_bytes
        """Of each file."""
        self.sizes = [volume.size(name) for name in LOG_NAMES]
        self.synced = volume.watermark(0)
        self.synced_change = 0
        self.on_sync: Callable[[], None] = lambda: None
        self.change = 0
        """The store's change number, which every frame records."""
        self.checkpoint = 0
        """The newest finished checkpoint. Every frame records that too, to show up a catalog that has lost its end."""
        self._file = self._offset = self._number = 0
        self._oldest_file = 0
        """The one with the first frame that is still needed."""
        self._cut_file = 0
        self._items: list[tuple[bytes, bytes]] = []
        self._meta: dict[bytes, bytes | None] = {}
        self._records: list[bytes] = []
        self.record_bytes = 0
        """In the open frame."""
        self._open_bytes = 0
        self._frames: deque[_Closed] = deque()
        self._writing = False
        self._wanted = 0
        self._trim_bytes = 0

    # ---- Opening ----

    async def resume(self, number: int, oldest_file: int, file: int, offset: int) -> None:
        self._number, self._oldest_file, self._file, self._offset = number, oldest_file, file, offset
        self.synced.advance(number - 1)
        if offset:
            await self._volume.write(partial(self._mark_end, file, offset, number))

    def restart(self) -> None:
        """Begin an empty log. What the files hold counts for nothing once a checkpoint has recorded its start."""
        self._number = NUMBERS + int.from_bytes(self._volume.disk.random(8)) % (frames.MAX_NUMBER // 2)
        self._file = self._oldest_file = self._offset = 0
        self.synced.advance(self._number - 1)

    async def make_files(self) -> None:
        for file in 0, 1:
            await self._volume.write(partial(self._grow, file, MIN_LOG_BYTES))
        await self._volume.write(partial(self._volume.sync, None))

    # ---- Appending ----

    def end_after(self, size: int) -> int:
        """How far into its file the log would reach with this much more."""
        return self._offset + self._open_bytes + size + FRAME_OVERHEAD_BYTES

    def fits(self, size: int) -> bool:
        return self.end_after(size) <= self.sizes[self._file]

    def append(self, index: bytes, item: bytes, records: list[bytes], size: int) -> int:
        """Returns the number of the frame that will hold it."""
        self._items.append((index, item))
        self._records += records
        self.record_bytes += sum(map(len, records))
        self._open_bytes += size
        return self._number

    def append_meta(self, key: bytes, value: bytes | None, size: int) -> None:
        self._meta[key] = value
        self._open_bytes += size

    @property
    def newest(self) -> int:
        return self._number if self._open_bytes else self._number - 1

    def cut(self) -> int:
        """The first frame that a checkpoint of this instant does not cover. Moves to the other file if that is free."""
        self._close_frame()
        if self._oldest_file == self._file and self._offset:
            self._file, self._offset = 1 - self._file, 0
        self._cut_file = self._file
        return self._number

    def finish_checkpoint(self, number: int) -> int:
        """Returns the frame that will record it."""
        self.checkpoint, self._oldest_file = number, self._cut_file
        self._open_bytes += 1
        return self._number

    def _close_frame(self) -> None:
        if not self._open_bytes:
            return
        records = b"".join(self._records)
        own = self._file, self.checkpoint, len(records), zlib.crc32(records), FORMAT
        mirror = frames.encode(self._number, Label(self._offset, self.change, self._meta, own), self._items)
        trailer_at, end = layout(len(records), len(mirror))
        places = self._offset, self._offset + trailer_at, self._offset + end
        body = (mirror + records).ljust(trailer_at, b"\0")
        self._frames.append(_Closed(self._number, self.change, self._file, *places, body, mirror))
        self._offset += end
        self._number += 1
        self._items, self._meta, self._records, self.record_bytes, self._open_bytes = [], {}, [], 0, 0

    # ---- Writing ----

    async def reach(self, number: int) -> None:
        """Wait until the frames up to this one are on disk."""
        if number <= self.synced.value:
            return
        if self._volume.blocking:
            self._wanted = number
            await self._write_frames()
        else:
            self.request(number)
            await self.synced.reach(number)

    def request(self, number: int) -> None:
        """Have frames up to this one written. Whatever is appended while the disk is busy shares the next sync."""
        if number > self._wanted:
            self._wanted = number
        if (self._wanted > self.synced.value or self._trim_bytes) and not self._writing:
            self._writing = True
            self._volume.loop.call_soon(self._commit)

    def _commit(self) -> None:
        """Runs after every request that arrived with the first one."""
        volume = self._volume
        if self._wanted == self._number and not (self._frames or self._trim_bytes) and volume.is_quick():
            self._close_frame()
            frame = self._frames[0]
            small = frame.end - frame.offset <= MAX_INLINE_BYTES and frame.end + BLOCK_BYTES <= self.sizes[frame.file]
            if small and volume.write_now(self._write_frame, frame):
                stalled = self._writing = not volume.is_quick()
                volume.arm.member_at = volume.loop.time()
                self._advance()
                # After the waiters have replied, and before the next commit.
                if stalled:
                    volume.spawn(self._write_in_turn(frame))
                else:
                    volume.loop.call_soon(volume.write_now, self._write_trailer, frame)
                return
        if not volume.failure:
            volume.spawn(self._write_in_turn())

    async def _write_in_turn(self, without_trailer: _Closed | None = None) -> None:
        urgency.set(Urgency.LOG)
        if without_trailer:
            await self._volume.write(partial(self._write_trailer, without_trailer))
        await self._write_frames()
        self._writing = False

    async def _write_frames(self) -> None:
        while self._wanted > self.synced.value or self._trim_bytes:
            if self._wanted > self.synced.value:
                await self._volume.write_latest(self._next_job)
                self._volume.log_due = 0.0
                self._advance()
            else:
                size, self._trim_bytes = self._trim_bytes, 0
                if not self.needs_checkpoint_to_trim(size):
                    await self._volume.write(partial(self._shrink, size))

    def _next_job(self) -> Callable[[], None]:
        if not self._frames:
            self._close_frame()
        if not self._volume.blocking:
            self._volume.log_due = self._volume.loop.time() + 2 * QUICK_SYNC_S
        return partial(self._grow_and_write, self._frames[0])

    def _advance(self) -> None:
        frame = self._frames.popleft()
        self.synced_change = frame.change
        self.on_sync()
        self.synced.advance(frame.number)

    def _grow_and_write(self, frame: _Closed) -> None:
        end = frame.end + BLOCK_BYTES
        if end > self.sizes[frame.file]:
            # A file's holders log the same saves. If their logs grew at the same one, no seven would be quick.
            growth = min(end, MAX_GROWTH_BYTES) * (256 + frame.number % 256) // 512
            self._grow(frame.file, round_up(max(end, min(end + growth, self.limit_bytes)), BLOCK_BYTES))
        self._write_frame(frame)
        self._write_trailer(frame)

    def _write_frame(self, frame: _Closed) -> None:
        self._volume.disk.write(LOG_NAMES[frame.file], frame.offset, frame.body)
        self._volume.sync(LOG_NAMES[frame.file])

    def _write_trailer(self, frame: _Closed) -> None:
        trailer = frame.mirror + frames.mark(frame.number + 1)
        self._volume.disk.write(
            LOG_NAMES[frame.file], frame.trailer_at, trailer.ljust(frame.end - frame.trailer_at, b"\0")
        )

    def _mark_end(self, file: int, offset: int, number: int) -> None:
        # A whole block: to change a part of one that is not cached, the kernel would first have to read it.
        self._volume.disk.write(LOG_NAMES[file], offset, frames.mark(number) * (BLOCK_BYTES // CELL_BYTES))

    def _grow(self, file: int, size: int) -> None:
        """Synced ahead of the frame, so that a file which ends too early can only have been cut."""
        if size > self.sizes[file]:
            # In pieces: the kernel caches a large write as one unit, and walks all of that unit at every later sync.
            for offset in range(self.sizes[file], size, GROWTH_PIECE_BYTES):
                self._volume.disk.write(LOG_NAMES[file], offset, bytes(min(GROWTH_PIECE_BYTES, size - offset)))
            self._volume.sync(LOG_NAMES[file])
            self.sizes[file] = size

    # ---- Giving back the space that a burst of saves took ----

    def needs_checkpoint_to_trim(self, size: int) -> bool:
        return self._oldest_file != self._file or self._offset + BLOCK_BYTES > size

    def trim(self, size: int) -> None:
        self._trim_bytes = size
        self.request(0)

    def _shrink(self, size: int) -> None:
        for file, name in enumerate(LOG_NAMES):
            if self.sizes[file] > size:
                self._volume.disk.truncate(name, size)
                self._volume.sync(name)
                self.sizes[file] = size
