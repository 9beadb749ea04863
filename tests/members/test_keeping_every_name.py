"""The trash keeps every name, and decides only when it restores or expires it."""

import asyncio
import itertools

import pytest

import tenfold
from model import closing as model
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal import unlinking
from tenfold.client.directory.trash import expiring, listing
from tenfold.client.directory.trash.trashed import KEPT_S, How
from tenfold.errors import ConflictError, DeletedError, OutcomeUnknownError, RefusedError
from tests.members.household import Household, at_each_step, cut_off

TREE = ["mkdir d/sub", "put d/f one", "put d/sub/g two", "alias top d", "alias sub d/sub"]
FILES = {"d/f": "one", "d/sub/g": "two"}
BOTTOM_UP = ["rm d/f", "rm d/sub/g", "rm d/sub", "rm d"]


async def a_month_later(home):
    """Expires the trash as a removal does: by the member's list, and not by listing a tree."""
    home.world.now_s += KEPT_S + 60
    grid = home.session()
    grid.path(home.top)
    await grid.trash.expire()
    await grid.chores.close()


async def names_counted(home, name):
    entry = (await home.entries())[name]
    return len(await Register(home.session(), entry).tokens()) if entry.register else 1


class TestHardLinks:
    @pytest.mark.parametrize(("removed", "other"), ["fg", "gf"])
    async def test_one_is_not_counted_until_it_is_restored(self, removed, other):
        home = await Household.make("put f text", "ln f g", f"rm {removed}")
        assert (await home.trash(), await names_counted(home, other)) == ([removed], 1)
        await home.do(f"restore {removed}", f"put {other} edited", f"final {other}")
        assert await home.files() == {removed: "edited"}

    @pytest.mark.parametrize(("ending", "shown"), [("final f", "one"), ("unshare f", "one"), ("save f newer", "newer")])
    async def test_it_lets_only_a_save_end_its_file_and_comes_back_with_its_tree(self, ending, shown):
        home = await Household.make(*TREE, "ln d/f f", *BOTTOM_UP)
        cap, error = await home.cap("f"), await home.run(ending)
        assert error is None if "save" in ending else "hard link in the trash: 'top:f'" in str(error)
        assert await home.shown(cap) == shown
        await home.do("restore d")
        assert (await home.files(), await home.shown(cap)) == (FILES | {"f": shown}, shown)

    async def test_a_restore_says_if_its_file_was_deleted_by_its_cap(self):
        home = await Household.make(*TREE, "ln d/f f", *BOTTOM_UP)
        await home.session().file(await home.cap("f")).delete()
        await home.do("final f")
        error = await home.run("restore d")
        assert isinstance(error, OutcomeUnknownError) and "'d/f' cannot be restored" in str(error)
        assert {name for name in await home.files() if "/" in name} == {"d/sub/g"}
        assert "hard link" in str(await home.run("restore d/f"))

    async def test_it_outlasts_a_save_by_renaming_over_its_other_name(self):
        home = await Household.make("put f old", "ln f snapshot", "rm snapshot", "save f new", "restore snapshot")
        assert await home.files() == {"f": "new", "snapshot": "old"}

    async def test_it_follows_its_file_to_a_fresh_key(self):
        home = await Household.make(*TREE, "ln d/f d/twin", "rm d/twin", "unshare d", "restore d/twin", "final d/f")
        assert (await home.files())["d/twin"] == "one"

    async def test_one_that_led_out_of_an_unshared_tree_can_still_be_restored(self):
        home = await Household.make(*TREE, "ln d/f twin", "rm d/f", "unshare d")
        assert await home.trash() == ["d/f"]
        await home.do("restore d/f")
        assert (await home.files())["d/f"] == "one"

    @pytest.mark.usefixtures("both_kinds_of_moves")
    async def test_it_comes_back_after_its_other_name_has_moved(self):
        home = await Household.make(*TREE, "ln d/f twin", "rm twin", "mv d/f f", "restore twin", "final f")
        assert (await home.files())["twin"] == "one"

    async def test_a_repository_comes_back_without_its_clone(self):
        home = await Household.make(*TREE, "ln d/f clone", *BOTTOM_UP, "rm clone", "restore d", "empty .")
        assert await home.files() == FILES

    async def check_counted_once(self, home):
        home.world.now_s += 3600
        await home.run("restore g")
        cap = await home.cap("g")
        await home.do("empty .", "final f")
        assert await home.files() == {"g": "text"}
        await home.do("final g")
        assert await home.shown(cap) is None

    async def test_a_restore_that_is_cut_off_and_repeated_counts_it_once(self):
        async for home in cut_off(["put f text", "ln f g", "rm g"], "restore g"):
            await self.check_counted_once(home)

    async def test_so_do_two_at_once(self):
        async for home, *_ in at_each_step(
            ["put f text", "ln f g", "rm g"], "restore g", lambda it: it.run("restore g")
        ):
            await self.check_counted_once(home)

    async def test_so_does_one_that_overtakes_the_removal(self):
        async for home, *_ in at_each_step(["put f text", "ln f g"], "rm g", lambda it: it.run("restore g")):
            await self.check_counted_once(home)

    @pytest.mark.parametrize("commands", [("restore g", "final f"), ("final f", "restore g")], ids="; ".join)
    async def test_a_restore_that_races_the_end_of_the_file_leaves_no_dead_name(self, commands):
        racing = at_each_step(["put f text", "ln f g", "rm g"], commands[0], lambda it: it.run(commands[1]))
        async for home, *errors in racing:
            if error := errors.pop(commands.index("final f")):
                assert "hard link in the trash: 'g'" in str(error)
                await home.do("final f")
            assert await home.files() == {"g": "text"} and not any(errors)

    @pytest.mark.parametrize("source", ["new", "d/new"])
    @pytest.mark.parametrize("order", [1, -1])
    async def test_nor_does_one_that_races_a_rename_over_the_other_name(self, source, order):
        first = ["mkdir d", "mkdir e", "put f old", "ln f e/g", "rm e/g", f"put {source} new"]
        one, other = [f"mv-f {source} f", "restore e/g"][::order]
        async for home, *errors in at_each_step(first, one, lambda it: it.run(other)):
            await home.run("restore e/g")
            assert await home.files() == {"f": "new", "e/g": "old"} and not errors[::order][1]

    async def test_one_that_has_followed_a_pointer_does_not_become_a_name_of_the_heir(self):
        home = await Household.make("mkdir d", "put d/f old", "ln d/f d/g", "rm d/g", "save d/f new", "unshare d")
        await home.do("restore d/g", "unshare d", "empty d")
        assert await home.files() == {"d/f": "new", "d/g": "old"}


