"""A command that fails, sleeps or dies acts on what is there now, and undoes only its own work."""

import itertools
from contextlib import suppress

import pytest

from tenfold.errors import ConflictError, OutcomeUnknownError, UnavailableError
from tests.members.household import Household, at_each_step, cut_off

NOTE = ["mkdir a", "mkdir b", "put a/note draft", "save a/note text"]


@pytest.mark.parametrize("removal", [["final {}"], ["rm-r {}", "empty ."]], ids=len)
@pytest.mark.parametrize("removed", ["a/d", "b/d"])
async def test_a_move_that_wakes_neither_undoes_a_removal_nor_deletes_what_was_not_removed(removed, removal):
    async def remove(home):
        (name,) = {"a/d", "b/d"} & {*await home.entries()}
        await home.do(f"put {name}/f more", *(command.format(name) for command in removal if name == removed))
        return name

    names = set()
    async for home, error, name in at_each_step(["mkdir a/d", "mkdir b", "put a/d/f text"], "mv a/d b/d", remove):
        names.add(name)
        assert await home.files() == ({} if name == removed else {"b/d/f": "more"})
        assert isinstance(error, FileNotFoundError) if name == removed == "a/d" else error is None
    assert len(names) == 2


async def test_crossing_moves_leave_a_file_and_no_dead_name():
    first = ["mkdir a", "mkdir b", "put a/x X", "put b/y Y"]
    for begun, others, more in itertools.product(range(3, 13, 2), range(8, 22, 2), range(2, 10, 2)):
        home = await Household.make(*first)
        async with home.asleep("mv-f b/y a/x", begun) as two, home.asleep("mv-f a/x b/y", others):
            await two.advance(more)
        assert await home.files()


async def test_a_move_that_dies_after_its_source_was_replaced_leaves_no_name_that_shows_the_other_file():
    for steps, more in itertools.product(range(12), range(8)):
        home = await Household.make("mkdir a", "mkdir b", "put a/x old")
        async with home.asleep("mv a/x b/x", steps) as sleeper:
            await home.do("save a/x new")
            sleeper.dies_after(more)
        assert (await home.files()).get("b/x", "old") == "old" or "a/x" not in await home.files()


async def test_a_cap_outlives_a_move_that_died_and_the_old_name_and_ends_with_the_file():
    for steps in itertools.count():
        home = await Household.make(*NOTE[:2], "put a/x x", "rm a/x", "empty .", seed=steps)
        stored = home.world.stored
        await home.do(*NOTE[2:])
        cap = await home.cap("a/note")
        await home.run("mv a/note b/note", grid := home.session(steps=steps))
        home.world.now_s += 60
        (name,) = await home.files()
        await home.do(f"save {name} later")
        assert await home.shown(cap) == "later"
        await home.do(f"final {name}")
        assert home.world.stored == stored
        if grid.steps >= 0:
            break
    assert await home.shown(cap) is None


async def test_a_move_keeps_the_cap_of_a_name_that_was_saved_by_renaming():
    home = await Household.make(*NOTE)
    cap = await home.cap("a/note")
    await home.do("mv a/note b/note", "save b/note later")
    assert (await home.cap("b/note"), await home.shown(cap)) == (cap, "later")


def failing_to_make(home, meanwhile, **options):
    """A session in which making a file fails, once the commands have run."""
    grid = home.session(**options)
    opened = grid.file

    async def create(*_, **__):
        await home.do(*meanwhile)
        raise UnavailableError("the line has dropped")

    def file(cap):
        opened(cap).create = create
        return opened(cap)

    grid.file = file
    return grid


async def test_a_mkdir_that_fails_keeps_what_another_device_has_saved_in_it():
    home = await Household.make()
    assert await home.run("mkdir d", failing_to_make(home, ["put d/f work"])) is None
    assert await home.files() == {"d/f": "work"}


async def test_a_mkdir_that_dies_while_it_takes_its_name_back_leaves_no_dead_name():
    for steps in itertools.count():
        home = await Household.make()
        await home.run("mkdir d", grid := failing_to_make(home, [], steps=steps))
        assert grid.steps < 0 or await home.entries() == {}
        await home.entries()
        await home.do("mkdir d", "put d/f work")
        if grid.steps >= 0:
            break


async def test_a_long_put_keeps_the_cap_of_a_file_that_got_the_name_meanwhile():
    async def put(home):
        await home.do("put film short")
        return await home.cap("film")

    async for home, error, cap in at_each_step([], "put film long", put):
        assert not error
        assert await home.shown(cap) == (await home.files())["film"]


