"""Watches never use up the requests that a device may have under way."""

import asyncio
from unittest import mock

from tests.simulation.splicing import opened
from tests.simulation.world import simulated


@simulated(converges=False)
async def test_further_files_are_polled_and_saves_go_on(world):
    for name, limit in (
        ("server.serving.connection.MAX_REQUESTS_PER_CONNECTION", 32),
        ("client.read.finder._MOST_WATCHES", 24),
    ):
        world.patches.enter_context(mock.patch(f"tenfold.{name}", limit, create=True))
    device, sizes = world.device(), {}
    files = [await device.run(device.grid.create(b"")) for _ in range(70)]

    async def watch(file):
        async for stat in file.watch():
            sizes[file] = stat.size
            if stat.size:
                return

    for file in files:
        device.run(watch(file))
        await asyncio.sleep(0.1)
    assert (await device.run(files.pop().append(b"x"))).size == 1
    for file in files:
        await (await opened(world, file.cap)).append(b"x")
    await asyncio.sleep(20)
    assert [sizes.get(file) for file in files] == [1] * len(files)
