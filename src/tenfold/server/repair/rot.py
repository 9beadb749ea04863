"""Finding the chunks of a stored share that no longer validate."""

from tenfold.format import tree, validate
from tenfold.format.chunks import HASH_BYTES, SEGMENT_CHUNKS
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.server.shares import Shares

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
