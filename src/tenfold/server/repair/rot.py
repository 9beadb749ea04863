"""Finding the chunks of a stored share that no longer validate."""

from collections.abc import AsyncIterator
from contextlib import suppress

from tenfold.format import tree, validate
from tenfold.format.chunks import HASH_BYTES, SEGMENT_CHUNKS
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.server.repair.diff import difference, stored_hashes
from tenfold.server.shares import Shares
from tenfold.store.store import DamagedError

STEP_CHUNKS = 2 * SEGMENT_CHUNKS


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


async def walk(shares: Shares, index: bytes, share: int, start: int = 0) -> AsyncIterator[tuple[int, int, list[Span]]]:
    """Check a share step by step, passing over holes. Yields each step's first chunk, its count and its rot.

    Each step reads the versions that are held by then. A copy with a rotten tree is dropped by the store itself.
    """
    state = await shares.store.load(index)
    occupied: list[Span] = []
    for copy in state.copies:
        with suppress(DamagedError, Refusal):
            if copy.share == share:
                ours = stored_hashes(shares, copy.header, share)
                occupied += (await difference(copy.header, ours, None, ours)).wanted
    for begin, length in tree.subtract(tree.merge(occupied), [(0, start)]):
        for first in range(begin, begin + length, STEP_CHUNKS):
            count, damaged = min(STEP_CHUNKS, begin + length - first), []
            for copy in (await shares.store.load(index)).copies:
                with suppress(DamagedError, KeyError):
                    if copy.share == share:
                        damaged += await rotten(shares, copy.header, share, first, count)
            yield first, count, tree.merge(damaged)
