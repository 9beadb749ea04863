"""Reading the catalog of formats 2 to 4, so that it can be converted. Nothing here writes.

Each checkpoint appended one frame, with the changed rows and meta values, to two mirror files. Now and then a new
*generation* of those files was begun, and the older one was removed once all rows had been copied.
"""

import re
from collections.abc import AsyncIterator

from tenfold.store import cells, frames
from tenfold.store.frames import Frame, Label
from tenfold.store.volume import READ_BYTES, Volume, unreadable

NAME = re.compile(r"catalog-([0-9a-f]{12})-[ab]")


def _names(generation: int) -> tuple[str, str]:
    return f"catalog-{generation:012x}-a", f"catalog-{generation:012x}-b"


def _sector(generation: int, offset: int) -> int:
    """Frames are read in the order in which they lie, so a cell counts only in its own place. Generations lie apart."""
    return generation * 0x9E3779B1 + offset // cells.CELL_BYTES


class Generations:
    def __init__(self, volume: Volume) -> None:
        self._volume = volume
        found = sorted({int(match[1], 16) for name in volume.disk.names() if (match := NAME.fullmatch(name))})
        self._sizes = {generation: max(map(volume.size, _names(generation))) for generation in found}
        """By generation, which is the number of its first frame."""
        self.size = sum(self._sizes.values())
        """Of one mirror."""
        self.whole = False
        """No frame that is needed has been lost, or has lost its label."""

    async def read(self) -> AsyncIterator[tuple[Label, Frame]]:
        """Each frame that can be read, oldest first."""
        number = gap = 0
        for generation in self._sizes:
            async for frame in self._frames(generation):
                label = frame.label()
                # The second mirror was only written once the first was on disk. Without it, a bad frame was torn.
                if label and (frame.whole or self._volume.size(_names(generation)[1]) > label.offset):
                    if frame.number != number + 1:
                        gap = frame.number
                    number, (_, oldest_needed) = frame.number, label.own
                    self.whole = gap <= oldest_needed
                    yield label, frame

    async def _frames(self, generation: int) -> AsyncIterator[Frame]:
        first, second = _names(generation)
        size, frame = self._sizes[generation], None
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
                        yield frame
                    if not frame or frame.number != frames.number_of(sound):
                        frame = Frame(frames.number_of(sound))
                    frame.add(sound)
        if frame:
            yield frame
