"""`model/twins.py`, which runs the product's own rules, and that it fails without each of them."""

import pytest

from model import twins


@pytest.mark.parametrize("higher", [twins.HIGH, twins.FOLLOWER], ids=["same number", "follower"])
def test_no_answers_make_the_rules_lose_a_confirmed_twin(higher):
    assert twins.Search((twins.LOW, higher)).failure() == ""
