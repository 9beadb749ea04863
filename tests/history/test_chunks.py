"""Which copies a server may free while seven others have a saved version that it lacks."""

import pytest

from tests.history.checker import check
from tests.history.record import Change, History, Holding

ATTEMPT, RIVAL, NEWEST = ((number, f"id{number}") for number in (10, 20, 30))
GIVEN_UP = ["a saved chunk given up", "a move thinned a chunk"]


def objections(changes, *, kept, missing=(), known=RIVAL):
    """Ten servers hold `ATTEMPT` and then `RIVAL`, and seven of them `NEWEST`. The tenth then frees `ATTEMPT`."""

    def holding(at_s, slot, versions, known, missing=()):
        gaps = {(RIVAL, slot): list(missing)} if missing else {}
        shares, claimed = [(version, slot) for version in versions], RIVAL[0] if known == ATTEMPT else 0
        return Holding(at_s, f"s{slot}", "f", shares, known, missing=gaps, claimed=claimed, slot=slot, told=False)

    holdings = [holding(1, slot, [ATTEMPT], ATTEMPT) for slot in range(10)]
    holdings += [holding(2, slot, [ATTEMPT, RIVAL], RIVAL, missing if slot == 9 else ()) for slot in range(10)]
    holdings += [holding(3, slot, [ATTEMPT, RIVAL, NEWEST], NEWEST) for slot in range(7)]
    holdings.append(holding(4, 9, kept, known, missing))
    named = {version[1]: Change(base and base[1], 3, written, []) for version, (base, written) in changes.items()}
    return [violation.check for violation in check(History([], holdings, True, changes=named))]


REPEATED = {ATTEMPT: (None, [(0, 3)]), RIVAL: (None, [(0, 3)]), NEWEST: (ATTEMPT, [])}
IN_LINE = {ATTEMPT: (None, [(0, 3)]), RIVAL: (ATTEMPT, [(0, 1)]), NEWEST: (RIVAL, [(1, 1)])}


def test_a_server_may_free_an_overtaken_attempt_before_it_hears_of_the_repeat():
    assert not objections(REPEATED, kept=[RIVAL])


def test_it_may_not_free_the_attempt_once_it_knows_the_saved_repeat():
    assert objections(REPEATED, kept=[RIVAL], known=NEWEST) == GIVEN_UP


@pytest.mark.parametrize(("missing", "expected"), [([], []), ([(1, 1)], []), ([(2, 1)], GIVEN_UP)])
def test_a_server_that_lags_must_keep_each_chunk_that_later_versions_have_inherited(missing, expected):
    assert objections(IN_LINE, kept=[RIVAL], missing=missing) == expected