async def test_an_empty_directory_can_be_removed_just_after_its_move():
    for seed in range(400):
        home = await Household.make("mkdir a/d", "mkdir b", seed=seed)
        grid = home.session()
        await home.perform(grid, "mv a/d b/d")
        assert await home.run("rm b/d", grid) is None
        assert [*await home.entries()] == ["a", "b"]


async def test_a_directory_that_two_devices_remove_at_once_can_be_restored():
    first = ["mkdir d", "put d/f text", "rm d/f"]
    async for home, _, _ in at_each_step(first, "rm d", lambda home: home.run("rm-r d")):
        await home.do("restore d")
        if not await home.files():
            await home.do("restore d/f")
        assert await home.files() == {"d/f": "text"}


async def club(seed):
    home = await Household.make(seed=seed)
    cap = await home.session().aliases.create("club")
    await home.do("put club:f text")
    return home, cap


async def shown_under(home, root):
    grid = home.session()
    text = await (await (grid.path(root) / "f").open()).read()
    await grid.chores.close()
    return text


async def test_adding_an_alias_again_keeps_the_key_of_an_unfinished_unsharing():
    for steps in itertools.count():
        home, cap = await club(steps)
        await home.run("unshare club:", grid := home.session(steps=steps))
        with suppress(FileExistsError):
            await home.session().aliases.add("club", cap)
        assert await shown_under(home, "club") == b"text"
        if grid.steps >= 0:
            break


async def test_an_alias_that_is_removed_during_an_unsharing_stays_or_gives_a_cap_that_works():
    for steps in itertools.count():
        home, _ = await club(steps)
        async with home.asleep("unshare club:", steps) as sleeper:
            try:
                root = await home.session().aliases.remove("club")
            except ConflictError:
                root = "club"
        assert not isinstance(sleeper.error, OutcomeUnknownError)
        assert await shown_under(home, root) == b"text"
        if not sleeper.slept:
            break


async def test_an_alias_is_not_removed_if_its_cap_has_changed_since_it_was_printed():
    home, cap = await club(0)
    await home.do("unshare club:")
    with pytest.raises(ConflictError):
        await home.session().aliases.remove("club", seen=cap)
    assert await shown_under(home, "club") == b"text"


async def names_of(home, *names):
    """Those that exist. Looking by a read cap frees nothing."""
    return [name for name in names if await (home.session().path(home.top.read_cap()) / name).find()]


@pytest.mark.parametrize("command", ["mv a/f b/f", "ln a/f b/f"])
async def test_a_final_removal_of_the_only_name_ends_the_caps_after_a_move_that_died(command):
    async for home in cut_off(["mkdir a", "mkdir b", "put a/f secret", "alias cap a/f"], command):
        if len(names := await names_of(home, "a/f", "b/f")) == 1:
            await home.do(f"final {names[0]}")
            assert await home.shown(await home.session().aliases.get("cap")) is None


@pytest.mark.parametrize("first", [NOTE, NOTE[:-1]], ids=len)
async def test_a_save_by_renaming_keeps_the_cap_straight_after_a_move_that_died(first):
    async for home in cut_off([*first, "alias cap a/note"], "mv a/note b/note"):
        if len(names := await names_of(home, "a/note", "b/note")) == 1:
            await home.do(f"save {names[0]} later")
            assert await home.shown(await home.session().aliases.get("cap")) == "later"


async def test_a_link_that_was_made_to_a_closing_directory_can_be_removed_from_inside_it():
    async for home in cut_off(["mkdir d"], "rm d"):
        if await home.entries():
            await home.do("ln d d/loop", "rm-r d/loop")
            assert [*await home.entries()] == ["d"]


async def test_a_move_that_is_undone_puts_back_a_file_that_has_eight_pointers():
    home = await Household.make("mkdir a", "mkdir b", "put b/f text")
    for _ in range(9):
        await home.do("put b/tmp text")
        await home.cap("b/tmp")
        await home.do("mv-f b/tmp b/f")
    versions = home.world.versions.copy(), home.world.pointers.copy()
    for steps in itertools.count():
        for state, version in zip((home.world.versions, home.world.pointers), versions, strict=True):
            state.clear()
            state.update(version)
        await home.do("put a/x new")
        async with home.asleep("mv-f a/x b/f", steps) as sleeper:
            await home.run("ln a/x a/y")
        assert (await home.files())["b/f"] == ("text" if isinstance(sleeper.error, ConflictError) else "new")
        if not sleeper.slept:
            break
