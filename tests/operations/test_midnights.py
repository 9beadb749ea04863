"""Real servers and commands across a midnight: a time gives what the file contained then."""

import json

import pytest

from tests.live_grid import wait_for
from tests.shared_clock import shared_clock


@pytest.fixture
def clock(tmp_path):
    with shared_clock(tmp_path / "clock", 12) as clock:
        yield clock


def saved(grid, *command, **options):
    """For a save that may be repeated, while stand-ins take their slots."""
    wait_for(lambda: grid.cli(*command, code=None, **options).returncode == 0, 300, 1)


def are_all_up(grid):
    servers = json.loads(grid.cli("status", "--json", code=None).stdout)["servers"]
    return all(server["state"] == "up" for server in servers)


def versions(grid, cap):
    names = (line.split()[0] for line in grid.cli("history", cap).text.splitlines()[1:])
    return [grid.cli("get", cap, "-", "--version", name).stdout for name in names]


def test_four_holders_that_were_off_overnight_bring_back_nothing_that_was_erased(clock, make_grid):
    grid = make_grid(14)
    cap = grid.cli("put", "-", stdin=b"minutes, with the door code").text
    saved(grid, "repair", cap)
    grid.kill(*(away := grid.holders(cap)[:4]))
    clock.set(13)
    saved(grid, "put", "-", cap, stdin=b"minutes")
    saved(grid, "history", cap, "--forget")
    saved(grid, "repair", cap)
    clock.set(24 + 8)
    grid.start(*away)
    wait_for(lambda: are_all_up(grid) and set(away) <= set(grid.holders(cap)), 300, 1)
    saved(grid, "repair", cap)
    assert versions(grid, cap) == [b"minutes"]
    assert [grid.cli("get", cap, "-", "--at", clock.at(hours)).stdout for hours in (18, 24)] == [b"minutes"] * 2


@pytest.mark.parametrize(("hours", "skew_s"), [(23.3, 3600), (24.3, -3600)], ids=["fast", "slow"])
def test_commands_from_a_clock_that_is_an_hour_out_do_not_move_midnight(clock, make_grid, hours, skew_s):
    grid, wrong = make_grid(), {"CLOCK_SKEW_S": str(skew_s)}
    old = grid.cli("put", "-", stdin=b"0").text
    clock.set(hours)
    new = grid.cli("put", "-", stdin=b"new", env=wrong).text
    for line in b"1", b"2":
        grid.cli("append", old, "-", stdin=line, env=wrong)
    clock.set(26)
    for cap in old, new:
        grid.cli("put", "-", cap, stdin=b"noise")
        grid.cli("history", cap, "--forget")
    found = [grid.cli("get", cap, "-", "--at", clock.at(24), code=None).stdout for cap in (old, new)]
    assert found == ([b"012", b"new"] if hours < 24 else [b"0", b""])
