"""Fitting records into a copy that lacks them: those that have been fetched, and those of its other copies here.

A record belongs wherever the tree has its hash, whichever version it came with. So what was fetched for one version
still serves after the file has been edited, and a copy that took only a change gets the rest from the one before it.
"""

from collections.abc import Sequence
from functools import reduce
from operator import or_
from typing import NamedTuple

from tenfold.format import tree
from tenfold.format.chunks import HASH_BYTES
from tenfold.format.statements import Header
from tenfold.format.tree import EMPTY, Node, Span
from tenfold.peers.diff import any_hashes
from tenfold.protocol.file.chunk_set import NO_CHUNKS, ChunkSet
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.wire.repair_messages import MAX_SUPPLY_CHUNKS
from tenfold.server.serving.shares import Shares
from tenfold.store.store import Delta, Extent, Run

_PART_LEVELS = tree.height(MAX_SUPPLY_CHUNKS)


class _Part(NamedTuple):
    leaves: bytes
    data: Run | Extent


class Fit(NamedTuple):
    delta: Delta
    filled: ChunkSet
    """Of the chunks that were asked for, those that the copy has after the delta."""
    gaps: ChunkSet
    """The chunks that the grafts lack. A graft replaces all that the copy has under its node."""

    def is_overtaken(self, state: FileState) -> bool:
        """Whether the copy has since gained chunks that the delta would take away."""
        copy = state.copy(self.delta.version, self.delta.share)
        return bool(copy and self.gaps - copy.missing)


def _halves(node: Node) -> tuple[Node, Node]:
    level, index = node
    return (level - 1, 2 * index), (level - 1, 2 * index + 1)


def _span_in(header: Header, node: Node) -> Span:
    first, count = tree.span_of(node)
    return first, max(0, min(count, header.chunks - first))


class Patch:
    def __init__(self, shares: Shares) -> None:
        self._shares = shares
        self._below: dict[tuple[Node, bytes], tuple[bytes, bytes]] = {}
        """The two hashes under each that has been opened."""
        self._parts: dict[Node, _Part] = {}
        """Each under every node that covers it."""
        self._staged: list[Extent] = []
        self._found = NO_CHUNKS
        """Where it has a part, or has seen a hole, of any version."""

    @property
    def is_empty(self) -> bool:
        return not self._parts

    def learn(self, header: Header, proved: dict[Node, bytes]) -> None:
        self._found |= ChunkSet.of(_span_in(header, node) for node, hashed in proved.items() if hashed == EMPTY)
        for node, hashed in proved.items():
            left, right = _halves(node)
            if left in proved and (right in proved or not _span_in(header, right)[1]):
                self._below[node, hashed] = proved[left], proved.get(right, EMPTY)

    async def add(self, run: Run, *, in_memory: bool) -> None:
        """Keep validated records, whose proof has been learnt."""
        data = run if in_memory else await self._shares.store.stage(run.first, run.records, run.leaves)
        if isinstance(data, Extent):
            self._staged.append(data)
        self._parts |= dict.fromkeys(tree.cover(run.first, run.count), _Part(run.leaves, data))
        self._found |= ChunkSet.of([(run.first, run.count)])

    async def sync(self) -> None:
        """Before a copy takes what is staged. Otherwise every reply about its file would wait for a checkpoint."""
        if self._staged:
            await self._shares.store.sync_staged(self._staged)

    async def fit(self, header: Header, share: int, sources: Sequence[Copy], wanted: ChunkSet) -> Fit:
        """Walk down a version's tree toward the `wanted` chunks, and take all of them that are at hand.

        The first of the `sources` is the delta's base. That is the version's own copy, if there is one.
        """
        kept: dict[Node, bytes] = {}
        grafts: list[tuple[bytes, Node]] = []
        holes: list[Span] = []
        filled: list[Span] = []
        taken = gaps = NO_CHUNKS
        held = reduce(or_, (source.present() for source in sources), NO_CHUNKS)
        fetched: list[Run | Extent] = []
        nodes = {(tree.height(header.chunks), 0): header.root} if header.chunks else {}
        while nodes:
            unfilled = {node: hashed for node, hashed in nodes.items() if wanted.touches(*_span_in(header, node))}
            kept |= {node: hashed for node, hashed in nodes.items() if node not in unfilled}
            for source in sources:
                best = await self._best_in(source, header, unfilled, held)
                kept |= {node: unfilled.pop(node) for node in best}
                under = ChunkSet.of(_span_in(header, node) for node in best)
                taken |= under - source.missing
                if source is not sources[0]:
                    grafts += [(source.header.id, node) for node in best]
                    gaps |= under & source.missing
            nodes = {}
            for node, hashed in unfilled.items():
                if hashed == EMPTY:
                    holes.append(_span_in(header, node))
                elif data := self._fetched(header, node, hashed):
                    fetched.append(data)
                    filled.append(_span_in(header, node))
                elif below := self._below.get((node, hashed)):
                    halves = zip(_halves(node), below, strict=True)
                    nodes |= {half: known for half, known in halves if _span_in(header, half)[1]}
                else:
                    kept[node] = hashed
        runs = [run for run in fetched if isinstance(run, Run)]
        extents = [extent for extent in fetched if isinstance(extent, Extent)]
        base = sources[0].header.id if sources else None
        delta = Delta(header.id, share, header.chunks, base, runs, extents, tree.merge(holes), kept, grafts)
        return Fit(delta, (taken | ChunkSet.of([*holes, *filled])) & wanted, gaps)

    def close(self) -> None:
        """Start afresh. Records that a copy has taken stay with it."""
        self._shares.store.release(self._staged)
        self._parts, self._below, self._staged, self._found = {}, {}, [], NO_CHUNKS

    def _fetched(self, header: Header, node: Node, hashed: bytes) -> Run | Extent | None:
        """The records under a node, if one part has them. An edit that came after a part spoils no more than itself."""
        (level, index), (first, count) = node, tree.span_of(node)
        for up in range(_PART_LEVELS - level + 1 if first + count <= header.chunks else 0):
            if part := self._parts.get((level + up, index >> up)):
                start = first - part.data.first
                leaves = part.leaves[start * HASH_BYTES : (start + count) * HASH_BYTES]
                if tree.cover_hashes(first, leaves)[node] != hashed:
                    continue
                return part.data.under(node, hashed) if isinstance(part.data, Extent) else part.data.part(first, count)
        return None

    async def _best_in(self, source: Copy, header: Header, nodes: dict[Node, bytes], held: ChunkSet) -> list[Node]:
        """The nodes under which a copy has all that is at hand. For its other nodes, learn how to go on down.

        Such a node is taken with its gaps. So the work follows what is new, however scattered the copy's chunks are.
        """
        side, present, top = self._shares.side(source), source.present(), tree.height(source.header.chunks)
        elsewhere = source.missing & (held | self._found)

        def is_best(node: Node) -> bool:
            span = _span_in(source.header, node)
            needed = elsewhere if span == _span_in(header, node) else source.missing
            return node[0] <= top and not needed.touches(*span)

        hashes = await any_hashes(side, [node for node in nodes if present.touches(*tree.span_of(node))])
        same = {node: hashed for node, hashed in hashes.items() if nodes[node] == hashed}
        best = dict.fromkeys(filter(is_best, same))
        if halves := [half for node in same if node not in best for half in _halves(node)]:
            self.learn(source.header, same | await any_hashes(side, halves))
        return list(best)
