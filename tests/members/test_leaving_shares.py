"""No key leaves a share: a move out of one is a copy, and its original is closed and goes to the trash."""

import asyncio
import itertools
from unittest import mock

import pytest

from model import copying_out as model
from tenfold.client.directory.errors import EntryExistsError, IntoItselfError, InTrashError
from tenfold.client.directory.removal import notices
from tests.members.household import Household, at_each_step, cut_off

TREE = "mkdir team/d/e", "put team/d/f f", "put team/d/e/g g", "alias team team"
BEFORE, AFTER = {"team/d/f": "f", "team/d/e/g": "g"}, {"d/f": "f", "d/e/g": "g"}


async def keys_under(home, top):
    return {cap.index for name, entry in (await home.entries()).items() if name.startswith(top) for cap in entry.caps}


async def test_what_is_moved_out_of_a_shared_directory_is_closed_to_it():
    home = await Household.make("mkdir shared", "put shared/wages blank")
    kept = (await (home.session(member="sam").path((await home.cap("shared")).read_cap()) / "wages").entry()).cap
    await home.do("mv shared/wages wages", "put wages secret")
    assert await home.shown(kept) == "blank"
    assert (await home.files(), await home.trash()) == ({"wages": "secret"}, ["shared/wages"])


async def test_a_tree_leaves_a_share_with_its_modes_symlinks_links_and_hard_links():
    home = await Household.make(*TREE, "save team/d/f saved", "ln team/d/f team/d/e/twin", "ln team/d/e team/d/link")
    grid, old = home.session(), await keys_under(home, "team/d")
    await home.path(grid, "team/d/symlink").symlink("f")
    await home.path(grid, "team/d/e").set_attributes(mode=0o700)
    await home.do("mv team/d d")
    entries = await home.entries()
    assert old.isdisjoint(await keys_under(home, "d"))
    assert await home.files() == {"d/f": "saved", "d/e/g": "g", "d/e/twin": "saved"}
    assert (entries["d/f"].cap, entries["d/link"].cap) == (entries["d/e/twin"].cap, entries["d/e"].cap)
    assert (entries["d/symlink"].target, entries["d/e"].mode) == ("f", 0o700)


@pytest.mark.parametrize("command", ["put old:f late", "put old:e/new late", "mkdir old:new", "mv old:f old:renamed"])
async def test_the_original_of_a_moved_tree_takes_no_save_until_it_is_restored(command):
    home = await Household.make(*TREE)
    old = await home.cap("team/d")
    await home.do("mv team/d d")
    await home.session().aliases.add("old", old)
    assert isinstance(await home.run(command, member="sam"), InTrashError)
    await home.do("restore team/d")
    assert await home.files() == BEFORE | AFTER
    await home.do(command, member="sam")


async def test_a_file_that_keeps_a_hard_link_in_the_share_stays_open_there():
    home = await Household.make(*TREE, "ln team/d/f team/stays", "mv team/d d", "put team/stays later")
    assert await home.files() == AFTER | {"team/stays": "later"}


async def test_a_move_out_that_is_killed_at_any_step_leaves_one_whole_tree_that_takes_saves():
    outcomes = set()
    async for home in cut_off(TREE, "mv team/d d"):
        files = await home.files()
        assert files in (BEFORE, AFTER)
        assert await home.trash() == ["team/d"] * (files == AFTER)
        outcomes.add(top := "d" if files == AFTER else "team/d")
        await home.do(f"put {top}/e/g later", f"put {top}/new new", *["mv team/d d"] * (top != "d"))
        assert await home.files() == {"d/f": "f", "d/e/g": "later", "d/new": "new"}
    assert len(outcomes) == 2


async def test_a_killed_move_out_leaves_nothing_that_tidying_does_not_free():
    async for home in cut_off(TREE, "mv team/d d"):
        home.world.now_s += 2 * 86_400
        await (grid := home.session()).directory(home.top).tidy()
        await grid.chores.close()
        copies = [data for data, _ in home.world.versions.values() if data == b"g"]
        assert len(copies) == 1 + (await home.files() == AFTER)