class TestEmptiedDirectories:
    async def test_their_caps_work_again_once_they_are_restored(self):
        home = await Household.make(*TREE, *BOTTOM_UP)
        assert isinstance(await home.run("put sub:new text"), DeletedError)
        await home.do("restore d", "put sub:new text", "put top:f edited")
        assert await home.files() == FILES | {"d/f": "edited", "d/sub/new": "text"}

    @pytest.mark.parametrize("removal", [["rm-r d"], BOTTOM_UP], ids=len)
    async def test_also_if_only_one_of_their_files_is_asked_for(self, removal, caplog):
        home = await Household.make(
            *TREE, *removal, "restore d/sub/g", "empty .", "put sub:new text", "put top:f edited"
        )
        assert await home.files() == FILES | {"d/f": "edited", "d/sub/new": "text"}
        assert caplog.messages == ["'d' is shared, so all of it is restored"]

    @pytest.mark.parametrize("arrival", ["put e:new text", "mkdir e:new", "mv f e:new", "ln f e:new"])
    @pytest.mark.parametrize("order", [1, -1])
    async def test_a_removal_and_a_new_name_never_both_succeed(self, arrival, order):
        one, other = ["rm e", arrival][::order]
        async for home, *errors in at_each_step(["mkdir e", "alias e e", "put f text"], one, lambda it: it.run(other)):
            not_removed, not_added = errors[::order]
            names = await home.entries()
            assert ("e" in names, "e/new" in names) == (bool(not_removed), not not_added)

    @pytest.mark.parametrize(("first", "command"), [(BOTTOM_UP[:-1], "rm d"), (BOTTOM_UP, "restore d")], ids=len)
    async def test_one_that_has_its_name_takes_new_names_whatever_was_cut_off(self, first, command):
        async for home in cut_off([*TREE, *first], command):
            await home.run("restore d")
            await home.do("put top:new text")
            assert (await home.files())["d/new"] == "text"

    async def test_nor_does_a_remover_that_wakes_after_the_restore_close_it(self):
        async for home, *_ in at_each_step([*TREE, *BOTTOM_UP[:-1]], "rm d", lambda it: it.run("restore d")):
            await home.run("restore d")
            await home.do("put top:new text", "empty .")
            assert await home.files() == FILES | {"d/new": "text"}

    async def test_one_can_be_removed_far_over_quota(self):
        home = await Household.make(*TREE, "mkdir d/new")
        home.world.quotas["ann"] = -(10**7)
        await home.do("rm d/new", *BOTTOM_UP)
        home.world.quotas.clear()
        await home.do("restore d")
        assert await home.files() == FILES and "d/new" in await home.entries()

    @pytest.mark.parametrize("without", ["", *model.RULES])
    def test_the_model_needs_each_rule_and_no_more(self, without):
        assert bool(model.exhaust(without)[1]) == bool(without)


