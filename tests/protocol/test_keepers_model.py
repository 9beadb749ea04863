"""`model/keepers.py` is safe as it stands, and not without any of its rules."""

import pytest

from model import keepers


def test_a_former_keepers_seed_wins_nothing_and_rivals_can_be_mended():
    assert keepers.any_failure() == ""


@pytest.mark.parametrize("rule", keepers.RULES)
def test_each_rule_is_needed(rule):
    assert keepers.any_failure(rule)
