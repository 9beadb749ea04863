"""The trash on real servers: its commands, the quota, and the front ends."""

import asyncio
import json
import os
import time

import fsspec
import pytest

import tenfold
from tenfold.client.directory.removal import births
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.format.caps import parse_cap
from tenfold.net.host import Host
from tests.live_grid import wait_for
from tests.operations.test_cooperative import Member, coop, publish


def in_trash(member, place):
    return [one["path"] for one in json.loads(member("trash", "list", place, "--json").stdout)]


def usage(member):
    return json.loads(member("usage", "--json").stdout)


def test_remove_list_restore_and_empty(shared_grid, tmp_path):
    member = Member(shared_grid, "sorry")
    member("alias", "create", "home")
    (tmp_path / "tree/sub").mkdir(parents=True)
    (tmp_path / "tree/sub/big").write_bytes(data := os.urandom(400_000))
    (tmp_path / "tree/two\nlines").write_bytes(b"two")
    member("cp", "-r", tmp_path / "tree", "home:")
    cap = member("cap", "read", "home:tree/sub/big").text
    member("rm", "home:tree/two\nlines")
    member("rm", "-r", "home:tree")
    lines = member("trash", "list", "home:").text.splitlines()
    assert [line[16:] for line in lines] == ["          3 'tree/two\\nlines'", "     400000 tree/"]
    assert member("get", cap).stdout == data
    assert 400_000 < usage(member)["trash_bytes"] < 450_000
    assert "in the trash" in member("usage").text
    assert b"not in the trash" in member("trash", "restore", "home:other", code=2).stderr

    member("trash", "restore", "home:tree")
    assert member("get", "home:tree/sub/big").stdout == data
    member("rm", "home:tree/sub/big")
    assert b"restore --all" in member("trash", "restore", "home:tree", code=2).stderr
    member("trash", "empty", "home:")
    member("get", cap, code=3)
    assert in_trash(member, "home:") == []
    member("rm", "-r", "--final", "home:tree")
    assert in_trash(member, "home:") == []
    wait_for(lambda: usage(member)["used_bytes"] < 40_000)  # The aliases, home:, its trash and the list of trashes.
    assert usage(member)["trash_bytes"] == 0


def test_a_save_that_needs_the_room_of_the_trash_is_refused_until_that_is_emptied(shared_grid):
    owner, colleague = Member(shared_grid, "cramped", quota="2 MB"), Member(shared_grid, "tidier")
    owner("alias", "create", "team")
    colleague("alias", "add", "team", owner("cap", "write", "team:").text)
    owner("mkdir", "team:sub")
    colleague("put", "-", "team:theirs", stdin=os.urandom(500_000))
    for name in ("first", "sub/second", "third"):
        owner("put", "-", f"team:{name}", stdin=os.urandom(500_000))
    for member, name in ((owner, "theirs"), (colleague, "sub/second"), (owner, "first"), (colleague, "third")):
        member("rm", f"team:{name}")
    assert 1_500_000 < usage(owner)["trash_bytes"] < 1_550_000

    said = owner("put", "-", "team:new", stdin=(data := os.urandom(700_000)), code=4).stderr
    assert b"'tenfold trash empty'" in said
    assert in_trash(owner, "team:") == ["theirs", "sub/second", "first", "third"]
    owner("trash", "empty", "team:sub")
    owner("put", "-", "team:new", stdin=data)
    said = colleague(
        "append", "team:new", "-", stdin=data[:500_000], code=4
    ).stderr  # That is charged to the owner too.
    assert b"owner is over quota" in said and b"'tenfold trash empty'" in said
    assert in_trash(owner, "team:") == ["theirs", "first", "third"]
    colleague("trash", "empty", "team:")
    colleague("append", "team:new", "-", stdin=data[:500_000])
    assert owner("get", "team:new").stdout == data + data[:500_000]


async def test_edits_that_wait_for_room_keep_their_order(shared_grid, monkeypatch):
    monkeypatch.setattr(births, "MOMENT_US", 3600 * 10**6)  # However busy the machine is, the files are temporary.
    member = Member(shared_grid, "appending", quota="2 MB")
    async with tenfold.connect(member.home) as grid:
        root = grid.path((await grid.create(directory=True)).cap)
        log = await (root / "log").create()
        for name in "abc":
            await (root / name).create(os.urandom(500_000))
            await (root / name).remove()
        parts, appends = [os.urandom(30_000) for _ in range(50)], []
        for part in parts:
            appends.append(asyncio.ensure_future(log.append(part)))
            await asyncio.sleep(0.002)
        await asyncio.gather(*appends)
        assert await log.read() == b"".join(parts)
        assert await root.trash() == []


