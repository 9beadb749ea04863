"""Nothing that comes back from the trash or from history lets a removed person in again."""

import pytest

from tenfold.errors import BadInputError, ReadOnlyError, RefusedError
from tests.sharing.office import Member
from tests.sharing.test_reach import link, unfinished
from tests.sharing.test_removing import office
from tests.simulation.machines import outcome
from tests.simulation.world import simulated
from tests.versions.helpers import moment


def put(member, place, text):
    return member(lambda grid: grid.path(place).put(text.encode()))


async def texts_seen_by(member):
    return {text for text, _ in await member.opened_by_kept_keys()}


@pytest.mark.parametrize("everything", [False, True])
@pytest.mark.parametrize("path", ["team", "team/2027", "team/2027/ledger"])
@simulated()
async def test_nothing_is_restored_out_of_a_removed_share_into_a_newer_directory(world, path, everything):
    olga, ann, bob = await office(world, "team/2027/ledger")
    if everything:  # Its entry then no longer says that it is shared by name.
        await olga(lambda grid: grid.path("home:team").cap())
    await olga(lambda grid: grid.path("home:team").remove(recursive=True))
    await olga(lambda grid: grid.path("home:team").mkdir())
    error = await outcome(olga(lambda grid: grid.path(f"home:{path}").restore(everything=everything)))
    assert isinstance(error, RefusedError | BadInputError) and "newer one" in str(error)
    assert not await olga(lambda grid: grid.path("home:team").entries())

    await olga(lambda grid: grid.path("home:team").rename(grid.path("home:new")))
    await olga(lambda grid: grid.path(f"home:{path}").restore(everything=everything))
    await olga(lambda grid: grid.shares.forget("bob"))
    await put(olga, "home:team/2027/ledger", "later")
    assert await ann.read("team:2027/ledger") == "later"
    assert not await bob.opened_by_kept_keys()


@pytest.mark.parametrize("how", ["trash", "under another name", "with its parent", "to a time"])
@simulated()
async def test_a_restore_finishes_the_removal_of_someone_who_was_forgotten_meanwhile(world, how):
    olga, ann, bob = await office(world, "club/team/ledger", place="home:club/team")
    then, removed = await olga(moment), "home:club" if how == "with its parent" else "home:club/team"
    await olga(lambda grid: grid.path(removed).remove(recursive=True))
    assert isinstance(await outcome(olga(lambda grid: grid.shares.forget("bob"))), RefusedError)
    await olga(
        {
            "under another name": lambda grid: grid.path(removed).restore_as("crew"),
            "to a time": lambda grid: grid.path("home:").restore_to(then),
        }.get(how, lambda grid: grid.path(removed).restore())
    )
    await put(ann, "team:ledger", "later")
    assert await olga.read(f"home:club/{'crew' if 'name' in how else 'team'}/ledger") == "later"
    assert not (await bob.opened_by_kept_keys() or await unfinished(olga))


@pytest.mark.parametrize("how", ["trash", "to a time", "by a colleague"])
@simulated()
async def test_the_original_of_a_share_that_was_moved_out_does_not_come_back_open(world, how):
    olga, ann, _ = await office(world, "team/pay/may")
    await olga.share("home:team/pay", cy := Member(world, "cy"), write=True)
    await cy.keep_keys()
    then = await olga(moment)
    await olga(lambda grid: grid.path("home:team/pay").rename(grid.path("home:pay")))
    await olga(lambda grid: grid.shares.forget("cy"))
    assert (await olga(lambda grid: grid.shares.people()), await unfinished(olga)) == (["ann", "bob"], {})
    if how == "by a colleague":
        await ann(lambda grid: grid.path("team:pay").restore())
        assert await unfinished(olga) == {"home:team/pay": ["cy"]}
        await olga.remove("home:team/pay", cy)
    elif how == "trash":
        await olga(lambda grid: grid.path("home:team/pay").restore())
    else:
        await olga(lambda grid: grid.path("home:").restore_to(then))
    assert await ann.read("team:pay/may") == "team/pay/may\n"
    assert not (await cy.opened_by_kept_keys() or await unfinished(olga))


