"""Replacing a file's content while sending only what it does not have, and without downloading it.

`read/matching.py` finds the old chunks in the new content. That takes three round trips, so a small file is simply
compared with its old content, which is in the cache or came along with the claim. The chunks that were found are kept:
in their places if that sends about as little, and otherwise under a table of extents.
"""

import asyncio
from collections.abc import Iterator

from tenfold.base.waiting import ignore_failure
from tenfold.client.local.source import WINDOW_BYTES, Progress, Source, windows_of
from tenfold.client.read.matching import Match, Matcher, batches
from tenfold.client.read.pieces import Pieces, RemotePieces
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.client.write.placing import SHIFTED_CHUNKS, Move, Plan, plan_moves
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES, chunk_count
from tenfold.format.extents import DamagedTableError
from tenfold.format.history import WHOLE
from tenfold.format.sections import Tag
from tenfold.format.tree import Span
from tenfold.peers.fetch import MiscodedError
from tenfold.peers.gathering import RottenError
from tenfold.peers.survey import MAX_HINT_CHUNKS
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

_UNFETCHED_CHUNKS = 3
"""Sending so few takes less time than fetching them to see whether they have changed."""
_BRIDGED_CHUNKS = 3
"""So few chunks between two changes are sent again, because each run of a large edit is a message to every server."""
_KEPT_SPACE = 1.25
"""A file that shrinks gives up its chunks beyond so many times its new size. That stays within `placing.MAX_SPACE`."""


async def replace(draft: Draft, source: Source, progress: Progress | None) -> None:
    """If the old content turns out to be rotten, none of it is kept."""
    sections = {tag: section for tag, section in draft.sections.items() if tag != Tag.EXTENTS}
    draft.reset()
    draft.sections |= sections  # Earlier edits of the same save have their counts there.
    draft.history_flags = WHOLE
    try:
        if draft.snapshot and draft.size and source.size:
            return await _reuse(draft, draft.snapshot, source, progress)
    except (RottenError, DamagedTableError, MiscodedError):
        pass
    await draft.truncate(0)
    await source.write_to(draft.write, 0)


async def write_changes(draft: Draft, old: bytes, new: bytes) -> None:
    """For a draft whose whole content is at hand. Of the bytes that have moved, only those at the end are kept."""
    draft.history_flags = WHOLE
    shorter, same_start, same_end = min(len(old), len(new)), 0, 0
    while same_start < shorter and old.startswith(new[same_start : same_start + CHUNK_BYTES], same_start):
        same_start += CHUNK_BYTES
    while same_start + same_end + CHUNK_BYTES <= shorter:
        if not old.endswith(new[-same_end - CHUNK_BYTES : len(new) - same_end], 0, len(old) - same_end):
            break
        same_end += CHUNK_BYTES
    stop = shorter - same_end
    await draft.splice(stop, len(old) - shorter, new[stop : len(new) - same_end])
    for at in range(same_start, stop, CHUNK_BYTES):
        if not old.startswith(part := new[at : min(stop, at + CHUNK_BYTES)], at):
            await draft.write(at, part)


async def _reuse(draft: Draft, old: Snapshot, source: Source, progress: Progress | None) -> None:
    needed = chunk_count(source.size)
    limit, count = int(_KEPT_SPACE * needed), min(old.header.chunks, needed)
    if source.size > WINDOW_BYTES or (count > MAX_HINT_CHUNKS and not old.has(0, count)):
        pieces = RemotePieces(old, await old.stretch(-1, old.size + 1), limit)
        pieces.history_key = draft.history_key
        return await _keep_found(draft, pieces, source, progress)
    if count > _UNFETCHED_CHUNKS:
        await old.read(0, count * CHUNK_BYTES)
    limit, new = min(limit, MAX_RUN_CHUNKS, old.header.chunks), await source.part(0, source.size)
    if not (old.header.plain and await _change_few(draft, old, new)):
        await _keep_found(draft, Pieces(old, await old.stretch(-1, old.size + 1), limit), source, progress)
    if draft.kept_chunks:
        draft.checking = asyncio.create_task(old.fetcher.salts(0, min(draft.kept_chunks, limit)))
        ignore_failure(draft.checking)


