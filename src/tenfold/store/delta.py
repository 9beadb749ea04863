"""How a new copy differs from its base."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from tenfold.format import tree
from tenfold.format.chunks import HASH_BYTES, MAX_CHUNKS, RECORD_BYTES, SEGMENT_CHUNKS
from tenfold.format.tree import EMPTY, Node, Span
from tenfold.store.packs import Pack, Packs
from tenfold.store.trees import Block, descend


class Run(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Consecutive chunks, in memory."""

    first: int
    records: bytes
    leaves: bytes

    @property
    def count(self) -> int:
        return len(self.leaves) // HASH_BYTES

    def part(self, first: int, count: int) -> "Run":
        start, stop = first - self.first, first - self.first + count
        records = self.records[start * RECORD_BYTES : stop * RECORD_BYTES]
        return Run(first, records, self.leaves[start * HASH_BYTES : stop * HASH_BYTES])

    def check(self, chunks: int) -> None:
        count, extra = divmod(len(self.leaves), HASH_BYTES)
        if extra or len(self.records) != count * RECORD_BYTES or not 0 <= self.first <= chunks - count:
            raise ValueError("a run must have one leaf for each whole record, and lie inside the file")

    def lay_out(self, packs: Packs, pack: Pack) -> dict[Node, Block]:
        """Append each segment's records between two mirrors of its leaves. One read gives a chunk and its proof."""
        blocks, start, total = {}, 0, len(self.leaves) // HASH_BYTES
        source = memoryview(self.records) if total > SEGMENT_CHUNKS else self.records
        while start < total:
            first = self.first + start
            stop = min(total, start + SEGMENT_CHUNKS - first % SEGMENT_CHUNKS)
            leaves = self.leaves[start * HASH_BYTES : stop * HASH_BYTES]
            covering = tree.cover_hashes(first, leaves)
            mirror = records = after = 0
            if any(leaves):
                mirror = packs.append(pack, leaves) if len(covering) < stop - start else 0
                records = packs.append(pack, source[start * RECORD_BYTES : stop * RECORD_BYTES])
                after = mirror and packs.append(pack, leaves)
            whole = Block(EMPTY, records, after, mirror)
            for node, hashed in covering.items():
                blocks[node] = whole.part(hashed, node[0], (node[1] << node[0]) - first)
            start = stop
        return blocks


class Extent(msgspec.Struct, frozen=True, eq=False, gc=False):
    """Consecutive chunks that `Store.stage` has put in a pack."""

    first: int
    count: int
    blocks: dict[Node, Block]
    pack: int
    end: int
    """Its pack must be synced up to here before the log may point to it."""
    whole: "Extent | None" = None
    """What was staged, if this is only a part of it."""

    def under(self, node: Node, hashed: bytes) -> "Extent":
        """The part that lies under a node with this hash."""
        (level, index), (first, count) = node, tree.span_of(node)
        blocks = {at: block for at, block in self.blocks.items() if first <= at[1] << at[0] < first + count}
        for (top, number), block in self.blocks.items():
            if top > level and index >> top - level == number:
                inner = descend(block, top, level, index - (number << top - level))
                assert isinstance(inner, Block)
                blocks = {node: replace(inner, hash=hashed)}
        return Extent(first, count, blocks, self.pack, self.end, self.whole or self)


class Delta(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A copy as new chunks, holes, and nodes kept from a base. Together they cover each of its chunks once."""

    version: bytes
    share: int
    chunks: int
    base: bytes | None
    """Any readable version under the same share number. The version itself, to fill in what it lacks."""
    runs: Sequence[Run] = ()
    extents: Sequence[Extent] = ()
    holes: Sequence[Span] = ()
    kept: dict[Node, bytes] = {}
    """Proved hashes for all the other chunks. Each node keeps whatever the base has beneath it."""
    grafts: Sequence[tuple[bytes, Node]] = ()
    """Kept nodes that take what is beneath them from another version instead."""

    def written(self) -> list[Span]:
        """The chunks whose records it brings."""
        return [(run.first, run.count) for run in self.runs] + [(one.first, one.count) for one in self.extents]

    def check(self) -> None:
        for run in self.runs:
            run.check(self.chunks)
        spans = [(extent.first, extent.count) for extent in self.extents] if self.extents else ()
        for first, count in (*self.holes, *spans):
            if not 0 <= first <= first + count <= self.chunks:
                raise ValueError("holes and extents must lie inside the file")
        if self.chunks > MAX_CHUNKS:
            raise ValueError("a file cannot be that large")
        if self.grafts and any(node not in self.kept for _, node in self.grafts):
            raise ValueError("only a kept node can be grafted")
