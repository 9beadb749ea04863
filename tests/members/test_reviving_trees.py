"""After lost disks, the guide's `revive` commands leave a tree that works, and that frees nothing which is in use."""

import asyncio
import itertools
import json
from contextlib import suppress
from types import SimpleNamespace

import pytest

from tenfold import connect, connect_blocking
from tenfold.cli import reviving
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.hints.change_log import change_log_cap
from tenfold.client.directory.links.recounting import disown_moved, name_arrivals
from tenfold.client.directory.links.removed_links import RemovedLinkError
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal.removing import lease_cap
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.trashed import KEPT_S, trash_cap
from tenfold.client.directory.trees.belongings import LEASE, visit_parts
from tenfold.errors import BygoneError, TenfoldError, UnavailableError, UnvouchedError
from tenfold.format.caps import parse_cap
from tests.live_grid import wait_for
from tests.members.household import Household, cut_off


def lose_seven_disks(grid, more=0):
    grid.cli("repair", "-r", "home:")
    grid.kill(*range(7 + more))
    grid.wipe(*range(7 + more))
    grid.start(*range(7 + more))
    wait_for(lambda: not grid.cli("revive", code=None).returncode)


def test_a_list_or_a_directory_with_two_shares_can_be_begun_anew(make_grid):
    grid = make_grid()
    cli = grid.cli
    cli("alias", "create", "home")
    for name in "ab":
        cli("put", "-", f"home:{name}", stdin=b"text")
    cli("rm", "home:a")
    top = cli("cap", "write", "home:").text
    lose_seven_disks(grid, more=1)
    cli("alias", "add", "home", top)
    cli("revive", "home:", code=3)
    cli("revive", "home:", "-", stdin=b"text", code=2)
    cli("revive", "home:", "-", stdin=b"")
    cli("revive", "-r", "home:")
    cli("put", "-", "home:c", stdin=b"text")
    cli("rm", "home:c")
    cli("trash", "restore", "home:c")
    assert cli("ls", "home:").text == "c"


def test_leases_and_change_logs_are_checked_and_revived(make_grid):
    def bygone(code):
        rows = json.loads(cli("check", "-r", "home:", "--json", code=code).stdout)["files"]
        return {row["path"] for row in rows if "error" in row}

    grid = make_grid()
    cli = grid.cli
    cli("alias", "create", "home")
    cli("put", "-", "home:f", stdin=b"text")
    with connect_blocking(grid.home) as device:
        for cap in lease_cap(device.path("home:f").cap()), change_log_cap(device.path("home:").cap()):
            device.create(b"", cap=cap)
    lose_seven_disks(grid)
    cli("revive", "home:f")
    assert bygone(3) == {". (its change log)", "f (its lock)"}
    cli("revive", "-r", "home:")
    assert not bygone(0)


def test_a_lease_that_was_never_made_has_its_group_begin_anew(make_grid):
    """On a large grid, nothing else of the tree may be in that group."""

    async def revive_lease():
        async with connect(grid.home) as device:
            assert not await reviving._if_made(device, lease, LEASE)
            with pytest.raises(UnvouchedError):
                await device.file(lease).stat()

    grid = make_grid()
    lease = lease_cap(parse_cap(grid.cli("put", "-", stdin=b"text").text))
    grid.kill(*range(7))
    grid.wipe(*range(7))
    grid.start(*range(7))
    asyncio.run(revive_lease())


def test_trashes_and_registers_are_revived_and_so_are_the_directories_on_a_path(make_grid):
    grid = make_grid()
    cli = grid.cli
    cli("alias", "create", "home")
    for name in "ab":
        cli("mkdir", f"home:{name}")
    for name in ("a/old", "a/ledger", "b/linked"):
        cli("put", "-", f"home:{name}", stdin=name.encode())
    cli("ln", "home:b/linked", "home:b/second")
    cli("rm", "home:a/old")
    lose_seven_disks(grid)
    cli("revive", "home:a/ledger", "-", stdin=b"a better copy")
    rows = json.loads(cli("check", "-r", "home:a", "--json", code=3).stdout)["files"]
    assert [row["path"] for row in rows if "error" in row] == [". (its trash)"]
    cli("revive", "-r", "home:")
    cli("rm", "home:a/ledger")
    cli("trash", "restore", "home:a/old", "home:a/ledger")
    cli("mv", "home:b/linked", "home:a")
    cli("mv", "home:a", "home:b")
    for name, content in ("old", b"a/old"), ("ledger", b"a better copy"), ("linked", b"b/linked"):
        assert cli("get", f"home:b/a/{name}").stdout == content


