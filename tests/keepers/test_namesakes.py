"""Whoever the keeper means is shut out and stays out, and nobody else is."""

import shutil
from pathlib import Path
from unittest import mock

import pytest

from model.keepers import FIRST, signer
from tenfold.admin.census import Census
from tenfold.config import key_file
from tenfold.config.cooperative import Cooperative
from tenfold.config.members import Member, Members, with_inherited
from tenfold.errors import BadInputError
from tenfold.format.authors import make_badge
from tenfold.format.deed import Pass, Role
from tenfold.protocol.membership.enrolment import Enrolment
from tests.keepers.test_commands import run  # noqa: F401


@pytest.fixture
def coop(run, monkeypatch):  # noqa: F811
    monkeypatch.setattr(Census, "newer_moves", mock.AsyncMock(return_value=[]))
    return lambda *arguments, **options: run("coop", *arguments, **options)


def table(text):
    Path("table.csv").write_text(text)
    return "--table", "table.csv"


def opened(folder="cooperative"):
    with Cooperative.open(Path(folder)) as keeper:
        return keeper


def revoked():
    keeper = opened()
    return {one.name for one in keeper.members.all if one.key in keeper.roster.barred}


def test_a_rebuilt_list_takes_no_row_for_one_of_two_namesakes():
    keys = [signer(at).key for at in range(2)]
    enrolments = {
        key: [Enrolment(Pass.issue(FIRST, Role.MEMBER, key).raw, key, make_badge(FIRST, key, "Jun Ito"), 0, 0)]
        for key in keys
    }
    members = Members(with_inherited([], enrolments, [FIRST.key]))
    for row in "Jun Ito", "Jun Ito <ito@example.org>":
        with pytest.raises(BadInputError, match="say which"):
            members.of_rows([row])
    assert [members.meant_by(key.hex()).key for key in keys] == keys


def test_a_bare_name_is_not_taken_for_the_namesake_who_has_no_mail(coop):
    for name in "Jun Ito", "Jun Ito <ito@example.org>":
        coop("invite", name)
    for command in (
        ("revoke", "Jun Ito"),
        ("rekey", "Jun Ito"),
        ("code", "Jun Ito"),
        ("revoke", *table("name\nJun Ito")),
    ):
        said = coop(*command, code=2)
        assert "say which" in said
    coop("revoke", said.split("'")[3])
    assert revoked() == {"Jun Ito"}


@pytest.mark.parametrize("verb", ["revoke", "code", "invite"])
@pytest.mark.parametrize(
    ("text", "cause"),
    [("name,Kontakt\nJun,ito@example.org", "'Kontakt' is the mail"), ("Name;Surname\nJun;Sato", "'Surname'")],
)
def test_a_column_that_may_tell_namesakes_apart_is_not_passed_over(coop, verb, text, cause):
    coop("invite", "Jun <jun@example.org>")
    assert cause in coop(verb, *table(text), code=2)


@pytest.mark.parametrize(
    "text", [";Name\n;Amal\n", "Name;;\nAmal;;\n", "\tName\n\tAmal\n", "|Name (in full)|\n|Amal|\n"]
)
def test_the_separators_of_empty_columns_are_no_part_of_a_name(coop, text):
    coop("invite", *table(text))
    assert [one.name for one in opened().members.all] == ["Amal"]


@pytest.mark.parametrize("named", [["Sam"], ["Sam", "Kim"]])
def test_a_revocation_from_a_backup_outlasts_catching_up_and_shuts_nobody_else_out(coop, named):
    for name in "Sam", "Kim", "Lee", "Robin":
        coop("invite", name)
    coop("revoke", "Sam", "Lee")
    shutil.copytree("cooperative", "lost")
    for command in ("reinstate", "Sam"), ("reinstate", "Lee"), ("quota", "Robin", "500 GB"):
        coop(*command, "--dir", "lost")
    coop("revoke", *named)
    coop("quota", "Robin", "15 GB")
    said = coop("catch-up", "lost/roster")
    assert revoked() == {*named}
    assert "reinstated Lee" in said and "Robin is the servers': 500 GB" in said


def test_a_server_that_both_copies_have_rekeyed_gets_a_third_key(coop):
    for folder in shutil.copytree("cooperative", "lost"), "cooperative":
        coop("rekey", "s0", "--server", "--dir", folder)
    assert "rekeyed s0" in coop("catch-up", "lost/roster")
    key = opened().server_invitation("s0").keys.identity().signer.key
    assert key == opened().server("s0").signing_key != opened("lost").server("s0").signing_key


def test_a_member_whom_another_copy_has_invited_anew_is_revoked_too(coop):
    with Cooperative.open(Path("cooperative")) as keeper:
        keeper._keep_members([Member("Sam", signer(0).key, 10**9)])  # As a former keeper's member is listed.
    coop("code", "Sam", "--anew", "--dir", shutil.copytree("cooperative", "lost"))
    ids = {opened(folder).member("Sam").key for folder in ("cooperative", "lost")}
    coop("revoke", "Sam")
    assert len(ids) == 2 and ids == opened().roster.barred
    shutil.copy("cooperative/roster", "lost/roster")
    coop("reinstate", "Sam", "--dir", "lost")
    assert "reinstated Sam" in coop("catch-up", "lost/roster")
    coop("reinstate", "Sam")
    assert not opened().roster.barred


