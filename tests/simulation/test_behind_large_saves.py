"""What is small does not wait for the line behind what is large, unless it must."""

import asyncio

from tests.simulation.world import simulated


@simulated(packets=True)
async def test_a_notice_does_not_wait_for_the_line_behind_later_versions(world):
    for server in world.servers:
        server.latency_s = 0.02
    (device := world.device()).set_line(100, 5)
    file = await device.create(b"x")
    await file.write(0, b"first")
    await asyncio.sleep(1)
    began_at, saving = world.clock(), file.write(0, world.random.randbytes(50_000))
    later = []
    for _ in range(3):
        await asyncio.sleep(0.05)
        later.append(file.write(0, world.random.randbytes(50_000)))
    await saving
    assert world.clock() - began_at < 0.7
    await asyncio.gather(*later)


@simulated(packets=True, converges=False)
async def test_a_claim_does_not_wait_behind_the_parts_of_an_upload_that_was_given_up(world):
    (device := world.device()).set_line(20, 0.5)
    file = await device.create(b"x")
    large = file.append(world.random.randbytes(1_200_000))
    await asyncio.sleep(8)
    large.cancel()
    began_at = world.clock()
    await file.append(b"y")
    assert world.clock() - began_at < 10
