"""The one hash tree that all ten shares of a version have in common.

It is binary and sparse. A node (level, index) covers the chunks from index << level up to (index + 1) << level.
Holes, and everything past the end of the file, hash to EMPTY, so a node's hash depends on the chunks under it
and not on the file's size. Every proof is a *tiling*: nodes that cover the file once, and fold to its root.
"""

import bisect
from collections.abc import Iterable, Sequence
from itertools import pairwise

from tenfold.format import _tree
from tenfold.format.chunks import HASH_BYTES

Node = tuple[int, int]
Span = tuple[int, int]
"""Consecutive chunks, as (first, count)."""

EMPTY = bytes(HASH_BYTES)

height = _tree.height
total = _tree.total
cover = _tree.cover
inside = _tree.inside
around = _tree.around
cover_hashes = _tree.cover_hashes
unpack = _tree.unpack
fold = _tree.fold
root_of = _tree.root_of
note_children = _tree.note_children
find = _tree.find


def span_of(node: Node) -> Span:
    level, index = node
    return index << level, 1 << level


def merge(spans: Iterable[Span]) -> list[Span]:
    """Sort spans, and join those that touch or overlap."""
    merged: list[Span] = []
    for first, count in sorted(spans):
        if merged and first <= sum(merged[-1]):
            start, length = merged[-1]
            merged[-1] = start, max(length, first + count - start)
        elif count > 0:
            merged.append((first, count))
    return merged


def subtract(spans: Iterable[Span], others: Sequence[Span]) -> list[Span]:
    """The chunks of `spans` that are not in `others`. Both are sorted, without overlaps."""
    left = []
    skipped = 0
    for first, count in spans:
        stop = first + count
        while skipped < len(others) and others[skipped][0] < stop:
            start, length = others[skipped]
            if start > first:
                left.append((first, start - first))
            first = max(first, start + length)
            if first > stop:
                break
            skipped += 1
        if first < stop:
            left.append((first, stop - first))
    return left


def intersect(spans: Sequence[Span], others: Sequence[Span]) -> list[Span]:
    """The chunks that are in both. Both are sorted, without overlaps."""
    return subtract(spans, subtract(spans, others))


def clip(spans: Sequence[Span], first: int, count: int) -> list[Span]:
    """The same for one span, which is quick however many the others are."""
    stop = first + count
    near = spans[bisect.bisect_right(spans, first, key=sum) : bisect.bisect_left(spans, (stop, 0))]
    return [(max(at, first), min(at + length, stop) - max(at, first)) for at, length in near if count > 0]


def cut(span: Span, by: Iterable[Sequence[Span]]) -> list[Span]:
    """The span in pieces, such that each of these lists of spans has all of a piece or none of it."""
    edges = {span[0], sum(span)}
    for spans in by:
        edges.update(edge for first, count in clip(spans, *span) for edge in (first, first + count))
    return [(first, stop - first) for first, stop in pairwise(sorted(edges))]


def leaf_hashes(first: int, leaves: bytes) -> dict[Node, bytes]:
    return unpack([(0, number) for number in range(first, first + len(leaves) // HASH_BYTES)], leaves)
