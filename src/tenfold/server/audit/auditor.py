"""Every few minutes, one fellow holder must prove a few chunks of one file. Both are chosen by chance.

Each server is audited about as often as it audits, 3,360 times a week. If it has lost 1% of its files, that makes some
30 failures, spread over its fellows. A holder that fails is told to read the whole share and mend it.

A holder that does not prove the chunks, and does not fail either, owes them. It is asked again every hour, and reminded
to fetch that share ahead of its other repairs. A day's reminders in vain count as a failure. An hour counts only if the
holder was present and most others proved the same chunks, so that it had shares to rebuild from and this server was
not cut off. Debts are kept only in memory, and end when the file or the slot changes. Nobody can rebuild a share
that its writer coded wrongly, so a debt also ends if the holder can point to such a chunk.

A holder that has proved the current version must also prove an earlier one, if both servers list it. That is never a
debt: a holder may have had to give it up for room.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from tenfold.format.chunks import CHUNK_BYTES, HASH_BYTES, NEEDED_SHARES
from tenfold.format.history import NO_NAME
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.net.cap import LEAST_BYTES_S
from tenfold.peers.fetch import Fetcher
from tenfold.peers.gathering import FetchError
from tenfold.peers.peers import Peers
from tenfold.protocol.file.danger import SAVABLE
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.file.summary import is_current
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.compare_messages import Range
from tenfold.protocol.wire.history_messages import GetKept, GetKeptHeaders, MendKept
from tenfold.protocol.wire.messages import Refused
from tenfold.protocol.wire.repair_messages import Mend, Supply
from tenfold.protocol.wire.status_messages import Conduct
from tenfold.server.audit.challenge import TIMEOUT_S, Outcome, challenge, challenge_kept, shows_newer
from tenfold.server.history.serving import KeptReads
from tenfold.server.membership import Membership
from tenfold.server.repair.supply import BadVersionError, Intake
from tenfold.store.store import Store, StoreError, Urgency

log = logging.getLogger(__name__)

GAP_S = 180.0
CHUNKS = 4
"""In a row, so that they cost one seek."""
REMINDER_S = 3600.0
REMINDERS = 24
"""And one more for each hour that rebuilding the share takes at the lowest bandwidth."""
_NEXT_BEAT_S = 40.0
_MAX_DEBTS = 16
_MAX_DEBTS_EACH = 2
_OTHER_PROOFS = LIARS + NEEDED_SHARES - 1
"""With this server's own share, three honest holders then have the chunks."""
_NEIGHBOURS = 64
"""The choice is among so many files after a random index. The very next would favour files that follow a wide gap."""


@dataclass(slots=True, eq=False)
class _Audit:
    key: bytes
    header: Header
    share: int
    span: Span
    due_at: float = 0.0
    reminders: int = 0


