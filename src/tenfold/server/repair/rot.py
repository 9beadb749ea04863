"""Finding the chunks of a stored share that no longer validate."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress

from tenfold.format import tree, validate
from tenfold.format.chunks import HASH_BYTES, MAX_CHUNKS, SEGMENT_CHUNKS
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.server.serving.shares import Shares
from tenfold.store.store import DamagedError

STEP_CHUNKS = 2 * SEGMENT_CHUNKS
_SEGMENT_LEVEL = tree.height(SEGMENT_CHUNKS)
_REGION_CHUNKS = 32 * SEGMENT_CHUNKS


async def rotten(shares: Shares, header: Header, share: int, first: int, count: int) -> list[Span]:
    """The chunks in this span whose records do not lead to their leaves.

    Raises DamagedError if the stored tree has rotted, and KeyError if the copy is gone.
    """
    store, found = shares.store, []
    stop = min(first + count, header.chunks)
    for start in range(first, stop, STEP_CHUNKS):
        count = min(STEP_CHUNKS, stop - start)
        leaves = validate.leaves_of(await store.read(header.index, header.id, share, start, count), share)
        actual = tree.cover_hashes(start, leaves)
        if await store.nodes(header.index, header.id, share, list(actual)) != list(actual.values()):
            stored = await store.nodes(header.index, header.id, share, [(0, start + at) for at in range(count)])
            found += [(start + at, 1) for at in range(count) if not leaves.startswith(stored[at], at * HASH_BYTES)]
    return tree.merge(found)


async def _occupied(shares: Shares, index: bytes, share: int, start: int) -> AsyncIterator[Span]:
    """The segments that are not holes, a few at a time: listing a large file's at once would hold up every request."""
    for region in range(start - start % _REGION_CHUNKS, MAX_CHUNKS, _REGION_CHUNKS):
        copies = (await shares.store.load(index)).copies
        headers = [copy.header for copy in copies if copy.share == share and copy.header.chunks > region]
        if not headers:
            return
        spans = []
        for header in headers:
            firsts = range(region, min(region + _REGION_CHUNKS, header.chunks), SEGMENT_CHUNKS)
            nodes = [(_SEGMENT_LEVEL, first >> _SEGMENT_LEVEL) for first in firsts]
            with suppress(DamagedError, KeyError):
                for first, hashed in zip(firsts, await shares.store.nodes(index, header.id, share, nodes), strict=True):
                    if hashed != tree.EMPTY:
                        spans.append((first, min(SEGMENT_CHUNKS, header.chunks - first)))
        for span in tree.subtract(tree.merge(spans), [(0, start)]):
            yield span
        if not spans:
            await asyncio.sleep(0)


async def walk(shares: Shares, index: bytes, share: int, start: int = 0) -> AsyncIterator[tuple[int, int, list[Span]]]:
    """Check a share step by step, passing over holes. Yields each step's first chunk, its count and its rot.

    Each step reads the versions that are held by then. A copy with a rotten tree is dropped by the store itself.
    """
    async for begin, length in _occupied(shares, index, share, start):
        for first in range(begin, begin + length, STEP_CHUNKS):
            count, damaged = min(STEP_CHUNKS, begin + length - first), []
            for copy in (await shares.store.load(index)).copies:
                with suppress(DamagedError, KeyError):
                    if copy.share == share:
                        damaged += await rotten(shares, copy.header, share, first, count)
            yield first, count, tree.merge(damaged)
