"""A quick run of `model/chunks.py`. `python -m model.chunks` is the long one."""

import pytest

from model.chunks import Setup, exhaust

WITH_A_LIAR, WITH_LOSSES = Setup(edits=2, liars=1), Setup(edits=1, losses=2)


@pytest.mark.parametrize("setup", [WITH_A_LIAR, WITH_LOSSES])
def test_no_chunk_of_a_saved_version_is_short_of_shares(setup):
    result = exhaust(setup)
    assert (result.failure, result.trace) == ("", ())
    assert result.saves


@pytest.mark.parametrize(
    ("rule", "setup", "failure"),
    [
        ("saved-base", WITH_A_LIAR, "a changed chunk is on too few"),
        ("proved-base", WITH_A_LIAR, "a changed chunk is on too few"),
        ("fetch-changes", WITH_LOSSES, "a changed chunk is on too few"),
        ("keep-older", WITH_A_LIAR, "a saved chunk is given up"),
        ("saved-replaces", WITH_A_LIAR, "a saved chunk is given up"),
        ("other-versions", WITH_LOSSES, "a saved chunk stays out of reach"),
    ],
)
def test_the_search_finds_a_fault_without_a_rule(rule, setup, failure):
    assert exhaust(setup._replace(without=rule)).failure == failure
