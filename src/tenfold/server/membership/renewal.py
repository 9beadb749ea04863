"""Moving a group to a new generation, which takes the power from retired and revoked keys. See `certificates.py`."""

import asyncio
import math
from collections.abc import Awaitable, Callable

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.peers.polls import Answers
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership import quorum
from tenfold.protocol.membership.placement import Group
from tenfold.server.membership import joining
from tenfold.server.membership.seat import Seat

TURN_S = 3.0
"""How long a holder waits for each one that is ahead of it, and may be a liar that never takes its turn."""
PACE_S = 1.0
"""Each slot begins this long after the one before."""
GROUP_S = 4.0
"""A revocation renews nearly every group. They begin in turn, so that a server has about this long for each."""


def delay_s(group: Group, servers: int) -> float:
    """Neighbouring groups have the same servers, so the order is that of the prefixes read backwards."""
    place = int(f"{group.prefix:0{group.bits}b}"[::-1], 2) / (1 << group.bits)
    return place * GROUP_S * max(0.0, (TOTAL_SHARES << group.bits) / servers - 1)


class Renewal:
    def __init__(self, seat: Seat, is_lively: Callable[[bytes], bool], look: Callable[[], Awaitable[Answers]]) -> None:
        self._seat = seat
        self._is_lively = is_lively
        self._look = look
        self._due_since = math.inf
        self._generation = 0
        self._begins_at = -math.inf
        self.has_turn = False
        """While it renews its tenure the holder is no witness, although it has nothing to catch up with."""

    async def attend(self) -> tuple[float, bool]:
        """Returns the longest rest, and whether something may happen sooner.

        A holder's word does not count while it renews its tenure. So they take turns, and only in a sound group.
        The view shows whose turn it is.
        """
        seat, now = self._seat, self._seat.local.host.now()
        view, generation = seat.view, seat.generation
        if generation > max(self._generation, min(holder.generation for holder in view.holders)):
            wait_s = delay_s(seat.group, len(seat.local.book.roster.placement.servers))
            self._generation, self._begins_at = generation, now + wait_s
            asyncio.get_running_loop().call_later(wait_s, seat.wake.set)
        if now < self._begins_at and seat.slot not in seat.unrenewed()[0]:  # Or else it has heard late.
            return self._begins_at - now, False  # A timer may fire early.
        present = [slot for slot, key in enumerate(view.servers) if self._is_lively(key)]
        due = [slot for slot in present if view.holders[slot].generation < generation]
        # The council is the first witness's to renew, but that may be a liar too.
        queue = due if seat.slot in due or view.councils[0].serial >= generation else present
        if not (len(present) >= WRITE_QUORUM and seat.witness and seat.slot in queue):
            self._due_since = math.inf
            return math.inf, seat.slot in queue
        self._due_since = min(now, self._due_since)
        # The pace must not use up the wait for those ahead, or slow turns would overlap and leave too few witnesses.
        waited_s = now - self._due_since - (PACE_S * seat.slot if queue is due else 0.0)
        if waited_s < 0:
            return -waited_s, False
        if waited_s < TURN_S * queue.index(seat.slot):
            return PACE_S, False
        # A turn that has just ended well shows the group sound, unless another is still under way.
        settled = sum(view.bids[slot].tenure.rank == view.holders[slot].rank for slot in present)
        follows = len(due) < len(present) == settled and now < seat.moved_at + TURN_S
        if not (follows and queue is due):
            answers = await self._look()
            if not self._is_sound(answers):
                return math.inf, True
        self._due_since = math.inf
        if queue is due:
            self.has_turn = True
            try:
                await joining.join(seat, seat.slot)
            finally:
                self.has_turn = False
            return 0.0, False
        await joining.hand_over(seat, answers)
        return (0.0, False) if seat.view.councils[0].serial >= generation else (math.inf, True)

    def _is_sound(self, answers: Answers) -> bool:
        seat = self._seat
        witnesses = sum(seen.witness for seen in quorum.holders_among(seat.view, answers).values())
        return seat.witness and witnesses >= WRITE_QUORUM and seat.could_publish(answers)
