"""A removed tree is deleted step by step, while its caps still work. What is saved to it meanwhile must stay."""

import asyncio
import itertools

import pytest

from model import expiring as model
from tenfold.client.directory.trash.emptying import SavedInTrashError
from tenfold.client.directory.trash.giving_way import SURELY_KEPT_S
from tenfold.client.directory.trash.trashed import KEPT_S, trash_cap
from tenfold.client.directory.trees.walking import listing
from tenfold.errors import TenfoldError
from tenfold.protocol.file.accounting import OVERDRAFT_BYTES
from tests.members.household import Household
from tests.members.test_keeping_every_name import a_month_later
from tests.names.stages import Simulated
from tests.simulation.world import simulated

TREE = "mkdir t/d", "put t/d/f old", "put t/other text"


async def due(steps, *removal):
    """Also returns the caps of `t/d` and of its file."""
    home = await Household.make(*TREE, seed=steps)
    caps = await home.cap("t/d"), await home.cap("t/d/f")
    await home.do(*removal)
    home.world.now_s += KEPT_S + 60
    return home, *caps


async def is_confirmed(home, work):
    grid = home.session()
    try:
        await work(grid)
    except TenfoldError:
        return False
    finally:
        await grid.chores.close()
    return True


async def save(home, file):
    return await is_confirmed(home, lambda grid: grid.file(file).replace(b"new work"))


async def in_the_end(home):
    home.world.quotas.clear()
    for _ in range(2):
        await a_month_later(home)
        await home.trash()
    return await home.files()


@pytest.mark.parametrize("without", ["", *model.RULES])
def test_the_model_needs_each_rule_and_no_more(without):
    assert bool(model.exhaust(without)[1]) == bool(without)


@pytest.mark.parametrize("dies", [False, True])
@pytest.mark.parametrize(
    "removal",
    [["rm-r t"], ["rm t/d/f", "rm-r t"], ["rm-r t/d", "rm t/other", "rm t"], ["ln t/d/f t/l", "rm-r t"]],
    ids=" ".join,
)
@pytest.mark.usefixtures("no_notices")
async def test_a_save_at_any_step_comes_back(removal, dies):
    for steps in itertools.count():
        home, _, file = await due(steps, *removal)
        async with home.asleep("list .", steps) as expiry:
            if not await save(home, file):
                break
            if dies:
                expiry.dies_after(steps % 7 * 3)
        found = [name for name, text in (await in_the_end(home)).items() if text == "new work"]
        assert found and {*found} <= {"t/d/f", "t/l"}
        for name in found:
            assert await home.shown(file) == "new work"
            await home.do(f"final {name}")
        assert await home.shown(file) is None
    assert steps > 10


@pytest.mark.usefixtures("no_notices")
@pytest.mark.parametrize("name", ["f", "new"])
async def test_so_does_a_file_that_is_made_in_the_tree(name):
    for steps in itertools.count():
        home, directory, file = await due(steps, "rm-r t")
        async with home.asleep("list .", steps):
            saved = await save(home, file)
            made = await is_confirmed(home, lambda grid, cap=directory: grid.directory(cap).create(name, b"made"))
        if not (saved or made):
            break
        texts = (await in_the_end(home)).values()
        assert ("new work" in texts, "made" in texts) == (saved, made)
    assert steps > 10


@pytest.mark.usefixtures("no_notices")
async def test_one_that_is_made_and_removed_meanwhile_has_its_own_30_days():
    for steps in itertools.count():
        home, directory, _ = await due(steps, "rm-r t")
        async with home.asleep("list .", steps):
            if not await is_confirmed(home, lambda grid, cap=directory: grid.directory(cap).create("new", b"made")):
                break
            assert await is_confirmed(home, lambda grid, cap=directory: grid.directory(cap).remove("new"))
        await home.do("restore t/d/new")
        assert (await home.files())["t/d/new"] == "made"
    assert steps > 10


@pytest.mark.usefixtures("no_notices")
async def test_a_tree_that_had_no_room_in_the_trash_keeps_a_save_as_it_is_emptied():
    for steps in itertools.count():
        home = await Household.make(*TREE, f"fill t/big {OVERDRAFT_BYTES + 99_000}", seed=steps)
        file = await home.cap("t/d/f")
        home.world.quotas["ann"] = home.world.used_bytes("ann") - OVERDRAFT_BYTES
        await home.do("rm-r t")
        assert (await listing(home.session(), home.top)).hidden
        async with home.asleep("empty .", steps):
            if not await save(home, file):
                break
        assert (await in_the_end(home))["t/d/f"] == "new work"
    assert steps > 10


