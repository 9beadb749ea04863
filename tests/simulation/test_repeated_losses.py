"""A group that loses all ten disks does not begin again an era that it has had before."""

import asyncio

from tests.simulation.test_eras import empty, new_file, unrecorded
from tests.simulation.test_returning_disks import put_back
from tests.simulation.world import simulated


@simulated(seeds=range(2), converges=False)
async def test_a_revived_file_does_not_go_back_when_the_disks_of_an_earlier_era_return(world):
    await world.device().create(b"first")
    await empty(world, world.servers[:7])
    file = await new_file(world)
    for _ in range(10):
        await (await world.device().open(file.cap)).append(b".")
    await asyncio.sleep(10)
    for server in world.servers:
        server.kill()
    disks = {server: server.snapshot() for server in world.servers}
    await empty(world, world.servers)
    assert {view.era for view in world.views(await new_file(world))} == {2}
    assert await unrecorded(world, file, "revive", b"revived") is True
    await asyncio.sleep(5)
    await put_back(world, disks)
    assert await unrecorded(world, file, "read") == b"revived"
