"""A volunteer moves a server's log to the disk of its keys, and back, by one line of its settings."""

import shutil

from tenfold.admin import doctor
from tests.live_grid import wait_for


def set_log(grid, index, place):
    settings = grid.settings_folder(index) / "server.conf"
    lines = [line for line in settings.read_text().splitlines() if not line.startswith(("log =", "disk ="))]
    settings.write_text("\n".join([*lines, f"log = {place}", "disk = 100 MB\n"]))


def logs(grid, index):
    """How many of its files are with the data, and how many with the keys."""
    folders = grid.servers[index].dir, grid.settings_folder(index) / "progress"
    return tuple(len(list(folder.glob("log-*"))) for folder in folders)


def test_a_log_moves_out_and_back_after_kills_and_comes_back_at_a_stop(make_grid):
    grid = make_grid()
    cap, everyone = grid.cli("put", "-", stdin=b"_").text, range(10)
    assert logs(grid, 0) == (2, 0)
    for letter, place, files in (b"A", "here", (0, 2)), (b"B", "data", (2, 0)), (b"C", "here", (0, 2)):
        grid.kill(*everyone)
        for index in everyone:
            set_log(grid, index, place)
        grid.start(*everyone)
        grid.cli("append", cap, "-", stdin=letter)
        assert logs(grid, 0) == files
    grid.stop()
    assert {logs(grid, index) for index in everyone} == {(2, 0)}
    grid.start(*everyone)
    grid.forget()
    assert grid.cli("get", cap).stdout == b"_ABC"
    assert not any("damaged" in grid.log(index) for index in everyone)


def test_a_server_that_has_lost_its_log_catches_up(make_grid):
    grid = make_grid()
    grid.kill(0)
    set_log(grid, 0, "here")
    grid.start(0)
    cap = grid.cli("put", "-", stdin=b"saved").text
    wait_for(lambda: len(grid.holders(cap)) == 10)
    grid.kill(0)
    shutil.rmtree(grid.settings_folder(0) / "progress")
    grid.start(0)
    wait_for(lambda: len(grid.holders(cap)) == 10)
    assert "catching up" in grid.log(0)


async def test_the_doctor_suggests_flash_until_the_log_is_there(shared_grid, tmp_path, monkeypatch):
    async def suggestions():
        findings = doctor.examine_server(folder)
        return [finding async for finding in findings if "log = here" in finding.text]

    monkeypatch.setattr(doctor, "suits_log", lambda keys, data: True)
    folder = shutil.copytree(shared_grid.settings_folder(0), tmp_path / "copy")
    assert len(await suggestions()) == 1
    with (folder / "server.conf").open("a") as settings:
        settings.write("log = here\n")
    assert not await suggestions()
