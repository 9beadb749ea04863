"""Nothing of an upload that has arrived is sent again."""

import asyncio
from collections import Counter

import pytest

from tests.simulation.taps import kind_of
from tests.simulation.world import simulated

MIB = 1 << 20


@pytest.mark.parametrize("down_s", [0.05, 2])
@simulated()
async def test_holders_that_restart_in_turn_cost_the_others_nothing(world, down_s):
    device, sent = world.device(), Counter()
    file = await device.create(b"a")
    device.set_line(100, 20)

    def count(end, number, body):
        if end.local is device and kind_of(body) == "Part":
            sent[end.remote] += len(body)
        return body

    world.network.taps.append(count)
    saving, holders = file.replace(content := world.random.randbytes(12 * MIB)), world.holders(file)
    saving = asyncio.ensure_future(saving)
    await asyncio.sleep(4)
    for holder in holders[:4]:
        holder.kill()
        await asyncio.sleep(down_s)
        holder.start()
        await asyncio.sleep(1)
    await saving
    world.network.taps.remove(count)
    assert max(sent[holder] for holder in holders[4:]) < 0.37 * len(content)
    assert await file.read() == content
