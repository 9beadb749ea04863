"""Spare copies of a whole group's shares, while it has too few witnesses to replace its absent holders."""

from contextlib import suppress

from tenfold.base.tasks import Tasks
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.peers.round import LATE_S
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.messages import Done
from tenfold.protocol.wire.repair_messages import Shelter
from tenfold.server.membership import Membership, Seat
from tenfold.server.repair.gaps import Gaps
from tenfold.server.serving.shares import Shares
from tenfold.store.store import StoreError

STUCK_S = 15.0
"""Holders that have not been replaced this long after they were missed cannot be."""
REPEAT_S = 600.0


class Shelters:
    def __init__(self, shares: Shares, membership: Membership, gaps: Gaps) -> None:
        self._peers = shares.peers
        self._store = shares.store
        self._membership = membership
        self._gaps = gaps
        self._due_at: dict[Group, float] = {}
        self._kept: dict[Group, tuple[int, float]] = {}
        self._tasks: Tasks[Group] = Tasks()

    def tick(self) -> None:
        """The lowest holder that is left asks."""
        now, due_at = self._peers.host.now(), {}
        for seat in self._membership.seats():
            present = self._gaps.present(seat.holders)
            if seat.slot == NO_SLOT or len(present) + 1 >= WRITE_QUORUM or min(present, default=-1) < seat.slot:
                continue
            due_at[seat.group] = self._due_at.get(seat.group, now + STUCK_S)
            if due_at[seat.group] <= now and self._store.totals(seat.group.lo, seat.group.hi).current:
                due_at[seat.group] = now + REPEAT_S
                self._tasks.start(seat.group, self._ask(seat, [*present, seat.slot]))
        self._due_at = due_at

    def answer(self, sender: bytes, request: Shelter) -> Done:
        """A stand-in keeps one share of a group, and only the copies that nobody within reach has."""
        group, now = request.group, self._peers.host.now()
        seat = self._membership.seat_of(group)
        if seat.group != group or sender not in seat.holders or self._peers.key not in seat.stand_ins:
            raise Refusal(Reason.WRONG_SHARE, "this server does not stand in for the sender there")
        share, since = self._kept.get(group, (request.share, now))
        if self._membership.leaving or (share != request.share and now - since < 2 * REPEAT_S):
            raise Refusal(Reason.BUSY, "this server keeps another share, or is leaving")
        self._kept[group] = request.share, now
        self._tasks.start(group, self._copy(seat, request))
        return Done()

    async def close(self) -> None:
        await self._tasks.close()

    async def _ask(self, seat: Seat, present: list[int]) -> None:
        stand_ins = seat.stand_ins
        absent = [share for share in range(TOTAL_SHARES) if share not in present]
        for share in absent:
            for key in list(stand_ins):
                reply = await self._peers.ask(key, Shelter(seat.group, share, absent), LATE_S)
                if not reply or isinstance(reply, Done):
                    stand_ins.remove(key)
                if isinstance(reply, Done):
                    break

    async def _copy(self, seat: Seat, request: Shelter) -> None:
        with suppress(Refusal, StoreError):
            await self._gaps.copy(seat.group, request.share, seat.holders, request.absent)
