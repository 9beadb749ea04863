"""A file that cannot be read, for want of witnesses, can still be got out, and saved anew."""

import asyncio
import random

import tenfold
from tenfold.client.directory.entry import Entry
from tenfold.format.caps import WriteCap, parse_cap
from tests.lost_disks import declare_lost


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


def test_a_tree_is_salvaged_with_its_read_cap(make_grid, tmp_path):
    grid = make_grid()
    data = random.Random(3).randbytes(3_000_000)
    grid.cli("alias", "add", "work", grid.cli("mkdir").text)
    grid.cli("mkdir", "work:sub")
    grid.cli("put", "-", "work:sub/large", stdin=data)
    grid.cli("put", "-", "work:small", stdin=b"small")
    grid.cli("repair", "-r", "work:")
    cap = grid.cli("cap", "read", "work:").text
    grid.kill(7, 8, 9)
    lost = grid.cli("put", "-", stdin=b"only on the seven").text
    grid.kill(*range(7))
    grid.wipe(*range(7))
    grid.start(*range(10))
    declare_lost(grid)
    grid.cli("cp", "-r", cap, tmp_path / "refused", code=3)
    grid.cli("cp", "-r", "--salvage", cap, tmp_path / "out")
    files = {str(path.relative_to(tmp_path / "out")): path for path in (tmp_path / "out").rglob("*") if path.is_file()}
    assert {name: path.read_bytes() for name, path in files.items()} == {"sub/large": data, "small": b"small"}
    assert grid.cli("get", "work:sub/large", "--salvage").stdout == data
    grid.cli("get", lost, "--salvage", code=3)


def test_a_salvage_goes_on_past_a_file_that_has_no_shares_left(make_grid, tmp_path):
    grid = make_grid()
    tree = grid.cli("mkdir").text
    for name in "a", "z":
        grid.cli("put", "-", f"{tree}/{name}", stdin=name.encode())

    async def name_a_file_that_nobody_has():
        async with tenfold.connect(grid.home) as client:
            await client.directory(parse_cap(tree)).add(Entry.for_cap("lost", WriteCap(bytes(32))))

    asyncio.run(name_a_file_that_nobody_has())
    assert b"lost" in grid.cli("cp", "-r", "--salvage", tree, tmp_path / "out", code=3).stderr
    assert sorted(path.name for path in (tmp_path / "out").iterdir()) == ["a", "z"]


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
    declare_lost(grid)
    assert grid.cli("get", grid.cli("put", "-", stdin=b"new").text).stdout == b"new"
    assert b"tenfold revive" in grid.cli("get", cap, code=3).stderr
    assert "tenfold revive" in grid.cli("check", cap, code=3).text
    grid.cli("revive", grid.cli("cap", "read", cap).text, code=4)
    assert grid.cli("revive").text == "saved anew"
    assert grid.cli("revive", "-r", "work:").text.count("saved anew") == 3
    assert grid.cli("get", cap).stdout == data
    assert "revive" not in grid.cli("check", cap).text
    grid.cli("revive", other, "-", stdin=b"mine")
    assert grid.cli("revive", other, "-", stdin=b"again").text == "it can be read, and was left as it is"
    assert grid.cli("get", other).stdout == b"mine"
