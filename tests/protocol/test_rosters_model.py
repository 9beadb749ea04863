"""All of `model/rosters.py`."""

import pytest

from model.rosters import RULES, exhaust

FALSE, DODGED = "a false roster is taken", "a lowered quota is dodged"
FAILURES = FALSE, FALSE, DODGED, "a true roster is not taken", DODGED, "a machine never catches up"


def test_no_liar_and_no_old_folder_undoes_a_change():
    result = exhaust()
    assert (result.failure, result.trace) == ("", ())


@pytest.mark.parametrize(("rule", "failure"), list(zip(RULES, FAILURES, strict=True)))
def test_each_rule_is_needed(rule, failure):
    assert exhaust(rule).failure == failure
