"""Replacing a file's content while sending only the chunks that differ, and without downloading the old ones.

Sealing the new plaintext under a chunk's old salt gives the old leaf exactly if nothing changed. That ciphertext
never leaves this process: a chunk that differs is sealed again under a fresh salt. That takes three round trips, so a
small file is simply compared with its old content, which is in the cache or came along with the claim.
"""

import asyncio
import itertools
from collections import deque
from functools import partial

from tenfold.base.waiting import abandon, ignore_failure
from tenfold.client.local.source import WINDOW_BYTES, Progress, Source
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.format import chunks, tree
from tenfold.format.chunks import CHUNK_BYTES, HASH_BYTES, SEGMENT_CHUNKS, chunk_count
from tenfold.format.tree import Span
from tenfold.peers.fetch import Fetcher
from tenfold.peers.gathering import RottenError
from tenfold.peers.survey import MAX_HINT_CHUNKS

_WINDOWS_AHEAD = 8
_UNFETCHED_CHUNKS = 3
"""Sending so few takes less time than fetching them to see whether they have changed."""
_BRIDGED_CHUNKS = 4
"""Changes this close go as one run, because each run of a large edit is a message to every server."""


async def replace(draft: Draft, source: Source, read_key: bytes, progress: Progress | None) -> None:
    """If the old content turns out to be rotten, none of it is kept."""
    try:
        if not (draft.snapshot and await _replace_small(draft, draft.snapshot, source)):
            await write_differences(
                draft, source, draft.snapshot.fetcher if draft.snapshot else None, read_key, progress
            )
    except RottenError:
        await draft.truncate(0)
        await source.write_to(draft.write, 0)


async def _replace_small(draft: Draft, old: Snapshot, source: Source) -> bool:
    """Whether the file is small enough."""
    count = min(old.header.chunks, chunk_count(source.size))
    if source.size > WINDOW_BYTES or (count > MAX_HINT_CHUNKS and not old.has(0, count)):
        return False
    if count > _UNFETCHED_CHUNKS:
        await old.chunks(0, count)
    draft.reset()
    await draft.truncate(chunk_count(source.size) * CHUNK_BYTES)
    new = b"".join([window async for window in source.windows(0)]).ljust(draft.size, b"\0")
    for number, at in enumerate(range(0, len(new), CHUNK_BYTES)):
        if number >= count or old.cached(number) != new[at : at + CHUNK_BYTES]:
            await draft.write(at, new[at : at + CHUNK_BYTES])
    draft.size = source.size
    if len(draft.whole) < chunk_count(source.size):
        draft.checking = asyncio.create_task(old.fetcher.salts(0, count))
        ignore_failure(draft.checking)
    else:
        draft.kept_chunks = 0  # A version that needs nothing of its base can be stored where that is missing.
    return True


async def write_differences(
    draft: Draft, source: Source, fetcher: Fetcher | None, read_key: bytes, progress: Progress | None
) -> list[Span]:
    """Writes the chunks in which the source differs from the fetcher's version, and returns them."""
    draft.reset()
    # The last chunk is compared with its padding, so the new size needs no patch.
    await draft.truncate(chunk_count(source.size) * CHUNK_BYTES)
    written: list[Span] = []
    ahead: deque[tuple[int, bytes, asyncio.Task[list[Span]]]] = deque()

    async def write_next() -> None:
        first, plaintext, comparing = ahead.popleft()
        for start, count in await comparing:
            written.append((start, count))
            at = (start - first) * CHUNK_BYTES
            await draft.write(start * CHUNK_BYTES, plaintext[at : at + count * CHUNK_BYTES])
        if progress and fetcher:
            progress(min(source.size, first * CHUNK_BYTES + len(plaintext)), source.size)

    first = 0
    try:
        async for window in source.windows(0):
            plaintext = window + bytes(-len(window) % CHUNK_BYTES)
            ahead.append((first, plaintext, asyncio.create_task(_differing(fetcher, read_key, first, plaintext))))
            first += len(plaintext) // CHUNK_BYTES
            if len(ahead) >= _WINDOWS_AHEAD:
                await write_next()
        while ahead:
            await write_next()
    finally:
        abandon(comparing for _, _, comparing in ahead)
    draft.size = source.size
    return written


async def _differing(fetcher: Fetcher | None, read_key: bytes, first: int, plaintext: bytes) -> list[Span]:
    total = len(plaintext) // CHUNK_BYTES
    count = min(total, fetcher.header.chunks - first) if fetcher else 0
    if not fetcher or count <= 0:
        return [(first, total)]
    if first:
        fetcher.keep_pinned()
    salts = await fetcher.salts(first, count)
    leaves = await fetcher.peers.host.offload(
        partial(_leaves, read_key, first, plaintext[: count * CHUNK_BYTES], salts)
    )
    segments: dict[tree.Node, bytes] = {}
    for at in range(0, count, SEGMENT_CHUNKS):
        segments |= tree.cover_hashes(first + at, leaves[at * HASH_BYTES : (at + SEGMENT_CHUNKS) * HASH_BYTES])
    old = await fetcher.hashes(list(segments))
    spans = [tree.span_of(node) for node, new in segments.items() if old[node] != new]
    suspects = [at for start, length in spans for at in range(start, start + length)]
    old = await fetcher.hashes([(0, at) for at in suspects])
    changed = [at for at in suspects if not leaves.startswith(old[0, at], (at - first) * HASH_BYTES)]
    bridges = [(a, b - a) for a, b in itertools.pairwise(changed) if b - a <= _BRIDGED_CHUNKS]
    return tree.merge([*((at, 1) for at in changed), *bridges, (first + count, total - count)])


def _leaves(read_key: bytes, first: int, plaintext: bytes, salts: bytes) -> bytes:
    return chunks.code(read_key, first, plaintext, salts)[1]
