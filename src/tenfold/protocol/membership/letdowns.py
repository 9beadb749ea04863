"""Passing over servers that answer polls and are invited, but never join, as when they cannot call out.

Each failed invitation puts a server behind those with fewer. It is still invited when nobody else is free.
One that is copying, or has bid and is adopting, may take as long as it needs.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence

from tenfold.protocol.membership.seating import Answers
from tenfold.protocol.membership.succession import Change
from tenfold.protocol.membership.view import NO_SLOT, View

BID_S = 10.0
"""How long a server has to bid for a vacant slot. Each of its failures adds as much, in case it is only slow."""


class Letdowns:
    def __init__(self) -> None:
        self._failures = Counter[bytes]()
        self._due: dict[Change, float] = {}

    def due_at(self, view: View, invited: Sequence[Change]) -> float:
        """When the next bid that is awaited will be overdue."""
        awaited = (one for one in invited if one.urgent and one.server not in view.bidders)
        return min((self._due.get(one, math.inf) for one in awaited), default=math.inf)

    def note_invited(self, changes: Sequence[Change], now: float, grace_s: float) -> None:
        """A bid takes two round trips, and each may take `grace_s` longer than usual."""
        allowed_s = BID_S + 2 * grace_s
        self._due = {one: self._due.get(one, now + allowed_s * (1 + self._failures[one.server])) for one in changes}

    def judge(self, view: View, answers: Answers, now: float) -> None:
        for key in view.servers:
            del self._failures[key]
        for change, due_at in list(self._due.items()):
            seen, has_bid = answers.get(change.server), change.server in view.bidders
            is_idle = seen and (seen.aim == NO_SLOT or (change.urgent and not has_bid))
            if is_idle and now >= due_at and change.server not in view.servers:
                self._failures[change.server] += 1
                del self._due[change]

    def plan(self, view: View, answers: Answers, planner: Callable[[Answers], list[Change]]) -> list[Change]:
        """Plans as if those that have failed were silent. They then get the vacancies that are left."""
        at_work = {key for key, seen in answers.items() if key in view.bidders and seen.aim != NO_SLOT}
        failures = {key: 0 if key in at_work else self._failures[key] for key in answers}
        changes: list[Change] = []
        for most in sorted(set(failures.values())):
            more = planner({key: seen for key, seen in answers.items() if failures[key] <= most})
            if not changes or (more and more[0].urgent and not changes[0].urgent):
                changes = more
            elif more and more[0].urgent:
                slots = [one.slot for one in more if all(one.slot != old.slot for old in changes)]
                keys = [one.server for one in more if all(one.server != old.server for old in changes)]
                changes += [Change(slot, key, urgent=True) for slot, key in zip(slots, keys, strict=False)]
        return changes
