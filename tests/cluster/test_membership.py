"""Real servers are lost, replaced, rolled back and added. Nobody steps in, and no answer is ever old."""

import json
import os
from pathlib import Path

import pytest

import tenfold
from tests.live_grid import wait_for

UNAVAILABLE = 3


def put(grid, data, cap=None):
    return grid.cli("put", "-", *([cap] if cap else []), stdin=data).text


def put_patiently(grid, data, cap):
    wait_for(lambda: grid.cli("put", "-", cap, stdin=data, code=None).returncode == 0)


def holders_of(grid, cap):
    wait_for(lambda: len(grid.holders(cap)) == 10)
    return grid.holders(cap)


def others(grid, indexes):
    return [server.index for server in grid.servers if server.index not in indexes]


def assert_unavailable(grid, cap):
    """To a device that remembers no version of the file."""
    grid.forget()
    assert grid.cli("get", cap, code=UNAVAILABLE).stdout == b""


@pytest.mark.parametrize(("lose", "bring_back"), [("kill", "start"), ("pause", "resume")])
def test_four_lost_holders_are_replaced_and_never_serve_the_old_version(make_grid, tmp_path, lose, bring_back):
    grid = make_grid(40 if lose == "kill" else 14)
    old = os.urandom(8 << 20)
    new = b"new" + old[3:]
    cap = put(grid, old)
    four = holders_of(grid, cap)[:4]
    getattr(grid, lose)(*four)
    put_patiently(grid, new, cap)
    assert grid.cli("get", cap).stdout == new
    grid.kill(*others(grid, four))
    getattr(grid, bring_back)(*four)
    assert_unavailable(grid, cap)
    grid.start(*others(grid, four))
    assert wait_for(lambda: grid.cli("get", cap, code=None).stdout) == new


@pytest.mark.parametrize("disk", ["old", "empty", "truncated"])
def test_three_laggards_and_a_spoilt_disk_never_serve_the_old_version(make_grid, tmp_path, disk):
    grid = make_grid()
    cap = put(grid, b"old")
    holders_of(grid, cap)
    grid.kill(0, 1, 2, 3)
    snapshot = grid.snapshot(3)
    grid.start(3)
    put_patiently(grid, b"new", cap)
    grid.kill(*range(3, 10))
    if disk == "old":
        grid.restore(3, snapshot)
    elif disk == "empty":
        grid.wipe(3)
    else:
        for path in filter(Path.is_file, grid.servers[3].dir.rglob("*")):
            os.truncate(path, path.stat().st_size // 2)
    grid.start(0, 1, 2, 3)
    assert_unavailable(grid, cap)
    grid.start(*range(4, 10))
    assert wait_for(lambda: grid.cli("get", cap, code=None).stdout) == b"new"


@pytest.mark.parametrize("count", [10, 16])
async def test_the_grid_returns_by_itself_after_every_server_is_killed(make_grid, count):
    grid = make_grid(count)
    async with tenfold.connect(grid.home, timeout_s=60) as client:
        files = [await client.create(b"0") for _ in range(20)]
        for turn in b"1", b"2":
            for file in files:
                await file.append(turn)
            grid.kill(*range(count))
            grid.start(*range(3, count))
            assert [await file.read() for file in files] == [b"012"[: int(turn) + 1]] * len(files)
            grid.start(0, 1, 2)


async def test_devices_with_the_old_and_the_new_roster_share_files_while_the_grid_grows(make_grid):
    grid = make_grid()
    async with tenfold.connect(grid.home, timeout_s=60) as old, tenfold.connect(grid.home, timeout_s=60) as idle:
        files = [await old.create(b"a") for _ in range(16)]
        grid.add(20)
        async with tenfold.connect(grid.home, timeout_s=60) as new:
            for file in files:
                await (await new.open(file.cap)).append(b"b")
                await file.append(b"c", if_version=(await file.stat()).version)
        wait_for(lambda: sum(index >= 10 for index in grid.holders(str(files[0].cap))) >= 5, 120)
        for file in files:
            assert await (await idle.open(file.cap)).read() == b"abc"


def test_a_server_that_keeps_returning_is_not_replaced(make_grid):
    grid = make_grid(14)
    cap = put(grid, b"data")
    holders = holders_of(grid, cap)
    for turn in range(5):
        grid.kill(holders[0])
        put(grid, b"turn %d" % turn, cap)
        grid.start(holders[0])
    wait_for(lambda: json.loads(grid.cli("check", cap, "--json", code=None).stdout)["shares"] == 10)
    assert grid.holders(cap) == holders


def test_four_backups_taken_from_running_servers_do_not_outvote_a_save(make_grid):
    grid = make_grid()
    cap = put(grid, b"old")
    holders = holders_of(grid, cap)
    missing, restored, down = holders[:3], holders[3:7], holders[7:]
    grid.kill(*missing)
    grid.pause(*restored)
    backups = {index: grid.snapshot(index) for index in restored}
    grid.resume(*restored)
    put_patiently(grid, b"new", cap)
    grid.kill(*restored, *down)
    for index, backup in backups.items():
        grid.restore(index, backup)
    grid.start(*missing, *restored)
    assert_unavailable(grid, cap)
    grid.start(*down)
    wait_for(lambda: grid.cli("get", cap, code=None).stdout == b"new")
