"""A notice is a save. Whoever edits a revoked member's file takes over its cost, which no removal should do."""

import asyncio

import pytest

from tenfold.client.directory.errors import InTrashError
from tenfold.client.directory.trash.emptying import SavedInTrashError
from tenfold.errors import RefusedError
from tenfold.protocol.wire.features import FEATURES, PROTOCOL_7
from tests.operations.test_quotas import set_quota
from tests.simulation.machines import outcome
from tests.simulation.test_giving_way import PART
from tests.simulation.world import simulated


async def household(world):
    """A directory with five temporary files in its trash, and a tree that has a large file of a colleague's."""

    async def fill(grid):
        root = grid.path((await grid.create(directory=True)).cap)
        for number in range(5):
            await (root / str(number)).create(world.random.randbytes(PART))
            await (root / str(number)).remove()
        await (root / "tree/below").mkdir(parents=True)
        await (root / "tree/own").create(b"own")
        await grid.chores.finished()
        return root.root

    device, colleague = world.device(), world.device(name="departing")
    top = await device.run(fill(device.grid))
    await colleague.run((colleague.grid.path(top) / "tree/below/theirs").create(world.random.randbytes(3 * PART)))
    return top, colleague


async def leave_room(world, room_bytes):
    """Returns a new device, and what its member has used."""
    await asyncio.sleep(5)
    device = world.device()
    used_bytes = (await device.run(device.grid.usage())).used_bytes
    await set_quota(world, used_bytes + room_bytes)
    return world.device(), used_bytes


async def trashed(device, top):
    return sorted(one.path for one in await device.run(device.grid.path(top).trash()))


@pytest.mark.parametrize("has_heard", [True, False], ids=["new roster", "old roster"])
@pytest.mark.parametrize("room_bytes", [PART, 10 * PART])
@simulated(converges=False)
async def test_removing_a_revoked_members_file_costs_neither_trash_nor_quota(world, room_bytes, has_heard):
    top, colleague = await household(world)
    unaware = world.device()
    world.amend(revoked=(colleague.identity.signer.key,))
    device, used_bytes = await leave_room(world, room_bytes)
    remover = device if has_heard else unaware
    async with asyncio.timeout(60):
        await remover.run((remover.grid.path(top) / "tree").remove(recursive=True))
    assert await trashed(device, top) == [*"01234", "tree"]
    assert (await device.run(device.grid.usage())).used_bytes < used_bytes + PART


@pytest.mark.parametrize("room_bytes", [0, -2 * PART])
@simulated(converges=False)
async def test_no_trash_gives_way_to_notices_at_a_full_quota(world, room_bytes):
    top, _ = await household(world)
    device, _ = await leave_room(world, room_bytes)
    await device.run((device.grid.path(top) / "tree").remove(recursive=True))
    assert await trashed(device, top) == [*"01234", "tree"]
    await device.run((device.grid.path(top) / "tree").restore())
    assert await trashed(device, top) == [*"01234"]


@pytest.mark.parametrize("is_touched", [False, True])
@simulated(converges=False)
async def test_what_a_member_removed_before_being_revoked_is_restored_at_no_cost_and_takes_saves(world, is_touched):
    top, colleague = await household(world)
    await colleague.run((colleague.grid.path(top) / "tree").remove(recursive=True))
    await colleague.run(colleague.grid.chores.finished())
    world.amend(revoked=(colleague.identity.signer.key,))
    device, used_bytes = await leave_room(world, PART)
    await device.run((tree := device.grid.path(top) / "tree").restore())
    assert await trashed(device, top) == [*"01234"]
    assert (await device.run(device.grid.usage())).used_bytes < used_bytes + PART
    await leave_room(world, 10 * PART)
    await device.run((tree / "below/new").create(b"new"))
    file = await device.run((tree / "below/theirs").open())
    if is_touched:
        await device.run(file.touch())
    for turn in range(2):
        assert (await device.run(file.append(b"+"))).offset == 3 * PART + turn


@pytest.mark.parametrize("removed", ["tree", "tree/below/theirs"])
@simulated(converges=False)
async def test_emptying_the_trash_restores_a_revoked_members_file_that_was_saved_to_there(world, removed):
    """While release 0.8.0 may take part, it gets no notice."""
    top, colleague = await household(world)
    world.amend(revoked=(colleague.identity.signer.key,), features=tuple(sorted(FEATURES - {PROTOCOL_7})))
    device, _ = await leave_room(world, 10 * PART)
    root = device.grid.path(top)
    file = await device.run((root / "tree/below/theirs").open())
    await device.run((root / removed).remove(recursive=True))
    await device.run(file.append(b"late"))
    other = world.device()
    assert isinstance(await outcome(other.run(other.grid.path(top).empty_trash())), SavedInTrashError)
    assert await trashed(device, top) == []
    assert (await device.run((await device.run((root / "tree/below/theirs").open())).read())).endswith(b"late")


@simulated(converges=False)
async def test_a_revoked_members_file_refuses_saves_in_a_trash(world):
    top, colleague = await household(world)
    world.amend(revoked=(colleague.identity.signer.key,))
    device, _ = await leave_room(world, 10 * PART)
    file = await device.run((path := device.grid.path(top) / "tree/below/theirs").open())
    await device.run(path.remove())
    assert isinstance(await outcome(device.run(file.append(b"late"))), InTrashError)
    await device.run(path.restore())
    assert (await device.run(file.append(b"late"))).offset == 3 * PART


@simulated(converges=False)
async def test_an_edit_that_has_no_room_to_take_a_file_over_is_refused_with_a_known_outcome(world):
    owner = world.device(name="departing")
    cap = (await owner.run(owner.grid.create(text := world.random.randbytes(3 * PART)))).cap
    world.amend(revoked=(owner.identity.signer.key,))
    device, used_bytes = await leave_room(world, PART)
    assert isinstance(await outcome(device.run(device.grid.file(cap).append(b"paid"))), RefusedError)
    assert await device.run(device.grid.file(cap).read()) == text
    assert (await device.run(device.grid.usage())).used_bytes == used_bytes
