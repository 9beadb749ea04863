"""Emptying a trash deletes nothing that was saved after its removal, however the two meet."""

import asyncio
import itertools
import math
import random
from contextlib import suppress

import pytest

from tenfold.client.directory.trash.emptying import SavedInTrashError
from tenfold.errors import NotFoundError, RefusedError
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tests.members.household import Household
from tests.members.test_missing_disks import missing
from tests.members.test_trash_histories import History, WholeWalk
from tests.versions.helpers import on_device, tree
from tests.versions.test_keeping import publish

FIRST = "mkdir d", "put d/f first", "put old text", "rm old"
REMOVALS = [("rm d/f",), ("rm-r d",), ("rm d/f", "rm d")]


async def saved_late(home, cap):
    with suppress(RefusedError, NotFoundError):
        await home.session(member="sam").file(cap).replace(b"saved late")
        return True
    return False


async def removed_without_notices(removals, seed=0):
    home = await Household.make(*FIRST, seed=seed)
    cap = (await home.entries())["d/f"].cap
    await home.do(*removals)
    return home, cap


@pytest.mark.parametrize("removal", ["rm d/f", "rm-r d"])
async def test_a_save_after_a_killed_removal_outlives_the_emptying(removal):
    restored = 0
    for steps in itertools.count():
        home = await Household.make(*FIRST, seed=steps)
        cap = (await home.entries())["d/f"].cap
        await home.run(removal, remover := home.session(steps=steps))
        is_saved = await saved_late(home, cap)
        error = await home.run("empty .")
        assert isinstance(error, SavedInTrashError | None)
        assert (await home.files(), await home.trash()) == ({"d/f": "saved late"} if is_saved else {}, [])
        restored += bool(error)
        if remover.steps >= 0:
            break
    assert restored


@pytest.mark.usefixtures("no_notices")
@pytest.mark.parametrize("removals", REMOVALS)
@pytest.mark.parametrize("is_killed", [False, True])
async def test_a_save_at_any_step_of_the_emptying_is_refused_or_comes_back(removals, is_killed):
    for steps in itertools.count():
        home, cap = await removed_without_notices(removals, steps)
        async with home.asleep("empty .", steps) as sleeper:
            is_saved = await saved_late(home, cap)
            if is_killed:
                sleeper.dies_after(0)
        error = await home.run("empty .") if is_killed else sleeper.error
        assert isinstance(error, SavedInTrashError if is_saved else type(None))
        assert (await home.files(), await home.trash()) == ({"d/f": "saved late"} if is_saved else {}, [])
        if not is_saved:
            break
    assert steps > 10


@pytest.mark.usefixtures("no_notices")
async def test_what_comes_back_is_named_and_can_then_be_deleted():
    home, cap = await removed_without_notices(["rm d/f"])
    await saved_late(home, cap)
    assert "restored instead: 'd/f'" in str(await home.run("empty ."))
    await home.do("rm d/f", "empty .")
    assert await home.shown(cap) is None


@pytest.mark.usefixtures("no_notices")
@pytest.mark.parametrize("seed", range(30))
async def test_a_late_save_comes_back_after_any_links_moves_and_killed_commands(seed):
    rng = random.Random(seed)
    home = await Household.make("mkdir a/b", "mkdir c", "put a/f 1", "put a/b/g 2", "put c/h 3", *FIRST, seed=seed)
    for number in range(rng.randint(2, 7)):
        entries = await home.entries()
        path = rng.choice(list(entries))
        new = f"{rng.choice(['.', *(at for at, entry in entries.items() if entry.cap.directory)])}/n{number}"
        of_files = [] if entries[path].cap.directory else [f"ln {path} {new}"] * 2 + [f"save {path} {number}"]
        command = rng.choice([f"rm-r {path}", f"rm-r {path}", f"unshare {path}", f"mv {path} {new}", *of_files])
        await home.run(command, steps=rng.choice([math.inf, math.inf, rng.randrange(20)]))
        await home.do("put stays text")
    grid = home.session()
    removed = [item.entry.cap for item in await WholeWalk(grid).of(home.top) if item.removed_us]
    await grid.chores.close()
    assert await saved_late(home, rng.choice([cap for cap in removed if not cap.directory]))
    if seed % 2:
        home.world.quotas["ann"] = home.world.used_bytes("ann")
    assert isinstance(await home.run("empty ."), SavedInTrashError | None)
    assert "saved late" in (await History(home).look())[0].values() and await home.trash() == []


@pytest.mark.usefixtures("no_notices")
@pytest.mark.parametrize("removed", ["d", "d/f"])
@on_device()
async def test_a_late_save_that_keeps_the_size_and_the_time_comes_back(world, grid, removed):
    file = await ((root := await tree(grid, "d/f")) / "d/f").open()
    await file.replace(b"first", mtime_ns=10**18)
    await (root / removed).remove(recursive=True)
    await file.replace(b"later", mtime_ns=10**18)
    with pytest.raises(SavedInTrashError):
        await root.empty_trash()
    assert await (await (root / "d/f").open()).read() == b"later"


@pytest.mark.parametrize("removed", ["d/e", "d/e/f"])
@pytest.mark.parametrize("then", ["unshare", "delete"])
@on_device(converges=False)
async def test_a_file_that_was_backdated_before_its_removal_does_not_come_back(world, grid, removed, then):
    file = await ((root := await tree(grid, "d/e/f")) / "d/e/f").open()
    await file.replace(b"first", mtime_ns=10**18)
    await (root / removed).remove(recursive=True)
    await ((root / "d").unshare() if then == "unshare" else file.delete())
    await root.empty_trash()
    assert not await (root / removed).find()


@on_device(converges=False, protocol_6=False)
async def test_no_save_is_marked_while_devices_that_would_not_count_that_may_remove_it(world, grid):
    file = await grid.create(b"first")
    assert not Header.parse((await file.replace(b"later", mtime_ns=10**18)).header).section(Tag.BACKDATED)


@pytest.mark.usefixtures("no_notices")
@on_device(converges=False)
async def test_a_late_save_that_has_no_room_to_come_back_stays_until_it_is_forced(world, grid):
    file = await ((root := await tree(grid, "f")) / "f").open()
    await (root / "f").remove()
    await file.replace(bytes(3_000_000))
    await publish(world, grid, quotas={grid.peers.key: 100_000})
    await asyncio.sleep(30)
    with pytest.raises(RefusedError, match=r"'f' may have been saved to.*--force"):
        await root.empty_trash()
    assert (await file.stat()).size == 3_000_000
    await root.empty_trash(force=True)
    with pytest.raises(NotFoundError):
        await file.stat()


async def test_a_file_that_may_be_on_missing_disks_stays_until_it_is_forced():
    home, cap = await removed_without_notices(["rm d/f"])
    with missing(home.world, cap):
        error = await home.run("empty .")
        assert "'d/f' may have been saved to" in str(error) and await home.trash() == ["d/f"]
        await (grid := home.session()).path(home.top).empty_trash(force=True)
        await grid.chores.close()
        assert await home.trash() == []
