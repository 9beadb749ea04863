"""Turning what fellow holders have into jobs for this server, each ranked by its danger."""

import asyncio
import math
from collections import Counter, OrderedDict
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass

from tenfold.base.tasks import Tasks
from tenfold.base.waiting import together
from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.file import danger
from tenfold.protocol.file.quorums import READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.file.summary import Summary, is_ahead, is_current, is_settled, is_wanting
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.compare_messages import MAX_CHANGED, Changed, Noted
from tenfold.server.compare import table
from tenfold.server.compare.comparison import Comparison, Difference
from tenfold.server.compare.feed import Feed, tally_of
from tenfold.server.compare.sources import Sources
from tenfold.server.limits.budget import REQUEST_FILES, Chore
from tenfold.server.membership import Membership, Seat
from tenfold.server.repair.agreement import agreement_in
from tenfold.server.repair.jobs import MAX_JOBS, REVIEW_S, Job, Jobs, queue_full
from tenfold.server.repair.patience import Patience
from tenfold.server.repair.tallies import Tallies
from tenfold.server.serving.shares import Shares
from tenfold.store.store import StoreError

JOIN_FIRST_S = 4.0
"""How long after a start the first reviews wait for the joins to begin. They then wait for those to end."""
IN_FLIGHT_S = 1.0
"""Word of a save may overtake the save itself."""
_REST_S = 2.0
_RANGES_AT_ONCE = 2
_FILES_AT_ONCE = 8
_LISTED_FILES = 32
"""Listing this many files that differ costs about as much as asking about one."""
_COPY_TRIES = 3
_FILES_A_TURN = 64
"""Of those that differ. Ranking one, and trying its job, costs about as much as a request."""

Take = Callable[[list[Difference]], Awaitable[None]]


@dataclass(slots=True)
class _Progress:
    """How far this run has got with one group."""

    slot: int
    strangers: set[bytes]
    """Holders that it has yet to compare with. Those that come later are not added, since they compare with it."""
    present: Sequence[bytes] = ()
    """The holders that were present at the last review."""
    reviewed: bool = False
    due_at: float = 0.0
    rested_at: float = 0.0
    failing_since: float = math.inf


