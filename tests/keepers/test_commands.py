"""Passphrases, trustees' signatures and bad input: all that is refused before any server is asked."""

import json
import re
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from model import keepers as model
from tenfold.admin.estate import Heir
from tenfold.cli.main import main
from tenfold.config import key_file
from tenfold.config.cooperative import KEY_FILE, Cooperative, Offer
from tenfold.config.invitations import Invitation
from tenfold.config.proposal import read_proposal
from tenfold.config.trustees import code_of, read_code, read_trustees
from tenfold.errors import RefusedError
from tenfold.protocol.membership.enrolment import Enrolment
from tenfold.protocol.membership.keepers import NO_TERM, Succession
from tenfold.protocol.membership.takeover import Estate
from tests.live_grid import own_loopback


@pytest.fixture
def run(tmp_path, monkeypatch, capsys):
    """Returns what the command printed, or its error. There is a cooperative, and trustees' codes in `t0.txt`..."""

    def run(*arguments, code=0):
        key_file._unsealed.cache_clear()
        result, (out, err) = main(list(map(str, arguments))), capsys.readouterr()
        assert result == code, err
        return err if code else out.strip()

    monkeypatch.chdir(tmp_path)
    offers = [Offer(f"s{at}", f"{own_loopback()}:{at + 1}", 10**9, "") for at in range(10)]
    Cooperative.found(tmp_path / "cooperative", offers)
    for at in range(6):
        (tmp_path / f"t{at}.txt").write_text(run("trustee", "new", f"T{at}", "--dir", f"t{at}"))
    return run


FIVE = [f"t{at}.txt" for at in range(5)]


def name_trustees(folder, codes=FIVE):
    with Cooperative.open(folder) as cooperative:
        cooperative.name_trustees(read_trustees(codes), {})
    return cooperative


def propose(run, folder, *arguments, theft="--not-stolen"):
    """Returns a function by which a trustee signs."""
    mark = run("coop", "propose", "cooperative/roster", theft, "--dir", folder, *arguments).split()[-1]
    sign = "trustee", "sign", f"{folder}/succession.txt", "--fingerprint", mark
    return lambda at, code=0: run(*sign, "--dir", f"t{at}", code=code)


def consents(run, refusal, *trustees):
    """Their signatures of the request that a keeper's command has made."""
    sign = "trustee", "sign", "cooperative/request.txt", "--fingerprint", re.search(r"by voice: (\S+)\.", refusal)[1]
    return [run(*sign, "--dir", f"t{at}") for at in trustees]


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_key_under_a_passphrase_is_not_in_its_file_and_needs_that_passphrase(run, tmp_path, monkeypatch):
    path = tmp_path / "cooperative" / KEY_FILE
    plain, listing = path.read_text(), run("coop", "list")
    for name, text in ("short", "hunter2"), ("right", "crème brûlée at noon\n"), ("wrong", "creme brulee at noon"):
        (tmp_path / name).write_text(text)
    assert "at least 12" in run("coop", "passphrase", "--new", "short", code=2)
    run("coop", "passphrase", "--new", "right")
    assert json.loads(plain)["seed"] not in path.read_text()
    assert "a passphrase is needed" in run("coop", "list", code=2)
    monkeypatch.setenv(key_file.PASSPHRASE_FILE, "wrong")
    assert "not the passphrase" in run("coop", "passphrase", "--remove", code=4)
    monkeypatch.setenv(key_file.PASSPHRASE_FILE, "right")
    assert run("coop", "list") == listing
    run("coop", "passphrase", "--remove")
    assert path.read_text() == plain
    run("trustee", "new", "Ana", "--passphrase", "--dir", "ana")
    assert "seed" not in json.loads((tmp_path / "ana/trustee-key.json").read_text())


def test_trustees_are_five_different_people_and_are_named_once(run, tmp_path):
    before = contents(folder := tmp_path / "cooperative")
    assert "not 4" in run("coop", "trustees", *FIVE[:4], code=2)
    assert "the same key" in run("coop", "trustees", *FIVE[:4], FIVE[0], code=2)
    assert "not the code of a trustee" in run("coop", "trustees", *FIVE[:4], "nonsense", code=2)
    assert "names no trustees" in run("coop", "propose", "cooperative/roster", "--not-stolen", "--dir", "new", code=4)
    assert contents(folder) == before
    name_trustees(folder)
    assert "only they can name others" in run("coop", "trustees", *FIVE[1:], "t5.txt", code=4)


