"""A disk whose reserve has gone too refuses even a view or a roster. The server must go on, and catch up later."""

import asyncio
from unittest import mock

from tenfold.store.errors import DiskFullError
from tests.simulation.world import simulated


def without_reserve(server):
    return mock.patch.object(server.server.store, "put_meta", side_effect=DiskFullError("the disk is full"))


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
