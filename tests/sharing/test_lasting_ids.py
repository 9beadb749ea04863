"""A file stays itself through fresh keys: it is not taken for gone, and keeps its id, its past and its version."""

from contextlib import suppress

import pytest

from tenfold.client.directory.entry import Entry, Ids, Kind, mark_of
from tenfold.client.directory.unshare import relinking
from tenfold.errors import ConflictError, DeletedError, OutcomeUnknownError, UnavailableError
from tenfold.format.caps import WriteCap
from tests.sharing.office import Member
from tests.sharing.test_coming_back import put
from tests.sharing.test_reach import link
from tests.sharing.test_removing import history, office, save_by_renaming
from tests.simulation.machines import outcome
from tests.simulation.world import simulated
from tests.versions.helpers import moment


async def remove_people(olga, count=1, place="home:team"):
    for _ in range(count):
        await olga(lambda grid: grid.shares.add(place, "cy"))
        await olga(lambda grid: grid.shares.remove(place, "cy"))


def entry_at(member, place):
    return member(lambda grid: grid.path(place).entry())


# ---- A file is gone only if its name still leads to it ----


@pytest.mark.parametrize("ahead", [False, True])
@pytest.mark.parametrize("seen", range(1, 5))
@simulated()
async def test_a_walk_that_a_removal_overtakes_leaves_nothing_out(world, seen, ahead):
    async def take(count):
        with suppress(StopAsyncIteration):
            for _ in range(count):
                path, entry = await anext(walk)
                found[str(path)] = entry.kind is Kind.FILE and (await path.info(entry)).size

    olga, ann, _ = await office(world, "team/a/b/f", "team/a/g", "team/c/h")
    found, walk = {}, ann.device.grid.path("team:").walk(ahead=ahead)
    await ann(lambda _: take(seen))
    await remove_people(olga)
    await ann(lambda _: take(100))
    assert {path: size for path, size in found.items() if size} == {"team:a/b/f": 11, "team:a/g": 9, "team:c/h": 9}


@simulated()
async def test_a_file_that_was_deleted_by_its_cap_is_still_called_deleted(world):
    olga, ann, _ = await office(world)
    await remove_people(olga)
    entry = await entry_at(ann, "team:ledger")
    await olga(lambda grid: grid.file(entry.cap).delete())
    assert isinstance(await outcome(ann(lambda grid: grid.path("team:ledger").info(entry))), DeletedError)


# ---- Ids ----


def test_an_id_counts_only_for_the_key_that_it_names():
    first, second, third = (WriteCap(bytes([number]) * 32) for number in range(3))
    entry = Entry.for_cap("f", first, owned=True)
    stored = Entry.parse("f", entry.rekeyed(second).pack(third), third)
    assert stored.file_id == stored.name_id == entry.mark
    assert stored.but(cap=third).file_id == mark_of(third.index)  # As release 0.8.0 leaves it.


@simulated()
async def test_a_file_keeps_its_id_through_renames_and_a_name_through_saves_by_renaming(world):
    olga, ann, _ = await office(world, "team/log", "team/sheet")
    log, sheet = [await entry_at(olga, f"home:team/{name}") for name in ("log", "sheet")]
    await olga(lambda grid: grid.path("home:team/sheet").cap())
    await ann(lambda grid: grid.path("team:log").rename(grid.path("team:log.1")))
    for _ in range(7):
        await save_by_renaming(ann, "team:sheet", "anew")
        await remove_people(olga)
    rotated, saved = [await entry_at(ann, f"team:{name}") for name in ("log.1", "sheet")]
    assert rotated.is_file_of(log) and rotated.cap != log.cap
    assert saved.name_id == sheet.name_id and not saved.is_file_of(sheet)


@pytest.mark.parametrize("removals", [1, 7])
@pytest.mark.parametrize(
    ("who", "place"), [(0, "home:team"), (0, "home:team/books"), (1, "team:"), (1, "team:books"), (1, "team:books/f")]
)
@simulated()
async def test_a_restore_to_before_removals_keeps_the_share(world, who, place, removals):
    olga, ann, _ = await office(world, "team/books/f")
    then = await olga(moment)
    await save_by_renaming(olga, "home:team/books/f", "spoilt")
    await remove_people(olga, removals)
    changes = await (olga, ann)[who](lambda grid: grid.path(place).restore_to(then))
    assert [change.action for change in changes] == ["revert"]
    await ann.append("team:books/f", "ann")
    assert await olga.read("home:team/books/f") == "team/books/f\nann"


@simulated()
async def test_a_colleague_who_stays_has_the_past_of_what_was_removed_before(world):
    olga, ann, _ = await office(world)
    then = await olga(moment)
    await put(olga, "home:team/ledger", "second")
    await remove_people(olga, 2)
    old = await ann(lambda grid: grid.path("team:ledger").revision(at=then))
    assert await ann(lambda _: old.read()) == b"team/ledger\n"
    assert await history(ann, "team:ledger") == [("olga", "second"), ("olga", "team/ledger\n")]