@pytest.mark.parametrize("dies", [False, True])
async def test_an_untouched_tree_goes_whole_though_another_session_finishes_that(dies):
    for steps in itertools.count():
        home, _, _ = await due(steps, "ln t/d/f t/l", "rm t/other", "rm-r t")
        async with home.asleep("list .", steps) as expiry:
            if not expiry.slept:
                break
            await a_month_later(home)
            if dies:
                expiry.dies_after(steps % 7)
        assert (await in_the_end(home), await home.trash()) == ({}, [])
        lists = home.top, trash_cap(home.top), *home.session().trash.lists
        assert home.world.stored <= {cap.index for cap in lists}


@pytest.mark.usefixtures("no_notices")
async def test_a_session_that_wakes_up_late_takes_nothing_from_a_tree_that_has_come_back():
    for steps in itertools.count():
        home, _, file = await due(steps, "rm-r t")
        async with home.asleep("list .", steps):
            if not await save(home, file):
                break
            back = await in_the_end(home)
        assert back["t/d/f"] == "new work" and await in_the_end(home) == back
    assert steps > 10


@pytest.mark.usefixtures("no_notices")
async def test_emptying_the_trash_keeps_what_a_dead_expiry_would_have_kept():
    for steps in itertools.count():
        home, _, file = await due(steps, "rm-r t")
        await home.run("list .", steps=steps)
        if not await save(home, file):
            break
        assert isinstance(await home.run("empty ."), SavedInTrashError)
        assert ((await home.files())["t/d/f"], await home.trash()) == ("new work", [])
        await home.do("final t")
        assert await home.shown(file) is None
    assert steps > 10


@pytest.mark.usefixtures("no_notices")
@pytest.mark.parametrize("pause_at", [3, 5])
@simulated(converges=False)
async def test_the_same_on_simulated_servers(world, pause_at):
    """A first session pauses before it empties the tree, or before it deletes the files. A second one overtakes it."""

    async def pause():
        if next(moments) >= pause_at:
            paused.append(True)
            while not woken:
                await asyncio.sleep(0.1)

    async def remove(grid):
        top = grid.path((await grid.create(directory=True)).cap)
        await (top / "t").mkdir()
        await (top / "t/other").create(b"text")
        file = await (top / "t/f").create(b"old")
        await (top / "t").remove(recursive=True)
        await grid.chores.finished()
        return top.root, file.cap

    async def look(grid):
        for _ in range(2):
            await grid.directory(trash_cap(top)).tidy()
            await grid.path(top).trash()
        return {entry.name: await grid.file(entry.cap).read() for entry in await (grid.path(top) / "t").entries()}

    await (stage := Simulated(world)).start()
    first, second, moments, paused, woken = stage.device(), stage.device(), itertools.count(1), [], []
    top, file = await second.run(remove(second.grid))
    stage.skip(KEPT_S + 3600)
    stage.at_save[first.host.loop] = pause
    expiry = asyncio.ensure_future(first.run(first.grid.path(top).trash()))
    while not (paused or expiry.done()):
        await asyncio.sleep(0.1)
    await second.run(second.grid.file(file).write(0, b"new"))
    back = await second.run(look(second.grid))
    woken.append(True)
    await expiry
    assert back == await second.run(look(second.grid)) == {"f": b"new"} | ({"other": b"text"} if pause_at == 3 else {})


async def test_an_abandoned_upload_expires_early_with_its_removed_tree():
    for steps in itertools.count():
        home = await Household.make("mkdir t", seed=steps)
        await home.run("fill t/video 3000000", steps=steps)
        if home.world.used_bytes("ann") > 3_000_000:
            break
    await home.do("rm-r t")
    home.world.now_s += SURELY_KEPT_S + 60
    home.world.quotas["ann"] = 3_500_000
    await home.do("early . 1500000", "fill new 2000000")
    assert not await home.trash()


async def test_an_earlier_trash_goes_with_its_tree_though_it_was_added_after_the_last_removal():
    home, _, _ = await due(0, "rm t/d/f", "unshare t", "rm-r t")
    for _ in range(2):
        assert (await home.trash(), await home.entries()) == ([], {})
