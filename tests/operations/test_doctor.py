"""`tenfold doctor` names each fault, and a server that has moved is found again."""

import json
import re
import shlex
import shutil
import socket
import subprocess
from types import SimpleNamespace

import pytest

from tenfold.admin import doctor
from tenfold.config.server import load_server
from tenfold.grid import ports
from tenfold.protocol.wire.status_messages import Status
from tests.live_grid import tenfold, wait_for
from tests.lost_disks import declare_lost


def problems(*arguments):
    result = tenfold("doctor", *arguments, code=None)
    found = [line for line in result.text.splitlines() if "PROBLEM" in line]
    assert (result.returncode, result.stderr) == (1 if found else 0, b"")
    return "\n".join(found)


def test_a_healthy_server_and_device_have_no_problems(shared_grid):
    assert not problems("--dir", shared_grid.settings_folder(0), "--home", shared_grid.home)


def test_each_fault_is_named(make_grid, tmp_path):
    grid = make_grid()
    folder, server = grid.settings_folder(0), grid.servers[0]
    grid.pause(0)
    assert f"process {server.pid} does not answer" in problems("--dir", folder)
    grid.kill(0)
    assert "not running; start it" in problems("--dir", folder)
    with socket.create_server(("127.0.0.1", int(server.address.split(":")[1]))):
        assert "port is in use" in problems("--dir", folder)
    grid.wipe(0)
    assert "is its disk mounted?" in problems("--dir", folder)
    grid.kill(1, 2, 3)
    assert f"4 of 10 servers cannot be reached: server-0 ({server.address})" in problems("--home", grid.home)
    for path in (grid.home, grid.home / "keys.json"):
        path.chmod(0o755)
    assert "other users can read the keys" in problems("--home", grid.home)
    assert "not a device folder" in problems("--home", tmp_path)


def test_servers_that_answer_but_cannot_catch_up_are_a_problem(make_grid):
    grid = make_grid()
    grid.kill(*range(7))
    grid.wipe(*range(6))
    grid.start(*range(6))
    assert "6 servers are catching up" in problems("--home", grid.home)


def test_a_grid_that_has_lost_seven_disks_comes_up_and_every_report_says_what_to_do(make_grid):
    grid = make_grid()
    folder = grid.settings_folder(0)
    grid.command("down")
    grid.wipe(*range(7))
    for report in (
        grid.command("up").text,
        grid.command("status").text,
        grid.cli("status", code=3).text,
        tenfold("server", "status", "--wait", "--dir", folder).text,
        problems("--home", grid.home),
        problems("--dir", folder),
    ):
        assert "1 group of files has lost too many disks" in report and "tenfold revive" in report
        assert "catching up" not in report
    for result in (grid.command("status", "--json"), grid.cli("status", "--json", code=3)):
        assert json.loads(result.stdout)["bereft_groups"] == 1
    declare_lost(grid)
    wait_for(lambda: not problems("--home", grid.home))


def test_files_from_before_a_new_era_are_reported_until_they_are_revived(make_grid):
    grid = make_grid()
    old = grid.cli("put", "-", stdin=b"old").text
    wait_for(lambda: json.loads(grid.cli("check", old, "--json").stdout)["shares"] == 10)
    grid.kill(*range(7))
    grid.wipe(*range(7))
    grid.start(*range(7))
    declare_lost(grid)
    new = grid.cli("put", "-", stdin=b"new").text
    for report in grid.cli("status", code=3).text, grid.command("status").text, problems("--home", grid.home):
        assert "1 file cannot be read" in report and "All is well" not in report

    grid.cli("revive", old)
    assert (grid.cli("get", old).text, grid.cli("get", new).text) == ("old", "new")
    wait_for(lambda: not problems("--home", grid.home) and "All is well" in grid.cli("status").text)


def test_the_servers_that_files_wait_for_are_named(make_grid):
    grid = make_grid(14)
    grid.kill(*range(14))
    grid.start(*range(7, 13))
    wait_for(lambda: "wait for some of these servers" in problems("--home", grid.home))
    (line,) = (line for line in problems("--home", grid.home).splitlines() if "wait for some" in line)
    assert [server.index for server in grid.servers if f"({server.address})" in line] == [*range(7), 13]


