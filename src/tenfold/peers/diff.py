"""Where two versions differ, found by walking down both trees for as long as their hashes do."""

from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING, NamedTuple, Self

from tenfold.format import tree
from tenfold.format.chunks import SEGMENT_CHUNKS
from tenfold.format.statements import Header
from tenfold.format.tree import EMPTY, Node, Span
from tenfold.peers.gathering import FetchError, RottenError
from tenfold.protocol.file.chunk_set import ChunkSet, first_chunks

if TYPE_CHECKING:
    from tenfold.peers.fetch import Fetcher

_STEP = tree.height(SEGMENT_CHUNKS)
_PARENTS_AT_ONCE = 48
_MAX_PARENTS = 512
"""What is left to compare after this many steps is taken to differ."""


class Side(NamedTuple):
    """A version, and a way to get the hashes of nodes inside it."""

    header: Header
    hashes: Callable[[Sequence[Node]], Awaitable[dict[Node, bytes]]]

    @classmethod
    def of(cls, fetcher: "Fetcher") -> Self:
        return cls(fetcher.header, fetcher.hashes)


async def difference(new: Side, old: Side | None, within: Iterable[Span]) -> list[Span]:
    """The chunks `within` that are not holes in `new`, and are not shown to be the same in `old`.

    A segment that `old` has nothing of is given whole, holes and all, which spares fetching its leaves.
    """
    chunks, wanted = new.header.chunks, ChunkSet.of(within)
    differing: list[Span] = []
    unopened: deque[Node] = deque()

    async def compare(nodes: list[Node]) -> None:
        hashes = await any_hashes(new, nodes)
        before = await any_hashes(old, nodes)
        for node in nodes:
            if hashes[node] in (before[node], EMPTY) or not wanted.touches(*tree.span_of(node)):
                continue
            if not node[0] or (node[0] <= _STEP and before[node] == EMPTY):
                differing.append(tree.span_of(node))
            else:
                unopened.append(node)

    async def open_up(parents: list[Node]) -> None:
        with suppress(RottenError):
            return await compare([node for parent in parents for node in _below(parent, _STEP, chunks)])
        # A server that has taken only a change knows no more than the hashes beside its path.
        for parent in parents:
            try:
                await compare(_below(parent, 1, chunks))
            except RottenError:
                differing.append(tree.span_of(parent))

    if chunks:
        await compare([(tree.height(chunks), 0)])
    opened = 0
    while unopened and opened < _MAX_PARENTS:
        parents = [unopened.popleft() for _ in range(min(len(unopened), _PARENTS_AT_ONCE))]
        opened += len(parents)
        await open_up(parents)
    return list(ChunkSet.of([*differing, *map(tree.span_of, unopened)]) & first_chunks(chunks) & wanted)


async def common(versions: Sequence[Side], within: Sequence[Span]) -> list[list[Span]]:
    """For each version, the chunks `within` that it is shown to have in common with the first.

    A server knows only the hashes of what it has. So each version is also compared with those listed before it.
    """
    same = [list(within)]
    for other in versions[1:]:
        found: list[Span] = []
        for known, spans in zip(versions, same, strict=False):
            if left := tree.clip(tree.subtract(spans, found), 0, other.header.chunks):
                with suppress(FetchError):
                    # Both ways, since a hole is never among the differences.
                    left = tree.subtract(left, await difference(known, other, left))
                    left = tree.subtract(left, await difference(other, known, left))
                    found = tree.merge([*found, *left])
        same.append(found)
    return same


def _below(node: Node, step: int, chunks: int) -> list[Node]:
    level = (node[0] - 1) // step * step
    first, count = tree.span_of(node)
    return [(level, index) for index in range(first >> level, (min(first + count, chunks) - 1 >> level) + 1)]


async def any_hashes(side: Side | None, nodes: list[Node]) -> dict[Node, bytes]:
    """Any nodes of a version, even those above its root or past its end."""
    hashes = dict.fromkeys(nodes, EMPTY)
    if not (side and side.header.chunks):
        return hashes
    top = tree.height(side.header.chunks)
    inside = [node for node in nodes if node[1] << node[0] < side.header.chunks]
    hashes |= await side.hashes([node for node in inside if node[0] < top])
    for level, _ in inside:
        if level >= top:
            beside = dict.fromkeys(tree.cover(1 << top, (1 << level) - (1 << top)), EMPTY)
            hashes[level, 0] = tree.fold(beside | {(top, 0): side.header.root}, 1 << level)
    return hashes


async def unsaved_chunks(fetcher: "Fetcher", saved: "Fetcher | None") -> list[Span]:
    """The chunks of a version that the saved one does not have, or all of them if that cannot be compared."""
    new, everything = Side.of(fetcher), tree.merge([(0, fetcher.header.chunks)])
    if saved:
        with suppress(FetchError):
            return await difference(new, Side.of(saved), everything)
    return everything