@simulated()
async def test_a_condition_on_a_version_outlasts_a_removal_but_not_a_save(world):
    async def save(grid):
        await (await grid.open("team:ledger")).replace(b"ann", if_version=seen.last_change)

    olga, ann, _ = await office(world)
    seen = await ann(lambda grid: grid.path("team:ledger").info())
    await remove_people(olga, 2)
    await ann(save)
    await remove_people(olga)
    assert isinstance(await outcome(ann(save)), ConflictError)


# ---- The member's own links ----


@pytest.mark.parametrize("is_cut_off", [False, True])
@simulated(converges=False)
async def test_the_owners_links_follow_only_in_private_directories(world, monkeypatch, is_cut_off):
    async def cut_off(*arguments):
        raise UnavailableError("cut off")

    olga, _, bob = await office(world, "team/2027/ledger", "private/x", "for-bob/x")
    await olga.share("home:for-bob", bob)
    for holder in "private", "for-bob":
        await link(olga, "home:team/2027", f"home:{holder}/year")
    if is_cut_off:
        with monkeypatch.context() as patch:
            patch.setattr(relinking.Relinking, "relink", cut_off)
            assert isinstance(await outcome(olga.remove("home:team", bob)), OutcomeUnknownError)
    await olga.remove("home:team", bob)
    assert await olga.read("home:private/year/ledger") == "team/2027/ledger\n"
    await bob.keep_keys()
    assert await bob.opened_by_kept_keys() == {("for-bob/x\n", False)}


@simulated()
async def test_a_writer_cannot_turn_the_owners_dead_alias_or_link_into_the_share(world):
    async def forge(grid):
        mark, team = mark_of(dead.index), await grid.path("team:books").holder()
        books = await team.get("books")
        await team.edit(lambda rows: rows.set("books", books.but(was=(mark,), ids=(Ids(books.mark, mark, mark),))))
        await team.add(Entry.for_cap("bait", dead))

    olga, ann, bob = await office(world, "team/books/ledger")
    dead = (await ann(lambda grid: grid.create(directory=True))).cap
    await olga(lambda grid: grid.aliases.add("inbox", dead))
    await link(olga, "inbox:", "home:inbox")
    await ann(lambda grid: grid.path(dead).remove())
    await ann(forge)
    await olga.remove("home:team", bob)
    assert [(await entry_at(olga, place)).cap for place in ("inbox:", "home:inbox")] == [dead, dead]


@simulated()
async def test_a_share_that_is_moved_out_of_another_stays_with_its_people(world):
    olga, _, bob = await office(world, "team/pay/may")
    await olga.share("home:team/pay", cy := Member(world, "cy"))
    await bob.keep_keys()
    await olga(lambda grid: grid.path("home:team/pay").rename(grid.path("home:pay")))
    await put(olga, "home:pay/may", "later")
    assert await cy.read("pay:may") == "later"
    assert (await olga.people())["home:pay"] == {"cy": "read"}
    assert ("later", True) not in await bob.opened_by_kept_keys()


@simulated()
async def test_people_go_back_with_a_share_whose_move_a_restore_undoes(world):
    olga, _, _ = await office(world, "team/pay/may")
    await olga.share("home:team/pay", cy := Member(world, "cy"), write=True)
    then = await olga(moment)
    await olga(lambda grid: grid.path("home:team/pay").rename(grid.path("home:pay")))
    await olga(lambda grid: grid.path("home:").restore_to(then))
    await put(cy, "pay:may", "later")
    assert await olga.read("home:team/pay/may") == "later"
    assert await olga.people() == {"home:team": {"ann": "write", "bob": "write"}, "home:team/pay": {"cy": "write"}}


@simulated()
async def test_people_keep_a_file_whose_other_name_is_moved_out_of_a_share(world):
    olga, _, _ = await office(world, "team/ledger", "rota")
    await olga.share("home:rota", cy := Member(world, "cy"))
    await link(olga, "home:rota", "home:team/rota")
    await olga(lambda grid: grid.path("home:team/rota").rename(grid.path("home:private")))
    await put(olga, "home:private", "never shared")
    await put(olga, "home:rota", "later")
    assert await cy.read("rota:") == "later"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the owner can change a grant, and is not told")
@simulated()
async def test_a_share_that_a_colleague_moves_out_of_another_stays_with_its_people(world):
    olga, ann, _ = await office(world, "club/team/pay/may", place="home:club")
    await olga.share("home:club/team", Member(world, "dee"))
    await olga.share("home:club/team/pay", cy := Member(world, "cy"))
    await ann(lambda grid: grid.path("club:team/pay").rename(grid.path("club:pay")))
    await put(olga, "home:club/pay/may", "later")
    assert await cy.read("pay:may") == "later"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a move out of a share tells only aliases and grants")
@simulated()
async def test_the_owners_link_follows_what_she_moves_out_of_a_share(world):
    olga, _, _ = await office(world, "team/pay/may")
    await link(olga, "home:team/pay", "home:shortcut")
    await olga(lambda grid: grid.path("home:team/pay").rename(grid.path("home:pay")))
    await put(olga, "home:pay/may", "later")
    assert await olga.read("home:shortcut/may") == "later"
