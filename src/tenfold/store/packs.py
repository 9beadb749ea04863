"""Append-only files that hold everything a checkpoint writes, and how much of each is still in use.

A *place* is a pack's number and an offset in it. Numbers are not reused, so a place names the same bytes for good.
"""

import asyncio
import bisect
import enum
import re
import struct
import zlib
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

import msgspec

from tenfold.store.errors import DamagedError
from tenfold.store.volume import Volume

OFFSET_BITS = 28
MIN_PACK_BYTES = 2 << 20
MAX_PACK_BYTES = 128 << 20
FLUSH_BYTES = 1 << 20
SYNC_BYTES = 16 << 20
QUICK_SYNC_BYTES = 1 << 20
WARM_HITS = 256
PACK_NAME = re.compile(r"pack-[0-9a-f]{9}")

_OFFSET_MASK = (1 << OFFSET_BITS) - 1
_BLOB = struct.Struct("<II")
BLOB_OVERHEAD_BYTES = _BLOB.size


class Stream(enum.IntEnum):
    """Index leaves die much younger than the rest, so they have packs of their own."""

    DATA = 0
    INDEX = 1


class PackRow(msgspec.Struct, array_like=True, gc=False):
    number: int
    size: int
    live: int
    notes: int


class Pack:
    __slots__ = "ends", "live", "lock", "name", "notes", "number", "size", "synced", "tail", "written"

    def __init__(self, row: PackRow) -> None:
        self.number = row.number
        self.name = f"pack-{row.number:09x}"
        self.size = self.written = self.synced = row.size
        self.tail: list[bytes] = []
        """Appended, but not yet handed to the disk. One growing buffer would be copied again and again."""
        self.ends: list[int] = []
        """The offset at which each of those ends."""
        self.live = row.live
        self.notes = row.notes
        """The place of the newest list of who put what here; see cleaner.py."""
        self.lock = asyncio.Lock()

    @property
    def end(self) -> int:
        """The place of whatever is appended next."""
        return self.number << OFFSET_BITS | self.size

    def read_tail(self, start: int, stop: int) -> bytes:
        """As much of that range as is not yet written."""
        first, last = bisect.bisect(self.ends, start), bisect.bisect_left(self.ends, stop)
        offset = self.ends[first - 1] if first else self.written
        return b"".join(self.tail[first : last + 1])[max(0, start - offset) : max(0, stop - offset)]


def _checksum(place: int, payload: bytes) -> int:
    return zlib.crc32(payload, (place ^ place >> 32) & 0xFFFFFFFF)