def test_a_cap_that_is_a_pointer_stays_with_its_name(make_grid):
    grid = make_grid()
    cli, caps = grid.cli, {}
    cli("alias", "create", "home")
    for name in ("ledger", "note"):
        cli("put", "-", f"home:{name}", stdin=b"draft")
        cli("put", "-", "home:tmp", stdin=b"text")
        cli("mv", "-f", "home:tmp", f"home:{name}")
        caps[name] = cli("cap", "write", f"home:{name}").text
    lose_seven_disks(grid)
    cli("revive", caps["note"])
    assert cli("get", caps["note"]).stdout == b"text"
    cli("revive", caps["ledger"], "-", stdin=b"a better copy")
    cli("revive", "-r", "home:")
    assert cli("get", "home:ledger").stdout == cli("get", caps["ledger"]).stdout == b"a better copy"


def test_a_name_whose_maker_had_died_gets_its_directory(make_grid):
    async def only_name_it():
        async with connect(grid.home) as device:
            top = await device.path("home:d").holder()
            entry = top.new_entry("d", Kind.DIRECTORY).but(state=State.NEW)
            await Table(device, top.cap).edit(lambda rows: rows.set("d", entry))

    grid = make_grid()
    cli = grid.cli
    cli("alias", "create", "home")
    lose_seven_disks(grid)
    cli("revive", "home:")
    asyncio.run(only_name_it())
    cli("ls", "-r", "home:", code=3)
    cli("revive", "-r", "home:")
    cli("put", "-", "home:d/f", stdin=b"text")
    assert cli("ls", "-r", "home:").text.split() == ["d", "d/f"]


async def unshare_after_lost_disks(home):
    """Servers can then no longer say that a register was never made."""

    async def unvouched():
        raise UnvouchedError

    grid, entry = home.session(), (await home.entries())["f"]
    if (file := Register(grid, entry).file).cap.index not in home.world.versions:
        file.read = unvouched
    return await home.run("unshare f", grid)


@pytest.mark.parametrize("refused", ["mv f d/f", "ln f d/f"])
async def test_a_refused_move_leaves_nothing_that_could_pass_for_a_lost_name(refused):
    home = await Household.make("mkdir d", "put d/f text", "mv d/f f", "put d/f other")
    before = await home.entries()
    assert isinstance(await home.run(refused), FileExistsError)
    assert await unshare_after_lost_disks(home) is None
    assert (await home.entries())["f"].token == before["f"].token


UNMADE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a register that was never made looks like one on the lost disks"
)


@pytest.mark.parametrize("command", ["mv f d/f", pytest.param("ln f d/f", marks=UNMADE)])
async def test_nor_does_one_that_died(command):
    async for home in cut_off(["mkdir d", "put f text"], command):
        if "d/f" not in await home.entries():
            assert await unshare_after_lost_disks(home) is None


async def cut_off_after_a_revival(first, command):
    for steps in itertools.count():
        home = await Household.make(*first, seed=steps)
        home.world.era = 1
        await home.run(command, grid := home.session(steps=steps))
        yield home
        if grid.steps >= 0:
            return


async def test_a_mkdir_that_dies_after_a_revival_can_be_repeated():
    async for home in cut_off_after_a_revival([], "mkdir d"):
        await home.do("mkdir d", "put d/f text")
        assert await home.files() == {"d/f": "text"}


@pytest.mark.parametrize("kind", [Kind.DIRECTORY, Kind.FILE])
async def test_a_device_that_hears_of_the_loss_only_as_it_adds_a_name_makes_the_file_first(kind):
    for steps in itertools.count():
        home = await Household.make(seed=steps)
        home.world.era, grid = 1, home.session(steps=steps)
        top = grid.directory(home.top)
        grid.peers.groups.view = lambda index, top=top: SimpleNamespace(era=int(bool(top.file.last_seen)))
        with suppress(TenfoldError):
            await top.add_empty("new", kind)
        was_cut_off, grid.steps = grid.steps < 0, -1
        await grid.chores.close()
        assert {entry.cap.index for entry in await home.session().directory(home.top).entries()} <= home.world.stored
        if not was_cut_off:
            break
    assert list(await home.entries()) == ["new"]


async def test_so_does_one_whose_directory_is_in_a_group_that_lost_nothing():
    for steps in range(8):
        home = await Household.make(seed=steps)
        home.world.era, grid = 1, home.session(steps=steps)
        grid.peers.groups.view, home.world.servers_of = lambda index: SimpleNamespace(era=0), lambda index: [index]
        await home.run("mkdir d", grid)
        assert {entry.cap.index for entry in await home.session().directory(home.top).entries()} <= home.world.stored


async def test_an_empty_file_has_no_name_after_a_revival_until_it_is_made():
    """A mount may die at any moment after `open`."""
    home = await Household.make()
    home.world.era, grid = 1, home.session()
    await grid.directory(home.top).add_empty("f")
    grid.steps = 0
    await grid.chores.close()
    assert await home.files() == {"f": ""}


