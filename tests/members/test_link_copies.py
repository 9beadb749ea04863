"""A removed hard link can be restored whatever becomes of its file's other name."""

import pytest

from model import link_copies as model
from tenfold.client.directory.belongings import visit_parts
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.register import Register
from tenfold.client.directory.trashed import KEPT_S
from tests.members.household import Household, at_each_step, cut_off

OLD = "the-old-text"
LINKED = ["mkdir d", "mkdir e", f"put d/f {OLD}", "ln d/f e/g"]
REMOVED = [*LINKED, "rm e/g"]
LARGE = ["mkdir d", "mkdir e", "fill d/f 3000000", "ln d/f e/g"]
ENDINGS = [
    ["put d/new new", "mv-f d/new d/f"],
    ["put new new", "mv-f new d/f"],
    ["unshare d/f"],
    ["unshare d"],
    ["final d/f"],
    ["final d"],
    ["rm d/f", "empty d"],
]
each_ending = pytest.mark.parametrize("ending", ENDINGS, ids=lambda commands: commands[-1])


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


@pytest.mark.parametrize("ending", ["save d/f new", "final d/f", "unshare d"])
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


async def test_no_copy_stays_if_it_is_emptied_while_its_file_ends():
    async for home, *_ in at_each_step(REMOVED, "save d/f new", lambda it: it.do("empty e")):
        assert not holding(home)


@each_ending
async def test_whoever_takes_caps_back_is_told_that_a_copy_stays(ending, caplog):
    await Household.make(*REMOVED, *ending)
    assert ("a copy of 'f' stays" in caplog.text) == ("mv-f" not in ending[-1])


async def test_each_of_several_has_its_own_copy():
    home = await Household.make(*REMOVED, "ln d/f d/h", "rm d/h", "save d/f new", "empty d")
    await check_restored(home)


async def test_the_register_forgets_names_that_have_left_the_trash():
    home = await Household.make(*LINKED, *["rm e/g", "restore e/g"] * 20, "rm e/g")
    assert len(await Register(home.session(), (await home.entries())["d/f"]).copies()) < 10
    await home.do(*["ln d/f d/h", "rm d/h"] * 10, "empty d", "final d/f")
    await check_restored(home)


async def test_one_in_an_unshared_tree_outlasts_the_new_file_too():
    home = await Household.make(*REMOVED, "ln d/f d/h", "rm d/h", "unshare d", "final d/f", "restore d/h")
    assert await home.files() == {"d/h": OLD}


async def test_nothing_is_copied_while_the_file_lives():
    home = await Household.make(*REMOVED, "ln d/f other", "save d/f new")
    assert len(holding(home)) == 1
    await home.do("restore e/g", "final e/g", "final other")
    assert not holding(home)


async def test_the_restored_file_has_a_key_that_the_other_names_writers_cannot_work_out():
    home = await Household.make(*REMOVED, "unshare d")
    before = holding(home)
    await home.do("restore e/g")
    assert (await home.cap("e/g")).index not in before and len(holding(home)) == 2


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

    @pytest.mark.parametrize(("ending", "room"), [("mv-f new d/f", 100_000), ("unshare d/f", 4_000_000)])
    async def test_no_trash_gives_way_because_of_a_copy(self, ending, room, caplog):
        home = await self.full("fill junk 3500000", "rm junk", *LARGE, "rm e/g", "put new new")
        home.world.quotas["ann"] += room
        cap = await home.cap("d/f")
        await home.do(ending)
        assert "junk" in await home.trash() and "gets no copy" in caplog.text
        is_replaced = "mv-f" in ending
        assert await home.shown(cap) == ("new" if is_replaced else None)
        assert "hard link" in str(await home.run("restore e/g"))
        await home.do("restore junk")
        sizes = {name: len(text) for name, text in (await home.files()).items()}
        assert sizes == {"junk": 3_500_000} | ({"d/f": 3} if is_replaced else {"d/f": 3_000_000, "new": 3})

    async def test_a_colleague_is_not_left_over_theirs(self):
        home = await Household.make(*LARGE[:2], "fill d/f 300000", "ln d/f e/g", "rm e/g")
        home.world.quotas["sam"] = 100_000
        await home.do("final d/f", member="sam")
        assert home.world.used_bytes("sam") <= 100_000

    async def test_nor_is_the_owner_by_several_copies(self):
        home = await self.full(*LARGE[:2], "fill d/f 100000", *["ln d/f e/g", "rm e/g"] * 3)
        await home.do("final d/f")
        assert home.world.used_bytes("ann") <= home.world.quotas["ann"]

    async def test_a_copy_can_be_restored_without_room_for_another(self, caplog):
        home = await self.full(*LARGE, "rm e/g", "put new new", "mv-f new d/f")
        await home.do("restore e/g", "empty .")
        assert len((await home.files())["e/g"]) == 3_000_000 and "unshare" in caplog.text

    @pytest.mark.parametrize("then", ["final d/f", "rm d/f"])
    async def test_it_gives_way_to_a_save(self, then):
        home = await self.full(*LARGE, "rm e/g", then)
        await home.do("fill other 2500000")
        assert await home.trash() == []

    async def test_a_final_removal_ends_the_caps_without_room_and_says_what_is_lost(self, caplog):
        home = await self.full(*LARGE)
        cap = await home.cap("d/f")
        await home.do("rm e/g", "final d/f")
        assert await home.shown(cap) is None and "gets no copy" in caplog.text
        assert "hard link" in str(await home.run("restore e/g"))

    async def test_a_link_without_a_copy_does_not_come_back_with_the_heirs_content(self):
        home = await self.full(*LARGE[:-1], "ln d/f d/g", "rm d/g", "put d/new new")
        await home.do("mv-f d/new d/f", "unshare d")
        assert "hard link" in str(await home.run("restore d/g"))

    async def test_emptying_the_trash_of_both_names_needs_no_copy(self, caplog):
        home = await self.full(*LARGE, "rm e/g", "rm e", "rm d/f")
        await home.do("empty .")
        assert not caplog.messages

    @pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="a copy is charged to whoever makes it")
    async def test_a_colleagues_does_not_cost_the_remover_anything(self):
        home = await Household.make(*LARGE, "rm e/g")
        home.world.quotas["sam"] = 0
        await home.do("final d/f", member="sam")
        await home.do("restore e/g")
