"""A new device begins each group with its founders, who may all have gone."""

import asyncio

from tests.repair.test_leaving import publish, until_left
from tests.simulation.world import simulated


@simulated(group_bits=4, converges=False)
async def test_a_new_device_reads_many_groups_at_once(world):
    device, founders = world.device(), world.servers[:]
    caps = [(await device.create(b"photo")).cap for _ in range(24)]
    await world.add_servers(11)
    world.retire(*founders)
    await publish(world)
    await asyncio.sleep(30)
    for server in founders:
        await until_left(server, 300)
        server.bury()
    world.amend(revoked=tuple(server.key for server in founders))
    await publish(world)
    reader = world.device()
    files = [await reader.open(cap) for cap in caps]
    assert await asyncio.gather(*(file.read() for file in files)) == [b"photo"] * len(caps)
