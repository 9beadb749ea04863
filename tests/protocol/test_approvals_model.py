"""`model/approvals.py` is safe as it stands, and not without any of its rules."""

import pytest

from model import approvals


def test_a_thief_harms_at_most_three_servers_however_many_rosters_they_sign():
    assert approvals.any_failure() == ""
    assert approvals.run(0)[1] > 0


@pytest.mark.parametrize("rule", approvals.RULES)
def test_a_thief_wins_without_any_one_rule_of_approvals(rule):
    assert approvals.any_failure(rule)
