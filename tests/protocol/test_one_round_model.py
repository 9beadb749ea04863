"""`model/one_round.py`: which acknowledgements could tell twins apart with no second round."""

from itertools import product

import pytest

from model import fast_path
from model.one_round import RULES, ambiguity, most_silent, overlap


@pytest.mark.parametrize("rule", RULES)
def test_confirming_sets_must_share_more_than_twice_the_liars_plus_the_silent(rule):
    for liars in range(4):
        assert most_silent(rule, liars) == max(overlap(rule) - 2 * liars, 0) - 1


def test_four_rules_survive_three_liars_and_only_all_ten_decides_from_seven_answers():
    safe = {rule: most for rule in RULES if (most := most_silent(rule, 3)) >= 0}
    assert safe == {"a named seven": 0, "eight of a named nine": 0, "any nine": 1, "all ten": 3}


def test_three_liars_and_one_lost_disk_tie_a_named_nine_at_four():
    sides = ambiguity("eight of a named nine", liars=3, silent=1)
    assert [len(side - {9}) for side in sides] == [4, 4]


def test_it_agrees_with_the_count_for_holders_that_are_alike():
    quorums = {"any seven": 7, "any eight": 8, "any nine": 9, "all ten": 10}
    for rule, liars, silent in product(quorums, range(4), range(4)):
        assert bool(ambiguity(rule, liars, silent)) == bool(fast_path.ambiguity(quorums[rule], liars, silent))
