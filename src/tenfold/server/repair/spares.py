"""Having stand-ins keep spare copies of a group's shares, while too few servers are up to give them slots."""

from contextlib import suppress

from tenfold.base.tasks import Tasks
from tenfold.base.waiting import together
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.peers.timing import LATE_S
from tenfold.protocol.file.danger import patience_s
from tenfold.protocol.file.summary import is_ahead
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.compare_messages import Digests, GetDigests, Range
from tenfold.protocol.wire.repair_messages import Mend, Mending
from tenfold.server.compare.comparison import Difference
from tenfold.server.membership import Membership, Seat
from tenfold.server.repair.jobs import WORKERS
from tenfold.server.repair.mender import MEND_S
from tenfold.server.repair.review import Reviews
from tenfold.server.repair.tallies import Tallies
from tenfold.store.store import StoreError

STUCK_S = 15.0
"""Holders that have not been replaced this long after they were missed cannot be."""
REPEAT_S = 600.0


class Spares:
    """The lowest holder that is left asks, file by file, just as `tenfold repair` does."""

    def __init__(self, membership: Membership, reviews: Reviews, tallies: Tallies) -> None:
        self._membership = membership
        self._contacts = membership.contacts
        self._reviews, self._tallies = reviews, tallies
        self._due_at: dict[tuple[Group, int], float] = {}
        """By group and number of absent holders, since each further one shortens the wait."""
        self._keepers: dict[Group, dict[int, bytes]] = {}
        self._tasks: Tasks[Group] = Tasks()

    def tick(self) -> None:
        now, due_at = self._contacts.host.now(), {}
        for seat in self._membership.seats():
            if away := len(self._absent_slots(seat)):
                case, files = (seat.group, away), self._tallies.files_in(seat)
                due_at[case] = self._due_at.get(case, now + max(STUCK_S, patience_s(away, files)))
                if due_at[case] <= now:
                    due_at[case] = now + REPEAT_S
                    self._tasks.start(seat.group, self._place(seat))
        self._due_at = due_at
        self._keepers = {group: self._keepers.get(group, {}) for group, _ in due_at}

    async def close(self) -> None:
        await self._tasks.close()

    def _absent_slots(self, seat: Seat) -> list[int]:
        """None unless it falls to this server to have them covered."""
        present = self._membership.present(seat.holders)
        if seat.slot == NO_SLOT or min(present, default=-1) < seat.slot:
            return []
        return [slot for slot in range(TOTAL_SHARES) if slot not in (seat.slot, *present)]

    async def _place(self, seat: Seat) -> None:
        probe = GetDigests(Range(seat.group.bits, seat.group.prefix), b"")
        answering = await self._contacts.ask_all(seat.stand_ins, probe, Digests, LATE_S)
        absent, before = self._absent_slots(seat), self._keepers.get(seat.group, {})
        keepers = {share: key for share, key in before.items() if key in answering and share in absent}
        idle = [key for key in seat.stand_ins if key in answering and key not in keepers.values()]
        keepers |= zip((share for share in absent if share not in keepers), idle, strict=False)
        self._keepers[seat.group] = keepers
        with suppress(StoreError):
            await together((self._supply(seat, share, key) for share, key in keepers.items()), len(keepers))

    async def _supply(self, seat: Seat, share: int, key: bytes) -> None:
        lacking: list[bytes] = []

        async def note(differences: list[Difference]) -> None:
            lacking.extend(index for index, own, theirs in differences if is_ahead(own, theirs.get(key, own)))

        async def mend(index: bytes) -> None:
            request = Mend(index, share, awaited=False)
            while share in self._absent_slots(seat) and await self._contacts.ask(key, request, Mending, 2 * MEND_S):
                pass

        await self._reviews.compare(seat.group, [key], note)
        # Each keeper in an order of its own, so that all files gain a share before any has gained them all.
        lacking.sort(key=lambda index: index[-1 - share])
        await together(map(mend, lacking), WORKERS // 2)
