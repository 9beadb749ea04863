"""Replacing the keeper of a running grid, with the guide's commands, while a member goes on saving."""

import asyncio
import contextlib
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from unittest import mock

import pytest

import tenfold as library
from tenfold.admin.estate import Heir
from tenfold.cli.main import main
from tenfold.config.cooperative import Cooperative
from tenfold.config.server import load_server
from tests.live_grid import LiveGrid, tenfold, wait_for

NAMES = "Ana", "Ben", "Chi", "Dev", "Eve"


class Coop:
    def __init__(self, grid, path):
        self.grid, self.path, self.keeper = grid, path, grid.folder / "cooperative"

    def run(self, verb, *arguments, folder=None, **options):
        return tenfold("coop", verb, *arguments, "--dir", folder or self.keeper, **options)

    def publish(self, *arguments, folder=None, **options):
        return self.grid.cli("publish", (folder or self.keeper) / "roster", *arguments, **options)

    def join(self, name, invitation, *arguments, **options):
        tenfold("join", invitation, *arguments, "--home", home := self.path / name, **options)
        return home

    def trustees(self, names):
        return [tenfold("trustee", "new", name, "--dir", self.path / name).text for name in names]

    def name_trustees(self):
        assert "own keys of 10 of 10" in self.run("trustees", *self.trustees(NAMES)).text
        self.publish()

    def add_server(self):
        """The eleventh splits the groups, so the trustees must approve."""
        mark = re.search(r"by voice: (\S+)\.", self.grid.command("add", code=4).stderr.decode())[1]
        sign = "trustee", "sign", self.keeper / "request.txt", "--fingerprint", mark
        self.run("approve", *(tenfold(*sign, "--dir", self.path / name).text for name in NAMES[:3]))
        self.grid.add(1)

    def enrol(self, *homes):
        def have_enrolled():
            for home in homes:
                tenfold("put", "-", "--home", home)
            return f"\n{len(homes)} of " in self.run("trustees").text

        wait_for(have_enrolled)

    def propose(self, name, roster, *arguments, signers=NAMES[:3]):
        """The new keeper's folder, and the trustees' codes."""
        said = self.run("propose", roster, *arguments, folder=(folder := self.path / name)).text
        sign = "trustee", "sign", folder / "succession.txt", "--fingerprint", said.split()[-1]
        return folder, [tenfold(*sign, "--dir", self.path / signer).text for signer in signers]

    def take_over(self, folder, codes, servers=range(10)):
        said, self.keeper = self.run("take-over", *codes, folder=folder).text, folder
        serial = int(self.run("list").text.split()[1])
        wait_for(lambda: {load_server(self.grid.settings_folder(at)).roster.serial for at in servers} == {serial})
        return said


@pytest.fixture
def coop(tmp_path, request):
    with LiveGrid(tmp_path / "grid", **getattr(request, "param", {})) as grid:
        yield Coop(grid, tmp_path)


@contextlib.contextmanager
def saving(home):
    """One program appends all the while. No call may fail, and each must take effect once."""

    async def work():
        async with library.connect(home, timeout_s=60) as grid:
            file, count = await grid.create(b""), 0
            while not ended.is_set():
                await file.append(b"%d," % count)
                count += 1
                await asyncio.sleep(0.02)
            assert await file.read() == b"".join(b"%d," % number for number in range(count))
            return count

    ended = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(asyncio.run, work())
        try:
            yield
        finally:
            ended.set()
    assert result.result()


def next_second():
    """Returns once it has begun."""
    second = int(time.time()) + 1
    wait_for(lambda: time.time() >= second)
    return datetime.fromtimestamp(second, UTC).isoformat()


