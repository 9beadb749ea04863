"""The `tenfold grid` commands, on real processes."""

import json
import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from tenfold.grid import ports
from tests.live_grid import LiveGrid, is_alive, ports_taken, tenfold, wait_for


def states(grid):
    return [server["state"] for server in json.loads(grid.command("status", "--json").stdout)["servers"]]


def occupy(address):
    host, port = address.split(":")
    return socket.create_server((host, int(port)))


def test_grid_json_has_the_fixed_shape_and_keys_are_not_in_the_data(shared_grid):
    listing = json.loads((shared_grid.folder / "grid.json").read_text())
    assert list(listing) == ["home", "servers"]
    assert [list(server) for server in listing["servers"]] == [["index", "id", "pid", "address", "dir"]] * 10
    servers = shared_grid.servers
    assert [server.index for server in servers] == list(range(10))
    assert len({server.pid for server in servers if is_alive(server.pid)}) == 10
    for server in servers:
        assert not shared_grid.settings_folder(server.index).is_relative_to(server.dir)
        assert not shared_grid.settings_folder(server.index).stat().st_mode & 0o077
    assert not shared_grid.home.stat().st_mode & 0o077
    assert states(shared_grid) == ["ready"] * 10


def test_a_killed_server_leaves_no_zombie_and_returns_on_its_port(make_grid):
    grid = make_grid()
    before = grid.servers
    grid.kill(3)
    assert not Path(f"/proc/{before[3].pid}").exists()
    assert states(grid)[3] == "stopped"
    # Not waiting for the kill is what a script does.
    os.kill(before[4].pid, signal.SIGKILL)
    grid.start(3, 4)
    for old, new in zip(before, grid.servers, strict=True):
        assert (new.id, new.address, new.dir) == (old.id, old.address, old.dir)
        assert (new.pid != old.pid) == (old.index in (3, 4))
        assert is_alive(new.pid)
    wait_for(lambda: states(grid) == ["ready"] * 10)


def test_down_stops_paused_servers_and_spares_a_stranger_with_a_dead_ones_pid(make_grid):
    grid = make_grid()
    pids = [server.pid for server in grid.servers]
    grid.pause(0)
    grid.kill(1)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger:
        (grid.settings_folder(1) / "running.pid").write_text(f"{stranger.pid}\n")
        listing = grid.folder / "grid.json"
        listing.write_text(listing.read_text().replace(f'"pid": {pids[1]},', f'"pid": {stranger.pid},'))
        grid.command("down")
        assert stranger.poll() is None
    assert stranger.returncode == 0
    wait_for(lambda: not any(map(is_alive, pids)))
    grid.command("down")


def test_a_grid_keeps_its_files_when_moved_and_when_its_ports_were_taken(make_grid, tmp_path):
    grid = make_grid()
    cap = grid.cli("put", "-", stdin=b"kept").text
    grid.command("down")
    taken = grid.servers[2].address
    with ports_taken(grid.folder), LiveGrid(shutil.copytree(grid.folder, tmp_path / "a copy")) as copy:
        assert copy.servers[2].address != taken
        assert all(server.dir.is_relative_to(copy.folder) for server in copy.servers)
        copy.cli("append", cap, "-", stdin=b" and changed")
        assert copy.cli("get", cap).text == "kept and changed"


def test_a_server_that_is_started_after_down_gets_its_port_back_when_it_is_killed(make_grid, tmp_path, monkeypatch):
    grid = make_grid()
    grid.stop()
    monkeypatch.setenv("TMPDIR", str(tmp_path))  # No port is noted there, as after `down`.
    monkeypatch.setattr(ports.tempfile, "tempdir", str(tmp_path))
    grid.start(0), grid.kill(0)
    own = [int(grid.servers[0].address.rpartition(":")[2])]
    assert ports.reserve_again(tmp_path, own) == own


def test_added_servers_are_listed_and_take_their_part(make_grid):
    grid = make_grid()
    caps = [grid.cli("put", "-", stdin=b"%d" % number).text for number in range(3)]
    grid.add(10)
    assert [server.index for server in grid.servers] == list(range(20))
    wait_for(lambda: all(len(held := grid.holders(cap)) >= 10 and max(held) >= 10 for cap in caps), 120)
    assert [grid.cli("get", cap).text for cap in caps] == ["0", "1", "2"]


