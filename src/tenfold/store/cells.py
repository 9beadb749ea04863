"""Bytes cut into cells that each fill one disk sector and carry their own checksum.

A checksum over a whole structure only says that something in it is wrong. With cells it is known which parts are
lost, so they can be taken from a mirror, or worked out from spare cells (`parity.py`).

A disk may also put a sector in the wrong place. That does no harm to a reader that goes by a cell's tag and position.
One that goes by where it lies gives the `sector` at which its cells start, and that is then part of their checksums.
"""

import itertools
import struct
import zlib
from collections.abc import Iterator

from tenfold.store import _cells, parity

CELL_BYTES = 512
BLOCK_BYTES = 4096
"""What a modern disk loses at once. Mirrors lie at least this far apart."""

_CHECKSUM_BYTES = 4
_HEAD = struct.Struct("<IQII")
_TAG = struct.Struct(f"<{_CHECKSUM_BYTES}xQ{CELL_BYTES - _CHECKSUM_BYTES - 8}x")
PAYLOAD_BYTES = CELL_BYTES - _HEAD.size

Cell = tuple[int, int, int, bytes]
"""The tag of the text that it belongs to, its position in that text, the text's length, and its payload."""


def round_up(size: int, unit: int) -> int:
    return size + -size % unit


def encoded_bytes(length: int, spares: int = 0) -> int:
    count = -(-length // PAYLOAD_BYTES)
    return ((count or 1) + spares * parity.stripes(count)) * CELL_BYTES


def _seeds(sector: int | None) -> Iterator[int]:
    return itertools.repeat(0) if sector is None else (number & 0xFFFFFFFF for number in itertools.count(sector))


def encode(tag: int, data: bytes, sector: int | None = None, spares: int = 0) -> bytes:
    """A text's cells, and then `spares` more for each of its stripes."""
    length = len(data)
    if spares:
        data += bytes(-length % PAYLOAD_BYTES) + parity.spares_of(data, PAYLOAD_BYTES, spares)
    return _cells.encode(tag, data, length, sector)


def scan(data: bytes, sector: int | None = None) -> Iterator[Cell | None]:
    """Each sector's cell, or None where it holds no sound one."""
    return map(_cell_at, itertools.repeat(data), range(0, len(data) - CELL_BYTES + 1, CELL_BYTES), _seeds(sector))


def tagged(data: bytes, tags: range) -> Iterator[tuple[int, Cell]]:
    """The sound cells with such a tag, each with its offset. No other sector's checksum is worked out."""
    whole = memoryview(data)[: len(data) - len(data) % CELL_BYTES]
    for sector in [sector for sector, (tag,) in enumerate(_TAG.iter_unpack(whole)) if tag in tags]:
        if cell := _cell_at(data, at := sector * CELL_BYTES, 0):
            yield at, cell


def _cell_at(data: bytes, at: int, seed: int) -> Cell | None:
    checksum, tag, position, length = _HEAD.unpack_from(data, at)
    is_sound = checksum == zlib.crc32(data[at + _CHECKSUM_BYTES : at + CELL_BYTES], seed)
    return (tag, position, length, data[at + _HEAD.size : at + CELL_BYTES]) if is_sound else None


class Text:
    """The cells that have been found of one text."""

    def __init__(self, length: int) -> None:
        self.length = length
        self.cells: dict[int, bytes] = {}

    def take(self, sectors: bytes, tag: int) -> int:
        """Returns how many of those sectors had cells of this text."""
        found = [(cell[1], cell[3]) for cell in scan(sectors) if cell and cell[0] == tag]
        self.cells.update(found)
        return len(found)

    def has(self, start: int, stop: int) -> bool:
        return all(position in self.cells for position in range(start // PAYLOAD_BYTES, -(-stop // PAYLOAD_BYTES)))

    def mend(self) -> bool:
        """Work out as many missing cells as the spares allow. Returns whether the text is then whole."""
        parity.mend(self.cells, -(-self.length // PAYLOAD_BYTES))
        return bool(self.cells) and self.has(0, self.length)

    def data(self, start: int = 0, stop: int | None = None) -> bytes:
        """With zeros for the missing cells."""
        first, stop, gap = start // PAYLOAD_BYTES, self.length if stop is None else stop, bytes(PAYLOAD_BYTES)
        joined = b"".join([self.cells.get(at, gap) for at in range(first, -(-stop // PAYLOAD_BYTES))])
        return joined[start - first * PAYLOAD_BYTES : stop - first * PAYLOAD_BYTES]
