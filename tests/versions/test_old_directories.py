"""A directory from before history gets it unasked, before a name or a mode in it changes."""

import asyncio

import pytest

from tenfold.client.directory.trash.trashed import trash_cap
from tests.versions.helpers import moment, on_device, settled, texts, tree
from tests.versions.test_first_overwrite import before_history, fill_four_disks, play, upgrade
from tests.versions.test_removed_files import two_days_old

CHANGES = {
    "create": lambda root: (root / "d/new").create(b"new"),
    "first name": lambda root: (root / "empty/new").create(b"new"),
    "mkdir": lambda root: (root / "d/new").mkdir(),
    "symlink": lambda root: (root / "new").symlink("a"),
    "link": lambda root: (root / "d/new").link(root / "a"),
    "chmod": lambda root: (root / "a").set_attributes(mode=0o400),
    "rename": lambda root: (root / "a").rename(root / "new"),
    "rename over": lambda root: (root / "d/b").rename(root / "d/c"),
    "move": lambda root: (root / "a").rename(root / "d/new"),
    "move over": lambda root: (root / "a").rename(root / "d/b"),
    "move directory": lambda root: (root / "d").rename(root / "empty/d"),
    "remove": lambda root: (root / "d/b").remove(),
    "remove tree": lambda root: (root / "d").remove(recursive=True),
    "rmdir": lambda root: (root / "empty").remove(),
    "untrash": lambda root: (root / "d/gone").restore(),
}


async def old_tree(world, grid):
    root = await tree(grid, "a", "d/b", "d/c", "d/gone")
    await (root / "empty").mkdir()
    await (root / "d/gone").remove()
    await settled()
    await upgrade(world, grid, await (root / "a").open())
    return root


async def state(root):
    return {str(path): entry.mode async for path, entry in root.walk()}, await texts(root)


@pytest.mark.parametrize("kind", CHANGES)
@before_history()
async def test_a_tree_goes_back_to_before_its_first_change(world, kind):
    async def script(grid):
        before, time = await state(root := await old_tree(world, grid)), await moment(grid)
        await CHANGES[kind](root)
        await settled()
        assert await state(root) != before
        await root.restore_to(time, partial=True)
        assert await state(root) == before

    await play(world, script)


@before_history(seeds=range(3))
async def test_devices_that_change_it_at_once_lose_no_name(world):
    async def add(grid, letter):
        await asyncio.gather(*((grid.path(root.root) / f"{letter}{number}").create(b"new") for number in range(3)))

    first = world.device()
    root = await first.run(old_tree(world, first.grid))
    before, time = await first.run(state(root)), await first.run(moment(first.grid))
    devices = {"x": first, "y": world.device(), "z": world.device()}
    await asyncio.gather(*(device.run(add(device.grid, letter)) for letter, device in devices.items()))
    assert len(await first.run(texts(root))) == len(before[1]) + 9
    await first.run(root.restore_to(time, partial=True))
    assert await first.run(state(root)) == before


@before_history()
async def test_a_trash_gets_none(world):
    async def script(grid):
        root = await old_tree(world, grid)
        await (root / "d/b").remove()
        await settled()
        await (root / "d/gone").restore()
        await root.empty_trash()
        assert not (await grid.file(trash_cap((await (root / "d").entry()).write_cap)).own_header()).history

    await play(world, script)


@on_device()
async def test_a_trash_whose_scraps_give_way_gets_no_history(world, grid):
    root, texts, _ = await two_days_old(world, grid, "abc")
    for name, text in texts.items():
        await (root / f"{name}.new").create(text)
        await (root / f"{name}.new").remove()
    await settled()
    assert len(await root.trash()) < len(texts)
    assert not (await grid.file(trash_cap((await root.entry()).write_cap)).own_header()).history


HASH = 18 * "5" + "e" + 13 * "5"


@pytest.mark.parametrize(
    ("names", "removes"),
    [
        ([HASH], True),
        (["0" + HASH[1:18] + "0"], False),
    ],
    ids=["removed", "added"],
)
@before_history()
async def test_a_name_that_looks_like_a_trashs_begins_history_too(world, names, removes):
    async def script(grid):
        root = await tree(grid, *names)
        await upgrade(world, grid, await grid.create())
        await ((root / HASH).remove() if removes else (root / HASH).create(b"new"))
        assert (await grid.file(root.root).own_header()).history

    await play(world, script)


@before_history(protocol_6=False)
async def test_adding_a_name_to_an_old_directory_that_then_looks_like_a_trash_can_be_undone(world):
    """It gets no history, but servers hold its old version."""
    root = await (device := world.device()).run(tree(device.grid))
    await world.enable_protocol_6()
    await device.run(upgrade(world, device.grid, await device.run(device.grid.create())))
    time = await moment(device.grid)
    await asyncio.sleep(5)
    await device.run((root / HASH).create(b"new"))
    await device.run(root.restore_to(time))
    assert not await device.run(root.entries())


async def large_old_tree(world, grid):
    root = await tree(grid, "a")
    await asyncio.gather(*((root / str(number)).symlink(1000 * "x") for number in range(400)))
    await upgrade(world, grid, await (root / "a").open())
    return root


@pytest.mark.parametrize("stopped", [0, 1])
@before_history(converges=False)
async def test_a_name_can_be_removed_where_the_disks_have_no_room_for_the_copy(world, stopped):
    root = await (device := world.device()).run(large_old_tree(world, device.grid))
    await fill_four_disks(world, device, stopped)
    await device.run((root / "a").remove(final=True))
    assert not (await device.run(device.grid.file(root.root).own_header())).history
    assert len(await device.run(root.entries())) == 400


@before_history(converges=False, protocol_6=False)
async def test_a_change_on_three_filled_disks_with_a_holder_down_can_be_undone(world):
    root = await (device := world.device()).run(large_old_tree(world, device.grid))
    await world.enable_protocol_6()
    before, time = await device.run(state(root)), await moment(device.grid)
    await fill_four_disks(world, device, stopped=1)
    await device.run((root / "a").set_attributes(mode=0o400))
    for server in world.servers[:4]:
        server.drive.make_room()
    await asyncio.sleep(70)
    await device.run(root.restore_to(time, partial=True))  # The file in it has only its time of modification.
    assert await device.run(state(root)) == before
