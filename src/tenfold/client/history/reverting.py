"""Giving a draft the content of an earlier version. Only what differs is sent, sealed afresh.

If that lies in very many places, the shortest stretches between them are sent too. So a restore never costs much more
than reading the version and saving it as a new file.
"""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Iterable
from contextlib import aclosing, asynccontextmanager, suppress
from itertools import islice, pairwise
from operator import itemgetter
from pathlib import Path
from typing import IO

from tenfold.base.waiting import abandon, together
from tenfold.client.history.revision import Revision
from tenfold.client.local.scratch import scratch_file
from tenfold.client.local.source import Source
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.chunk_draft import ZEROS
from tenfold.client.write.draft import Draft
from tenfold.client.write.replace import replace
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.history import UNREFUSED, WHOLE
from tenfold.format.sections import Tag
from tenfold.format.tree import Span
from tenfold.peers.diff import Side, any_hashes, common
from tenfold.peers.gathering import FetchError
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

_COMPARED_CHUNKS = 8192
"""At once. A comparison gives up after a number of steps, which so many cannot take."""
_RUNS_AT_ONCE = 8
MOST_RUNS = 8192
"""Each run of a large change is a message to every holder, and a commit names only so many holes."""
_SAMPLED_WINDOWS = 32
_WINDOW_LEVEL = tree.height(MAX_RUN_CHUNKS)
_DENSE_RUNS = 3 * MOST_RUNS


async def revert(draft: Draft, old: Revision, scratch: Path | None) -> None:
    assert draft.snapshot
    if old.header.index == draft.snapshot.header.index:
        spans = bridged(await _differing(old.snapshot, draft.snapshot), MOST_RUNS)
        draft.resize(old.header.chunks)
        draft.empty(spans)
        draft.size, draft.sections[Tag.EXTENTS] = old.size, old.header.section(Tag.EXTENTS)
        least_hole = min(1 + tree.total(spans) // MOST_RUNS, MAX_RUN_CHUNKS)
        async with aclosing(_fetched(old, spans)) as runs:
            async for (first, _), data in runs:
                for at, length in _between_holes(data, least_hole):
                    await draft.store((first + at) * CHUNK_BYTES, data[at * CHUNK_BYTES : (at + length) * CHUNK_BYTES])
    else:
        async with downloaded(old, scratch) as copy:
            await replace(draft, Source(old.snapshot.fetcher.peers.host, copy), None)
    draft.history_flags = WHOLE | UNREFUSED


def bridged(spans: list[Span], most: int) -> list[Span]:
    """With the shortest gaps closed, until only so many are left."""
    gaps = [(sum(one), after[0] - sum(one)) for one, after in pairwise(spans)]
    return tree.merge([*spans, *sorted(gaps, key=itemgetter(1))[: max(0, len(spans) - most)]])


def _between_holes(data: bytes, least_hole: int) -> list[Span]:
    """The chunks to store. Zeros become a hole if they are at least so many chunks, or all that there is."""
    count = len(data) // CHUNK_BYTES
    zeros = tree.merge((at, 1) for at in range(count) if data.startswith(ZEROS, at * CHUNK_BYTES))
    return tree.subtract([(0, count)], [span for span in zeros if span[1] >= min(least_hole, count)])


@asynccontextmanager
async def downloaded(old: Revision, scratch: Path | None) -> AsyncIterator[IO[bytes]]:
    with scratch_file(scratch) as copy:
        async with aclosing(old.stream()) as parts:
            async for part in parts:
                copy.write(part)
        copy.seek(0)
        yield copy


async def reads_same(old: Revision, current: Snapshot | None) -> bool:
    """A restore seals chunks afresh, so only plaintext shows that it has been done. This fetches all that it needs."""
    is_same = bool(current and current.size == old.size)
    if current and current.header.index == old.header.index:
        is_same &= old.header.section(Tag.EXTENTS) == current.header.section(Tag.EXTENTS)
        is_same &= old.header.chunks == current.header.chunks
        async with aclosing(_fetched(old, bridged(await _differing(old.snapshot, current), MOST_RUNS))) as runs:
            async for run, data in runs:
                is_same = is_same and await current.chunks(*run) == data
        return is_same
    offset = 0
    async with aclosing(old.stream()) as parts:
        async for part in parts:
            is_same = is_same and bool(current and await current.read(offset, len(part)) == part)
            offset += len(part)
    return is_same


async def changed_chunks(version: Revision, before: Revision | None) -> AsyncIterator[bytes]:
    """Those that another version of its file lacks, in runs."""
    spans = await _differing(version.snapshot, before.snapshot) if before else [(0, version.header.chunks)]
    async with aclosing(_fetched(version, spans)) as runs:
        async for _, data in runs:
            yield data


async def _differing(old: Snapshot, current: Snapshot) -> list[Span]:
    """Where edits lie densely in a large file, whole windows. Their runs would be bridged anyway."""

    async def within(first: int) -> list[Span]:
        span = [(first, min(_COMPARED_CHUNKS, old.header.chunks - first))]
        return tree.subtract(span, (await common(sides, span))[1])

    sides = Side.of(old.fetcher), Side.of(current.fetcher)
    with suppress(FetchError):
        if old.header.chunks > 2 * _DENSE_RUNS and (windows := await _dense_windows(*sides)):
            return windows
    found = await together(map(within, range(0, old.header.chunks, _COMPARED_CHUNKS)), _RUNS_AT_ONCE)
    return tree.merge(span for spans in found for span in spans)


async def _dense_windows(old: Side, current: Side) -> list[Span]:
    """Those that differ, if a sample shows that they do so throughout, or in far more runs than are sent."""

    async def differing(level: int, spans: Iterable[Span]) -> list[Span]:
        nodes = [
            (level, at) for first, count in spans for at in range(first >> level, (first + count - 1 >> level) + 1)
        ]
        hashes, others = await any_hashes(old, nodes), await any_hashes(current, nodes)
        return [tree.span_of(node) for node in nodes if hashes[node] != others[node]]

    windows = await differing(_WINDOW_LEVEL, [(0, old.header.chunks)])
    if len(windows) * MAX_RUN_CHUNKS // 2 <= _DENSE_RUNS:
        return []
    sample = windows[:: 1 + len(windows) // _SAMPLED_WINDOWS]
    runs = tree.merge(await differing(0, sample))
    is_dense = len(runs) * len(windows) > _DENSE_RUNS * len(sample) or tree.total(runs) == tree.total(sample)
    return tree.clip(tree.merge(windows), 0, old.header.chunks) if is_dense else []


async def _fetched(old: Revision, spans: list[Span]) -> AsyncGenerator[tuple[Span, bytes]]:
    """Runs of chunks in order, fetched ahead. None crosses into another window."""
    starts = ((max(at, first), first + count) for first, count in spans for at in _windows_under(first, count))
    runs = ((start, min(stop, start - start % MAX_RUN_CHUNKS + MAX_RUN_CHUNKS) - start) for start, stop in starts)
    ahead = deque[tuple[Span, asyncio.Task[bytes]]]()
    try:
        while True:
            for run in islice(runs, _RUNS_AT_ONCE - len(ahead)):
                ahead.append((run, asyncio.create_task(old.snapshot.chunks(*run))))
            if not ahead:
                return
            with old.fetching():
                data = await ahead[0][1]
            yield ahead.popleft()[0], data
    finally:
        abandon(task for _, task in ahead)


def _windows_under(first: int, count: int) -> range:
    return range(first - first % MAX_RUN_CHUNKS, first + count, MAX_RUN_CHUNKS)
