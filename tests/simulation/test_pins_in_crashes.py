"""A version that a reader has pinned outlasts a crash of all its holders, although a short pin is in no log."""

import asyncio

import pytest

from tenfold.store.files import REPIN_S
from tests.simulation.world import simulated


async def crash(world, down_s, *, power):
    for server in world.servers:
        server.kill(power=power)
    await asyncio.sleep(down_s)
    world.calm()


@pytest.mark.parametrize("power", [False, True], ids=["killed", "power cut"])
@pytest.mark.parametrize("down_s", [3, 6, 9, 600])
@pytest.mark.parametrize("is_replaced_first", [True, False], ids=["replaced before", "replaced just after"])
@simulated(converges=False)
async def test_an_open_snapshot_can_be_read_after_all_its_holders_have_crashed(world, power, down_s, is_replaced_first):
    writer, reader, old = world.device(), world.device(), world.random.randbytes(1_000_000)
    file, may_read = await writer.run(writer.grid.create(old)), []

    async def read_slowly():
        async with reader.grid.file(file.cap.read_cap()).snapshot() as snapshot:
            await world.until(lambda: may_read, 1000)
            return await snapshot.read()

    await asyncio.sleep(20)
    reading = reader.run(read_slowly())
    await asyncio.sleep(2)
    if is_replaced_first:
        await writer.run(file.replace(b"new"))
    await crash(world, down_s, power=power)
    if not is_replaced_first:
        await writer.run(file.replace(b"new"))
    await asyncio.sleep(100)
    may_read.append(True)
    assert await reading == old


@simulated()
async def test_a_version_that_nobody_pins_again_is_closed_half_a_minute_after_the_start(world):
    async def is_open(store):
        await store.load(file.cap.index)
        return any(store.copy(file.cap.index, old.id, share, b"a reader") for share in range(10))

    file, server = await world.device().create(b"old"), world.servers[0]
    await asyncio.sleep(20)
    old = (await server.state(file.cap.index)).head
    await file.replace(b"new")
    await asyncio.sleep(0.1)
    await crash(world, 1, power=False)
    for wait_s, is_expected in (REPIN_S - 5, True), (10, False):
        await asyncio.sleep(wait_s)
        assert await server.run(is_open(server.server.store)) == is_expected
