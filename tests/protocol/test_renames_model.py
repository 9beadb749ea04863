"""The model of a rename over a file is safe with all its rules, and with no fewer."""

import pytest

from model.renames import RULES, any_failure


def test_name_and_caps_agree_after_every_step():
    assert any_failure()[0] == ""


@pytest.mark.parametrize("rule", RULES)
def test_each_rule_is_needed(rule):
    assert any_failure(rule)[0]