@simulated()
async def test_a_colleagues_restore_closes_a_link_at_the_top_of_the_share_too(world):
    olga, ann, bob = await office(world)
    await bob.set_up("receipts/may")
    await link(bob, "home:receipts", "team:receipts")
    await bob.keep_keys()
    then = await olga(moment)
    await olga.remove("home:team", bob, links="copy")
    await ann(lambda grid: grid.path("team:").restore_to(then))
    await put(olga, "home:team/receipts/june", "later")
    assert await texts_seen_by(bob) == {"receipts/may\n"}


async def with_bobs_link(world):
    """Bob has linked a directory of his own into the share. Also gives a time at which that was so."""
    olga, ann, bob = await office(world, "team/books/ledger")
    await bob.set_up("receipts/may")
    await link(bob, "home:receipts", "team:books/receipts")
    await bob.keep_keys()
    return olga, ann, bob, await olga(moment)


@pytest.mark.parametrize(("who", "place"), [(0, "home:"), (0, "home:team"), (0, "home:team/books"), (1, "team:")])
@simulated()
async def test_a_restore_keeps_the_copy_that_has_taken_the_place_of_a_removed_persons_link(world, who, place):
    olga, ann, bob, then = await with_bobs_link(world)
    await olga.remove("home:team", bob, links="copy")
    await put(olga, "home:team/books/ledger", "spoilt")
    changes = await (olga, ann)[who](lambda grid: grid.path(place).restore_to(then))
    assert sorted(change.action for change in changes) == ["revert", "skip"]
    await put(olga, "home:team/books/receipts/june", "later")
    assert await olga.read("home:team/books/ledger") == "team/books/ledger\n"
    assert await texts_seen_by(bob) == {"receipts/may\n"}


@pytest.mark.parametrize("how", ["trash", "final", "moved out"])
@simulated()
async def test_a_link_from_before_a_removal_comes_back_only_for_reading(world, how):
    olga, _, bob, then = await with_bobs_link(world)
    if how == "moved out":
        await olga(lambda grid: grid.path("home:team/books/receipts").rename(grid.path("home:receipts")))
    else:
        await olga(lambda grid: grid.path("home:team/books/receipts").remove(recursive=True, final=how == "final"))
    await olga.remove("home:team", bob)
    await olga(lambda grid: grid.path("home:").restore_to(then))
    assert await olga.read("home:team/books/receipts/may") == "receipts/may\n"
    assert isinstance(await outcome(put(olga, "home:team/books/receipts/june", "later")), ReadOnlyError)
    assert not await olga(lambda grid: grid.path("home:").restore_to(then))


@simulated()
async def test_a_link_only_reads_in_the_copy_of_a_share_that_has_been_renamed_since_a_removal(world):
    olga, _, bob, then = await with_bobs_link(world)
    await olga.remove("home:team", bob, links="copy")
    await olga(lambda grid: grid.path("home:team").rename(grid.path("home:former")))
    await olga(lambda grid: grid.path("home:team").restore_to(then))
    assert isinstance(await outcome(put(olga, "home:team/books/receipts/june", "later")), ReadOnlyError)


@simulated()
async def test_a_link_that_the_owner_chose_to_keep_comes_back_as_it_was(world):
    olga, _, bob, then = await with_bobs_link(world)
    await olga.remove("home:team", bob, links="keep")
    await olga(lambda grid: grid.path("home:team/books/receipts").remove(recursive=True))
    await olga(lambda grid: grid.path("home:team").restore_to(then))
    await put(olga, "home:team/books/receipts/june", "meant for Bob")
    assert await bob.read("home:receipts/june") == "meant for Bob"
