"""`revive` gives up only what is lost."""

import asyncio

from tenfold.errors import UnavailableError
from tests.simulation.splicing import created, opened
from tests.simulation.test_eras import empty, unrecorded
from tests.simulation.world import simulated


@simulated(converges=False)
async def test_the_counts_of_once_outlast_it(world):
    file = await created(world, b"")
    await file.append(b"a", once="till:1")
    await asyncio.sleep(10)
    await empty(world, world.holders(file)[:7])
    assert await unrecorded(world, file, "revive") is True
    file = await opened(world, file.cap)
    assert (await file.append(b"a", once="till:1")).repeated
    await file.append(b"b", once="till:2")
    assert await file.read() == b"ab"


@simulated(servers=20, group_bits=0)
async def test_it_leaves_a_save_alone_whose_servers_are_only_switched_off(world):
    file = await world.device().create(b"v1")
    await asyncio.sleep(10)
    holders = world.holders(file)
    for server in holders[:3]:
        server.kill()
    await file.append(b"v2")
    await asyncio.sleep(0.1)
    for server in holders[3:8]:
        server.kill()
    world.calm(dead=holders[3:8])
    await asyncio.sleep(90)
    refusal = await unrecorded(world, file, "revive")
    assert isinstance(refusal, UnavailableError) and holders[3].name in str(refusal)
    world.calm()
    await asyncio.sleep(30)
    assert await file.read() == b"v1v2"
