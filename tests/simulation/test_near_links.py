"""What a device does differently when the servers are near. Time is virtual, so a wait is exact."""

import asyncio

from tenfold.format.chunks import CHUNK_BYTES, NEEDED_SHARES
from tenfold.protocol.wire.messages import Fetch
from tests.simulation.world import simulated

CHUNKS = 64
SLOW_S = 0.1


async def after_one_save(world, connecting_s):
    """A file on a device that has none of its later chunks. Its connections were made at the given latency."""
    created = await world.device().create(world.random.randbytes(CHUNKS * CHUNK_BYTES))
    device = world.device()
    near_s, device.latency_s = device.latency_s, connecting_s
    file = await device.open(created.cap)
    await file.read(0, 1)
    await asyncio.sleep(1)
    device.latency_s = near_s
    await file.write(0, b"first")
    await asyncio.sleep(1)
    return file


@simulated(seeds=range(4))
async def test_a_connection_that_was_slow_to_make_does_not_lengthen_the_wait_for_its_silent_server(world):
    file = await after_one_save(world, SLOW_S)
    asked = []

    def is_silent(request):
        asked.append(request)
        return len(asked) <= 3

    world.hold(Fetch, sources=[file.device], where=is_silent)
    async with asyncio.timeout(SLOW_S):
        await file.write(10 * CHUNK_BYTES + 1, b"second")
    assert len(asked) >= 3 + NEEDED_SHARES
