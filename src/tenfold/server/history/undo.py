"""An earlier version is stored as an *undo*: the places in which it differs from a newer one, its *base*.

Bases form a chain that ends in the *anchor*, which is a copy in the store. To read a version, its undo is laid over
those of its bases, and they over the anchor. To drop one, its undo is laid under those that are based on it. Neither
copies a record. Whatever is read is validated against the version's signed root.
"""

import asyncio
from array import array
from bisect import bisect_left
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from itertools import groupby
from typing import NamedTuple

import msgspec

from tenfold.base.waiting import together
from tenfold.format import chunks, tree, validate
from tenfold.format.chunks import HASH_BYTES, RECORD_BYTES
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import EMPTY, Node, Span, span_of
from tenfold.peers.diff import Side, any_hashes
from tenfold.protocol.file.chunk_set import NO_CHUNKS, ChunkSet
from tenfold.server.history import blobs
from tenfold.server.history.blobs import Blob
from tenfold.store.shelf import Place

TIP_LEVEL = 6
"""No blob has more records than a node of this level, since each is read as a whole."""
WINDOW_LEVEL = 8
_LEVELS = 13, WINDOW_LEVEL, 5, 0
"""Those at which two trees are compared. The store has a map for each node of the first, and a block for the third."""
_HEIGHT = tree.height(chunks.MAX_CHUNKS)
_LEVEL_BITS = 5


class Tip(NamedTuple):
    hash: bytes
    place: Place | None = None
    """Of the closed records under its node. Without any they are holes, or else lost."""

    @property
    def is_lost(self) -> bool:
        return not self.place and self.hash != EMPTY


class Undo(msgspec.Struct, frozen=True, array_like=True):
    tips: dict[Node, Tip] = {}
    """Where one lies under another, the lower counts."""
    windows: dict[int, bytes] = {}
    """The hash of each MiB that differs. They spare a proof from reading beside every scattered edit."""

    def covered(self) -> ChunkSet:
        return ChunkSet.of(map(span_of, self.tips))

    def lost(self) -> ChunkSet:
        return ChunkSet.of(span_of(node) for node, tip in self.tips.items() if tip.is_lost)

    def tip_over(self, node: Node) -> Node | None:
        """The one that counts."""
        above = ((level, node[1] >> level - node[0]) for level in range(node[0], _HEIGHT + 1))
        return next(filter(self.tips.__contains__, above), None)

    def places(self) -> list[Place]:
        return [tip.place for tip in self.tips.values() if tip.place]


def stacked(undos: Sequence[Undo]) -> Undo:
    """The first as an undo of the last one's base."""
    if len(undos) == 1:
        return undos[0]
    tips: dict[Node, Tip] = {}
    windows: dict[int, bytes] = {}
    covered = NO_CHUNKS
    for undo in undos:
        tips |= {node: tip for node, tip in undo.tips.items() if covered.total(*span_of(node)) < 1 << node[0]}
        windows |= {at: one for at, one in undo.windows.items() if not covered.touches(*span_of((WINDOW_LEVEL, at)))}
        covered |= undo.covered()
    return Undo(tips, windows)


class Source(NamedTuple):
    """One share of one version. Both functions raise a refusal for what is damaged."""

    side: Side
    records: Callable[[int, int], Awaitable[bytes]]
    """Closed and validated."""
    at_once: int = 1
    """How many runs of records are worth asking for together."""


def _below(node: Node, level: int) -> list[Node]:
    first, count = span_of(node)
    return [(level, at) for at in range(first >> level, first + count >> level)]


def _top(hashes: Iterable[bytes]) -> bytes:
    """Of all the nodes of one level under another."""
    return tree.cover_hashes(0, b"".join(hashes)).popitem()[1]


async def opened(side: Side | None, hashes: dict[Node, bytes], level: int) -> dict[Node, bytes]:
    """The hashes on a lower level, under those of these nodes for which they can be proved."""
    proved: dict[Node, bytes] = {}
    for node, hashed in hashes.items():
        with suppress(Refusal):
            below = await any_hashes(None if hashed == EMPTY else side, nodes := _below(node, level))
            proved |= below if _top(map(below.__getitem__, nodes)) == hashed else {}
    return proved


async def _children(side: Side, node: Node, hashed: bytes) -> dict[Node, bytes]:
    """On the next level at which trees are compared. An incomplete copy may know only the two just below."""
    level = max(at for at in _LEVELS if at < node[0])
    return await opened(side, {node: hashed}, level) or await opened(side, {node: hashed}, node[0] - 1)


