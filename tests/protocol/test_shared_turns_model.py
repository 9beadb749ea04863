"""`model/shared_turns.py` is safe as it stands, and not without any of its rules."""

import pytest

from model import shared_turns


def test_a_save_that_a_later_notice_covers_is_in_every_rivals_base():
    assert shared_turns.any_failure() == ""


@pytest.mark.parametrize("rule", shared_turns.RULES)
def test_each_rule_is_needed(rule):
    assert shared_turns.any_failure(rule) == "a confirmed edit is dropped"
