"""Fitting records into a copy that lacks them: those that have been fetched, and those of its other copies here.

A record belongs wherever the tree has its hash, whichever version it came with. So what was fetched for one version
still serves after the file has been edited, and a copy that took only a change gets the rest from the one before it.
"""

from collections.abc import Sequence
from typing import NamedTuple

from tenfold.format import tree
from tenfold.format.statements import Header
from tenfold.format.tree import EMPTY, Node, Span
from tenfold.peers.diff import any_hashes
from tenfold.protocol.file.state import Copy
from tenfold.server.serving.shares import Shares
from tenfold.store.store import Delta, Extent, Run

Hashed = tuple[Node, bytes]


class _Part(NamedTuple):
    cover: dict[Node, bytes]
    data: Run | Extent


class Fit(NamedTuple):
    delta: Delta
    filled: list[Span]
    """Of the chunks that were asked for, those that the copy has after the delta."""


def _halves(node: Node) -> tuple[Node, Node]:
    level, index = node
    return (level - 1, 2 * index), (level - 1, 2 * index + 1)


def _span_in(header: Header, node: Node) -> Span:
    first, count = tree.span_of(node)
    return first, max(0, min(count, header.chunks - first))


class Patch:
    def __init__(self, shares: Shares) -> None:
        self._shares = shares
        self._below: dict[Hashed, tuple[bytes, bytes]] = {}
        """The two hashes under each that has been opened."""
        self._parts: dict[Hashed, _Part] = {}
        """Each under every node that covers it."""

    @property
    def is_empty(self) -> bool:
        return not self._parts

    def learn(self, header: Header, proved: dict[Node, bytes]) -> None:
        for node, hashed in proved.items():
            left, right = _halves(node)
            if left in proved and (right in proved or not _span_in(header, right)[1]):
                self._below[node, hashed] = proved[left], proved.get(right, EMPTY)

    async def add(self, run: Run, *, in_memory: bool) -> None:
        """Keep validated records, whose proof has been learnt."""
        data = run if in_memory else await self._shares.store.stage(run.first, run.records, run.leaves)
        part = _Part(tree.cover_hashes(run.first, run.leaves), data)
        for hashed in part.cover.items():
            if hashed in self._parts:
                self._drop(self._parts[hashed])
            self._parts[hashed] = part

    async def fit(self, header: Header, share: int, sources: Sequence[Copy], wanted: Sequence[Span]) -> Fit:
        """Walk down a version's tree toward the `wanted` chunks, and take all of them that are at hand.

        The first of the `sources` is the delta's base. That is the version's own copy, if there is one.
        """
        kept: dict[Node, bytes] = {}
        grafts: list[tuple[bytes, Node]] = []
        holes: list[Span] = []
        filled: set[Node] = set()
        nodes = {(tree.height(header.chunks), 0): header.root} if header.chunks else {}
        while nodes:
            unfilled = {node: hashed for node, hashed in nodes.items() if tree.clip(wanted, *_span_in(header, node))}
            kept |= {node: hashed for node, hashed in nodes.items() if node not in unfilled}
            for source in sources:
                for node in await self._whole_in(source, unfilled):
                    kept[node] = unfilled.pop(node)
                    filled.add(node)
                    grafts += [] if source is sources[0] else [(source.header.id, node)]
            nodes = {}
            for node, hashed in unfilled.items():
                if hashed == EMPTY:
                    holes.append(_span_in(header, node))
                elif (node, hashed) in self._below and (node, hashed) not in self._parts:
                    halves = zip(_halves(node), self._below[node, hashed], strict=True)
                    nodes |= {half: below for half, below in halves if _span_in(header, half)[1]}
                else:
                    kept[node] = hashed
        data = []
        for part in self._all_parts():
            if part.cover.items() <= kept.items() and filled.isdisjoint(part.cover):
                data.append(part.data)
                for node in part.cover:
                    del kept[node]
                    filled.add(node)
        runs = [run for run in data if isinstance(run, Run)]
        extents = [extent for extent in data if isinstance(extent, Extent)]
        base = sources[0].header.id if sources else None
        delta = Delta(header.id, share, header.chunks, base, runs, extents, tree.merge(holes), kept, grafts)
        return Fit(delta, tree.intersect(tree.merge([*holes, *(_span_in(header, node) for node in filled)]), wanted))

    def close(self) -> None:
        """Start afresh. Records that a copy has taken stay with it."""
        for part in self._all_parts():
            self._drop(part)
        self._below = {}

    async def _whole_in(self, source: Copy, nodes: dict[Node, bytes]) -> list[Node]:
        """The nodes that a copy has in full. Where it has only a part, learn from it how to go on down."""
        side = self._shares.side(source)
        spans = {node: _span_in(source.header, node) for node in nodes}
        lacking = {node: tree.total(tree.clip(source.missing, *span)) for node, span in spans.items()}
        held = await any_hashes(side, [node for node in nodes if lacking[node] < spans[node][1]])
        same = {node: hashed for node, hashed in held.items() if nodes[node] == hashed}
        if halves := [half for node in same if lacking[node] for half in _halves(node)]:
            self.learn(source.header, same | await any_hashes(side, halves))
        return [node for node in same if not lacking[node]]

    def _all_parts(self) -> list[_Part]:
        return list({id(part): part for part in self._parts.values()}.values())

    def _drop(self, part: _Part) -> None:
        for hashed in part.cover.items():
            self._parts.pop(hashed, None)
        if isinstance(part.data, Extent):
            self._shares.store.release([part.data])
