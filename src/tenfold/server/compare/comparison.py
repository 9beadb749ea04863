"""Finding every file in a group on which some fellow holder differs from this server.

The group is cut into ranges of up to 2,048 files, and each range into 64 cells. All sources give the digests of a
range's cells, and only cells whose digests differ are listed. A digest is the hash of the very list, so one source's
list can be checked against the word of all the others.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from tenfold.base.waiting import together
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire import compare_messages as wire
from tenfold.protocol.wire.compare_messages import CELL_BITS, CELLS, MAX_RANGE_BITS, MAX_RANGE_FILES, Range
from tenfold.server.compare import table
from tenfold.server.compare.sources import Sources
from tenfold.store.store import Store

RANGE_FILES = MAX_RANGE_FILES // 2
"""Sources differ a little in their counts, so a range is split well before any would refuse it."""
_CELL_BYTES = RANGE_FILES // CELLS * wire.HEAD_BYTES
_SPLIT_BITS = 4
_DOUBTFUL_SPLITS = 256
"""How often a range is split on the word of servers that may all be lying. It is enough for millions of files."""


class Difference(NamedTuple):
    """One file's index and packed summaries. An empty one means that the server does not know the file."""

    file: bytes
    own: bytes
    theirs: dict[bytes, bytes]


class Comparison:
    def __init__(self, store: Store, sources: Sources, take: Callable[[list[Difference]], Awaitable[None]]) -> None:
        """`take` gets the differences of one range at a time."""
        self._store = store
        self._sources = sources
        self._take = take
        self._doubtful_splits = _DOUBTFUL_SPLITS

    async def run(self, group: Group, turns: asyncio.Semaphore, at_once: int) -> None:
        """Each range takes one of the `turns`, which comparisons share so as not to flood the server's line."""

        async def compare(where: Range) -> list[Range]:
            async with turns:
                return await self._compare(where)

        ranges = [Range(group.bits, group.prefix)]
        while ranges and self._sources.remaining:
            ranges = [
                part for parts in await together(map(compare, ranges), min(at_once, len(ranges))) for part in parts
            ]

    async def run_for(self, index: bytes) -> None:
        """Compare the narrowest range that has one file."""
        await self._compare(Range(MAX_RANGE_BITS, int.from_bytes(index[: MAX_RANGE_BITS // 8])))

    async def _compare(self, where: Range) -> list[Range]:
        """Returns the parts to compare instead, if the range has too many files."""
        sources = self._sources
        files, cells = await table.cells_of(self._store, where)
        if files > RANGE_FILES:
            return where.split(_SPLIT_BITS)
        own = list(map(table.digest, cells))
        request, keys = wire.GetDigests(where, table.digest_of_all(own)), list(sources.remaining)
        answers = await asyncio.gather(*(sources.ask(key, request, wire.Digests) for key in keys))
        replies = {key: reply for key, reply in zip(keys, answers, strict=True) if reply}
        if self._is_crowded(where, replies):
            return where.split(_SPLIT_BITS)
        announced: dict[int, dict[bytes, bytes]] = {}
        for key, reply in replies.items():
            if reply.files > MAX_RANGE_FILES or len(reply.cells) not in (0, CELLS):
                sources.drop(key)
                continue
            for cell, digest in enumerate(reply.cells):
                if digest != own[cell]:
                    announced.setdefault(cell, {})[key] = digest
        lists = await sources.collect(announced, lambda key, wanted: self._list(key, where, wanted))
        if differences := [one for cell in sorted(lists) for one in self._differences(cells[cell], lists[cell])]:
            await self._take(differences)
        return []

    def _is_crowded(self, where: Range, replies: dict[bytes, wire.Digests]) -> bool:
        if where.bits + _SPLIT_BITS > MAX_RANGE_BITS:
            return False
        if sum(reply.files > RANGE_FILES for reply in replies.values()) > LIARS:
            return True
        self._doubtful_splits -= (refused := any(reply.files > MAX_RANGE_FILES for reply in replies.values()))
        return refused and self._doubtful_splits >= 0

    async def _list(self, key: bytes, where: Range, cells: list[int]) -> dict[int, tuple[bytes, bytes | None]]:
        reply = await self._sources.ask(key, wire.GetHeads(where, cells), wire.Heads, len(cells) * _CELL_BYTES)
        edges = where.edges(CELL_BITS)
        if (
            not reply
            or len(reply.cells) != len(cells)
            or sum(map(len, reply.cells)) > MAX_RANGE_FILES * wire.HEAD_BYTES
            or not all(
                edges[cell] <= index < edges[cell + 1]
                for cell, packed in zip(cells, reply.cells, strict=True)
                for index, _ in table.unpack(packed)
            )
        ):
            self._sources.drop(key)
            return {}
        return {cell: (packed, table.digest(packed)) for cell, packed in zip(cells, reply.cells, strict=True)}

    def _differences(self, own: bytes, lists: dict[bytes, bytes]) -> list[Difference]:
        """Of one cell. Sources that have no list here announced this server's own."""
        heads = {packed: dict(table.unpack(packed)) for packed in {own, *lists.values()}}
        differing = {index for other in heads.values() for index, _ in other.items() ^ heads[own].items()}
        by_source = {key: heads[lists.get(key, own)] for key in self._sources.remaining}
        return [
            Difference(index, heads[own].get(index, b""), {key: of.get(index, b"") for key, of in by_source.items()})
            for index in sorted(differing)
        ]
