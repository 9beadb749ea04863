"""How a new copy differs from its base."""

from collections.abc import Sequence

import msgspec

from tenfold.format.tree import Node


class Run(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Consecutive chunks, in memory."""

    first: int
    records: bytes
    leaves: bytes


class Extent(msgspec.Struct, frozen=True, array_like=True, eq=False, gc=False):
    """Consecutive chunks that `Store.stage` has put on disk."""

    first: int
    count: int
    segments: list[tuple[bytes, int]]
    """The hash and the place of a page for each segment that they touch."""
    packs: frozenset[int]


class Delta(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The base, cut or padded with holes to `chunks`, then with holes, extents and runs applied in that order."""

    version: bytes
    share: int
    chunks: int
    base: bytes | None
    """A version held under the same share number. The version itself, to refill damaged records."""
    runs: Sequence[Run] = ()
    extents: Sequence[Extent] = ()
    holes: Sequence[tuple[int, int]] = ()
    kept: dict[Node, bytes] = {}
    """Proved hashes for all the other chunks. Each node keeps whatever the base has beneath it."""
    grafts: Sequence[tuple[bytes, Node]] = ()
    """Kept nodes that take what is beneath them from another version instead."""