def test_a_succession_undoes_a_thiefs_rosters_and_shuts_the_old_key_out(coop):
    grid, old = coop.grid, coop.keeper
    zoe = coop.join("zoe", coop.run("invite", "Zoë").text)
    cap = tenfold("put", "-", "--home", zoe, stdin=b"minutes").text
    recovery_code, away = tenfold("recovery-code", "--home", zoe).text, shutil.copytree(zoe, coop.path / "away")
    coop.run("quota", "Zoë", "40 GB")
    coop.name_trustees()
    coop.enrol(grid.home, zoe)
    thief, stolen = shutil.copytree(old, coop.path / "thief"), next_second()
    with saving(grid.home):
        false_zoe = coop.join("false-zoe", coop.run("code", "Zoë", folder=thief).text, "--anew")
        accomplice = coop.join("accomplice", coop.run("invite", "Mallory", folder=thief).text)
        for home in false_zoe, accomplice:
            assert tenfold("get", cap, "--home", home).text == "minutes"
        coop.run("quota", "Zoë", "1 GB", folder=thief)
        coop.run("revoke", "Zoë", folder=thief)
        coop.publish(folder=thief)
        wait_for(lambda: tenfold("get", cap, "--home", zoe, code=None).returncode == 4)

        new, codes = coop.propose("new", old / "roster", "--stolen", stolen, "--members", old / "members.json")
        assert b"3 trustees must sign" in coop.run("take-over", *codes[:2], codes[0], folder=new, code=4).stderr
        said = coop.take_over(new, codes)
        assert "is undone" in said
        assert "2 of 2 members" in said
        wait_for(lambda: "40 GB" in tenfold("usage", "--home", zoe, code=None).text)

        for home in zoe, away, coop.join("recovered", recovery_code), coop.join("sam", coop.run("invite", "Sam").text):
            tenfold("append", cap, "-", "--home", home, stdin=b"!")
            tenfold("put", "-", "--home", home)
        for home in false_zoe, accomplice:
            tenfold("get", cap, "--home", home, code=4)
        with Cooperative.open(thief) as offline:
            tenfold("join", offline.invite("Trudy", 10**9).code(), "--home", coop.path / "trudy", code=4)
            offline.revoke("Mallory")
        assert b"former keeper" in coop.publish(folder=thief, code=4).stderr
        coop.run("catch-up", new / "roster", folder=thief, code=4)
        coop.run("quota", "Zoë", "80 GB")
        coop.publish()
        assert "80 GB" in coop.run("list", "--usage").text
    assert grid.cli("get", cap).text == "minutes!!!!"
    assert all(name in grid.cli("history", cap).text for name in ("Zoë", "Sam"))
    grid.command("down")
    grid.command("up")
    assert tenfold("get", cap, "--home", zoe).text == "minutes!!!!"
    grid.cli("doctor")


def test_a_lost_folder_is_replaced_and_so_is_its_successor(coop):
    grid = coop.grid
    sleeper = coop.join("sleeper", coop.run("invite", "Rip").text)
    cap = tenfold("put", "-", "--home", sleeper, stdin=b"dream").text
    coop.name_trustees()
    coop.enrol(grid.home)
    shutil.rmtree(coop.keeper)
    grid.kill(9)
    with saving(grid.home):
        others = [name * 2 for name in NAMES]
        second, codes = coop.propose("2", grid.home / "roster", "--not-stolen", "--trustees", *coop.trustees(others))
        assert "1 of 1 member" in coop.take_over(second, codes, range(9))

        tenfold("get", cap, "--home", sleeper, code=4)
        member_id = tenfold("doctor", "--home", sleeper, code=1).text.partition("id is ")[2][:64]
        code = coop.run("rekey", "Rip", "--id", member_id).text
        coop.publish()
        tenfold("join", code, "--home", coop.path / "other", code=2)
        tenfold("rekey", code, "--no-unshare", "--home", sleeper)
        coop.enrol(grid.home, sleeper)

        usurper, votes = coop.propose("usurper", second / "roster", "--not-stolen")
        coop.run("take-over", *votes, folder=usurper, code=4)
        coop.take_over(*coop.propose("3", second / "roster", "--not-stolen", signers=others[2:]), range(9))
        assert b"refuse this keeper" in coop.run("take-over", *codes, folder=second, code=4).stderr
        assert tenfold("get", cap, "--home", sleeper).text == "dream"

        grid.start(9)
        tenfold("server", "status", "--wait", "--dir", grid.settings_folder(9))
        coop.run("code", "server-0", "--server", code=2)
        coop.run("rekey", "server-0", "--server")
        coop.publish()
        wait_for(lambda: "server rekey" in grid.log(0))
        tenfold("server", "rekey", coop.keeper / "invitations/server-0.txt", "--dir", grid.settings_folder(0))
        grid.restart(0)
        tenfold("server", "status", "--wait", "--dir", grid.settings_folder(0))
    fresh = grid.cli("put", "-", stdin=b"fresh").text
    wait_for(lambda: len(grid.holders(fresh)) == 10)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_local_grid_knows_its_servers_although_its_home_has_not_heard_of_a_succession(coop, is_restarted):
    coop.name_trustees()
    coop.enrol(coop.grid.home)
    coop.take_over(*coop.propose("2", coop.keeper / "roster", "--not-stolen"))
    for verb in ("down", "up") * is_restarted:
        tenfold("grid", verb, "--dir", coop.grid.folder)
    said = tenfold("grid", "status", "--dir", coop.grid.folder).text
    assert len(re.findall(r"\bready\b", said)) == 10, said


