"""A share that is too large for one message, while its parts arrive. Nothing unproved reaches the disk."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from tenfold.format import tree, validate
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node, Span
from tenfold.peers.diff import Side, difference
from tenfold.peers.fetch import Fetcher
from tenfold.peers.gathering import FetchError
from tenfold.protocol.file.state import Copy
from tenfold.server.serving.shares import Shares
from tenfold.store.store import Delta, Extent


class StagedPart(NamedTuple):
    nodes: dict[Node, bytes]
    """The hashes that cover it."""
    extent: Extent


class Staging:
    """Parts outlive the version that they came for, since the next attempt usually has them too."""

    def __init__(self, shares: Shares, header: Header, share: int) -> None:
        self.header = header
        self.share = share
        self.parts: dict[int, StagedPart] = {}
        """By first chunk."""
        self.chosen: dict[int, StagedPart] = {}
        """The parts known to belong to `header`."""
        self.staged_chunks = 0
        self.grown_at = -math.inf
        """When it last gained a part that was proved and new."""
        self._shares = shares
        self._closed = False

    def aim(self, header: Header) -> None:
        if header.id != self.header.id:
            self.header, self.chosen = header, {}

    async def add(self, first: int, records: bytes, proof: bytes) -> None:
        header = self.header
        count = len(records) // RECORD_BYTES
        leaves, nodes = validate.check_records(header, self.share, first, records, proof)
        part = StagedPart(nodes, await self._shares.store.stage(first, records, leaves))
        is_new = first not in self.chosen
        self._drop(first)
        self.parts[first] = part
        self.staged_chunks += count
        if self._closed:
            self.close()
        elif header is self.header:
            self._choose(first, part, is_new=is_new)

    def reuse(self, first: int, proof: bytes) -> None:
        part = self.parts.get(first)
        if not part or first + part.extent.count > self.header.chunks:
            raise Refusal(Reason.NOT_HELD, "no such part is staged")
        around = tree.around([(first, part.extent.count)], self.header.chunks)
        validate.check_tiling(self.header, tree.unpack(around, proof) | part.nodes)
        self._choose(first, part, is_new=first not in self.chosen)

    def _choose(self, first: int, part: StagedPart, *, is_new: bool) -> None:
        self.chosen[first] = part
        if is_new:
            self.grown_at = self._shares.peers.host.now()

    async def delta(self, base: Copy | None, holes: Sequence[Span]) -> Delta:
        """The version, if the base, the holes and the chosen parts make all of it."""
        header, chosen = self.header, [part for _, part in sorted(self.chosen.items())]
        extents = [part.extent for part in chosen]
        spans = [(extent.first, extent.count) for extent in extents]
        change = validate.Change(base.header.chunks if base else 0, header.chunks, spans, holes)
        kept = await self._hashes_of(base, change.kept) if base else {}
        written = {node: hashed for part in chosen for node, hashed in part.nodes.items()}
        try:
            change.check(header, b"".join([kept[node] for node in change.kept]), written)
        except Refusal:
            raise Refusal(Reason.INCOMPLETE, "the parts received do not make up the version") from None
        await self._shares.store.sync_staged(extents)
        base_id = base.header.id if base else None
        return Delta(header.id, self.share, header.chunks, base_id, (), extents, change.holes, kept)

    async def holes(self, base: Copy | None, fetcher: Fetcher) -> list[Span]:
        """What its commit would have listed, if no part is missing. Other servers have the version's hashes."""
        written = tree.merge((first, part.extent.count) for first, part in self.chosen.items())
        unwritten = tree.subtract(tree.merge([(0, self.header.chunks)]), written)
        return await difference(self._shares.side(base), Side.of(fetcher), unwritten) if base else []

    def check_staged(self, delta: Delta) -> None:
        parts = (self.parts.get(extent.first) for extent in delta.extents)
        if [part and part.extent for part in parts] != list(delta.extents):
            raise Refusal(Reason.INCOMPLETE, "a part has been replaced")

    async def _hashes_of(self, base: Copy, nodes: list[Node]) -> dict[Node, bytes]:
        """A copy has the hashes beside each chunk that it has. Other servers must supply the rest."""
        present, top = base.present(), tree.height(base.header.chunks)
        parents = (tree.span_of((level + 1, index >> 1)) for level, index in nodes if level < top)
        if not base.missing or all(present.touches(*parent) for parent in parents):
            return await self._shares.side(base).hashes(nodes)
        try:
            return await Fetcher(self._shares.peers, base.header, []).hashes(nodes)
        except FetchError:
            raise Refusal(Reason.UNKNOWN_BASE, "this server has yet to fetch most of the base") from None

    def close(self) -> None:
        """Free the parts. Those that a copy has taken stay with it."""
        self._closed = True
        for first in list(self.parts):
            self._drop(first)

    def _drop(self, first: int) -> None:
        self.chosen.pop(first, None)
        if part := self.parts.pop(first, None):
            self.staged_chunks -= part.extent.count
            self._shares.store.release([part.extent])
