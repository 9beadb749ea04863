"""No rule both shows only what stays, with three liars, and lets seven honest holders decide every unfinished save."""

import pytest

from model import deciding, fencing, locking
from model.deciding import Heard, answer_sets, may_pass_over, undecidable
from tenfold.protocol.file.reading import Verdict
from tests.protocol.test_reading import V1, V2, chosen


def in_time(stuck):
    return sorted({heard.in_time for heard in stuck})


def test_seven_answers_decide_every_unfinished_save_only_if_nobody_may_lie():
    assert undecidable(7, liars=0) == []
    assert in_time(undecidable(7, liars=1)) == [3, 4]
    assert in_time(undecidable(7, liars=3)) == [1, 2, 3, 4, 5, 6]


def test_no_round_among_seven_holders_decides_a_save_that_reached_one_or_two():
    for_good = [heard for heard in undecidable(7, liars=3) if heard.short]
    assert set(for_good) == {Heard(1, 0, 6), Heard(1, 1, 5), Heard(2, 0, 5)}
    assert not any(heard.short for heard in undecidable(9, liars=3))


def test_even_ten_answers_need_a_further_round_if_four_to_six_knew_it_in_time():
    assert in_time(undecidable(10, liars=3)) == [4, 5, 6]


def test_a_reader_hears_the_same_after_another_was_shown_the_save_as_after_its_writer_died_at_once():
    """Holders 0 to 2 miss the save, and 3 to 5 lie. The first reader hears 3 to 9, and the second 0 to 6."""
    to_first = ["12"] * 7
    to_second = ["1"] * 3 + ["1"] * 3 + to_first[3:4]
    reached_one = ["1"] * 6 + ["12"]
    assert chosen(" ".join(to_first)) == V2
    assert to_second == reached_one and chosen(" ".join(reached_one), overdue=True) == Verdict.SHORT


@pytest.mark.parametrize("count", [7, 8, 9, 10])
def test_readers_pass_a_version_over_exactly_where_the_model_allows_it(count):
    for heard in answer_sets(count):
        told = "12c " * heard.in_time + "12cl " * heard.late + "1c " * heard.lacks
        assert (chosen(told, overdue=True, floor=V1.version) == V1) == may_pass_over(heard, liars=3), heard


def test_the_search_finds_no_such_answers_if_a_save_took_nine_acknowledgements(monkeypatch):
    monkeypatch.setattr(deciding, "QUORUM", 9)
    assert not any(heard.short for heard in undecidable(7, liars=3))


def test_four_shares_among_seven_answers_can_be_neither_passed_over_nor_shown_safely():
    """The silent three may have made it a save. And three of the four may lie, which leaves one share."""
    heard = Heard(4, 0, 3)
    assert not may_pass_over(heard, liars=0)
    assert min(in_time for in_time, _ in deciding.worlds(heard, liars=3)) < deciding.NEEDED_SHARES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="four honest holders and three full disks look the same")
def test_what_is_shown_from_four_shares_stays_although_three_of_them_lie():
    shown, later = chosen("12 12 12 12 1d 1d 1d", overdue=True), chosen("1 1 1 1 1 1 1", overdue=True)
    assert (shown, later) != (V2, V1)


def test_one_round_of_fences_survives_three_faults_and_no_rule_survives_four():
    assert fencing.is_safe(fencing.rule, faults=3) and not fencing.is_safe(fencing.three_make_a_base, faults=3)
    assert (fencing.undecidable(faults=3), fencing.undecidable(faults=4)) == ([], [fencing.Heard(6, 4)])


def test_with_locks_three_liars_drop_nothing_and_ten_honest_holders_always_decide():
    assert locking.failure() == ""


@pytest.mark.parametrize("bug", locking.BUGS)
def test_each_rule_of_locking_is_needed(bug):
    assert locking.failure(bug)


def test_an_upgrade_without_liars_drops_nothing_and_stalls_only_on_three_copies_of_the_rival():
    found = {(fault, world.rivals) for fault, world in locking.faults(0, is_upgrading=True)}
    assert found == {(locking.UNDECIDED, 3)}


@pytest.mark.parametrize(("liars", "bug"), [(1, ""), *((0, bug) for bug in locking.UPGRADE_BUGS)])
def test_one_liar_or_a_weaker_rule_lets_a_writer_of_the_last_release_drop_what_was_shown(liars, bug):
    assert locking.OLD_WRITER_DROPS in dict(locking.faults(liars, bug, is_upgrading=True))
