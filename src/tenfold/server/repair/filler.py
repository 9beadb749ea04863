"""Making a job's copies complete: finding their rot, and getting the chunks that they lack."""

import asyncio
from collections.abc import Callable
from contextlib import aclosing, closing
from functools import cache, partial, reduce
from operator import or_

from tenfold.format.chunks import NEEDED_SHARES, SEGMENT_CHUNKS
from tenfold.format.tree import Span
from tenfold.peers.gathering import FetchError
from tenfold.peers.inquiry import Inquiry
from tenfold.protocol.file import accept, danger, recovery
from tenfold.protocol.file.chunk_set import NO_CHUNKS, ChunkSet
from tenfold.protocol.file.state import Copy
from tenfold.protocol.wire.messages import Report
from tenfold.server.limits.budget import Transfers
from tenfold.server.repair import rot
from tenfold.server.repair.jobs import Job, Jobs
from tenfold.server.repair.miscoded import condemning, is_miscoded
from tenfold.server.repair.patch import Patch
from tenfold.server.repair.pull import Pull, window_of
from tenfold.server.repair.room import Room
from tenfold.server.repair.supply import Fetched
from tenfold.server.serving.shares import Shares

_OTHERS = 4
"""How many more versions are searched for a chunk that too few have under the one that needs it."""

IsNeeded = Callable[[int], bool]
"""Whether a save is waiting for a fetch of this many chunks."""


class _Turn:
    """A pull goes before all other repair while a save needs it, and otherwise by its file's danger."""

    def __init__(self, jobs: Jobs, job: Job, is_needed: IsNeeded, take_room: Callable[[int], None]) -> None:
        self._take_room = take_room
        self._jobs = jobs
        self._job = job
        self._is_needed = is_needed
        self._chunks = 0

    def start(self, chunks: int) -> None:
        self._take_room(chunks)
        self._chunks = chunks
        if not self._is_needed(chunks):
            self._jobs.demote(self._job)

    def rank(self) -> int:
        return danger.WAITED_FOR if self._is_needed(self._chunks) else self._job.rank

    async def pass_on(self, fetched: Fetched) -> None:
        if self._job.passing and not self._is_needed(self._chunks):
            await self._job.passing.pass_on(fetched)


class Filler:
    def __init__(self, shares: Shares, transfers: Transfers, jobs: Jobs) -> None:
        self._shares = shares
        self._store = shares.store
        self._peers = shares.peers
        self._transfers = transfers
        self._jobs = jobs
        self._room = Room(shares.store)

    async def verify(self, job: Job) -> None:
        """Read the whole share, which notes its rot."""
        async with aclosing(rot.walk(self._shares, job.index, job.share)) as steps:
            async for _ in steps:
                await asyncio.sleep(0)

    async def merge(self, job: Job, inquiry: Inquiry) -> None:
        """Fill copies from each other. This waits for no turn, since readers cannot get at the older ones' records."""
        state = self._store.head(job.index)
        copies = accept.to_fill(state, job.share)
        later = self._postponed(inquiry, copies)
        versions = [copy.header.id for copy in state.copies if copy.share == job.share and copy.header.id not in later]
        if versions == job.merged:
            return  # What has been fetched since has gone into every copy.
        for copy in [copy for copy in reversed(copies) if copy.header.id not in later]:
            if copy.header.version < self._store.head(job.index).floor():
                continue  # It has been superseded meanwhile, so nobody may have its hashes.
            await self.pull(job, inquiry, Patch(self._shares), lambda _: False).merge(inquiry.fetcher(copy.header))
        job.merged = versions

    def window(self, job: Job, start: int) -> list[Span]:
        """The next chunks that any copy lacks."""
        return window_of(self._missing(job).spans(start))

    async def fill(self, job: Job, inquiry: Inquiry, window: list[Span]) -> None:
        """The oldest copy goes first: most servers have that version, and later ones mostly lack the same chunks."""
        listed = {held.version: held for answer in inquiry.heard for held, _ in answer.copies}
        fetcher = cache(inquiry.fetcher)  # Each has its own hashes, and pins its version.
        failure = None

        def is_needed(chunks: int) -> bool:
            return chunks <= SEGMENT_CHUNKS and job.is_awaited(self._peers.host.now())

        with closing(Patch(self._shares)) as patch:
            pull = self.pull(job, inquiry, patch, is_needed)
            copies = self._to_fill(job)
            later = self._postponed(inquiry, copies)
            for header in sorted((copy.header for copy in reversed(copies)), key=lambda header: header.id in later):
                others = [listed[version] for version in sorted(listed, reverse=True) if version != header.version]
                try:
                    with condemning(self._store, header):
                        await pull.fill(fetcher(header), [*map(fetcher, others[:_OTHERS])], window)
                except FetchError as error:
                    failure = error
        if failure and self.window(job, window[0][0]) == window:
            raise failure

    def pull(self, job: Job, inquiry: Inquiry, patch: Patch, is_needed: IsNeeded) -> Pull:
        """A job that was ranked by a guess is ranked again, by the complete shares that the inquiry shows."""
        if not job.listed and (header := inquiry.newest_recoverable()):
            live = sum(
                isinstance(report := inquiry.replies.get(key), Report) and not report.incomplete
                for key, answer in inquiry.answers.items()
                if key != self._peers.key and recovery.is_current(answer, header)
            )
            job.rank = min(job.rank, danger.rank(job.index, job.share, max(live, NEEDED_SHARES), ()))
        turn = _Turn(self._jobs, job, is_needed, partial(self._take_room, job))
        return Pull(self._shares, self._transfers, patch, job.index, job.share, turn)

    def _take_room(self, job: Job, chunks: int) -> None:
        self._room.take(job, chunks, max(chunks, self._missing(job).total()))

    def _missing(self, job: Job) -> ChunkSet:
        return reduce(or_, (copy.missing for copy in self._to_fill(job)), NO_CHUNKS)

    def _postponed(self, inquiry: Inquiry, copies: list[Copy]) -> set[bytes]:
        """Each version costs round trips, and a writer that kept trying leaves many. So of those that others list, the
        oldest and the two newest go first. The rest are compared when they are filled."""
        listed = {held.id for answer in inquiry.heard if answer.server != self._peers.key for held, _ in answer.copies}
        own = [copy.header.id for copy in copies]
        wanted = [version for version in own if version in listed] or own
        return set(own).difference(wanted[:2], wanted[-1:])

    def _to_fill(self, job: Job) -> list[Copy]:
        copies = [] if job.changes_only else accept.to_fill(self._store.head(job.index), job.share)
        return [copy for copy in copies if not is_miscoded(self._store, copy.header)]
