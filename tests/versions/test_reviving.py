"""A revival seals its file anew, but is no rewrite that a full history refuses."""

import asyncio

from tests.simulation.machines import outcome
from tests.simulation.world import simulated
from tests.versions.helpers import later
from tests.versions.test_keeping import publish


@simulated(converges=False, group_bits=0)
async def test_an_old_file_of_over_half_the_quota_can_be_revived(world):
    world.history.complete = False
    device, content = world.device(), world.random.randbytes(600_000)
    await device.run(publish(world, device.grid, quotas={device.grid.peers.key: 1_000_000}))
    file = await device.run(device.grid.create(content))
    await asyncio.sleep(10)
    await later(world, 2, reviewed=False)
    for server in world.servers[:7]:
        server.wipe()
        server.start()
    await asyncio.sleep(60)
    await outcome(device.run(device.grid.create(b"")))
    assert await device.run(file.revive())
    assert await device.run(file.read()) == content
