"""Finding every file in a group on which some fellow holder differs from this server.

The group is cut into ranges of up to 3,072 files, and each range into 64 cells. All sources give the digests of a
range's cells, and only cells whose digests differ are listed. A digest is the hash of the very list, so one source's
list can be checked against the word of all the others.
"""

import asyncio
import operator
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

RANGE_FILES = MAX_RANGE_FILES * 3 // 4
"""Sources differ a little in their counts, so a range is split well before any would refuse it."""
_CELL_BYTES = RANGE_FILES // CELLS * wire.HEAD_BYTES
_PART_FILES = RANGE_FILES * 15 // 16
_NEARLY_ALL = CELLS * 3 // 4
_SPLIT_BITS = 4
_DOUBTFUL_SPLITS = 256
"""How often a range is split on the word of servers that may all be lying. It is enough for millions of files."""


class Difference(NamedTuple):
    """One file's index and packed summaries. An empty one means that the server does not know the file."""

    file: bytes
    own: bytes
    theirs: dict[bytes, bytes]


class Comparison:
    def __init__(
        self,
        store: Store,
        sources: Sources,
        take: Callable[[list[Difference]], Awaitable[None]],
        *,
        only_theirs: bool = False,
        may_ignore_shares: bool = False,
    ) -> None:
        """`take` gets the differences of one range at a time.

        With `only_theirs`, it is no difference that a source lacks a file. One that lacks nearly all then costs little.
        If it `may_ignore_shares`, summaries can come `without_shares`. They do once nearly all cells of a range differ,
        as they do between a holder and a stand-in that knows every file but has yet to copy any.
        """
        self._store = store
        self._only_theirs, self._may_ignore_shares = only_theirs, may_ignore_shares
        self._ignores_shares = False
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
        """Compare the narrowest cell that has one file. Its lists are shorter than digests would be."""
        start = int.from_bytes(index[:8]) >> 64 - MAX_RANGE_BITS - CELL_BITS
        where, cell = Range(MAX_RANGE_BITS, start >> CELL_BITS), start % CELLS
        keys = list(self._sources.remaining)
        replies = await asyncio.gather(*(self._list(key, where, [cell], bare=False) for key in keys))
        lists = {key: reply[cell][0] for key, reply in zip(keys, replies, strict=True) if reply}
        own = await self._store.digests().lists(where, [cell])
        assert own is not None, "thousands of files cannot share so long a prefix"
        if differences := self._differences(own[cell], lists):
            await self._take(differences)

    async def count(self, group: Group) -> tuple[int, list[int]]:
        """How many files this server has in a group, and each source that answers. Counting stops at a few thousand."""
        files, _, replies = await self._ask_digests(Range(group.bits, group.prefix), bare=False)
        return files, [reply.files for reply in replies.values()]

    async def _ask_digests(self, where: Range, *, bare: bool) -> tuple[int, list[bytes], dict[bytes, wire.Digests]]:
        files, own = await self._store.digests(without_shares=bare).of(where)
        request, keys = wire.GetDigests(where, table.digest_of_all(own), bare), list(self._sources.remaining)
        if files > RANGE_FILES:
            return files, own, {}
        answers = await asyncio.gather(*(self._sources.ask(key, request, wire.Digests) for key in keys))
        return files, own, {key: reply for key, reply in zip(keys, answers, strict=True) if reply}

    async def _compare(self, where: Range) -> list[Range]:
        """Returns what to compare instead: its parts if it has too many files, or itself without shares."""
        files, own, replies = await self._ask_digests(where, bare=(bare := self._ignores_shares))
        if files > RANGE_FILES:  # Into no more parts than it needs, since each costs a request to every source.
            needed_bits = (self._store.row_count(*where.edges()) // _PART_FILES).bit_length()
            return where.split(min(needed_bits or _SPLIT_BITS, _SPLIT_BITS))
        if self._is_crowded(where, replies):
            return where.split(_SPLIT_BITS)
        told: dict[bytes, list[bytes]] = {}
        for key, reply in replies.items():
            if reply.files > MAX_RANGE_FILES or len(reply.cells) not in (0, CELLS):
                self._sources.drop(key)
            else:
                told[key] = reply.cells or own
        differing = {
            cell
            for theirs in told.values()
            for cell in (range(CELLS) if theirs is not own else ())
            if theirs[cell] != own[cell] and (theirs[cell] or not self._only_theirs)
        }
        if self._may_ignore_shares and not bare and files > CELLS and len(differing) > _NEARLY_ALL:
            self._ignores_shares = True
            return [where]
        lists = await self._store.digests(without_shares=bare).lists(where, sorted(differing))
        if lists is None:  # It has grown meanwhile.
            return where.split(_SPLIT_BITS)
        if differences := await self._compare_cells(where, lists, told, bare=bare):
            await self._take(differences)
        return []

    async def _compare_cells(
        self, where: Range, own: dict[int, bytes], told: dict[bytes, list[bytes]], *, bare: bool
    ) -> list[Difference]:
        """This server's files may have changed since it sent its digests, so it goes by their lists as they are now."""
        announced: dict[int, dict[bytes, bytes]] = {}
        for cell, packed in own.items():
            known = b"", table.digest(packed)
            announced[cell] = {key: theirs[cell] for key, theirs in told.items() if theirs[cell] not in known}
        lists = await self._sources.collect(announced, lambda key, wanted: self._list(key, where, wanted, bare=bare))
        for cell in own:
            lists[cell] |= {key: b"" for key, theirs in told.items() if not theirs[cell]}
        return [one for cell in own for one in self._differences(own[cell], lists[cell])]

    def _is_crowded(self, where: Range, replies: dict[bytes, wire.Digests]) -> bool:
        if where.bits + _SPLIT_BITS > MAX_RANGE_BITS:
            return False
        if sum(reply.files > RANGE_FILES for reply in replies.values()) > LIARS:
            return True
        self._doubtful_splits -= (refused := any(reply.files > MAX_RANGE_FILES for reply in replies.values()))
        return refused and self._doubtful_splits >= 0

    async def _list(
        self, key: bytes, where: Range, cells: list[int], *, bare: bool
    ) -> dict[int, tuple[bytes, bytes | None]]:
        reply_bytes = len(cells) * _CELL_BYTES if where.bits < MAX_RANGE_BITS else 0
        reply = await self._sources.ask(key, wire.GetHeads(where, cells, bare), wire.Heads, reply_bytes)
        if (
            not reply
            or len(reply.cells) != len(cells)
            or sum(map(len, reply.cells)) > MAX_RANGE_FILES * wire.HEAD_BYTES
            or not all(
                lo <= index < hi
                for (lo, hi), packed in zip(map(where.cell_edges, cells), reply.cells, strict=True)
                for index, _ in table.unpack(packed)
            )
        ):
            self._sources.drop(key)
            return {}
        return {cell: (packed, table.digest(packed)) for cell, packed in zip(cells, reply.cells, strict=True)}

    def _differences(self, own: bytes, lists: dict[bytes, bytes]) -> list[Difference]:
        """Of one cell. Sources that have no list here announced this server's own."""
        heads = {packed: dict(table.unpack(packed)) for packed in {own, *lists.values()}}
        apart = operator.sub if self._only_theirs else operator.xor
        differing = {index for other in heads.values() for index, _ in apart(other.items(), heads[own].items())}
        by_source = {key: heads[lists.get(key, own)] for key in self._sources.remaining}
        return [
            Difference(index, heads[own].get(index, b""), {key: of.get(index, b"") for key, of in by_source.items()})
            for index in sorted(differing)
        ]
