"""An operation that waits for another one is not held up for good by the device's window."""

import asyncio

from tenfold.errors import TenfoldError
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


@simulated(converges=False)
async def test_renames_over_files_succeed_while_holders_that_are_overloaded_refuse_nothing(world):
    async def work(grid):
        folders = [grid.path((await grid.create(directory=True)).cap) for _ in range(8)]
        for folder in folders:
            await (folder / "old").create(b"old")
            await (folder / "new").create(b"new")
        for server in world.servers:
            server.server.connections.overload._overloaded_until, server.latency_s = float("inf"), 0.05
        await grid.create(b"hears of it")
        await asyncio.sleep(1)
        return await asyncio.gather(*(outcome((folder / "new").rename(folder / "old")) for folder in folders))

    device = world.device()
    assert not [result for result in await device.run(work(device.grid)) if isinstance(result, TenfoldError)]
