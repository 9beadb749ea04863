"""Reading a version while fetching only what an older local copy lacks."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator
from contextlib import aclosing, suppress
from typing import IO

from tenfold.base.waiting import abandon
from tenfold.client.local.source import Source
from tenfold.client.read.matching import Matcher, batches
from tenfold.client.read.pieces import Pieces, RemotePieces
from tenfold.client.read.places import fetch_chunks
from tenfold.client.read.snapshot import Snapshot
from tenfold.errors import BadInputError
from tenfold.peers.survey import MAX_HINT_CHUNKS

_BATCHES_AHEAD = 8


async def stream_like(snapshot: Snapshot, like: IO[bytes]) -> AsyncGenerator[bytes]:
    """The same bytes as `snapshot.stream()`. `like` is a seekable file with any content, and is read from its start.

    Whatever is taken from it is proved against the signed root, so it may even change meanwhile. The checksums that are
    fetched take about 2% of the file's size.
    """
    like.seek(0)
    source = Source(snapshot.fetcher.peers.host, like)
    if snapshot.header.chunks <= MAX_HINT_CHUNKS or not source.size:
        async with aclosing(snapshot.stream()) as parts:
            async for part in parts:
                yield part
        return
    pieces = RemotePieces(snapshot, await snapshot.stretch(-1, snapshot.size + 1), snapshot.header.chunks)
    await pieces.load()
    matcher = Matcher(pieces, source)
    with suppress(BadInputError):  # The file has become shorter.
        await matcher.search()
    ahead: deque[asyncio.Task[bytes]] = deque()
    try:
        for numbers in batches(range(len(pieces))):
            ahead.append(asyncio.create_task(_gather(pieces, matcher, numbers)))
            if len(ahead) >= _BATCHES_AHEAD:
                yield await ahead.popleft()
        while ahead:
            yield await ahead.popleft()
    finally:
        abandon(ahead)


async def _gather(pieces: Pieces, matcher: Matcher, numbers: range) -> bytes:
    """The bytes of consecutive pieces."""
    found: dict[int, bytes] = {}
    with suppress(BadInputError):
        found = await matcher.plaintexts(numbers)
    for chunk in await pieces.differing(found):
        del found[chunk]
    chunks, starts = pieces.chunks, pieces.starts
    found |= await fetch_chunks({chunks[at] for at in numbers} - found.keys(), pieces.snapshot.chunks)
    return b"".join([found[chunks[at]][: starts[at + 1] - starts[at]] for at in numbers])
