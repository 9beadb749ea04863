"""Giving a draft the content of an earlier version. Only what differs is sent, sealed afresh."""

from collections.abc import AsyncIterator, Iterator
from contextlib import aclosing, asynccontextmanager
from pathlib import Path
from typing import IO

from tenfold.base.waiting import together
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
from tenfold.peers.diff import Side, common
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

_COMPARED_CHUNKS = 8192
"""At once. A comparison gives up after a number of steps, which so many cannot take."""
_RUNS_AT_ONCE = 8


async def revert(draft: Draft, old: Revision, scratch: Path | None) -> None:
    assert draft.snapshot
    if old.header.index == draft.snapshot.header.index:
        spans = await _differing(old.snapshot, draft.snapshot)
        draft.resize(old.header.chunks)
        draft.empty(spans)
        draft.size, draft.sections[Tag.EXTENTS] = old.size, old.header.section(Tag.EXTENTS)
        for runs in _in_runs(spans):
            for (first, count), data in zip(runs, await _fetch(old, runs), strict=True):
                filled = ((at, 1) for at in range(count) if not data.startswith(ZEROS, at * CHUNK_BYTES))
                for at, length in tree.merge(filled):
                    await draft.store((first + at) * CHUNK_BYTES, data[at * CHUNK_BYTES : (at + length) * CHUNK_BYTES])
    else:
        async with downloaded(old, scratch) as copy:
            await replace(draft, Source(old.snapshot.fetcher.peers.host, copy), None)
    draft.history_flags = WHOLE | UNREFUSED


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
        for runs in _in_runs(await _differing(old.snapshot, current)):
            for run, data in zip(runs, await _fetch(old, runs), strict=True):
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
    for runs in _in_runs(spans):
        for data in await _fetch(version, runs):
            yield data


async def _differing(old: Snapshot, current: Snapshot) -> list[Span]:
    async def within(first: int) -> list[Span]:
        span = [(first, min(_COMPARED_CHUNKS, old.header.chunks - first))]
        return tree.subtract(span, (await common([Side.of(old.fetcher), Side.of(current.fetcher)], span))[1])

    found = await together(map(within, range(0, old.header.chunks, _COMPARED_CHUNKS)), _RUNS_AT_ONCE)
    return tree.merge(span for spans in found for span in spans)


def _in_runs(spans: list[Span]) -> Iterator[list[Span]]:
    runs = [
        (at, min(MAX_RUN_CHUNKS, sum(span) - at)) for span in spans for at in range(span[0], sum(span), MAX_RUN_CHUNKS)
    ]
    return (runs[at : at + _RUNS_AT_ONCE] for at in range(0, len(runs), _RUNS_AT_ONCE))


async def _fetch(old: Revision, runs: list[Span]) -> list[bytes]:
    with old.fetching():
        return await together((old.snapshot.chunks(*run) for run in runs), len(runs))