class Packs:
    def __init__(self, volume: Volume, rows: Iterable[PackRow], filling: list[int], next_number: int) -> None:
        self._volume = volume
        self._cached = volume.disk.read_cached
        self.all = {row.number: Pack(row) for row in rows}
        self.filling = [self.all.get(number) for number in filling]
        """The pack that each stream appends to."""
        self.next_number = next_number
        self.size = sum(pack.size for pack in self.all.values())
        self.victims: set[int] = set()
        """Packs that are being emptied."""
        self.removals = 0
        self._hits = 0
        """Reads in a row that the page cache has answered."""
        self.buffered_bytes = 0
        self._unflushed: dict[Pack, None] = {}

    def rows(self) -> list[PackRow]:
        return [PackRow(pack.number, pack.synced, pack.live, pack.notes) for pack in self.all.values() if pack.live]

    def _is_full(self, pack: Pack) -> bool:
        """Small packs let a small store free space with little copying; large ones keep a large store's list short."""
        return pack.size >= MAX_PACK_BYTES or (pack.size >= self.size >> 4 and pack.size >= MIN_PACK_BYTES)

    def current(self, stream: Stream = Stream.DATA) -> Pack:
        pack = self.filling[stream]
        if pack is None or self._is_full(pack):
            pack = self.all[self.next_number] = self.filling[stream] = Pack(PackRow(self.next_number, 0, 0, 0))
            self.next_number += 1
        return pack

    def seal(self, pack: Pack) -> None:
        self.filling = [None if other is pack else other for other in self.filling]

    def append(self, pack: Pack, data: bytes) -> int:
        place, length = pack.end, len(data)
        pack.size += length
        pack.tail.append(data)
        pack.ends.append(pack.size)
        self.size += length
        self.buffered_bytes += length
        self._unflushed[pack] = None
        return place

    def append_blob(self, pack: Pack, payload: bytes) -> int:
        """Append bytes that carry their own length and checksum."""
        return self.append(pack, _BLOB.pack(len(payload), _checksum(pack.end, payload)) + payload)

    def count(self, place: int, live_bytes: int) -> None:
        self.all[place >> OFFSET_BITS].live += live_bytes

    async def flush(self, pack: Pack, *, sync: bool = False, patient: bool = True) -> None:
        async with pack.lock:
            data, offset, end, new = pack.tail[:], pack.written, pack.size, not pack.synced
            # Syncing in steps keeps a bulk upload from piling up work ahead of the log's next sync.
            step = QUICK_SYNC_BYTES if not patient and self._volume.has_quick_saves else SYNC_BYTES
            sync = end - pack.synced > (0 if sync or self._is_full(pack) else step)

            def work() -> None:
                if data:
                    self._volume.disk.write(pack.name, offset, *data)
                if sync:
                    self._volume.sync(pack.name)
                    if new:
                        self._volume.sync(None)

            if (data or sync) and pack.number in self.all:
                await (self._volume.write if patient else self._volume.try_write)(work)
                del pack.tail[: len(data)], pack.ends[: len(data)]
                self.buffered_bytes -= end - offset
                pack.written = end
                if sync:
                    pack.synced = end
            if not pack.tail:
                self._unflushed.pop(pack, None)

    async def drain(self) -> None:
        for pack in list(self._unflushed):
            await self.flush(pack)

    async def pace(self) -> None:
        """Call between the appends of a long job, to bound both its memory and its turns on the event loop."""
        await (self.drain() if self.buffered_bytes > FLUSH_BYTES else self._volume.breathe())

    async def remove(self, pack: Pack) -> None:
        def work() -> None:
            with suppress(FileNotFoundError):
                self._volume.disk.remove(pack.name)

        del self.all[pack.number]
        self.removals += 1
        async with pack.lock:
            await self._volume.write(work)
            self.size -= pack.size
            self.buffered_bytes -= pack.size - pack.written
            self._unflushed.pop(pack, None)

    async def read(self, place: int, length: int, *, or_fewer: bool = False) -> bytes:
        pack = self.all.get(place >> OFFSET_BITS)
        if pack is None:
            raise DamagedError("a pack is missing")
        offset = place & _OFFSET_MASK
        stored = min(length, pack.written - offset)
        if stored <= 0:
            data = pack.read_tail(offset, offset + length)
        else:
            rest = pack.read_tail(offset, offset + length) if stored < length else b""
            data = self._cached(pack.name, offset, stored) or b""
            self._hits = self._hits + 1 if data else 0
            data = data or await self._volume.read(pack.name, offset, stored)
            if rest and len(data) == stored:
                data += rest
        if len(data) < length and not or_fewer:
            raise DamagedError(f"{pack.name} is cut short")
        return data

    async def read_blob(self, place: int, likely_bytes: int, before_bytes: int = 0) -> bytes:
        """What a blob points to was appended just before it. Reading that into the page cache spares later seeks."""
        before_bytes = min(before_bytes, place & _OFFSET_MASK) if self._hits < WARM_HITS else 0
        try:
            data = await self.read(place - before_bytes, before_bytes + _BLOB.size + likely_bytes, or_fewer=True)
        except DamagedError:
            if not before_bytes:
                raise
            return await self.read_blob(place, likely_bytes)  # The bad sector may be a neighbour's.
        data = data[before_bytes:]
        if len(data) >= _BLOB.size:
            length, checksum = _BLOB.unpack_from(data)
            if _BLOB.size + length > len(data) and length <= _OFFSET_MASK:
                data = await self.read(place, _BLOB.size + length)
            payload = data[_BLOB.size : _BLOB.size + length]
            if length and _checksum(place, payload) == checksum:
                return payload
        raise DamagedError(f"pack-{place >> OFFSET_BITS:09x} has rotted at byte {place & _OFFSET_MASK}")

    async def prefetch(self, pack: Pack) -> None:
        """Pull a pack into the page cache in order, which spares a hard disk a seek for each record."""

        def work(offset: int) -> None:
            with suppress(OSError):
                self._volume.disk.read(pack.name, offset, FLUSH_BYTES)

        for offset in range(0, pack.written, FLUSH_BYTES):
            await self._volume.disk.run(partial(work, offset))
