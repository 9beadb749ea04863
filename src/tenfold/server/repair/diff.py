"""Which chunks of a version a server lacks, found by walking down the two trees where they differ."""

from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from tenfold.format import tree
from tenfold.format.chunks import SEGMENT_CHUNKS
from tenfold.format.statements import Header
from tenfold.format.tree import EMPTY, Node, Span
from tenfold.server.serving.shares import Shares

Hashes = Callable[[Sequence[Node]], Awaitable[dict[Node, bytes]]]

_STEP = tree.height(SEGMENT_CHUNKS)
_PARENTS_AT_ONCE = 48


class Difference(NamedTuple):
    wanted: list[Span]
    holes: list[Span]


async def difference(header: Header, theirs: Hashes, base: Header | None, ours: Hashes) -> Difference:
    """A segment that the base has nothing of is wanted whole, holes and all, which spares fetching its leaves."""
    wanted: list[Span] = []
    holes: list[Span] = []
    differing: list[Node] = []

    async def sort(found: dict[Node, bytes]) -> None:
        held = await _hashes_of(base, ours, list(found))
        for node, hashed in found.items():
            first, count = tree.span_of(node)
            span = first, min(count, header.chunks - first)
            if hashed == held[node]:
                continue
            if hashed == EMPTY:
                holes.append(span)
            elif not node[0] or (node[0] <= _STEP and held[node] == EMPTY):
                wanted.append(span)
            else:
                differing.append(node)

    if header.chunks:
        await sort({(tree.height(header.chunks), 0): header.root})
    while differing:
        parents = differing[-_PARENTS_AT_ONCE:]
        del differing[-_PARENTS_AT_ONCE:]
        await sort(await theirs([child for parent in parents for child in _children(parent, header.chunks)]))
    return Difference(tree.merge(wanted), tree.merge(holes))


def _children(node: Node, chunks: int) -> list[Node]:
    level = (node[0] - 1) // _STEP * _STEP
    first, count = tree.span_of(node)
    return [(level, index) for index in range(first >> level, (min(first + count, chunks) - 1 >> level) + 1)]


async def _hashes_of(base: Header | None, ours: Hashes, nodes: list[Node]) -> dict[Node, bytes]:
    """Any nodes of a version, even those above its root or past its end."""
    held = dict.fromkeys(nodes, EMPTY)
    if not (base and base.chunks):
        return held
    top = tree.height(base.chunks)
    inside = [node for node in nodes if node[1] << node[0] < base.chunks]
    held |= await ours([node for node in inside if node[0] < top])
    for level, _ in inside:
        if level >= top:
            beside = dict.fromkeys(tree.cover(1 << top, (1 << level) - (1 << top)), EMPTY)
            held[level, 0] = tree.fold(beside | {(top, 0): base.root}, 1 << level)
    return held


def stored_hashes(shares: Shares, header: Header | None, share: int) -> Hashes:
    """The tree of a version that this server holds."""

    async def hashes(nodes: Sequence[Node]) -> dict[Node, bytes]:
        found = await shares.hashes(header, share, nodes) if header and nodes else []
        return dict(zip(nodes, found, strict=True))

    return hashes
