"""Servers that refuse new files for lack of memory or disk show in `status` and `doctor`."""

import asyncio
import os
import shutil
from types import SimpleNamespace

import pytest

from tenfold import RefusedError
from tenfold.admin.doctor import _data_folder
from tenfold.admin.groups import what_is_full
from tenfold.admin.overview import Overview
from tenfold.admin.status_page.render import verdict
from tests.live_grid import wait_for
from tests.simulation.world import simulated


async def look(world):
    statuses = [await server.run(server.server.reporter.status()) for server in world.servers]
    overview = Overview.of(world.roster.serial, list(zip(world.roster.servers, statuses, strict=True)))
    return verdict(overview), {what_is_full(status) for status in statuses}


@simulated()
async def test_status_is_bad_when_full_lists_stop_new_files(world):
    device = world.device()
    await device.create(b"first")
    await asyncio.sleep(120)  # A row counts once a checkpoint has written it.
    assert (await look(world))[1] == {""}
    for server in world.servers[:3]:
        server.server.quota.max_row_bytes = 1
    await device.create(b"second")
    assert await look(world) == (("short", "3 servers full"), {"", "memory"})
    for server in world.servers:
        server.server.quota.max_row_bytes = 1
    with pytest.raises(RefusedError):
        await device.create(b"third")
    assert await look(world) == (("bad", "No new files fit, with 10 servers full"), {"memory"})


def test_doctor_names_the_servers_whose_disks_stop_new_files(make_grid):
    grid = make_grid()
    cap = grid.cli("put", "-", stdin=os.urandom(30 * 10**6)).text
    wait_for(lambda: len(grid.holders(cap)) == 10)
    for index in range(4):
        with (grid.settings_folder(index) / "server.conf").open("a") as settings:
            settings.write("disk = 12 MB\n")
    grid.restart(*range(4))
    assert "No new files fit, with 4 servers full" in grid.cli("status", code=3).text
    assert "no new files fit in the disk of server-0" in grid.cli("doctor", code=1).text
    for command in "status", "doctor":
        assert "No room at all is left for server-0" in grid.cli(command, code=None).text


def test_doctor_says_that_the_data_disk_is_full_even_if_the_server_cannot_start(tmp_path, monkeypatch):
    server = SimpleNamespace(
        path=tmp_path, settings=SimpleNamespace(data=tmp_path), check_mounted=lambda: None, never_started=True
    )
    assert _data_folder(server).grade == "ok"
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
    assert "has another program filled it?" in _data_folder(server).text
