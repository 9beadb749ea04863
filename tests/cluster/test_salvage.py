"""A file that cannot be read, for want of witnesses, can still be got out, and saved anew."""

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


def test_a_tree_is_revived_under_its_caps_after_seven_disks_are_lost(make_grid):
    grid = make_grid()
    data = random.Random(2).randbytes(3_000_000)
    grid.cli("alias", "add", "work", grid.cli("mkdir").text)
    grid.cli("mkdir", "work:sub")
    grid.cli("put", "-", "work:sub/large", stdin=data)
    cap, other = grid.cli("cap", "write", "work:sub/large").text, grid.cli("put", "-", stdin=b"old").text
    for place in cap, other:
        grid.cli("repair", place)
    grid.cli("repair", "-r", "work:")
    grid.kill(*range(7))
    grid.wipe(*range(7))
    grid.start(*range(7))
    assert grid.cli("get", grid.cli("put", "-", stdin=b"new").text).stdout == b"new"
    assert b"tenfold revive" in grid.cli("get", cap, code=3).stderr
    assert "tenfold revive" in grid.cli("check", cap).text
    grid.cli("revive", grid.cli("cap", "read", cap).text, code=4)
    assert grid.cli("revive").text == "saved anew"
    assert grid.cli("revive", "-r", "work:").text.count("saved anew") == 3
    assert grid.cli("get", cap).stdout == data
    assert "revive" not in grid.cli("check", cap).text
    grid.cli("revive", other, "-", stdin=b"mine")
    assert grid.cli("revive", other, "-", stdin=b"again").text == "it can be read, and was left as it is"
    assert grid.cli("get", other).stdout == b"mine"
