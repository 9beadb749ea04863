"""`model/early_polls.py`: a poll may leave with the notice, and no sooner."""

import pytest

from model.early_polls import BEFORE_CALL, COUNTING_WRITES, WITH_NOTICE, WITH_REQUEST, added

UNKNOWING = "joins from 4 without it"


@pytest.mark.parametrize("council", [11, 14, 15, 21])
def test_a_poll_with_the_notice_adds_no_history(council):
    assert not added(WITH_NOTICE, council)


def test_it_needs_three_answers_to_spare():
    assert (UNKNOWING, "begins", "arrives", "returns") in added(WITH_NOTICE, 15, spare=2)


def test_one_with_the_write_confirms_a_save_that_slept_through_a_replacement():
    assert ("begins", UNKNOWING, "arrives", "returns") in added(WITH_REQUEST, 15)


def test_the_answers_to_the_write_must_not_be_added_to_it():
    assert ("begins", UNKNOWING, "arrives", "returns") in added(COUNTING_WRITES)


def test_members_could_tell_only_one_that_left_before_the_call():
    assert not added(WITH_REQUEST, 15, seen_by_members=True)
    assert (UNKNOWING, "begins", "returns") in added(BEFORE_CALL, 15, seen_by_members=True)
