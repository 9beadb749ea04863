"""Full disks still take overwrites. One whose reserve has gone too refuses even a view or a roster, and must go on."""

import asyncio
from unittest import mock

from tenfold.errors import RefusedError
from tenfold.store.errors import DiskFullError
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


def without_reserve(server):
    return mock.patch.object(server.server.store, "put_meta", side_effect=DiskFullError("the disk is full"))


@simulated(converges=False)
async def test_disks_that_refuse_growth_take_overwrites_at_once(world):
    for server in world.servers:
        server.kill()
        server.drive.capacity_bytes = 16 << 20
        server.start()
    await asyncio.sleep(20)
    rng, device, files, size = world.random, world.device(), [], 1 << 20
    while not isinstance(file := await outcome(device.run(device.grid.create(bytes([1]) * size))), RefusedError):
        files.append(file)
    for step in range(1, 121):
        data, started_at = rng.randbytes(size // 8 if step % 20 else size), world.clock()
        await device.run(rng.choice(files).write(rng.randrange(size - len(data) + 1), data))
        assert world.clock() - started_at < 1


@simulated()
async def test_a_view_that_cannot_be_stored_is_taken_once_there_is_room(world):
    file = await world.device().create(b"_")
    full, restarted, *_ = world.holders(file)
    with without_reserve(full):
        restarted.kill()
        restarted.start()
        await asyncio.sleep(20)
        assert full.standing(file).stamp != restarted.standing(file).stamp
    await world.until(lambda: full.standing(file).stamp == restarted.standing(file).stamp, 10)


@simulated()
async def test_a_roster_that_cannot_be_stored_is_still_obeyed(world):
    await world.device().create(b"_")
    full = world.servers[0]
    with without_reserve(full):
        await world.add_servers(2, wait=False)
        await asyncio.sleep(20)
    assert full.roster[0].serial == world.roster.serial
    assert all(seat.group.bits == 1 for seat in full.server.membership.seats())
