"""The model of an unsharing finds no leak, and finds one when any rule is left out."""

import pytest

from model.unsharing import RULES, exhaust_unsharing


def test_no_old_cap_reaches_a_tree_whose_unsharing_has_succeeded():
    result = exhaust_unsharing(moves=1)
    assert result.saves and not result.failure, result.trace


@pytest.mark.parametrize("rule", RULES)
def test_every_rule_is_needed(rule):
    assert exhaust_unsharing(moves=1, without=rule).failure
