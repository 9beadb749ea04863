"""After a wide outage, servers that return one at a time must not hold up the groups whose holders stay away."""

import asyncio

import pytest

from tenfold.errors import TenfoldError
from tests.simulation.world import simulated

FAR_S = 0.1
"""Two such servers are 400 ms apart."""


async def saved_files(world, latency_s):
    world.one_ring = False
    for server in await world.add_servers(30, wait=False):
        server.latency_s = latency_s
    await world.until(lambda: all(server.server and server.server.membership.ready for server in world.servers))
    device = world.device()
    files = [await device.create(b"first") for _ in range(8)]
    await asyncio.sleep(20)
    return files


async def save_s(world, files):
    """The longest save when four of the first file's holders die, and nine others that come back."""

    async def save():
        await asyncio.gather(*(file.write(0, b"later") for file in files))
        return world.clock() - began_s

    holders = world.holders(files[0])
    returning = [server for server in world.servers if server not in holders][:9]
    for server in *holders[:4], *returning:
        server.kill(power=True)
    began_s, saving = world.clock(), asyncio.ensure_future(save())
    await asyncio.sleep(7)
    for server in returning:
        server.start()
        await asyncio.wait([saving], timeout=3)
    return await saving


async def slowed_save_s(world, latency_s, cost_s):
    files = await saved_files(world, 0.001)
    for server in world.servers:
        server.latency_s = latency_s
        server.request_cost_s = server.opening_cost_s = cost_s
    return await save_s(world, files)


@simulated(servers=0, group_bits=5, converges=False)
async def test_a_save_resumes_within_30_s_among_distant_servers(world):
    assert await save_s(world, await saved_files(world, FAR_S)) < 30


@pytest.mark.parametrize(("latency_s", "cost_s"), [(FAR_S, 0.0), (2 * FAR_S, 0.0), (0.01, 0.015)])
@simulated(servers=0, group_bits=3, converges=False)
async def test_so_it_does_if_the_outage_also_slows_the_rest(world, latency_s, cost_s):
    assert await slowed_save_s(world, latency_s, cost_s) < 30


@pytest.mark.xfail(strict=True, raises=(AssertionError, TenfoldError), reason="the replacement alone takes longer")
@simulated(servers=0, group_bits=3, converges=False)
async def test_so_it_does_if_each_request_takes_its_server_25_ms(world):
    assert await slowed_save_s(world, 0.01, 0.025) < 30


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a slow grid does not wait for its holders")
@simulated(servers=0, group_bits=3, converges=False)
async def test_holders_that_are_back_in_ten_seconds_keep_their_slots_on_a_slow_grid(world):
    files = await saved_files(world, 0.001)
    for server in world.servers:
        server.latency_s = 2.5 * FAR_S
    await asyncio.sleep(15)
    holders, victims, stand_ins = [world.holders(file) for file in files], world.servers[:11], set()
    for server in victims:
        server.kill(power=True)
    saves = asyncio.gather(*(file.write(0, b"later") for file in files))
    for second in range(30):
        if second == 10:
            for server in victims:
                server.start()
        await asyncio.sleep(1)
        for before, file in zip(holders, files, strict=True):
            stand_ins |= {(*before, server) for server in world.holders(file) if server not in before}
    await saves
    if stand_ins:
        pytest.fail(f"{len(stand_ins)} slots have moved")
