"""A removed hard link can be restored whatever becomes of its file's other name.

Here no search finds the link, as if it were in a colleague's private trash. `test_removed_links.py` has the other case.
"""

from functools import partial

import pytest

from model import link_copies as model
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.links.link_copies import Ending, LinkCopies, NoRoomError
from tenfold.client.directory.register import Register
from tenfold.client.directory.trash.member_trash import MemberTrash
from tenfold.client.directory.trash.trashed import KEPT_S
from tenfold.client.directory.trees.belongings import visit_parts
from tests.members.household import Household, at_each_step, cut_off

OLD = "the-old-text"
LINKED = ["mkdir d", "mkdir e", f"put d/f {OLD}", "ln d/f e/g"]
REMOVED = [*LINKED, "rm e/g"]
INSIDE = ["mkdir d", f"put d/f {OLD}", "ln d/f d/h", "rm d/h"]
LARGE = ["mkdir d", "mkdir e", "fill d/f 3000000", "ln d/f e/g"]
ENDINGS = [
    ["put d/new new", "mv-f d/new d/f"],
    ["put new new", "mv-f new d/f"],
    ["unshare d/f copy"],
    ["unshare d copy"],
    ["final d/f"],
    ["final d"],
    ["rm d/f", "empty d"],
]
each_ending = pytest.mark.parametrize("ending", ENDINGS, ids=lambda commands: commands[-1])


def put_out_of_reach(monkeypatch):
    async def nothing(self):
        return []

    monkeypatch.setattr(MemberTrash, "removed", nothing)


@pytest.fixture(autouse=True)
def out_of_reach(monkeypatch):
    put_out_of_reach(monkeypatch)


def holding(home, content=OLD):
    """The indexes of the files that have this content."""
    return {index for index, (data, _) in home.world.versions.items() if data == content.encode()}


async def check_all_is_freed(home):
    home.world.now_s += 3600
    await home.do(*(f"final {name}" for name in await home.entries() if "/" not in name), "empty .")
    assert not holding(home)


async def check_restored(home):
    home.world.now_s += 3600
    await home.run("restore e/g")
    await home.do("empty .")
    assert (await home.files())["e/g"] == OLD
    await check_all_is_freed(home)


@each_ending
async def test_it_comes_back_and_the_caps_do_as_if_it_had_never_been(ending):
    home = await Household.make(*REMOVED)
    cap = await home.cap("d/f")
    await home.do(*ending)
    assert await home.trash() == ["e/g"]
    await home.do("restore e/g")
    assert await home.shown(cap) == ("new" if "mv-f" in ending[-1] else None)
    await check_restored(home)


@each_ending
@pytest.mark.parametrize("check", [check_restored, check_all_is_freed])
@pytest.mark.parametrize("repeats", [0, 1])
async def test_wherever_the_end_of_its_file_is_cut_off(ending, check, repeats):
    async for home in cut_off([*REMOVED, *ending[:-1]], ending[-1]):
        for _ in range(repeats):
            await home.run(ending[-1])
        await check(home)


@each_ending
async def test_wherever_its_removal_is_cut_off(ending):
    async for home in cut_off(LINKED, "rm e/g"):
        for command in ending:
            await home.run(command)
        await check_restored(home)


async def test_a_row_that_was_never_filed_frees_its_copy():
    async for home in cut_off(LINKED, "rm e/g"):
        await home.do("final d/f", "final e")
        assert not holding(home)


@pytest.mark.parametrize("ending", ["save d/f new", "final d/f", "unshare d copy"])
@pytest.mark.parametrize("ends_first", [False, True])
async def test_wherever_its_restore_is_cut_off(ending, ends_first):
    async for home in cut_off(REMOVED + [ending] * ends_first, "restore e/g"):
        await home.run(ending)
        await check_restored(home)


@each_ending
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(("first", "command"), [(LINKED, "rm e/g"), (REMOVED, "restore e/g")], ids=["rm", "restore"])
async def test_if_either_races_the_end_of_its_file(ending, order, first, command):
    one, other = [command, ending[-1]][::order]
    async for home, *errors in at_each_step([*first, *ending[:-1]], one, lambda it: it.run(other)):
        assert not errors[::order][0]
        await check_restored(home)


