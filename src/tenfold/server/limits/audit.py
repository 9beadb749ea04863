"""What a member stores on the whole grid, estimated from what other servers report.

A small grid is asked in full. On a large one each server asks its own secret sample and allows for chance. Silent
servers count as empty and the highest answers are cut down, so neither absence nor three liars can lock a member out.
Saves do not wait for an audit unless the last one found the member over quota.
"""

import asyncio
from collections.abc import Callable, Sequence
from typing import NamedTuple

from tenfold.base.tasks import Tasks
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.peers.peers import Peers
from tenfold.protocol.file.accounting import grid_total, over_quota_detail
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire.status_messages import GetUsage, Usage

SAMPLE = 32
ALLOWANCE_FOR_CHANCE = 2
ASK_S = 2.0
TRUST_FAR_S = 30.0
TRUST_NEAR_S = 1.0
MAX_AUDITS = 64
MAX_FINDINGS = 4096


class Finding(NamedTuple):
    at: float
    used_bytes: float
    """Of one share of each of the member's files."""
    own_bytes: int


class Sample(NamedTuple):
    serial: int
    keys: list[bytes]
    scale: float
    """What the sample's total is multiplied by to judge the whole grid."""
    fair_part: float
    """The part of all files that this server has a share of."""


class Audits:
    def __init__(
        self,
        peers: Peers,
        usage: Callable[[bytes], int],
        roster: Callable[[], Roster],
        reported: Callable[[Usage], Sequence[int]] = lambda usage: usage.used_bytes,
    ) -> None:
        self._reported = reported
        self._peers = peers
        self._usage = usage
        self._roster = roster
        self._sample = Sample(-1, [], 1, 1)
        self._findings: dict[bytes, Finding] = {}
        self._running: Tasks[bytes] = Tasks()

    @property
    def fair_part(self) -> float:
        return self._current_sample().fair_part

    def check(self, member: bytes, growth: int, limit: int) -> None:
        """`growth` and `limit` are in bytes of one share."""
        own, fair_part = self._usage(member), self.fair_part
        if own + growth <= limit * fair_part:
            return
        finding = self._findings.get(member)
        if not finding:
            self._start(member)
            return
        room = limit - finding.used_bytes
        asked, growth = growth, growth + own - finding.own_bytes
        # If the member has grown as fast everywhere as here, the finding may be out of date sooner.
        trusted_s = TRUST_FAR_S if growth <= min(room, room * fair_part) else TRUST_NEAR_S
        if stale := self._peers.host.now() - finding.at > trusted_s:
            self._start(member)
        if growth > room:
            if stale:
                raise Refusal(Reason.BUSY, "this server is checking the owner's quota again")
            raise Refusal(Reason.OVER_QUOTA, over_quota_detail(finding.used_bytes + growth - asked, limit, asked))

    async def close(self) -> None:
        await self._running.close()

    def _start(self, member: bytes) -> None:
        if len(self._running) < MAX_AUDITS:
            self._running.start(member, self._audit(member))

    async def estimate(self, member: bytes) -> float:
        sample, own = self._current_sample(), self._usage(member)
        replies = await asyncio.gather(*(self._peers.ask(key, GetUsage([member]), ASK_S) for key in sample.keys))
        reports = [sum(self._reported(reply)[:1]) if isinstance(reply, Usage) else 0 for reply in replies]
        return own / TOTAL_SHARES + grid_total(reports, sample.scale)

    async def _audit(self, member: bytes) -> None:
        own, used = self._usage(member), await self.estimate(member)
        self._findings.pop(member, None)
        self._findings[member] = Finding(self._peers.host.now(), used, own)
        if len(self._findings) > MAX_FINDINGS:
            del self._findings[next(iter(self._findings))]

    def _current_sample(self) -> Sample:
        roster = self._roster()
        if self._sample.serial != roster.serial:
            others = {server.key: server.capacity_bytes for server in roster.placement.servers}
            own = others.pop(self._peers.key, 0)
            total = sum(others.values())
            keys, scale = list(others), 1.0
            if len(keys) > SAMPLE:
                keys = self._peers.host.random.sample(keys, SAMPLE)
                scale = total / max(1, sum(others[key] for key in keys))
                scale = max(1.0, scale / ALLOWANCE_FOR_CHANCE)
            fair_part = TOTAL_SHARES * max(1, own) / max(1, own + total) if len(others) >= TOTAL_SHARES else 1
            self._sample = Sample(roster.serial, keys, scale, fair_part)
        return self._sample
