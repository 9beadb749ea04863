"""Bringing one share of one file up to the newest version that can be recovered."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from tenfold.format.chunks import NEEDED_SHARES, SEGMENT_CHUNKS
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import NO_VERSION, Header, Version
from tenfold.peers.gathering import FetchError
from tenfold.peers.inquiry import Inquiry
from tenfold.protocol.file import accept, danger, recovery
from tenfold.protocol.file.reading import WRITE_QUORUM, is_spread
from tenfold.protocol.file.state import FileState
from tenfold.protocol.wire.repair_messages import Mend, Mending
from tenfold.server.membership import Membership
from tenfold.server.repair.jobs import REVIEW_S, Job
from tenfold.server.repair.miscoded import fetch_or_condemn, is_miscoded
from tenfold.server.repair.pace import Pace
from tenfold.server.repair.pull import Pull
from tenfold.server.repair.refill import Refiller
from tenfold.server.serving.shares import Shares
from tenfold.server.serving.writes import Writes
from tenfold.store.store import DamagedError, DiskFullError

MEND_S = 5.0
"""How long a server works on a Mend before it answers that it is still at it."""
_PRESSING_S = 120.0
"""A member whose save needed this server will try again, long after that write has stopped waiting."""
_UPLOAD_QUIET_S = 3.0
_IN_FLIGHT_TRIES = 2
"""A version that few servers have may be on its way to the rest, so it gets this many more looks."""


class Mender:
    def __init__(self, shares: Shares, writes: Writes, membership: Membership, pace: Pace) -> None:
        self.demote: Callable[[Job], None] = lambda job: None
        self.rebuilt = 0
        self.refiller = Refiller(shares, pace)
        self._shares = shares
        self._store = shares.store
        self._peers = shares.peers
        self._now = shares.peers.host.now
        self._key = shares.peers.key
        self._writes = writes
        self._membership = membership
        self._pace = pace

    async def mend(self, job: Job) -> None:
        """Raises a refusal that says why, if there is more to do."""
        own = self._membership.seat(job.index).share == job.share
        job.spare = job.spare and not own
        if not (own or job.spare):
            job.damaged, job.verify, job.again = (), False, False
            return
        try:
            if job.verify:
                await self.refiller.verify(job)
            await (self._refill_or_move_on(job) if job.damaged else self._catch_up(job))
        except FetchError as error:
            raise Refusal(Reason.NOT_HELD, str(error)) from None
        except DiskFullError as error:
            raise Refusal(Reason.DISK_FULL, str(error)) from None
        except (DamagedError, KeyError):
            raise Refusal(Reason.DAMAGED, "this server's own copy was lost meanwhile") from None

    async def _catch_up(self, job: Job) -> None:
        """Get this share of each version that may be the newest recoverable one, from the top down.

        Three servers may list a version whose shares have rotted, or that they will not give. That must not cost
        the versions below it a share, even if this server has it.
        """
        inquiry = await self._inquiry(job)
        await self._learn_floor(job, inquiry)
        heard, failures = inquiry.heard, []
        for header in recovery.candidates(heard):
            if not await self._is_target(inquiry, header):
                continue
            sound = recovery.is_sound(heard, header)
            try:
                fetched = await self._secure(job, inquiry, header)
            except (FetchError, Refusal) as failure:
                if not (job.failures or job.spare) or (sound and isinstance(failure, Refusal)):
                    raise
                failures.append(failure)
                continue
            if fetched and not failures:
                return
            if sound:
                break
        if failures:
            raise failures.pop(0)
        self._check_current(job, inquiry, await self._store.load(job.index))

    async def _secure(self, job: Job, inquiry: Inquiry, header: Header) -> bool:
        """See to it that the job's share of a version exists, here if possible. Returns whether that took a fetch."""
        state = await self._store.load(job.index)
        if state.find(header.id, job.share) or header.version < state.floor():
            return False
        refused_here = header.version < state.high
        if (job.spare or refused_here) and job.share in {share for _, share in inquiry.sources(header)}:
            return False
        if refused_here:
            if not job.spare:
                await self._place_spare(job, inquiry, header)
            return False
        if not job.is_awaited(self._now()) and self._writes.uploads.quiet_s(header, job.share) < _UPLOAD_QUIET_S:
            job.failures = 0
            raise Refusal(Reason.BUSY, "the writer is still sending this version")
        self._shares.check_header(state, header)
        await self._pull(job, inquiry, header, state.held(job.share))
        return True

    async def _inquiry(self, job: Job) -> Inquiry:
        """Ask the holders, and others too if those cannot supply the newest version that they know of."""
        inquiry, seat = Inquiry(self._peers, job.index), self._membership.seat(job.index)
        base = (await self._store.load(job.index)).held(job.share)

        def newest_is_recoverable() -> bool:
            heard = inquiry.heard
            return all(recovery.is_recoverable(heard, header) for header in recovery.candidates(heard)[:1])

        def enough() -> bool:
            # What the quick ones had did not help last time, and the slowest may have the third share.
            if len(inquiry.answers) < NEEDED_SHARES or (job.failures and not job.is_awaited(self._now())):
                return False
            header = inquiry.newest_recoverable()
            news = header and (not base or header.version > base.version)
            return bool(news) or len(inquiry.answers) >= WRITE_QUORUM

        await inquiry.take(self._others(seat.holders), enough)
        if job.spare or job.failures or not (job.is_awaited(self._now()) or newest_is_recoverable()):
            await inquiry.take(self._others([*seat.former, *seat.stand_ins]), lambda: enough() and not job.spare)
        if job.spare or not (enough() and newest_is_recoverable()):
            await inquiry.take([self._key], lambda: self._key in inquiry.replies)
        return inquiry

    def _others(self, keys: Sequence[bytes]) -> list[bytes]:
        return [key for key in keys if key != self._key and not self._membership.is_absent(key)]

    async def _is_target(self, inquiry: Inquiry, header: Header) -> bool:
        usable = recovery.is_recoverable(inquiry.heard, header) and not is_miscoded(self._store, header)
        return usable and await self._is_due(inquiry, header)

    async def _is_due(self, inquiry: Inquiry, header: Header) -> bool:
        """A version that was never saved must be on three different servers, and within its owner's quota.

        Otherwise one liar could spread an edit that all others refused, or any amount of an accomplice's data.
        """
        state = await self._store.load(header.index)
        if header in state.headers():
            return True
        if is_spread(inquiry.sources(header)):
            with suppress(Refusal):
                self._writes.admit(state, header, header.chunks, 0)
                return True
        return not await inquiry.disproves(header, self._membership.seat(header.index).witness)

    async def _learn_floor(self, job: Job, inquiry: Inquiry) -> FileState:
        state = await self._store.load(job.index)
        proof = inquiry.floor_statement()
        if not (proof and (state.copies or state.doubts)):
            return state
        learnt = accept.with_notice(state, proof)
        self._shares.update(job.index, state, learnt)
        return learnt

    def _check_current(self, job: Job, inquiry: Inquiry, state: FileState) -> None:
        """Nothing more can be had now. Raise if there is reason to look again.

        A difference between digests is listed only once an hour. So a job may end sooner only when every holder has
        been heard, and no version was turned down for want of room: then nothing can change without a digest.
        """
        base = state.held(job.share)
        version = base.version if base else NO_VERSION
        newer = [header for header in (*recovery.candidates(inquiry.heard), *state.doubts) if header.version > version]
        if newer and all(is_miscoded(self._store, header) for header in newer):
            return
        floor: Version = max(state.floor(), recovery.floor_of(inquiry.heard))
        missed = version < floor or any(header in state.doubts for header in newer)
        unsure = newer or len(inquiry.answers) < NEEDED_SHARES
        if (missed and not job.spare) or (unsure and job.failures < _IN_FLIGHT_TRIES):
            raise Refusal(Reason.NOT_HELD, "fewer than three shares of the newest version are within reach")
        if not (job.failures and self._now() - job.failing_since > REVIEW_S):
            holders = self._others(self._membership.seat(job.index).holders)
            if (newer or job.listed) and any(key not in inquiry.answers for key in holders):
                raise Refusal(Reason.NOT_HELD, "not all holders have said what they have")
            for header in newer:
                if is_spread(inquiry.sources(header)) and not is_miscoded(self._store, header):
                    self._writes.admit(state, header, header.chunks, 0)
        if newer and job.is_awaited(self._now()):
            job.again = True
            job.in_vain += 1

    async def _pull(self, job: Job, inquiry: Inquiry, header: Header, base: Header | None) -> None:
        live = {
            answer.server: None
            for answer in inquiry.heard
            if answer.server != self._key and any(held.version >= header.saved for held, _ in answer.copies)
        }
        pull = job.pull = job.pull or Pull(self._shares, self._pace, job.share)
        pull.rank = partial(self._rank, job, pull, [key for key in live if key in inquiry.counted])
        if not job.listed:
            job.rank = min(job.rank, danger.rank(job.index, job.share, len(live), ()))
        fetcher = inquiry.fetcher(header)
        await pull.aim(fetcher, base)
        if pull.rank() != danger.WAITED_FOR:
            self.demote(job)
        await fetch_or_condemn(self._store, pull, fetcher)
        if job.spare:
            self._shares.on_other_share(job.index, job.share)
        before = (await self._store.load(job.index)).fingerprint()
        await pull.commit()
        # Whoever had news during the pull will see the digest change, and ask again if this was not enough.
        # It does not change for a version below the floor, or for a second share of one.
        job.again = (await self._store.load(job.index)).fingerprint() == before
        job.in_vain = 0
        self.rebuilt += 1
        state = await self._learn_floor(job, inquiry)
        job.again |= header.version < state.floor()

    def _rank(self, job: Job, pull: Pull, witnesses: list[bytes]) -> int:
        if self._now() - job.waited_at > _PRESSING_S:
            return job.rank
        able = [key for key in witnesses if not (self._membership.is_absent(key) or self._peers.link(key).down)]
        needed = len(able) < WRITE_QUORUM or sum(count for _, count in pull.wanted[:64]) <= SEGMENT_CHUNKS
        return danger.WAITED_FOR if needed else job.rank

    async def _place_spare(self, job: Job, inquiry: Inquiry, header: Header) -> None:
        """This server has held a newer version, so it must refuse this one. Another can keep the share for it."""
        if job.failures < _IN_FLIGHT_TRIES:
            raise Refusal(Reason.STALE, "this server has held a newer version")
        seat = self._membership.seat(job.index)
        loads = [key for key, _ in inquiry.sources(header)]
        order = [*seat.stand_ins, *seat.holders[job.share + 1 :], *seat.holders[: job.share]]
        able = [key for key in self._others(order) if recovery.can_keep(inquiry.answers.get(key), header)]
        for key in sorted(able, key=loads.count):
            reply = await self._peers.ask(key, Mend(job.index, job.share), 2 * MEND_S)
            # Its reply may be about another version.
            outcome = Inquiry(self._peers, job.index)
            await outcome.take([key])
            if (key, job.share) in outcome.sources(header):
                return
            if isinstance(reply, Mending):
                break
        raise Refusal(Reason.STALE, "this server has held a newer version, and no other has a spare copy yet")

    async def _refill_or_move_on(self, job: Job) -> None:
        """The other servers may have dropped the damaged version. Its successor is refilled once it is here."""
        try:
            await self.refiller.refill(job)
        except FetchError:
            await self._catch_up(job)
            raise
