"""`coop rekey` lends a member room to restore, and a later roster takes it back."""

import time

import pytest

from tenfold.config.cooperative import Cooperative
from tests.operations.test_rosters import copy_of, offer


@pytest.fixture
def keeper(tmp_path):
    Cooperative.found(tmp_path / "cooperative", [offer(f"s{n}", n + 1) for n in range(10)])
    with Cooperative.open(tmp_path / "cooperative") as cooperative:
        for name in "Ida", "Kit":
            cooperative.invite(name, 100)
        yield cooperative


def idas_quota_after(keeper, days, monkeypatch):
    later_s = time.time() + days * 86400
    monkeypatch.setattr(time, "time", lambda: later_s)
    keeper.set_quota("Kit", 200)
    return keeper.quota_of(keeper.member("Ida"))


def test_a_loan_lasts_nine_days_from_the_last_rekey(keeper, monkeypatch):
    keeper.rekey("Ida")
    assert idas_quota_after(keeper, 8, monkeypatch) == 300
    keeper.rekey("Ida")
    assert [idas_quota_after(keeper, days, monkeypatch) for days in (8, 1)] == [300, 100]
    assert not any(name.startswith("loan") for name in keeper.roster.sections)


def test_a_quota_that_the_keeper_sets_during_a_loan_stays(keeper, monkeypatch):
    keeper.rekey("Ida")
    keeper.set_quota("Ida", 250)
    assert idas_quota_after(keeper, 10, monkeypatch) == 250


def test_a_quota_that_another_copy_of_the_folder_has_set_outranks_a_loan(keeper, tmp_path):
    other = copy_of(keeper, tmp_path / "other")
    keeper.rekey("Ida")
    other.set_quota("Ida", 50)
    other.catch_up(keeper.roster, keeper.book.file())
    assert other.quota_of(other.member("Ida")) == 50


@pytest.mark.parametrize(("raised_to", "meanwhile"), [(200, 300), (300, 300), (400, 400)])
def test_a_raise_for_all_outlasts_a_loan(keeper, monkeypatch, raised_to, meanwhile):
    keeper.rekey("Ida")
    assert keeper.raise_quotas(raised_to) == 2
    assert [idas_quota_after(keeper, days, monkeypatch) for days in (1, 9)] == [meanwhile, raised_to]
