"""Large saves that must wait for holders whose volunteers give little bandwidth, or have little traffic left."""

import asyncio

from tenfold.net.cap import LEAST_BYTES_S
from tenfold.protocol.wire.repair_messages import Supply
from tests.repair.scripts import restored
from tests.simulation.world import simulated

MEGABYTE_S = 36
"""For which a megabyte's share fills the least bandwidth."""


async def slow_down(servers):
    async def slow(server):
        server.slow_to(LEAST_BYTES_S)

    await asyncio.sleep(5)
    for server in servers:
        await server.run(slow(server.server))


@simulated(packets=True, converges=False)
async def test_repair_leaves_most_of_a_low_limit_to_a_save(world):
    await slow_down(world.servers[:6])
    await asyncio.wait_for(world.device().create(world.random.randbytes(10**6)), 1.6 * MEGABYTE_S)


@simulated(packets=True, converges=False)
async def test_repair_goes_on_however_long_saves_fill_the_limit(world):
    device, server = world.device(), world.servers[0]
    file = await device.create(world.random.randbytes(300_000))
    await restored(world, file)
    supplies = world.hold(Supply, sources=[server])
    server.wipe()
    server.start()
    await slow_down([server])
    server.server.budget.inward.flow.is_crowded = lambda: True
    supplies.release()
    await world.until(lambda: server.server.budget.inward.flow.moved_bytes > 300_000, 240)


@simulated(packets=True, converges=False)
async def test_saves_in_parts_wait_for_slow_holders_while_the_quick_ones_have_all(world):
    await slow_down(world.servers[:6])
    saves = (world.device().create(world.random.randbytes(1_200_000)) for _ in range(3))
    await asyncio.wait_for(asyncio.gather(*saves), 1.3 * 3.6 * MEGABYTE_S)
