"""A copy is its version's hash tree, cut off wherever the rest can be looked up. Pure: nothing here touches the disk.

A tree ends in *tips*. A `Block` says where some consecutive records lie, and a `Mapped` tip names a map on disk that
holds the tree from there on. None is a hole. Trees never change, so versions share all but the paths to their edits.

A change comes with the hashes of all that it keeps. So it is applied without reading anything: to edit chunk 5 under a
tip for chunks 0 to 7, that tip is split into tips for 0-3, 4 and 6-7, which take their hashes from the change and
point into the same block or map as before.

A node's hash is always the proved one. In an incomplete copy, what lies beneath it may be older, or nothing.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import Any, TypeAlias

import msgspec
from msgspec.structs import replace

from tenfold.format.chunks import HASH_BYTES, RECORD_BYTES
from tenfold.format.tree import EMPTY, Node
from tenfold.store import _trees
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
        if not (level and self.records):
            return Block(hashed, self.records and self.records + first * RECORD_BYTES)
        skipped = first * HASH_BYTES
        return Block(
            hashed, self.records + first * RECORD_BYTES, self.leaves + skipped, self.mirror and self.mirror + skipped
        )


class Map(msgspec.Struct, frozen=True, eq=False, array_like=True, gc=False):
    """Some trees, written to a pack. Their only `Mapped` tips lead to its own pages (`maps.py`)."""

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
Tip: TypeAlias = tuple[Block | Mapped, int, int]
"""With its level and index."""


def part(tree: Tree, hashed: bytes, level: int, first: int) -> Tree:
    """A node with this hash that starts this many chunks into a tip. A fork can only stand for itself."""
    if isinstance(tree, Mapped):
        return Mapped(hashed, tree.map, tree.tree)
    if isinstance(tree, Fork):
        return Fork(hashed, tree.left, tree.right)
    return tree.part(hashed, level, first) if tree else Block(hashed)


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
    while top > level and type(tree) is Fork:
        top -= 1
        tree = tree.right if index >> top - level & 1 else tree.left
    if top == level:
        return tree
    is_stored = isinstance(tree, Mapped) or (isinstance(tree, Block) and tree.records)
    return part(tree, _UNKNOWN, level, (index << level) % (1 << top)) if is_stored else None


def build(base: Tree, top: int, chunks: int, tiles: dict[Node, Tree | bytes]) -> Tree:
    """A tree that ends in these tiles. One that is only a hash keeps what `base`, of the same height, has there."""
    return _trees.build(Fork, Mapped, part, base, top, chunks, tiles)


def with_subtree(tree: Tree, top: int, level: int, index: int, subtree: Tree) -> Tree:
    """Swap a node for one with the same hash. Only forks may lie above it."""
    if top == level:
        return subtree
    assert isinstance(tree, Fork)
    if index >> top - level - 1 & 1:
        return Fork(tree.hash, tree.left, with_subtree(tree.right, top - 1, level, index, subtree))
    return Fork(tree.hash, with_subtree(tree.left, top - 1, level, index, subtree), tree.right)


def with_tips(trees: list[Rooted], change: Callable[[Tip], Tree]) -> list[Rooted]:
    """Swap each tip. What the trees shared, they still share."""

    def joined_again(fork: Fork, left: Tree, right: Tree) -> Tree:
        return fork if left is fork.left and right is fork.right else Fork(fork.hash, left, right)

    done: dict[Tree, Tree] = {None: None}
    return [(_trees.fold(Fork, done, change, joined_again, tree, top), top) for tree, top in trees]


def tips(trees: list[Rooted]) -> list[Tip]:
    """Each once, from left to right."""
    found: list[Tip] = []
    done: dict[Tree, None] = {None: None}
    for tree, top in trees:
        _trees.fold(Fork, done, found.append, None, tree, top)
    return found


class _Flat(msgspec.Struct, array_like=True):
    """Nodes are numbered from 1, children first. A fork is [left, right, hash], and a tip starts with its hash."""

    tops: list[tuple[int, int]]
    nodes: list[Any]
    maps: list[Map]


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(_Flat).decode


def survey(trees: list[Rooted], chunks: int) -> tuple[int, dict[Map, int]]:
    """How many tips there are, and how many of the first `chunks` they leave to each map."""
    seen, maps, count = set[Tree](), dict[Map, int](), 0
    for tree, top in trees:
        count += _trees.survey(Fork, Mapped, seen, maps, chunks, tree, top)
    return count, maps


def count(trees: list[Rooted]) -> int:
    """About how many nodes they have between them."""
    return 2 * survey(trees, 0)[0]


def encode(trees: list[Rooted]) -> tuple[bytes, int, dict[int, int]]:
    """The bytes, the number of nodes, and by pack the bytes that the trees use."""
    numbers: dict[Tree, int] = {None: 0}
    nodes: list[Any] = []
    maps: dict[Map, int] = {}
    records: list[Range] = []
    used: dict[int, int] = defaultdict(int)

    def at_block(tip: Block, level: int) -> tuple[Any, ...]:
        records.append((tip.records, RECORD_BYTES << level))
        if tip.leaves:
            used[tip.leaves >> OFFSET_BITS] += HASH_BYTES << level
            used[tip.mirror >> OFFSET_BITS] += HASH_BYTES << level
        return (tip.hash, tip.records, tip.leaves, tip.mirror) if tip.mirror else (tip.hash, tip.records, tip.leaves)

    tops = [(_trees.flatten(Fork, Mapped, at_block, numbers, nodes, maps, tree, top), top) for tree, top in trees]
    # One version may have a block whole, and another a part of it.
    for place, length in joined(records, 0, 0) if len(trees) > 1 else records:
        used[place >> OFFSET_BITS] += length
    for map_ in maps:
        for pack, size in map_.used.items():
            used[pack] += size
    used.pop(0, None)
    return _encode(_Flat(tops, nodes, list(maps))), len(nodes), dict(used)


def decode(data: bytes | memoryview | msgspec.Raw) -> list[Rooted]:
    flat = _decode(data)
    trees = _trees.unflatten(Fork, Mapped, Block, flat.nodes, flat.maps)
    return [(trees[number], top) for number, top in flat.tops]
