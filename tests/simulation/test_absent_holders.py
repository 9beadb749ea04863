"""Silent holders cost a device no time while seven others answer."""

import asyncio

import pytest

from tenfold.peers.timing import LATE_S
from tests.simulation.world import simulated


@pytest.mark.parametrize("silent", [1, 3])
@simulated(servers=10)
async def test_a_save_whose_base_has_been_dropped_does_not_search_for_it(world, silent):
    first = await world.device().create(bytes(range(256)) * 4000)
    second = await world.device().open(first.cap)
    for server in world.servers[:silent]:
        server.pause()
    for turn, file in enumerate([first, second] * 3):
        await asyncio.sleep(20)
        began_s = world.clock()
        await file.write(turn * 100_001, b"edit")
        assert world.clock() - began_s < LATE_S / 3
