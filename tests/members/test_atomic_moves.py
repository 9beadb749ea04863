"""A move or a hard link takes effect at one moment, for every cap, wherever it dies and whoever is in its way."""

import asyncio

import pytest

from tenfold.client.directory.errors import NameTooLongError
from tenfold.client.directory.table import Table
from tenfold.errors import OutcomeUnknownError, UnavailableError
from tests.members.household import Household, at_each_step, cut_off

TWO = ["mkdir a", "mkdir b"]
FILE = [*TWO, "put a/x text", "alias x a/x"]
TREE = [*TWO, "mkdir a/x", "put a/x/f text", "alias x a/x/f"]
each_kind = pytest.mark.parametrize("first", [FILE, TREE], ids=["file", "directory"])


async def holders(home):
    """Those that have `x`, by the read cap, which finishes nothing."""
    top = home.session().path(home.top.read_cap())
    return "".join([holder for holder in "ab" if await (top / holder / "x").find()])


async def cap_of(home, name):
    return (await Table(home.session(), home.top).get_each([name]))[0][0].cap


async def marked(home):
    listings = [await Table(home.session(), await cap_of(home, name)).stored() for name in "ab"]
    return [row for listing in listings for row in listing.entries if row.move]


async def as_colleague(home, holder, act):
    """Someone who has only that directory's cap."""
    grid = home.session(secret=b"sam's")
    await act(grid.path(await cap_of(home, holder)))
    await grid.chores.close()


async def text_by_cap(home):
    return await home.shown(await home.session().aliases.get("x"))


@each_kind
async def test_a_move_that_died_leaves_exactly_one_name(first):
    seen = []
    async for home in cut_off(first, "mv a/x b/x"):
        seen.append(holder := await holders(home))
        for name in "ab":
            await as_colleague(home, name, lambda path: path.grid.directory(path.root).tidy())
        assert (await holders(home), await marked(home), await text_by_cap(home)) == (holder, [], "text")
    assert {*seen} == {"a", "b"} and seen == sorted(seen)


@pytest.mark.parametrize("outage", [1, 2, 5])
@pytest.mark.parametrize("command", ["mv a/x b/x", "mv-f a/x b/y", "ln a/x b/x"])
async def test_what_a_failed_command_reports_is_true(command, outage):
    for steps in range(40):
        home = await Household.make(*FILE, "put b/y old", seed=steps)
        error = await home.run(command, steps=steps, outage=outage)
        is_done = (await home.files()).get(command[-3:]) == "text"
        assert isinstance(error, OutcomeUnknownError) or is_done == (error is None)


@each_kind
async def test_a_colleagues_move_that_died_does_not_keep_a_file_from_a_final_removal(first):
    async for home in cut_off(first, "mv a/x b/x"):
        await as_colleague(home, await holders(home), lambda path: (path / "x").remove(recursive=True, final=True))
        assert (await holders(home), await text_by_cap(home)) == ("", None)


async def test_nor_does_a_hard_link_that_was_never_made():
    seen = set()
    async for home in cut_off(FILE, "ln a/x b/x"):
        seen.add(before := await holders(home))
        await as_colleague(home, "a", lambda path: (path / "x").remove(final=True))
        assert (await holders(home), await text_by_cap(home)) == (("b", "text") if before == "ab" else ("", None))
    assert seen == {"a", "ab"}


@pytest.mark.parametrize("command", ["mv a/x b/x", "ln a/x b/x"])
async def test_a_name_that_has_not_arrived_is_in_nobodys_way(command):
    async def take(home):
        if is_free := "b" not in await holders(home):
            await as_colleague(home, "b", lambda path: (path / "x").create(b"mine"))
        return is_free

    async for home, error, was_free in at_each_step(FILE, command, take):
        assert isinstance(error, FileExistsError) if was_free else error is None
        assert not was_free or await home.files() == {"a/x": "text", "b/x": "mine"}


@pytest.mark.parametrize("removal", ["rm b", "final b"])
async def test_a_file_is_not_moved_into_a_directory_that_was_removed_as_empty(removal):
    async def remove(home):
        return await holders(home) == "a" and not await home.run(removal)

    async for home, error, was_removed in at_each_step(FILE, "mv a/x b/x", remove):
        assert (bool(error), await home.files()) == (was_removed, {"a/x" if was_removed else "b/x": "text"})


async def test_a_move_that_is_called_off_starts_again():
    async def change_mode(home):
        await as_colleague(home, await holders(home), lambda path: (path / "x").set_attributes(mode=0o600))

    async for home, error, _ in at_each_step(FILE, "mv a/x b/x", change_mode):
        assert (error, await holders(home), (await home.entries())["b/x"].mode) == (None, "b", 0o600)


async def test_of_several_workers_that_claim_a_file_by_moving_it_exactly_one_gets_it():
    for seed in range(40):
        home = await Household.make(*FILE, seed=seed)
        errors = await asyncio.gather(*(home.run(f"mv a/x b/{number}") for number in range(3)))
        assert errors.count(None) == 1 and await home.files() == {f"b/{errors.index(None)}": "text"}


async def test_a_member_who_is_far_over_quota_can_call_a_move_off():
    async for home in cut_off(FILE, "mv a/x b/x"):
        home.world.quotas["ann"] = -2_000_000
        await home.do(f"final {await holders(home)}/x")
        assert await text_by_cap(home) is None


