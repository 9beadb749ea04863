"""A certified drop of the old council hides no published change."""

import pytest

from model.dropping import RULES, misses_a_change

COUNCILS = [((0, 1, 2), (2, 3, 4)), ((0, 1, 2), (3, 4, 5)), ((0, 1, 2), (0, 1, 2, 3, 4))]


@pytest.mark.parametrize(("old", "new"), COUNCILS)
def test_a_poll_of_the_new_council_finds_every_published_change(old, new):
    assert not misses_a_change(old, new)


@pytest.mark.parametrize("rule", RULES)
def test_a_drop_hides_a_change_without_any_one_rule(rule):
    assert misses_a_change(*COUNCILS[0], without=rule)
