"""Scraps give way on real servers: as far as a save needs them, and in time for that save."""

import asyncio
from contextlib import suppress

import pytest

from tenfold.errors import OutcomeUnknownError, RefusedError
from tenfold.format.caps import WriteCap
from tenfold.protocol.wire.messages import Write
from tests.operations.test_quotas import MEMBER, set_quota
from tests.simulation.world import simulated

PART = 100_000


async def filled(world, parts):
    """A directory whose trash has that many temporary files, under a quota that leaves no room."""

    async def fill(grid):
        root = grid.path((await grid.create(directory=True)).cap)
        for number in range(parts):
            await (root / str(number)).create(world.random.randbytes(PART))
            await (root / str(number)).remove()
        await grid.chores.finished()
        await asyncio.sleep(5)
        return root.root, (await grid.usage()).used_bytes

    device = world.device()
    top, used_bytes = await device.run(fill(device.grid))
    await set_quota(world, used_bytes)
    return top


@pytest.mark.parametrize("at_once", [1, 3])
@simulated(servers=30, group_bits=3, converges=False)
async def test_an_outdated_count_of_a_large_grid_costs_no_more_of_the_trash(world, at_once):
    async def save(grid):
        root = grid.path(top)
        for turn in range(4):
            paths = [root / f"new {turn} {number}" for number in range(at_once)]
            await asyncio.gather(*(path.create(world.random.randbytes(3 * PART // at_once)) for path in paths))
            # The count has the refused version too, on the servers that took it. And an entry goes whole.
            assert (await grid.usage()).free_bytes < 3 * PART + PART
        assert len(await root.trash()) < 30

    top, device = await filled(world, 30), world.device(timeout_s=60)
    await device.run(save(device.grid))


@pytest.mark.parametrize(("files", "size"), [(1, 2 * PART), (70, 1)], ids=["one", "more than the line takes"])
@simulated(converges=False)
async def test_the_first_save_to_a_revoked_members_file_is_confirmed(world, files, size):
    async def append(grid):
        grid.path(top)
        async with asyncio.timeout(60):
            await asyncio.gather(*(grid.file(cap).append(b"paid") for cap in caps))
        return {await grid.file(cap).read() for cap in caps}

    owner, content = world.device(name="departing"), world.random.randbytes(size)
    caps = [(await owner.run(owner.grid.create(content))).cap for _ in range(files)]
    world.amend(revoked=(owner.identity.signer.key,))
    top, device = await filled(world, 10), world.device()
    assert await device.run(append(device.grid)) == {content + b"paid"}


@simulated(converges=False, seeds=range(2))
async def test_edits_through_a_pointer_keep_their_order_while_room_is_made(world):
    async def append(grid):
        root, calls = grid.path(top), []
        file = await (root / "log").create(b"")
        await (root / "log").cap()
        await (root / "new").put(b"")
        await (root / "new").rename(root / "log")
        for number in range(150):
            calls.append(asyncio.create_task(file.append(bytes([number]) * 4096)))
            await asyncio.sleep(0.002)
        offsets = [stat.offset for stat in await asyncio.gather(*calls)]
        assert file.content_cap != file.cap and offsets == sorted(offsets)

    top, device = await filled(world, 10), world.device()
    await device.run(append(device.grid))


@simulated(servers=13, group_bits=3, converges=False)
async def test_nothing_gives_way_if_the_servers_own_counts_hide_that_it_would_not_be_enough(world):
    """Each of them has only some of a member's files."""

    async def fill(grid):
        root = grid.path((await grid.create(directory=True)).cap)
        for number in range(30):
            await (root / str(number)).create(world.random.randbytes(PART))
            if number < 16:
                await (root / str(number)).remove()
        await grid.chores.finished()
        return root

    device = world.device(timeout_s=60)
    root = await device.run(fill(device.grid))
    await set_quota(world, 14 * PART)
    with pytest.raises(RefusedError, match="over quota"):
        await device.run((root / "new").create(world.random.randbytes(PART)))
    assert len(await device.run(root.trash())) == 16


@simulated(servers=13, group_bits=3, converges=False)
@pytest.mark.parametrize("late", [0, 4])
async def test_a_save_that_the_trash_has_given_way_to_is_not_refused_for_its_own_bytes(world, late):
    async def save(grid):
        root = grid.path(top)
        with suppress(RefusedError, OutcomeUnknownError):
            await grid.file(file.cap).replace(world.random.randbytes(9 * PART))
            return True
        return len(await root.trash()) == 9

    device = world.device(timeout_s=60)
    for _ in range(20):
        await device.run(device.grid.create(world.random.randbytes(PART)))
    file, top = await device.run(device.grid.create(b"")), await filled(world, 9)
    for _ in range(3):  # The servers learn that the quota is full.
        with suppress(RefusedError, OutcomeUnknownError):
            await device.run(file.append(b"x" * 5000))
        await asyncio.sleep(3)
    saving = device.run(save(device.grid))
    while late and not saving.done():
        slow = world.hold(sources=[device], targets=world.holders(file)[:late])
        await asyncio.sleep(1.2)
        slow.release()
    assert await saving


async def save_that_six_take_first(world, *, is_counted_meanwhile):
    """Those go by an outdated count. The trash is enough for the new file, but not for six tenths more."""

    async def count():
        await asyncio.gather(*(server.run(server.server.quota._audits._audit(MEMBER, 0, 0, b"")) for server in others))

    device = world.device(timeout_s=60)
    for _ in range(20):
        await device.run(device.grid.create(world.random.randbytes(PART)))
    device.grid.path(await filled(world, 7))  # The session learns where the trash is.
    file = device.grid.file(WriteCap(world.random.randbytes(32)))
    takers, others = world.holders(file)[:6], world.holders(file)[6:]
    await count()
    await asyncio.sleep(5)
    for server in takers:
        server.server.quota.admit = lambda *_: None
    late = world.hold(Write, sources=[device], targets=others)
    saving = device.run(file.create(world.random.randbytes(6 * PART), None, new_key=True))
    await world.until(lambda: all(server.server.store.shares(file.cap.index) for server in takers))
    if is_counted_meanwhile:
        await count()
    late.release()
    assert await saving


@simulated(servers=16, group_bits=5, converges=False)
async def test_what_some_holders_have_taken_of_a_new_file_does_not_count_against_it(world):
    await save_that_six_take_first(world, is_counted_meanwhile=False)


@pytest.mark.xfail(strict=True, raises=OutcomeUnknownError, reason="a count does not say which files are in it")
@simulated(servers=16, group_bits=5, converges=False, seeds=range(6))
async def test_nor_if_the_others_have_just_counted_for_another_save(world):
    """On some schedules a seventh holder takes the file too, and nothing is refused."""
    await save_that_six_take_first(world, is_counted_meanwhile=True)


@simulated(converges=False)
async def test_nothing_gives_way_to_a_save_that_full_disks_would_refuse(world):
    device = world.device()
    file, root = await device.run(device.grid.create(b"")), device.grid.path(await filled(world, 3))
    for server in world.servers:
        server.server.quota.max_row_bytes = -1
    with pytest.raises(RefusedError, match="disks are full"):
        await device.run(file.append(world.random.randbytes(PART)))
    assert len(await device.run(root.trash())) == 3