@pytest.mark.parametrize(
    ("command", "changes"),
    [
        ("put old:e/g late", {"d/e/g": "late"}),
        ("save old:f late", {"d/f": "late"}),
        ("put old:e/new late", {"d/e/new": "late"}),
        ("mv old:f old:e/f", {"d/f": None, "d/e/f": "f"}),
    ],
)
async def test_a_colleagues_edit_during_a_move_out_is_in_the_copy_or_refused(command, changes):
    refusals = set()
    for steps in range(0, 1000, 3):
        home = await Household.make(*TREE, seed=steps)
        await home.session().aliases.add("old", (await home.entries())["team/d"].cap)
        async with home.asleep("mv team/d d", steps, secret=b"") as mover:
            if not mover.slept:
                break
            error = await home.run(command, member="sam")
        refusals.add(type(error))
        assert mover.error is None
        assert await home.files() == (AFTER if error else {k: v for k, v in (AFTER | changes).items() if v})
    assert refusals == {type(None), InTrashError}


async def test_no_fresh_key_is_ever_written_into_the_share():
    async def look(home):
        team = (await home.entries())["team"].cap
        return home.world.versions[team.index][0]

    async for home, error, seen in at_each_step(("mkdir team", "put team/f f", "alias team team"), "mv team/f f", look):
        assert error is None and (await home.entries())["f"].cap.index not in seen


async def test_a_move_out_replaces_a_file_whose_cap_then_shows_the_copy():
    home = await Household.make(*TREE, "put mine old")
    mine = await home.cap("mine")
    assert isinstance(await home.run("mv team/d/f mine"), EntryExistsError)
    await home.do("force team/d/f mine")
    assert (await home.shown(mine), sorted(await home.trash())) == ("f", ["mine", "team/d/f"])


async def test_a_move_out_without_room_for_the_copy_changes_nothing():
    home = await Household.make(*TREE, "fill team/d/big 3000000")
    before, home.world.quotas["ann"] = await home.files(), home.world.used_bytes("ann") + 100_000
    assert await home.run("mv team/d d")
    assert (await home.files(), await home.trash()) == (before, [])
    await home.do("put team/d/f later")


@pytest.mark.parametrize(("old_bytes", "fits"), [(500_000, False), (1_500_000, True)])
async def test_a_tree_that_leaves_a_share_gets_the_room_of_the_trash_only_by_its_emptying(old_bytes, fits):
    files = [f"fill team/d/{number} 400000" for number in range(3)]
    home = await Household.make(*TREE, *files, f"fill old {old_bytes}", "rm old")
    home.world.quotas["ann"] = home.world.used_bytes("ann") + 100_000
    assert "over quota" in str(await home.run("mv team/d d")) and await home.trash() == ["old"]
    await home.do("empty .")
    error = await home.run("mv team/d d")
    assert await home.trash() == ["team/d"] * fits
    assert error is None if fits else "over quota" in str(error)


@pytest.mark.parametrize(
    "files",
    [["fill team/d 100000"], ["mkdir team/d", *(f"fill team/d/{n} 10" for n in range(10))]],
    ids=["one", "tiny"],
)
async def test_a_move_out_that_is_refused_costs_no_trash_however_little_room_is_left(files):
    outcomes = set()
    for free_bytes in range(0, 156_000, 6_000):
        home = await Household.make("mkdir team", "alias team team", *files, "fill old 60000", "rm old")
        home.world.quotas["ann"] = home.world.used_bytes("ann") + free_bytes
        outcomes.add(is_refused := bool(await home.run("mv team/d d")))
        assert await home.trash() == (["old"] if is_refused else ["old", "team/d"])
    assert outcomes == {False, True}


async def test_a_move_out_that_is_refused_costs_no_trash_of_a_member_who_is_over_the_quota():
    home = await Household.make("mkdir team", "alias team team", "fill team/d 100000", "fill old 150000", "rm old")
    home.world.quotas["ann"] = home.world.used_bytes("ann") - 100_000
    assert await home.run("mv team/d d")
    assert await home.trash() == ["old"]


