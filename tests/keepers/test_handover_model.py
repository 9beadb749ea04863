"""Enrolments outlast the departure of all their registrars, and copying lets no thief in."""

import pytest

from model.enrolments import FORGED, LOST, Setup, failures


def test_the_rules_hold_against_three_liars_and_a_thief():
    assert not failures(Setup())


def test_each_rule_is_needed():
    assert failures(Setup(leaver_needs=6)) == {LOST}
    assert failures(Setup(keeps_date=True)) == {FORGED}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a leaver owes only what four servers show it")
def test_a_leaver_waits_for_an_enrolment_whose_fourth_registrar_is_away():
    assert not failures(Setup(founders=4))
