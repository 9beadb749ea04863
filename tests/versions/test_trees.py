"""Restoring a tree to a time."""

import asyncio
import contextlib
import os
import random

import pytest

from tenfold.client.directory.entry import Kind
from tenfold.client.directory.removal.births import MOMENT_US
from tenfold.client.history.revision import NoSuchVersionError
from tenfold.errors import BadInputError, RefusedError, UnavailableError
from tests.simulation.machines import outcome
from tests.versions.helpers import moment, on_device

NAMES = "a", "b", "d", "d/a", "d/e", "d/e/f", "x", "x/d", "x/a"


async def picture(root):
    found = {}
    async for path, entry in root.walk():
        found[path.names] = entry.mode, await (await path.open()).read() if entry.kind is Kind.FILE else entry.target
    return found


async def planted(grid):
    root = grid.path((await grid.create(directory=True)).cap)
    await (root / "d/e").mkdir(parents=True)
    for name in "a", "b", "d/a", "d/e/f":
        await (root / name).create(name.encode())
    await (root / "s").symlink("a")
    await asyncio.sleep(MOMENT_US / 10**6 + 1)
    return root


async def spoil(root):
    await (root / "a").put(b"ransom")
    await (root / "a").rename(root / "tmp")
    await (root / "b").rename(root / "a")
    await (root / "tmp").rename(root / "b")
    await (root / "new").create(b"saved by renaming")
    await (root / "new").rename(root / "d/a")
    await (root / "d/e").rename(root / "e")
    await (root / "d").rename(root / "e/d")
    await (root / "e/f").set_attributes(mode=0o600)
    await (root / "e").remove(recursive=True)
    await (root / "s").remove()
    await (root / "d").create(b"pay up")


@on_device()
async def test_edits_renames_and_removals_are_undone_under_the_same_caps_and_so_is_the_restore(world, grid):
    root = await planted(grid)
    caps = {name: await (root / name).cap() for name in ("a", "b", "d/a", "d/e/f")}
    caps |= {name: (await (root / name).entry()).cap for name in ("d", "d/e")}  # What leaves a share gets a new key.
    good, before = await picture(root), await moment(grid)
    await spoil(root)
    bad, after = await picture(root), await moment(grid)
    assert await (await (root / "d/e/f").revision(at=before)).read() == b"d/e/f"
    planned = await root.restore_to(before, dry_run=True)
    assert await picture(root) == bad
    assert await root.restore_to(before) == planned and await picture(root) == good
    with pytest.raises(RefusedError, match="what was 'd' there"):
        await (root / "d/e").cap()
    assert {name: await (root / name).cap(force=name == "d/e") for name in caps} == caps
    assert [one.path for one in await root.trash()] == ["d"]
    assert await root.restore_to(before) == []
    await root.restore_to(after)
    assert await picture(root) == bad


@pytest.mark.usefixtures("plain_moves")
@on_device()
async def test_only_what_a_restore_takes_back_out_of_a_share_gets_new_caps(world, grid):
    root = await planted(grid)
    caps = {name: await (root / name).cap() for name in ("a", "b", "d", "d/a", "d/e", "d/e/f")}
    good, before = await picture(root), await moment(grid)
    await spoil(root)
    bad, after = await picture(root), await moment(grid)
    planned = await root.restore_to(before, dry_run=True)
    assert await root.restore_to(before) == planned and await picture(root) == good
    assert {name for name, cap in caps.items() if await (root / name).cap() != cap} == {"d", "d/a"}
    assert sorted(one.path for one in await root.trash()) == ["d", "d/e/d"]
    assert await root.restore_to(before) == []
    await root.restore_to(after)
    assert await picture(root) == bad


@on_device()
async def test_a_restore_that_is_killed_again_and_again_is_finished_by_repeating_it(world, grid):
    root = await planted(grid)
    good, before = await picture(root), await moment(grid)
    await spoil(root)
    seen = []
    for step in range(1, 1000):
        device = world.device()
        restoring = device.run(device.grid.path(root.root).restore_to(before))
        saves = len(world.headers) + step // 3 + 1
        while len(world.headers) < saves and not restoring.done():
            await asyncio.sleep(0.0002)
        device.kill()
        if isinstance(await outcome(restoring), list):
            break
        if (found := await picture(root)) not in seen:
            seen.append(found)
    assert await picture(root) == good and len(seen) > 4


@on_device(seeds=range(int(os.environ.get("TENFOLD_TREE_SEEDS", "3"))))
async def test_any_moment_of_random_changes_comes_back(world, grid):
    rng, root, had = random.Random(world.random.random()), await planted(grid), []
    for _ in range(50):
        one, other = (root / rng.choice(NAMES) for _ in range(2))
        with contextlib.suppress(BadInputError, RefusedError):
            match rng.randrange(9):
                case 0 | 1:
                    await one.put(rng.randbytes(9))
                case 2:
                    await one.mkdir()
                case 3 | 4 | 5 if (await one.entry()).kind is Kind.FILE or not await other.find():
                    await one.rename(other)
                case 6:
                    grid.chores.births.forget(await one.entry())
                    await one.remove(recursive=True)
                case 7:
                    await one.set_attributes(mode=rng.choice([0o700, 0o750]))
                case 8:
                    await one.symlink(rng.choice("ab"))
        had.append((await moment(grid), await picture(root)))
    for time, wanted in rng.sample(had, 5):
        await root.restore_to(time)
        assert await picture(root) == wanted


@on_device()
async def test_what_has_left_the_tree_is_copied_and_what_is_deleted_for_good_is_named(world, grid):
    root = await planted(grid)
    await (root / "d/hard").link(root / "d/e/f")
    await (root / "d/gone").create(b"secret")
    good, before = await picture(root / "d"), await moment(grid)
    await (root / "d/e").rename(root / "e")
    await (root / "d/hard").remove()
    await (root / "d/gone").remove(final=True)
    with pytest.raises(UnavailableError, match=r"nothing was changed.*deleted for good; --partial"):
        await (root / "d").restore_to(before)
    assert ("skip", "CAP/d/gone", "it has been deleted for good") in await (root / "d").restore_to(before, partial=True)
    del good["d", "gone"]
    assert await picture(root / "d") == good and await (root / "e/f").find()


@on_device()
async def test_one_removed_path_comes_back_alone(world, grid):
    root = await planted(grid)
    before = await moment(grid)
    await (root / "d/a").put(b"later")
    await (root / "d/a").remove()
    await (root / "d/new").create(b"stays")
    assert [one.action for one in await (root / "d/a").restore_to(before)] == ["undelete", "revert"]
    assert await (await (root / "d/a").open()).read() == b"d/a" and await (root / "d/new").find()


@on_device()
async def test_a_time_before_some_files_oldest_version_changes_nothing(world, grid):
    root = await planted(grid)
    before = await moment(grid)
    for name in "ab":
        await (root / name).put(b"later")
    await (root / "b").forget_history()
    now = await picture(root)
    for time in before, "2001-01-01":
        with pytest.raises(NoSuchVersionError, match="nothing was changed"):
            await root.restore_to(time)
    assert await picture(root) == now
    assert [one.action for one in await root.restore_to(before, partial=True)] == ["revert", "skip"]
