"""Only scraps give way, to a save of the same owner that they let through. Other trash goes early only after a week."""

import itertools

import pytest

from tenfold.client.directory.entry import Kind
from tenfold.client.directory.trash.giving_way import SURELY_KEPT_S
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.errors import RefusedError, UnavailableError
from tests.members.household import Household, cut_off


def leave_room(home, member, size):
    home.world.quotas[member] = home.world.used_bytes(member) + size


async def a_week_after(*commands):
    home = await Household.make(*commands)
    home.world.now_s += SURELY_KEPT_S + 60
    return home


async def fail(*_):
    raise UnavailableError


@pytest.mark.parametrize("days", [0, 6, 29])
async def test_no_save_deletes_what_was_removed(days):
    home = await Household.make("fill old 500000", "mkdir d", "fill d/f 500000", "rm old", "rm-r d")
    home.world.now_s += days * 86_400
    leave_room(home, "ann", 0)
    assert await home.run("fill new 300000") and await home.trash() == ["old", "d"]
    await home.do("empty .", "fill new 300000")


async def test_the_oldest_scraps_give_way_as_far_as_a_save_needs_them():
    home = await Household.make("fill old 500000", "rm old", *(f"scrap {name} 500000" for name in "abc"))
    leave_room(home, "ann", 0)
    await home.do("fill new 800000")
    assert await home.trash() == ["old", "c"]


async def test_scraps_stay_if_they_would_not_be_enough():
    home = await Household.make("fill old 500000", "rm old", "scrap a 500000")
    leave_room(home, "ann", 0)
    assert await home.run("fill new 800000") and await home.trash() == ["old", "a"]


async def test_a_colleagues_scraps_do_not_give_way():
    home = await Household.make("scrap anns 500000")
    await home.do("scrap sams 500000", member="sam")
    leave_room(home, "sam", 0)
    await home.do("fill new 300000", member="sam")
    assert await home.trash() == ["anns"]


async def test_only_what_has_had_its_week_expires_early_and_the_oldest_first(caplog):
    home = await a_week_after(*(f"fill {name} 500000" for name in "abc"), "rm a", "rm b")
    await home.do("rm c", "early . 1")
    assert await home.trash() == ["b", "c"] and "'a' is deleted from the trash" in caplog.text
    home.world.now_s += SURELY_KEPT_S - 60
    await home.do("early . 9000000")
    assert await home.trash() == ["c"]


async def test_a_fast_clock_does_not_shorten_the_week():
    home = await Household.make("fill old 500000", "rm old")
    await home.do("early . 1", ahead_s=2 * SURELY_KEPT_S)
    assert await home.trash() == ["old"]


async def test_a_slow_clock_at_the_removal_does_not_shorten_the_week():
    home = await Household.make("fill old 500000")
    await home.do("rm old", ahead_s=-2 * SURELY_KEPT_S)
    await home.do("early . 1")
    assert await home.trash() == ["old"]


async def test_a_colleagues_quota_costs_a_member_none_of_their_trash():
    names = [f"shared/{number}{'x' * 200}" for number in range(20)]
    home = await Household.make("mkdir shared", "fill old 3000000", "rm old", *(f"put {name} text" for name in names))
    await home.do(f"rm {names[0]}", "fill video 5000000", member="sam", secret=b"sam's")
    leave_room(home, "sam", -2_000_000)
    await home.do(*(f"rm {name}" for name in names[1:]))
    assert await home.trash() == ["old", *names]
    await home.do(f"restore {names[-1]}")


@pytest.mark.parametrize("unread", ["old", "old/f"])
async def test_an_entry_that_is_out_of_reach_does_not_expire_early_nor_a_young_one_in_its_stead(unread):
    home = await Household.make("mkdir old", "fill old/f 500000", "fill newer 500000")
    file = (grid := home.session()).file((await home.entries())[unread].cap)
    await home.do("rm-r old")
    home.world.now_s += SURELY_KEPT_S + 60
    await home.do("rm newer")
    file.own_header = file.look = fail
    await home.run("early . 300000", grid)
    assert await home.trash() == ["old", "newer"]
    await home.do("early . 300000")
    assert await home.trash() == ["newer"]


async def test_a_scrap_whose_whole_trash_is_out_of_reach_stays_and_only_another_scrap_goes_in_its_stead():
    home = await Household.make("mkdir d", "fill kept 500000", "rm kept", "scrap d/old 500000", "scrap newer 500000")
    trash = (grid := home.session()).file(trash_cap(await home.cap("d")))
    leave_room(home, "ann", 0)
    trash.own_header = trash.look = fail
    assert not await home.run("fill new 300000", grid)
    assert await home.trash() == ["kept", "d/old"]


async def test_a_tree_with_a_colleagues_file_is_passed_over():
    home = await Household.make("mkdir project", "put project/film text")
    await home.do("put project/comment nice", "fill junk 500000", member="sam")
    await home.do("rm-r project", "rm junk")
    home.world.now_s += SURELY_KEPT_S + 60
    await home.do("early . 9000000", member="sam")
    assert await home.trash() == ["project"]


async def test_a_restore_that_meets_a_refused_save_brings_back_the_whole_tree():
    for steps in itertools.count():
        home = await Household.make("mkdir p/a", "mkdir p/b", "put p/a/note nice", "put p/b/note nice", seed=steps)
        await home.do("fill p/a/film 500000", "fill p/b/film 500000", member="sam")
        before = await home.files()
        await home.do("rm-r p")
        leave_room(home, "sam", 0)
        async with home.asleep("fill new 800000", steps, member="sam") as sleeper:
            await home.do("restore p")
            restored = await home.files()
        if sleeper.error:
            assert before == restored == await home.files()
        if not sleeper.slept:
            break
    assert steps


