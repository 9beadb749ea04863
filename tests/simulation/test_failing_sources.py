"""A read of one version outlasts any three servers, whenever they fail."""

import asyncio

import pytest

from tenfold.peers.fetch import Fetcher
from tenfold.peers.gathering import FetchError
from tenfold.protocol.wire.messages import Fetch, Pin
from tests.simulation.world import simulated


@simulated(seeds=range(3))
async def test_a_source_that_dies_during_the_search_for_another(world):
    data = world.random.randbytes(500_000)
    file = await world.device().create(data)
    await asyncio.sleep(5)
    holders = world.holders(file)
    first, second, third, fourth = holders[:4]
    reader = await world.device().open(file.cap)
    late_pins, late_fetch = world.hold(Pin, targets=holders[4:]), world.hold(Fetch, targets=[second])

    async def read():
        async with reader.recorded.file.snapshot() as snapshot:
            snapshot.fetcher.sources = [(server.key, share) for share, server in enumerate((first, second, third))]
            first.kill()
            return await snapshot.read(400_000, 10)

    stalled = world.hold(Fetch, targets=[fourth])
    reading = reader.device.run(read())
    await world.until(lambda: stalled.caught)
    second.kill()
    await asyncio.sleep(0.1)
    for hold in late_pins, late_fetch, stalled:
        hold.release()
    assert await reading == data[400_000:400_010]


@simulated()
async def test_a_fetch_of_a_dropped_version_does_not_wait_out_silent_sources(world):
    file = await world.device().create(world.random.randbytes(50_000))
    await asyncio.sleep(5)
    holders = world.holders(file)
    header = (await holders[0].state(file.cap.index)).head
    await file.write(0, b"newer")
    await asyncio.sleep(30)
    for server in holders[:3]:
        server.pause()
    device, sources = world.device(), [(server.key, share) for share, server in enumerate(holders)]

    async def fetch():
        await Fetcher(device.grid.peers, header, sources).hashes([(0, 1)])

    began = world.clock()
    with pytest.raises(FetchError):
        await device.run(fetch())
    assert world.clock() - began < device.grid.peers.timeout_s
