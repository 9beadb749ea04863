"""Each of the keeper's commands is killed after each of its steps, and the keeper then does as the manual says."""

import contextlib
import itertools
import os
import shutil
from unittest import mock

import pytest

from tenfold.admin.census import Census
from tenfold.admin.estate import Heir
from tenfold.base import system
from tenfold.cli.main import main
from tenfold.config import key_file
from tenfold.config.cooperative import Cooperative
from tenfold.config.proposal import read_proposal
from tenfold.config.server import load_server
from tenfold.errors import UnavailableError
from tenfold.protocol.wire.features import PROTOCOL_6
from tests.keepers.test_commands import name_trustees, run  # noqa: F401
from tests.keepers.test_live import (
    NAMES,
    coop,  # noqa: F401
)
from tests.live_grid import LiveGrid, tenfold, wait_for


class Killed(BaseException):
    pass


def is_killed(steps, *arguments, codes=(0,)):
    """A step is a file that is put in place, or the first answer to another kind of request."""
    left, kinds, replace, ask = [steps], [None], system.replace, Census.ask

    def step(count=1):
        left[0] -= count
        if left[0] <= 0:
            raise Killed

    def replacing(*paths):
        step(0)
        replace(*paths)
        step()

    async def asking(census, server, request, **options):
        step(0)
        reply = await ask(census, server, request, **options)
        kinds.append(type(request))
        step(kinds[-1] is not kinds[-2])
        return reply

    with mock.patch.object(system, "replace", replacing), mock.patch.object(Census, "ask", asking):
        with contextlib.suppress(Killed):
            assert main(list(map(str, arguments))) in codes
            return False
        return True


def summary(folder):
    """What the keeper has asked for, whichever serials and keys it took."""
    with Cooperative.open(folder) as keeper:
        roster = keeper.roster
        for server in roster.servers:
            keeper.server_invitation(server.name)
        return (
            [(one.name, one.zone, one.retired, one.key in roster.barred, not one.keys.later) for one in roster.servers],
            [
                (one.name, keeper.quota_of(one), one.key in roster.barred, one.key in roster.device_keys)
                for one in keeper.members.all
            ],
        )


@pytest.mark.parametrize(
    "command",
    [
        "admit --table servers.csv",
        "change s1 --zone north",
        "retire s1 --gone",
        "recall s0",
        "rekey s1 --server",
        "invite Lee",
        "revoke Ida",
        "reinstate Kit",
        "rekey Ida",
        "quota Ida 1GB",
        "catch-up other/roster",
    ],
)
def test_a_command_that_is_repeated_leaves_what_one_whole_run_does(run, tmp_path, monkeypatch, command):  # noqa: F811
    monkeypatch.setattr(Census, "newer_moves", mock.AsyncMock(return_value=[]))
    (tmp_path / "servers.csv").write_text("name,address,disk\nmill,127.0.0.1:31,1 TB\nbarn,127.0.0.1:32,1 TB\n")
    for port in 21, 22:
        run("coop", "admit", f"spare{port}", "--address", f"127.0.0.1:{port}", "--disk", "1 TB")
    for earlier in "invite Ida", "invite Kit", "revoke Kit":
        run("coop", *earlier.split())
    run("coop", "revoke", "Ida", "--dir", shutil.copytree("cooperative", "other"))
    run("coop", "retire", "s0", "--gone")
    outcomes = []
    for steps in itertools.count(1):
        arguments = [
            "coop",
            *command.split(),
            "--dir",
            str(folder := shutil.copytree("cooperative", tmp_path / f"{steps}")),
        ]
        if not is_killed(steps, *arguments):
            break
        main(arguments)
        outcomes.append(summary(folder))
    assert outcomes and outcomes == [summary(folder)] * len(outcomes)
    assert summary(folder) != summary(tmp_path / "cooperative")


def test_so_do_those_that_make_a_folder(run, tmp_path):  # noqa: F811
    name_trustees(tmp_path / "cooperative")
    rows = "".join(f"s{port},127.0.0.1:{port},1 TB\n" for port in range(1, 11))
    (tmp_path / "servers.csv").write_text("name,address,disk\n" + rows)
    for command, check in ("found servers.csv", summary), ("propose cooperative/roster --not-stolen", read_proposal):
        for steps in itertools.count(1):
            arguments = ["coop", *command.split(), "--dir", str(folder := tmp_path / f"{command[0]}{steps}")]
            if not is_killed(steps, *arguments):
                break
            main(arguments)
            assert check(folder)
            assert command[0] == "p" or len(os.listdir(folder / "invitations")) == 10