def test_status_fails_when_files_cannot_be_saved(make_grid):
    grid = make_grid()
    grid.kill(0, 1, 2)
    assert "3 servers down" in grid.cli("status").text
    grid.kill(3, 4, 5, 6, 7)
    assert "Saves need 7 servers" in grid.cli("status", code=3).text
    assert json.loads(grid.cli("status", "--json", code=3).stdout)["servers_up"] == 2


def test_status_fails_when_seven_servers_answer_but_some_files_have_too_few(make_grid):
    grid = make_grid(14)
    cap = grid.cli("put", "-").text
    wait_for(lambda: len(grid.holders(cap)) == 10)
    grid.kill(*list(grid.holders(cap))[:7])
    grid.cli("status", code=3)


def test_status_fails_with_nine_of_thirteen_servers_up_as_a_save_does(make_grid):
    grid = make_grid(13)
    grid.kill(0, 1, 2)
    assert "3 servers down" in grid.cli("status").text
    grid.kill(3)
    assert "cannot be saved" in grid.cli("status", code=3).text
    assert re.search("cannot be saved.*server-3", problems("--home", grid.home))


def test_a_full_key_folder_is_not_called_a_hung_disk(shared_grid, monkeypatch):
    folder = shared_grid.settings_folder(0)
    server, status = load_server(folder), Status(*[1] * 9, [0] * 11, *[1] * 5)
    status.disk_stalled_ms = 60_000
    assert "has not finished a write for 60 s" in str(list(doctor._running(status, server)))
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=0 if path == folder else 1 << 40))
    assert "60 s for room in its own folder" in str(list(doctor._running(status, server)))


def test_a_moved_server_is_unreachable_until_it_says_where_it_is(make_grid):
    grid = make_grid()
    cap = grid.cli("put", "-", stdin=b"before").text
    folder, old = grid.settings_folder(0), grid.servers[0].address
    new = f"127.0.0.1:{ports.reserve_new(grid.folder, 1)[0]}"
    settings = (folder / "server.conf").read_text().replace(old, new)
    (folder / "server.conf").write_text(settings)
    grid.restart(0)
    assert f"unreachable: other servers get no answer at {old}" in problems("--dir", folder)

    (folder / "server.conf").write_text(f"{settings}address = {new}\n")
    grid.restart(0)
    assert grid.servers[0].address == new
    wait_for(lambda: not problems("--dir", folder))
    tenfold("server", "status", "--wait", "--dir", folder)
    grid.kill(1, 2, 3)
    grid.cli("append", cap, "-", stdin=b" and after")
    status = json.loads(grid.cli("status", "--json").stdout)
    assert (status["roster"], status["servers"][0]["address"], status["servers_up"]) == (1, new, 7)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_systemd_accepts_the_unit_with_awkward_paths(shared_grid, tmp_path):
    folder = shutil.copytree(shared_grid.settings_folder(0), tmp_path / "a" / "100% Zoë's $disk")
    (unit := tmp_path / "tenfold.service").write_bytes(tenfold("server", "unit", "--dir", folder).stdout)
    assert "100%% Zoë's $$disk\"\n" in unit.read_text()
    verdict = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert (verdict.returncode, "tenfold.service" in verdict.stderr) == (0, False), verdict.stderr


def test_the_unit_makes_the_data_folder_on_a_new_disk(shared_grid, tmp_path):
    folder = shutil.copytree(shared_grid.settings_folder(0), tmp_path / "server")
    data = tmp_path / "new $disk" / "shares"
    (folder / "server.conf").write_text(f"data = {data}\nlisten = 127.0.0.1:1\n")
    (line,) = re.findall(r"^ExecStartPre=\+(.*)", tenfold("server", "unit", "--dir", folder).text, re.MULTILINE)
    subprocess.run(shlex.split(line.replace("$$", "$")), check=True)
    assert (data.stat().st_mode & 0o777, data.owner()) == (0o700, folder.owner())
