"""A group's decisions, with no servers. Servers are numbered as the roster prefers them, so 0 to 9 hold the slots."""

import math

from msgspec.structs import replace

from tenfold.protocol.membership import actions as do
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.duty import Duty
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.replacing import DEPUTY_S, HOLDER_S
from tenfold.protocol.membership.rollback import Memory
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.membership.seating import Conditions, Seating, Stored
from tenfold.protocol.membership.silence import ABSENT_TICKS, Silence
from tenfold.protocol.membership.succession import GRACE_S
from tenfold.protocol.membership.view import NO_SLOT, Tenure, Term, View
from tenfold.protocol.wire.group_messages import Invite, Seen

ROSTER = Roster(bytes(32), 1, tuple(ServerEntry(bytes([n]) * 32, f"s{n}:1", 1 << 40, "") for n in range(21)))
GROUP = Group(ROSTER.placement.bits, 0)
KEYS = ROSTER.placement.councillors(GROUP)
FIRST = View.first(ROSTER, GROUP)


class Server:
    """One that has caught up, if it holds a slot."""

    def __init__(self, number, view=FIRST):
        slot = view.slot_of(KEYS[number])
        stored = Stored(view, slot, (), Memory.FILES, since=0)
        self.seat = Seating(KEYS[number], AddressBook(ROSTER, b""), GROUP, stored, boot=0, now=0.0)
        self.seat.term = None if slot == NO_SLOT else view.bids[slot]
        self.seat.restate()
        self.duty, self.away, self.now, self.conditions = Duty(self.seat, 0.0), {}, 1.0, {}
        self.revoked = ()

    def step(self, event):
        silence = Silence({KEYS[n]: ticks for n, ticks in self.away.items()}, [KEYS[n] for n in self.revoked])
        return self.duty.step(event, Conditions(silence, **self.conditions), self.now)

    def round(self, **said):
        """All that are not away answer. `said` maps a field of `Seen` to its values by server number.

        Returns the invitations, as (slot, server, whether urgent), the tasks and the rest.
        """
        view, answers = self.seat.view, {}
        for n, key in enumerate(KEYS):
            seen = Seen(1, 0, 0, 0, 0, view, True, view.slot_of(key), key in view.servers, memory=Memory.FILES)
            if n not in self.away:
                answers[key] = replace(seen, **{field: values[n] for field, values in said.items() if n in values})
        invitations, tasks, event = [], [], do.Woke()
        while True:
            actions, then = self.step(event)
            sends = (action for action in actions if isinstance(action, do.Send))
            invitations += [(one.message.slot, KEYS.index(one.key), one.message.urgent) for one in sends]
            if isinstance(then, do.Rest):
                return invitations, [type(task) for task in tasks], then.length_s
            tasks.append(then)
            event = do.Examined(0.0, ()) if isinstance(then, do.Examine) else do.Done(answers)


def with_stand_ins(slots):
    """Server 10 has taken the first of these slots, 11 the second, and so on."""
    view = FIRST
    for slot, key in zip(slots, KEYS[10:], strict=False):
        view = view.with_bid(slot, Term(Tenure(1, key), 1)).with_holder(slot, Tenure(1, key))
    return view


def test_a_witness_of_a_sound_group_asks_nobody_and_rests_for_minutes():
    assert Server(0).round() == ([], [], HOLDER_S - 1)


def test_a_lone_absent_holder_is_replaced_only_after_its_grace():
    leader = Server(0)
    leader.away = {5: ABSENT_TICKS}
    assert leader.round() == ([], [], GRACE_S - ABSENT_TICKS)
    leader.away = {5: int(GRACE_S)}
    assert leader.round()[0] == [(5, 10, True)]


def test_two_absent_holders_are_replaced_at_once():
    leader = Server(0)
    leader.away = {5: ABSENT_TICKS, 8: ABSENT_TICKS - 1}
    assert leader.round()[0] == [(5, 10, True), (8, 11, True)]


def test_holders_that_miss_one_poll_are_not_replaced_along_with_one_that_is_revoked_or_long_gone():
    for ticks, revoked in (0, [5]), (int(GRACE_S), []):
        leader = Server(0)
        leader.away, leader.revoked = {5: ticks} | dict.fromkeys((6, 7, 8), 1), revoked
        assert leader.round()[0] == [(5, 10, True)]


