"""The work that a server does for one group: keep its own slot, take one when invited, and see that none is vacant."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress

from tenfold.client.contacts import wait
from tenfold.client.polls import Answers
from tenfold.protocol import quorum, succession
from tenfold.protocol.group_messages import Invite
from tenfold.protocol.placement import COUNCIL_SIZE, Group
from tenfold.protocol.view import NO_SLOT
from tenfold.server.membership import doubts, joining
from tenfold.server.membership.heartbeat import Heartbeat
from tenfold.server.membership.local import Setback
from tenfold.server.membership.seat import Invitation, Seat
from tenfold.store.store import DiskFullError, StoreError

log = logging.getLogger(__name__)

Copier = Callable[[Group, int, tuple[bytes, ...]], Awaitable[None]]

RETRY_S = (0.1, 5.0)
STEWARD_S = 60.0
HOLDER_S = 300.0
"""The gaps between polls of a group in which nothing happens."""
COUNCILLOR_S = (10.0, 60.0)
LATE_S = 1.0
CONTEST_S = 120.0
"""How long a holder gives way to a live server that has bid for its slot."""


class Duty:
    def __init__(self, seat: Seat, heartbeat: Heartbeat, copy: Copier, changed: Callable[[Group], None]) -> None:
        self.seat = seat
        self._local = seat.local
        self._heartbeat = heartbeat
        self._copy = copy
        self._changed = changed
        self._retry_s = RETRY_S[0]
        self._contested_at: float | None = None
        self._copying: asyncio.Future[None] | None = None
        self.task = seat.local.spawn(self._run())

    def invite(self, request: Invite) -> None:
        seat = self.seat
        if seat.slot != NO_SLOT or self._local.leaving:
            return
        invitation = Invitation(request.slot, request.urgent, seat.view.holders[request.slot])
        if self._copying and request.urgent:
            self._copying.cancel()
        elif seat.invitation:
            return
        seat.invitation = invitation
        seat.wake.set()

    async def _run(self) -> None:
        seat = self.seat
        # A councillor's own poll makes its answers count for more. A full council rarely needs that, so it can wait.
        if seat.slot == NO_SLOT and len(seat.view.councils[0].members) == COUNCIL_SIZE:
            await wait(seat.wake, self._local.host.random.uniform(*COUNCILLOR_S))
        while True:
            seat.wake.clear()
            try:
                rest_s = await self._step()
            except (Setback, DiskFullError) as setback:
                log.debug("group %s: %s", seat.group, setback)
                rest_s = self._backoff_s()
            except StoreError:
                return
            if rest_s is None:
                await seat.wake.wait()
            else:
                await wait(seat.wake, rest_s * self._local.host.random.uniform(1.0, 1.25))

    def _backoff_s(self, longest_s: float = RETRY_S[1]) -> float:
        rest_s, self._retry_s = min(self._retry_s, longest_s), min(2 * self._retry_s, STEWARD_S)
        return rest_s

    async def _step(self) -> float | None:
        """How long to rest afterwards, if not until woken."""
        seat = self.seat
        if self._local.stalled:
            raise Setback("the disk has hung")
        if seat.invitation:
            await self._accept(seat.invitation)
        if seat.slot != NO_SLOT and not seat.witness:
            await self._rejoin()
            if seat.witness and not self._needs_care():
                return STEWARD_S
        answers = await joining.look(seat, LATE_S if seat.term else 0.0)
        if seat.slot == NO_SLOT:
            return None
        if not seat.witness:
            return 0.0
        await doubts.examine(seat)
        rest_s = await self._supervise(answers)
        if doubts.has_cases(seat):
            return min(rest_s, self._backoff_s(STEWARD_S))
        return rest_s

    def _needs_care(self) -> bool:
        """Whether there may be more to do after a join, which on a calm grid there is not."""
        seat, placement = self.seat, self._local.book.roster.placement
        return (
            {server.key for server in placement.preferred(seat.group)} != set(seat.holders)
            or [{server.key for server in placement.council(seat.group)}]
            != [set(c.members) for c in seat.view.councils]
            or any(map(self._heartbeat.is_absent, seat.holders))
            or self._local.leaving
            or doubts.has_cases(seat)
        )

    async def _rejoin(self) -> None:
        """A new run of its own tenure can displace nobody, so that needs no poll first."""
        seat, now = self.seat, self._local.host.now()
        if seat.view.bidders[seat.slot] != self._local.key:
            answers = await joining.look(seat, LATE_S)
            rival = seat.view.bidders[seat.slot]
            self._contested_at = self._contested_at or now
            at_work = rival in answers and answers[rival].aim == seat.slot
            if seat.slot == NO_SLOT or (at_work and now - self._contested_at < CONTEST_S):
                raise Setback("another server is taking the slot")
        await self._join(seat.slot)

    async def _join(self, slot: int) -> None:
        level = logging.DEBUG if self.seat.slot == slot else logging.INFO
        await joining.join(self.seat, slot)
        self._contested_at, self._retry_s = None, RETRY_S[0]
        log.log(level, "joined", extra={"group": str(self.seat.group), "share": slot})
        self._changed(self.seat.group)

    async def _accept(self, invitation: Invitation) -> None:
        seat = self.seat
        try:
            if not invitation.urgent:
                self._changed(seat.group)
                await self._copy_shares(invitation.slot)
            if seat.invitation is not invitation:
                raise Setback("invited to another slot")
            await joining.look(seat)
            if seat.slot != NO_SLOT or seat.view.holders[invitation.slot].rank != invitation.incumbent.rank:
                raise Setback("the slot has changed hands")
            await self._join(invitation.slot)
            if not invitation.urgent:
                # What was saved during the first copy must be here too before the next slot moves.
                await self._copy_shares(invitation.slot)
        finally:
            if seat.invitation is invitation:
                seat.invitation = None
                if seat.slot == NO_SLOT:
                    self._changed(seat.group)

    async def _copy_shares(self, slot: int) -> None:
        copying = self._copying = asyncio.ensure_future(self._copy(self.seat.group, slot, self.seat.holders))
        try:
            await asyncio.wait([copying])
        finally:
            self._copying = None
            copying.cancel()
        if not copying.cancelled() and (error := copying.exception()):
            raise Setback(f"copying failed: {error!r}")

    async def _supervise(self, answers: Answers) -> float:
        seat, view = self.seat, self.seat.view
        hurried = self._local.host.now() < seat.hurried_until
        if succession.steward(view, seat.group.prefix, answers) != self._local.key and not hurried:
            self._retry_s = self._retry_s if doubts.has_cases(seat) else RETRY_S[0]
            return STEWARD_S if any(map(self._heartbeat.is_absent, view.servers)) else HOLDER_S
        vacant, rest_s = self._vacancies(answers, hurried)
        council = self._local.book.roster.placement.council(seat.group)
        if not vacant:
            await joining.hand_over(seat)
        changes = succession.plan(view, council, answers, vacant)
        if not any(change.urgent for change in changes):
            seat.hurried_until = 0.0
        if changes and quorum.may_adopt_from(view, answers):
            for change in changes:
                self._local.send(change.server, Invite(seat.group, change.slot, change.urgent), lambda _: None)
        elif vacant:
            with suppress(Setback):
                await joining.hand_over(seat)
        moving = any(seen.aim != NO_SLOT for seen in answers.values())
        if changes or moving:
            return self._backoff_s()
        # Someone who did not answer in time may be the one who should take a slot.
        if any(server.key not in answers and server.key not in view.servers for server in council[: len(view.servers)]):
            return min(rest_s, self._backoff_s(STEWARD_S))
        self._retry_s = self._retry_s if doubts.has_cases(seat) else RETRY_S[0]
        return rest_s

    def _vacancies(self, answers: Answers, hurried: bool) -> tuple[list[int], float]:
        """The slots to fill now, and how soon to look again."""
        servers, heartbeat = self.seat.view.servers, self._heartbeat
        silent = [slot for slot, key in enumerate(servers) if key not in answers]
        grace_s = succession.grace_s(len(silent))
        vacant, rest_s = [], STEWARD_S
        for slot, key in enumerate(servers):
            if slot not in silent:
                if servers.count(key) > 1 and answers[key].witness and answers[key].kept != slot:
                    vacant.append(slot)
            elif (
                hurried
                or key in self._local.book.roster.barred
                or (heartbeat.is_absent(key) and heartbeat.quiet_s(key) >= grace_s)
            ):
                vacant.append(slot)
            elif heartbeat.is_absent(key):
                rest_s = min(rest_s, grace_s - heartbeat.quiet_s(key))
        # Those lost together are noticed a few ticks apart. Replacing only the first would give the rest a long grace.
        if vacant and not grace_s:
            vacant = sorted({*vacant, *silent})
        return vacant, rest_s
