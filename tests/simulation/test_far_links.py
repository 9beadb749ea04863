"""What a device does differently when the servers are far, and not equally so."""

import asyncio

from tenfold.protocol.wire.messages import Write
from tests.simulation.world import simulated


async def on_far_servers(world):
    """A file, and its holders from the nearest to the farthest."""
    servers = world.random.sample(world.servers, len(world.servers))
    for rank, server in enumerate(servers):
        server.latency_s = 0.01 + 0.005 * rank
    file = await world.device().create(b"_")
    await asyncio.sleep(1)
    await file.read()
    await asyncio.sleep(1)
    return file, servers


async def written_to(world, file):
    writes = world.hold(Write, sources=[file.device])
    saving = file.append(b"A")
    await world.until(lambda: writes.caught)
    writes.release()
    await saving
    return [server for _, server, _ in writes.caught]


@simulated(seeds=range(3))
async def test_the_eight_nearest_holders_are_written_to_first_and_the_farthest_of_them_soonest(world):
    file, servers = await on_far_servers(world)
    assert await written_to(world, file) == [servers[rank] for rank in (7, 6, 5, 4, 3, 2, 1, 0, 8, 9)]


@simulated(seeds=range(3))
async def test_a_silent_holder_is_written_to_last(world):
    file, servers = await on_far_servers(world)
    servers[2].pause()
    await file.append(b"B")
    await asyncio.sleep(0.5)
    assert await written_to(world, file) == [servers[rank] for rank in (8, 7, 6, 5, 4, 3, 1, 0, 9, 2)]