async def test_a_directory_is_not_copied_into_itself_by_another_path():
    home = await Household.make(*TREE, "alias inner team/d/e")
    assert isinstance(await home.run("mv team/d inner:d"), IntoItselfError)
    assert await home.files() == BEFORE


async def test_a_members_alias_follows_what_they_move_out():
    home = await Household.make(*TREE, "alias inner team/d/e", "mv team/d d", "put inner:g later")
    assert (await home.files())["d/e/g"] == "later"


@pytest.mark.parametrize("given", ["", "own:d", "short:", "own:"])
@pytest.mark.parametrize("source", ["short:f", "own:d/f"])
async def test_a_members_own_aliases_are_no_share_until_a_cap_is_handed_out(given, source):
    home = await Household.make()
    grid = home.session()
    await grid.aliases.create("own"), await grid.aliases.create("other")
    await home.do("mkdir own:d", "put own:d/f text")
    await grid.aliases.add("short", await home.path(grid, "own:d").own_cap(), own_use=True)
    old = (await home.path(grid, source).entry()).cap
    if given:
        await home.cap(given)
    await home.do(f"mv {source} other:f")
    assert ((await home.path(grid, "other:f").entry()).cap != old) == bool(given)
    await grid.chores.close()


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("rival", ["mv team/d other", "mv team/d/e e", "mv mine team/d/e/mine", "mv team mine:team"])
async def test_a_move_out_that_races_with_another_move_leaves_each_file_once(seed, rival):
    home = await Household.make(*TREE, "mkdir mine", "put mine/h h", "alias mine mine", seed=seed)
    await asyncio.gather(home.run("mv team/d mine/d"), home.run(rival, member="sam"))
    assert sorted((await home.files()).values()) == ["f", "g", "h"]


@pytest.mark.parametrize("removal", ["rm-r team", "rm-r team/d"])
@pytest.mark.parametrize("command", ["put d:f late", "put d:e/g late", "put d:e/new late", "put link late"])
async def test_what_a_cap_leads_to_takes_no_save_in_the_trash(removal, command):
    home = await Household.make(*TREE, "alias d team/d", "alias f team/d/f", "ln f: link", removal)
    assert isinstance(await home.run(command, member="sam"), InTrashError)
    await home.do(f"restore {removal.split()[1]}")
    await home.do(command, member="sam")
    assert "late" in (await home.files()).values()


@pytest.mark.parametrize("removal", [["rm f"], ["rm f", "put f new"]])
async def test_a_removed_file_takes_no_save_by_its_cap(removal):
    home = await Household.make("put f text", "alias f f", *removal)
    assert isinstance(await home.run("put f: late"), InTrashError)


async def test_a_restore_lifts_a_notice_that_was_left_on_a_name_in_use():
    home = await Household.make(*TREE, "rm-r team")
    with mock.patch.object(notices, "_lift", mock.AsyncMock()):  # As release 0.7.0, for files.
        await home.do("restore team")
    assert isinstance(await home.run("put team/d/f late"), InTrashError)
    await home.do("restore team", "put team/d/f late")


@pytest.mark.parametrize("without", ["", *model.RULES])
def test_a_move_out_needs_each_of_its_rules_and_no_more(without):
    assert bool(model.exhaust(without)[1]) == bool(without)


async def test_an_edit_before_a_move_is_decided_is_in_the_copy_although_the_file_has_another_hard_link():
    for steps in itertools.count(0, 3):
        home = await Household.make("mkdir team/d", "put team/d/f f", "ln team/d/f team/stays", "alias team team")
        async with home.asleep("mv team/d d", steps, secret=b"") as mover:
            if not mover.slept:
                break
            error = await home.run("put team:d/f late", member="sam")
        files = await home.files()
        assert error or files.get("team/d/f", files.get("d/f")) == "late"
        await home.do("put team:stays later", member="sam")