class Auditor:
    def __init__(
        self,
        peers: Peers,
        store: Store,
        kept: KeptReads,
        membership: Membership,
        note: Callable[[bytes, Conduct], None],
    ) -> None:
        self._peers, self._host = peers, peers.host
        self._store, self._kept = store, kept
        self._membership = membership
        self._note = note
        self._debts: list[_Audit] = []

    async def run(self) -> None:
        self._store.work_for(Urgency.AUDIT)
        while True:
            await asyncio.sleep(GAP_S)
            try:
                await self.audit_one()
                if self._debts and self._debts[0].due_at <= self._host.now():
                    await self._press(self._debts.pop(0))
            except StoreError:
                return
            except Exception:
                log.exception("an audit broke off")

    async def audit_one(self) -> None:
        if not (audit := await self._choose()):
            return
        outcome = await challenge(self._peers, audit.key, audit.header, audit.share, audit.span)
        if outcome is not Outcome.OWED:
            await self._conclude(audit, outcome)
            return await self._audit_earlier(audit.key, audit.header) if outcome is Outcome.PROVED else None
        owed = [debt.header for debt in self._debts if debt.key == audit.key]
        if audit.header not in owed and len(owed) < _MAX_DEBTS_EACH and len(self._debts) < _MAX_DEBTS:
            audit.due_at = self._host.now() + REMINDER_S
            self._debts.append(audit)

    async def _audit_earlier(self, key: bytes, current: Header) -> None:
        if not (header := await self._any_earlier(current)) or not header.chunks:
            return
        outcome = await challenge_kept(self._peers, key, header, self._any_span(header))
        if outcome is Outcome.FAILED and await self._settled(header.index) == current:
            self._note_failure(key, header.index)
            await self._peers.ask(key, MendKept(header.index, verify=True), TIMEOUT_S)

    async def _any_earlier(self, current: Header) -> Header | None:
        if self._store.archive.card(current.index) or (current.history and current.history.kept != NO_NAME):
            with suppress(Refusal):  # This server's own list may have rotted.
                if listed := (await self._kept.versions(None, GetKept(current.index, with_held=True))).versions:
                    request = GetKeptHeaders(current.index, [self._host.random.choice(listed).id])
                    return next(map(Header.parse, (await self._kept.headers(None, request)).headers), None)
        return None

    def _any_span(self, header: Header) -> Span:
        first = self._host.random.randrange(0, header.chunks, CHUNKS)
        return first, min(CHUNKS, header.chunks - first)

    async def _choose(self) -> _Audit | None:
        random, totals = self._host.random, self._store.totals
        held = self._membership.held()
        if not (seats := [seat for seat in held if seat.witness and totals(seat.group.lo, seat.group.hi).current]):
            return None
        seat = random.choice(seats)
        header, present = await self._any_version(seat.group), self._membership.present(seat.holders)
        if not (header and header.chunks and present):
            return None
        share = random.choice(list(present))
        return _Audit(present[share], header, share, self._any_span(header))

    async def _any_version(self, group: Group) -> Header | None:
        random, (lo, hi) = self._host.random, Range(group.bits, group.prefix).edges()
        start = random.randrange(group.lo, group.hi).to_bytes(2) + random.randbytes(HASH_BYTES - 2)
        heads = self._store.heads(start, hi, _NEIGHBOURS)
        heads += self._store.heads(lo, start, _NEIGHBOURS - len(heads))
        current = [index for index, summary in heads if is_current(summary)]
        return await self._settled(random.choice(current)) if current else None

    async def _settled(self, index: bytes) -> Header | None:
        """The file's version, if that is saved and this server knows of nothing newer."""
        state = await self._store.peek(index)
        header = state.newest()
        return header if header and header.version == state.floor() and not (header.deleted or state.votes) else None

    async def _still_stands(self, audit: _Audit) -> bool:
        seat = self._membership.seat(audit.header.index)
        is_holder = seat.witness and seat.holders[audit.share] == audit.key
        return is_holder and await self._settled(audit.header.index) == audit.header

    async def _press(self, debt: _Audit) -> None:
        peers, membership, header = self._peers, self._membership, debt.header
        if not await self._still_stands(debt) or await shows_newer(peers, debt.key, header):
            return
        present = membership.present(membership.seat(header.index).holders)
        if present.get(debt.share) == debt.key:
            began_at = self._host.now()
            asked = (challenge(peers, key, header, share, debt.span) for share, key in present.items())
            outcomes = dict(zip(present, await asyncio.gather(*asked), strict=True))
            if outcomes[debt.share] is not Outcome.OWED:
                return await self._conclude(debt, outcomes[debt.share])
            ended_at = self._host.now()
            await asyncio.sleep(_NEXT_BEAT_S)
            was_steady = membership.attendance.was_steady(debt.key, began_at, ended_at)
            if was_steady and [*outcomes.values()].count(Outcome.PROVED) >= _OTHER_PROOFS:
                if debt.reminders >= REMINDERS + header.chunks * CHUNK_BYTES // (3600 * LEAST_BYTES_S):
                    return None if await self._is_miscoded(debt) else await self._conclude(debt, Outcome.FAILED)
                debt.reminders += 1
                await peers.ask(debt.key, Mend(header.index, debt.share, awaited=False), TIMEOUT_S)
        debt.due_at = self._host.now() + REMINDER_S
        self._debts.append(debt)

    async def _is_miscoded(self, debt: _Audit) -> bool:
        """Whether the holder names a chunk that this server cannot rebuild for it either."""
        peers, header = self._peers, debt.header
        reply = await peers.ask(debt.key, Supply(header.index, header.id, debt.share, *debt.span, SAVABLE), TIMEOUT_S)
        match reply:
            case Refused(reason=Reason.BAD_PROOF, missing=[(chunk, _)]) if 0 <= chunk < header.chunks:
                holders = self._membership.present(self._membership.seat(header.index).holders)
                sources = [(key, share) for share, key in holders.items() if key != debt.key]
                fetcher = Fetcher(peers, header, sources)
                fetcher.listed = sources.copy()
                intake = Intake(fetcher, (), debt.share, self._membership.budget.inward, lambda: SAVABLE)
                with suppress(BadVersionError, FetchError, Refusal):
                    return not await intake.records(chunk, 1)
                return True
        return False

    async def _conclude(self, audit: _Audit, outcome: Outcome) -> None:
        index = audit.header.index
        if outcome is Outcome.PROVED:
            self._note(audit.key, Conduct(audits=1))
        elif await self._still_stands(audit):
            self._note_failure(audit.key, index)
            await self._peers.ask(audit.key, Mend(index, audit.share), TIMEOUT_S)

    def _note_failure(self, key: bytes, index: bytes) -> None:
        log.warning("a fellow holder failed an audit", extra={"server": key, "file": index.hex()[:16]})
        self._note(key, Conduct(audits=1, failed=1))
