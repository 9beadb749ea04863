"""When the votes against a version end its midnights."""

import random

import pytest

from model import midnights
from tenfold.format.statements import Version
from tenfold.protocol.file import testimony
from tenfold.protocol.file.holding import NO_NIGHTS, Nights
from tenfold.protocol.file.vouching import since

OLD, NEW, OTHER = (Version(number, bytes([number]) * 32) for number in (1, 2, 3))
LATE = {OLD: Nights(10, 13), NEW: since(13)}
"""A holder that was off from day 10 to day 13."""
PRESENT = {OLD: Nights(10, 10), NEW: since(10)}


def left(*lists, whole=None):
    return testimony.Testimony(lists, whole).until_outlived(OLD, Nights(10, 13))


def test_a_version_keeps_only_the_midnights_before_seven_had_the_next():
    assert left(*[LATE] * 3, *[PRESENT] * 7) == Nights(10, 10)
    assert left(*[{NEW: since(9)}] * 7) == NO_NIGHTS


def test_six_that_had_the_next_version_outlive_nothing():
    assert left(*[LATE] * 4, *[PRESENT] * 6) == Nights(10, 13)
    assert left(*[PRESENT] * 6, *[{OTHER: since(10)}] * 3) == Nights(10, 13)


def test_an_unconfirmed_save_on_all_ten_outlives_nothing_although_three_deny_what_lay_beneath():
    both = {OLD: Nights(10, 13), NEW: Nights(11, 13)}
    assert left(*[both] * 7, *[{NEW: since(0)}] * 3) == Nights(10, 13)


def test_a_holder_frees_nothing_for_a_version_that_it_has_only_in_part():
    assert left(*[PRESENT] * 9, whole={OTHER}) == Nights(10, 13)
    assert left(*[PRESENT] * 9, whole={NEW}) == Nights(10, 10)


@pytest.mark.parametrize("lie", [0, 99])
def test_three_liars_do_not_change_a_versions_number(lie):
    false = {Version(lie, OLD.id): Nights(10, 13)}
    assert testimony.Testimony([LATE] * 4 + [false] * 3).numbered(OLD.id) == OLD
    assert testimony.Testimony([LATE] + [false] * 3).numbered(OLD.id) >= OLD


def is_outlived(lists, version, night):
    """The rule, word for word."""

    def denies(listed):
        has_later = any(one > version and nights.first <= night for one, nights in listed.items())
        return has_later and all(nights.last < night for one, nights in listed.items() if one <= version)

    later = {one for listed in lists for one in listed if one > version}
    is_on_seven = any(sum(one in listed and listed[one].first <= night for listed in lists) >= 7 for one in later)
    return is_on_seven and sum(map(denies, lists)) >= 4


def test_the_tables_give_what_the_rule_says():
    draw, versions = random.Random(0), [Version(number, bytes(32)) for number in range(4)]
    for _ in range(300):
        spans = [[Nights(first, first + draw.randrange(2)) for first in (at + 1, at + 2)] for at in range(4)]
        lists = [{v: draw.choice(spans[v.sequence]) for v in versions if draw.random() < 0.8} for _ in range(10)]
        for version in versions:
            kept = testimony.Testimony(lists).until_outlived(version, Nights(1, 9))
            assert all(kept.covers(night) != is_outlived(lists, version, night) for night in range(1, 10))


def test_honest_holders_give_each_midnight_its_version_through_races_and_outages():
    result = midnights.wander(range(10))
    assert not result.failure and result.saves > 300


@pytest.mark.parametrize("rule", midnights.RULES)
def test_a_midnight_gets_a_false_version_without(rule):
    assert midnights.wander(range(30), rule).failure
