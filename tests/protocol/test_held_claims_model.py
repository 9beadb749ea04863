"""`model/held_claims.py` has no fault as it stands, and has one without any of its rules."""

import pytest

from model.held_claims import RULES, search

FAULTS = {
    "hold": "a prompt notice is overtaken",
    "timer": "a claim waits too long",
    "no renewal": "a claim waits too long",
    "last notice": "a prompt notice is overtaken",
    "fresh grant": "a grant hides a save",
    "in time": "a grant hides a save",
}


def test_a_hold_hides_no_save_and_ends_soon():
    assert search()[1] == []


@pytest.mark.parametrize("rule", RULES)
def test_each_rule_is_needed(rule):
    assert search(rule)[1] == [FAULTS[rule]]