@pytest.mark.parametrize("command", ["mv p/a p/b/a", "ln p/a/f p/f", "mv p/a/f p/f", "mv p/a inner:x"])
async def test_a_move_that_dies_or_is_refused_after_a_revival_keeps_nothing_alive(command):
    first = ["mkdir p/a/s", "mkdir p/b", "put p/a/f text", "alias inner p/a/s"]
    async for home in cut_off_after_a_revival(first, command):
        caps = [entry.cap for entry in (await home.entries()).values()]
        await home.do("final p")
        assert not home.world.stored & {cap.index for cap in caps}


async def test_a_register_that_was_only_begun_does_not_show_that_the_name_had_left():
    async for home in cut_off_after_a_revival(["mkdir d", "put f text"], "mv f d/f"):
        home.world.revived.add(home.top.index)
        await disown_moved(home.session(), home.top)
        assert all(entry.counted for entry in (await home.entries()).values())


async def test_a_removal_says_that_it_keeps_a_file_whose_register_may_be_lost(caplog):
    home = await Household.make("put f text", "ln f g")
    del home.world.versions[Register(home.session(), (await home.entries())["f"]).file.cap.index]
    home.world.era = 1
    await home.do("final f")
    assert await home.files() == {"g": "text"}
    assert "'f' is kept, and its caps work" in caplog.text


async def test_the_walk_finds_what_each_name_of_a_file_lists():
    home = await Household.make("mkdir d", "put d/note one", "save d/note two", "ln d/note note", "put d/f text")
    await home.do("ln d/f d/g", "alias f d/f", "ln f: shortcut")
    grid, entries, seen = home.session(), await home.entries(), []

    async def visit(part):
        seen.append(part.cap)
        return True

    await visit_parts(grid, Entry.for_cap("", home.top), visit, pytest.fail, 1)
    assert len(seen) == len({*seen})
    assert {*entries["d/note"].caps, Register(grid, entries["d/f"]).file.cap} <= {*seen}


async def test_a_file_whose_lease_was_on_the_lost_disks_can_be_deleted():
    async def bygone():
        raise BygoneError

    home = await Household.make("put f text")
    grid, lease = home.session(), lease_cap(await home.cap("f"))
    await grid.file(lease).create(b"", None, new_key=True)
    grid.file(lease).stat = bygone
    assert await home.run("final f", grid) is None
    assert home.world.stored == {home.top.index}


async def test_a_directory_on_the_way_is_revived_whatever_makes_it_unavailable():
    async def unavailable(_):
        raise UnavailableError("only 0 of its servers could answer")

    async def revive(progress):
        del file.look
        return True

    home = await Household.make("put f text")
    grid = home.session()
    file = grid.file(home.top)
    file.look, file.revive = unavailable, revive
    assert (await reviving._reach(grid, home.path(grid, "f"))).name == "f"


async def revive(home, cap, version, *, reach):
    """The directory goes back to a version, as if its holders had missed the later ones."""
    home.world.versions[cap.index] = version[0], home.world.versions[cap.index][1] + 1
    home.world.revived.add(cap.index)
    grid = home.session(secret=b"")
    await name_arrivals(grid, cap)
    grid.path(reach)
    await grid.trash.recount()
    await grid.chores.close()


@pytest.mark.usefixtures("plain_moves")
@pytest.mark.parametrize("name", ["d", "d/f"])
@pytest.mark.parametrize(("removed", "reach"), [("inbox", "."), ("archive", "."), ("inbox", "inbox")])
async def test_a_name_that_had_been_moved_away_does_not_own_its_file(name, removed, reach):
    home = await Household.make("mkdir inbox/d", "mkdir archive", "put inbox/d/f text")
    holder = await home.cap(f"inbox/{name}".rpartition("/")[0])
    cap, version = await home.cap("inbox/d/f"), home.world.versions[holder.index]
    await home.do(f"mv inbox/{name} archive/moved")
    await revive(home, holder, version, reach=await home.cap(reach))
    await home.do(f"rm-r {removed}", "empty .")
    assert await home.shown(cap) == "text"


@pytest.mark.parametrize(
    "lost", [["ln inbox/f archive/f"], ["rm inbox/f", "restore inbox/f", "mv inbox/f archive/f"]], ids=len
)
async def test_nor_does_one_that_had_been_linked_or_restored_on_its_way(lost):
    home = await Household.make("mkdir inbox", "mkdir archive", "put inbox/f draft", "save inbox/f text")
    inbox, cap = await home.cap("inbox"), await home.cap("inbox/f")
    version = home.world.versions[inbox.index]
    await home.do(*lost)
    await revive(home, inbox, version, reach=inbox)
    await home.do("final inbox/f")
    assert (await home.files(), await home.shown(cap)) == ({"archive/f": "text"}, "text")


