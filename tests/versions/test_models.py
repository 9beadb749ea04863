"""Each model passes with every rule, and fails without any one."""

import pytest

from model import leaving, seen_dates, wearing


def test_seen_dates_overrule_only_wrong_times():
    result = seen_dates.exhaust_seen_dates()
    assert not result.failure and result.saves > 1000


@pytest.mark.parametrize("mistake", seen_dates.MISTAKES)
def test_not_with_any_one_mistake(mistake):
    failure = seen_dates.exhaust_seen_dates(seen_dates.MISTAKES[mistake]).failure
    assert failure == ("upheld" if mistake == "it takes seven" else "overruled")


def test_leavers_take_no_saved_version_away_that_readers_may_need():
    result = leaving.exhaust_leaving()
    assert not result.failure and result.saves > 100


@pytest.mark.parametrize("rule", leaving.RULES)
def test_leavers_need_every_rule(rule):
    assert leaving.exhaust_leaving(rule).failure == ("stuck" if rule == "passing" else "lost")


@pytest.mark.parametrize("without", ["", *wearing.RULES, *wearing.LIARS_RULES])
def test_swapped_disks_outlast_a_liar_only_with_every_rule(without):
    assert bool(wearing.exhaust(without, liars=1)[1]) == bool(without)
