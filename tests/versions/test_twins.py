"""A save that has won over its twin is confirmed, so history must keep it as safely as any other."""

import asyncio
import copy

import pytest

from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import Write
from tests.simulation.world import simulated
from tests.versions.helpers import contents


async def on_a_copy(world, device, file):
    """Returns a snapshot of the device, and the file as that has it open."""
    world.history.siblings = True
    index, sessions, other = file.cap.index, device.grid.cache.sessions, world.device()
    sessions.put_back(index, session := sessions.take(index))
    other.grid.cache.sessions.put_back(index, copy.copy(session))
    twin = await other.run(other.grid.open(file.cap))
    await other.run(twin.read())
    return other, twin


@pytest.mark.parametrize("wiped", [slice(0, 3), slice(2, 5)], ids=str)
@simulated(seeds=range(3), converges=False)
async def test_a_confirmed_twin_outlasts_three_disks_in_history(world, wiped):
    device = world.device()
    file = await device.run(device.grid.create(b"old"))
    await asyncio.sleep(5)
    holders = world.holders(file)
    for server in holders[7:]:
        server.kill()
    await asyncio.sleep(3)
    await device.run(file.replace(b"base"))
    other, twin = await on_a_copy(world, device, file)

    halves = holders[:4], holders[4:7]
    cuts = [[world.hold(Write, sources=[one], targets=half) for half in halves] for one in (device, other)]
    saves = asyncio.gather(device.run(file.replace(b"one")), other.run(twin.replace(b"two")))
    await asyncio.sleep(0.1)
    lower, higher = sorted(cuts, key=lambda pair: Header.parse(pair[0].caught[0][2].header).id)
    for first in lower[0], higher[1]:
        first.release()
    await asyncio.sleep(0.1)
    for late in lower[1], higher[0]:
        late.release()
    await saves

    for server in holders[wiped]:
        server.wipe()
    world.calm()
    await asyncio.sleep(60)
    assert sorted(await device.run(contents(file))) == [b"base", b"old", b"one", b"two"]
