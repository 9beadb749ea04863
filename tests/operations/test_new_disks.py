"""A server never guesses whether a disk will return, and no era begins until a person says that it will not."""

import shlex
import shutil
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.live_grid import TENFOLD, tenfold, wait_for
from tests.operations.test_doctor import problems


@pytest.fixture
def other_disk():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


def refusal(grid, index):
    return tenfold("server", "run", "--dir", grid.settings_folder(index), code=1).stderr.decode()


def obey(message):
    tenfold(*shlex.split(message.partition("run: tenfold ")[2]))


@contextmanager
def running(grid, index):
    """As its volunteer runs it, and until it has caught up."""
    folder = grid.settings_folder(index)
    with subprocess.Popen([*TENFOLD, "server", "run", "--dir", folder], stderr=subprocess.DEVNULL) as server:
        try:
            tenfold("server", "status", "--wait", "--dir", folder)
            yield
        finally:
            server.terminate()


def unmount(grid, index, underneath):
    """Returns the real folder."""
    real = (data := grid.servers[index].dir).rename(data.with_suffix(".real"))
    data.symlink_to(underneath)
    return real


def test_an_empty_folder_on_another_disk_starts_only_on_its_volunteers_word(make_grid, other_disk):
    grid = make_grid()
    cap = grid.cli("put", "-", stdin=b"data").text
    grid.kill(0)
    real = unmount(grid, 0, other_disk)
    message = refusal(grid, 0)
    assert "is empty, and is on another file system" in message
    assert "accept-disk" in problems("--dir", grid.settings_folder(0))
    assert not any(other_disk.iterdir())
    obey(message)
    with running(grid, 0):
        wait_for(lambda: len(grid.holders(cap)) == 10)
    with running(grid, 0):
        pass

    (data := grid.servers[0].dir).unlink()
    real.rename(data)
    assert "is not the one that the server last ran on" in refusal(grid, 0)
    grid.start(0)


def test_a_wiped_folder_and_a_copy_on_another_disk_start_by_themselves(make_grid, other_disk):
    grid = make_grid()
    cap = grid.cli("put", "-", stdin=b"data").text
    grid.kill(0)
    shutil.rmtree(grid.servers[0].dir)
    with running(grid, 0):
        wait_for(lambda: len(grid.holders(cap)) == 10)
    shutil.copytree(unmount(grid, 0, other_disk), other_disk, dirs_exist_ok=True)
    with running(grid, 0):
        pass


def test_a_local_grid_starts_its_servers_on_whatever_their_folders_hold(make_grid, other_disk):
    grid = make_grid()
    grid.kill(0)
    unmount(grid, 0, other_disk)
    grid.start(0)
    grid.kill(0)
    assert any(other_disk.iterdir())


def test_eight_disks_that_are_put_back_lose_nothing_since_nothing_was_saved_without_them(make_grid):
    grid, missing = make_grid(), range(8)
    old = grid.cli("put", "-", stdin=b"old").text
    grid.cli("repair", old)
    grid.kill(*missing)
    disks = [grid.snapshot(index) for index in missing]
    grid.wipe(*missing)
    grid.start(*missing)
    wait_for(lambda: "declare-lost" in grid.cli("status", code=None).text)
    assert grid.cli("put", "-", stdin=b"new", code=None).returncode in (3, 5)

    grid.kill(*missing)
    for index, disk in enumerate(disks):
        grid.restore(index, disk)
    grid.start(*missing)
    new = grid.cli("put", "-", stdin=b"new").text
    assert [grid.cli("get", cap).text for cap in (old, new)] == ["old", "new"]


def test_new_files_wait_for_the_declaration_and_a_folder_that_returns_later_is_only_salvage(make_grid):
    grid, missing = make_grid(), range(8)
    old = grid.cli("put", "-", stdin=b"old").text
    grid.cli("repair", old)
    assert "None of" in tenfold("server", "declare-lost", "--dir", grid.settings_folder(9)).text
    grid.kill(*missing)
    disk = grid.snapshot(0)
    grid.wipe(*missing)
    grid.start(*missing)
    wait_for(lambda: "declare-lost" in grid.cli("status", code=None).text)
    assert grid.cli("put", "-", stdin=b"new", code=None).returncode in (3, 5)
    assert "1 group" in tenfold("server", "declare-lost", "--dir", grid.settings_folder(9)).text
    new = grid.cli("put", "-", stdin=b"new").text
    grid.cli("get", old, "--salvage", code=3)

    grid.kill(0)
    grid.restore(0, disk)
    message = refusal(grid, 0)
    assert "was declared lost" in message
    obey(message)
    with running(grid, 0):
        grid.cli("get", old, code=3)
        grid.cli("revive", old)
    assert [grid.cli("get", cap).text for cap in (old, new)] == ["old", "new"]


def test_a_declaration_that_fails_for_a_stopped_holder_does_not_take_effect_when_that_starts(make_grid):
    grid, missing = make_grid(), range(7)
    old = grid.cli("put", "-", stdin=b"old").text
    grid.cli("repair", old)
    grid.kill(*missing)
    disks = [grid.snapshot(index) for index in missing]
    grid.wipe(*missing)
    grid.start(*missing)
    wait_for(lambda: "declare-lost" in tenfold("server", "status", "--dir", grid.settings_folder(0), code=None).text)
    grid.kill(9)
    hasty = [sys.executable, "-c", "import tenfold.cli.server as s; s.DECLARING_S = 8; import tenfold.__main__"]
    failed = tenfold("server", "declare-lost", "--dir", grid.settings_folder(0), program=hasty, code=3)
    grid.start(9)
    assert grid.cli("put", "-", stdin=b"new", code=None).returncode in (3, 5)
    assert b"no disk was declared lost" in failed.stderr

    grid.kill(*missing)
    for index, disk in enumerate(disks):
        grid.restore(index, disk)
    grid.start(*missing)
    assert grid.cli("get", old).text == "old"


def test_a_second_data_folder_is_refused(tmp_path):
    joining = tenfold("server", "join", "-", "--dir", tmp_path / "own", "--data", "a", "--data", "b", code=2)
    assert b"a server has one data folder" in joining.stderr