@each_ending
async def test_if_it_is_restored_and_removed_again_while_its_file_ends(ending):
    async def meanwhile(home):
        await home.do("restore e/g", "rm e/g")

    async for home, *_ in at_each_step([*REMOVED, *ending[:-1]], ending[-1], meanwhile):
        await check_restored(home)


async def test_if_two_restore_it_at_once():
    async for home, *_ in at_each_step([*REMOVED, "final d"], "restore e/g", lambda it: it.run("restore e/g")):
        assert await home.files() == {"e/g": OLD}
        await check_restored(home)


async def test_a_restore_does_not_count_an_entry_to_which_another_has_given_the_copy():
    async def meanwhile(steps, home):
        await LinkCopies(home.session(), (await home.entries())["d/f"], Ending.REPLACED).make()
        await home.run("restore e/g", home.session(steps=steps))

    for steps in range(20, 60, 8):
        async for home, *_ in at_each_step(REMOVED, "restore e/g", partial(meanwhile, steps)):
            await check_restored(home)


async def test_no_copy_stays_if_it_is_emptied_while_its_file_ends():
    async for home, *_ in at_each_step(REMOVED, "save d/f new", lambda it: it.do("empty e")):
        assert not holding(home)


@each_ending
async def test_whoever_takes_caps_back_is_told_that_a_copy_stays(ending, caplog):
    await Household.make(*REMOVED, *ending)
    assert ("a copy of 'f' stays" in caplog.text) == ("mv-f" not in ending[-1])


@pytest.mark.parametrize("then", ["final d/f", "unshare d/f copy", "save d/f newest"])
@pytest.mark.parametrize("killed", ["mv-f new d/f", "unshare d/f copy"])
async def test_it_gets_what_was_saved_after_an_ending_that_died(killed, then, caplog):
    edited = 0
    async for home in cut_off([*REMOVED, "put new new"], killed):
        entry = await (home.session().path(home.top.read_cap()) / "d/f").entry()
        if (
            entry.register
            and await home.shown(entry.cap) == OLD
            and await Register(home.session(), (await home.entries())["d/f"]).copies()
        ):
            edited += 1
            caplog.clear()
            await home.do("put d/f newer", then, "restore e/g")
            assert (await home.files())["e/g"] == "newer"
            assert "a copy of 'f' stays" in caplog.text or "save" in then
    assert edited > 2


async def test_an_ender_that_wakes_late_does_not_put_back_older_content():
    async def meanwhile(home):
        if is_alive := (await home.files())["d/f"] == "newer":
            await home.do("put d/f newest", "save d/f other")
        return is_alive

    first = [*REMOVED, "put d/new new", "put d/f newer"]
    async for home, _, was_alive in at_each_step(first, "mv-f d/new d/f", meanwhile):
        await home.do("restore e/g")
        assert (await home.files())["e/g"] == ("newest" if was_alive else "newer")


async def test_each_of_several_has_its_own_copy():
    home = await Household.make(*REMOVED, "ln d/f d/h", "rm d/h", "save d/f new", "empty d")
    await check_restored(home)


async def test_the_register_forgets_names_that_have_left_the_trash():
    home = await Household.make(*LINKED, *["rm e/g", "restore e/g"] * 20, "rm e/g")
    assert len(await Register(home.session(), (await home.entries())["d/f"]).copies()) < 10
    await home.do(*["ln d/f d/h", "rm d/h"] * 10, "empty d", "final d/f")
    await check_restored(home)


@pytest.mark.parametrize("ending", ["rm d/f", "final d/f"])
@pytest.mark.parametrize("first", [[*INSIDE, "unshare d"], [*REMOVED, "ln d/f d/h", "rm d/h", "unshare d copy"]])
async def test_one_in_an_unshared_tree_outlasts_the_new_file_too(first, ending):
    home = await Household.make(*first, ending, "restore d/h")
    assert await home.files() == {"d/h": OLD}


@pytest.mark.parametrize("top", ["d", "d/f"])
async def test_one_outside_holds_back_the_unsharing_of_its_file_as_a_name_does(top):
    home = await Household.make(*REMOVED)
    cap = await home.cap("d/f")
    assert "a trash that you cannot reach" in str(await home.run(f"unshare {top}"))
    assert holding(home) == {cap.index}
    await home.do("empty e", f"unshare {top}")
    assert (await home.shown(cap), len(holding(home))) == (None, 1)


