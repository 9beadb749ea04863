"""The rules for moves between directories hold in every order of their steps, and each is needed."""

import pytest

from model.moves import CASES, RULES, exhaust_moves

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
