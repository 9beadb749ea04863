"""The packs that hold earlier versions: append-only files of *blobs*, each of which belongs to one file.

They are apart from the store's own packs, so that no row, checkpoint or start grows with history. Nothing here is
needed for a save. So a write that finds no room fails, and takes the ballast only if that frees more.

Rot in records costs those records. Whatever leads to records is a *text*, and is stored with spares.

A file's *list* is written anew whenever one of its blobs moves, so lists have packs of their own. Among the other blobs
the dead ones would have those moved again, and cleaning would feed on its own garbage.
"""

import re
import struct
import zlib
from collections.abc import AsyncIterator, Iterable
from functools import partial
from typing import NamedTuple

from tenfold.store import slips
from tenfold.store.numbering import gap_after
from tenfold.store.volume import JOB_BYTES, SMALL_STEP, STEPS_PER_TURN, Volume

MIN_PACK_BYTES = 256 << 10
MAX_PACK_BYTES = 64 << 20
_PACK_PARTS = 32
_NAME = re.compile(r"kept-(\d{11})")
_FRAME = struct.Struct("<32sII")
"""The file's storage index, the length of the data, and their checksum."""


class Place(NamedTuple):
    pack: int
    offset: int
    size: int
    """With its frame."""


class Found(NamedTuple):
    data: bytes
    is_sound: bool
    """Whether all that lies there is what was written."""
    has_errors: bool
    """The disk failed to read some of it. That may pass."""


def _name(pack: int) -> str:
    return f"kept-{pack:011}"


def _frame(index: bytes, data: bytes) -> bytes:
    return _FRAME.pack(index, len(data), zlib.crc32(data))


def _seed(index: bytes, pack: int, offset: int) -> int:
    return zlib.crc32(index + pack.to_bytes(8) + offset.to_bytes(8))


