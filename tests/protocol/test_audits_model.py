"""`model/audits.py` is safe as it stands, and not without any of its rules."""

import pytest

from model import audits


def test_no_honest_server_is_named_and_no_lost_share_escapes():
    assert audits.any_failure() == ""


@pytest.mark.parametrize("rule", audits.RULES)
def test_each_rule_is_needed(rule):
    assert audits.any_failure(rule) == (audits.ESCAPED if rule == "debt" else audits.FRAMED)