class Reviews:
    """A review compares a whole group with its other holders. Between reviews, their feeds say what has changed."""

    def __init__(
        self, shares: Shares, membership: Membership, jobs: Jobs, feed: Feed, patience: Patience, tallies: Tallies
    ) -> None:
        self._patience, self._tallies = patience, tallies
        self._store = shares.store
        self._now = shares.peers.host.now
        self._started_at = self._now()
        self._membership = membership
        self._jobs = jobs
        self._feed = feed
        self._progress: dict[Group, _Progress] = {}
        self._heard: OrderedDict[table.Head, float] = OrderedDict()
        """Heads that showed something to be lacking here, and when they did."""
        self._seen_up_to: int | None = None
        """How far this server has gone through its own changes."""
        self._turns = asyncio.Semaphore(_RANGES_AT_ONCE)
        self._tasks: Tasks[Group] = Tasks()

    def tick(self) -> None:
        before, self._progress = self._progress, {}
        for seat in self._membership.seats():
            if seat.slot != NO_SLOT:
                known = before.get(seat.group)
                self._progress[seat.group] = (
                    known if known and known.slot == seat.slot else _Progress(seat.slot, set(seat.holders))
                )
                if self._is_due(seat, self._progress[seat.group]):
                    self._tasks.start(seat.group, self._review(seat, self._progress[seat.group]))
        self._notice_own_wants()
        while self._heard and next(iter(self._heard.values())) < self._now() - IN_FLIGHT_S:
            self._want_if_news(*self._heard.popitem(last=False)[0])

    def is_under_way(self, seat: Seat) -> bool:
        """A holder that cannot join, for want of a quorum, still repairs."""
        joining = seat.adopting or seat.invitation or self._now() < self._started_at + JOIN_FIRST_S
        return seat.slot != NO_SLOT and (seat.witness or not joining)

    def repeat(self, group: Group) -> None:
        """Jobs have been left out, which another review will find."""
        if progress := self._progress.get(group):
            progress.due_at = 0.0

    def take(self, sender: bytes, changed: Changed) -> Noted:
        shared = [seat.group for seat in self._membership.seats() if sender in seat.holders]
        for index, summary in table.unpack(changed.heads):
            if is_ahead(summary, table.summary_of(self._store, index)):
                self._hear(index, summary, shared)
        return Noted(bool(shared) and all(self._will_compare(group, sender) for group in shared))

    async def copy(self, group: Group, share: int, holders: Sequence[bytes]) -> None:
        """Get one share of every file in a group that can be recovered, and return when they are all on disk."""
        present = self._membership.present(holders)

        async def take(differences: list[Difference]) -> None:
            await self._finish(self._queue(differences, share, present))

        if not await self.compare(group, list(present.values()), take):
            raise Refusal(Reason.NOT_HELD, "no holder listed its files")
        # Summaries do not tell share numbers apart.
        others = (other for other in range(TOTAL_SHARES) if other != share)
        for index in sorted({index for other in others for index in table.with_share(self._store, group, other)}):
            await asyncio.sleep(0)
            state = await self._store.peek(index)
            if state.head and state.held(share) != state.head:
                await self._finish([self._jobs.want(index, share, danger.ROUTINE)])
        await self._store.sync()

    async def close(self) -> None:
        await self._tasks.close()

    def _will_compare(self, group: Group, key: bytes) -> bool:
        progress = self._progress.get(group)
        return not progress or (key in progress.strangers and group not in self._tasks)

    def _notice_own_wants(self) -> None:
        """A notice, rot or a freed copy can leave this server wanting, with no change anywhere else."""
        since = self._store.change_number if self._seen_up_to is None else self._seen_up_to
        self._seen_up_to = self._store.change_number
        groups = [group for group, progress in self._progress.items() if progress.reviewed]
        while changes := self._store.changes(since, MAX_CHANGED):
            since = changes[-1][0]
            for _, index, summary in changes:
                if is_wanting(summary):
                    self._hear(index, b"", groups)

    def _hear(self, index: bytes, summary: bytes, groups: Sequence[Group]) -> None:
        for group in (group for group in groups if group.holds(index)):
            if len(self._heard) < MAX_JOBS:
                self._heard.setdefault((index, summary), self._now())
            else:
                self.repeat(group)

    def _want_if_news(self, index: bytes, summary: bytes) -> None:
        """With no summary, go by this server's own."""
        seat = self._membership.seat(index)
        if seat.share is None:
            return
        if summary and not table.may_be_news(self._store, index, summary, seat.share):
            return
        job = self._jobs.jobs.get((index, seat.share))
        if summary and job and self._is_known_to(job, summary):
            return
        if not summary and (job or not is_wanting(table.summary_of(self._store, index))):
            return
        rank = danger.rank(index, seat.share, max(NEEDED_SHARES, len(self._membership.present(seat.holders))), ())
        if not self._jobs.want(index, seat.share, rank, listed=True):
            self.repeat(seat.group)

    def _is_known_to(self, job: Job, summary: bytes) -> bool:
        """Nine holders tell of each save, and a job that is under way would ask them all again each time."""
        if job.agreement:
            return not is_ahead(summary, job.agreement.summary)
        if not (job.running and not job.failures and is_settled(summary) and (state := self._store.at_hand(job.index))):
            return False
        theirs, floor = Summary.unpack(summary), state.floor()
        return (
            theirs.floor == floor.sequence
            and floor.id.startswith(theirs.id_start)
            and bool(state.copy(floor.id, job.share))
        )

    def _is_due(self, seat: Seat, progress: _Progress) -> bool:
        now, present = self._now(), list(self._membership.present(seat.holders).values())
        if now < progress.rested_at or not self.is_under_way(seat) or self._patience.is_quiet(seat):
            return False
        if progress.strangers.intersection(present):
            return True
        if present != progress.present:
            tally = tally_of(self._store, seat.group)
            if tally.files - tally.current > danger.FEW_FILES:  # The ranks of its jobs are out of date.
                return True
            progress.present = present
        return now >= progress.due_at and len(self._jobs.jobs) < MAX_JOBS // 2

    async def _review(self, seat: Seat, progress: _Progress) -> None:
        cost = len(seat.holders) + tally_of(self._store, seat.group).files / REQUEST_FILES
        await self._membership.budget.turn(Chore.REPAIR, cost)  # Ahead of the jobs, which it ranks.
        started_at, present = self._now(), self._membership.present(seat.holders)
        is_routine = 0 < progress.due_at <= started_at
        progress.present, progress.due_at = list(present.values()), started_at + REVIEW_S
        asked, untold = progress.present if is_routine else self._stocked(seat, progress.present), set[bytes]()

        async def take(differences: list[Difference]) -> None:
            wanted = list(filter(self._cannot_wait, differences)) if self._patience.puts_off(seat) else differences
            for at in range(0, len(wanted), _FILES_A_TURN):
                some = wanted[at : at + _FILES_A_TURN]
                await self._membership.budget.turn(Chore.REPAIR, len(some))
                if not all(self._queue(some, progress.slot, present)):
                    self.repeat(seat.group)
            # This server's feed began at its start, so they may not have heard what it took just before that.
            for key in asked:
                if key in progress.strangers and key not in untold and not await self._tell(key, differences):
                    untold.add(key)

        with suppress(StoreError):
            failed = set(asked).difference(await self.compare(seat.group, asked, take)) | untold
            progress.strangers = progress.strangers.difference(progress.present) | failed
            progress.reviewed = True
            for index in table.unsettled(self._store, seat.group, with_copies=self._patience.puts_off(seat)):
                if is_wanting(table.summary_of(self._store, index)) and (index, progress.slot) not in self._jobs.jobs:
                    self._jobs.want(index, progress.slot, danger.ROUTINE)
        failed = progress.strangers.intersection(progress.present)
        progress.failing_since = min(progress.failing_since, started_at) if failed else math.inf
        progress.rested_at = self._now() + min(_REST_S + max(0, self._now() - progress.failing_since) / 4, REVIEW_S)

    def _stocked(self, seat: Seat, keys: Sequence[bytes]) -> Sequence[bytes]:
        """Without the holders that would differ at nearly every file. They look for themselves, and the hourly review
        asks them too."""
        stocked = [key for key in keys if not self._tallies.has_next_to_nothing(seat, key)]
        return stocked if len(stocked) >= READ_QUORUM else keys

    def _cannot_wait(self, difference: Difference) -> bool:
        """For a stand-in that puts its copying off. `Patience.holds_back` would end the jobs of the other files."""
        is_safe = max(Counter(filter(is_current, difference.theirs.values())).values(), default=0) >= WRITE_QUORUM
        return not is_safe or bool(self._store.shares(difference.file))

    async def compare(
        self, group: Group, keys: Sequence[bytes], take: Take, files: Collection[bytes] = ()
    ) -> list[bytes]:
        """Returns those that answered throughout. If only a few `files` matter, it leaves out most others."""
        sources = Sources(self._membership.contacts, dict.fromkeys(keys), lambda left: 2 * len(left) > len(keys))
        comparison = Comparison(self._store, sources, take)
        if 0 < len(files) * _LISTED_FILES < self._tallies.files_in(self._membership.seat_of(group)):
            await together(map(comparison.run_for, files), _FILES_AT_ONCE)
        else:
            await comparison.run(group, self._turns, _RANGES_AT_ONCE)
        return list(sources.remaining)

    def _queue(self, differences: list[Difference], share: int, present: dict[int, bytes]) -> list[Job | None]:
        ranked, agreements = [], {}
        for index, own, theirs in differences:
            unpacked = {packed: Summary.unpack(packed) for packed in theirs.values() if packed != own}
            if any(table.may_be_news(self._store, index, packed, share) for packed in unpacked):
                unpacked[own] = Summary.unpack(own)
                by_slot = {slot: unpacked[theirs[key]] for slot, key in present.items() if key in theirs}
                ranked.append((danger.rank_among(index, share, by_slot, present), index))
                agreements[index] = agreement_in(theirs, present) if len(differences) > danger.FEW_FILES else None
        return [
            self._jobs.want(index, share, rank, listed=True, agreement=agreements[index])
            for rank, index in sorted(ranked)
        ]

    async def _tell(self, key: bytes, differences: list[Difference]) -> bool:
        heads = [(index, own) for index, own, theirs in differences if key in theirs and is_ahead(own, theirs[key])]
        for at in range(0, len(heads), MAX_CHANGED):
            if not await self._feed.send(key, heads[at : at + MAX_CHANGED]):
                return False
        return True

    async def _finish(self, jobs: list[Job | None]) -> None:
        """Wait until each job is done, or has failed a few times."""
        for job in jobs:
            if not job:
                raise queue_full()
            tries = job.failures
            while tries < _COPY_TRIES and self._jobs.jobs.get((job.index, job.share)) is job:
                failure = await self._jobs.outcome(job)
                if not failure:
                    break
                if failure.reason == Reason.DISK_FULL:
                    raise Refusal(failure.reason, failure.detail)
                tries = 0 if failure.reason == Reason.BUSY else job.failures