def prepared(coop):  # noqa: F811
    sam = coop.join("sam", coop.run("invite", "Sam").text)
    cap = tenfold("put", "-", "--home", sam, stdin=b"minutes").text
    coop.name_trustees()
    coop.enrol(coop.grid.home, sam)
    members = "--members", coop.keeper / "members.json"
    return ("get", cap, "--home", sam), *coop.propose("new", coop.keeper / "roster", "--not-stolen", *members)


def cut_off(folder, codes):
    with mock.patch.object(Heir, "publish", side_effect=UnavailableError("cut off")):
        assert main(["coop", "take-over", *codes, "--dir", str(folder)]) == 3


def test_members_read_wherever_take_over_is_killed_although_its_roster_is_then_published(coop):  # noqa: F811
    get, new, codes = prepared(coop)
    for steps in itertools.count(1):
        if not is_killed(steps, "coop", "take-over", *codes, "--dir", new):
            break
        if (new / "roster").exists():
            coop.publish("--force", folder=new, code=None)
            wait_for(lambda: tenfold(*get, code=None).text == "minutes")
    coop.take_over(new, codes)
    assert tenfold(*get).text == "minutes"


def test_a_repeated_take_over_undoes_no_rekey_and_nothing_else_sends_its_roster(coop):  # noqa: F811
    get, new, codes = prepared(coop)
    cut_off(new, codes)
    coop.run("rekey", "Sam")
    coop.publish()
    assert b"would undo the servers' roster" in coop.run("take-over", *codes, folder=new, code=4).stderr
    assert b"take-over' again" in coop.publish("--force", folder=new, code=4).stderr
    assert (
        b"unfinished" in coop.run("admit", "x", "--address", "127.0.0.1:1", "--disk", "1 TB", folder=new, code=2).stderr
    )
    wait_for(lambda: tenfold(*get, code=None).returncode == 4)
    coop.grid.cli("put", "-")


def test_a_repeated_take_over_keeps_a_member_who_has_enrolled_meanwhile(coop):  # noqa: F811
    get, new, codes = prepared(coop)
    cut_off(new, codes)
    old, late = coop.keeper, coop.join("late", coop.run("invite", "Late").text)
    coop.enrol(coop.grid.home, get[-1], late)
    coop.take_over(new, codes)
    assert tenfold(*get[:-1], late).text == "minutes"
    assert b"a later keeper" in coop.run("invite", "Trudy", folder=old, code=4).stderr
    assert not any("server rekey" in coop.grid.log(at) for at in range(10))


@pytest.mark.parametrize("is_folder_lost", [False, True])
def test_a_grid_whose_servers_lack_the_list_of_members_is_opened_again(coop, is_folder_lost):  # noqa: F811
    get, new, codes = prepared(coop)
    with mock.patch.object(Heir, "deliver"):
        assert main(["coop", "take-over", *codes, "--dir", str(new)]) == 0
    wait_for(lambda: all(load_server(coop.grid.settings_folder(at)).roster.term for at in range(10)))
    assert "take-over' again" in tenfold("doctor", *get[-2:], code=1).text
    assert "take-over' again" in tenfold("doctor", "--dir", coop.grid.settings_folder(0), code=1).text
    coop.take_over(*(coop.propose("third", new / "roster", "--not-stolen") if is_folder_lost else (new, codes)))
    assert tenfold(*get).text == "minutes"


def test_neither_an_invitation_nor_an_older_device_begins_a_succession(coop):  # noqa: F811
    coop.grid.kill(9)
    sleeper = coop.join("sleeper", coop.run("invite", "Rip").text)
    coop.run("trustees", *coop.trustees(NAMES))
    coop.publish()
    coop.enrol(coop.grid.home)
    new, codes = coop.propose("new", coop.keeper / "roster", "--not-stolen")
    cut_off(new, codes)
    assert not (new / "invitations").exists()
    with mock.patch("tenfold.cli.publish._check_taken_over"):
        assert main(["publish", str(new / "roster"), "--force", "--home", str(coop.grid.home)]) == 5
    assert "server-9.txt" in coop.take_over(new, codes, range(9))
    assert "former keeper" in tenfold("doctor", "--home", sleeper, code=1).text


