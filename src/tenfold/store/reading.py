"""Records and hashes out of one tree. A cold chunk and its proof take two reads at most: a map, and a block.

After many scattered edits it is three, for a page of the map.
"""

import itertools

from tenfold.format import chunks as coding
from tenfold.format.chunks import HASH_BYTES, RECORD_BYTES
from tenfold.format.tree import EMPTY, Node, Span, cover_hashes, height, span_of
from tenfold.store import _trees
from tenfold.store.errors import DamagedError
from tenfold.store.maps import Loaded, Maps, beneath
from tenfold.store.packs import Packs, Range
from tenfold.store.trees import Block, Fork, Map, Mapped, Tree

MAX_GUESSES = 256
"""How many mixtures of a block's leaves are tried, where its mirrors and its records disagree."""


class _UnreadError(Exception):
    def __init__(self, map_: Map) -> None:
        self.map = map_


def _top(leaves: bytes) -> bytes:
    return cover_hashes(0, leaves).popitem()[1]


def mended_leaves(sources: list[bytes], top: bytes) -> bytes | None:
    """Leaves that lead to `top`, out of sources that may each have rotted in places."""
    choices: list[list[bytes]] = []
    alike = []
    for at in range(0, len(sources[0]), HASH_BYTES):
        leaves = [source[at : at + HASH_BYTES] for source in sources]
        # Two sources do not rot into the same leaf, unless it is zeros.
        agreed = [leaf for leaf in leaves if leaves.count(leaf) > 1 and leaf != EMPTY]
        alike.append(agreed[:1] or leaves)
    # A bad sector spoils a stretch of leaves, which is then best taken from one source.
    for _, stretch in itertools.groupby(alike, len):
        choices.append(list(dict.fromkeys(map(b"".join, zip(*stretch, strict=True)))))
    guesses = (itertools.islice(itertools.product(*ways), MAX_GUESSES) for ways in (choices, map(dict.fromkeys, alike)))
    candidates = itertools.chain(sources, map(b"".join, itertools.chain(*guesses)))
    return next((leaves for leaves in candidates if _top(leaves) == top), None)


