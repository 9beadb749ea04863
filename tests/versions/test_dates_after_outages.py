"""Servers that were down must not make a version seem to have lasted until they came back."""

import asyncio

import pytest

from tenfold.protocol.file.keeping import DAY_S
from tenfold.protocol.wire.history_messages import GetKept, KeptVersions, Listed
from tests.simulation.test_meddling_servers import always
from tests.versions.helpers import contents, later, moment, on_device, settled

OUTAGE_S = 900


async def outage(world, grid, servers):
    """Returns a time in the middle of it."""
    for server in servers:
        server.kill()
    await asyncio.sleep(OUTAGE_S / 2)
    time = await moment(grid)
    await asyncio.sleep(OUTAGE_S / 2)
    for server in world.servers:
        server.start()
    await settled()
    await settled()
    return time


@pytest.mark.parametrize(("before", "after"), [(3, 0), (0, 3), (3, 3), (0, 10)])
@on_device()
async def test_a_time_in_an_outage_gives_the_save_just_before_it(world, grid, before, after):
    file = await grid.create(b"old")
    await settled()
    for server in world.servers[:before]:
        server.kill()
    await file.replace(b"new")
    await asyncio.sleep(1)
    revision = await file.revision(at=await outage(world, grid, world.servers[before : before + after]))
    assert (await revision.read(), revision.doubt) == (b"new", "")


async def just_replaced(grid):
    file = await grid.create(b"old")
    await settled()
    await file.replace(b"new")
    await asyncio.sleep(1)
    return file


@on_device()
async def test_so_it_does_after_a_second_crash_that_soon_follows(world, grid):
    file, times = await just_replaced(grid), []
    for _ in range(2):
        for server in world.servers:
            server.kill()
        times.append(await moment(grid))
        await asyncio.sleep(OUTAGE_S)
        for server in world.servers:
            server.start()
        await asyncio.sleep(1)
    await settled()
    revision = await file.revision(at=times[0])
    assert (await revision.read(), revision.doubt) == (b"new", "")


@on_device()
async def test_a_backdated_save_just_before_a_crash_makes_nothing_expire(world, grid):
    file = await grid.create(b"old")
    await settled()
    world.devices[0].skew_s -= 40 * DAY_S
    await file.replace(b"new")
    world.devices[0].skew_s += 40 * DAY_S
    await outage(world, grid, world.servers)
    await later(world, 29)
    assert await contents(file) == [b"old", b"new"]


@on_device()
async def test_three_liars_and_three_that_were_away_do_not_postdate_a_save_unnoticed(world, grid):
    file = await grid.create(b"old")
    old, holders = (await file.history())[0].header, world.holders(file)
    await settled()
    for server in holders[:3]:
        server.kill()
    await file.replace(b"new")
    time = await outage(world, grid, [])
    for share in 3, 4, 5:
        listed = [Listed(*old.version, share, 0, 0)]
        always(holders[share], GetKept, KeptVersions(listed, grid.peers.host.wall_us() // 10**6))
    revision = await file.revision(at=time)
    assert await revision.read() == b"new" or "disagree" in revision.doubt
