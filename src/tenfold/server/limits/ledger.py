"""What each member is charged for on this server: the copies of the slots that it holds now.

Shares that wait to be freed, spare copies and copies made ahead of a planned move are the grid's cost. The slot's
holder charges for the same share, so counting them would charge it twice.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise

from msgspec.structs import replace

from tenfold.base.tasks import Tasks
from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.compare_messages import Range
from tenfold.server.membership import Membership
from tenfold.store.store import PAYER_BYTES, Store, StoreError

_FILES_A_TURN = 2048


def _waived(state: FileState, slot: int) -> Counter[bytes]:
    """By the start of each member's key."""
    own = replace(state, copies=tuple(copy for copy in state.copies if copy.share == slot))
    waived = Counter(state.charges()) - Counter(own.charges()) if own.copies != state.copies else {}
    return Counter({member[:PAYER_BYTES]: size for member, size in waived.items()})


@dataclass(slots=True, eq=False)
class _Waiver:
    """For one group that has copies of other shares than its slot's."""

    slot: int
    charges: Counter[bytes] = field(default_factory=Counter)
    counted_below: bytes = b""
    unread: set[bytes] = field(default_factory=set)
    """The files below that whose rows have yet to be read."""


class Ledger:
    """`marks` gives each group and share number that the disk may have copies of."""

    def __init__(
        self, store: Store, membership: Membership, marks: Callable[[], Collection[tuple[Group, int]]]
    ) -> None:
        self._store = store
        self._membership = membership
        self._marks = marks
        self._waivers: dict[Group, _Waiver] = {}
        self._counting: Tasks[_Waiver] = Tasks()

    def usage(self, member: bytes) -> int:
        waived = sum(waiver.charges[member[:PAYER_BYTES]] for waiver in self._waivers.values())
        return max(0, self._store.usage(member) - waived)

    def note(self, index: bytes, old: FileState, new: FileState) -> None:
        """Call it with every change to a file."""
        for group, waiver in self._waivers.items():
            if group.holds(index) and index < waiver.counted_below and index not in waiver.unread:
                waiver.charges.update(_waived(new, waiver.slot))
                waiver.charges.subtract(_waived(old, waiver.slot))

    def reconsider(self) -> None:
        """Call it when slots or marks may have changed."""
        slots: dict[Group, int] = {}
        for whole, share in self._marks():
            for group in whole.at(self._membership.roster.placement.bits):
                if (slot := self._membership.seat_of(group).slot) != share:
                    slots[group] = slot
        self._waivers = {group: waiver for group, waiver in self._waivers.items() if slots.get(group) == waiver.slot}
        for group, slot in slots.items():
            if group not in self._waivers:
                waiver = self._waivers[group] = _Waiver(slot)
                self._counting.start(waiver, self._count(group, waiver))

    async def settle(self) -> None:
        """Wait until `usage` is right for the present slots."""
        self.reconsider()
        for waiver in list(self._waivers.values()):
            await self._counting.wait(waiver)

    async def close(self) -> None:
        await self._counting.close()

    async def _count(self, group: Group, waiver: _Waiver) -> None:
        """Nearly all files are counted from their heads, a part of the group in each turn of the event loop."""
        part_bits = (self._store.totals(group.lo, group.hi).files // _FILES_A_TURN).bit_length()
        with suppress(StoreError):
            for lo, hi in pairwise(Range(group.bits, group.prefix).edges(part_bits)):
                charges, waiver.unread = self._store.charges_without(lo, hi, waiver.slot)
                waiver.charges.update(charges)
                waiver.counted_below = hi
                for index in sorted(waiver.unread):
                    waiver.charges.update(_waived(await self._store.peek(index), waiver.slot))
                    waiver.unread.remove(index)
                    await asyncio.sleep(0)
                await asyncio.sleep(0)
