"""Records and hashes out of one tree. A cold chunk and its proof take two reads at most: a map, and a block."""

import itertools

from tenfold.format import chunks
from tenfold.format.chunks import HASH_BYTES, RECORD_BYTES
from tenfold.format.tree import EMPTY, Node, cover, cover_hashes, span_of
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
    return next(iter(cover_hashes(0, leaves).values()))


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

    def __init__(self, packs: Packs, maps: Maps, tree: Tree, top: int, share: int) -> None:
        self._packs = packs
        self._maps = maps
        self._top = top
        self._share = share
        self._loaded: Loaded = {}
        self._found: dict[Node, tuple[Tree, int]] = {(top, 0): (tree, top)}
        """For each node, its own subtree or else the tip that it lies under, with that one's level."""

    @property
    def is_worn(self) -> bool:
        """Whether it has come through a map that should be written again."""
        return not self._maps.worn.isdisjoint(self._loaded)

    async def read(self, first: int, count: int, nodes: list[Node]) -> tuple[bytes, list[bytes]]:
        while True:
            try:
                pieces: list[Range] = []
                for level, index in cover(first, count):
                    self._locate(level, index, pieces)
                found = [self._find(*node) for node in nodes]
                break
            except _UnreadError as unread:
                self._loaded[unread.map.place] = await self._maps.load(unread.map)
        blocks: dict[Block, Node] = {}
        for (level, index), (tree, tip_level) in zip(nodes, found, strict=True):
            if tip_level > level and isinstance(tree, Block):
                blocks[tree] = tip_level, index >> tip_level - level
                if not tree.records:
                    raise DamagedError("those chunks are not here", span_of(blocks[tree]))
        ranges = [(block.leaves, HASH_BYTES << level) for block, (level, _) in blocks.items()]
        views = iter(await self._packs.read_all([piece for piece in pieces if piece[0]] + ranges))
        records = b"".join([next(views) if place else bytes(length) for place, length in pieces])
        leaves = {block: await self._sound(block, node, bytes(next(views))) for block, node in blocks.items()}
        hashes = []
        for (level, index), (tree, tip_level) in zip(nodes, found, strict=True):
            if tip_level > level and isinstance(tree, Block):
                start = (index << level) % (1 << tip_level) * HASH_BYTES
                hashes.append(_top(leaves[tree][start : start + (HASH_BYTES << level)]))
            else:
                hashes.append(tree.hash if tree else EMPTY)
        return records, hashes

    def _find(self, level: int, index: int) -> tuple[Tree, int]:
        found = self._found.get((level, index))
        if found is None:
            if level >= self._top:
                if not index:
                    raise ValueError("that node lies above the file's root")
                return None, level
            above, _ = found = self._open(level + 1, index >> 1)
            if isinstance(above, Fork):
                found = above.right if index & 1 else above.left, level
            self._found[level, index] = found
        return found

    def _open(self, level: int, index: int) -> tuple[Tree, int]:
        """As `_find`, but going on into a map."""
        tree, _ = found = self._find(level, index)
        if isinstance(tree, Mapped):
            if tree.map.place not in self._loaded:
                self._loaded[tree.map.place] = self._maps.cached(tree.map) or self._unread(tree.map)
            if not self._loaded[tree.map.place]:
                raise DamagedError("a map has rotted", span_of((level, index)))
            found = self._found[level, index] = beneath(tree, level, index, self._loaded), level
        return found

    def _unread(self, map_: Map) -> list[tuple[Tree, int]]:
        raise _UnreadError(map_)

    def _locate(self, level: int, index: int, pieces: list[Range]) -> None:
        """Add the ranges of a node's records. Place 0 stands for zeros."""
        tree, tip_level = self._open(level, index) if level <= self._top else (Fork(b"", None, None), level)
        if isinstance(tree, Fork):
            self._locate(level - 1, 2 * index, pieces)
            self._locate(level - 1, 2 * index + 1, pieces)
        elif isinstance(tree, Block) and tree.records:
            pieces.append((tree.records + (index << level) % (1 << tip_level) * RECORD_BYTES, RECORD_BYTES << level))
        else:
            pieces.append((0, RECORD_BYTES << level))

    async def _sound(self, block: Block, node: Node, stored: bytes) -> bytes:
        """A block's leaves, which lead to its hash."""
        if _top(stored) == block.hash:
            return stored
        records, *mirrors = map(bytes, await self._packs.read_all(block.ranges(node[0])))
        if leaves := mended_leaves([chunks.leaves(records, self._share), *mirrors], block.hash):
            return leaves
        raise DamagedError("those chunks have rotted along with their leaves, or are older ones", span_of(node))
