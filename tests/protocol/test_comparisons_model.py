"""`model/comparisons.py` is safe as it stands, and not without any of its rules."""

import pytest

from model import comparisons


def test_a_joiner_learns_all_that_honest_sources_knew_while_files_change_and_three_lie():
    assert comparisons.any_failure() == ""


@pytest.mark.parametrize("rule", comparisons.RULES)
def test_a_joiner_misses_something_without_any_one_rule_of_comparing(rule):
    assert comparisons.any_failure(rule)
