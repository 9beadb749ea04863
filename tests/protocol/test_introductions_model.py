"""`model/introductions.py` is safe as it stands, and not without any of its rules."""

import pytest

from model import introductions


def test_a_lying_introducer_floods_nobody_and_strands_no_caller():
    assert introductions.any_failure() == ""


@pytest.mark.parametrize("rule", introductions.RULES)
def test_each_rule_is_needed(rule):
    expected = introductions.STRANDED if rule in ("turn", "again", "once") else introductions.FLOOD
    assert introductions.any_failure(rule) == expected
