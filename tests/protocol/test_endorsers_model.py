"""An endorser may sign on the strength of an earlier publication, although three councillors lie."""

import pytest

from model.endorsers import TWO_SLOTS, UNPUBLISHED, Setup, failures, outcomes


@pytest.mark.parametrize("majority", [5, 6])
def test_reusing_a_publication_leads_to_nothing_new(majority):
    assert outcomes(Setup(majority)) == outcomes(Setup(majority, reuses=False))


def test_nothing_goes_wrong_if_two_publications_share_an_honest_councillor():
    assert not failures(Setup(6))


def test_both_views_must_be_checked():
    assert UNPUBLISHED in failures(Setup(6, checks_publication=False))
    assert TWO_SLOTS in failures(Setup(6, checks_own_view=False))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two bare majorities may share only liars")
def test_a_liar_gets_no_second_slot_from_the_other_half_of_a_split_council():
    assert not failures(Setup(5))
