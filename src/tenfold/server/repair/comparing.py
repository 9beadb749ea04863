"""Noticing that a fellow holder has something that this server lacks, without visiting files.

A holder whose digest of a group has changed tells the next few holders, and each end looks after its own share.
Writes in flight make digests differ all the time, but never by the same amount twice, since digests are sums.
So a difference is looked into only once it has repeated, and then only once an hour.
"""

from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise

from tenfold.base.tasks import Tasks
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.file import danger
from tenfold.protocol.file.state import DIGEST_BYTES
from tenfold.protocol.membership import succession
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.group_messages import SHORT_DIGEST_BYTES, SumRanges, Sums
from tenfold.protocol.wire.repair_messages import MAX_BUCKET_RANGES, MAX_TALLIES, Compare, Tally
from tenfold.server.membership import Membership, Seat
from tenfold.server.membership.listing import range_digests
from tenfold.server.repair import stock
from tenfold.server.repair.gaps import Gaps
from tenfold.server.repair.jobs import REVIEW_S, Jobs
from tenfold.server.repair.stock import Buckets
from tenfold.server.serving.shares import Shares
from tenfold.store.store import StoreError
from tenfold.store.tables import WIDE_BUCKETS, Totals

PARTNERS = 3
IDLE_S = 300.0
"""How often partners compare a group in which nothing changes."""
_LISTED_FILES = 64
"""A range with more files than this is narrowed down before it is listed."""
_RESTLESS_LOOKS = (8, 256)
"""A difference that never holds still is listed anyway: at this look, at each double of it, and then this often."""


@dataclass(slots=True)
class _Partner:
    """What this server knows of one other holder's state of one group."""

    modulus: int
    """Shortens the digests of ranges. Only this partner is told it, so nobody else can craft files to suit it."""
    agreed: int | None = None
    """This server's digest when there was last nothing to learn."""
    compared_at: float = 0.0
    difference: int = 0
    lacking: int = 0
    """How many fewer files it had up to date than either server knew of."""
    far_behind_at: float | None = None
    look: bool | None = None
    """Set while a difference waits to be looked into: whether it was the same twice."""
    listed: bool = False
    asked_for: bool = False
    """It sent a digest that differs."""
    explained: dict[Buckets, int] = field(default_factory=dict)
    explained_at: float = 0.0
    """When the oldest of those was listed, or earlier."""
    suspected: dict[Buckets, tuple[int, int]] = field(default_factory=dict)
    """Each range's last difference, and how many looks in a row have found one."""

    def accounts_for(self, difference: int) -> bool:
        return not difference or not (difference - sum(self.explained.values())) % self.modulus


