"""A copy is its version's hash tree, cut off wherever the rest can be looked up. Pure: nothing here touches the disk.

A tree ends in *tips*. A `Block` says where some consecutive records lie, and a `Mapped` tip names a map on disk that
holds the tree from there on. None is a hole. Trees never change, so versions share all but the paths to their edits.

A change comes with the hashes of all that it keeps. So it is applied without reading anything: to edit chunk 5 under a
tip for chunks 0 to 7, that tip is split into tips for 0-3, 4 and 6-7, which take their hashes from the change and
point into the same block or map as before.

A node's hash is always the proved one. In an incomplete copy, what lies beneath it may be older, or nothing.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from typing import Any, TypeAlias

import msgspec
from msgspec.structs import replace

from tenfold.format.chunks import HASH_BYTES, RECORD_BYTES
from tenfold.format.tree import EMPTY, Node
from tenfold.store.packs import OFFSET_BITS, Range, joined

_UNKNOWN = b""


class Block(msgspec.Struct, frozen=True, eq=False, gc=False):
    """At most a segment. With no places, any number of chunks that are not stored here."""

    hash: bytes
    records: int = 0
    leaves: int = 0
    """None for one chunk, whose hash is its leaf."""
    mirror: int = 0
    """The leaves again, on the other side of the records. Every chunk's proof needs all the other leaves."""

    def ranges(self, level: int) -> list[Range]:
        leaves = [(place, HASH_BYTES << level) for place in (self.leaves, self.mirror) if place]
        return [(self.records, RECORD_BYTES << level), *leaves] if self.records else []

    def part(self, hashed: bytes, level: int, first: int) -> "Block":
        """The block for a node that starts this many chunks into it."""
        leaves, mirror = (level and place and place + first * HASH_BYTES for place in (self.leaves, self.mirror))
        return Block(hashed, self.records + first * RECORD_BYTES, leaves, mirror)


class Map(msgspec.Struct, frozen=True, eq=False, array_like=True, gc=False):
    """Some trees without `Mapped` tips, written to a pack."""

    place: int
    length: int
    nodes: int
    chunks: int
    """How many its trees had between them. Once far fewer are pointed to, it holds on to dead records."""
    used: dict[int, int]
    """By pack, the bytes of the map itself and of its blocks."""
    spares: int = 0


class Mapped(msgspec.Struct, frozen=True, eq=False, gc=False):
    hash: bytes
    map: Map
    tree: int
    """Which of the map's trees. The tip may stand for any node in it."""


class Fork(msgspec.Struct, frozen=True, eq=False, gc=False):
    hash: bytes
    left: "Tree"
    right: "Tree"


Tree: TypeAlias = Fork | Block | Mapped | None
Rooted: TypeAlias = tuple[Tree, int]
"""A tree and the level of its top."""


def halves(tree: Tree, level: int) -> tuple[Tree, Tree]:
    """The children of a node. Those of a tip have no hashes yet."""
    if isinstance(tree, Fork):
        return tree.left, tree.right
    if isinstance(tree, Mapped):
        half = Mapped(_UNKNOWN, tree.map, tree.tree)
        return half, half
    if tree is None or not tree.records:
        return None, None
    return tree.part(_UNKNOWN, level - 1, 0), tree.part(_UNKNOWN, level - 1, 1 << level - 1)


def with_hash(tree: Tree, hashed: bytes) -> Tree:
    if hashed == EMPTY:
        return None
    if tree is None:
        return Block(hashed)
    return tree if tree.hash == hashed else replace(tree, hash=hashed)


def descend(tree: Tree, top: int, level: int, index: int) -> Tree:
    """What a tree has for a node. `index` counts from the tree's own first chunk."""
    if level >= top:
        for _ in range(top, level):
            tree = tree and Fork(tree.hash, tree, None)  # Any hash will do: it is beneath a kept node, or replaced.
        return None if index else tree
    if index >> top - level:
        return None
    for above in range(top, level, -1):
        pair = (tree.left, tree.right) if type(tree) is Fork else halves(tree, above)
        tree = pair[index >> above - level - 1 & 1]
    return tree


