"""A busy file loses four holders, and the storm makes every server answer late."""

import asyncio
from collections import Counter

import pytest

from tenfold.errors import TenfoldError
from tests.simulation.world import simulated

FILE_BYTES, EDIT_BYTES, EDITS_PER_S = 8 << 20, 1000, 150
CALM_S, BUSY_S = 2, 10
LATE_S = 0.4
"""Added to each round trip from the device."""


async def storm(world):
    """The errors of the edits, and how long after the loss the last one ended.

    The calls are not recorded, since the history checker would need minutes for so many at once.
    """

    async def edit():
        try:
            await file.write(world.random.randrange(FILE_BYTES - EDIT_BYTES), world.random.randbytes(EDIT_BYTES))
        except TenfoldError as error:
            errors[str(error)] += 1

    async def edit_for(length_s):
        async with asyncio.TaskGroup() as group:
            for _ in range(length_s * EDITS_PER_S):
                group.create_task(edit())
                await asyncio.sleep(1 / EDITS_PER_S)

    for server in world.servers:
        server.latency_s = world.random.choices((0.014, 0.025, 0.05, 0.125), (36, 33, 25, 6))[0]
    device, errors = world.device(), Counter()
    file = await device.run(device.grid.create(world.random.randbytes(FILE_BYTES)))
    editing = device.run(edit_for(CALM_S + BUSY_S))
    await asyncio.sleep(CALM_S)
    for server in world.holders(file)[:4]:
        server.kill(power=True)
    for server in world.servers:
        server.latency_s += LATE_S / 2
    lost_s = world.clock()
    await editing
    return errors, world.clock() - lost_s


@simulated(servers=21, group_bits=0, converges=False)
async def test_ten_seconds_of_edits_are_saved_within_30_s_of_losing_four_holders(world):
    errors, took_s = await storm(world)
    if errors or took_s > 30:
        pytest.fail(f"{errors.total()} edits failed, and the last ended after {took_s:.0f} s: {list(errors)}")
