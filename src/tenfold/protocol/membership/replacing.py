"""Seeing that a group's slots are held, and by the servers that the roster prefers.

One witness leads. It polls the council when something has changed, and meanwhile asks only those whom it waits for.
The others see in their views and heartbeats whether there is work, and ask the leader whether it is still a witness.
"""

import math
from collections.abc import Collection
from functools import partial
from typing import NamedTuple

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership import eras, quorum, succession
from tenfold.protocol.membership.actions import Send
from tenfold.protocol.membership.letdowns import Letdowns
from tenfold.protocol.membership.seating import LATE_RENEWAL_S, Answers, Conditions, Seating
from tenfold.protocol.membership.silence import PUT_OFF_S
from tenfold.protocol.membership.view import NO_SLOT, View
from tenfold.protocol.wire.group_messages import Invite, Reopen, Seen

REPLACER_S = 60.0
HOLDER_S = 300.0
"""The gaps between polls of a group in which nothing happens."""
MOVING_S = 5.0
DEPUTY_S = 6.0
"""How long the other witnesses leave a vacancy to the first, which may be a liar or may not see it."""
NEXT_DEPUTY_S = 2.0
"""Each waits this much longer than the one before."""
PLANNED_S = 1.0
"""How long a move that can wait leaves the group alone after the last one."""
_TOGETHER_S = 30.0
"""Every holder that was lost at the same moment has been noticed by then."""
_JOIN_TRIPS = 3
"""A join takes six round trips, and `grace_s` allows for two."""


Gist = tuple[int, bool] | None
"""The slot that a server is on its way to, and whether it has room. None if it is silent."""


def _gist(seen: Seen | None) -> Gist:
    return (seen.aim, seen.room > 0) if seen else None


class Leisure(NamedTuple):
    """How long there is no need to poll the council, if those to be `probed` answer as expected."""

    rest_s: float
    probed: tuple[bytes, ...] = ()
    deputy_s: float | None = None
    """If it is the leader that is probed: how long this witness leaves a vacancy to those ahead of it."""
    at: float = 0.0


class Plan(NamedTuple):
    """What a poll has shown to be needed. Only a witness that `leads` acts on it."""

    rest_s: float
    leads: bool
    changes: list[succession.Change]
    view: View
    answers: Answers
    at: float
    is_all: bool
    """Once these changes are made, nothing is left to do."""
    reopens: bool

    @property
    def is_urgent(self) -> bool:
        return any(change.urgent for change in self.changes)