def kill_at_each_step(*arguments, then=lambda: None, codes=(0,)):
    for steps in itertools.count(1):
        if not is_killed(steps, *arguments, codes=codes):
            return
        then()


def test_the_commands_that_ask_servers_are_finished_by_repeating_them(coop):  # noqa: F811
    folder, sam = ("--dir", coop.keeper), coop.join("sam", coop.run("invite", "Sam").text)
    with mock.patch.object(Heir, "own_keys", return_value={}):
        kill_at_each_step("coop", "trustees", *coop.trustees(NAMES), *folder)
    steps = itertools.count(1)
    while "own keys of 0 of 10" in coop.run("trustees").text:
        assert is_killed(next(steps), "coop", "refresh", *folder)
    coop.run("revoke", "Sam")
    publish = "publish", coop.keeper / "roster", "--home", coop.grid.home
    kill_at_each_step(*publish, then=lambda: coop.grid.cli("put", "-"), codes=(0, 4))  # All may have it already.
    wait_for(lambda: tenfold("put", "-", "--home", sam, code=None).returncode == 4)
    assert "own keys of 10 of 10" in coop.run("trustees").text


def test_wherever_enable_is_killed_repeating_it_gives_a_roster_to_publish(tmp_path, capsys):
    with LiveGrid(top := tmp_path / "grid", protocol_6=False) as servers:
        for steps in itertools.count(1):
            folder = shutil.copytree(top / "cooperative", tmp_path / f"{steps}")
            arguments = ["coop", "enable", "--dir", str(folder)]
            if not is_killed(steps, *arguments):
                break
            capsys.readouterr()
            assert main(arguments) in (0, 4) and "publish" in "".join(capsys.readouterr())
            with Cooperative.open(folder) as keeper:
                assert PROTOCOL_6 in keeper.roster.features
        servers.cli("publish", tmp_path / f"{steps - 1}" / "roster")
        assert "Feature protocol-6: on" in servers.cli("status", code=None).text
        servers.cli("put", "-")


def test_a_killed_change_of_passphrase_leaves_a_key_that_opens(run, tmp_path, monkeypatch):  # noqa: F811
    (tmp_path / "words").write_text("crème brûlée at noon")
    monkeypatch.setenv(key_file.PASSPHRASE_FILE, "words")
    kill_at_each_step("coop", "passphrase", "--new", "words", then=lambda: run("coop", "code", "s1", "--server"))


def test_a_table_gives_no_new_id_to_a_member_who_has_files_but_never_enrolled(coop):  # noqa: F811
    rip = coop.join("rip", coop.run("invite", "Rip").text)
    tenfold("put", "-", "home:diary", "--home", rip, stdin=b"dear")
    coop.run("invite", "Late")
    coop.name_trustees()
    coop.enrol(coop.grid.home)
    members = "--members", coop.keeper / "members.json"
    coop.take_over(*coop.propose("new", coop.keeper / "roster", "--not-stolen", *members))
    (table := coop.path / "members.csv").write_text("name\nLate\nRip\n")
    assert b"'Rip' has files" in coop.run("code", "--table", table, "--anew", code=2).stderr
    table.write_text("name\nLate\n")
    coop.run("code", "--table", table, "--anew")


def test_a_former_keepers_code_leads_an_old_recovery_code_to_the_aliases(coop):  # noqa: F811
    sam = coop.join("sam", coop.run("invite", "Sam").text)
    tenfold("put", "-", "home:diary", "--home", sam, stdin=b"dear")
    paper, first = tenfold("recovery-code", "--home", sam).text, coop.run("rekey", "Sam").text
    coop.name_trustees()
    tenfold("rekey", first, "--unshare", "--home", sam)
    coop.enrol(coop.grid.home, sam)
    members = "--members", coop.keeper / "members.json"
    coop.take_over(*coop.propose("new", coop.keeper / "roster", "--not-stolen", *members))
    second = coop.run("rekey", "Sam").text
    coop.publish()
    get = "get", "home:diary", "--home", coop.join("later", paper, "--rekey", second, "--no-unshare")
    assert b"former keeper's code" in tenfold(*get, code=4).stderr
    tenfold("rekey", first, *get[-2:])
    assert tenfold(*get).text == "dear"


