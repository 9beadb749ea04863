"""A device whose own line adds seconds to every round trip, and what must not pass for that."""

import asyncio

import pytest

from tests.simulation.machines import outcome
from tests.simulation.world import simulated


@pytest.mark.parametrize(("servers", "down"), [(10, 0), (13, 1), (10, 3), (10, 6)])
@pytest.mark.parametrize("trip_s", [3.4, 5])
def test_it_reads_and_saves_whenever_a_near_one_could(trip_s, servers, down):
    @simulated(servers=servers, packets=True, converges=False)
    async def script(world):
        async def opened_afar():
            (device := world.device()).latency_s = trip_s / 2
            return await device.open(file.cap)

        file = await world.device().create(content := world.random.randbytes(600_000))
        await asyncio.sleep(2)
        for holder in world.holders(file)[:down]:
            holder.kill(power=True)
        assert await (await opened_afar()).read() == content
        if down <= 3:
            await (await opened_afar()).append(b"A")
            await (await opened_afar()).append(content)
            assert await file.read() == content + b"A" + content

    script()


@simulated(packets=True, converges=False)
async def test_a_running_device_follows_its_line_there_and_back(world):
    file = await world.device().create(b"_")
    file.device.latency_s = 2.0
    await outcome(file.read())
    for file.device.latency_s in 2.0, 0.01:
        await file.append(b"A")
        assert file.device.host.lag.trip_s == pytest.approx(2 * file.device.latency_s, abs=0.1)
    assert await file.read() == b"_AA"


@simulated(packets=True, converges=False)
async def test_the_save_during_which_its_line_becomes_so_slow_is_confirmed(world):
    file = await world.device().create(b"_")
    file.device.latency_s = 2.0
    await file.append(b"A")


@pytest.mark.parametrize("fault", ["three are slow and the rest dead", "all are paused once"])
@simulated(packets=True, converges=False)
async def test_servers_cannot_lengthen_its_waits(world, fault):
    file = await world.device().create(b"_")
    await asyncio.sleep(1)
    for number, server in enumerate(world.servers):
        if fault == "all are paused once":
            server.pause()
            asyncio.get_running_loop().call_later(2.5, server.resume)
        elif number < 3:
            server.latency_s = 1.2
        else:
            server.kill(power=True)
    reading = asyncio.ensure_future(file.read())
    while not reading.done():
        await asyncio.sleep(0.01)
        assert file.device.host.lag.trip_s == 0
    assert bool(reading.exception()) == (fault != "all are paused once")