class Replacer:
    def __init__(self, seat: Seating, now: float) -> None:
        self._seat = seat
        self._vacant_since: float | None = None
        self._given_up: list[bytes] = []
        """Silent holders whose slots are to be filled. They get no new grace when fewer are left to replace."""
        self._poll_at = now + HOLDER_S
        self._put_off_since = math.inf
        self._invited: list[succession.Change] = []
        self._letdowns = Letdowns()
        self._handled: object = None
        """How things stood when this server last acted, or were going to once those invited had come."""
        self._watched: dict[bytes, Gist] = {}

    @property
    def is_watching(self) -> bool:
        """Whether something may happen of which nobody will tell this server."""
        return bool(self._watched)

    def leisure(self, conditions: Conditions, now: float) -> Leisure:
        seat, silence = self._seat, conditions.silence
        if conditions.outage_wait_s and not conditions.finds_successors:
            return Leisure(conditions.outage_wait_s)
        due_at = self._letdowns.due_at(seat.view, self._invited)
        if now < seat.hurried_until or conditions.finds_successors or now >= min(self._poll_at, due_at):
            return Leisure(0.0)
        silent = [slot for slot, key in enumerate(seat.holders) if not silence.is_lively(key)]
        vacant, rest_s = self._given_up_on(silent, conditions, now, hurried=False)
        covered = {change.slot for change in self._invited if change.urgent}
        troubled = not covered.issuperset(vacant) or len(set(seat.holders)) < TOTAL_SHARES
        self._vacant_since = (self._vacant_since or now) if troubled or vacant else None
        rest_s = min(rest_s, self._poll_at - now, due_at - now)
        if not troubled and self._handled == self._situation():
            return Leisure(min(rest_s, self._watch_s()), tuple(self._watched))
        self._forget()
        if not vacant and seat.is_placed:
            return Leisure(rest_s)
        turns = succession.replacers(seat.view, seat.group.prefix, seat.councillors)
        ahead = [key for key in turns[: turns.index(seat.key)] if silence.is_lively(key)]
        if not ahead:
            return Leisure(0.0)
        deputy_s = DEPUTY_S + NEXT_DEPUTY_S * (len(ahead) - 1) + _JOIN_TRIPS * conditions.grace_s
        if conditions.is_late and TOTAL_SHARES - len(silent) >= WRITE_QUORUM:
            deputy_s += PUT_OFF_S
        return Leisure(min(rest_s, REPLACER_S), (ahead[0],), deputy_s, now)

    def leisure_s(self, leisure: Leisure, answers: Answers) -> float:
        """What is left of it, now that those who were probed have had their time to answer."""
        if leisure.deputy_s is None:
            is_changed = any(_gist(answers.get(key)) != gist for key, gist in self._watched.items())
            return 0.0 if is_changed else leisure.rest_s
        leader = answers.get(leisure.probed[0])
        if not (leader and (leader.witness or (leader.aim != NO_SLOT and not leader.debt))):
            return 0.0
        if self._vacant_since is not None:
            return self._vacant_since + leisure.deputy_s - leisure.at
        return leisure.rest_s

    def plan(self, answers: Answers, conditions: Conditions, now: float, blockers: Collection[bytes] = ()) -> Plan:
        """With the `blockers` that a roll call has found, this witness leads."""
        seat = self._seat
        view, council = seat.view, seat.book.roster.placement.council(seat.group)
        self._forget()
        self._poll_at = now + HOLDER_S
        hurried = now < seat.hurried_until
        self._given_up += blockers
        vacant, rest_s = self._vacancies(answers, conditions, now, hurried=hurried)
        if conditions.outage_wait_s:
            vacant, rest_s, self._given_up = [], min(rest_s, conditions.outage_wait_s), []
        reopens = conditions.wants_era and seat.has_lost_disks(answers)
        joinable = reopens or seat.may_adopt_from(answers)
        self._letdowns.judge(view, answers, now)
        planner = partial(succession.plan, view, council, vacant=vacant, remembered=seat.homes)
        changes = self._letdowns.plan(view, answers, planner) if joinable else []
        if not seat.could_take_over(answers):  # A bid would only unseat a holder that still counts for reads.
            changes = [change for change in changes if change.slot in vacant]
        needed = self._needed(changes, answers) if conditions.is_late or conditions.has_wide_outage else changes
        self._put_off_since = min(self._put_off_since, now) if needed != changes else math.inf
        if is_put_off := needed != changes and now < self._put_off_since + PUT_OFF_S:
            changes, rest_s = needed, min(rest_s, 2 * MOVING_S)
        urgent = bool(vacant) and any(change.urgent for change in changes)  # A return is left to the leader.
        self._vacant_since = (self._vacant_since or now) if urgent else None
        # A request that came during the poll gets a poll of its own.
        if not (urgent or conditions.is_woken or conditions.outage_wait_s):
            seat.hurried_until = 0.0
        leads = (
            hurried
            or bool(blockers)
            or (self._vacant_since is not None and now - self._vacant_since >= DEPUTY_S)
            or conditions.finds_successors
            or bool(eras.recalled(view, answers))  # The leader may be one that lacks nothing, and seldom polls.
            or succession.first_replacer(view, seat.group.prefix, seat.councillors, answers) == seat.key
        )
        is_all = joinable and not (is_put_off or conditions.outage_wait_s)
        return Plan(DEPUTY_S if urgent and not leads else rest_s, leads, changes, view, answers, now, is_all, reopens)

    def invite(self, plan: Plan, conditions: Conditions) -> tuple[list[Send], float]:
        """Carry a plan out. Returns the messages, and the longest rest."""
        seat, changes, answers, now = self._seat, plan.changes, plan.answers, plan.at
        if changes and not plan.is_urgent and (early_s := seat.moved_at + PLANNED_S - now) > 0:
            return [], early_s
        # A preferred server that was silent or had no room may be able to take its slot at any time.
        wanted = [key for key in seat.councillors[:TOTAL_SHARES] if key not in plan.view.servers]
        coming = [key for key, seen in answers.items() if seen.aim != NO_SLOT]
        self._watched = {key: _gist(answers.get(key)) for key in (*wanted, *coming)}
        sends = []
        for slot, key, is_urgent in changes:
            self._watched[key] = slot, answers[key].room > 0
            if plan.reopens:
                sends.append(Send(key, Reopen.of(seat.group)))
            if now >= seat.rests[slot].until:
                sends.append(Send(key, Invite(seat.group, slot, is_urgent, answers[key].room)))
        self._invited = changes
        if plan.is_all and not conditions.is_woken:
            self._handled = self._situation()
        if not seat.is_placed:
            self._poll_at = now + REPLACER_S
        could_bid = [one for one in changes if now >= seat.rests[one.slot].until and seat.could_take_over(answers)]
        self._letdowns.note_invited(could_bid, now, conditions.grace_s)
        return sends, min(plan.rest_s, self._watch_s())

    def _needed(self, changes: list[succession.Change], answers: Answers) -> list[succession.Change]:
        """Those that a late server starts. A change takes hundreds of requests, which saves would have to wait behind.

        So slots are filled only if no save can succeed otherwise. A return to a stand-in in debt saves work.
        """
        seat = self._seat
        holders = [answers.get(key) for key in seat.holders]
        voters = sum(bool(seen) for seen in holders)
        has_council = all(
            quorum.save_size(one) <= sum(key in answers for key in one.members) for one in seat.view.councils
        )
        is_blocked = voters < TOTAL_SHARES and not (voters >= WRITE_QUORUM and has_council)
        if not seat.could_take_over(answers):
            return []
        return [one for one in changes if one.urgent and (is_blocked or ((seen := holders[one.slot]) and seen.debt))]

    def _situation(self) -> object:
        seat, coming = self._seat, {change.slot: change.server for change in self._invited}
        holders = [coming.get(slot, key) for slot, key in enumerate(seat.holders)]
        return seat.book.roster.serial, seat.has_council(), holders, seat.missed.copy()

    def _forget(self) -> None:
        self._handled, self._invited, self._watched = None, [], {}

    def _watch_s(self) -> float:
        return MOVING_S if any(self._watched.values()) else REPLACER_S

    def _vacancies(
        self, answers: Answers, conditions: Conditions, now: float, *, hurried: bool
    ) -> tuple[list[int], float]:
        """The slots to fill now, and how soon to look again."""
        servers, silence = self._seat.holders, conditions.silence
        # One that cannot call out answers polls, but finishes none of its own, and refuses heartbeats.
        able = {key for key, seen in answers.items() if seen.informed or not silence.is_absent(key)}
        able |= {key for key in conditions.slow if not (silence.is_absent(key) or key in self._given_up)}
        silent = [slot for slot, key in enumerate(servers) if key not in able]
        vacant, rest_s = self._given_up_on(silent, conditions, now, hurried=hurried)
        gone = (servers[slot] for slot in vacant)
        self._given_up = [key for key in gone if silence.is_absent(key) or key in self._given_up]
        for slot, key in enumerate(servers):
            if servers.count(key) > 1 and key in answers and answers[key].witness and answers[key].kept != slot:
                vacant.append(slot)
        return sorted(vacant), min(rest_s, REPLACER_S)

    def _given_up_on(
        self, silent: list[int], conditions: Conditions, now: float, *, hurried: bool
    ) -> tuple[list[int], float]:
        """The slots whose holders have had their time to answer or to renew, and when the next will have."""
        grace_s, silence = succession.grace_s(len(silent)), conditions.silence
        vacant, rest_s = [], HOLDER_S
        for slot in silent:
            key = self._seat.holders[slot]
            if hurried or key in silence.barred or key in self._given_up:
                vacant.append(slot)
            elif silence.is_absent(key):
                if (left_s := grace_s - silence.quiet_s(key)) > 0:
                    rest_s = min(rest_s, left_s)
                else:
                    vacant.append(slot)
        # Those lost together are noticed a few ticks apart. Replacing only the first would give the rest a long grace.
        # A revocation or an old loss says nothing of the others, whose votes a rival's bid would end.
        lost = (self._seat.holders[slot] for slot in vacant)
        if not grace_s and any(key not in silence.barred and silence.quiet_s(key) < _TOGETHER_S for key in lost):
            vacant = list(silent)
        unrenewed, left_s = self._seat.unrenewed(now)
        if conditions.was_late and left_s <= 0:  # Most are stand-ins in debt, whose successors would start over.
            left_s = min(left_s + LATE_RENEWAL_S, REPLACER_S)
        return (vacant, min(rest_s, left_s)) if left_s > 0 else (sorted({*vacant, *unrenewed}), rest_s)
