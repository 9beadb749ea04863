"""`model/notices.py` is safe as it stands, and not without any of its rules."""

import pytest

from model import notices


def test_three_liars_cannot_have_a_twin_displace_a_save_that_has_returned():
    assert notices.any_failure() == ""


@pytest.mark.parametrize("rule", notices.RULES)
def test_each_rule_is_needed(rule):
    assert notices.any_failure(rule) == "a confirmed version is dropped"
