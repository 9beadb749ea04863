"""The shares that this server has yet to get, most endangered first, and the workers that get them."""

import asyncio
import heapq
import itertools
import logging
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from tenfold.base.tasks import stop
from tenfold.base.waiting import Signal
from tenfold.format.refusal import Reason, Refusal
from tenfold.net.host import Host
from tenfold.protocol.file.danger import FEW_FILES, RANKS, ROUTINE, SAVABLE, expects_others
from tenfold.protocol.membership.placement import Group
from tenfold.server.repair.agreement import Agreement
from tenfold.server.repair.passing import Passing
from tenfold.server.repair.patch import Patch
from tenfold.server.serving.bases import CATCH_UP_S
from tenfold.store.store import StoreError

log = logging.getLogger(__name__)

MAX_JOBS = 50_000
WORKERS = 16
EXPRESS_WORKERS = 128
RETRY_S = (0.5, 900.0)
REVIEW_S = 3600.0
"""Every difference between holders is listed again this often, whatever was concluded about it."""
LATE_BASE_S = 0.02
"""A base that another device sent may be only a moment behind the write that builds on it."""
_EXPRESS_GAP_S = 0.5
_FAILURES_WITH_PARTS = 10
"""After this many failures in a row, what has been staged is freed."""
_FAR = float("inf")


def queue_full() -> Refusal:
    return Refusal(Reason.BUSY, "too many repairs are waiting")


class Postponed(Exception):
    """A write waits for this share but does not need it, and files in more danger have all the workers."""


@dataclass(slots=True, eq=False)
class Job:
    index: bytes
    share: int
    rank: int = ROUTINE
    spare: bool = False
    """The share is not that of this server's slot."""
    verify: bool = False
    """Read the whole share for rot as well."""
    verified: bool = False
    """This run has begun to. Whoever waits for it asks again and again, and must not make it start over."""
    demanded: bool = False
    """Someone has asked for this very repair, or it mends rot. A stand-in does not put it off."""
    changes_only: bool = False
    """Get only what a waiting write needs, and leave the share incomplete."""
    rotten: bool = False
    """It has failed to mend a chunk that an unsaved version changed."""
    unrecoverable: bool = False
    """At its last try, every holder that is present answered, and three shares of the saved file could not be had."""
    lacks_room: bool = False
    """That is why its last try failed."""
    waited_at: float = -_FAR
    """When a member last waited for it."""
    failures: int = 0
    failed_at: float = 0.0
    failing_since: float = 0.0
    in_vain: int = 0
    """How often since its last fetch it found nothing to get, and goes on only because a member waits."""
    put_off_at: float = _FAR
    """When it first waited for an upload of the share."""
    twins_since: float = _FAR
    """When it first found twins that no notice had decided between."""
    running: bool = False
    queued: bool = False
    listed: bool = False
    """It was ranked from the holders' lists, and not by a guess."""
    agreement: Agreement | None = None
    """What the review that began it has found, until there is other news."""
    again: bool = False
    """There has been news since this run began."""
    news: Signal = field(default_factory=Signal)
    due_at: float = _FAR
    express_at: float = -_FAR
    patch: Patch | None = None
    """What earlier attempts have staged."""
    passing: Passing | None = None
    merged: list[bytes] | None = None
    """The versions whose copies this run has filled from each other."""
    outcome: asyncio.Future[Refusal | None] | None = None

    def is_awaited(self, now: float) -> bool:
        return now - self.waited_at < CATCH_UP_S


