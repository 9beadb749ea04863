"""A disk that is full for a while."""

import asyncio

from tests.simulation.world import simulated


@simulated()
async def test_a_short_failure_while_saves_wait_does_not_put_repair_off_for_long(world):
    """A waiting save makes the server retry many times a second. Those tries must not count toward its back-off."""
    file = await world.device().create(b"_")
    full = world.holders(file)[0]
    await asyncio.sleep(5)
    full.drive.fill()
    for _ in range(10):
        await file.append(b"x" * 50_000)
        await asyncio.sleep(0.5)
    await asyncio.sleep(15)
    assert (await full.state(file.cap.index)).head.size < 500_000