@pytest.mark.usefixtures("no_notices")
def test_a_file_in_the_trash_does_not_give_way_to_its_own_save(shared_grid):
    member = Member(shared_grid, "growing", quota="1 MB")
    with tenfold.connect_blocking(member.home) as grid:
        root = grid.path(grid.create(directory=True).cap)
        file = (root / "log").create(os.urandom(800_000), mtime_ns=1)
        (root / "log").remove()
        with pytest.raises(tenfold.RefusedError, match="quota"):
            file.append(os.urandom(300_000))
        assert [one.size for one in root.trash()] == [800_000]


def test_expiry_frees_the_space_without_a_walk(shared_grid, monkeypatch):
    member = Member(shared_grid, "patient")
    top = member("mkdir").text
    member("mkdir", f"{top}/d")
    member("put", "-", f"{top}/d/f", stdin=os.urandom(300_000))
    member("rm", f"{top}/d/f", f"{top}/d")
    monkeypatch.setattr("tenfold.client.directory.trash.expiring.KEPT_S", 0)
    with tenfold.connect_blocking(member.home) as grid:
        assert grid.usage().trash_bytes == 0
    # `home:`, which is empty; and the aliases, the directory, its trash and the list, with a page each.
    wait_for(lambda: usage(member)["used_bytes"] <= 5 * 5700 + 4 * 4096)


def test_the_servers_keep_a_wrong_clock_from_emptying_the_trash(shared_grid, monkeypatch):
    member = Member(shared_grid, "untimely")
    top = member("mkdir").text
    for name in "abc":
        member("put", "-", f"{top}/{name}", stdin=b"kept")
    for name, days in (("a", -90), ("b", 0), ("c", 90)):
        monkeypatch.setattr(Host, "wall_us", lambda _, days=days: int((time.time() + days * 86_400) * 10**6))
        with tenfold.connect_blocking(member.home) as grid:
            (grid.path(top) / name).remove()
            grid.usage()
    assert in_trash(member, top) == ["a", "b", "c"]


def test_far_over_quota_what_is_removed_is_held_until_it_is_emptied(shared_grid):
    owner, member = Member(shared_grid, "roomy"), Member(shared_grid, "overdrawn", quota="8 MB")
    top = owner("mkdir").text
    owner("put", "-", f"{top}/theirs", stdin=b"kept")
    member("mkdir", f"{top}/mine")
    for name in ("mine/own", "other"):
        member("put", "-", f"{top}/{name}", stdin=os.urandom(3_000_000))
    coop(shared_grid, "quota", "overdrawn", "1 MB")
    publish(shared_grid)
    wait_for(lambda: member("put", "-", stdin=b"x", code=None).returncode == 4)
    for name in ("theirs", "mine/own"):
        assert not member("rm", f"{top}/{name}").stderr
    assert in_trash(member, top) == ["theirs", "mine/own"]
    member("trash", "empty", f"{top}/mine")
    assert in_trash(owner, top) == ["theirs"]
    wait_for(lambda: usage(member)["used_bytes"] < 3_100_000)


def test_a_trash_is_taken_over_from_a_colleague_who_has_no_room_for_it(shared_grid):
    owner, colleague = Member(shared_grid, "secretary"), Member(shared_grid, "hoarder", quota="8 MB")
    top, names = owner("mkdir").text, [f"{number}{'x' * 200}" for number in range(20)]
    with tenfold.connect_blocking(owner.home) as grid:
        for name in names:
            (grid.path(top) / name).create(b"minutes")
    colleague("rm", f"{top}/{names[0]}")
    colleague("put", "-", stdin=os.urandom(3_000_000))
    coop(shared_grid, "quota", "hoarder", "1 MB")
    publish(shared_grid)
    wait_for(lambda: colleague("put", "-", stdin=b"x", code=None).returncode == 4)
    owner("rm", *(f"{top}/{name}" for name in names[1:]))
    assert sorted(in_trash(owner, top)) == sorted(names)
    owner("trash", "restore", f"{top}/{names[-1]}")


