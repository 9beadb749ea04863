"""A spare or a second request is no help where the device's own line is what holds replies up."""

import asyncio
import random

import pytest

from tenfold.base.waiting import together
from tenfold.peers.gathering import FetchError
from tests.simulation.world import simulated


async def saved(world, count, size):
    rng, maker = random.Random(1), world.device()
    contents = [rng.randbytes(size) for _ in range(count)]
    files = [await maker.create(content) for content in contents]
    await asyncio.sleep(2)
    for server in world.servers:
        server.latency_s = 0.02
    return files, contents


async def read_all(device, files):
    async def read(cap):
        return await (await device.grid.open(cap)).read()

    return await device.run(together((read(str(file.cap)) for file in files), 64))


@pytest.mark.parametrize(("count", "size"), [(80, 60_000), (4, 1_000_000)])
@simulated(packets=True)
async def test_little_more_than_the_files_comes_down_a_thin_line(world, count, size):
    (files, contents), device, received = await saved(world, count, size), world.device(), []
    device.set_line(5, 20)

    class Counting:
        def __call__(self, end, number, body):
            received.append(len(body) * (end.remote is device))
            return body

        def stop(self):
            world.network.taps.remove(self)

    world.network.taps.append(Counting())
    assert await read_all(device, files) == contents
    assert 1 < sum(received) / count / size < 1.45


@simulated(packets=True, seeds=range(3))
async def test_large_reads_that_share_a_line_of_two_megabits_all_end_well(world):
    (files, contents), device = await saved(world, 4, 1_000_000), world.device()
    device.set_line(2, 20)
    async with asyncio.timeout(30):  # Their bytes take the line 18 s.
        assert await read_all(device, files) == contents


@simulated(packets=True, seeds=range(3))
async def test_large_reads_that_share_a_line_of_half_a_megabit_all_end_well(world):
    (files, contents), device = await saved(world, 4, 1_000_000), world.device()
    device.set_line(0.5, 20)
    assert await read_all(device, files) == contents


@simulated(packets=True)
async def test_a_supplier_that_hangs_is_still_replaced_on_a_crowded_line(world):
    (files, contents), device = await saved(world, 40, 60_000), world.device()
    device.set_line(10, 20)
    world.servers[0].latency_s = 0.002
    reading = asyncio.ensure_future(read_all(device, files))
    await asyncio.sleep(1)
    world.servers[0].pause()
    async with asyncio.timeout(4):
        assert await reading == contents


@pytest.mark.parametrize("size", [60_000, 1_000_000])
@simulated(packets=True)
async def test_two_suppliers_that_trickle_hold_no_read_up(world, size):
    (files, contents), device = await saved(world, 1, size), world.device()
    for server in world.holders(files[0])[:2]:
        server.latency_s = 0.002
        server.set_line(100, 0.1)
    async with asyncio.timeout(2):
        assert await read_all(device, files) == contents


@simulated(packets=True)
async def test_replies_whose_packets_overtake_each_other_do_not_close_the_window(world):
    ([file], [content]), device = await saved(world, 1, 2_000_000), world.device()
    window, places = device.host.downlink.small, range(4000, len(content), 3 * 4096)
    first_bytes = window.size_bytes
    assert world.network.jitter_s

    async def read_places():
        async with (await device.grid.open(str(file.cap))).snapshot() as snapshot:
            return await asyncio.gather(*(snapshot.read(at, 200) for at in places))

    assert await device.run(read_places()) == [content[at : at + 200] for at in places]
    assert window.size_bytes >= first_bytes


@pytest.mark.xfail(strict=True, raises=FetchError, reason="replies that come after losing their room shrink no window")
@simulated(packets=True)
async def test_many_small_reads_at_once_end_well_on_a_quarter_of_a_megabit(world):
    ([file], [content]), device = await saved(world, 1, 2_000_000), world.device()
    device.set_line(0.25, 20)
    places = range(0, 150 * 3 * 4096, 3 * 4096)

    async def read_places():
        async with (await device.grid.open(str(file.cap))).snapshot() as snapshot:
            return await together((snapshot.read(at, 8000) for at in places), 64)

    assert await device.run(read_places()) == [content[at : at + 8000] for at in places]