async def test_a_listing_that_can_change_without_a_save_has_no_version():
    async def look(home):
        return await home.session().directory((await cap_of(home, "a")).read_cap()).entries_with_version()

    home, shown = await Household.make(*FILE), {}
    async with home.asleep("mv a/x b/x", 0) as sleeper:
        while not await sleeper.advance(0):
            entries, version = await look(home)
            assert not version or shown.setdefault(version, len(entries)) == len(entries)
    assert {*shown.values()} == {0, 1}


async def test_a_name_is_unavailable_while_its_verdict_is(monkeypatch):
    async def fail(_):
        raise UnavailableError

    async for home in cut_off(FILE, "mv a/x b/x"):
        for row in (await marked(home))[:1]:
            monkeypatch.setattr((grid := home.session()).file(row.move.ticket.cap), "verdict", fail)
            with pytest.raises(UnavailableError):
                await (grid.path(home.top) / "a/x").find()


@pytest.mark.parametrize("removed", "ab")
async def test_a_lost_verdict_never_lets_one_name_delete_the_file_of_the_other(removed):
    lost = 0
    async for home in cut_off(FILE, "mv a/x b/x"):
        if rows := await marked(home):
            holder, home.world.era = await holders(home), 1
            lost += bool(home.world.versions.pop(rows[0].move.ticket.cap.index, None))
            assert holder in await holders(home)
            await home.run(f"final {removed}/x")
            assert removed == holder or await home.files() == {f"{holder}/x": "text"}
    assert lost


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lost verdict makes a link, which frees nothing")
async def test_a_file_whose_verdict_is_lost_is_freed_with_its_last_name():
    async for home in cut_off(FILE, "mv a/x b/x"):
        if rows := await marked(home):
            home.world.era = 1
            if home.world.versions.pop(rows[0].move.ticket.cap.index, None):
                for path in await home.files():
                    await home.do(f"final {path}")
                assert await text_by_cap(home) is None


@pytest.mark.parametrize("there", [[], ["put b/x old"]], ids=len)
async def test_a_colleague_who_cannot_lift_a_veil_keeps_the_file_for_its_mover(there):
    async for home in cut_off([*FILE, *there], "mv-f a/x b/x"):
        if (rows := await marked(home))[1:]:
            await as_colleague(home, "a", lambda path: path.grid.directory(path.root).tidy())
            home.world.era = 1
            del home.world.versions[rows[0].move.ticket.cap.index]
            await as_colleague(home, "b", lambda path: path.grid.directory(path.root).tidy())
            files = await home.files()
            assert not await marked(home) and "text" in [text for name, text in files.items() if name[0] == "b"]


async def test_after_lost_disks_an_open_verdict_does_not_pass_for_a_lost_one():
    for steps in range(25):
        home = await Household.make(*FILE, seed=steps)
        home.world.era = 1
        await home.run("mv a/x b/x", steps=steps)
        await home.do(f"final {await holders(home)}/x")
        assert await text_by_cap(home) is None


async def test_a_link_does_not_keep_its_directory_alive_or_empty_it(caplog):
    home = await Household.make(*TREE, "ln a/x b/x", "ln a/x b/y", "final b/y")
    assert "'x' is only a link" in caplog.text
    assert await text_by_cap(home) == "text"
    await home.do("final a/x")
    assert await text_by_cap(home) is None


@pytest.mark.parametrize("command", ["ln a:x b:x", "final a:twin", "save a:twin new"])
async def test_a_hard_link_makes_no_command_read_unrelated_directories(command):
    async def steps_taken(unrelated):
        home = await Household.make(*FILE, "alias a a", "alias b b", "mkdir c", "ln a/x a/twin", "ln a/x c/x", "rm-r c")
        await home.do(*(f"mkdir a/{number}" for number in range(unrelated)))
        await home.do(command, grid=(grid := home.session(steps=10**6)))
        return 10**6 - grid.steps

    assert await steps_taken(30) < await steps_taken(0) + 10


async def test_the_longest_symlinks_replace_each_other_in_a_full_directory():
    home = await Household.make(*TWO)
    a, b = ((grid := home.session()).path(home.top) / name for name in "ab")
    names = [f"{number:02}".ljust(255, "n") for number in range(12)]
    for name in names:
        await (a / name).symlink("a" * 1023)
        await (b / name).symlink("b" * 1023)
    for name in names:
        await (a / name).rename(b / name)
    assert [entry.target for entry in await b.entries()] == ["a" * 1023] * 12
    spelled = "\u1112\u1161\u11ab" * 85
    for holder in a, b:
        await (holder / spelled).symlink(holder.name * 1023)
    with pytest.raises(NameTooLongError):
        await (a / spelled).rename(b / spelled)
    await grid.chores.close()


async def test_a_name_that_others_keep_changing_does_not_starve_a_move_onto_it():
    async def keep_changing(grid):
        while not moving.done():
            await (grid.path(home.top) / "b/x").set_attributes(mode=0o600)
        await grid.chores.close()

    for seed in range(20):
        home = await Household.make(*FILE, "put b/x old", seed=seed)
        moving = asyncio.ensure_future(home.run("mv-f a/x b/x"))
        await asyncio.gather(*(keep_changing(home.session()) for _ in range(3)))
        assert (await moving, await home.files()) == (None, {"b/x": "text"})


async def test_of_two_equal_moves_onto_a_file_only_one_succeeds():
    command = "mv-f a/x b/y"
    async for home, *errors in at_each_step([*FILE, "put b/y old"], command, lambda home: home.run(command)):
        assert errors.count(None) == 1 and await home.files() == {"b/y": "text"}