class TestPauses:
    @pytest.mark.parametrize("before", [1, 2, 3])
    @pytest.mark.parametrize("then", [[], ["mkdir d"]], ids=len)
    async def test_a_restore_names_what_it_leaves_and_that_can_be_had_too(self, before, then, caplog):
        home = await Household.make(*TREE, *BOTTOM_UP[:before])
        home.world.now_s += 3600
        await home.do(*BOTTOM_UP[before:], *then, "restore d")
        assert all(repr(command.split()[1]) in caplog.messages[0] for command in BOTTOM_UP[:before])
        await home.path(grid := home.session(), "d").restore(everything=True)
        await grid.chores.close()
        assert await home.files() == FILES

    async def test_one_that_leaves_only_earlier_files_of_the_same_names_says_nothing(self, caplog):
        home = await Household.make(*TREE, "rm d/f", "put d/f one")
        home.world.now_s += 3600
        await home.do(*BOTTOM_UP, "restore d")
        assert (await home.files(), caplog.messages) == (FILES, [])

    async def test_a_removal_that_never_reached_the_top_can_be_undone(self):
        home = await Household.make(*TREE, *BOTTOM_UP[:3], "mkdir d/sub")
        await home.path(grid := home.session(), "d").restore(everything=True)
        await grid.chores.close()
        assert await home.files() == FILES

    async def test_a_tree_that_is_removed_whole_comes_back_with_what_its_remover_took_first(self):
        async def has_changed():
            return False

        home = await Household.make(*TREE, "put d/draft old", "rm d/draft")
        home.world.now_s += 3600
        grid = home.session(ahead_s=-86_400)
        began_us = grid.peers.host.wall_us()
        await home.do("rm d/sub/g")
        home.world.now_s += 3600
        entry = (await home.entries())["d"]
        await listing.remove_unless_changed(grid.directory(home.top), entry, has_changed, began_us=began_us)
        await grid.chores.close()
        await home.do("restore d")
        assert (await home.files(), (await home.entries())["d"].cap) == (FILES, entry.cap)

    async def test_it_keeps_its_name_if_it_changes_meanwhile(self):
        async def has_changed():
            return "d" not in await home.entries()

        home = await Household.make(*TREE)
        with pytest.raises(ConflictError):
            holder = home.session().directory(home.top)
            await listing.remove_unless_changed(holder, (await home.entries())["d"], has_changed)
        await holder.session.chores.close()
        assert (await home.files(), await home.trash()) == (FILES, [])


