"""Failing saves on new disks wear no file away, and each part of the rule is needed for that."""

import pytest

from model import wearing


def test_some_version_always_has_enough_shares():
    count, failure = wearing.exhaust()
    assert count > 1000 and not failure


@pytest.mark.parametrize("rule", wearing.RULES)
def test_the_file_is_lost_without(rule):
    assert wearing.exhaust(rule)[1]
