"""`model/combining.py` is safe as it stands, and not without any of its rules."""

import pytest

from model import combining

FAILURES = {
    "base": ("applied twice", "the next save did not settle it"),
    "distinct": ("applied twice",),
    "not own": ("applied twice",),
    "listed": ("applied twice",),
    "declined": ("applied although it failed",),
    "looks": ("applied twice",),
    "receipt": ("not where its caller was told",),
    "open": ("applied although it failed",),
}


def test_a_combined_append_applies_once_with_a_true_outcome():
    failure, outcomes = combining.search()
    assert failure == "" and outcomes >= {0, 1, 2, "failed", "unknown"}


@pytest.mark.parametrize("rule", combining.RULES)
def test_each_rule_is_needed(rule):
    assert combining.search(rule)[0] in FAILURES[rule]
