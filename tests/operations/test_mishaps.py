"""A volunteer's slips are refused or named, and harm nothing."""

import shutil
import subprocess
import sys
from pathlib import Path

from tenfold.grid import ports
from tenfold.server.limits.memory import memory_bytes
from tests.live_grid import TENFOLD, tenfold, wait_for
from tests.operations.test_doctor import problems


def test_a_server_refuses_anothers_data_folder_and_leaves_it_usable(make_grid, tmp_path):
    grid = make_grid()
    grid.stop()
    own, other = (Path(server.dir) for server in grid.servers[:2])
    own.rename(tmp_path / "aside")
    other.rename(own)
    assert b"belongs to server-1" in tenfold("server", "run", "--dir", grid.settings_folder(0), code=2).stderr
    own.rename(other)
    (tmp_path / "aside").rename(own)
    grid.command("up")
    assert "empty or damaged" not in grid.log(1)


def test_nothing_is_written_to_an_empty_folder_that_is_not_on_the_mount(shared_grid, tmp_path):
    folder = shutil.copytree(shared_grid.settings_folder(0), tmp_path / "server")
    (folder / "server.conf").write_text(f"data = {tmp_path / 'bare' / 'shares'}\nmount = /proc\nlisten = 127.0.0.1:1\n")
    assert b"is not on the disk at /proc" in tenfold("server", "run", "--dir", folder, code=1).stderr
    assert not (tmp_path / "bare").exists()


def test_the_unit_starts_although_the_data_folder_has_yet_to_be_made(shared_grid):
    unit = tenfold("server", "unit", "--dir", shared_grid.settings_folder(0)).text
    (line,) = (line for line in unit.splitlines() if line.startswith("ReadWritePaths="))
    assert line.endswith(f' "-{shared_grid.servers[0].dir}"')


def test_doctor_names_a_second_machine_with_the_same_key(make_grid, tmp_path):
    grid = make_grid()
    first, address = grid.settings_folder(0), f"127.0.0.1:{ports.reserve_new(grid.folder, 1)[0]}"
    second = shutil.copytree(first, tmp_path / "copy")
    (second / "server.conf").write_text(f"data = {tmp_path / 'data'}\nlisten = {address}\naddress = {address}\n")
    with subprocess.Popen([*TENFOLD, "server", "run", "--dir", second], stderr=subprocess.DEVNULL) as twin:
        try:
            wait_for(lambda: any("runs with this server's key" in problems("--dir", one) for one in (first, second)))
        finally:
            twin.kill()


def test_a_disk_that_is_lowered_below_its_use_is_shown_and_explained(make_grid):
    grid = make_grid()
    cap = grid.cli("put", "-", stdin=bytes(range(256)) * 160_000).text
    wait_for(lambda: len(grid.holders(cap)) == 10)
    with (grid.settings_folder(0) / "server.conf").open("a") as settings:
        settings.write("disk = 12 MB\n")
    grid.restart(0)
    assert " of 12 MB in " in tenfold("server", "status", "--dir", grid.settings_folder(0)).text
    assert "coop change --disk" in problems("--dir", grid.settings_folder(0))


def test_memory_is_the_lowest_limit_of_the_groups_that_the_process_is_in(tmp_path):
    (own := tmp_path / "sys/fs/cgroup/slice/unit").mkdir(parents=True)
    (tmp_path / "proc/self").mkdir(parents=True)
    (tmp_path / "proc/self/cgroup").write_text("0::/slice/unit\n")
    (own / "memory.max").write_text("max\n")
    assert memory_bytes(tmp_path) == memory_bytes(tmp_path / "nowhere") > 1 << 28
    (own.parent / "memory.max").write_text(f"{1 << 28}\n")
    assert memory_bytes(tmp_path) == 1 << 28


BROKEN_SERVER = """
import sys
from pathlib import Path
from unittest import mock
from tenfold.server.run import run_server
with mock.patch(f"tenfold.server.{sys.argv[1]}.run", side_effect=ZeroDivisionError):
    run_server(Path(sys.argv[2]))
"""


def test_a_server_whose_background_work_dies_logs_that_and_ends(make_grid):
    grid = make_grid()
    grid.stop()
    for loop in "repair.scrub.Scrubber", "history.keeper.Keeper", "history.mending.Mender", "audit.auditor.Auditor":
        command = [sys.executable, "-c", BROKEN_SERVER, loop, grid.settings_folder(0)]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert ended.returncode == 1 and "ZeroDivisionError" in ended.stderr and "start it again" in ended.stderr