def test_a_holder_that_answers_late_is_replaced_only_once_it_is_absent():
    for ticks, slots in (ABSENT_TICKS - 1, [4, 5]), (ABSENT_TICKS, [4, 5, 8]):
        leader = Server(0)
        leader.away, leader.conditions = {4: ABSENT_TICKS, 5: ABSENT_TICKS, 8: ticks}, {"slow": [KEYS[8]]}
        assert [slot for slot, _, _ in leader.round()[0]] == slots


def test_a_deputy_leaves_vacancies_to_the_leader_for_a_while():
    deputy = Server(1)
    deputy.away = dict.fromkeys((5, 8), ABSENT_TICKS)
    assert deputy.round() == ([], [do.Probe], DEPUTY_S)
    deputy.now += DEPUTY_S
    assert deputy.round()[0] == [(5, 10, True), (8, 11, True)]


def test_slots_go_back_one_at_a_time_from_stand_ins_that_have_caught_up():
    assert Server(0, with_stand_ins([5, 8])).round(kept={5: 5, 8: 8})[0] == [(5, 5, False)]


def test_holders_return_to_stand_ins_in_debt_together_but_leave_seven_votes():
    slots = 4, 5, 6, 7, 8
    said = {
        "kept": {slot: slot for slot in slots} | dict.fromkeys(range(10, 15), NO_SLOT),
        "debt": {10 + place: (slot, KEYS[slot]) for place, slot in enumerate(slots)},
        "witness": dict.fromkeys(range(10, 15), False),
    }
    leader = Server(0, with_stand_ins(slots))
    assert leader.round(**said)[0] == [(4, 4, True), (5, 5, True), (6, 6, True)]
    leader = Server(0, with_stand_ins(slots))
    leader.away, leader.conditions = {9: 1}, {"is_late": True}
    assert leader.round(**said, aim={8: 8})[0] == [(4, 4, True), (8, 8, True)]
    leader = Server(0, with_stand_ins(slots).with_bid(8, Term(Tenure(2, KEYS[8]), 1)))
    leader.away = {8: 0}
    assert leader.round(**said)[0] == [(4, 4, True), (5, 5, True)]


def test_a_late_leader_fills_slots_at_once_only_if_no_save_can_succeed_without_them():
    for away, invited in ((5, 6, 7), 0), ((5, 6, 7, 8), 4), ((5, 6, *range(15, 21)), 2):
        leader = Server(0)
        leader.away, leader.conditions = dict.fromkeys(away, ABSENT_TICKS), {"is_late": True}
        assert len(leader.round()[0]) == invited


def test_an_invited_server_copies_before_it_bids_unless_the_slot_is_vacant():
    for urgent, first in (False, do.Copy), (True, do.Look):
        stand_in = Server(10)
        assert stand_in.step(do.Invited(KEYS[0], Invite(GROUP, 5, urgent), is_copying=False)) == ([do.Wake()], None)
        assert isinstance(stand_in.step(do.Woke()).then, first)


def test_a_failed_task_ends_the_invitation_and_rests_grow_while_nothing_changes():
    stand_in, rests_s = Server(10), []
    stand_in.step(do.Invited(KEYS[0], Invite(GROUP, 5, True), is_copying=False))
    for stand_in.now in 1.0, 3.0, 60.0:
        stand_in.step(do.Woke())
        rests_s.append(stand_in.step(do.Failed("too few answered")).then.length_s)
    assert (stand_in.seat.invitation, rests_s) == (None, [0.1, 1.1, 5.0])


def test_a_server_that_has_found_its_slot_taken_needs_no_credit_to_take_it_back():
    holder = Server(5, with_stand_ins([5]))
    holder.step(do.Woke())
    holder.step(do.Failed("outbid"))
    holder.step(do.Invited(KEYS[0], Invite(GROUP, 5, True), is_copying=False))
    assert holder.duty.is_pressing(Silence({}), holder.now)


def test_a_councillor_polls_once_and_then_rests_until_it_is_woken():
    assert Server(15).round() == ([], [do.Look], math.inf)


def test_a_server_whose_disk_has_hung_starts_nothing():
    leader = Server(0)
    leader.away, leader.conditions = dict.fromkeys((5, 8), ABSENT_TICKS), {"is_stalled": True}
    assert leader.round()[:2] == ([], [])
