"""`model/permits.py` sends no twins as it stands, and does without any of its rules."""

import pytest

from model import permits


def test_copies_of_a_device_that_need_permits_send_no_twins():
    assert permits.search(unsteady=1)[1] == ""


@pytest.mark.parametrize("rule", permits.RULES)
def test_each_rule_is_needed(rule):
    assert permits.search(rule, unsteady=1)[1] == "twins are sent"
