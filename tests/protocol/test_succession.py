from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.membership.succession import Change, plan
from tenfold.protocol.membership.view import Council, Tenure, Term, View
from tenfold.protocol.wire.group_messages import Seen

KEYS = [bytes([n]) * 32 for n in range(14)]


def changes(holders=range(10), vacant=(), zone=lambda n: "", bids=(), homes=None, away=(), **said):
    """`said` maps a field of `Seen` to its values by server number."""
    tenures = tuple(Tenure(0, KEYS[n]) for n in holders)
    view = View(tuple(map(Term, tenures)), tenures, (Council(0, tuple(KEYS)),))
    for slot, n in bids:
        view = view.with_bid(slot, Term(Tenure(1, KEYS[n])))
    answers = {
        key: Seen(1, 0, 0, 0, 0, view, **{field: values[n] for field, values in said.items() if n in values})
        for n, key in enumerate(KEYS)
        if view.slot_of(key) not in vacant and n not in away
    }
    council = [ServerEntry(key, "", 1, zone(n)) for n, key in enumerate(KEYS)]
    return plan(view, council, answers, vacant, {KEYS[n]: slot for n, slot in (homes or {}).items()})


def test_vacant_slots_are_filled_at_once_and_others_one_at_a_time():
    assert changes() == []
    assert changes(vacant=[2, 5]) == [Change(2, KEYS[10], True), Change(5, KEYS[11], True)]
    assert changes(holders=[10, 11, *range(2, 10)]) == [Change(0, KEYS[0], False)]


def test_a_stand_in_keeps_to_the_zone_limit():
    assert changes(vacant=[9], zone=lambda n: "town" if n in (0, 1, 2, 10) else "") == [Change(9, KEYS[11], True)]


def test_a_full_server_is_the_last_resort():
    assert changes(vacant=[0], room={10: 0}) == [Change(0, KEYS[11], True)]
    assert changes(vacant=[0], room=dict.fromkeys(range(14), 0)) == [Change(0, KEYS[10], True)]
    assert changes(holders=[10, *range(1, 10)], room={0: 0}) == []
    assert changes(vacant=[0], room={10: 1, 11: 2, 12: 3, 13: 2}) == [Change(0, KEYS[12], True)]


def test_a_stand_in_is_not_moved_for_a_nearer_one():
    assert changes(holders=[12, *range(1, 10)], leaving={0: True}) == []


def test_a_server_that_has_bid_is_invited_to_that_slot():
    assert set(changes(vacant=[0, 1], bids=[(1, 10)])) == {Change(1, KEYS[10], True), Change(0, KEYS[11], True)}


def test_a_returning_server_leaves_a_vacancy_to_a_free_stand_in():
    assert changes(holders=[10, *range(1, 10)], vacant=[5], kept={0: 0}) == [Change(5, KEYS[11], True)]


def test_with_no_free_stand_in_returning_servers_take_their_own_slots_to_free_some():
    found = changes(holders=[10, 11, *range(2, 10)], vacant=[4, 5], away=[12, 13], kept={0: 1, 1: 0})
    assert set(found) == {Change(1, KEYS[0], True), Change(0, KEYS[1], True)}


def test_a_server_with_an_empty_disk_does_not_take_the_slot_of_one_that_is_away():
    assert changes(holders=[10, 11, *range(2, 10)], away=[0], homes={0: 0, 1: 1}) == [Change(1, KEYS[1], False)]
    assert changes(holders=[10, 11, *range(2, 10)], away=[0], homes={0: 0}) == [Change(1, KEYS[1], False)]


def test_a_vacancy_is_filled_even_if_that_takes_a_server_from_its_own_slot():
    found = changes(holders=[10, *range(1, 10)], vacant=[5], away=[11, 12, 13], leaving={10: True})
    assert found == [Change(5, KEYS[0], True)]


def test_a_stand_in_that_has_taken_too_much_is_relieved_only_by_one_with_room():
    holders = [10, *range(1, 10)]
    assert changes(holders, away=[0], room={10: -1, 11: 0, 12: 1, 13: 0}) == [Change(0, KEYS[12], False)]
    assert changes(holders, away=[0], room={10: -1, 11: 0, 12: 0, 13: 0}, kept={11: 0}) == []
    assert changes(room={0: -1}) == []


def test_a_server_that_returns_with_its_shares_does_not_wait_for_one_that_is_refilling():
    found = changes(holders=[10, 11, *range(2, 10)], homes={0: 0, 1: 1}, aim={0: 0}, kept={1: 1})
    assert found == [Change(1, KEYS[1], False)]
