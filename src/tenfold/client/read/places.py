"""Reading a file through its table of extents."""

from bisect import bisect_right
from collections.abc import Awaitable, Callable, Sequence
from itertools import accumulate, pairwise

from tenfold.base.waiting import together
from tenfold.errors import RefusedError
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.extents import Layout, Missing, Place, Stretch
from tenfold.format.sections import FIRST_OPTIONAL, Tag
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

Fetch = Callable[[int, int], Awaitable[bytes]]
"""Gives the plaintext of a run of chunks."""

REGION_BYTES = (MAX_RUN_CHUNKS - 6) * CHUNK_BYTES
"""A file with a table is streamed in parts of this size. One request brings each, even if its bytes have shifted."""
_BRIDGED_CHUNKS = 1
"""Fetching so many in vain costs about as much as another request."""
_RUNS_AT_ONCE = 64
_UNDERSTOOD = bytes([*Tag, *range(FIRST_OPTIONAL, 256)])


def check_understood(header: Header) -> None:
    if header.tags.translate(None, _UNDERSTOOD):
        raise RefusedError("this version of the file needs a newer release of Tenfold")


async def find_stretch(layout: Layout, start: int, stop: int, fetch: Fetch) -> Stretch:
    """Takes one round trip for each level of pages that is not at hand."""
    pages: dict[int, bytes] = {}
    while isinstance(found := layout.stretch(start, stop, pages.get), Missing):
        pages |= await fetch_chunks(set(found.chunks), fetch)
    return found


async def fetch_chunks(numbers: set[int], fetch: Fetch) -> dict[int, bytes]:
    if len(numbers) == 1:
        [only] = numbers
        return {only: await fetch(only, 1)}
    found = {}
    for (first, count), run in await fetch_spans(tree.merge([(at, 1) for at in numbers]), fetch):
        for at in numbers.intersection(range(first, first + count)):
            found[at] = run[(at - first) * CHUNK_BYTES : (at - first + 1) * CHUNK_BYTES]
    return found


async def fetch_spans(spans: Sequence[Span], fetch: Fetch) -> list[tuple[Span, bytes]]:
    """Runs that have these sorted spans between them, all fetched together."""
    runs = []
    for first, count in tree.merge([(first, count + _BRIDGED_CHUNKS) for first, count in spans]):
        count -= _BRIDGED_CHUNKS
        parts = -(-count // MAX_RUN_CHUNKS)
        runs += [(a, b - a) for a, b in pairwise(first + count * part // parts for part in range(parts + 1))]
    jobs = (fetch(*run) for run in runs)
    fetched = await together(jobs, min(len(runs), _RUNS_AT_ONCE)) if len(runs) != 1 else [await next(jobs)]
    return list(zip(runs, fetched, strict=True))


def assemble(places: Sequence[Place], runs: Sequence[tuple[Span, bytes]]) -> bytes:
    """The bytes at these places, from the runs that `fetch_spans` gave for them."""
    joined = memoryview(b"".join([plaintext for _, plaintext in runs]))
    starts = [first * CHUNK_BYTES for (first, _), _ in runs]
    within = list(accumulate([len(plaintext) for _, plaintext in runs], initial=0))
    parts = []
    for start, length in places:
        run = bisect_right(starts, start) - 1
        at = within[run] + start - starts[run]
        parts.append(joined[at : at + length])
    return b"".join(parts)
