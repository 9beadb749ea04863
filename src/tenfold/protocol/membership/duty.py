"""What a server does for one group: keep its own slot, take one when invited, and look after the rest.

`Duty.step` makes every decision. It is given an event, the server's conditions and the time, and returns actions and
either a task or a rest (`actions.py`). It touches no network, disk or clock; `server/membership/duty.py` does that.

A duty works in rounds, with a rest between them. A round goes through these stages, and skips those with no work:

1. Follow an invitation: copy the shares unless it is urgent, poll, and join.
2. Rejoin its own slot, if it holds one and is no witness.
3. Ask the leader, or those whom it waits for, whether a poll is needed (`replacing.py`).
4. Poll, settle its doubts, hand the view to a new council, and invite servers to slots.
5. Renew its tenure, if that is due (`renewal.py`).

A task that fails ends the round. Nothing here is needed for a right answer: `quorum.py` has those rules.
"""

import math
from collections.abc import Callable, Collection
from functools import partial

from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership import actions as do
from tenfold.protocol.membership import quorum, succession
from tenfold.protocol.membership.actions import Action, Event, Rest, Step, Task
from tenfold.protocol.membership.inviters import Inviters
from tenfold.protocol.membership.renewal import Next, Renewal
from tenfold.protocol.membership.replacing import HOLDER_S, REPLACER_S, Leisure, Plan, Replacer
from tenfold.protocol.membership.seating import Answers, Conditions, Invitation, Seating
from tenfold.protocol.membership.silence import Silence
from tenfold.protocol.membership.view import NO_SLOT

RETRY_S = (0.1, 5.0)
STRAGGLERS_S = 1.0
CONTEST_S = 120.0
"""How long a holder gives way to a live server that has bid for its slot."""
HOUR_S = 3600.0
_RIVAL_S = 2.0
"""The least time between looks at a rival. If that takes the slot, the new view wakes this server."""
_DEPARTING_S = 2.0
_ONLOOKER_S = 1.0
_ONLOOKER_BURST = 2
"""A witness that is late, or only follows others, polls this many times at once, and then once in `_ONLOOKER_S`."""

Stage = Callable[[], Task | Rest]