@pytest.mark.parametrize("removal", [["rm-r trip"], ["rm trip/photo", "rm trip"]], ids=len)
async def test_far_over_quota_nothing_is_deleted_by_a_removal(removal):
    home = await Household.make()
    await home.do("mkdir trip", "fill video 5000000", member="sam")
    await home.do("put trip/photo text")
    leave_room(home, "sam", -2_000_000)
    await home.do(*removal, "rm video", member="sam", secret=b"sam's")
    assert {"trip", "video"} <= {*await home.trash()}
    await home.do("restore trip/photo", "restore video")
    assert {*await home.files()} == {"trip/photo", "video"}


async def test_what_is_held_for_lack_of_room_can_be_emptied():
    home = await Household.make("fill video 5000000")
    leave_room(home, "ann", -2_000_000)
    await home.do("rm video", "empty .", "put new text")
    assert (await home.files(), await home.trash()) == ({"new": "text"}, [])


@pytest.mark.parametrize("removal", [["rm-r thesis"], ["rm thesis/a/draft", "rm thesis/a", "rm thesis"]], ids=len)
@pytest.mark.parametrize("name", ["thesis", "thesis/a/draft"])
async def test_a_restore_at_a_full_quota_deletes_nothing(removal, name):
    home = await Household.make("fill older 100000", "rm older", "mkdir thesis/a", "put thesis/a/draft text", *removal)
    leave_room(home, "ann", 0)
    await home.do(f"restore {name}")
    assert await home.files() == {"thesis/a/draft": "text"}
    assert "older" in await home.trash()


@pytest.mark.usefixtures("no_notices")
async def test_a_removed_directory_that_has_an_alias_does_not_expire_early():
    first = "mkdir project", "alias work project", "fill work:day 900000", "fill junk 700000"
    home = await a_week_after(*first, "rm-r project", "rm junk")
    await home.do("early . 9000000")
    assert await home.trash() == ["project"]


@pytest.mark.usefixtures("no_notices")
@pytest.mark.parametrize("size", [0, 20_000])
async def test_a_removed_directory_that_has_been_saved_into_does_not_expire_early(size):
    home = await Household.make("mkdir project", "fill project/day 900000", "fill junk 700000")
    cap = await home.cap("project")
    await home.do("rm-r project", "rm junk")
    grid = home.session()
    await (grid.path(cap) / "more").create(bytes(size))
    await grid.chores.close()
    home.world.now_s += SURELY_KEPT_S + 60
    await home.do("early . 9000000")
    assert await home.trash() == ["project"]


@pytest.mark.usefixtures("no_notices")
async def test_a_removed_directory_does_not_expire_early_under_an_upload():
    home = await Household.make("mkdir project", "fill project/day 900000", "fill junk 700000")
    cap = await home.cap("project")
    await home.do("rm-r project", "rm junk")
    home.world.now_s += SURELY_KEPT_S + 60
    directory = (grid := home.session()).directory(cap)
    async with directory.expecting(directory.new_entry("more", Kind.FILE, None)):
        await home.do("early . 9000000")
        assert await home.trash() == ["project"]
    await grid.chores.close()


@pytest.mark.parametrize("size", [0, 600_000, 900_000])
async def test_a_save_into_a_removed_directory_at_a_full_quota_is_refused_and_deletes_nothing(size):
    first = "mkdir project", "alias work project", "put project/plan text", "fill junk 700000"
    home = await Household.make(*first, "rm-r project", "rm junk")
    leave_room(home, "ann", 0)
    stored = home.world.stored
    assert isinstance(await home.run(f"fill work:day {size}"), RefusedError)
    assert await home.trash() == ["project", "junk"] and home.world.stored == stored
    await home.do("restore project")
    assert await home.files() == {"project/plan": "text"}


async def test_a_file_that_has_a_name_in_use_outlasts_the_early_expiry_of_its_other_name():
    home = await a_week_after("fill film 2000000", "mkdir best", "ln film best/film", "rm-r best", "put a a", "rm a")
    await home.do("early . 1000000")
    assert len((await home.files())["film"]) == 2_000_000 and await home.trash() == []
    await home.do("mkdir best", "ln film best/film", "rm-r best", "rm film")
    home.world.now_s += SURELY_KEPT_S + 60
    await home.do("early . 1000000")
    assert await home.trash() == [] and home.world.used_bytes("ann") < 100_000


@pytest.mark.parametrize("then", ["empty .", "fill new 900000"])
async def test_what_an_interrupted_emptying_has_left_is_freed(then):
    async for home in cut_off(["mkdir d", "fill d/a 500000", "fill d/b 500000", "rm-r d"], "empty ."):
        home.world.quotas["ann"] = 1_100_000
        if await home.run(then):  # The emptying had not begun, so the tree is whole.
            assert then != "empty ."
            await home.do("restore d")
            assert {*await home.files()} == {"d/a", "d/b"}
        else:
            assert home.world.used_bytes("ann") < (100_000 if then == "empty ." else 1_000_000)


async def test_the_trash_can_be_emptied_while_it_gives_way():
    for steps in itertools.count():
        home = await Household.make("scrap old 500000", "fill other 500000", "rm other", seed=steps)
        leave_room(home, "ann", 0)
        await home.perform(saver := home.session(), "fill new 300000")
        async with home.asleep("empty .", steps) as sleeper:
            await saver.chores.close()
        assert not sleeper.error and await home.trash() == []
        if not sleeper.slept:
            break