def test_a_backup_finds_the_members_whom_the_lost_folder_has_invited_anew(coop):  # noqa: F811
    def put(home):
        return tenfold("put", "-", "home:note", "--home", home, stdin=b"hi", code=None).returncode

    names = "Sam", "Late", "Idle"
    codes = {name: coop.run("invite", name).text for name in names}
    sam = coop.join("sam", codes["Sam"])
    coop.name_trustees()
    coop.enrol(coop.grid.home, sam)
    members = "--members", coop.keeper / "members.json"
    coop.take_over(*coop.propose("new", coop.keeper / "roster", "--not-stolen", *members))
    backup = shutil.copytree(lost := coop.keeper, coop.path / "backup")
    codes = {name: coop.run("code", name, "--anew").text for name in names}
    coop.publish()
    homes = {name: coop.join(f"new-{name}", code) for name, code in codes.items()}
    for folder, other, command in (backup, lost, "revoke"), (lost, backup, "reinstate"):
        coop.run("catch-up", other / "roster", folder=folder)
        coop.run(command, "Late", folder=folder)
    coop.run("catch-up", lost / "roster", folder=backup)
    assert "revoked" not in coop.run("list", folder=backup).text
    coop.run("quota", "Sam", "2 GB", folder=backup)
    code = coop.run("rekey", "Late", folder=backup).text
    coop.run("rekey", "Idle", folder=backup)
    coop.publish(folder=backup)
    wait_for(lambda: put(homes["Late"]) == put(homes["Idle"]) == 4)
    tenfold("rekey", code, "--no-unshare", "--home", homes["Late"])
    assert put(homes["Late"]) == 0 and "2 GB" in tenfold("usage", "--home", homes["Sam"]).text
    code = coop.run("code", "Idle", "--anew", folder=backup).text
    assert put(coop.join("idle", code, "--anew")) == 0


def test_inviting_anew_can_be_repeated_after_any_step(coop):  # noqa: F811
    coop.take_over(*prepared(coop)[1:])
    outcomes = []
    for steps in itertools.count(1):
        folder = shutil.copytree(coop.keeper, coop.path / f"copy{steps}")
        if not is_killed(steps, "coop", "code", "Sam", "--anew", "--dir", folder):
            break
        assert b"publish" in coop.run("code", "Sam", "--anew", folder=folder).stderr
        with Cooperative.open(folder) as keeper:
            outcomes.append((keeper.member("Sam"), keeper.roster.barred))
    with Cooperative.open(folder) as keeper:
        assert outcomes and outcomes == [(keeper.member("Sam"), keeper.roster.barred)] * len(outcomes)


def test_a_repeated_admit_writes_the_invitation(run, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(Census, "newer_moves", mock.AsyncMock(return_value=[]))
    for steps in itertools.count(1):
        folder = shutil.copytree("cooperative", tmp_path / f"{steps}")
        arguments = ["coop", "admit", "mill", "--address", "127.0.0.1:31", "--disk", "1 TB", "--dir", str(folder)]
        if not is_killed(steps, *arguments):
            break
        main(arguments)
        assert (folder / "invitations" / "mill.txt").exists()
    assert steps > 1 and main(arguments) == 2


def test_a_repeated_join_makes_the_members_home(coop):  # noqa: F811
    arguments = "join", coop.run("invite", "Sam").text, "--home", str(home := coop.path / "sam")
    with mock.patch("tenfold.cli.join.begin_as_member", side_effect=Killed), pytest.raises(Killed):
        main(list(arguments))
    assert "recovery-code" in tenfold(*arguments).text
    tenfold("ls", "home:", "--home", home)
    tenfold(*arguments, code=2)
    tenfold(*arguments[:-1], coop.path / "second", code=4)


def test_but_not_once_another_device_has_used_the_invitation(coop):  # noqa: F811
    arguments = ["join", code := coop.run("invite", "Sam").text, "--home", str(coop.path / "laptop")]
    with mock.patch("tenfold.cli.join.begin_as_member", side_effect=Killed), pytest.raises(Killed):
        main(arguments)
    coop.join("desktop", code)
    assert b"has been used" in tenfold(*arguments, code=4).stderr


def test_doctor_names_a_full_disk_under_the_servers_own_folder(coop, capsys):  # noqa: F811
    def usage(path):
        return mock.Mock(free=0 if path == folder else 10**12)

    folder = coop.grid.settings_folder(0)
    with mock.patch.object(shutil, "disk_usage", usage):
        assert main(["doctor", "--dir", str(folder)]) == 1
    assert "own folder" in capsys.readouterr().out
