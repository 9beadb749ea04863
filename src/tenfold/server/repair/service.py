"""A server's repair: its parts, wired together."""

import asyncio
from contextlib import suppress

import msgspec

from tenfold.format.deed import Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.file.danger import LAST_SHARE
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire import repair_messages as asked
from tenfold.protocol.wire.messages import Done, Message
from tenfold.server.membership import Membership
from tenfold.server.repair import stock
from tenfold.server.repair.comparing import Comparer
from tenfold.server.repair.gaps import Gaps
from tenfold.server.repair.jobs import Jobs
from tenfold.server.repair.mender import MEND_S, Mender
from tenfold.server.repair.pace import Pace
from tenfold.server.repair.scrub import Scrubber
from tenfold.server.repair.shelter import Shelters
from tenfold.server.repair.supply import supply
from tenfold.server.repair.surplus import Surplus
from tenfold.server.serving.connection import Connection, Connections
from tenfold.server.serving.shares import Shares
from tenfold.server.serving.writes import Writes
from tenfold.store.store import DiskFullError, StoreError

TICK_S = 2.0
_MEMBERS_QUIET_S = 0.25
_AFTER_NOTICE_S = 0.5
"""A notice may overtake the last of the writes that it speaks of."""


class Stats(msgspec.Struct, frozen=True):
    """All but the first two count from the server's start."""

    files_by_shares: list[int]
    """An estimate, from the counts that go with digests."""
    waiting: int
    done: int
    fetched_bytes: int
    scrubbed_bytes: int
    damage_found: int
    """Chunks that had rotted."""


class Repair:
    def __init__(
        self,
        shares: Shares,
        writes: Writes,
        membership: Membership,
        connections: Connections,
        bandwidth_bytes_s: int | None,
    ) -> None:
        host = shares.peers.host
        self._shares = shares
        self._membership = membership
        self._connections = connections
        self._tasks: list[asyncio.Task[None]] = []
        self.inward = Pace(host, bandwidth_bytes_s, self._members_active)
        self.outward = Pace(host, bandwidth_bytes_s, self._members_active)
        self.jobs = Jobs(host, lambda job: self.mender.mend(job))
        self.mender = Mender(shares, writes, membership, self.inward, self.jobs)
        gaps = Gaps(shares, membership, self.jobs)
        self.comparer = Comparer(shares, membership, self.jobs, gaps)
        self.surplus = Surplus(shares, membership, self.jobs)
        self.shelters = Shelters(shares, membership, gaps)
        self.scrubber = Scrubber(shares)
        membership.copier = gaps.copy
        membership.is_rotten = self._is_rotten
        membership.on_change(self._on_change)
        connections.handlers |= dict.fromkeys(asked.RepairRequest.__args__, self._answer)

    def start(self) -> None:
        self._tasks = [asyncio.create_task(work) for work in (self._run(), self._meet_needs(), self.scrubber.run())]

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        parts = self.comparer, self.surplus, self.shelters, self.jobs
        await asyncio.gather(*self._tasks, *(part.close() for part in parts), return_exceptions=True)
        self.inward.close()
        self.outward.close()

    def stats(self) -> Stats:
        return Stats(
            self.comparer.files_by_shares(),
            len(self.jobs.jobs),
            self.mender.rebuilt,
            self.inward.moved_bytes,
            self.scrubber.scrubbed_bytes,
            self._shares.rotten_chunks,
        )

    async def _run(self) -> None:
        await asyncio.sleep(TICK_S * self._shares.peers.host.random.random())
        with suppress(StoreError):
            while True:
                with suppress(DiskFullError):
                    self.comparer.tick()
                    self.shelters.tick()
                    self.surplus.tick()
                await asyncio.sleep(TICK_S)

    def _members_active(self) -> bool:
        return asyncio.get_running_loop().time() - self._connections.member_request_at < _MEMBERS_QUIET_S

    def _on_change(self, group: Group) -> None:
        self.comparer.forget(group)
        self.surplus.reconsider(group)
        self.jobs.retry(group)

    async def _meet_needs(self) -> None:
        while True:
            need = await self._shares.needs.get()
            own = self._membership.seat(need.index).share
            if need.rotten_share is not None:
                if job := self.jobs.want(need.index, need.rotten_share, LAST_SHARE, after_s=0.01):
                    job.spare = need.rotten_share != own
            elif own is not None and need.awaited:
                self.jobs.hurry(need.index, own)
            elif own is not None:
                self.jobs.want(need.index, own, LAST_SHARE, after_s=_AFTER_NOTICE_S)

    def _is_rotten(self, index: bytes) -> bool:
        share = self._membership.seat(index).share
        job = None if share is None else self.jobs.jobs.get((index, share))
        return bool(job and job.rotten)

    async def _answer(self, peer: Connection, request: Message) -> Message:
        match request:
            case asked.Mend():
                return await self._mend(request)
            case asked.Hurry():
                await self._membership.hurry(request.index)
                return Done()
            case _ if peer.admission.role != Role.SERVER:
                pass
            case asked.Supply():
                return await supply(self._shares, self.outward, request)
            case asked.Compare():
                return self.comparer.answer(peer.admission.key, request)
            case asked.Inventory():
                return await stock.take_stock(self._shares.store, request)
            case asked.Shelter():
                return self.shelters.answer(peer.admission.key, request)
        raise Refusal(Reason.NOT_ADMITTED, "only a server may ask that")

    async def _mend(self, request: asked.Mend) -> Message:
        seat = self._membership.seat(request.index)
        spare = request.share != seat.share
        if spare and self._connections.key not in (*seat.holders, *seat.stand_ins):
            raise Refusal(Reason.WRONG_SHARE, "this server has no part in that file")
        job = self.jobs.hurry(request.index, request.share)
        job.spare = spare
        job.verify = job.verify or not job.running
        try:
            async with asyncio.timeout(MEND_S):
                failure = await self.jobs.outcome(job)
        except TimeoutError:
            return asked.Mending()
        if failure:
            raise Refusal(failure.reason, failure.detail)
        await self._shares.store.durable(request.index)
        return Done()