def test_no_code_is_printed_for_a_new_id_that_is_still_revoked(coop):
    with Cooperative.open(Path("cooperative")) as keeper:
        keeper._keep_members([Member("Sam", old := signer(0).key, 10**9)])
        keeper.revoke("Sam")
        keeper._issue(revoked=tuple(keeper.roster.barred - {old}))  # As release 0.6.0 reinstates him.
    assert "reinstate" in coop("code", "Sam", "--anew", code=2)
    coop("reinstate", "Sam")
    coop("code", "Sam", "--anew")


@pytest.mark.parametrize("later", ["cooperative", "lost"])
def test_catching_up_forgets_none_of_a_members_earlier_keys(coop, later):
    def keys(folder="cooperative"):
        return opened(folder).member_invitation("Zoë").keys

    for command in "invite", "rekey", "rekey":
        coop(command, "Zoë")
    for folder, quota in (shutil.copytree("cooperative", "lost"), "20 GB"), ("cooperative", "30 GB"):
        coop("quota", "Zoë", quota, "--dir", folder)
    coop("rekey", "Zoë", "--dir", later)
    before = keys(later)
    coop("catch-up", "lost/roster")
    assert (keys().device_seed, keys().former_seeds) == (before.device_seed, before.former_seeds)
    assert len(before.former_seeds) == 2


def test_two_copies_retirements_do_not_leave_nine_servers(coop):
    coop("admit", "mill", "--address", "127.0.0.1:31", "--disk", "1 TB")
    for folder, name in (shutil.copytree("cooperative", "lost"), "s0"), ("cooperative", "s1"):
        coop("retire", name, "--gone", "--dir", folder)
    assert "admit another" in coop("catch-up", "lost/roster", code=2)
    coop("admit", "barn", "--address", "127.0.0.1:32", "--disk", "1 TB")
    coop("catch-up", "lost/roster")
    assert [one.name for one in opened().roster.servers if one.retired] == ["s0", "s1"]


def test_the_present_passphrase_is_not_taken_for_a_new_one(coop, monkeypatch):
    Path("words").write_text("crème brûlée at noon")
    monkeypatch.setenv(key_file.PASSPHRASE_FILE, "words")
    coop("passphrase")
    assert "--new FILE" in coop("passphrase", code=2)


def test_neither_a_bare_row_nor_an_id_is_taken_for_one_whose_mail_is_another(coop):
    for name in "jun", "ito":
        coop("invite", f"Jun Ito <{name}@example.org>")
    assert "say which" in coop("revoke", *table("name,mail\nJun Ito,jun@example.org\nJun Ito,"), code=2)
    coop("rekey", "Jun Ito <jun@example.org>", "--id", opened().member("ito@example.org").key.hex(), code=2)


@pytest.fixture
def new_id(coop):
    """Sam's, from a copy of the folder that has invited him anew."""
    with Cooperative.open(Path("cooperative")) as keeper:
        keeper._keep_members([Member("Sam", signer(0).key, 10**9)])
    coop("code", "Sam", "--anew", "--dir", shutil.copytree("cooperative", "lost"))
    return opened("lost").member("Sam").key


def test_a_member_whom_another_copy_has_invited_anew_is_rekeyed(coop, new_id):
    with Cooperative.open(Path("cooperative")) as keeper:
        keeper.rekey("Sam")
    assert new_id in opened().roster.device_keys


def test_a_member_whom_another_copy_has_invited_anew_gets_the_quota_before_this_one_has_caught_up(coop, new_id):
    coop("quota", "Sam", "2 GB")
    assert opened().book.quota_of(new_id, 0) == 2 * 10**9


def test_that_copy_revokes_the_old_id_too_once_this_one_has_let_it_in(coop, new_id):
    with Cooperative.open(Path("cooperative")) as keeper:
        keeper.rekey("Sam")
    coop("catch-up", "cooperative/roster", "--dir", "lost")
    coop("revoke", "Sam", "--dir", "lost")
    assert opened("lost").roster.barred == {new_id, keeper.member("Sam").key}


def test_a_copy_that_has_invited_a_member_anew_revokes_the_old_id_too(coop, new_id):
    coop("revoke", "Sam", "--dir", "lost")
    assert opened("lost").roster.barred == {new_id, signer(0).key}
    coop("reinstate", "Sam", "--dir", "lost")
    assert opened("lost").roster.barred == {signer(0).key}


def test_a_backup_that_has_rekeyed_a_member_learns_that_they_were_invited_anew(coop):
    with Cooperative.open(Path("cooperative")) as keeper:
        keeper._keep_members([Member("Sam", signer(0).key, 10**9, inherited=True)])
    coop("code", "Sam", "--anew", "--dir", shutil.copytree("cooperative", "lost"))
    with Cooperative.open(Path("cooperative")) as keeper:
        keeper.rekey("Sam")
    said = coop("catch-up", "lost/roster")
    assert "invited Sam anew" in said and "reinstate" not in said
    keys, roster = opened().member_invitation("Sam").keys, opened().roster
    assert keys.identity().key == opened("lost").member("Sam").key and roster.barred == {signer(0).key}
    roster.check_admitted(keys.identity().admission, keys.identity().device.key)