async def difference(
    old: Source,
    base: Side | None,
    wanted: ChunkSet,
    keep: Callable[[bytes], Awaitable[Place]],
    lacking: ChunkSet = NO_CHUNKS,
) -> Undo:
    """The undo that leads from a base to an older version, at least for the `wanted` chunks.

    It also has the chunks that the base is `lacking`, even if they are the same.
    """
    undo = Undo()

    async def compare(own: dict[Node, bytes], other: dict[Node, bytes]) -> dict[int, bytes]:
        """Returns the leaves that differ, of which the records have yet to be kept."""
        leaves: dict[int, bytes] = {}
        for node, hashed in own.items():
            is_in_base = hashed == other.get(node) and not (lacking and lacking.touches(*span_of(node)))
            if is_in_base or not wanted.touches(*span_of(node)):
                continue
            if hashed == EMPTY:
                undo.tips[node] = Tip(EMPTY)
            elif not node[0]:
                leaves[node[1]] = hashed
            elif below := await _children(old.side, node, hashed):
                level = next(iter(below))[0]
                leaves |= await compare(below, await opened(base, {node: other[node]} if node in other else {}, level))
            else:
                undo.tips[node] = Tip(hashed)
            if node[0]:
                await asyncio.sleep(0)  # What the disk has cached is read without a pause, and saves would wait.
            if node[0] == WINDOW_LEVEL:
                undo.windows[node[1]] = hashed
                wholes = [whole for span in tree.merge((at, 1) for at in leaves) for whole in tree.cover(*span)]
                parts = (part for whole in wholes for part in _below(whole, min(whole[0], TIP_LEVEL)))
                takes = (take(part, [leaves.pop(at) for _, at in _below(part, 0)]) for part in parts)
                await together(takes, old.at_once)
        return leaves

    async def take(node: Node, leaves: list[bytes]) -> None:
        try:
            records = await old.records(*span_of(node))
        except Refusal as refusal:
            if 0 < ChunkSet.of(refusal.missing).total(*span_of(node)) < len(leaves):
                left, right = _below(node, node[0] - 1)
                await take(left, leaves[: len(leaves) // 2])
                await take(right, leaves[len(leaves) // 2 :])
            else:
                undo.tips[node] = Tip(_top(leaves))
        else:
            undo.tips[node] = Tip(_top(leaves), await keep(blobs.pack(records, b"".join(leaves))))

    most_chunks = max(old.side.header.chunks, base.header.chunks if base else 0)
    top = [(max(WINDOW_LEVEL, tree.height(most_chunks)), 0)]
    await compare(await any_hashes(old.side, top), await any_hashes(base, top))
    return undo


class View:
    """Reads one earlier version. `undo` is from the anchor, and `read` gives a tip's blob unless it is lost."""

    def __init__(
        self,
        header: Header,
        share: int,
        undo: Undo,
        anchor: Source | None,
        read: Callable[[Tip], Awaitable[Blob | None]],
    ) -> None:
        self.header = header
        self._share, self._undo, self._anchor, self._read = share, undo, anchor, read
        self._known = {(WINDOW_LEVEL, at): hashed for at, hashed in undo.windows.items()}
        """With the nodes above windows that have been worked out, since each proof needs those again."""
        self._keys = array("Q", sorted(at << level + _LEVEL_BITS | level for level, at in undo.tips))
        """The tips by their first chunks, and then by their levels."""

    @property
    def side(self) -> Side:
        """It is made anew each time. A cycle would keep a large view until the next full collection."""
        return Side(self.header, self.hashes)

    @property
    def nodes(self) -> int:
        """How many it keeps in memory."""
        return len(self._undo.tips) + len(self._known)

    def _is_fork(self, node: Node) -> bool:
        """Whether it has a tip somewhere below it."""
        keys, (first, count) = self._keys, span_of(node)
        at = bisect_left(keys, first << _LEVEL_BITS)
        if at < len(keys) and keys[at] < first << _LEVEL_BITS | node[0]:
            return True
        at = bisect_left(keys, first + 1 << _LEVEL_BITS, at)
        return at < len(keys) and keys[at] >> _LEVEL_BITS < first + count

    def _by_tip(self, first: int, count: int) -> dict[Node | None, list[Span]]:
        """Where these chunks lie. Those under no tip are in the anchor."""
        lo, hi = (bisect_left(self._keys, at << _LEVEL_BITS) for at in (first, first + count))
        levels = ((key & (1 << _LEVEL_BITS) - 1, key >> _LEVEL_BITS) for key in self._keys[lo:hi])
        nodes = {(level, start >> level) for level, start in levels}
        nodes.update(filter(self._undo.tips.__contains__, ((level, first >> level) for level in range(_HEIGHT + 1))))
        tips: list[Node | None] = [None] * count
        for node in sorted(nodes, reverse=True):
            start, stop = max(span_of(node)[0], first), min(sum(span_of(node)), first + count)
            tips[start - first : stop - first] = [node] * (stop - start)
        found: dict[Node | None, list[Span]] = {}
        for tip, run in groupby(tips):
            found.setdefault(tip, []).append((first, length := len(list(run))))
            first += length
        return found

    async def records(self, first: int, count: int) -> tuple[bytes, bytes]:
        """Records and their proof. They are closed if the version has history."""
        validate.check_spans([(first, count)], self.header.chunks)
        parts: dict[int, bytes] = {}
        lacking: list[Span] = []
        for node, spans in self._by_tip(first, count).items():
            try:
                parts |= await (self._in_blob(node, spans) if node else self._in_anchor(spans))
            except Refusal as refusal:
                if not (own := ChunkSet.of(refusal.missing) & ChunkSet.of(spans)):
                    raise
                lacking += own
        if lacking:
            raise damaged(*tree.merge(lacking))
        records, around = (
            b"".join(map(parts.__getitem__, sorted(parts))),
            tree.around([(first, count)], self.header.chunks),
        )
        proof = b"".join((await self.hashes(around)).values())
        try:
            leaves = validate.leaves_of(records, self._share, closed=bool(self.header.history))
            validate.check_leaves(self.header, first, leaves, proof)
        except Refusal:
            raise damaged((first, count)) from None
        return records, proof

    async def bare_records(self, first: int, count: int) -> bytes:
        return (await self.records(first, count))[0]

    async def hashes(self, nodes: Sequence[Node]) -> dict[Node, bytes]:
        """In the same order, and not validated."""
        by_tip: dict[Node | None, list[Node]] = {}
        forks, stack, found = [], list(nodes), dict[Node, bytes]()
        while stack:
            if (node := stack.pop()) in self._known:
                found[node] = self._known[node]
            elif self._is_fork(node):
                forks.append(node)
                stack += _below(node, node[0] - 1)
            else:
                by_tip.setdefault(self._undo.tip_over(node), []).append(node)
        for top, under in by_tip.items():
            found |= await (self._in_tip(top, under) if top else any_hashes(self._anchor and self._anchor.side, under))
        for node in sorted(forks):
            found[node] = _top(map(found.__getitem__, _below(node, node[0] - 1)))
            if node[0] >= WINDOW_LEVEL:
                self._known[node] = found[node]
        return {node: found[node] for node in nodes}

    async def _in_blob(self, node: Node, spans: list[Span]) -> dict[int, bytes]:
        if self._undo.tips[node].hash == EMPTY:
            return _cut(b"", 0, spans)
        (stored, _, rotten), first = await self._blob(node), span_of(node)[0]
        if rotten and (lacking := ChunkSet.of((first + at, 1) for at in rotten) & ChunkSet.of(spans)):
            raise damaged(*lacking)
        return _cut(stored, first, spans)

    async def _in_anchor(self, spans: list[Span]) -> dict[int, bytes]:
        """Those between scattered edits take one read, unless the anchor lacks some of the edits."""
        first, stop = spans[0][0], min(sum(spans[-1]), self._anchor.side.header.chunks if self._anchor else 0)
        try:
            stored = await self._anchor.records(first, stop - first) if self._anchor and first < stop else b""
        except Refusal:
            if len(spans) == 1:
                raise
            return {at: part for span in spans for at, part in (await self._in_anchor([span])).items()}
        return _cut(stored, first, spans)

    async def _in_tip(self, top: Node, nodes: list[Node]) -> dict[Node, bytes]:
        if (hashed := self._undo.tips[top].hash) == EMPTY or nodes == [top]:
            return dict.fromkeys(nodes, hashed)
        leaves, found = (await self._blob(top)).leaves, {}
        for node in nodes:
            at = (span_of(node)[0] - span_of(top)[0]) * HASH_BYTES
            found[node] = _top([leaves[at : at + (HASH_BYTES << node[0])]])
        return found

    async def _blob(self, node: Node) -> Blob:
        if not (blob := await self._read(self._undo.tips[node])):
            raise damaged(span_of(node))
        return blob


def _cut(stored: bytes, first: int, spans: list[Span]) -> dict[int, bytes]:
    """Records by the chunk at which each span starts. Those past the end are holes."""
    places = ((start, (start - first) * RECORD_BYTES, length * RECORD_BYTES) for start, length in spans)
    return {start: stored[at : at + size].ljust(size, b"\0") for start, at, size in places}


def damaged(*spans: Span) -> Refusal:
    return Refusal(Reason.DAMAGED, "this server's copy of that earlier version lacks some of those chunks", spans)
