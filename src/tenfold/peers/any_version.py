"""Reading a chunk under whichever version its servers have it.

A server that has been away has most of a file, but under an older version, and its stand-in has only the changes. Until
repair has brought them together, no three servers may have a chunk under the current version, although ten have it.
"""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from typing import TYPE_CHECKING

from tenfold.format import tree
from tenfold.format.chunks import NEEDED_SHARES, RECORD_BYTES
from tenfold.format.tree import Span
from tenfold.peers.diff import Side, common
from tenfold.peers.known_tree import KnownTree
from tenfold.protocol.file.reading import Source

if TYPE_CHECKING:
    from tenfold.peers.fetch import Fetcher

MAX_VERSIONS = 16

Piece = list[tuple[int, bytes]]
"""Three shares' records of the same chunks, each after its share number."""


class AnyVersion:
    """The first of the `versions` is the one that is wanted."""

    def __init__(self, versions: Sequence["Fetcher"], known: KnownTree) -> None:
        self._versions = versions
        self._gaps: dict[tuple[Fetcher, Source], list[Span]] = defaultdict(list)
        for version in versions:
            version.known = known

    async def gather(self, span: Span) -> list[Piece] | None:
        """Consecutive pieces that make up the span, or None if some chunk has fewer than three shares in reach."""
        if len(self._versions) < 2:
            return None
        same = dict(zip(self._versions, await common([*map(Side.of, self._versions)], [span]), strict=True))
        pieces: list[Piece] = []
        first, stop = span[0], sum(span)
        while first < stop:
            if not (found := await self._first_piece((first, stop - first), same)):
                return None
            first += found[0]
            pieces.append(found[1])
        return pieces

    async def _first_piece(self, span: Span, same: dict["Fetcher", list[Span]]) -> tuple[int, Piece] | None:
        """The longest start of the span that three sources are thought to have, and its number of chunks."""
        first, count = span
        good: dict[int, bytes] = {}
        while len(good) < NEEDED_SHARES:
            offers: dict[int, tuple[Fetcher, Source, int]] = {}
            for fetcher, spans in same.items():
                for source in fetcher.by_cost(fetcher.sources, (first, 1)):
                    held = tree.clip(tree.subtract(spans, self._gaps[fetcher, source]), first, count)
                    if held and held[0][0] == first and source[1] not in good:
                        offers.setdefault(source[1], (fetcher, source, held[0][1]))
            chosen = sorted(offers.values(), key=lambda offer: -offer[2])[: NEEDED_SHARES - len(good)]
            if len(good) + len(chosen) < NEEDED_SHARES:
                return None
            count = chosen[-1][2]
            replies = await asyncio.gather(*(one.records_from(source, (first, count)) for one, source, _ in chosen))
            for (fetcher, source, _), reply in zip(chosen, replies, strict=True):
                if isinstance(reply, bytes):
                    good[source[1]] = reply
                else:
                    self._gaps[fetcher, source] = tree.merge([*self._gaps[fetcher, source], *reply])
        return count, [(share, records[: count * RECORD_BYTES]) for share, records in good.items()]
