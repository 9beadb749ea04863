"""No key erases what files contained at midnight, and each rule of holds and of their repair is needed for that."""

import pytest

from model import holding
from tenfold.protocol.file import vouching
from tenfold.protocol.file.holding import DAY_S, NO_NIGHTS, Nights

LATE_SEEDS = {"ask-again": 27, "compare-unsettled": 36, "older-copies": 43}
"""They are tried first, to save time."""
NOON_S = 100 * DAY_S + DAY_S // 2


def test_the_tree_of_the_midnight_before_a_theft_can_be_read_for_seven_days():
    result = holding.wander(range(20))
    assert not result.failure and result.saves > 200


@pytest.mark.parametrize("rule", holding.RULES)
def test_the_promise_of_holds_fails_without(rule):
    assert holding.wander([LATE_SEEDS.get(rule, 0), *range(1, 100)], rule).failure


def test_that_tree_can_also_be_read_after_races_with_claims_and_outages_of_four():
    result = holding.wander(range(10), is_rough=True)
    assert not result.failure and result.saves > 200


@pytest.mark.parametrize("rule", holding.ROUGH_RULES)
def test_the_promise_of_holds_fails_amid_claims_without(rule):
    assert holding.wander([LATE_SEEDS.get(rule, 0), *range(1, 100)], rule, is_rough=True).failure


@pytest.mark.parametrize("lie", [vouching.since(0), Nights(1, 2), Nights(3, 2), Nights(-5, 1 << 62)])
def test_three_liars_add_no_midnight_to_what_an_honest_holder_lists(lie):
    assert vouching.vouched([lie] * 3) == NO_NIGHTS
    assert vouching.vouched([lie] * 3 + [Nights(98, 99)]) in (NO_NIGHTS, Nights(98, 99))


def test_a_version_that_is_held_for_no_midnight_is_passed_on_too():
    own = Nights(101, 100)
    assert vouching.to_adopt(vouching.vouched([own] * 4), NOON_S) == own
    assert vouching.falls_short(NO_NIGHTS, vouching.owed(own, [own] * 3, 0), NOON_S)
    assert not vouching.falls_short(own, vouching.owed(own, [own] * 3, 0), NOON_S)


def test_around_midnight_only_the_saved_one_of_the_versions_that_others_still_have_is_adopted():
    for now_s in 101 * DAY_S - 1800, 101 * DAY_S + 1800:
        assert vouching.to_adopt(vouching.since(100), now_s) == NO_NIGHTS
        assert vouching.to_adopt(vouching.since(100), now_s, is_saved=True) == Nights(101, 101)
        assert vouching.to_adopt(Nights(101, 101), now_s) == Nights(101, 101)


def test_a_new_disk_that_has_no_sure_date_yet_owes_nothing_that_its_successor_has():
    assert not vouching.falls_short(Nights(99, 100), Nights(99, 100), 0)


def test_nothing_is_owed_of_a_copy_that_came_today_or_of_a_hold_that_has_ended():
    for own in vouching.since(100), Nights(50, 92):
        assert not vouching.falls_short(NO_NIGHTS, vouching.owed(own, [own] * 9, 0), NOON_S)
    assert vouching.falls_short(NO_NIGHTS, vouching.owed(Nights(50, 93), [], 3), NOON_S)
