"""`model/early_return.py`: each way to return sooner undoes a save, and seven stored notices prevent that."""

import pytest

from model.early_return import (
    CONFLICT,
    COUNTEREXAMPLES,
    DESIGNS,
    KEPT,
    LOST,
    UNAVAILABLE,
    blind_joins,
    fate_after_early_return,
    fates_after_notices,
    four_denials,
    played,
    refuted_doubts,
)

UNDONE = {
    "blind joins": LOST,
    "refuted doubts": LOST,
    "four denials": CONFLICT,
    "lost votes": CONFLICT,
    "flipped votes": CONFLICT,
}


def test_every_design_has_a_counterexample_with_at_most_three_liars():
    assert {design for (design, _), (_, liars, _) in COUNTEREXAMPLES.items() if liars <= 3} == set(DESIGNS)


@pytest.mark.parametrize(("design", "name"), COUNTEREXAMPLES)
def test_a_save_that_returns_before_its_notice_is_undone(design, name):
    assert fate_after_early_return(design, *COUNTEREXAMPLES[design, name]) == UNDONE[name]


@pytest.mark.parametrize(("design", "name"), COUNTEREXAMPLES)
def test_no_writer_passes_that_save_over_whichever_seven_have_its_notice(design, name):
    has_two_shares = name == "refuted doubts" or (design, name) == ("permits", "blind joins")
    assert fates_after_notices(*COUNTEREXAMPLES[design, name]) == {UNAVAILABLE if has_two_shares else KEPT}


def test_the_save_that_permits_lose_is_read_again_once_a_crashed_holder_restarts():
    history, liars, missed = COUNTEREXAMPLES["permits", "blind joins"]

    def with_restart(group):
        history(group)
        group.come_back(0)

    assert fates_after_notices(with_restart, liars, missed) == {KEPT}


def test_six_notices_would_be_too_few():
    assert LOST in fates_after_notices(*COUNTEREXAMPLES["any nine", "blind joins"], notices=6)


@pytest.mark.parametrize("history", [blind_joins, refuted_doubts, four_denials])
def test_three_liars_alone_cannot_deny_a_save_that_all_ten_acknowledged(history):
    assert fate_after_early_return("all ten", history, liars=3, missed=0) == KEPT
    assert fate_after_early_return("all ten", history, liars=3, missed=1) is None


def test_blind_joins_beat_notices_too_while_every_honest_holder_of_one_is_away():
    """The threat model admits this for joins from fewer than seven sources."""
    group = played(*COUNTEREXAMPLES["permits", "blind joins"], noticed=range(7))
    group.silent = {4}
    assert group.fate() == UNAVAILABLE
    group.silent = {4, 5}
    assert group.fate() == LOST
