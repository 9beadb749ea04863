"""The counts of files by shares that `tenfold status` adds up."""

import asyncio

from tenfold.protocol.wire.compare_messages import GetStates
from tests.simulation.world import simulated


def counts(world):
    each = [server.server.repair.stats().files_by_shares for server in world.servers if server.server]
    return {shares: sum(column) for shares, column in enumerate(zip(*each, strict=True)) if sum(column)}


@simulated()
async def test_files_that_keep_arriving_on_a_healthy_grid_are_never_counted_as_short_of_shares(world):
    device = world.device()
    for _ in range(100):
        await device.create(b"new")
        await asyncio.sleep(0.4)
        assert set(counts(world)) == {10}
    assert counts(world) == {10: 100}


@simulated()
async def test_holders_that_are_away_are_counted_while_files_keep_arriving(world):
    device = world.device()
    file = await device.create(b"first")
    for server in world.holders(file)[:2]:
        server.kill()
    for _ in range(60):
        await device.create(b"new")
        await asyncio.sleep(0.5)
    assert counts(world) == {8: 61}


@simulated()
async def test_files_are_counted_while_the_holder_that_counts_them_has_yet_to_hear_of_them(world):
    device = world.device()
    files = [await device.create(b"new") for _ in range(20)]
    await asyncio.sleep(30)
    counter = world.holders(files[0])[0]
    world.hold(GetStates, sources=[counter])
    counter.wipe()
    counter.start()
    await asyncio.sleep(30)
    assert not counter.standing(files[0]).witness and counts(world) == {9: 20}
