"""Every file's row and every meta value, kept as changes: each checkpoint appends one frame to two mirror files.

To keep it short, a new *generation* of those files is begun now and then. Each checkpoint copies some unchanged rows
into it as well, and once it has them all the older generation is removed.
"""

import re
from collections.abc import AsyncIterator
from functools import partial

from tenfold.store import cells, frames
from tenfold.store.frames import Frame, Label
from tenfold.store.volume import READ_BYTES, Volume, unreadable

CATALOG_NAME = re.compile(r"catalog-([0-9a-f]{12})-[ab]")
SPARES = 1
"""A row may fill many cells, and costs its whole file. With a spare, no one cell can lose it, even in both mirrors."""
_FIRST_LABEL_SPARES = 8
"""A young store has only its first label. Without spares, a few bad cells would cost it everything in the log."""


def _names(generation: int) -> tuple[str, str]:
    return f"catalog-{generation:012x}-a", f"catalog-{generation:012x}-b"


def _sector(generation: int, offset: int) -> int:
    """Frames are read in the order in which they lie, so a cell counts only in its own place. Generations lie apart."""
    return generation * 0x9E3779B1 + offset // cells.CELL_BYTES


class Catalog:
    def __init__(self, volume: Volume, names: list[str]) -> None:
        self._volume = volume
        found = sorted({int(match[1], 16) for name in names if (match := CATALOG_NAME.fullmatch(name))})
        self._sizes = {generation: max(map(volume.size, _names(generation))) for generation in found}
        """By generation, which is the number of its first frame."""
        self.number = 0
        """Of the newest frame, and so of the newest checkpoint."""
        self.log_start = 0
        self._oldest = 0
        """The first frame that is still needed."""
        self.copied: bytes | None = None
        """While a generation lacks some rows, the storage index from which they do."""
        self.whole = True
        """No frame that is needed has been lost, or has lost its label."""
        self.worn = False
        """A mirror is damaged, and a new generation would mend it."""
        self.blocked = False
        """A mirror ends in a bad sector, to which nothing can be appended. The next frame must begin a generation."""

    @property
    def size(self) -> int:
        """Of one mirror."""
        return sum(self._sizes.values())

    async def recover(self) -> AsyncIterator[tuple[Label, Frame]]:
        """Each frame that can be read, oldest first."""
        volume, gap, last = self._volume, 0, None
        for generation in list(self._sizes):
            end = 0
            async for frame, mended in self._frames(generation):
                label = frame.label()
                # The second mirror is only written once the first is on disk. Without it, a bad frame was torn.
                if label and (frame.whole or volume.size(_names(generation)[1]) > label.offset):
                    if frame.number != self.number + 1:
                        gap = frame.number
                    self.worn |= mended
                    self.number, (self.log_start, self._oldest) = frame.number, label.own
                    end, last = label.offset + frame.mirror_bytes(label), (generation, label, frame)
                    yield label, frame
            self.worn |= min(map(volume.size, _names(generation))) < (last[1].offset if last and end else 0)
            self._sizes[generation] = end
        self.whole = last is not None and gap <= self._oldest
        for generation in [generation for generation in self._sizes if not last or generation > last[0]]:
            await self._remove(generation)
        if last:
            await self._vouch(*last)
            await self.remove_old()

    async def _frames(self, generation: int) -> AsyncIterator[tuple[Frame, bool]]:
        """With whether the first mirror was found damaged on the way."""
        first, second = _names(generation)
        size, frame, mended = self._sizes[generation], None, False
        for offset in range(0, size, READ_BYTES):
            length, sector = min(READ_BYTES, size - offset), _sector(generation, offset)
            data, failed = await self._volume.try_read(first, offset, length)
            found = list(cells.scan(data, sector))
            spare_data, spare_failed = (
                await self._volume.try_read(second, offset, length) if None in found else (b"", [])
            )
            spares = list(cells.scan(spare_data, sector)) or found
            for block in *failed, *spare_failed:
                inside = slice((at := (block - offset) // cells.CELL_BYTES), at + cells.BLOCK_BYTES // cells.CELL_BYTES)
                if (None, None) in zip(found[inside], spares[inside], strict=True):
                    raise unreadable(first, second)
            for cell, spare in zip(found, spares, strict=True):
                if sound := cell or spare:
                    if frame and frame.number != frames.number_of(sound):
                        yield frame, mended
                    if not frame or frame.number != frames.number_of(sound):
                        frame = Frame(frames.number_of(sound))
                    frame.add(sound)
                mended |= not cell
        if frame:
            yield frame, mended

    async def _vouch(self, generation: int, label: Label, frame: Frame) -> None:
        """Write the last frame again: it may be in one mirror only, or only in the page cache. Drop what follows it."""
        volume, end = self._volume, self._sizes[generation]
        start = label.offset - label.offset % cells.BLOCK_BYTES
        for name in _names(generation):
            if (await volume.try_read(name, start, end - start))[1]:  # To write a part of a block, Linux reads it.
                self.blocked = True
                continue
            if volume.size(name) > end:
                await volume.write(partial(volume.disk.truncate, name, end))
            if frame.whole:
                items = [(index, item or b"") for index, item in frame.items(label)]
                data = frames.encode(frame.number, label, items, _sector(generation, label.offset))
                await volume.put(name, label.offset, data)
        await volume.write(partial(volume.sync, None))
        if self._oldest < generation:
            self.copied = b""

    def begin_generation(self) -> None:
        """The next frame must then have every meta value."""
        self._sizes[self.number + 1] = 0
        self.copied, self.worn, self.blocked = b"", False, False

    async def append(
        self, change: int, log_start: int, meta: dict[bytes, bytes | None], rows: list[tuple[bytes, bytes]]
    ) -> None:
        volume, generation = self._volume, max(self._sizes)
        offset, oldest = self._sizes[generation], generation if self.copied is None else self._oldest or generation
        label = Label(offset, change, meta, (log_start, oldest), spares=SPARES)
        label.own_spares = 0 if offset else _FIRST_LABEL_SPARES
        data = frames.encode(self.number + 1, label, rows, _sector(generation, offset))
        for name in _names(generation):
            await volume.put(name, offset, data)
            if not offset:
                await volume.write(partial(volume.sync, None))
        self._sizes[generation] += len(data)
        self.number, self.log_start, self._oldest = self.number + 1, log_start, oldest

    def check_sizes(self) -> None:
        """The rows are all in memory, so files that were removed or cut under a running server can be made again."""
        self.worn |= any(self._volume.size(name) < size for at, size in self._sizes.items() for name in _names(at))

    async def remove_old(self) -> None:
        for generation in [generation for generation in self._sizes if generation < self._oldest]:
            await self._remove(generation)

    async def _remove(self, generation: int) -> None:
        for name in _names(generation):
            await self._volume.write(partial(self._volume.remove, name))
        await self._volume.write(partial(self._volume.sync, None))
        del self._sizes[generation]