class Jobs:
    """`work` raises a refusal if the job should be tried again later."""

    def __init__(self, host: Host, work: Callable[[Job], Awaitable[None]]) -> None:
        self.jobs: dict[tuple[bytes, int], Job] = {}
        self._now, self._random = host.now, host.random
        self._work = work
        self._queues: list[deque[Job]] = [deque() for _ in range(RANKS)]
        self._resting: list[tuple[float, int, Job]] = []
        self._numbers = itertools.count()
        self._timer: asyncio.TimerHandle | None = None
        self._workers: dict[Job, asyncio.Task[None]] = {}
        self._express: dict[Job, asyncio.Task[None]] = {}
        self._closed = False

    def want(
        self,
        index: bytes,
        share: int,
        rank: int,
        *,
        after_s: float = 0.0,
        listed: bool = False,
        agreement: Agreement | None = None,
    ) -> Job | None:
        """None if too many are waiting. Files below a quorum have more room. A review will find the rest again."""
        job = self.jobs.get((index, share))
        if not job:
            if len(self.jobs) >= MAX_JOBS * (1.5 if rank < SAVABLE else 1):
                return None
            job = self.jobs[index, share] = Job(index, share, rank, agreement=agreement)
        elif not (job.agreement and agreement and job.agreement.summary == agreement.summary):
            job.agreement = None
        job.listed |= listed
        job.rank, sooner = min(rank, job.rank), rank < job.rank
        if job.running:
            job.again = True
            job.news.check()
        elif after_s and not job.queued:
            self._rest(job, after_s)
        elif not job.queued or sooner:
            self._enqueue(job)
            self._dispatch()
        return job

    def hurry(self, index: bytes, share: int) -> Job:
        """A member is waiting."""
        job = self.jobs.get((index, share)) or Job(index, share)
        if len(self.jobs) < 2 * MAX_JOBS:
            self.jobs[index, share] = job
            job.waited_at = self._now()
            job.again = True
            job.news.check()
            if not job.running:
                self._rest(job, max(LATE_BASE_S, job.express_at - self._now()))
        return job

    async def outcome(self, job: Job) -> Refusal | None:
        """Wait for the job's next attempt to end, and say why it failed if it did."""
        if self.jobs.get((job.index, job.share)) is not job:
            return queue_full()
        job.outcome = job.outcome or asyncio.get_running_loop().create_future()
        return await asyncio.shield(job.outcome)

    def retry(self, group: Group) -> None:
        """Something has changed in this group, so jobs that failed may now succeed."""
        for _, _, job in list(self._resting):
            if job.failures and job.due_at != _FAR and group.holds(job.index):
                job.failures = 1
                self._enqueue(job)
        self._dispatch()

    def demote(self, job: Job) -> None:
        """Make way for jobs that a save does need. This one goes on as an ordinary one, now or later."""
        if job in self._express:
            if not self._has_room(job.rank):
                raise Postponed
            self._workers[job] = self._express.pop(job)

    async def close(self) -> None:
        self._closed = True
        if self._timer:
            self._timer.cancel()
        await stop([*self._workers.values(), *self._express.values()])

    def _enqueue(self, job: Job) -> None:
        if not job.is_awaited(self._now()):
            job.due_at = _FAR
        job.queued = True
        self._queues[job.rank].append(job)

    def _rest(self, job: Job, for_s: float) -> None:
        due_at = self._now() + for_s
        if due_at < job.due_at:
            job.due_at = due_at
            heapq.heappush(self._resting, (due_at, next(self._numbers), job))
            if self._resting[0][2] is job:
                self._set_timer()

    def _set_timer(self) -> None:
        if len(self._resting) > 2 * len(self.jobs) + MAX_JOBS // 50:
            self._resting = sorted(entry for entry in self._resting if entry[0] == entry[2].due_at)
        if self._timer:
            self._timer.cancel()
        if self._resting and not self._closed:
            wait_s = self._resting[0][0] - self._now()
            self._timer = asyncio.get_running_loop().call_later(max(0.0, wait_s) + 0.001, self._wake)

    def _wake(self) -> None:
        now = self._now()
        while self._resting and self._resting[0][0] <= now:
            due_at, _, job = heapq.heappop(self._resting)
            if due_at != job.due_at:
                continue
            job.due_at = _FAR
            if job.is_awaited(self._now()) and len(self._express) < EXPRESS_WORKERS:
                self._start(job, self._express)
            elif job.is_awaited(self._now()):
                self._rest(job, _EXPRESS_GAP_S)
            elif not job.queued:
                self._enqueue(job)
        self._set_timer()
        self._dispatch()

    def _dispatch(self) -> None:
        for rank, queue in enumerate(self._queues):
            while queue and self._has_room(rank):
                if expects_others(rank) and len(queue) > FEW_FILES:  # In step with them, each would rebuild every file.
                    queue.rotate(self._random.randrange(len(queue)))
                job = queue.popleft()
                if job.queued and job.rank == rank:
                    self._start(job, self._workers)

    def _has_room(self, rank: int) -> bool:
        """Running jobs of a later rank do not count, since the pace holds them back."""
        busy = sum(job.rank <= rank for job in self._workers)
        return busy < WORKERS and len(self._workers) < 4 * WORKERS and not self._closed

    def _start(self, job: Job, lane: dict[Job, asyncio.Task[None]]) -> None:
        job.queued, job.merged = False, None
        job.running, job.again, job.verified, job.due_at = True, False, False, _FAR
        lane[job] = asyncio.create_task(self._run(job))

    async def _run(self, job: Job) -> None:
        failure: Refusal | None = None
        postponed = False
        try:
            await self._work(job)
        except Postponed:
            postponed = True
        except Refusal as refusal:
            failure = refusal.with_traceback(None)
        except StoreError:
            return
        except Exception:
            log.exception("a repair failed")
            failure = Refusal(Reason.FAILED)
        finally:
            job.running, job.passing = False, None
            self._workers.pop(job, None)
            self._express.pop(job, None)
        if postponed:
            job.express_at = self._now() + _EXPRESS_GAP_S
            self._enqueue(job)
        else:
            self._settle(job, failure)
        self._dispatch()

    def _settle(self, job: Job, failure: Refusal | None) -> None:
        if job.outcome and (failure or not job.verify):
            job.outcome.set_result(failure)
            job.outcome = None
        job.failures = job.failures + 1 if failure else 0
        job.lacks_room = bool(failure and failure.reason == Reason.DISK_FULL)
        if failure:
            job.failed_at = self._now()
        if job.failures == 1:
            job.failing_since = self._now()
        if job.patch and not 0 < job.failures <= _FAILURES_WITH_PARTS:
            job.patch.close()
            job.patch = None
        if not (failure or job.again or job.verify):
            del self.jobs[job.index, job.share]
            return
        rest_s = LATE_BASE_S * 2 ** min(job.failures + job.in_vain, 5)
        is_awaited = job.is_awaited(self._now())
        job.express_at = self._now() + (0 if job.lacks_room and not is_awaited else rest_s)
        if failure and not is_awaited:
            # Tries come thick while a member waits, so their number alone would overstate how long this has failed.
            lasted_s = self._now() - job.failing_since
            rest_s = min(RETRY_S[0] * 2 ** min(job.failures, 16), 2 * RETRY_S[0] + lasted_s / 4, RETRY_S[1])
        self._rest(job, rest_s)