class Duty:
    def __init__(self, seat: Seating, now: float) -> None:
        self.is_renewing = False
        """While it renews its tenure the holder is no witness, although it has nothing to catch up with."""
        self._seat = seat
        self._replacer = Replacer(seat, now)
        self._renewal = Renewal(seat)
        self._inviters = Inviters()
        self._stuck: tuple[int, float] | None = None
        """The mark of the view under which rounds have been in vain, and since when."""
        self._contested_at: float | None = None
        self._examine_at = self._look_at = -math.inf
        self._aged_at = now
        self._unheard: Collection[bytes] = ()
        self._following: Invitation | None = None
        self._settling: Invitation | None = None
        # Of the present round:
        self._next: Stage = self._begin
        self._answers: Answers = {}
        self._has_polled = self._is_onlooker = self._awaited_disks = False
        self._rest_s = math.inf
        # Of the present step:
        self._conditions, self._now = Conditions(Silence({})), now
        self._actions: list[Action] = []

    def step(self, event: Event, conditions: Conditions, now: float) -> Step:
        self._conditions, self._now, self._actions = conditions, now, []
        then: Task | Rest | None = None
        match event:
            case do.Woke():
                then = self._begin()
            case do.Done(answers):
                self._answers = answers
                then = self._next()
            case do.Examined(rest_s, unheard):
                self._examine_at, self._unheard = now + rest_s, unheard
                then = self._next()
            case do.Failed(reason, is_expected):
                then = self._fail(reason, is_expected=is_expected)
            case do.Invited():
                self._hear_invitation(event)
            case do.Alarmed(answers, blockers) if self._seat.witness:
                plan = self._replacer.plan(answers, conditions, now, blockers)
                self._actions += self._replacer.invite(plan, conditions)[0] if plan.is_urgent else []
            case do.Settled(invitation):
                self._end(invitation)
        if isinstance(then, Rest) and conditions.awaits_disks and not self._awaited_disks:
            self._actions.append(do.Announce())
        return Step(self._actions, then)

    # ---- When the next round may begin ----

    def held_back_s(self, now: float) -> float:
        """Every slot that moves wakes all ten holders, and any with a reason to poll would do so each time."""
        if self._is_onlooker and self._seat.witness and self._seat.hurried_until <= now < self._look_at:
            return self._look_at - now
        self._look_at = max(min(self._look_at, now), now - (_ONLOOKER_BURST - 1) * _ONLOOKER_S) + _ONLOOKER_S
        return 0.0

    def is_pressing(self, silence: Silence, now: float) -> bool:
        """Whether it goes ahead without credit from the server's budget.

        A group that cannot save does, and so does a server that is taking a slot, until that has failed, or that is
        about to lose one.
        """
        is_needed = self._seat.hurried_until > now or self._present(silence) < WRITE_QUORUM
        return is_needed or (self._is_joining() and not self._stuck) or self._seat.has_missed_turn(now)

    def rank(self, silence: Silence) -> int:
        """Of those that wait for credit, joins go first, and then the groups with the most holders away."""
        return 0 if self._is_joining() else self._present(silence)

    def may_replace(self, silence: Silence, now: float) -> bool:
        """Whether its next poll could have holders replaced with no grace."""
        silent = sum(not silence.is_lively(key) for key in self._seat.holders)
        return self._seat.witness and (self._seat.hurried_until > now or not succession.grace_s(silent))

    def _is_joining(self) -> bool:
        seat = self._seat
        return bool(seat.invitation and seat.invitation.urgent) or (seat.slot != NO_SLOT and not seat.witness)

    def _present(self, silence: Silence) -> int:
        return sum(not silence.is_absent(key) for key in self._seat.holders)

    # ---- A round's beginning and end ----

    def _begin(self) -> Task | Rest:
        seat = self._seat
        self._awaited_disks, self._is_onlooker = self._conditions.awaits_disks, False
        if self._conditions.is_stalled:
            return self._fail("the disk has hung")
        if seat.invitation and seat.invitation is not self._settling:
            return self._follow(seat.invitation)
        return self._rejoin()

    def _do(self, task: Task, then: Stage) -> Task:
        self._next = then
        return task

    def _fail(self, reason: str, *, is_expected: bool = True) -> Rest:
        self.is_renewing = False
        if self._following:
            self._end(self._following)
            self._following = None
        is_in_vain = self._conditions.awaits_disks and not self._conditions.wants_era
        return Rest(self._backoff_s(HOLDER_S if is_in_vain else RETRY_S[1]) if is_expected else RETRY_S[1], reason)

    def _finish(self, rest_s: float, *, is_watching: bool = False) -> Rest:
        seat, conditions, rest_s = self._seat, self._conditions, min(self._rest_s, rest_s)
        self.is_renewing = False
        if not self._has_polled:  # It waits for nobody, whatever became of its last poll.
            seat.awaited, seat.unpolled = (), False
        is_watching = is_watching or self._replacer.is_watching
        self._is_onlooker = self._has_polled and (conditions.is_late or not is_watching)
        if is_watching or conditions.has_doubts or conditions.has_lost_states or conditions.awaits_disks:
            return Rest(min(rest_s, self._backoff_s(REPLACER_S)))
        self._stuck = None
        return Rest(rest_s)

    def _backoff_s(self, longest_s: float) -> float:
        """Half as long as nothing has changed. Counting tries would let a burst of wake-ups use up the short rests."""
        mark = self._seat.view.mark
        if not self._stuck or self._stuck[0] != mark:
            self._stuck = mark, self._now
        return min(longest_s, RETRY_S[0] + (self._now - self._stuck[1]) / 2)

    def _join(self, slot: int, then: Stage, answered: Collection[bytes] = ()) -> Task:
        def joined() -> Task | Rest:
            self._contested_at = self._stuck = None
            self._actions.append(do.Announce())
            return then()

        return self._do(do.Join(slot, answered), joined)

    # ---- 1. Invitations ----

    def _hear_invitation(self, event: do.Invited) -> None:
        seat, inviter, request = self._seat, event.inviter, event.request
        if seat.slot != NO_SLOT:
            return
        invitation = Invitation(request.slot, request.urgent, seat.view.holders[request.slot])
        if event.is_copying and request.urgent and self._inviters.may_interrupt(inviter, self._now):
            self._actions.append(do.StopCopying())
        elif seat.invitation:
            if invitation != seat.invitation:
                self._inviters.queue(inviter, invitation, self._now)
            return
        if self._inviters.may_interrupt(inviter, self._now):
            self._stuck = None  # That it has lost its slot must not make this join wait for credit.
        self._inviters.serve(inviter)
        seat.invitation = invitation
        self._actions.append(do.Wake())

    def _follow(self, invitation: Invitation) -> Task | Rest:
        self._following = invitation
        if invitation.urgent:
            roll = self._conditions.roll
            if not self._seat.successor and self._seat.could_take_over(roll):  # A poll would show no more.
                return self._bid(invitation, roll)
            return self._poll_to_bid(invitation)
        self._actions.append(do.Announce())
        return self._do(do.Copy(invitation.slot), partial(self._poll_to_bid, invitation))

    def _poll_to_bid(self, invitation: Invitation) -> Task | Rest:
        if self._seat.invitation is not invitation:
            return self._fail("invited to another slot")
        look = do.Look(0.0 if invitation.urgent else STRAGGLERS_S, to_bid=True)
        return self._do(look, lambda: self._bid(invitation, self._answers))

    def _bid(self, invitation: Invitation, answered: Collection[bytes]) -> Task | Rest:
        seat = self._seat
        if seat.slot != NO_SLOT or seat.view.holders[invitation.slot].rank != invitation.incumbent.rank:
            return self._fail("the slot has changed hands")
        return self._join(invitation.slot, partial(self._arrive, invitation), answered)

    def _arrive(self, invitation: Invitation) -> Task | Rest:
        """What was saved during a planned move's first copy must be here too before the next slot moves.

        That may take long, and the holder must go on with its duty meanwhile, such as shutting revoked keys out.
        """
        self._following = None
        if invitation.urgent:
            self._end(invitation)
        else:
            self._settling = invitation
            self._actions.append(do.Settle(invitation))
        return self._rejoin()

    def _end(self, invitation: Invitation) -> None:
        seat = self._seat
        if seat.invitation is invitation:
            seat.invitation = self._inviters.end_turn(self._now, joined=seat.slot != NO_SLOT)
            if seat.invitation or invitation is self._settling:
                self._actions.append(do.Wake())
                self._conditions = self._conditions._replace(is_woken=True)
            if seat.slot == NO_SLOT:
                self._actions.append(do.Announce())

    # ---- 2. Its own slot ----

    def _rejoin(self) -> Task | Rest:
        seat = self._seat
        if seat.slot == NO_SLOT or seat.witness:
            return self._consider()
        if seat.may_found(has_first_disk=self._conditions.has_first_disk):
            return self._do(do.Look(STRAGGLERS_S), partial(self._found, self._now))
        return self._claim(self._now)

    def _found(self, began_at: float) -> Task | Rest:
        seat = self._seat
        if not seat.may_found(has_first_disk=self._conditions.has_first_disk):
            return self._claim(began_at)
        if silent := quorum.unheard_founders(seat.view, self._answers, seat.book.roster.ends):
            seat.awaited = silent
            return self._fail("the other founders may have files")
        return self._do(do.Found(), partial(self._claim, began_at))

    def _claim(self, began_at: float) -> Task | Rest:
        """A new run of its own tenure can displace nobody, so that needs no poll first."""
        seat = self._seat
        if seat.slot == NO_SLOT:
            return self._fail("another server has the slot")
        if (rival := seat.view.bidders[seat.slot]) != seat.key:
            return self._do(do.Probe([rival]), partial(self._contest, began_at, has_polled=False))
        return self._join(seat.slot, self._consider)

    def _contest(self, began_at: float, *, has_polled: bool) -> Task | Rest:
        """The rival's own word is enough to give way. To outbid it takes a poll."""
        seat = self._seat
        rival = self._answers.get(seat.view.bidders[seat.slot])
        self._contested_at = self._contested_at or began_at
        if seat.slot == NO_SLOT or (rival and rival.aim == seat.slot and began_at - self._contested_at < CONTEST_S):
            rest = self._fail("another server is taking the slot")
            return rest._replace(length_s=max(rest.length_s, _RIVAL_S))
        if not has_polled:
            return self._do(do.Look(STRAGGLERS_S), partial(self._contest, began_at, has_polled=True))
        return self._join(seat.slot, self._consider)

    # ---- 3. Whether to poll ----

    def _consider(self) -> Task | Rest:
        seat, known = self._seat, self._conditions
        if seat.slot == NO_SLOT and seat.is_up_to_date and not known.is_departing:
            return self._do(do.Probe([key]), self._hear_successor) if (key := seat.successor) else Rest(math.inf)
        has_loose_ends = seat.has_loose_ends(has_doubts=known.has_doubts, has_lost_states=known.has_lost_states)
        if not seat.witness or has_loose_ends or known.awaits_disks or known.wants_era:
            return self._poll_unless_idle(0.0)
        leisure = self._replacer.leisure(known, self._now)
        if leisure.probed:
            return self._do(do.Probe(leisure.probed), partial(self._hear_probe, leisure))
        return self._poll_unless_idle(leisure.rest_s)

    def _hear_successor(self) -> Task | Rest:
        self._seat.note_successor(self._answers)
        if not self._answers:
            return self._poll_unless_idle(0.0)
        return Rest(HOLDER_S if self._seat.successor else math.inf)

    def _hear_probe(self, leisure: Leisure) -> Task | Rest:
        return self._poll_unless_idle(self._replacer.leisure_s(leisure, self._answers))

    def _poll_unless_idle(self, rest_s: float) -> Task | Rest:
        self._rest_s, self._has_polled = rest_s, rest_s <= 0
        return self._do(self._look(), self._hear_poll) if self._has_polled else self._renew()

    def _look(self) -> do.Look:
        seat = self._seat
        patience_s = STRAGGLERS_S if seat.term or self._conditions.is_departing else 0.0
        if not patience_s and (successor := seat.successor):
            return do.Look(STRAGGLERS_S, [successor])
        keys = *seat.view.everyone, *seat.councillors
        return do.Look(patience_s, list(filter(self._conditions.silence.is_lively, keys)))

    # ---- 4. Acting on a poll ----

    def _hear_poll(self) -> Task | Rest:
        seat, answers = self._seat, self._answers
        if seat.slot == NO_SLOT:
            # Nobody tells a server that a council has dropped it.
            if self._conditions.is_departing and seat.key in seat.view.everyone:
                return Rest(_DEPARTING_S + self._backoff_s(REPLACER_S))
            return Rest(HOLDER_S if seat.successor else math.inf)
        if not seat.witness:
            return Rest(0.0)
        if seat.vouched_since(answers) < seat.since:  # Lost disks have been put back.
            return self._join(seat.slot, partial(Rest, 0.0))
        if self._conditions.has_lost_states:
            return self._do(do.Regain(answers), partial(self._examine, answers))
        return self._examine(answers)

    def _examine(self, answers: Answers) -> Task | Rest:
        self._rest_s = math.inf
        if (early_s := self._examine_at - self._now) > 0:
            if self._conditions.has_doubts:
                self._rest_s = early_s
            return self._supervise(answers)
        if self._now >= self._aged_at + HOUR_S:
            self._aged_at = self._now
            self._actions.append(do.AgeDoubts())
        return self._do(do.Examine(), partial(self._supervise, answers))

    def _supervise(self, answers: Answers) -> Task | Rest:
        self._seat.awaited = self._unheard
        plan = self._replacer.plan(answers, self._conditions, self._now)
        if not plan.leads:
            self._rest_s = min(self._rest_s, plan.rest_s)
            return self._renew()
        return self._invite(plan) if plan.is_urgent else self._do(do.HandOver(answers), partial(self._invite, plan))

    def _invite(self, plan: Plan) -> Task | Rest:
        sends, rest_s = self._replacer.invite(plan, self._conditions)
        self._actions += sends
        self._rest_s = min(self._rest_s, rest_s)
        return self._renew()

    # ---- 5. Renewal ----

    def _renew(self) -> Task | Rest:
        if (wait_s := self._renewal.schedule(self._now)) is not None:
            self._actions.append(do.Wake(wait_s))
        turn = self._renewal.consider(self._conditions.silence, self._now, self._conditions.grace_s)
        match turn.next:
            case Next.REST | Next.WATCH:
                return self._finish(turn.rest_s, is_watching=turn.next is Next.WATCH)
            case Next.RENEW:
                return self._renew_tenure()
            case Next.POLL_AND_RENEW:
                return self._do(self._look(), partial(self._if_sound, self._renew_tenure, costs_a_vote=True))
            case Next.POLL_AND_HAND_OVER:
                return self._do(
                    self._look(), partial(self._if_sound, partial(self._renew_council, self._seat.generation))
                )

    def _if_sound(self, then: Stage, *, costs_a_vote: bool = False) -> Task | Rest:
        is_sound = self._renewal.is_sound(self._answers, self._now, is_wary=costs_a_vote and self._conditions.was_late)
        return then() if is_sound else self._finish(math.inf, is_watching=True)

    def _renew_tenure(self) -> Task:
        self._renewal.take_turn()
        self.is_renewing = True
        return self._do(do.Join(self._seat.slot), partial(self._finish, 0.0))

    def _renew_council(self, generation: int) -> Task:
        def handed_over() -> Rest:
            if self._seat.view.councils[0].serial >= generation:
                return self._finish(0.0)
            return self._finish(math.inf, is_watching=True)

        self._renewal.take_turn()
        return self._do(do.HandOver(self._answers), handed_over)
