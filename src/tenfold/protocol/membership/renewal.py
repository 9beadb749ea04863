"""Moving a group to a new generation, which takes the power from retired and revoked keys. See `certificates.py`.

A holder's word does not count while it renews its tenure. So holders take turns, and only in a sound group. The view
shows whose turn it is, and the next does not begin while one is under way. On busy servers that can take many seconds.
"""

import enum
import math
from typing import NamedTuple

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.seating import LATE_RENEWAL_S, Answers, Seating
from tenfold.protocol.membership.silence import LATE_S, Silence
from tenfold.protocol.wire.group_messages import Seen

TURN_S = 3.0
"""How long a holder waits for each one that is ahead of it, and may be a liar that never takes its turn."""
_TURN_GRACES = 3
"""It takes a poll and signatures to begin one, and each of those may take a poll."""
PACE_S = 1.0
"""Each slot begins this long after the one before."""
GROUP_S = 4.0
"""A revocation renews nearly every group. They begin in turn, so that a server has about this long for each."""
_LATE_VOTES = WRITE_QUORUM + 2
"""Late servers begin a turn only with so many. It may take minutes, and with seven any slow holder stops saves."""


def delay_s(group: Group, servers: int) -> float:
    """Neighbouring groups have the same servers, so the order is that of the prefixes read backwards."""
    place = int(f"{group.prefix:0{group.bits}b}"[::-1], 2) / (1 << group.bits)
    return place * GROUP_S * max(0.0, (TOTAL_SHARES << group.bits) / servers - 1)


class Next(enum.Enum):
    REST = enum.auto()
    WATCH = enum.auto()
    """Rest, though this holder's turn may come without anyone telling it."""
    RENEW = enum.auto()
    POLL_AND_RENEW = enum.auto()
    POLL_AND_HAND_OVER = enum.auto()


class Turn(NamedTuple):
    next: Next
    rest_s: float = math.inf


class Renewal:
    def __init__(self, seat: Seating) -> None:
        self._seat = seat
        self._due_since = math.inf
        self._awaited: tuple[int, float] | None = None
        """The slot that should begin next, and since when."""
        self._passed_over: set[int] = set()
        self._generation = 0
        self._begins_at = -math.inf

    def schedule(self, now: float) -> float | None:
        """If a new generation has just come, how long the group waits for its turn."""
        seat, generation = self._seat, self._seat.generation
        if generation <= max(self._generation, min(holder.generation for holder in seat.view.holders)):
            return None
        wait_s = delay_s(seat.group, len(seat.book.roster.placement.servers))
        self._generation, self._begins_at, self._passed_over = generation, now + wait_s, set()
        return wait_s

    def consider(self, silence: Silence, now: float, grace_s: float = 0.0) -> Turn:
        seat = self._seat
        view, generation = seat.view, seat.generation
        if now < self._begins_at and seat.slot not in seat.unrenewed(now)[0]:  # If it is, it has heard late.
            return Turn(Next.REST, self._begins_at - now)  # A timer may fire early.
        present = [slot for slot, key in enumerate(view.servers) if silence.is_lively(key)]
        due = [slot for slot in present if view.holders[slot].generation < generation]
        # The council is the first witness's to renew, but that may be a liar too.
        queue = due if seat.slot in due or view.councils[0].serial >= generation else present
        if not (len(present) >= WRITE_QUORUM and seat.witness and seat.slot in queue):
            self._due_since = math.inf
            return Turn(Next.WATCH if seat.slot in queue else Next.REST)
        self._due_since = min(now, self._due_since)
        turn_s = TURN_S + _TURN_GRACES * grace_s
        if queue is not due:
            is_first = now >= self._due_since + turn_s * queue.index(seat.slot)
            return Turn(Next.POLL_AND_HAND_OVER) if is_first else Turn(Next.REST, PACE_S)
        if seat.is_others_turn(now):
            self._awaited = None
            return Turn(Next.REST, PACE_S / 2)
        if self._waits_for(queue[: queue.index(seat.slot)], turn_s, now) and not seat.has_missed_turn(now):
            return Turn(Next.REST, PACE_S / 2)
        if (early_s := self._due_since + PACE_S * seat.slot - now) > 0:
            return Turn(Next.REST, early_s)
        # A turn that has just ended well shows the group sound, unless another is still under way.
        settled = sum(view.bids[slot].tenure.rank == view.holders[slot].rank for slot in present)
        follows = len(due) < len(present) == settled and now < seat.moved_at + TURN_S and grace_s < LATE_S
        return Turn(Next.RENEW if follows else Next.POLL_AND_RENEW)

    def _waits_for(self, ahead: list[int], turn_s: float, now: float) -> bool:
        """Each of those gets its time once, when it is the next."""
        for slot in ahead:
            if slot not in self._passed_over:
                if not self._awaited or self._awaited[0] != slot:
                    self._awaited = slot, max(now, self._due_since + PACE_S * slot)
                if now < self._awaited[1] + turn_s:
                    return True
                self._passed_over.add(slot)
        return False

    def is_sound(self, answers: Answers, now: float, *, is_wary: bool) -> bool:
        """A turn whose last step has failed looks finished in the view. A holder that has only bid feels a witness."""
        seat = self._seat
        lately = (answers.get(seat.holders[slot]) for slot in seat.turns(now))
        if any(seen and not (seen.witness or seen.debt) for seen in lately):
            return False
        view, settled = seat.view, dict[int, Seen]()
        for slot, holder in enumerate(view.holders):
            if holder.server in answers and view.bids[slot].tenure.rank == holder.rank:
                settled[slot] = answers[holder.server]
        witnesses = sum(seen.witness and seen.kept == slot for slot, seen in settled.items())
        debtors = sum(bool(seen.debt and not seen.witness) for seen in settled.values())
        can_wait = now < self._begins_at + LATE_RENEWAL_S and not seat.has_missed_turn(now)
        if is_wary and can_wait and witnesses + debtors < _LATE_VOTES:
            return False
        return seat.witness and witnesses >= WRITE_QUORUM and seat.could_publish(answers)

    def take_turn(self) -> None:
        self._due_since = math.inf
