"""A file is not deleted or unshared while it has a hard link in a trash that the member could empty."""

import asyncio
import itertools

import pytest

from tenfold.client.directory.links.removed_links import RemovedLinkError
from tenfold.client.directory.register import Register
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.filing import dropped, file_rows
from tests.members.household import Household
from tests.members.test_keeping_every_name import a_month_later
from tests.members.test_link_copies import LINKED, OLD, REMOVED, holding

WITH_POINTER = ["mkdir d", "mkdir e", "put e/g first", f"save e/g {OLD}", "ln e/g d/f"]


async def check_refused(home, command):
    await home.trash()
    before = dict(home.world.versions)
    error = await home.run(command)
    assert isinstance(error, RemovedLinkError) and "'e/g'" in str(error)
    assert home.world.versions == before


@pytest.mark.parametrize("advice", [["empty e"], ["restore e/g", "final e/g"]], ids=" ".join)
@pytest.mark.parametrize("ending", [["final d/f"], ["final d"], ["unshare d/f"], ["rm d/f", "empty d"]], ids=" ".join)
async def test_the_refusal_changes_nothing_and_its_advice_leaves_no_copy(ending, advice):
    home = await Household.make(*REMOVED)
    cap = await home.cap("d/f")
    await home.do(*ending[:-1])
    await check_refused(home, ending[-1])
    await home.do(*advice[: 1 if "empty d" in ending else 2], ending[-1])
    await home.run(advice[-1])  # A restored link can go for good only once the other name has left the trash.
    assert (await home.shown(cap), len(holding(home))) == (None, "unshare" in ending[-1])


@pytest.mark.parametrize("first", [[*WITH_POINTER, "rm e/g"], [*LINKED, "rm-r e"]], ids=["pointer", "tree"])
@pytest.mark.parametrize("ending", ["final d/f", "final d"])
async def test_so_it_is_for_a_link_that_stays_counted(first, ending):
    home = await Household.make(*first)
    cap = await home.cap("d/f")
    await check_refused(home, ending)
    await home.do("empty .", ending)
    assert (await home.shown(cap), holding(home)) == (None, set())


async def test_a_name_in_a_restored_tree_is_not_taken_for_a_removed_one():
    home = await Household.make(*LINKED, "rm-r e", "restore e", "final d/f")
    assert await home.files() == {"e/g": OLD}


async def test_the_rest_of_a_tree_is_unshared():
    home = await Household.make(*REMOVED, "put d/other text")
    caps = [await home.cap("d/f"), await home.cap("d/other")]
    assert "'e/g'" in str(await home.run("unshare d"))
    assert [await home.shown(cap) for cap in caps] == [OLD, None]
    await home.do("empty e", "unshare d")
    assert (await home.shown(caps[0]), len(holding(home))) == (None, 1)


async def test_the_rest_of_a_trash_is_emptied():
    home = await Household.make(*REMOVED, "put d/other text", "rm d/other", "rm d/f")
    assert "'e/g'" in str(await home.run("empty d"))
    assert await home.trash() == ["e/g", "d/f"]


@pytest.mark.parametrize("link", ["d/g", "d/a/g", "d/b/g"])
@pytest.mark.parametrize("commands", [["empty d", "final d/a/f"], ["final d"], ["rm-r d", "empty ."]], ids=" ".join)
async def test_space_is_freed_at_a_full_quota(commands, link):
    home = await Household.make("mkdir d/a", "mkdir d/b", "fill d/a/f 3000000", f"ln d/a/f {link}", f"rm {link}")
    home.world.quotas["ann"] = home.world.used_bytes("ann")
    await home.do(*commands)
    assert home.world.used_bytes("ann") < 200_000


async def test_both_names_expire_together():
    home = await Household.make(*REMOVED, "rm d/f")
    await a_month_later(home)
    assert not holding(home)


@pytest.mark.usefixtures("plain_moves")
@pytest.mark.parametrize("ending", ["final f", "unshare f copy"])
async def test_a_link_in_a_colleagues_private_trash_does_not_keep_the_caps_alive(ending):
    home = await Household.make(f"put f {OLD}")
    cap, sam = await home.cap("f"), home.session(member="sam", secret=b"sam's")
    link = sam.path(await sam.new_directory()) / "g"
    await home.do("ln f g", member="sam")
    await (sam.path(home.top) / "g").rename(link)
    home.world.now_s += 3600
    await link.remove()
    await link.parent.trash()
    await home.do(ending)
    await link.restore()
    assert (await home.shown(cap), await home.shown(await link.cap())) == (None, OLD)
    await sam.chores.close()


async def file_late(home, rows, steps, *meanwhile):
    """A session that has seen these rows sleeps through the commands. Returns whether it did."""
    grid = home.session(steps=steps)
    grid.awake, filing = asyncio.Event(), asyncio.ensure_future(file_rows(grid, home.top, rows))
    while grid.steps >= 0 and not filing.done():
        await asyncio.sleep(0)
    slept = not filing.done()
    await Table(home.session(), home.top).edit(lambda table: table.swap(rows[0].name, dropped))  # As its filer does.
    await home.do(*meanwhile)
    grid.awake.set()
    await filing
    await grid.chores.close()
    return slept


@pytest.mark.parametrize("is_spare_already", [False, True])
async def test_a_session_that_files_a_row_late_does_not_uncount_its_restored_name(is_spare_already, monkeypatch):
    monkeypatch.setattr(Register, "_prune", lambda self, _: self._session.turn())  # Its save may be on its way.
    for steps in itertools.count():
        home = await Household.make("mkdir d", "put f text", "ln f d/g", seed=steps)
        grid = home.session()
        other = Register(home.session(), (await home.entries())["d/g"])
        await (other.doubt() if is_spare_already else home.do("final d/g"))
        await grid.directory(home.top).remove("f", wait=True)
        rows = (await Table(grid, home.top).listing()).hidden
        grid.steps = 0  # It has filed the row, but not dropped it.
        await grid.chores.close()
        await other.confirm()
        slept = await file_late(home, rows, steps, "restore f", *["ln f d/g"] * (not is_spare_already))
        await home.do("final d/g")
        assert rows and await home.files() == {"f": "text"}
        if not slept:
            break
