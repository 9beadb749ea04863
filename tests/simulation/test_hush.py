"""While a reader goes without asking, no other device's save returns."""

import asyncio

import pytest

from tenfold.protocol.wire.messages import MAX_HUSH_MS, Announce, Fetch, Hush, Hushed, Look, Write
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.protocol.wire.sync_messages import Changed
from tenfold.server.serving.hush import SHARED_S
from tests.simulation.test_meddling_servers import always
from tests.simulation.world import simulated


async def two_devices(world):
    for server in world.servers:
        server.latency_s = 0.02
    theirs = await world.device().create(b"_")
    await asyncio.sleep(SHARED_S + 1)
    mine = await world.device().open(theirs.cap)
    await mine.stat()
    return mine, theirs


async def hushed(file):
    file.device.host.loop.call_soon(file.recorded.file.hush)
    await asyncio.sleep(0.07)
    return file.recorded.file.is_hushed


@simulated()
async def test_a_hushed_file_is_known_at_once_and_follows_its_own_saves(world):
    mine, _ = await two_devices(world)
    await mine.append(b"x")
    assert await hushed(mine)
    saved = await mine.append(b"y")
    before = asyncio.get_running_loop().time()
    assert await mine.stat() == saved and asyncio.get_running_loop().time() == before
    await asyncio.sleep(MAX_HUSH_MS / 1000)
    assert not mine.recorded.file.is_hushed


@pytest.mark.parametrize("fault", ["none", "three liars", "restarts"])
@simulated(seeds=range(4))
async def test_a_save_that_has_returned_is_always_seen(world, fault):
    mine, theirs = await two_devices(world)
    if fault == "three liars":
        for liar in world.servers[:3]:
            standing = liar.server.membership.seat(mine.cap.index).standing
            always(liar, Hush, Hushed(standing, 0, b""))
    await theirs.stat()
    assert await hushed(mine)
    if fault == "restarts":
        for server in world.servers:
            server.kill()
            server.latency_s = 0.0005
            server.start()
    for _ in range(5):
        saved = await theirs.append(b"x")
        assert await mine.stat() == saved
        await hushed(mine)


@simulated()
async def test_a_reader_delays_one_save_at_most(world):
    mine, theirs = await two_devices(world)
    now, waits = asyncio.get_running_loop().time, []
    for _ in range(10):
        await hushed(mine)
        started_at = now()
        await theirs.append(b"x")
        waits.append(now() - started_at)
        await asyncio.sleep(SHARED_S / 2)
    assert 0.15 < waits[0] < MAX_HUSH_MS / 1000 + 0.1 and max(waits[1:]) < 0.15


@simulated(seeds=range(4))
async def test_a_holder_that_has_only_heard_of_a_save_does_not_vouch_against_it(world):
    """Three missed the save, three lie, and one has joined since and has yet to get its share."""
    mine, theirs = await two_devices(world)
    holders = world.holders(mine)
    laggards, liars, joiner = holders[:3], holders[3:6], holders[6]
    world.hold(Write, Announce, targets=laggards)
    world.hold(Changed, Look, Supply, Fetch, sources=world.servers)
    saved = await theirs.append(b"x")
    joiner.kill()
    joiner.wipe()
    joiner.start()
    await asyncio.sleep(SHARED_S + 1)
    assert joiner.standing(mine).witness and not (await joiner.state(mine.cap.index)).copies
    for liar in liars:
        always(liar, Hush, Hushed(liar.standing(mine), 0, b""))
    for _ in range(2):  # The first time may only connect to the one that has joined.
        await asyncio.sleep(1)
        await hushed(mine)
    assert await mine.stat() == saved