def test_a_trustee_signs_only_what_was_read_out_and_only_one_succession_in_a_term(run, tmp_path):
    name_trustees(tmp_path / "cooperative")
    sign = propose(run, "new")
    assert "nothing was signed" in run("trustee", "sign", "new/succession.txt", "--dir", "t0", code=2)
    run("trustee", "sign", "new/succession.txt", "--dir", "t0", "--fingerprint", "0000", code=4)
    assert sign(0) == sign(0)
    assert "--term 2" in propose(run, "rival")(0, code=4)
    propose(run, "later", "--term", 2)(0)
    for wrong in ["--stolen", "2999-01-01"], ["--stolen", "monday"], ["--not-stolen", "--term", "1023"], []:
        run("coop", "propose", "cooperative/roster", *wrong, "--dir", "other", code=2)
    run("coop", "propose", "t0.txt", "--not-stolen", "--dir", "other", code=2)
    assert "already holds" in run("coop", "propose", "cooperative/roster", "--not-stolen", code=2)


def test_forged_and_replayed_signatures_are_refused_and_change_nothing(run, tmp_path):
    name_trustees(tmp_path / "cooperative")
    sign, other = propose(run, "new"), propose(run, "other", "--term", 2)
    before, succession = contents(tmp_path / "new"), read_proposal(tmp_path / "new").succession
    moved = replace(succession, signatures=read_code(other(2), Succession).signatures)
    for third, why in (
        (sign(0), "these have not: T2, T3, T4"),
        (sign(5), "these have not: T2, T3, T4"),
        (other(2), "code 3 is for another succession"),
        (code_of(moved), "code 3 has no valid signature"),
        ("new/succession.txt", "code 3 has no valid signature"),
    ):
        assert why in run("coop", "take-over", sign(0), sign(1), third, "--dir", "new", code=4)
    assert "only 0 servers answered" in run("coop", "take-over", sign(0), sign(1), sign(2), "--dir", "new", code=3)
    assert "take-over" in run("coop", "invite", "Sam", "--dir", "new", code=2)
    assert contents(tmp_path / "new") == before


def test_an_outdated_copy_keeps_the_trustees_and_cannot_bring_its_own(run, tmp_path):
    copies = [shutil.copytree(tmp_path / "cooperative", tmp_path / name) for name in ("copy", "rogue")]
    grid = name_trustees(tmp_path / "cooperative")
    with Cooperative.open(copies[0]) as copy:
        copy.rekey_server("s0")
        copy.catch_up(grid.roster, grid.roster_raw)
        assert copy.roster.continues(grid.roster)
        assert copy.server_invitation("s0").keys.identity().signer.key == copy.roster.servers[0].signing_key
    with pytest.raises(RefusedError, match="different trustees"):
        name_trustees(copies[1], [*FIVE[1:], "t5.txt"]).catch_up(grid.roster, grid.roster_raw)


def test_a_code_leads_a_new_device_only_to_rightful_keepers():
    code = Invitation(None, succession=(0, model.NAMED.successions[0].digest))
    assert all(map(code.leads_to, (model.NAMED, *model.RIGHTFUL.values())))
    assert not any(map(code.leads_to, (model.FOUNDED, model.FORGED["own trustees"])))


def test_a_trustee_signs_no_term_that_would_leave_no_room_for_another(run, tmp_path):
    name_trustees(tmp_path / "cooperative")
    assert "never be replaced" in propose(run, "for-life", "--term", NO_TERM - 1)(0, code=4)


def test_an_old_roster_does_not_silently_drop_the_servers_that_now_hold_the_files(run, tmp_path, monkeypatch):
    base = name_trustees(tmp_path / "cooperative").roster
    sign = propose(run, "new", theft="--stolen=2020-01-01")
    offers = [Offer(f"later{at}", f"{own_loopback()}:{at + 11}", 10**9, "") for at in range(20)]
    with Cooperative.open(tmp_path / "cooperative") as since, pytest.raises(RefusedError) as refusal:
        since.admit(offers)
    run("coop", "approve", *consents(run, str(refusal.value), 0, 1, 2))
    since.admit(offers)
    keys = {key: key for key in base.by_key}
    enrolment = Enrolment(since.identity().admission.raw, bytes(32), b"", 0, 0)
    estate = Estate(keys, {}, frozenset(keys), {enrolment.member: [enrolment]}, undone=(since.roster,))
    monkeypatch.setattr(Heir, "estate", mock.AsyncMock(return_value=estate))
    said = run("coop", "take-over", sign(0), sign(1), sign(2), "--dir", "new", code=4)
    assert "files could be lost" in said
    assert "later19" in said
    assert not (tmp_path / "new/roster").exists()
