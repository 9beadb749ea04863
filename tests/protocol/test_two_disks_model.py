"""`model/two_disks.py` is safe as it stands, and finds each planted fault."""

import pytest

from model.two_disks import ACCUSES, APART_RULES, FORGETS, RULES, Setting, search


@pytest.mark.parametrize("is_apart", [False, True])
def test_a_confirmed_notice_outlasts_a_power_cut_with_either_folder_lost_or_restored(is_apart):
    assert search(Setting(is_apart, saves="a"))[1] == []


@pytest.mark.parametrize("rule", RULES)
def test_each_rule_for_notes_is_needed(rule):
    assert search(Setting(is_apart=False, without=rule))[1] == [ACCUSES if rule == "lag" else FORGETS]


@pytest.mark.parametrize("rule", APART_RULES)
def test_each_rule_for_a_log_that_lies_apart_is_needed(rule):
    assert search(Setting(is_apart=True, without=rule, saves="a"))[1]
