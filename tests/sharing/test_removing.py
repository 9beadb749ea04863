"""What a removal keeps and what it ends, on a simulated grid."""

import asyncio
import itertools

import pytest

from tenfold.client.directory.errors import PathError
from tenfold.client.history.former_keys import FormerKeysError
from tenfold.client.sharing.receiving import NotSharedError
from tenfold.errors import BadInputError, DeletedError, OutcomeUnknownError, RefusedError, TenfoldError
from tests.sharing.office import Member, killed_after
from tests.simulation.machines import outcome
from tests.simulation.world import simulated
from tests.versions.helpers import moment


async def office(world, *paths, place="home:team"):
    """Olga shares with Ann, who stays, and Bob, who has kept every key."""
    olga = await Member(world, "olga").set_up(*paths or ["team/ledger"])
    ann, bob = Member(world, "ann"), Member(world, "bob")
    for other in ann, bob:
        await olga.share(place, other, write=True)
    await bob.keep_keys()
    return olga, ann, bob


def history(member, place):
    async def listed(grid):
        return [(one.author, (await one.read()).decode()) for one in await grid.path(place).history()]

    return member(listed)


def save_by_renaming(member, place, text):
    async def save(grid):
        await (new := grid.path(place).parent / f"{member.name}.tmp").put(text.encode())
        await new.rename(grid.path(place))

    return member(save)


@pytest.mark.parametrize(
    ("place", "alias"), [("home:", "home-2:team/"), ("home:team", "team:"), ("home:team/ledger", "")]
)
@simulated()
async def test_history_and_authors_outlast_removals(world, place, alias):
    olga, ann, bob = await office(world, place=place)
    theirs = f"{alias}ledger" if alias else "ledger:"
    await bob.append(theirs, "bob\n")
    then = await olga(moment)
    await save_by_renaming(olga, "home:team/ledger", "saved anew")
    await olga.remove(place, bob)
    await ann.append(theirs, "!")
    await olga.remove(place, ann)
    texts = "saved anew!", "saved anew", "team/ledger\nbob\n", "team/ledger\n"
    assert await history(olga, "home:team/ledger") == list(zip(["ann", "olga", "bob", "olga"], texts, strict=True))
    await olga(lambda grid: grid.path("home:team").restore_to(then))
    assert await olga.read("home:team/ledger") == texts[2]
    assert not await bob.opened_by_kept_keys()


@pytest.mark.parametrize("erase", ["forget", "final", "unshare"])
@simulated()
async def test_erasing_reaches_the_history_from_before_a_removal(world, erase):
    olga, _, bob = await office(world)
    await save_by_renaming(olga, "home:team/ledger", "second")
    await save_by_renaming(olga, "home:team/ledger", "third")
    await bob.keep_keys()
    await olga.remove("home:team", bob)

    async def left(grid):
        own = [one for cap in bob.hoard if not cap.directory for one in await grid.file(cap).past.own()]
        return {await one.read() for one in own if one.has_content}

    assert await bob(left) == {b"team/ledger\n", b"third"}
    await olga(
        {
            "forget": lambda grid: grid.path("home:team/ledger").forget_history(),
            "final": lambda grid: grid.path("home:team/ledger").remove(final=True),
            "unshare": lambda grid: grid.path("home:team").unshare(),
        }[erase]
    )
    assert not await bob(left)


@simulated()
async def test_a_new_writer_cannot_reach_what_left_before_a_removal(world):
    olga = await Member(world, "olga").set_up("team/ledger", "team/wages")
    await olga(lambda grid: grid.path("home:team/wages").rename(grid.path("home:wages")))
    await olga.share("home:team", bob := Member(world, "bob"))
    await olga.remove("home:team", bob)
    assert isinstance(await outcome(olga.share("home:team", bob, write=True)), FormerKeysError)
    await olga(lambda grid: grid.path("home:team").forget_history(moved=True))
    await olga.share("home:team", bob, write=True)


@simulated(converges=False)
async def test_a_removal_that_is_killed_at_any_time_locks_nobody_out_and_is_finished_by_repeating_it(world):
    olga, ann, bob = await office(world, "team/sub/ledger")
    for step in itertools.count():
        await olga.share("home:team", bob, write=True)
        await bob.keep_keys()
        has_ended = await killed_after(olga, lambda grid: grid.shares.remove("home:team", "bob"), 0.04 * step)
        await ann.append("team:sub/ledger", ".")
        await bob.keep_keys()
        await olga.remove("home:team", bob)
        assert await ann.read("team:sub/ledger") == "team/sub/ledger\n" + "." * (step + 1)
        assert not await bob.opened_by_kept_keys()
        bob.hoard.clear()
        if has_ended:
            break
    assert step > 8