async def test_a_name_that_had_been_away_and_come_back_still_owns_its_file():
    home = await Household.make("mkdir d", "put f text", "mv f d/f", "mv d/f f", "rm f", "restore f")
    cap = await home.cap("f")
    await revive(home, home.top, home.world.versions[home.top.index], reach=home.top)
    await home.do("final f")
    assert await home.shown(cap) is None


@pytest.mark.parametrize("then", [["final f"], ["mv f d/f", "final d/f"]], ids=len)
async def test_so_does_one_that_an_older_release_has_brought_back(then):
    home = await Household.make("mkdir d", "put f text", "mv f d/f", "mv d/f f")
    await home.session().directory(home.top).edit(lambda rows: rows.swap("f", lambda entry: entry.but(token=0)))
    cap = await home.cap("f")
    await revive(home, home.top, home.world.versions[home.top.index], reach=home.top)
    await home.do(*then)
    assert await home.shown(cap) is None


async def away_and_back_unknown():
    home = await Household.make("mkdir d", "put d/f text")
    holder, cap = await home.cap("d"), await home.cap("d/f")
    version = home.world.versions[holder.index]
    await home.do("mv d/f f", "mv f d/f")
    await revive(home, holder, version, reach=home.top)
    await home.do("final d/f")
    return await home.shown(cap)


@pytest.mark.usefixtures("plain_moves")
async def test_the_member_is_told_of_a_name_that_has_become_a_link(caplog):
    await away_and_back_unknown()
    assert caplog.messages[-2:] == [
        "'f' had been moved, and is now only a link",
        "CAP/d/f was only a link, so the caps of what it led to still work",
    ]


@pytest.mark.xfail(
    strict=True, raises=RemovedLinkError, reason="the move away leaves a trace, and the move back was on the lost disks"
)
async def test_a_name_whose_return_is_lost_too_still_owns_its_file():
    assert await away_and_back_unknown() is None


async def test_a_name_that_had_been_removed_does_not_expire_with_its_entry_in_the_trash():
    home = await Household.make("put f text")
    version = home.world.versions[home.top.index]
    await home.do("rm f")
    await revive(home, home.top, version, reach=home.top)
    home.world.now_s += 2 * KEPT_S
    assert (await home.trash(), await home.files()) == ([], {"f": "text"})


async def test_nor_does_one_that_had_been_restored():
    home = await Household.make("put f text", "rm f")
    trash = trash_cap(home.top)
    version = home.world.versions[trash.index]
    await home.do("restore f")
    await revive(home, trash, version, reach=home.top)
    await home.do("empty .")
    assert await home.files() == {"f": "text"}


async def test_an_upload_whose_naming_is_lost_gets_its_name():
    expected = 0
    for steps in itertools.count():
        home = await Household.make()
        empty = home.world.versions[home.top.index]
        async with home.asleep("put f text", steps) as sleeper:
            version = home.world.versions[home.top.index]
        await revive(home, home.top, version, reach=home.top)
        assert await home.files() == ({} if version == empty else {"f": "text"})
        expected += version != empty
        if not sleeper.slept:
            break
    assert expected > 2


def test_a_link_to_what_was_deleted_is_named_and_fails_no_listing_or_revival(shared_grid):
    cli = shared_grid.cli
    top, gone = cli("mkdir").text, cli("mkdir").text
    cli("ln", gone, f"{top}/link")
    cli("rm", gone)
    listed = cli("ls", "-r", top)
    assert listed.text == "link" and b"link: the file has been deleted" in listed.stderr
    assert cli("revive", "-r", top).text == "link: the file has been deleted"
    for flags in "-l", "-lr":
        assert cli("ls", flags, top).text.endswith("link (the file has been deleted)")
    for command in "ls", "revive":
        cli(command, "-r", f"{top}/link", code=3)
    cli("rm", cli("mkdir", f"{top}/own").text)
    assert b"own: the file has been deleted" in cli("ls", "-r", top, code=3).stderr
    cli("ls", "-l", top, code=3)


def test_check_and_repair_fail_for_a_file_that_needs_reviving(make_grid):
    grid = make_grid()
    grid.cli("alias", "create", "home"), grid.cli("put", "-", "home:f", stdin=b"text")
    cap = grid.cli("cap", "read", "home:f").text
    lose_seven_disks(grid)
    wait_for(lambda: b"tenfold revive" in grid.cli("get", cap, code=3).stderr)
    commands = [(command, *where) for command in ("check", "repair") for where in ([cap], ["-r", cap], ["-r", "home:"])]
    for command in commands:
        assert b"tenfold revive" in grid.cli(*command, code=3).stderr
    grid.cli("revive", "-r", "home:")
    for command in commands:
        grid.cli(*command)
