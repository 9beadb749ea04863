"""A file that can never be read again, for want of witnesses, can still be got out."""

import random


def test_three_servers_give_a_salvage_and_never_a_read(make_grid):
    grid = make_grid()
    data = random.Random(1).randbytes(3_000_000)
    cap = grid.cli("put", "-", stdin=data).text
    grid.cli("repair", cap)
    grid.kill(*range(7))
    assert grid.cli("get", cap, code=3).stdout == b""
    assert grid.cli("get", cap, "--salvage").stdout == data
    grid.kill(7)
    assert grid.cli("get", cap, "--salvage", code=3).stdout == b""
