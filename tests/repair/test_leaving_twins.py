"""The twin that has lost holds up no leaver."""

import asyncio

import pytest

from tenfold.protocol.wire.status_messages import Holdup
from tests.repair.test_leaving import has_left, leave, status, until_left
from tests.simulation.test_server_limits import known
from tests.simulation.test_twins import split
from tests.simulation.world import simulated


@pytest.mark.parametrize("notice", [False, True])
@pytest.mark.parametrize("both", [False, True])
@pytest.mark.parametrize("higher", [False, True])
@simulated(servers=13, group_bits=0)
async def test_holders_of_the_losing_twin_can_leave(world, higher, both, notice):
    cap, holders, starved = await split(world, 7, higher=higher, both=both, notice=notice)
    starved.release()
    await asyncio.sleep(30)
    await leave(*holders[6:9])
    for server in holders[6:9]:
        await until_left(server, 120)
        server.bury()
    assert await (await world.device().open(cap)).read() == b"__A"


@simulated(servers=11, group_bits=0, converges=False)
async def test_one_that_may_have_been_confirmed_is_named_as_undecided(world):
    _, holders, starved = await split(world, 5, higher=True, both=True)
    starved.release()
    await asyncio.sleep(30)
    await leave(holders[9])
    await asyncio.sleep(120)
    assert [one.cause for one in (await status(holders[9])).owed] == [Holdup.UNCONFIRMED]


@known("its successor refuses a twin that has lost, and the next save needs it for the conflict copy")
@simulated(servers=11, group_bits=0, converges=False)
async def test_it_is_handed_over_too(world):
    _, holders, starved = await split(world, 5, higher=True, both=True)
    starved.release()
    await asyncio.sleep(30)
    await leave(holders[9])
    await asyncio.sleep(120)
    assert await has_left(holders[9])