async def _change_few(draft: Draft, old: Snapshot, new: bytes) -> bool:
    """Writes the chunks that differ from the cached ones, if they are so few that no search could pay."""
    padded, changed = new + bytes(-len(new) % CHUNK_BYTES), {}
    for number, at in enumerate(range(0, len(new), CHUNK_BYTES)):
        if number >= old.header.chunks or old.cached(number) != padded[at : at + CHUNK_BYTES]:
            changed[at] = padded[at : at + CHUNK_BYTES]
    if len(changed) > SHIFTED_CHUNKS:
        return False
    keeps_any = len(changed) * CHUNK_BYTES < len(padded)
    draft.make_plain(len(new), kept_bytes=min(len(padded), old.header.chunks * CHUNK_BYTES) if keeps_any else 0)
    for at, chunk in changed.items():
        await draft.store(at, chunk)
    return True


async def _keep_found(draft: Draft, pieces: Pieces, source: Source, progress: Progress | None) -> None:
    needed = chunk_count(source.size)
    await pieces.load()
    matcher = Matcher(pieces, source)
    await matcher.search(progress)
    await matcher.prove(progress)
    matches = sorted(matcher.matches())
    if needed > MAX_RUN_CHUNKS:
        matches = list(_worth_keeping(matches, pieces, source.size))
    kept = _in_place(matches, pieces, source.size)
    plan = _plan(matches, pieces, source.size) if tree.total(kept) < sum(len(m.numbers) for m in matches) else None
    if plan and plan.is_compact and plan.written_chunks + SHIFTED_CHUNKS < needed - tree.total(kept):
        await draft.adopt(plan)
        for start, fresh_bytes in plan.fresh:
            for offset, length in windows_of(start, start + fresh_bytes):
                await draft.write(offset, await source.part(offset, length))
    else:
        # A version that needs nothing of its base can be stored where that is missing.
        draft.make_plain(source.size, kept_bytes=sum(kept[-1]) * CHUNK_BYTES if kept else 0)
        for span in tree.subtract([(0, needed)], kept):
            await _write_chunks(draft, source, *span)


def _worth_keeping(matches: list[Match], pieces: Pieces, size: int) -> Iterator[Match]:
    ends = {0, *(match.offset + pieces.length(match.numbers) for match in matches)}
    starts = {size, *(match.offset for match in matches)}
    for match in matches:
        alone = match.offset not in ends and match.offset + pieces.length(match.numbers) not in starts
        if not alone or len(match.numbers) > _BRIDGED_CHUNKS:
            yield match


def _in_place(matches: list[Match], pieces: Pieces, size: int) -> list[Span]:
    """The chunks that a plain file could keep."""
    chunks, starts, kept = pieces.chunks, pieces.starts, []
    for offset, numbers in matches:
        shift = offset - starts[numbers.start]
        for batch in batches(numbers):  # A list of every chunk of a large file would take too much memory.
            kept += tree.merge(
                (chunks[at], 1)
                for at in batch
                if starts[at] + shift == chunks[at] * CHUNK_BYTES
                and starts[at + 1] + shift == min(size, (chunks[at] + 1) * CHUNK_BYTES)
            )
    return tree.merge(kept)


def _plan(matches: list[Match], pieces: Pieces, size: int) -> Plan:
    moves = []
    for offset, numbers in matches:
        # A file that keeps growing would otherwise gain a nearly empty chunk at each save.
        if numbers.stop == len(pieces) and offset + pieces.length(numbers) < size:
            numbers = numbers[: len(numbers) - bool(pieces.length(numbers[-1:]) % CHUNK_BYTES)]
        if numbers:
            moves.append(Move(pieces.starts[numbers.start], offset, pieces.length(numbers)))
    return plan_moves(pieces.snapshot.layout, pieces.stretch, moves, size, pieces.limit)


async def _write_chunks(draft: Draft, source: Source, first: int, count: int) -> None:
    """The last chunk is written with its padding, so that nothing of the old one is fetched or stays."""
    for offset, length in windows_of(first * CHUNK_BYTES, min(source.size, (first + count) * CHUNK_BYTES)):
        await draft.store(offset, await source.part(offset, length) + bytes(-length % CHUNK_BYTES))
