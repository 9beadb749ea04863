"""The digests by which fellow holders compare their files, kept up to date as the files change.

A range of storage indexes has 64 cells, and a cell's digest is the hash of its files' summaries. A range is hashed when
it is first asked about. From then on a change only marks its cell, which is hashed again at the next question.
"""

import hashlib
from array import array
from bisect import bisect_left
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import chain

from tenfold.protocol.wire.compare_messages import CELL_BITS, CELLS, DIGEST_BYTES, HEAD_BYTES, MAX_RANGE_FILES, Range
from tenfold.store.heads import Heads

Lister = Callable[[bytes, bytes, int], Awaitable[list[tuple[bytes, bytes]]]]
"""As `Store.list_all`. What it returns is current as it returns."""

MOST_RANGES = 4096
"""About 6 MB, which is enough for half a million files at the least. The one that was longest unused is forgotten."""
LEAST_FILES = 32
"""A range with fewer is hashed anew each time, so that questions about single files push no others out."""
_FEW_CELLS = 8
"""So many are listed one by one. For more, it is quicker to list the whole range."""
_NONE = bytes(DIGEST_BYTES)


def digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:DIGEST_BYTES] if data else b""


def pack(heads: Iterable[tuple[bytes, bytes]]) -> bytes:
    return b"".join(chain.from_iterable(heads))


@dataclass(slots=True)
class _Cells:
    digests: bytearray = field(default_factory=lambda: bytearray(CELLS * DIGEST_BYTES))
    counts: "array[int]" = field(default_factory=lambda: array("H", bytes(2 * CELLS)))
    stale: set[int] = field(default_factory=lambda: set(range(CELLS)))

    def put(self, cell: int, packed: bytes) -> None:
        self.digests[cell * DIGEST_BYTES : (cell + 1) * DIGEST_BYTES] = digest(packed) or _NONE
        self.counts[cell] = len(packed) // HEAD_BYTES
        self.stale.discard(cell)

    def listed(self) -> list[bytes]:
        raw = bytes(self.digests)
        return [raw[at * DIGEST_BYTES : (at + 1) * DIGEST_BYTES] if n else b"" for at, n in enumerate(self.counts)]


class Digests:
    def __init__(self, heads: Heads, lister: Lister) -> None:
        self._heads, self._list = heads, lister
        self._ranges: dict[tuple[int, int], _Cells] = {}
        self._widths: set[int] = set()
        """The bits of the ranges that have been kept."""

    def note(self, index: bytes) -> None:
        """What is listed for a file has changed."""
        start = int.from_bytes(index[:8])
        for bits in self._widths:
            if cells := self._ranges.get((bits, start >> 64 - bits)):
                cells.stale.add(start >> 64 - bits - CELL_BITS & CELLS - 1)

    async def of(self, where: Range) -> tuple[int, list[bytes]]:
        """How many files a range has, and its cells' digests unless it has too many. None is older than the call."""
        key, too_many = (where.bits, where.prefix), (MAX_RANGE_FILES + 1, list[bytes]())
        self._heads.summarize()
        if not (cells := self._ranges.get(key)) and self._heads.table.count(*where.edges()) > MAX_RANGE_FILES:
            return too_many
        cells = cells or _Cells()
        for batch in _batches(sorted(cells.stale)):
            if (lists := await self._span(where, batch)) is None:
                return too_many
            self._heads.summarize()  # Or else changes that these lists have would mark them stale later.
            for cell, packed in lists.items():
                cells.put(cell, packed)
            if key not in self._ranges and len(batch) == CELLS and sum(cells.counts) >= LEAST_FILES:
                self._keep(key, cells)
        if key in self._ranges:
            self._ranges[key] = self._ranges.pop(key)
        return (files, cells.listed()) if (files := sum(cells.counts)) <= MAX_RANGE_FILES else too_many

    async def lists(self, where: Range, cells: Sequence[int]) -> dict[int, bytes] | None:
        """The packed heads of some cells of a range. None if they are too many."""
        found: dict[int, bytes] = {}
        for batch in _batches(sorted(cells)):
            if (lists := await self._span(where, batch)) is None:
                return None
            found |= lists
        return found if sum(map(len, found.values())) <= MAX_RANGE_FILES * HEAD_BYTES else None

    async def _span(self, where: Range, cells: list[int]) -> dict[int, bytes] | None:
        edges = {cell: where.cell_edges(cell) for cell in cells}
        heads = await self._list(edges[cells[0]][0], edges[cells[-1]][1], MAX_RANGE_FILES + 1)
        if len(heads) > MAX_RANGE_FILES:
            return None
        return {
            cell: pack(heads[bisect_left(heads, (lo,)) : bisect_left(heads, (hi,))]) for cell, (lo, hi) in edges.items()
        }

    def _keep(self, key: tuple[int, int], cells: _Cells) -> None:
        self._ranges[key] = cells
        self._widths.add(key[0])
        if len(self._ranges) > MOST_RANGES:
            del self._ranges[next(iter(self._ranges))]


def _batches(cells: list[int]) -> list[list[int]]:
    return [cells] if len(cells) > _FEW_CELLS else [[cell] for cell in cells]