def build(base: Tree, top: int, hashes: Mapping[Node, bytes], tiles: Mapping[Node, Tree | bytes]) -> Tree:
    """A tree that ends in these tiles. One that is only a hash keeps what `base`, of the same height, has there."""

    def node(old: Tree, key: Node) -> Tree:
        tile = tiles.get(key)
        if isinstance(tile, bytes):
            return with_hash(old, tile)
        hashed = hashes.get(key, EMPTY)
        if hashed == EMPTY:
            return None
        if tile:
            return tile
        level, index = key
        left, right = (old.left, old.right) if type(old) is Fork else halves(old, level)
        left_key, right_key = (level - 1, 2 * index), (level - 1, 2 * index + 1)
        # Most of the children are kept as they are, and are not worth a call.
        if not left or left.hash != tiles.get(left_key):
            left = node(left, left_key)
        if not right or right.hash != tiles.get(right_key):
            right = node(right, right_key)
        return Fork(hashed, left, right)

    return node(base, (top, 0))


def with_subtree(tree: Tree, top: int, level: int, index: int, subtree: Tree) -> Tree:
    """Swap a node for one with the same hash. Only forks may lie above it."""
    if top == level:
        return subtree
    assert isinstance(tree, Fork)
    if index >> top - level - 1 & 1:
        return Fork(tree.hash, tree.left, with_subtree(tree.right, top - 1, level, index, subtree))
    return Fork(tree.hash, with_subtree(tree.left, top - 1, level, index, subtree), tree.right)


def with_tips(trees: list[Rooted], change: Callable[[Block | Mapped, int, int], Tree]) -> list[Rooted]:
    """Swap each tip, given with its level and index. What the trees shared, they still share."""
    done: dict[Tree, Tree] = {None: None}

    def node(tree: Tree, level: int, index: int) -> Tree:
        if tree not in done:
            if isinstance(tree, Fork):
                left, right = node(tree.left, level - 1, 2 * index), node(tree.right, level - 1, 2 * index + 1)
                done[tree] = tree if left is tree.left and right is tree.right else Fork(tree.hash, left, right)
            elif tree:
                done[tree] = change(tree, level, index)
        return done[tree]

    return [(node(tree, top, 0), top) for tree, top in trees]


def tips(trees: list[Rooted]) -> Iterator[tuple[Block | Mapped, int, int]]:
    """Each once, from left to right, with its level and index."""
    seen: set[Tree] = {None}
    stack = [(tree, top, 0) for tree, top in trees]
    while stack:
        tree, level, index = stack.pop()
        if tree not in seen:
            seen.add(tree)
            if isinstance(tree, Fork):
                stack += (tree.right, level - 1, 2 * index + 1), (tree.left, level - 1, 2 * index)
            elif tree:
                yield tree, level, index


class _Flat(msgspec.Struct, array_like=True):
    """Nodes are numbered from 1, children first. A fork is [left, right, hash], and a tip starts with its hash."""

    tops: list[tuple[int, int]]
    nodes: list[Any]
    maps: list[Map]


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(_Flat).decode


def encode(trees: list[Rooted]) -> tuple[bytes, int, Counter[int]]:
    """The bytes, the number of nodes, and by pack the bytes that the trees use."""
    numbers: dict[Tree, int] = {None: 0}
    nodes: list[Any] = []
    maps: dict[Map, int] = {}
    ranges: list[Range] = []

    def add(tree: Tree, level: int) -> int:
        if tree in numbers:
            return numbers[tree]
        if isinstance(tree, Fork):
            nodes.append((add(tree.left, level - 1), add(tree.right, level - 1), tree.hash))
        elif isinstance(tree, Block):
            nodes.append((tree.hash, tree.records, tree.leaves, tree.mirror)[: 4 if tree.mirror else 3])
            ranges.extend(tree.ranges(level))
        elif tree:
            nodes.append((tree.hash, maps.setdefault(tree.map, len(maps)), ~tree.tree))
        numbers[tree] = len(nodes)
        return len(nodes)

    tops = [(add(tree, top), top) for tree, top in trees]
    used: Counter[int] = Counter()
    # One version may have a block whole, and another a part of it.
    for place, length in joined(ranges, 0, 0) if len(trees) > 1 else ranges:
        used[place >> OFFSET_BITS] += length
    for map_ in maps:
        used.update(map_.used)
    return _encode(_Flat(tops, nodes, list(maps))), len(nodes), used


def decode(data: bytes | memoryview | msgspec.Raw) -> list[Rooted]:
    flat = _decode(data)
    trees: list[Tree] = [None]
    for node in flat.nodes:
        first, second, third = node[:3]
        if isinstance(first, int):
            trees.append(Fork(third, trees[first], trees[second]))
        else:
            trees.append(Block(*node) if third >= 0 else Mapped(first, flat.maps[second], ~third))
    return [(trees[number], top) for number, top in flat.tops]
