"""Where a file's bytes lie among its chunks, once some have been inserted or removed.

A chunk is sealed for its place in the tree and cannot move. So the file lists its *extents* in the order of its bytes:
runs of chunks, full but for the last. A short list lies sealed in the header. A longer one is a B-tree, whose root is
in the header and whose *pages* are chunks of the file. A file without the list is *plain*: one extent, from chunk 0.
"""

import struct
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from itertools import accumulate, starmap
from typing import NamedTuple, Self

from msgspec import Struct
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from tenfold.errors import TenfoldError
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES, chunk_count
from tenfold.format.crypto import tagged_hash
from tenfold.format.tree import Span

_ENTRY = struct.Struct(">III")
_COUNT_BYTES = 4
PAGE_ENTRIES = (CHUNK_BYTES - _COUNT_BYTES) // _ENTRY.size
MAX_DEPTH = 3

Pages = Callable[[int], bytes | None]
"""Gives a chunk's plaintext by its number, if that is at hand."""


class Extent(Struct, frozen=True, gc=False):
    """Above the lowest level, it names a page and the bytes under that."""

    chunk: int
    length: int
    free: int = 0
    """In place of bytes: how many unused chunks begin here. They stand beside the bytes that may need them."""


class Place(NamedTuple):
    """Bytes of the file, by their offset in its chunks laid end to end."""

    start: int
    length: int


class Level(NamedTuple):
    """The entries of one level of the table that were passed on the way down."""

    before: Sequence[Extent]
    opened: dict[int, list[Extent]]
    """The entries of each page that was opened, by its chunk."""
    after: Sequence[Extent]


class Stretch(NamedTuple):
    """Consecutive extents, the first of which holds the file's bytes from `offset` on."""

    offset: int
    extents: Sequence[Extent]
    levels: list[Level]
    """From the root down."""

    def places(self, start: int, stop: int) -> list[Place]:
        """Where the file's bytes in this range lie, in their order."""
        low, high, at = _overlapping(self.extents, self.offset, start, stop)
        places = []
        for extent in self.extents[low:high]:
            skipped, end = max(0, start - at), min(extent.length, stop - at)
            if skipped < end:
                places.append(Place(extent.chunk * CHUNK_BYTES + skipped, end - skipped))
            at += extent.length
        return places


class Missing(NamedTuple):
    """Pages that must be fetched first."""

    chunks: list[int]


class DamagedTableError(TenfoldError):
    def __init__(self) -> None:
        super().__init__("the file's table of extents is not valid, or was not sealed with this cap's key")


class Layout(NamedTuple):
    size: int
    chunks: int
    depth: int
    """How many levels of pages lie below the root."""
    root: Sequence[Extent]

    @classmethod
    def open(cls, read_key: bytes, section: bytes, size: int, chunks: int) -> Self:
        """From a header's section of extents, which a plain file lacks."""
        if not section:
            if chunks != chunk_count(size):
                raise DamagedTableError
            return cls(size, chunks, 0, [Extent(0, size)] if size else [])
        try:
            plaintext = SecretBox(tagged_hash("extents", read_key)).decrypt(section)
        except (CryptoError, ValueError):
            raise DamagedTableError from None
        if len(plaintext) % _ENTRY.size != 1 or plaintext[0] > MAX_DEPTH:
            raise DamagedTableError
        return cls(size, chunks, plaintext[0], _decode(plaintext[1:], size))

    @property
    def is_plain(self) -> bool:
        """Whether the bytes lie as they would without a table."""
        return not self.depth and [extent for extent in self.root if extent.length] == [Extent(0, self.size)]

    def sealed(self, read_key: bytes) -> bytes:
        """The header's section. The nonce follows from the plaintext, so equal roots give equal sections."""
        key, plaintext = tagged_hash("extents", read_key), bytes([self.depth]) + _encode(self.root)
        return bytes(SecretBox(key).encrypt(plaintext, tagged_hash("nonce", key + plaintext)[: SecretBox.NONCE_SIZE]))

    def stretch(self, start: int, stop: int, pages: Pages) -> Stretch | Missing:
        """All the extents of the pages that have bytes in this range, which may reach past either end of the file."""
        entries, offset, levels, end = self.root, 0, [], 0 if self.depth else _end_of(self.root)
        for _ in range(self.depth):
            low, high, offset = _overlapping(entries, offset, start, stop)
            found = {entry.chunk: pages(entry.chunk) for entry in entries[low:high]}
            if len(found) < high - low or any(chunk >= self.chunks for chunk in found):
                raise DamagedTableError
            if missing := [chunk for chunk, page in found.items() if not page]:
                return Missing(missing)
            decoded = {above.chunk: _decode_page(found[above.chunk], above.length) for above in entries[low:high]}
            opened = {chunk: page.entries for chunk, page in decoded.items()}
            end = max([page.end for page in decoded.values()], default=0)
            levels.append(Level(entries[:low], opened, entries[high:]))
            entries = [entry for page in opened.values() for entry in page]
            if len(entries) > self.chunks:
                raise DamagedTableError
        if end > self.chunks * CHUNK_BYTES:
            raise DamagedTableError
        return Stretch(offset, entries, levels)


def spans_under(places: Iterable[Place]) -> list[Span]:
    """The chunks that have these bytes, in the order of the tree."""
    return tree.merge(
        [(start // CHUNK_BYTES, (start % CHUNK_BYTES + length - 1) // CHUNK_BYTES + 1) for start, length in places]
    )


def encode_page(entries: Sequence[Extent]) -> bytes:
    return (len(entries).to_bytes(_COUNT_BYTES) + _encode(entries)).ljust(CHUNK_BYTES, b"\0")


def length_of(entries: Iterable[Extent]) -> int:
    return sum([entry.length for entry in entries])


def _encode(entries: Iterable[Extent]) -> bytes:
    return b"".join([_ENTRY.pack(entry.chunk, entry.length, entry.free) for entry in entries])


def _decode(raw: bytes, length: int) -> list[Extent]:
    entries = list(starmap(Extent, _ENTRY.iter_unpack(raw)))
    if length_of(entries) != length or any(entry.length and entry.free for entry in entries):
        raise DamagedTableError
    return entries


class _Page(NamedTuple):
    entries: list[Extent]
    end: int


@lru_cache(64)
def _decode_page(page: bytes, length: int) -> _Page:
    """One edit or read looks at the same page several times. Nobody may change the result."""
    count = int.from_bytes(page[:_COUNT_BYTES])
    if not 0 < count <= PAGE_ENTRIES:
        raise DamagedTableError
    entries = _decode(page[_COUNT_BYTES : _COUNT_BYTES + count * _ENTRY.size], length)
    return _Page(entries, _end_of(entries))


def _end_of(extents: Iterable[Extent]) -> int:
    """How far they reach in the chunks laid end to end."""
    return max([(extent.chunk + extent.free) * CHUNK_BYTES + extent.length for extent in extents], default=0)


def _overlapping(entries: Sequence[Extent], offset: int, start: int, stop: int) -> tuple[int, int, int]:
    """The slice of the entries that has the bytes in a range, and where its first entry begins."""
    edges = list(accumulate([entry.length for entry in entries], initial=offset))
    low = max(0, bisect_right(edges, start) - 1)
    return low, max(low, min(len(entries), bisect_left(edges, stop))), edges[low]
