"""A replaced version takes its room twice while it is put on the shelf. That must not cost any."""

import asyncio

import pytest

from tenfold.protocol.wire.history_messages import GetKept
from tests.versions.helpers import contents, on_device, settled

DISK_BYTES = 12 << 20


async def rewritten(world, grid, part):
    """The first server's disk is small, and each of a file's last two versions takes that part of its room."""
    (small := world.servers[0]).kill()
    small.drive.capacity_bytes = DISK_BYTES
    small.start()
    await asyncio.sleep(20)
    size = int(small.server.store.free_bytes * part * 2.65)
    file = await grid.create(b"0")
    for text in b"1", world.random.randbytes(size), world.random.randbytes(size):
        await file.replace(text)
        await settled()
    return small, file


async def listed(server, file):
    reply = await server.run(server.server.history.reads.versions(None, GetKept(file.cap.index)))
    return len(reply.versions)


@pytest.mark.parametrize("part", [0.3, 0.35])
@on_device()
async def test_a_rewrite_keeps_every_version_if_all_of_them_fit(world, grid, part):
    small, file = await rewritten(world, grid, part)
    small.kill()
    small.start()
    await asyncio.sleep(1200)
    assert await listed(small, file) == 3 and len(await contents(file)) == 4


@on_device()
async def test_a_version_that_stays_held_gives_way_to_new_files(world, grid):
    small, file = await rewritten(world, grid, 0.35)
    other = await grid.create(world.random.randbytes(file.latest.header.size))
    await asyncio.sleep(300)
    assert [copy.missing.total() for copy in (await small.state(other.cap.index)).copies] == [0]
    assert await listed(small, file) < 3


@on_device()
async def test_and_it_is_erased_with_the_others(world, grid):
    small, file = await rewritten(world, grid, 0.35)
    assert small.server.store.holds(file.cap.index)
    await file.forget_history()
    await asyncio.sleep(10)
    assert not small.server.store.holds(file.cap.index)