@pytest.mark.usefixtures("no_notices")
class TestLaterWork:
    @pytest.mark.parametrize("ahead_s", [0, -3 * KEPT_S])
    @pytest.mark.parametrize(
        ("work", "name"), [("put sub:new work", "new"), ("put sub:g work", "g"), ("mv old sub:new", "new")]
    )
    async def test_a_tree_that_was_saved_to_comes_back_instead_of_expiring(self, work, name, ahead_s):
        home = await Household.make(*TREE, "put old work", "rm-r d")
        await home.do(work, ahead_s=ahead_s)
        await a_month_later(home)
        assert (await home.files()).items() >= (FILES | {f"d/sub/{name}": "work"}).items()
        await home.do("rm-r d")
        await a_month_later(home)
        assert "d" not in await home.entries() and await home.trash() == []

    async def test_nor_does_it_give_way(self):
        home = await Household.make(*TREE, "rm-r d", "fill sub:new 300000", "unalias top", "unalias sub")
        home.world.quotas["ann"] = home.world.used_bytes("ann")
        assert isinstance(await home.run("fill other 100000"), RefusedError)
        assert await home.trash() == ["d"]

    async def test_a_file_comes_back_beside_one_that_has_its_name(self):
        home = await Household.make("put f old", "alias f f", "rm f", "put f: later", "put f other")
        await a_month_later(home)
        files = await home.files()
        assert (files.pop("f"), [*files.values()]) == ("other", ["later"])

    async def test_it_brings_back_the_directories_that_were_removed_after_it(self):
        home = await Household.make(*TREE, "alias g d/sub/g", *BOTTOM_UP, "put g: later")
        await a_month_later(home)
        assert (await home.files(), await home.trash()) == ({"d/sub/g": "later"}, [])

    async def test_nor_is_it_lost_by_going_to_the_trees_own_trash_while_that_expires(self):
        for steps in itertools.count():
            home = await Household.make(*TREE, "rm-r d", "put sub:new work", seed=steps)
            cap = await home.cap("sub:new")
            home.world.now_s += KEPT_S + 60
            async with home.asleep("list .", steps) as listing:
                await home.do("rm sub:new")
            assert await home.shown(cap) == "work"
            if not listing.slept:
                break

    @pytest.mark.parametrize("command", ["rm d/f", "rm-r d"])
    async def test_nor_by_an_outage_during_the_removal(self, command):
        async for home in cut_off([*TREE, "alias f d/f"], command, outage=1):
            await home.do("put f: later")
            for _ in range(2):
                await a_month_later(home)
                await home.trash()
            assert await home.files() == FILES | {"d/f": "later"}

    async def test_a_spent_log_never_gets_its_own_name_back_unasked(self):
        home = await Household.make("put db-wal old", "alias log db-wal")
        await unlinking.remove((grid := home.session()).directory(home.top), "db-wal", how=How.SPENT)
        await grid.chores.close()
        await home.do("put log: later")
        await a_month_later(home)
        assert "db-wal" not in (files := await home.files()) and [*files.values()] == ["later"]

    @pytest.mark.parametrize(
        "meanwhile", ["restore p/d/sub/g", "restore p/d/sub", "unshare p", "put twin edited", "mv twin p/twin"]
    )
    async def test_nothing_else_brings_a_tree_back(self, meanwhile):
        linking = ["ln d/f twin"] * ("twin" in meanwhile)
        home = await Household.make(*TREE[:3], *linking, "mkdir p", "mv d p/d", "rm-r p/d", meanwhile)
        before = await home.files()
        await a_month_later(home)
        assert (await home.files(), await home.trash()) == (before, [])

    async def test_a_file_that_once_had_a_hard_link_counts_too(self):
        home = await Household.make(*TREE, "ln d/f twin", "final twin", "rm-r d", "put top:f edited")
        await a_month_later(home)
        assert await home.files() == FILES | {"d/f": "edited"}

    async def test_what_is_removed_from_a_removed_tree_has_its_own_thirty_days(self):
        home = await Household.make(*TREE, "rm-r d")
        home.world.now_s += KEPT_S - 60
        await home.do("put sub:new work", "rm sub:new")
        home.world.now_s += 120
        assert await home.trash() == ["d", "d/sub/new"]
        await a_month_later(home)
        assert (await home.files(), await home.trash()) == ({}, [])

    @pytest.mark.parametrize("has_fingerprint", [True, False], ids=["this release", "0.5.0"])
    async def test_an_edit_that_keeps_the_size_is_seen_on_real_servers(self, shared_grid, monkeypatch, has_fingerprint):
        async with tenfold.connect(shared_grid.home) as grid:
            root = grid.path((await grid.create(directory=True)).cap)
            edited, _ = [await (root / name).create(b"old", mtime_ns=1) for name in ("edited", "untouched")]
            if not has_fingerprint:
                monkeypatch.setattr(unlinking, "take_fingerprint", lambda *_: asyncio.sleep(0, 0))
            for name in "edited", "untouched":
                await (root / name).remove()
            await grid.chores.finished()
            await edited.replace(b"new", mtime_ns=10**9 if has_fingerprint else 2**62)
            monkeypatch.setattr(expiring, "KEPT_S", -60)
            assert await root.trash() == []
            assert [entry.name for entry in await root.entries()] == ["edited"]


class TestServersWithOldDates:
    @staticmethod
    async def with_slow_servers(home, command, slow):
        class Clock:
            async def dates_us(self, index):
                return [(home.world.now_s - 3 * KEPT_S * (number < slow)) * 10**6 for number in range(7)]

            async def now_us(self, index):
                return (await self.dates_us(index))[3]

        grid = home.session()
        grid.servers_clock = Clock()
        assert await home.run(command, grid) is None

    @pytest.mark.parametrize("commands", [["rm d/f"], ["rm-r d"], BOTTOM_UP], ids=lambda commands: commands[-1])
    @pytest.mark.parametrize("slow", [4, 7])
    async def test_they_do_not_shorten_the_thirty_days(self, commands, slow):
        home = await Household.make(*TREE)
        for command in commands:
            await self.with_slow_servers(home, command, slow)
        home.world.now_s += KEPT_S - 60
        assert len(await home.trash()) == len(commands)
        home.world.now_s += 120
        assert await home.trash() == []

    async def test_nor_do_they_make_the_latest_removal_pass_for_an_earlier_one(self):
        home = await Household.make("put report draft", "rm report", "put report final")
        await self.with_slow_servers(home, "rm report", 5)
        await home.do("restore report")
        assert await home.files() == {"report": "final"}