@simulated(seeds=(0, 1))
async def test_a_removal_ends_although_a_colleague_keeps_changing_names(world):
    names = [f"team/{number:02}" for number in range(24)]
    olga, ann, bob = await office(world, *names)
    removing, expected = olga.remove("home:team", bob), {name[5:]: f"{name}\n" for name in names}
    for count in itertools.count():
        name = world.random.choice(sorted(expected))
        if count % 3 == 0:
            await save_by_renaming(ann, f"team:{name}", expected.update({name: str(count)}) or str(count))
        elif count % 3 == 1:
            await ann(lambda grid, name=name: grid.path(f"team:{name}").rename(grid.path(f"team:{name}x")))
            expected[f"{name}x"] = expected.pop(name)
        else:
            await ann(lambda grid, name=name: grid.path(f"team:{name}").remove())
            del expected[name]
        if removing.done():
            break
    await removing
    found = await olga(lambda grid: grid.path("home:team").entries())
    assert {entry.name: await olga.read(f"home:team/{entry.name}") for entry in found} == expected
    assert not await bob.opened_by_kept_keys()


@simulated()
async def test_a_hard_link_does_not_let_the_removed_keep_a_file(world):
    olga, ann, bob = await office(world)
    await bob.set_up()
    await bob(lambda grid: grid.path("home:mine").link(grid.path("team:ledger")))
    error = await outcome(olga.remove("home:team", bob))
    assert isinstance(error, OutcomeUnknownError)
    assert "--links copy" in str(error)
    assert [one.unfinished for one in await olga(lambda grid: grid.shares.given())] == [["bob"]]
    await olga.remove("home:team", bob, links="copy")
    await ann.append("team:ledger", "later")
    assert await olga.read("home:team/ledger") == "team/ledger\nlater"
    assert await bob.opened_by_kept_keys() == {("team/ledger\n", True)}


@simulated()
async def test_an_open_file_follows(world):
    olga, ann, bob = await office(world)
    files = [await one(lambda grid: grid.open("team:ledger")) for one in (ann, bob)]
    await olga.remove("home:team", bob)
    await ann(lambda _: files[0].append(b"ann"))
    assert isinstance(await outcome(bob(lambda _: files[1].append(b"bob"))), TenfoldError)
    assert await olga.read("home:team/ledger") == "team/ledger\nann"


@simulated()
async def test_unshare_ends_it_for_everyone_even_after_a_killed_removal(world):
    olga, ann, _ = await office(world)
    for delay_s in 0.1, 0.15, 0.2, 0.25:
        await olga.share("home:team", ann, write=True)
        await olga(lambda grid: grid.shares.add("home:team", "bob"))
        assert await ann.aliases() == {"team": "write"}
        await killed_after(olga, lambda grid: grid.shares.remove("home:team", "bob"), delay_s)
        await ann.keep_keys()
        await olga(lambda grid: grid.path("home:team").unshare())
        assert not await ann.opened_by_kept_keys()
        assert not (await olga.people() or await ann.aliases())


@simulated()
async def test_forgetting_someone_ends_their_code_and_a_new_one_takes_their_alias_over(world):
    olga, ann, bob = await office(world, "team/sub/ledger", "solo")
    for place in "home:solo", "home:team/sub":
        await olga.share(place, bob, write=True)
    await bob.keep_keys()
    await olga(lambda grid: grid.shares.forget("Bob"))
    assert not await bob.opened_by_kept_keys()
    assert isinstance(await outcome(bob.read("team:sub/ledger")), NotSharedError)
    assert isinstance(await outcome(bob(lambda grid: grid.shares.accept(bob.code))), RefusedError)
    assert await olga.people() == {"home:team": {"ann": "write"}}
    await olga.share("home:team", bob)
    assert await bob.aliases() == {"team": "read"}
    assert await ann.read("team:sub/ledger") == await bob.read("team:sub/ledger")


@simulated()
async def test_a_share_is_known_by_its_file_and_not_by_its_path(world):
    olga, ann, bob = await office(world)
    await olga(lambda grid: grid.path("home:team").rename(grid.path("home:club")))

    async def add_alias(grid):
        await grid.aliases.add("short", await grid.path("home:club").own_cap(), own_use=True)

    await olga(add_alias)
    assert await olga.people() == {"home:club": {"ann": "write", "bob": "write"}}
    await olga.remove("short:", bob)
    assert await olga.read("short:ledger") == await ann.read("team:ledger")
    assert not await bob.opened_by_kept_keys()


@simulated()
async def test_aliases_replace_nothing_and_stay_removed(world):
    olga = await Member(world, "olga").set_up("a: b/x", "taken/x", "tf1fw-x/x", "\x1b[2J/x")
    ann = Member(world, "ann")
    await ann(lambda grid: grid.aliases.create("taken"))
    for name in "a: b", "taken", "tf1fw-x", "\x1b[2J":
        await olga.share(f"home:{name}", ann)
    assert {*await ann.aliases()} == {"a-b", "taken-2", "share", "[2J"}
    await ann(lambda grid: grid.aliases.remove("a-b"))
    assert "a-b" not in await ann.another_device().aliases()
    await ann(lambda grid: grid.shares.accept(ann.code))
    assert await ann.read("a-b:x") == "a: b/x\n"


