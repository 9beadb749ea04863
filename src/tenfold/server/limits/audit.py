"""What a member stores on the whole grid, estimated from what other servers report.

A small grid is asked in full. On a large one each server asks its own secret sample and allows for chance. If that
leaves open whether the member is over quota, it asks all, as often as a budget allows. Silent servers count as empty
and the highest answers are cut down, so neither absence nor three liars can lock a member out.
Saves do not wait for an audit unless the last one found the member over quota. A *strict* check, as of the ceiling,
also has them wait once this server has taken its fair part of the room that was last found.
"""

import asyncio
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from tenfold.base.tasks import Tasks
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.peers.inquiry import unsaved_charges
from tenfold.peers.peers import Peers
from tenfold.peers.timing import MOMENT_S
from tenfold.protocol.file.accounting import grid_total, over_quota_detail
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire.status_messages import GetUsage, Usage

SAMPLE = 32
ALLOWANCE_FOR_CHANCE = 2
NEAR = 3 / 4
"""Of the quota. A sample that suggests so much, with nothing cut down or allowed for, calls for a full count."""
ASKED_PER_S = 4
ASKED_AT_ONCE = 8192
"""The budget for full counts, in servers. Its second half is kept for members who are being refused."""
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
    is_counted_full: bool = False
    """A full count has found no room, so a sample's allowance for chance does not make any."""


class Sample(NamedTuple):
    serial: int
    keys: list[bytes]
    scale: float
    """What the sample's total is multiplied by to judge the whole grid."""
    fair_part: float
    """The part of all files that this server has a share of."""


def _checking() -> Refusal:
    return Refusal(Reason.BUSY, "this server is checking the owner's quota again")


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
        self._paid_until = -math.inf
        """When the full counts so far would have ended at the allowed rate."""

    @property
    def fair_part(self) -> float:
        return self._current_sample().fair_part

    def check(self, member: bytes, growth: int, limit: int, new: bytes = b"", *, is_strict: bool = False) -> None:
        """`growth` and `limit` are in bytes of one share. `new` is the file's index, if this server lacks the file."""
        own, fair_part = self._usage(member), self.fair_part
        if own + growth <= limit * fair_part:
            return
        finding = self._findings.get(member)
        if not finding:
            self._start(member, growth, limit)
            if is_strict:
                raise _checking()
            return
        room = limit - finding.used_bytes
        asked, growth = growth, growth + own - finding.own_bytes
        # If the member has grown as fast everywhere as here, the finding may be out of date sooner.
        trusted_s = TRUST_FAR_S if growth <= min(room, room * fair_part) else TRUST_NEAR_S
        if stale := self._peers.host.now() - finding.at > trusted_s:
            self._start(member, asked, limit, new if growth > room else b"")
        if growth > room:
            if stale:
                raise _checking()
            raise Refusal(Reason.OVER_QUOTA, over_quota_detail(finding.used_bytes + growth - asked, limit, asked))
        if is_strict and growth > room * fair_part and (stale or growth > asked):
            self._start(member, asked, limit)
            raise _checking()

    async def close(self) -> None:
        await self._running.close()

    def _start(self, member: bytes, growth: int, limit: int, new: bytes = b"") -> None:
        if len(self._running) < MAX_AUDITS:
            self._running.start(member, self._audit(member, growth, limit, new))

    async def estimate(self, member: bytes) -> float:
        """From the sample alone, and so too low on a large grid.

        Earlier versions give way by this, and a thief of the keeper's key can make any disk look huge. So the servers
        outside the sample count for no more each than those in it.
        """
        sample, others = self._current_sample(), len(self._roster().placement.servers) - 1
        sample = sample._replace(scale=min(sample.scale, others / len(sample.keys)))
        return self._usage(member) / TOTAL_SHARES + (await self._sampled(member, sample, {}))[0]

    async def _sampled(self, member: bytes, sample: Sample, less: dict[bytes, int]) -> tuple[float, float]:
        """What the others surely have, and what they have if the sample is taken at its word."""
        reports, scale = await self._reports(member, sample.keys, less), max(1.0, sample.scale / ALLOWANCE_FOR_CHANCE)
        return grid_total(reports, scale), sample.scale * sum(reports) / TOTAL_SHARES

    async def _reports(self, member: bytes, keys: list[bytes], less: dict[bytes, int]) -> list[int]:
        replies = await asyncio.gather(*(self._peers.ask(key, GetUsage([member]), self._wait_s(key)) for key in keys))
        reports = (sum(self._reported(reply)[:1]) if isinstance(reply, Usage) else 0 for reply in replies)
        return [max(0, report - less.get(key, 0)) for key, report in zip(keys, reports, strict=True)]

    def _wait_s(self, key: bytes) -> float:
        """Saves may be waiting, and the other answers age, so a silence that has been waited for counts."""
        link = self._peers.link(key)
        return max(MOMENT_S, 0.0 if link.down else ASK_S - link.silent_s())

    def _can_afford(self, servers: int, *, is_refused: bool) -> bool:
        now = self._peers.host.now()
        until = max(self._paid_until, now) + servers / ASKED_PER_S
        if fits := (until - now) * ASKED_PER_S <= ASKED_AT_ONCE / (1 if is_refused else 2):
            self._paid_until = until
        return fits

    async def _audit(self, member: bytes, growth: int, limit: int, new: bytes) -> None:
        """If a `new` file waits for this, what other holders have taken of it is part of the growth already."""
        less = await unsaved_charges(self._peers, new) if new else {}
        own, (used, likely) = self._usage(member), await self._sampled(member, self._current_sample(), less)
        others = [server.key for server in self._roster().placement.servers if server.key != self._peers.key]
        here, last, is_full = own / TOTAL_SHARES + growth, self._findings.get(member), False
        if len(others) > SAMPLE and here + used <= limit and here + likely >= NEAR * limit:
            if self._can_afford(len(others), is_refused=bool(last and last.is_counted_full)):
                used = grid_total(await self._reports(member, others, less), 1)
                is_full = here + used > limit
            elif last and last.is_counted_full:
                return
        self._findings.pop(member, None)
        self._findings[member] = Finding(self._peers.host.now(), own / TOTAL_SHARES + used, own, is_full)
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
            fair_part = TOTAL_SHARES * max(1, own) / max(1, own + total) if len(others) >= TOTAL_SHARES else 1
            self._sample = Sample(roster.serial, keys, scale, fair_part)
        return self._sample