def test_taking_over_a_revoked_members_file_waits_for_the_trash_to_be_emptied(shared_grid):
    member, former = Member(shared_grid, "treasurer", quota="3 MB"), Member(shared_grid, "former")
    top = member("mkdir").text
    former("put", "-", f"{top}/ledger", stdin=bytes(1_000_000))
    member("put", "-", f"{top}/junk", stdin=os.urandom(2_500_000))
    member("rm", f"{top}/junk")
    coop(shared_grid, "revoke", "former")
    publish(shared_grid)
    wait_for(lambda: former("ls", top, code=None).returncode)
    usage(member)  # That fetches the roster.
    assert b"'tenfold trash empty'" in member("append", f"{top}/ledger", "-", stdin=b"paid", code=4).stderr
    assert in_trash(member, top) == ["junk"]
    member("trash", "empty", top)
    member("append", f"{top}/ledger", "-", stdin=b"paid")
    assert member("get", f"{top}/ledger").stdout == bytes(1_000_000) + b"paid"


def test_fsspec_removes_to_the_trash(shared_grid, root):
    (root / "d").mkdir()
    (root / "d/f").create(b"kept")
    fsspec.filesystem("tenfold", home=shared_grid.home).rm(f"{root.cap()}/d", recursive=True)
    assert [(one.path, one.size) for one in root.trash()] == [("d", 4)]
    (root / "d").restore()
    assert (root / "d/f").open().read() == b"kept"


@pytest.mark.parametrize("by_old_release", [True, False])
def test_tidy_leads_to_a_trash_whose_directory_has_gone_without_it(shared_grid, by_old_release):
    async def remove_as_0_3_0():
        async with tenfold.connect(member.home) as grid:
            holder = await (path := grid.path("home:d")).holder()
            await (await path.file()).delete()
            await holder.edit(lambda rows: rows.set("d", None))

    member = Member(shared_grid, f"mixed-{by_old_release}")
    member("alias", "create", "home")
    member("mkdir", "home:d")
    member("put", "-", "home:d/f", stdin=b"text")
    member("rm", "home:d/f")
    if by_old_release:
        asyncio.run(remove_as_0_3_0())
        trash = member("tidy").text.split()[0]
        removed = f"{trash}/{member('ls', trash).text}"
        assert member("mv", removed, "home:f", code=None).returncode  # What is moved out could still be a trash.
        member("cp", removed, "home:f")
        assert member("get", "home:f").text == "text"
    else:
        member("rm", "home:d")
        assert not member("tidy").text


def test_a_long_name_is_copied_out_of_a_trash(shared_grid, tmp_path):
    cli = shared_grid.cli
    top = cli("mkdir").text
    for letter in "ab":
        name = f"{top}/{'ü' * 125}{letter}.txt"
        cli("put", "-", name, stdin=letter.encode())
        cli("rm", name)
    trash = str(trash_cap(parse_cap(top)).read_cap())
    cli("cp", "-r", trash, f"{top}/out")
    for source, copy in (trash, tmp_path / "direct"), (f"{top}/out", tmp_path / "by way of the grid"):
        cli("cp", "-r", source, str(copy))
        assert sorted(path.read_text() for path in copy.glob("*ü.txt")) == ["a", "b"]


def test_a_removed_hard_link_outlasts_a_full_quota(shared_grid):
    member = Member(shared_grid, "linker", quota="3 MB")
    member("alias", "create", "home")
    member("put", "-", "home:f", stdin=(data := os.urandom(2_000_000)))
    member("ln", "home:f", "home:g")
    member("rm", "home:g")
    cap = member("cap", "read", "home:f").text
    for command in ["rm", "--final"], ["unshare"]:
        assert b"hard link in the trash: 'home:g'" in member(*command, "home:f", code=4).stderr
    member("put", "-", "home:new", stdin=b"new")
    files = fsspec.filesystem("tenfold", home=member.home, skip_instance_cache=True)
    with pytest.raises(tenfold.RefusedError, match="would need a copy"):
        files.mv("home:new", "home:f")
    assert (member("get", cap).stdout, member("get", "home:new").stdout) == (data, b"new")
    member("trash", "restore", "home:g")
    member("rm", "--final", "home:f")
    assert member("get", "home:g").stdout == data
