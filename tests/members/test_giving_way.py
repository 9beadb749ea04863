"""The trash gives way only to a save of the same owner that it really lets through."""

import itertools

import pytest

from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.errors import RefusedError, UnavailableError
from tests.members.household import Household, cut_off


def leave_room(home, member, size):
    home.world.quotas[member] = home.world.used_bytes(member) + size


async def test_a_colleagues_quota_costs_a_member_none_of_their_trash():
    names = [f"shared/{number}{'x' * 200}" for number in range(20)]
    home = await Household.make("mkdir shared", "fill old 3000000", "rm old", *(f"put {name} text" for name in names))
    await home.do(f"rm {names[0]}", "fill video 5000000", member="sam", secret=b"sam's")
    leave_room(home, "sam", -2_000_000)
    await home.do(*(f"rm {name}" for name in names[1:]))
    assert await home.trash() == ["old", *names]
    await home.do(f"restore {names[-1]}")


@pytest.mark.parametrize("unread", ["old", "old/f"])
async def test_no_newer_entry_goes_in_the_stead_of_one_that_is_out_of_reach(unread):
    async def fail(*_):
        raise UnavailableError

    home = await Household.make("mkdir old", "fill old/f 500000", "fill newer 500000")
    file = (grid := home.session()).file((await home.entries())[unread].cap)
    await home.do("rm-r old", "rm newer")
    leave_room(home, "ann", 0)
    file.own_header = file.look = fail
    assert await home.run("fill new 300000", grid) and await home.trash() == ["old", "newer"]
    await home.do("fill new 300000")
    assert await home.trash() == ["newer"]


async def test_nor_in_the_stead_of_one_whose_whole_trash_is():
    async def fail(*_):
        raise UnavailableError

    home = await Household.make("mkdir d", "fill d/old 500000", "fill newer 500000", "rm d/old", "rm newer")
    trash = (grid := home.session()).file(trash_cap(await home.cap("d")))
    leave_room(home, "ann", 0)
    trash.own_header = trash.look = fail
    assert await home.run("fill new 300000", grid) and await home.trash() == ["d/old", "newer"]


async def test_a_tree_with_a_colleagues_file_is_passed_over():
    home = await Household.make("mkdir project", "put project/film text")
    await home.do("put project/comment nice", "fill junk 500000", member="sam")
    await home.do("rm-r project", "rm junk")
    leave_room(home, "sam", 0)
    await home.do("fill new 300000", member="sam")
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


async def test_what_is_held_for_lack_of_room_gives_way():
    home = await Household.make("fill video 5000000")
    leave_room(home, "ann", -2_000_000)
    await home.do("rm video", "put new text")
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
async def test_a_removed_directory_that_has_an_alias_does_not_give_way():
    first = "mkdir project", "alias work project", "fill junk 700000", "rm-r project", "rm junk", "fill work:day 900000"
    home = await Household.make(*first)
    leave_room(home, "ann", 0)
    await home.do("fill more 600000")
    assert await home.trash() == ["project"]


@pytest.mark.usefixtures("no_notices")
@pytest.mark.parametrize("size", [0, 20_000])
async def test_a_removed_directory_does_not_give_way_to_a_save_into_it(size):
    home = await Household.make("mkdir project", "fill project/day 900000", "fill junk 700000")
    cap = await home.cap("project")
    await home.do("rm-r project", "rm junk")
    leave_room(home, "ann", 0)
    grid = home.session()
    await (grid.path(cap) / "more").create(bytes(size))
    await grid.chores.close()
    assert await home.trash() == ["project"]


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


async def test_a_file_that_has_a_name_in_use_gives_no_room():
    first = "fill film 2000000", "put letter text", "rm letter", "mkdir best", "ln film best/film", "rm-r best"
    home = await Household.make(*first)
    leave_room(home, "ann", 0)
    assert isinstance(await home.run("fill second 1000000"), RefusedError)
    assert await home.trash() == ["letter", "best"]
    await home.do("rm film", "fill second 1000000")
    assert await home.trash() == []


@pytest.mark.parametrize("then", ["empty .", "fill new 900000"])
async def test_what_an_interrupted_emptying_has_left_is_freed(then):
    async for home in cut_off(["mkdir d", "fill d/a 500000", "fill d/b 500000", "rm-r d"], "empty ."):
        home.world.quotas["ann"] = 1_100_000
        await home.do(then)
        assert home.world.used_bytes("ann") < (100_000 if then == "empty ." else 1_000_000)


async def test_the_trash_can_be_emptied_while_it_gives_way():
    for steps in itertools.count():
        home = await Household.make("fill old 500000", "fill other 500000", "rm old", "rm other", seed=steps)
        leave_room(home, "ann", 0)
        await home.perform(saver := home.session(), "fill new 300000")
        async with home.asleep("empty .", steps) as sleeper:
            await saver.chores.close()
        assert not sleeper.error and await home.trash() == []
        if not sleeper.slept:
            break