@pytest.mark.parametrize("was_removed", [False, True])
@simulated()
async def test_a_share_that_is_given_again_arrives_although_its_alias_was_removed(world, was_removed):
    olga, ann, bob = await office(world)
    if was_removed:
        await olga.remove("home:team", bob)
    for other in ann, bob:
        await other(lambda grid: grid.aliases.remove("team"))
    await olga.share("home:team", bob, write=True)
    assert await bob.read("team:ledger") == "team/ledger\n"
    assert not await ann.aliases()


@simulated()
async def test_what_could_not_be_kept_is_refused(world):
    olga, ann, bob = await office(world, "team/sub/ledger")
    refused = [
        (olga, lambda grid: grid.shares.remove("home:team/sub", "bob"), RefusedError),
        (olga, lambda grid: grid.shares.remove("home:", "bob"), PathError),
        (olga, lambda grid: grid.shares.remove("home:team", "nobody"), BadInputError),
        (olga, lambda grid: grid.shares.add("home:team", " "), BadInputError),
        (olga, lambda grid: grid.shares.add("home:team", "x" * 256), BadInputError),
        (olga, lambda grid: grid.shares.add("home:missing", "cy"), BadInputError),
        (olga, lambda grid: grid.shares.accept(ann.code), BadInputError),
        (ann, lambda grid: grid.shares.accept(bob.code[:-9]), BadInputError),
        (ann, lambda grid: grid.shares.add("team:sub", "cy"), RefusedError),
    ]
    for member, call, kind in refused:
        assert isinstance(await outcome(member(call)), kind)
    assert await olga.people() == {"home:team": {"ann": "write", "bob": "write"}}


@simulated(seeds=range(3))
async def test_two_devices_remove_two_people_at_once(world):
    olga, ann, bob = await office(world, "team/sub/ledger")
    await olga.share("home:team", cy := Member(world, "cy"))
    removals = [olga.remove("home:team", ann)]
    await asyncio.sleep(world.random.uniform(0, 0.2))
    removals.append(olga.another_device().remove("home:team", bob))
    while not all(removal.done() for removal in removals):
        await asyncio.gather(ann.keep_keys(), bob.keep_keys())
    for removal, removed in zip(removals, (ann, bob), strict=True):
        if isinstance(await outcome(removal), TenfoldError):
            await olga.remove("home:team", removed)
    assert not (await ann.opened_by_kept_keys() or await bob.opened_by_kept_keys())
    assert await cy.read("team:sub/ledger") == "team/sub/ledger\n"


@simulated()
async def test_a_link_to_a_share_follows_only_in_a_private_directory(world):
    olga, ann, bob = await office(world)
    await ann.set_up("private/x", "for-bob/x")
    await ann.share("home:for-bob", bob)
    for holder in "private", "for-bob":
        await ann(lambda grid, holder=holder: grid.path(f"home:{holder}/team").link(grid.path("team:")))
    await olga.remove("home:team", bob)
    await ann.append("home:private/team/ledger", "ann")
    assert await olga.read("home:team/ledger") == "team/ledger\nann"
    assert isinstance(await outcome(ann.read("home:for-bob/team/ledger")), DeletedError)
    await bob.keep_keys()
    assert await bob.opened_by_kept_keys() == {("for-bob/x\n", False)}


@simulated()
async def test_the_last_persons_removal_is_not_forgotten_however_often_it_fails(world):
    olga, bob = await Member(world, "olga").set_up("team/ledger"), await Member(world, "bob").set_up()
    await olga.share("home:team", bob, write=True)
    await bob(lambda grid: grid.path("home:mine").link(grid.path("team:ledger")))
    for _ in range(3):
        assert isinstance(await outcome(olga.remove("home:team", bob)), OutcomeUnknownError)
        assert [one.unfinished for one in await olga(lambda grid: grid.shares.given())] == [["bob"]]
    assert await olga.remove("home:team", bob, links="copy")
    await olga.append("home:team/ledger", "later")
    assert await bob.read("home:mine") == "team/ledger\n"
    assert not (await olga.people() or (await olga(lambda grid: grid.path("home:team").entry())).is_shared)


@simulated()
async def test_making_someone_a_writer_again_ends_their_unfinished_removal(world):
    olga, _, bob = await office(world)
    await killed_after(olga, lambda grid: grid.shares.remove("home:team", "bob"), 0.15)
    assert [one.unfinished for one in await olga(lambda grid: grid.shares.given())] == [["bob"]]
    await olga.share("home:team", bob, write=True)
    assert [one.unfinished for one in await olga(lambda grid: grid.shares.given())] == [[]]
    await bob.append("team:ledger", "bob")
