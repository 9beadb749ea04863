"""The shortest stories of what the random histories have found."""

import itertools

import pytest

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.trash.giving_way import SURELY_KEPT_S
from tenfold.client.directory.trash.trashed import KEPT_S, trash_cap
from tenfold.client.directory.trees.belongings import visit_parts
from tenfold.client.directory.trees.walking import listing
from tenfold.errors import DeletedError
from tests.members.household import Household, cut_off
from tests.members.test_keeping_every_name import a_month_later
from tests.members.test_link_copies import put_out_of_reach

LINKED = "mkdir a", "mkdir b", "put a/f old", "ln a/f b/l", "put n n"
LINKED_WITH_POINTER = "mkdir a", "mkdir b", "put b/l first", "save b/l old", "ln b/l a/f", "put b/n n"


@pytest.mark.parametrize(("then", "shown"), [("final a/f", None), ("unshare a/f", None), ("save a/f new", "new")])
@pytest.mark.parametrize(
    ("first", "killed"), [(LINKED, "mv-f n b/l"), (LINKED, "final b/l"), (LINKED_WITH_POINTER, "mv-f b/n b/l")]
)
async def test_a_hard_link_that_a_killed_command_has_ended_does_not_count(first, killed, then, shown):
    ended = 0
    async for home in cut_off(first, killed):
        reader = home.session().path(home.top.read_cap())
        cap, other = (await (reader / "a/f").entry()).cap, await (reader / "b/l").find()
        if not other or other.cap != cap:
            ended += 1
            await home.do(then)
            assert await home.shown(cap) == shown
    assert ended > 2


@pytest.mark.parametrize(("then", "shown"), [("final a/f", None), ("unshare a/f", None), ("save a/f new", "new")])
async def test_a_hard_link_that_a_killed_rm_has_removed_does_not_count(then, shown):
    removed = 0
    async for home in cut_off(LINKED, "rm b/l"):
        reader = home.session().path(home.top.read_cap())
        cap = (await (reader / "a/f").entry()).cap
        if not await (reader / "b/l").find():
            removed += 1
            error = await home.run(then)
            assert error is None if shown else "hard link in the trash: 'b/l'" in str(error)
            await home.do("restore b/l")
            assert (await home.files())["b/l"] == "old"
            await home.do(*["final b/l", then] * bool(error))
            assert await home.shown(cap) == shown
    assert removed > 2


async def test_a_final_removal_names_a_removed_one_that_had_been_saved_by_renaming():
    async for home in cut_off([*LINKED_WITH_POINTER, "rm b/l", "list b"], "put other text"):
        cap = (await (home.session().path(home.top.read_cap()) / "a/f").entry()).cap
        assert "hard link in the trash: 'b/l'" in str(await home.run("final a/f"))
        assert (await home.files())["a/f"] == "old"
        await home.do("empty b", "final a/f")
        assert await home.shown(cap) is None


async def test_a_killed_restore_of_a_hard_link_does_not_block_unsharing():
    async for home in cut_off(["mkdir t", "put t/f text", "ln t/f t/l", "rm t/l", "list t"], "restore t/l"):
        cap = await home.cap("t/f")
        await home.do("unshare t")
        await home.run("restore t/l")
        await home.do("final t/f")
        assert (await home.shown(cap), await home.files()) == (None, {"t/l": "text"})


@pytest.mark.parametrize(("past", "killed"), [((), "rm b/l"), (("rm b/l",), "restore b/l")])
async def test_a_removed_hard_link_whose_file_has_been_replaced_expires(past, killed):
    async for home in cut_off([*LINKED, *past], killed):
        await home.do("save a/f newer", "list b")
        await a_month_later(home)
        assert not (await listing(home.session(), trash_cap(await home.cap("b")))).entries


@pytest.mark.parametrize("then", ["final a/f", "save a/f new"])
async def test_an_expired_hard_link_is_not_filed_again_from_the_row_of_a_killed_rm(then, monkeypatch):
    put_out_of_reach(monkeypatch)
    expired = 0
    async for home in cut_off(LINKED, "rm b/l"):
        # `listing` starts no chore, so a row that is left in `b` stays there for the month.
        (b,) = [entry.cap for entry in (await listing(home.session(), home.top)).entries if entry.name == "b"]
        was_filed = (await listing(home.session(), trash_cap(b))).entries
        await home.do(then)
        await a_month_later(home)
        if was_filed and not (await listing(home.session(), trash_cap(b))).entries:
            expired += bool((await listing(home.session(), b)).hidden)
            assert await home.trash() == []
            assert not (await listing(home.session(), trash_cap(b))).entries
            assert not (await listing(home.session(), b)).hidden
    assert expired


async def save_through(home, cap):
    try:
        await home.session().file(cap).edit(lambda draft: draft.write(0, b"new work"))
    except DeletedError:
        return False
    return True


@pytest.mark.usefixtures("no_notices")
@pytest.mark.parametrize("removal", [["rm d/f"], ["ln d/f l", "final l", "rm d/f"], ["rm-r d"]], ids=" ".join)
@pytest.mark.parametrize("command", ["list .", "early . 4000"])
async def test_a_save_that_is_confirmed_while_its_file_expires_is_kept(removal, command):
    for steps in itertools.count():
        home = await Household.make("mkdir d", "put d/f old", seed=steps)
        cap = await home.cap("d/f")
        await home.do(*removal)
        home.world.now_s += (SURELY_KEPT_S if command.startswith("early") else KEPT_S) + 60
        async with home.asleep(command, steps):
            if not await save_through(home, cap):
                break
        await a_month_later(home)
        await home.trash()
        assert (await home.files()).get("d/f") == "new work"
    assert steps > 5


@pytest.mark.usefixtures("no_notices")
async def test_a_save_that_is_confirmed_while_its_scrap_gives_way_is_kept():
    for steps in itertools.count():
        home = await Household.make("scrap f 3", seed=steps)
        (scrap,) = await home.session().path(trash_cap(home.top)).entries()
        home.world.quotas["ann"] = home.world.used_bytes("ann")
        async with home.asleep("fill big 4000", steps):
            if not await save_through(home, scrap.cap):
                break
        home.world.quotas.clear()
        await a_month_later(home)
        await home.trash()
        assert "new work" in (await home.files()).values()
    assert steps > 5


async def test_a_revival_reaches_a_file_whose_restore_had_died():
    async def visit(part):
        visited.add(part.cap.index)
        return True

    async for home in cut_off(["put f text", "rm f"], "restore f"):
        home.world.era, visited = 1, set()
        await visit_parts(home.session(), Entry.for_cap("", home.top), visit, lambda *_: None, 1)
        assert b"text" in [home.world.versions[index][0] for index in visited & home.world.stored]
