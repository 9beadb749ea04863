"""A server that has handed everything over and left is no silent witness. One that has not still is."""

import asyncio

import pytest

from tenfold.client.history.revision import UnlistedError
from tenfold.protocol.file.holding import DAY_S
from tenfold.protocol.wire.group_messages import Farewell, Poll
from tests.repair.test_leaving import publish, until_left
from tests.versions.helpers import on_device, settled
from tests.versions.holding import set_time
from tests.versions.test_restoring_held import midnight


async def retire_four(world):
    """Before the group has a file. They are switched off, and nobody calls them gone."""
    leavers = world.servers[:4]
    await world.add_servers(4)
    world.retire(*leavers)
    await publish(world)
    for server in leavers:
        await until_left(server, 300)
    for server in leavers:
        server.bury()
    return leavers


async def ruined_under_one_slow_clock(world, grid):
    """That holder lists the ruined version for the midnight before."""
    file = await grid.create(b"good")
    await asyncio.sleep(5)
    await set_time(world, grid, 26.5)
    (slow := world.holders(file)[0]).skew_s -= DAY_S / 4
    await file.replace(b"ruined")
    await settled()
    slow.skew_s += DAY_S / 4
    await file.replace(b"ruined again")
    return file


@pytest.mark.parametrize(("restarts", "deaf"), [(False, 0), (True, 0), (False, 5)])
@on_device(converges=False, group_bits=0)
async def test_servers_that_have_left_cast_no_doubt_on_a_midnight(world, grid, restarts, deaf):
    world.hold(Farewell, targets=world.servers[4 : 4 + deaf])
    await retire_four(world)
    for server in world.servers[4:] * restarts:
        server.kill(power=True)
        server.start()
        await asyncio.sleep(10)
    file = await ruined_under_one_slow_clock(world, grid)
    assert await (await file.revision(at=midnight(grid))).read() == b"good"


@on_device(converges=False, group_bits=0)
async def test_retired_servers_that_nobody_has_heard_finish_still_do(world, grid):
    world.hold(Farewell)
    await retire_four(world)
    file = await ruined_under_one_slow_clock(world, grid)
    with pytest.raises(UnlistedError, match=r"did not answer .*coop retire --gone"):
        await file.revision(at=midnight(grid))


@on_device(servers=11, converges=False, group_bits=0)
async def test_a_server_that_offers_shares_after_its_farewell_counts_again(world, grid):
    file = await grid.create(b"good")
    holder = world.holders(file)[0]
    (other,) = set(world.servers) - set(world.holders(file))
    membership = holder.server.membership
    offer = Poll(membership.seat(file.cap.index).group, has_shares=True)
    for request, is_named in (offer, True), (Farewell(), False), (offer, True):
        await other.run(other.server.shares.peers.ask(holder.key, request, 5))
        assert (other.key in membership.all_former(file.cap.index)) == is_named