@pytest.mark.parametrize("ended", [[], ["save d/f new"]], ids=["lives", "has ended"])
async def test_one_inside_gets_a_fresh_key_wherever_the_unsharing_is_cut_off(ended):
    async for home in cut_off([*INSIDE, *ended], "unshare d"):
        before = holding(home)
        home.world.now_s += 3600
        await home.do("unshare d", "restore d/h")
        assert (await home.files())["d/h"] == OLD and (await home.cap("d/h")).index not in before


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(("first", "command"), [(LINKED, "rm e/g"), (REMOVED, "restore e/g")], ids=["rm", "restore"])
async def test_its_content_stays_if_it_comes_or_goes_during_an_unsharing(order, first, command):
    one, other = [command, "unshare d"][::order]
    async for home, *errors in at_each_step(first, one, lambda it: it.run(other)):
        assert errors[::order][1] and not errors[::order][0]
        await check_restored(home)


async def test_nothing_is_copied_while_the_file_lives():
    home = await Household.make(*REMOVED, "ln d/f other", "save d/f new")
    assert len(holding(home)) == 1
    await home.do("restore e/g", "final e/g", "final other")
    assert not holding(home)


@pytest.mark.parametrize(("ending", "files"), [("final d", 1), ("unshare d copy", 2)])
async def test_the_restored_file_has_a_key_that_the_other_names_writers_cannot_work_out(ending, files):
    home = await Household.make(*REMOVED, ending)
    before = holding(home)
    await home.do("restore e/g")
    assert (await home.cap("e/g")).index not in before and len(holding(home)) == files


async def test_the_copy_expires_with_its_entry():
    home = await Household.make(*REMOVED, "save d/f new")
    home.world.now_s += KEPT_S + 60
    assert (await home.trash(), holding(home)) == ([], set())


async def test_a_repair_of_the_tree_visits_the_copy():
    async def visit(part):
        seen.add(part.cap.index)
        return True

    home, seen = await Household.make(*REMOVED, "final d"), set()
    await visit_parts(home.session(), Entry.for_cap("", home.top), visit, pytest.fail, 8)
    assert holding(home) & seen


@pytest.mark.parametrize("without", ["", *model.RULES])
def test_the_model_needs_each_rule_and_no_more(without):
    assert bool(model.exhaust(without)[1]) == bool(without)


@pytest.mark.parametrize(
    "reach",
    [
        ".",
        pytest.param(
            "d", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is charged to whoever makes it")
        ),
    ],
)
async def test_a_colleague_who_ends_the_file_is_not_charged_for_a_copy_that_they_cannot_free(reach):
    home = await Household.make(*LARGE, "rm e/g")
    sam = home.session(member="sam", secret=b"sam's")
    await (sam.path(await home.cap("d")) / "f").remove(final=True)
    await sam.path(await home.cap(reach)).empty_trash()
    await sam.chores.close()
    assert home.world.used_bytes("sam") < 100_000


