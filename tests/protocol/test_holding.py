"""The pure rules of holds, one at a time. `test_holding_model.py` has them together."""

import itertools

import pytest

from tenfold.protocol.file import holding
from tenfold.protocol.file.holding import DAY_S, NO_NIGHTS, Nights

NIGHT = 20_000
MIDNIGHT_S = NIGHT * DAY_S


def test_a_midnight_is_held_for_seven_days_after_the_last_theft_that_leaves_no_later_one():
    theft_s = MIDNIGHT_S + 26 * 3600
    assert Nights(1, NIGHT).are_held(theft_s + 7 * DAY_S - 1) and NIGHT in holding.nights_held(theft_s + 7 * DAY_S - 1)
    assert not Nights(1, NIGHT).are_held(theft_s + 7 * DAY_S) and NIGHT not in holding.nights_held(theft_s + 7 * DAY_S)


def test_a_hold_from_a_clock_that_was_far_ahead_is_not_charged():
    assert not Nights(1, NIGHT + 400).are_held(MIDNIGHT_S)


def test_joining_spans_invents_no_midnight_outside_them():
    spans = [NO_NIGHTS, Nights(3, 2), Nights(12, 11), Nights(8, 9), Nights(5, 8)]
    for one, other in itertools.product(spans, repeat=2):
        joined = one.joined(other)
        assert all(joined.covers(night) == (one.covers(night) or other.covers(night)) for night in range(1, 15))
        assert bool(joined.last) == bool(one.last or other.last)


@pytest.mark.parametrize("lies", list(itertools.product((-(10**9), 10**9), repeat=3)))
def test_three_liars_do_not_move_the_time_that_a_device_signs_by(lies):
    assert holding.grid_time_s(1000, [*lies, 50, 50, 50, 50]) == 1050


@pytest.mark.parametrize(("before_s", "day"), [(3601, NIGHT - 1), (3600, NIGHT), (-1, NIGHT)])
def test_a_later_day_that_a_device_has_read_counts_only_in_the_hour_before_it(before_s, day):
    assert holding.day_to_sign(MIDNIGHT_S - before_s, NIGHT + 99) == day
