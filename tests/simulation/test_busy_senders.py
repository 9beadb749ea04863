"""A device keeps its rate when delays and gaps are none of its line's doing."""

import asyncio

from tenfold.net.pace import FIRST_BYTES_S
from tests.simulation.world import simulated


def move_away(world):
    for server in world.servers:
        server.latency_s = 0.015


@simulated(packets=True, converges=False)
async def test_a_process_that_reads_its_echoes_late_does_not_slow_down(world):
    move_away(world)
    await (device := world.device()).create(b"measures its round trips")
    began_s = world.clock()
    creating = asyncio.create_task(device.create(world.random.randbytes(3 << 20)))
    while not creating.done():
        await asyncio.sleep(0.0001)
        device.pause()
        await asyncio.sleep(world.random.uniform(0.02, 0.1))
        device.resume()
    await creating
    assert world.clock() - began_s < 4


@simulated(packets=True, converges=False)
async def test_packets_that_overtake_each_other_are_not_taken_for_lost(world):
    move_away(world)
    file = await world.device().create(b"first")
    world.network.loss, world.network.jitter_s = 1e-9, 0.002
    for _ in range(10):
        await file.write(0, world.random.randbytes(40_000))
    host = file.device.host
    assert host.uplink.pace.bytes_s >= FIRST_BYTES_S and not host.calls.losses.are_heavy
