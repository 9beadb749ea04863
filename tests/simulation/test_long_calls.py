"""A call that has been at work for longer than its timeout has as much patience left as a new one."""

import asyncio

from tests.simulation.splicing import created, opened
from tests.simulation.world import simulated


async def outage(world, servers, seconds):
    for server in servers:
        server.kill()
    await asyncio.sleep(seconds)
    for server in servers:
        server.start()


@simulated()
async def test_a_long_read_outlasts_a_short_outage(world):
    content = world.random.randbytes(16 << 20)
    file = await opened(world, (await created(world, content)).cap)
    await asyncio.sleep(5)
    file.device.set_line(8, 20)
    reading = file.read()
    await asyncio.sleep(12)
    assert not reading.done()
    await outage(world, world.servers, 8)
    file.device.set_line(100, 20)
    assert await reading == content


@simulated()
async def test_a_slow_edit_outlasts_a_short_outage(world):
    file, ready = await created(world, b""), []

    async def work(draft):
        if not ready:
            await asyncio.sleep(12)
            ready.append(True)
        await draft.write(0, b"done")

    editing = file.device.run(file.file.edit(work))
    await asyncio.sleep(11.9)
    await outage(world, world.servers[:4], 4)
    await editing
    assert await file.read() == b"done"