class TestAFullQuota:
    async def full(self, *commands):
        home = await Household.make(*commands)
        home.world.quotas["ann"] = home.world.used_bytes("ann")
        return home

    async def test_a_small_copy_passes_it(self):
        home = await self.full(*LINKED)
        await home.do("rm e/g", "final d/f")
        await check_restored(home)

    @pytest.mark.parametrize(("ending", "room"), [("mv-f new d/f", 100_000), ("unshare d/f copy", 4_000_000)])
    async def test_no_trash_gives_way_because_of_a_copy(self, ending, room):
        home = await self.full("fill junk 3500000", "rm junk", *LARGE, "rm e/g", "put new new")
        home.world.quotas["ann"] += room
        await self.check_refused(home, ending)
        await home.do("restore junk")
        sizes = {name: len(text) for name, text in (await home.files()).items()}
        assert sizes == {"junk": 3_500_000, "d/f": 3_000_000, "e/g": 3_000_000, "new": 3}

    async def check_refused(self, home, command, cap=None, member="ann"):
        cap = cap or await home.cap("d/f")
        content, before = await home.shown(cap), (await home.files(), await home.trash())
        assert isinstance(await home.run(command, member=member), NoRoomError)
        assert (await home.files(), await home.trash()) == before
        assert holding(home, content) == {cap.index}
        await home.do("restore e/g")
        assert (await home.files())["e/g"] == await home.shown(cap) == content

    @pytest.mark.parametrize("ending", [one for one in ENDINGS if one != ["unshare d copy"]], ids=lambda one: one[-1])
    @pytest.mark.parametrize("member", ["ann", "sam"])
    async def test_without_room_for_a_copy_nothing_ends(self, ending, member):
        home = await Household.make(*LARGE, "rm e/g")
        cap = await home.cap("d/f")
        await home.do(*ending[:-1])
        home.world.quotas[member] = home.world.used_bytes(member)
        await self.check_refused(home, ending[-1], cap, member)

    async def test_nor_with_room_for_only_some(self):
        home = await self.full(*LARGE, "rm e/g", "ln d/f h", "rm h", "put new new")
        home.world.quotas["ann"] += 4_000_000
        await self.check_refused(home, "mv-f new d/f")

    @each_ending
    async def test_nor_if_the_room_goes_at_any_step(self, ending):
        async def meanwhile(home):
            home.world.quotas["ann"] = home.world.used_bytes("ann")

        first = [*LARGE[:2], "fill d/f 600000", "ln d/f e/g", "rm e/g", *ending[:-1]]
        async for home, *_ in at_each_step(first, ending[-1], meanwhile):
            home.world.quotas.clear()
            await home.do("restore e/g")
            assert len((await home.files())["e/g"]) == 600_000

    async def test_a_colleague_is_not_left_over_theirs(self):
        home = await Household.make(*LARGE[:2], "fill d/f 300000", "ln d/f e/g", "rm e/g")
        home.world.quotas["sam"] = 100_000
        await self.check_refused(home, "final d/f", member="sam")
        assert home.world.used_bytes("sam") <= 100_000

    async def test_nor_is_the_owner_by_several_copies(self):
        home = await self.full(*LARGE[:2], "fill d/f 100000", *["ln d/f e/g", "rm e/g"] * 3)
        assert isinstance(await home.run("final d/f"), NoRoomError)
        assert home.world.used_bytes("ann") <= home.world.quotas["ann"]

    async def test_a_copy_can_be_restored_without_room_for_another(self, caplog):
        home = await self.full(*LARGE, "rm e/g", "put new new", "mv-f new d/f")
        await home.do("restore e/g", "empty .")
        assert len((await home.files())["e/g"]) == 3_000_000 and "unshare" in caplog.text

    @pytest.mark.parametrize("then", ["final d/f", "rm d/f"])
    async def test_its_room_goes_to_a_save_only_once_the_trash_is_emptied(self, then):
        home = await self.full(*LARGE, "rm e/g", then)
        assert await home.run("fill other 2500000") and "e/g" in await home.trash()
        await home.do("empty .", "fill other 2500000")
        assert await home.trash() == []

    async def test_deleting_the_file_by_its_cap_frees_it_all_the_same(self):
        home = await self.full(*LARGE, "rm e/g")
        assert "file's cap" in str(await home.run("final d/f"))
        await home.session().path(await home.cap("d/f")).remove()
        await home.do("final d/f")
        assert home.world.used_bytes("ann") < 200_000

    async def test_an_unsharing_needs_no_room_for_a_further_copy(self):
        home = await self.full(*LARGE[:-1], "ln d/f d/g", "rm d/g", "put d/small text")
        home.world.quotas["ann"] += 4_000_000
        small = await home.cap("d/small")
        await home.do("unshare d", "restore d/g")
        assert (await home.shown(small), len((await home.files())["d/g"])) == (None, 3_000_000)

    async def test_emptying_the_trash_of_both_names_needs_no_copy(self, caplog):
        home = await self.full(*LARGE, "rm e/g", "rm e", "rm d/f")
        await home.do("empty .")
        assert not caplog.messages

    async def test_a_colleagues_does_not_cost_the_remover_anything(self):
        home = await Household.make(*LARGE, "rm e/g")
        home.world.quotas["sam"] = 0
        await self.check_refused(home, "final d/f", member="sam")
