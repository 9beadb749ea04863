"""`share add`, `remove`, `forget` and `list` say only what is so, however a place is named."""

import pytest

from tenfold.client.directory.unshare import unsharing
from tenfold.errors import BadInputError, OutcomeUnknownError, RefusedError, UnavailableError
from tests.sharing.office import Member
from tests.sharing.test_removing import office
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


def link(member, source, name):
    return member(lambda grid: grid.path(name).link(grid.path(source)))


async def who_has(member, place):
    return {one.path: one.people for one in await member(lambda grid: grid.shares.given(place)) if one.people}


def unfinished(member):
    async def listed(grid):
        return {one.path: one.unfinished for one in await grid.shares.given() if one.unfinished}

    return member(listed)


async def is_refused(call, words):
    error = await outcome(call)
    return isinstance(error, RefusedError) and words in str(error)


@pytest.mark.parametrize("by", ["link", "alias", "alias of a cap", "cap"])
@simulated()
async def test_a_share_above_is_seen_however_the_place_is_named(world, by):
    async def name_it(grid):
        year = grid.path("home:team/2027")
        if by == "link":
            await grid.path("home:year").link(year)
        elif by == "cap":
            return grid.path(await year.cap()) / "pay"
        else:
            await grid.aliases.add("year", await year.own_cap(), own_use=by == "alias")
        return grid.path("home:year/pay" if by == "link" else "year:pay")

    olga, _, bob = await office(world, "team/2027/pay/may")
    await olga.share("home:team/2027/pay", bob, write=True)
    place = await olga(name_it)
    assert await is_refused(olga.remove(place, bob), "through home:team")
    assert await is_refused(olga(lambda grid: grid.shares.add(place, "bob")), "through home:team")
    assert await who_has(olga, place) == {
        "home:team": {"ann": "write", "bob": "write"},
        "home:team/2027/pay": {"bob": "write"},
    }


@simulated()
async def test_a_writer_of_a_directory_is_not_said_to_be_only_a_reader_of_what_is_in_it(world):
    olga, ann, _ = await office(world, "team/accounts/ledger")
    assert await is_refused(olga.share("home:team/accounts", ann), "through home:team")


@pytest.mark.parametrize("linked", ["wages", "wages/may", "wages/may/list"])
@simulated()
async def test_a_link_in_a_share_counts_as_a_way_to_what_it_leads_to(world, linked):
    olga, _, bob = await office(world, "team/ledger", "wages/may/list")
    await link(olga, f"home:{linked}", "home:team/shortcut")
    place = "home:wages/may/list"
    assert await who_has(olga, place) == {"home:team/shortcut": {"ann": "write", "bob": "write"}}
    assert await is_refused(olga.remove(place, bob), "through home:team/shortcut")
    assert await is_refused(olga.share(place, bob), "through home:team/shortcut")


@simulated()
async def test_a_removal_ends_a_shared_link_to_the_place_itself(world):
    olga, _, bob = await office(world, "team/ledger", "wages/list")
    await olga.share("home:wages", bob, write=True)
    await link(olga, "home:wages", "home:team/shortcut")
    await olga.remove("home:wages", bob)
    await bob.keep_keys()
    assert await bob.opened_by_kept_keys() == {("team/ledger\n", True)}


@pytest.mark.parametrize("by", ["link", "cap"])
@simulated()
async def test_a_colleague_cannot_share_part_of_the_owners_tree(world, by):
    olga, ann, _ = await office(world, "team/accounts/ledger")
    await ann.set_up()
    if by == "link":
        await link(ann, "team:", "home:team")
    else:
        cap = await olga(lambda grid: grid.path("home:team").cap())
        await ann(lambda grid: grid.aliases.add("theirs", cap))
    place = "home:team/accounts" if by == "link" else "theirs:accounts"
    assert await is_refused(ann(lambda grid: grid.shares.add(place, "cy")), "can say who has it")


@simulated()
async def test_someone_is_forgotten_although_a_link_has_the_shares_old_path(world):
    olga, _, bob = await office(world, "team/ledger", "archive/index")
    await olga(lambda grid: grid.path("home:team").rename(grid.path("home:archive/team")))
    await link(olga, "home:archive/team", "home:team")
    await olga(lambda grid: grid.shares.forget("bob"))
    assert await olga.people() == {"home:archive/team": {"ann": "write"}}
    assert not await bob.opened_by_kept_keys()


@simulated()
async def test_someone_who_cannot_be_shut_out_stays_listed_until_the_share_is_gone(world):
    olga, _, bob = await office(world)
    await olga(lambda grid: grid.path("home:team").remove(recursive=True))
    for _ in range(2):
        assert await is_refused(olga(lambda grid: grid.shares.forget("Bob")), "still open what was 'home:team'")
        assert await unfinished(olga) == {"home:team": ["bob"]}
    assert await is_refused(bob(lambda grid: grid.shares.accept(bob.code)), "withdrawn")
    assert isinstance(await outcome(olga(lambda grid: grid.shares.code("bob"))), BadInputError)
    await olga(lambda grid: grid.path("home:").empty_trash())
    await olga(lambda grid: grid.shares.forget("bob"))
    assert await olga(lambda grid: grid.shares.people()) == ["ann"]


@simulated()
async def test_someone_who_is_forgotten_gets_a_new_code_while_an_old_share_is_in_the_trash(world):
    olga, _, bob = await office(world, "team/ledger", "shed/list")
    await olga(lambda grid: grid.path("home:team").remove(recursive=True))
    await outcome(olga(lambda grid: grid.shares.forget("bob")))
    leaked = bob.code
    await olga.share("home:shed", bob)
    assert bob.code != leaked and await bob.aliases() == {"shed": "read"}
    assert await unfinished(olga) == {"home:team": ["bob"]}


@simulated()
async def test_a_removed_share_inside_another_is_taken_back_with_that(world):
    olga, _, bob = await office(world, "team/sub/ledger")
    await olga.share("home:team/sub", bob, write=True)
    await olga(lambda grid: grid.path("home:team/sub").remove(recursive=True))
    assert [*await who_has(olga, "home:team")] == ["home:team"]
    await olga(lambda grid: grid.shares.forget("bob"))
    assert not await bob.opened_by_kept_keys()


@simulated()
async def test_anothers_unfinished_removal_does_not_hide_a_share_inside(world):
    olga, _, bob = await office(world, "team/ledger", "team/pay/may")
    await olga.share("home:team/pay", cy := Member(world, "cy"))
    await bob.set_up()
    await link(bob, "team:ledger", "home:mine")
    assert isinstance(await outcome(olga.remove("home:team", bob)), OutcomeUnknownError)
    error = await outcome(olga.remove("home:team", cy, links="copy"))
    assert isinstance(error, BadInputError) and "has 'pay' in it" in str(error)


@simulated(converges=False)
async def test_people_stay_listed_while_an_unsharing_is_cut_off(world, monkeypatch):
    async def cut_off(*arguments):
        raise UnavailableError("cut off")

    olga = await Member(world, "olga").set_up("team/ledger")
    await olga.share("home:team", bob := Member(world, "bob"), write=True)
    await bob.keep_keys()
    with monkeypatch.context() as patch:
        patch.setattr(unsharing.Unsharing, "_move_each", cut_off)
        assert isinstance(await outcome(olga(lambda grid: grid.path("home:team").unshare())), OutcomeUnknownError)
    assert await bob.opened_by_kept_keys()
    assert await unfinished(olga) == {"home:team": ["bob"]}
    await olga(lambda grid: grid.shares.forget("bob"))
    assert not (await bob.opened_by_kept_keys() or await olga.people())
