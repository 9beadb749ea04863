"""A server's repair: its parts, wired together."""

import asyncio

from tenfold.format import tree
from tenfold.format.deed import Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.protocol.danger import ROUTINE
from tenfold.protocol.messages import Done, Message, Records
from tenfold.protocol.repair_messages import Hurry, Mend, Mending, Supply
from tenfold.server.connection import Connection, Connections
from tenfold.server.membership import Membership
from tenfold.server.repair.jobs import Jobs
from tenfold.server.repair.mender import MEND_S, Mender
from tenfold.server.repair.pace import Pace
from tenfold.server.repair.supply import supply
from tenfold.server.shares import Shares
from tenfold.server.writes import Writes

_MEMBERS_QUIET_S = 0.25
_AFTER_NOTICE_S = 0.5
"""A notice may overtake the last of the writes that it speaks of."""
_MAX_DAMAGED_SPANS = 4096


def _check_server(peer: Connection) -> None:
    if peer.admission.role != Role.SERVER:
        raise Refusal(Reason.NOT_ADMITTED, "only a server may ask that")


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
        self.inward = Pace(host, bandwidth_bytes_s, self._members_active)
        self.outward = Pace(host, bandwidth_bytes_s, self._members_active)
        self.mender = Mender(shares, writes, membership, self.inward)
        self.jobs = Jobs(host, self.mender.mend)
        self.mender.demote = self.jobs.demote
        shares.on_behind = self._on_behind
        shares.on_damage = self._on_damage
        connections.handlers |= {Supply: self._supply, Mend: self._mend, Hurry: self._hurry}

    def start(self) -> None:
        pass

    async def close(self) -> None:
        await self.jobs.close()
        self.inward.close()
        self.outward.close()

    def _members_active(self) -> bool:
        return asyncio.get_running_loop().time() - self._connections.member_request_at < _MEMBERS_QUIET_S

    def _on_behind(self, index: bytes, waiting: bool) -> None:
        share = self._membership.seat(index).share
        if share is not None and waiting:
            self.jobs.hurry(index, share)
        elif share is not None:
            self.jobs.want(index, share, ROUTINE - 1, after_s=_AFTER_NOTICE_S)

    def _on_damage(self, header: Header, share: int, span: Span) -> None:
        known = self.jobs.jobs.get((header.index, share))
        # Readers that keep meeting rot which cannot be mended must not make the server keep trying.
        job = known if known and known.damaged else self.jobs.want(header.index, share, ROUTINE - 1, after_s=0.01)
        job.spare = job.spare or share != self._membership.seat(header.index).share
        spans = tree.merge([*job.damaged, span])
        job.damaged = tuple(spans) if len(spans) <= _MAX_DAMAGED_SPANS else ((0, header.chunks),)

    async def _supply(self, peer: Connection, request: Supply) -> Records:
        _check_server(peer)
        return await supply(self._shares, self.outward, request)

    async def _hurry(self, peer: Connection, request: Hurry) -> Done:
        await self._membership.hurry(request.index)
        return Done()

    async def _mend(self, peer: Connection, request: Mend) -> Message:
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
            return Mending()
        if failure:
            raise Refusal(failure.reason, failure.detail)
        await self._shares.store.durable(request.index)
        return Done()
