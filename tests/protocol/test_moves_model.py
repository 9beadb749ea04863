"""The rules for moves between directories hold in every order of their steps, and each is needed."""

import pytest

from model.moves import CASES, RULES, exhaust_moves
from model.veils import DESIGNS, flaws, stuck_deaths

NEEDED = {
    "both-rows": ("removals", "no name"),
    "call-off": ("rivals for a source", "two names"),
    "first-stands": ("there and back", "two names"),
    "kept": ("there and back", "a wrong answer"),
    "mark-first": ("a ring of two", "a ring"),
    "rivals": ("a ring of two", "a ring"),
    "lost": ("lost disks", "two names"),
    "number": ("a revived source", "no name"),
}


@pytest.mark.parametrize("name", [name for name in CASES if name != "a ring of three"])  # That takes half a minute.
def test_everything_has_exactly_one_name_at_every_step(name):
    result = exhaust_moves(CASES[name])
    assert not result.failure, result.trace
    assert bool(result.saves) != CASES[name].reuses_keys


@pytest.mark.parametrize("rule", RULES)
def test_each_rule_is_needed(rule):
    name, failure = NEEDED[rule]
    assert exhaust_moves(CASES[name], rule).failure == failure


def test_a_veiled_rival_must_be_called_off():
    assert exhaust_moves(CASES["a veiled ring"], "rivals").failure == "a ring"


def test_every_design_leaks_or_waits_for_a_dead_mover_but_a_veil_leaks_only_if_the_verdict_was_being_sent():
    assert all(map(flaws, DESIGNS)) and (0, 0) in flaws("plain")["a leak"]
    assert flaws("veiled") == {"a leak": {(reached, 0) for reached in range(1, 6)}}


def test_splitting_the_number_among_the_holders_only_moves_the_leak():
    assert all(threshold in stuck_deaths(threshold) for threshold in range(1, 11))
    assert stuck_deaths(4) == [4, 5, 6]