class Comparer:
    def __init__(self, shares: Shares, membership: Membership, jobs: Jobs, gaps: Gaps) -> None:
        self._peers = shares.peers
        self._store = shares.store
        self._key = shares.peers.key
        self._membership = membership
        self._jobs = jobs
        self._gaps = gaps
        self._partners: dict[Group, dict[bytes, _Partner]] = {}
        self._tasks: Tasks[bytes | Group] = Tasks()

    def forget(self, group: Group) -> None:
        self._partners.pop(group, None)

    def tick(self) -> None:
        now = self._peers.host.now()
        seats = [seat for seat in self._membership.seats() if seat.slot != NO_SLOT]
        self._partners = {seat.group: self._partners.get(seat.group, {}) for seat in seats}
        due: dict[bytes, list[Tally]] = {}
        for seat in seats:
            if seat.group in self._tasks:
                continue
            tally = self._tally(seat.group)
            for key, partner in self._chosen(seat).items():
                if not partner.explained:
                    partner.explained_at = now
                elif now - partner.explained_at > REVIEW_S:
                    partner.explained, partner.agreed = {}, None
                if partner.agreed != tally.digest or now - partner.compared_at > IDLE_S:
                    due.setdefault(key, []).append(_wire(seat.group, tally))
        for key, tallies in due.items():
            self._tasks.start(key, self._compare(key, tallies[:MAX_TALLIES]))

    def answer(self, key: bytes, request: Compare) -> Compare:
        tallies = []
        for theirs in request.tallies:
            if theirs.group in self._partners and key in self._membership.seat_of(theirs.group).holders:
                partner = self._partner(theirs.group, key)
                if not partner.accounts_for(self._note(partner, theirs)):
                    partner.agreed, partner.asked_for = None, True
                tallies.append(_wire(theirs.group, self._tally(theirs.group)))
        return Compare(tallies)

    def files_by_shares(self) -> list[int]:
        """Of the groups in which this server is the first holder present, so that a grid's totals are plain sums."""
        counts = [0] * (TOTAL_SHARES + 1)
        for seat in self._membership.seats():
            if self._keeps_count(seat):
                own, known = self._tally(seat.group), self._partners.get(seat.group, {})
                present = self._gaps.present(seat.holders).values()
                lacking = [own.files - own.current, *(known[key].lacking if key in known else 0 for key in present)]
                lacking += [own.files] * (TOTAL_SHARES - len(lacking))
                counts = [sum(pair) for pair in zip(counts, danger.estimate(own.files, lacking), strict=True)]
        return counts

    async def close(self) -> None:
        await self._tasks.close()

    def _partner(self, group: Group, key: bytes) -> _Partner:
        known, bits = self._partners[group], 8 * SHORT_DIGEST_BYTES
        if key not in known:
            known[key] = _Partner(self._peers.host.random.randrange(1 << bits - 1, 1 << bits))
        return known[key]

    def _tally(self, group: Group) -> Totals:
        return self._store.totals(group.lo, group.hi)

    def _keeps_count(self, seat: Seat) -> bool:
        in_turn = succession.in_turn(seat.view, seat.group.prefix)
        return next((key for key in in_turn if not self._membership.is_absent(key)), None) == self._key

    def _chosen(self, seat: Seat) -> dict[bytes, _Partner]:
        known, chosen = self._partners[seat.group], {}
        wanted = TOTAL_SHARES if self._keeps_count(seat) else PARTNERS
        for key in seat.holders[seat.slot + 1 :] + seat.holders[: seat.slot]:
            partner = known.get(key)
            if key == self._key or self._membership.is_absent(key):
                continue
            if wanted > 0 or (partner and partner.asked_for):
                partner = chosen[key] = self._partner(seat.group, key)
                wanted -= partner.far_behind_at is None and not self._peers.link(key).down
        return chosen

    def _note(self, partner: _Partner, theirs: Tally) -> int:
        """Take in a tally, and return by how much its digest differs."""
        own = self._tally(theirs.group)
        partner.lacking = max(0, max(own.files, theirs.files) - theirs.current)
        if theirs.current + danger.FEW_FILES >= own.current:
            partner.far_behind_at = None
        elif partner.far_behind_at is None:
            partner.far_behind_at = self._peers.host.now()
        return int.from_bytes(theirs.digest) - own.digest

    async def _compare(self, key: bytes, tallies: list[Tally]) -> None:
        reply = await self._peers.ask(key, Compare(tallies), stock.TIMEOUT_S)
        now = self._peers.host.now()
        sent = {tally.group: int.from_bytes(tally.digest) for tally in tallies}
        for theirs in reply.tallies if isinstance(reply, Compare) else ():
            group = theirs.group
            partner = self._partners.get(group, {}).get(key)
            if not partner or group not in sent:
                continue
            before, difference = partner.difference, self._note(partner, theirs)
            partner.difference, partner.compared_at = difference, now
            if partner.accounts_for(difference):
                partner.agreed, partner.asked_for, partner.difference = sent[group], False, 0
                partner.suspected = {}
                partner.explained = partner.explained if difference else {}
                continue
            partner.agreed = None
            # A holder that is rebuilding has little to teach, and listing it would mean listing everything.
            rebuilding = partner.far_behind_at is not None and now - partner.far_behind_at < IDLE_S
            partner.look = None if rebuilding or not before else difference == before
            if partner.look is not None:
                self._tasks.start(group, self._look_into_all(group))

    async def _look_into_all(self, group: Group) -> None:
        """One at a time, since what the first partner shows is usually all there is.

        While the queue is long, only a partner that has more files than those already listed is worth a look.
        """
        while waiting := [entry for entry in self._partners.get(group, {}).items() if entry[1].look is not None]:
            key, partner = min(waiting, key=lambda entry: entry[1].lacking)
            steady, partner.look = bool(partner.look), None
            partners = self._partners[group].values()
            if self._jobs.queued_in(group) <= danger.FEW_FILES:
                for other in partners:
                    other.listed = False
            if not any(other.listed and other.lacking <= partner.lacking for other in partners):
                await self._look_into(group, key, partner, steady=steady)

    async def _look_into(self, group: Group, key: bytes, partner: _Partner, *, steady: bool) -> None:
        with suppress(Refusal, StoreError):
            found = await self._differences(key, partner, group.lo, group.hi)
            partner.explained = {span: amount for span, amount in partner.explained.items() if span in found}
            suspected, partner.suspected = partner.suspected, {}
            ripe = {}
            for span, amount in found.items():
                if partner.explained.get(span) != amount:
                    before, looks = suspected.get(span, (0, 0))
                    partner.suspected[span] = amount, looks + 1
                    if steady or amount == before or _is_overdue(looks + 1):
                        ripe[span] = amount
            # In a rebuild this server's own progress unsettles some ranges, and a long queue would put them off.
            if len(ripe) > max(len(found) // 2, danger.FEW_FILES // 4):
                ripe = found
            if ripe:
                await self._list(group, key, partner, list(ripe))
                partner.explained |= ripe
                partner.far_behind_at, partner.listed = None, True

    async def _list(self, group: Group, key: bytes, partner: _Partner, spans: list[Buckets]) -> None:
        narrowed: list[Buckets] = []
        for lo, hi in spans:
            own = self._store.totals(lo, hi)
            worth_it = hi - lo > 1 and own.current > _LISTED_FILES
            for span in await self._differences(key, partner, lo, hi) if worth_it else [(lo, hi)]:
                touches = narrowed and narrowed[-1][1] == span[0]
                narrowed.append((narrowed.pop()[0], span[1]) if touches else span)
        seat = self._membership.seat_of(group)
        for at in range(0, len(narrowed), MAX_BUCKET_RANGES):
            if seat.slot != NO_SLOT:
                await self._gaps.fill(seat, seat.slot, key, narrowed[at : at + MAX_BUCKET_RANGES])

    async def _differences(self, key: bytes, partner: _Partner, lo: int, hi: int) -> dict[Buckets, int]:
        edges = list(range(lo, hi + 1, WIDE_BUCKETS if hi - lo > WIDE_BUCKETS else 1))
        reply = await self._peers.ask(
            key, SumRanges(edges, partner.modulus.to_bytes(SHORT_DIGEST_BYTES)), stock.TIMEOUT_S
        )
        if not isinstance(reply, Sums) or len(reply.sums) != len(edges) - 1:
            raise Refusal(Reason.NOT_HELD)
        sums = zip(pairwise(edges), reply.sums, range_digests(self._store, edges), strict=True)
        amounts = ((span, (int.from_bytes(theirs) - own) % partner.modulus) for span, theirs, own in sums)
        return {span: amount for span, amount in amounts if amount}


def _wire(group: Group, totals: Totals) -> Tally:
    return Tally(group, totals.digest.to_bytes(DIGEST_BYTES), totals.files, totals.current)


def _is_overdue(looks: int) -> bool:
    first, gap = _RESTLESS_LOOKS
    return looks >= first and (looks.bit_count() == 1 or not looks % gap)
