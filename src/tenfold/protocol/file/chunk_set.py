"""A set of a file's chunks that costs about the same however scattered they are.

It is a bitmap, cut into pages. Sets never change, and one that is made from another shares every page in which they
do not differ. So each version of a large file can say what it lacks for the price of one page.
"""

from collections.abc import Iterable, Iterator
from itertools import chain, islice, repeat, zip_longest

import msgspec

from tenfold.format.chunks import MAX_CHUNKS
from tenfold.format.tree import Span

PAGE_CHUNKS = 8192
_PAGE_BYTES = PAGE_CHUNKS // 8
_FULL = (1 << PAGE_CHUNKS) - 1
_SPAN_BYTES = 8
"""About what a span takes when it is stored."""

Packed = tuple[Span, ...] | bytes
"""The spans, or a bitmap in which chunk 0 is the lowest bit of the first byte."""


def _masks(first: int, stop: int) -> Iterator[tuple[int, int]]:
    """The pages that some chunks lie in, each with their bits."""
    while first < stop:
        number, start = divmod(first, PAGE_CHUNKS)
        count = min(stop - first, PAGE_CHUNKS - start)
        yield number, _FULL if count == PAGE_CHUNKS else (1 << count) - 1 << start
        first += count


def _of_pages(pages: list[int]) -> "ChunkSet":
    while pages and not pages[-1]:
        pages.pop()
    return ChunkSet(tuple(pages))


class ChunkSet(msgspec.Struct, frozen=True, gc=False):
    """Iterating gives its spans, in order. Only that takes time in proportion to their number."""

    pages: tuple[int, ...] = ()
    """The last one is not empty."""

    @staticmethod
    def of(spans: Iterable[Span]) -> "ChunkSet":
        """They may overlap, and come in any order."""
        if isinstance(spans, ChunkSet):
            return spans
        pages: list[int] = []
        for first, count in spans:
            for number, mask in _masks(first, first + count):
                pages += [0] * (number + 1 - len(pages))
                pages[number] = pages[number] | mask if pages[number] else mask
        return ChunkSet(tuple(pages))

    def __bool__(self) -> bool:
        return bool(self.pages)

    def __iter__(self) -> Iterator[Span]:
        return self.spans()

    def __repr__(self) -> str:
        return f"ChunkSet.of({list(self)})"

    def __or__(self, other: "ChunkSet") -> "ChunkSet":
        pairs = zip_longest(self.pages, other.pages, fillvalue=0)
        return _of_pages([a | b if a and b and a is not b else a or b for a, b in pairs])

    def __and__(self, other: "ChunkSet") -> "ChunkSet":
        return _of_pages([a if a is b or b is _FULL else a & b for a, b in zip(self.pages, other.pages, strict=False)])

    def __sub__(self, other: "ChunkSet") -> "ChunkSet":
        pairs = zip(self.pages, chain(other.pages, repeat(0)), strict=False)
        return _of_pages([0 if a is b else a ^ (a & b) if b else a for a, b in pairs])

    def _within(self, first: int, count: int) -> Iterator[tuple[int, int]]:
        for number, mask in _masks(first, min(first + count, len(self.pages) * PAGE_CHUNKS)):
            if bits := self.pages[number] if mask is _FULL else self.pages[number] & mask:
                yield number, bits

    def touches(self, first: int, count: int) -> bool:
        return next(self._within(first, count), None) is not None

    def total(self, first: int = 0, count: int = MAX_CHUNKS) -> int:
        return sum(bits.bit_count() for _, bits in self._within(first, count))

    def spans(self, first: int = 0, count: int = MAX_CHUNKS) -> Iterator[Span]:
        start = stop = 0
        for number, bits in self._within(first, count):
            at = number * PAGE_CHUNKS
            while bits:
                zeros = (bits & -bits).bit_length() - 1
                bits >>= zeros
                ones = (bits ^ bits + 1).bit_length() - 1
                bits >>= ones
                if at + zeros != stop:
                    if stop > start:
                        yield start, stop - start
                    start = at + zeros
                at = stop = at + zeros + ones
        if stop > start:
            yield start, stop - start

    def has_at_most(self, spans: int) -> bool:
        return next(islice(self, spans, None), None) is None

    def pack(self) -> Packed:
        """In the shorter form."""
        edges = sum((page ^ page << 1).bit_count() for page in self.pages if page)
        return tuple(self) if edges // 2 * _SPAN_BYTES <= len(self.pages) * _PAGE_BYTES else self.bitmap()

    def bitmap(self) -> bytes:
        return b"".join(page.to_bytes(_PAGE_BYTES, "little") for page in self.pages)

    @staticmethod
    def unpack(packed: Packed) -> "ChunkSet":
        if not isinstance(packed, bytes):
            return ChunkSet.of(packed)
        starts = range(0, len(packed), _PAGE_BYTES)
        return _of_pages([int.from_bytes(packed[at : at + _PAGE_BYTES], "little") for at in starts])


NO_CHUNKS = ChunkSet()


def first_chunks(count: int) -> ChunkSet:
    """All of a file that has this many."""
    whole, rest = divmod(count, PAGE_CHUNKS)
    return _of_pages([_FULL] * whole + [(1 << rest) - 1])