class Reading:
    """One request's walk through a tree."""

    __slots__ = "_found", "_maps", "_packs", "_share", "_top", "_tree", "loaded"

    def __init__(self, packs: Packs, maps: Maps, tree: Tree, top: int, share: int) -> None:
        self._packs = packs
        self._maps = maps
        self._tree = tree
        self._top = top
        self._share = share
        self.loaded: Loaded = {}
        """The maps that it has come through."""

    async def records(self, first: int, count: int, chunks: int) -> tuple[bytes, bytes]:
        """And the joined hashes around them, in a file of that many chunks. With 0, no hashes are read."""
        if not count:
            return b"", b""
        stop = first + count
        while True:
            try:
                where = self._tree, self._top, first, stop, chunks
                before, tips, after = _trees.locate(Fork, Mapped, self._beneath, *where)
                break
            except _UnreadError as unread:
                self.loaded[unread.map.place] = await self._maps.load(unread.map)
        pieces: list[Range] = []
        leaf_ranges: list[Range] = []
        edges = []
        for block, start, end in tips:
            low, place = max(first, start), block.records if block else 0
            pieces.append((place and place + (low - start) * RECORD_BYTES, (min(stop, end) - low) * RECORD_BYTES))
            if chunks and (start < first or stop < min(end, chunks)):
                if block and not place:
                    raise DamagedError("those chunks are not here", (start, end - start))
                edges.append((block, start, end))
                leaf_ranges.append((block.leaves, (end - start) * HASH_BYTES) if block else (0, 0))
        views = await self._packs.read_all(pieces + leaf_ranges)
        for (block, start, end), stored in zip(edges, views[len(pieces) :], strict=True):
            top, left, right = _trees.beside(bytes(stored), start, end, first, stop, chunks)
            if block and top != block.hash:
                leaves = await self._mended(block, start, end - start)
                _, left, right = _trees.beside(leaves, start, end, first, stop, chunks)
            before, after = before + left, right + after
        return b"".join(views[: len(pieces)]).ljust(count * RECORD_BYTES, b"\0"), before + after

    async def hashes(self, nodes: list[Node]) -> list[bytes]:
        self._found: dict[Node, tuple[Tree, int]] = {(self._top, 0): (self._tree, self._top)}
        """For each node, its own subtree or else the tip that it lies under, with that one's level."""
        while True:
            try:
                runs = self._by_tip(nodes)
                break
            except _UnreadError as unread:
                self.loaded[unread.map.place] = await self._maps.load(unread.map)
        blocks: dict[Block, Span] = {}
        for tree, tip, under in runs:
            if under[0] != tip and isinstance(tree, Block):
                blocks[tree] = span_of(tip)
                if not tree.records:
                    raise DamagedError("those chunks are not here", blocks[tree])
        views = await self._packs.read_all([(block.leaves, count * HASH_BYTES) for block, (_, count) in blocks.items()])
        leaves = dict(zip(blocks, map(bytes, views), strict=True))
        for block, span in blocks.items():
            if _top(leaves[block]) != block.hash:
                leaves[block] = await self._mended(block, *span)
        hashes = []
        for tree, tip, under in runs:
            if under[0] != tip and isinstance(tree, Block):
                own, first = leaves[tree], tip[1] << tip[0]
                for level, index in under:
                    start = ((index << level) - first) * HASH_BYTES
                    below = own[start : start + (HASH_BYTES << level)]
                    hashes.append(_top(below) if level else below)
            else:
                hashes += [tree.hash if tree else EMPTY] * len(under)
        return hashes

    def _by_tip(self, nodes: list[Node]) -> list[tuple[Tree, Node, list[Node]]]:
        """Each node with its subtree, or else each run of them with the tip that they lie under."""
        runs: list[tuple[Tree, Node, list[Node]]] = []
        tip_level = tip_index = 0
        for node in nodes:
            level, index = node
            if level < tip_level and index >> tip_level - level == tip_index:
                runs[-1][2].append(node)
                continue
            tree, found_level = self._find(level, index)
            tip_level, tip_index = found_level * (found_level > level), index >> found_level - level
            runs.append((tree, (found_level, tip_index), [node]))
        return runs

    def _find(self, level: int, index: int) -> tuple[Tree, int]:
        found = self._found.get((level, index))
        if found is None:
            if level >= self._top:
                if not index:
                    raise ValueError("that node lies above the file's root")
                return None, level
            parent = level + 1, index >> 1
            above, _ = found = self._find(*parent)
            if isinstance(above, Mapped):
                above, _ = found = self._found[parent] = self._beneath(above, *parent), level + 1
            if isinstance(above, Fork):
                found = above.right if index & 1 else above.left, level
            self._found[level, index] = found
        return found

    def _beneath(self, tip: Mapped, level: int, index: int) -> Tree:
        place = tip.map.place
        if place not in self.loaded:
            if not (cached := self._maps.cached(tip.map)):
                raise _UnreadError(tip.map)
            self.loaded[place] = cached
        if not self.loaded[place]:
            raise DamagedError("a map has rotted", span_of((level, index)))
        found = beneath(tip, level, index, self.loaded)
        return self._beneath(found, level, index) if isinstance(found, Mapped) else found

    async def _mended(self, block: Block, first: int, count: int) -> bytes:
        """A block's leaves, for when those that are stored do not lead to its hash."""
        records, *mirrors = map(bytes, await self._packs.read_all(block.ranges(height(count))))
        if leaves := mended_leaves([coding.leaves(records, self._share), *mirrors], block.hash):
            return leaves
        raise DamagedError("those chunks have rotted along with their leaves, or are older ones", (first, count))
