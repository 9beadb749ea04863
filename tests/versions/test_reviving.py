"""A revival seals its file anew, but is no rewrite that a full history refuses."""

import asyncio

import pytest

from tenfold.errors import RefusedError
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


async def revived_at_a_full_quota(world):
    """The new disks have had their copies overnight, so each revival puts a whole file on hold."""
    world.history.complete = False
    device, contents = world.device(), [world.random.randbytes(1_900_000) for _ in range(3)]
    await device.run(publish(world, device.grid, quotas={device.grid.peers.key: 6_000_000}))
    files = [await device.run(device.grid.create(content)) for content in contents]
    await asyncio.sleep(10)
    for server in world.servers[:7]:
        server.wipe()
        server.start()
    await asyncio.sleep(60)
    await outcome(device.run(device.grid.create(b"")))
    assert await device.run(files[0].revive())
    await asyncio.sleep(120)
    await later(world, 2, reviewed=False)
    for file in files[1:]:
        assert await device.run(file.revive())
    assert [await device.run(file.read()) for file in files] == contents
    return device


@simulated(converges=False, group_bits=0)
async def test_a_full_quota_is_revived_although_all_of_it_is_then_held(world):
    await revived_at_a_full_quota(world)


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="a revival's holds count against the ceiling")
@simulated(converges=False, group_bits=0)
async def test_saves_go_on_after_a_large_revival(world):
    device = await revived_at_a_full_quota(world)
    await device.run(device.grid.create(b"text"))