class Shelf:
    """One task at a time may `flush` or `remove`."""

    def __init__(self, volume: Volume, names: Iterable[str]) -> None:
        self._volume = volume
        self.sizes = {int(match[1]): volume.size(match[0]) for match in map(_NAME.fullmatch, names) if match}
        self.size = sum(self.sizes.values())
        self.last = max(self.sizes, default=0)
        """The highest number that a pack has had."""
        self._filling: dict[bool, int] = {}
        """By whether it is for lists."""
        self._is_begun = False
        self._buffers: dict[int, bytearray] = {}
        """The end of each pack that is not all written."""
        self._unsynced: dict[int, None] = {}

    @property
    def buffered_bytes(self) -> int:
        return sum(map(len, self._buffers.values()))

    @property
    def filling(self) -> set[int]:
        return set(self._filling.values())

    def end_filling(self, pack: int) -> None:
        self._filling = {is_list: other for is_list, other in self._filling.items() if other != pack}

    def _end(self, is_list: bool) -> tuple[int, int]:
        """The pack and the offset of the next blob."""
        if not self._is_begun:
            self.last, self._is_begun = self.last + gap_after(self.last, self._volume.disk), True
        full_bytes = min(max(MIN_PACK_BYTES, self.size // _PACK_PARTS), MAX_PACK_BYTES)
        if is_list not in self._filling or self.sizes.get(self._filling[is_list], 0) >= full_bytes:
            self._filling[is_list] = self.last = self.last + 1
        return self._filling[is_list], self.sizes.get(self._filling[is_list], 0)

    def append_text(self, index: bytes, data: bytes, *, is_list: bool = False) -> Place:
        return self.append(index, slips.encode(data, _seed(index, *self._end(is_list))), is_list=is_list)

    def append(self, index: bytes, data: bytes, *, is_list: bool = False) -> Place:
        place = Place(*self._end(is_list), _FRAME.size + len(data))
        self._buffers.setdefault(place.pack, bytearray()).extend(_frame(index, data) + data)
        self.sizes[place.pack] = place.offset + place.size
        self.size += place.size
        return place

    def has(self, place: Place) -> bool:
        return place.offset + place.size <= self.sizes.get(place.pack, 0)

    async def read_text(self, index: bytes, place: Place) -> Found:
        """It is empty if it is beyond mending, or is gone."""
        found = await self.read(index, place)
        return found._replace(data=slips.decode(found.data, _seed(index, place.pack, place.offset)) or b"")

    async def read(self, index: bytes, place: Place) -> Found:
        """Whatever lies there."""
        buffer = self._buffers.get(place.pack, b"")
        if buffer and (at := place.offset - self.sizes[place.pack] + len(buffer)) >= 0:
            blob, failed = bytes(buffer[at : at + place.size]), list[int]()
        else:
            blob, failed = await self._stored(place)
        data = blob[_FRAME.size :]
        return Found(data, blob.startswith(_frame(index, data)), bool(failed))

    async def are_sound(self, index: bytes, places: Iterable[Place]) -> bool:
        """Blobs that lie near each other take one read."""
        left = sorted(set(places), reverse=True)
        while left:
            near = [first := left.pop()]
            if first.offset + first.size > (written := self._written_bytes(first.pack)):
                if not (await self.read(index, first)).is_sound:
                    return False
                continue
            end = min(written, first.offset + JOB_BYTES)
            while left and left[-1].pack == first.pack and left[-1].offset + left[-1].size <= end:
                near.append(left.pop())
            size = near[-1].offset + near[-1].size - first.offset
            data, _ = await self._stored(first._replace(size=size))
            for place in near:
                blob = data[place.offset - first.offset :][: place.size]
                if not blob.startswith(_frame(index, blob[_FRAME.size :])):
                    return False
        return True

    async def _stored(self, place: Place) -> tuple[bytes, list[int]]:
        """A file's history takes many small reads in a row, each of which would rest after its turn at the disk."""
        volume, where = self._volume, (_name(place.pack), place.offset, place.size)
        if not (data := volume.disk.read_cached(*where)):
            return await volume.try_read(*where)
        await volume.breathe(SMALL_STEP + STEPS_PER_TURN * place.size / JOB_BYTES)
        return data, []

    def _written_bytes(self, pack: int) -> int:
        return self.sizes.get(pack, 0) - len(self._buffers.get(pack, b""))

    async def flush(self, *, sync: bool, to_free: bool = False) -> None:
        """Writes what has been appended so far. Raises DiskFullError, and can then be repeated."""
        volume = self._volume
        write = volume.try_write_to_free if to_free else volume.try_write
        for pack, left in [(pack, len(buffer)) for pack, buffer in self._buffers.items()]:
            buffer, self._unsynced[pack] = self._buffers[pack], None
            while left:
                part = bytes(buffer[: min(left, JOB_BYTES)])
                await write(partial(self._write, _name(pack), self.sizes[pack] - len(buffer), part))
                del buffer[: len(part)]
                left -= len(part)
            if not buffer:
                del self._buffers[pack]
        if sync and self._unsynced:
            for name in (*map(_name, self._unsynced), None):
                await volume.try_write(partial(volume.sync, name))
            self._unsynced.clear()

    async def users(self, pack: int) -> AsyncIterator[bytes]:
        """The files that have had a blob in a pack that is written, as far as its frames can be followed."""
        at = start = 0
        window, seen = b"", set()
        while at + _FRAME.size <= (size := self.sizes.get(pack, 0)):
            if at + _FRAME.size > start + len(window):
                start, window = at, await self._volume.read(_name(pack), at, min(JOB_BYTES, size - at))
            index, length, _ = _FRAME.unpack_from(window, at - start)
            if not length:
                return
            if index not in seen:
                seen.add(index)
                yield index
            at += _FRAME.size + length

    def discard_unwritten(self, pack: int) -> None:
        """Of a pack that is dead. Its file may never have been made."""
        self._unsynced.pop(pack, None)
        size = len(self._buffers.pop(pack, b""))
        self.sizes[pack] -= size
        self.size -= size

    async def remove(self, pack: int) -> None:
        await self._volume.try_write(partial(self._volume.remove, _name(pack)))
        self._buffers.pop(pack, None)
        self._unsynced.pop(pack, None)
        self.size -= self.sizes.pop(pack)

    def _write(self, name: str, offset: int, data: bytes) -> None:
        self._volume.disk.write(name, offset, data)
        self._volume.write_back(name)