@pytest.mark.parametrize("coop", [{"protocol_6": False}], indirect=True)  # With it, no thief can split them.
def test_a_take_over_that_was_cut_off_is_finished_although_a_thief_has_split_the_groups_since(
    coop, monkeypatch, capsys
):
    grid, old = coop.grid, coop.keeper
    unused, cap = coop.run("invite", "Late").text, grid.cli("put", "-", stdin=b"minutes").text
    grid.kill(9)
    assert "9 of 10" in coop.run("trustees", *coop.trustees(NAMES)).text
    coop.publish()
    coop.enrol(grid.home)
    new, codes = coop.propose("new", old / "roster", "--stolen", next_second(), "--members", old / "members.json")
    monkeypatch.setattr(Heir, "publish", mock.Mock(side_effect=library.UnavailableError("cut off")))
    assert main(["coop", "take-over", *codes, "--dir", str(new)]) == 3
    assert "or a new invitation: Late." in capsys.readouterr().out
    with Cooperative.open(old) as thief:
        thief.keep_split(1)
    coop.publish()
    wait_for(lambda: all(load_server(grid.settings_folder(at)).roster.least_bits for at in range(9)))
    coop.take_over(new, codes, range(9))

    rekey = "server", "rekey", new / "invitations/server-9.txt", "--dir"
    assert b"another server's" in tenfold(*rekey, grid.settings_folder(8), code=2).stderr
    tenfold(*rekey, grid.settings_folder(9))
    grid.start(9)
    assert b"former keeper" in tenfold("join", unused, "--home", coop.path / "late", code=4).stderr
    assert b"--anew" in coop.run("code", "Late", code=2).stderr
    late = coop.join("late", coop.run("code", "Late", "--anew").text)
    shutil.rmtree(old)
    coop.keeper = new.rename(old)
    grid.add(1)
    wait_for(lambda: coop.run("refresh", code=None) and "own keys of 11 of 11" in coop.run("trustees").text)
    for index in 9, 10:
        tenfold("server", "status", "--wait", "--dir", grid.settings_folder(index))
    assert tenfold("get", cap, "--home", late).text == "minutes"


def test_take_over_names_the_servers_that_it_leaves_out_and_runs_from_only_one_copy(coop):
    grid, old = coop.grid, coop.keeper
    coop.name_trustees()
    coop.enrol(grid.home)
    new, codes = coop.propose("new", old / "roster", "--stolen", next_second())
    copy = shutil.copytree(new, coop.path / "copy")
    coop.add_server()
    grid.kill(9)
    said = coop.take_over(new, codes, range(9))
    assert "admitted since, and are shut out: server-10." in said
    assert "'tenfold coop rekey NAME --server': server-9." in said
    assert b"already taken over" in coop.run("take-over", *codes, "--force", folder=copy, code=4).stderr
    assert not (copy / "roster").exists()


def test_a_lost_server_is_recalled_after_a_succession_and_status_says_what_one_needs(coop):
    grid = coop.grid
    assert "no trustees" in grid.cli("status").text
    coop.name_trustees()
    assert "Keeper:" not in grid.cli("status").text
    coop.add_server()
    wait_for(lambda: "lacks the own key of 1 server; 'tenfold coop refresh'" in grid.cli("status", code=None).text)
    coop.enrol(grid.home)
    coop.take_over(*coop.propose("new", coop.keeper / "roster", "--not-stolen"), range(11))
    grid.kill(0)
    coop.run("retire", "server-0", "--gone")
    coop.run("recall", "server-0")
    coop.publish()
    tenfold("server", "rekey", coop.keeper / "invitations/server-0.txt", "--dir", grid.settings_folder(0))
    grid.start(0)
    wait_for(lambda: re.search(r"server-0 +le(aving|ft)", grid.cli("status", code=None).text))


def test_history_names_an_inherited_member_after_a_succession(coop):
    zoe = coop.join("zoe", coop.run("invite", "Zoë").text)
    coop.name_trustees()
    coop.enrol(coop.grid.home, zoe)
    coop.take_over(*coop.propose("new", coop.keeper / "roster", "--not-stolen"))
    wait_for(lambda: tenfold("put", "-", "--home", zoe) and (zoe / "listing.json").exists())
    cap = tenfold("put", "-", "--home", zoe, stdin=b"minutes").text
    assert "Zoë" in coop.grid.cli("history", cap).text


def test_an_inherited_member_whose_device_is_stolen_is_lent_room(coop):
    zoe = coop.join("zoe", coop.run("invite", "Zoë", "--quota", "10 MB").text)
    coop.name_trustees()
    coop.enrol(coop.grid.home, zoe)
    coop.take_over(*coop.propose("new", coop.keeper / "roster", "--not-stolen"))
    coop.run("rekey", "Zoë")
    with Cooperative.open(coop.keeper) as keeper:
        assert keeper.quota_of(keeper.member("Zoë")) == 30_000_000
