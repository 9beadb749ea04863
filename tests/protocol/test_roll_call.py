import pytest

from model.roll_calls import exhaust_roll_calls
from tenfold.protocol.membership.roll_call import FRESH_S, RollCall
from tests.protocol.test_duty import FIRST, KEYS
from tests.simulation.planted import edit


@pytest.mark.parametrize("size", [11, 14, 21])
def test_a_roll_call_gives_up_exactly_the_holders_that_block_saves(size):
    assert exhaust_roll_calls(size).failure == ""


@pytest.mark.parametrize(
    ("method", "old", "new", "failure"),
    [
        ("_blockers", "if is_short or", "if True or", "saves go through"),
        ("_blockers", "if is_short or", "if", "missed"),
        ("RollCall.deadlines", "max(others_s, call.usual_s)", "others_s", "merely slow"),
        ("RollCall.deadlines", "max(others_s, call.usual_s)", "call.usual_s", "cut off"),
    ],
)
def test_the_model_of_roll_calls_catches_a_missing_rule(method, old, new, failure):
    with edit(f"protocol.membership.roll_call:{method}", old, new)():
        assert exhaust_roll_calls(21).failure == failure


def called(refusing):
    roll_call = RollCall()
    for key in KEYS:
        roll_call.note_question(key, 0.01, 0.0)
        (roll_call.note_failure if key in refusing else roll_call.note_answer)(key, 0.01)
    return roll_call


def test_one_call_serves_every_group_for_a_moment():
    roll_call = called(KEYS[:4])
    assert (roll_call.due(KEYS, FRESH_S / 2), roll_call.due(KEYS, 2 * FRESH_S)) == ([], list(KEYS))


def test_a_sign_of_life_from_one_of_four_silent_holders_spares_them_all():
    roll_call = called(KEYS[:4])
    assert roll_call.blockers(FIRST, 0.5) == set(KEYS[:4])
    roll_call.note_answer(KEYS[0], 0.6)
    assert not roll_call.blockers(FIRST, 0.7)


def test_holders_that_answer_one_after_another_are_waited_for_while_the_councillors_are_prompt():
    roll_call = RollCall()
    for key in KEYS:
        roll_call.note_question(key, 0.01, 0.0)
    for key in KEYS[10:]:
        roll_call.note_answer(key, 0.01)
    for place, key in enumerate(KEYS[:10], 1):
        assert not roll_call.blockers(FIRST, 0.2 * place)
        roll_call.note_answer(key, 0.2 * place)


def test_the_silence_of_an_old_call_does_not_count_in_a_new_one():
    roll_call = called(KEYS[:4])
    assert not roll_call.blockers(FIRST, 60.0)
    for key in KEYS:
        roll_call.note_question(key, 0.01, 60.0)
    for key in KEYS[4:]:
        roll_call.note_answer(key, 60.01)
    assert not roll_call.blockers(FIRST, 60.1)