def test_a_server_says_in_one_line_why_it_cannot_start(make_grid, tmp_path):
    grid = make_grid()
    folder = grid.settings_folder(0)

    def failure(code=1):
        [line] = tenfold("server", "run", "--dir", folder, code=code).stderr.decode().splitlines()
        return line

    assert "already running" in failure()
    grid.kill(0)
    with occupy(grid.servers[0].address):
        assert "port is in use" in failure()
        assert b"server 0: cannot listen" in grid.command("start", 0, code=1).stderr
    settings = (folder / "server.conf").read_text()
    (folder / "server.conf").write_text(f"{settings}mount = {tmp_path}\n")
    assert f"no disk is mounted at {tmp_path}" in failure()
    (folder / "server.conf").write_text(f"disk = plenty\n{settings}")
    assert "line 1: 'plenty' is not a size" in failure(code=2)
    # One volunteer's typo is no reason to leave the others down.
    grid.restart(1)
    grid.command("down")


def test_a_server_on_an_empty_disk_says_so_in_its_log(make_grid):
    grid = make_grid()
    assert "is empty" not in grid.log(0)
    grid.kill(0)
    grid.wipe(0)
    grid.start(0)
    events = [json.loads(line) for line in grid.log(0).splitlines()]
    assert [event["level"] for event in events if "data folder is empty" in event["event"]] == ["warning"]


@pytest.mark.parametrize("checkpointed", [False, True])
def test_a_running_server_starts_afresh_if_its_files_vanish_and_stops_if_their_folder_does(make_grid, checkpointed):
    grid = make_grid()
    cap = grid.cli("put", "-", stdin=b"first").text
    if checkpointed:  # Then it has every file open that it needs, so no write fails.
        wait_for(lambda: all(any(server.dir.glob("pack-*")) for server in grid.servers[:3]))
    emptied, removed = grid.servers[:2]
    grid.pause(0, 1, 2)
    for path in emptied.dir.iterdir():
        path.unlink()
    shutil.rmtree(removed.dir)
    grid.wipe(2)  # Another folder under the same name.
    grid.resume(0, 1, 2)
    grid.cli("append", cap, "-", stdin=b" and second")
    wait_for(lambda: "reopening" in grid.log(0))
    wait_for(lambda: states(grid)[:3] == ["ready", "stopped", "stopped"] and 0 in grid.holders(cap))
    assert is_alive(emptied.pid)
    assert any(emptied.dir.iterdir())
    assert "data folder" in json.loads(grid.log(1).splitlines()[-1])["cause"]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["up", "--servers", "9"], "at least 10 servers"),
        (["up", "--servers", "-1"], "not a whole number"),
        (["start", "0"], "no grid in"),
        (["add"], "no grid in"),
        (["status"], "no grid in"),
        (["down"], "no grid in"),
    ],
)
def test_wrong_usage_is_one_line_and_changes_nothing(tmp_path, arguments, message):
    [line] = tenfold("grid", *arguments, "--dir", tmp_path / "grid", code=2).stderr.decode().splitlines()
    assert message in line
    assert not list(tmp_path.iterdir())


def test_an_unknown_server_number_is_named(shared_grid):
    assert b"no server 10; this grid has 0 to 9" in shared_grid.command("start", 10, code=2).stderr


def test_new_ports_avoid_those_of_outgoing_connections(tmp_path, monkeypatch):
    monkeypatch.setattr(ports.tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(ports, "OUTGOING_RANGE", tmp_path / "range")
    ports.OUTGOING_RANGE.write_text("16384\t32767\n")
    assert max(ports.reserve_new(tmp_path, 100)) < 16384


def test_grids_never_share_a_port_even_while_nothing_listens(tmp_path, monkeypatch):
    monkeypatch.setattr(ports.tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(ports, "PORTS", range(20_000, 20_010))
    monkeypatch.setattr(ports, "_is_free", lambda port: True)
    first, second = tmp_path / "first", tmp_path / "second"
    first.mkdir()
    second.mkdir()
    held = ports.reserve_new(first, 5)
    assert sorted(held + ports.reserve_new(second, 5)) == list(ports.PORTS)
    ports.release(second, held)
    assert ports.reserve_again(second, held) == held
    first.rmdir()
    assert sorted(ports.reserve_new(second, 5)) == sorted(held)
