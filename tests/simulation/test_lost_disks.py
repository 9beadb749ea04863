"""A group that has lost seven disks waits quietly, and its holders say that it has, not that they are catching up."""

import asyncio

import pytest

from tenfold.admin.groups import Losses
from tenfold.admin.metrics import families
from tenfold.protocol.wire.group_messages import Poll
from tenfold.protocol.wire.messages import Look
from tenfold.server.serving import gate
from tests.simulation.by_hand import Hand
from tests.simulation.test_eras import empty, new_file
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.world import simulated


async def status_of(server):
    return await server.run(server.server.reporter.status())


async def summary(world):
    """Whether all are ready, and how many groups they say have lost their disks."""
    statuses = [await status_of(server) for server in world.servers if server.server]
    return all(status.ready for status in statuses), Losses.of(statuses).groups


@pytest.mark.parametrize("power_cut", [False, True])
@simulated(servers=24, converges=False, group_bits=0)
async def test_holders_are_ready_and_name_the_group_until_a_new_era(world, power_cut):
    file, holders = await stored_everywhere(world, b"v1")
    for server in world.servers if power_cut else ():
        server.kill(power=True)
    await empty(world, holders[:7])
    assert await summary(world) == (True, 1)
    metrics = {family.name: family.samples[0].value for family in families(await status_of(holders[0]))}
    assert (metrics["tenfold_ready"], metrics["tenfold_bereft_groups"]) == (1, 1)
    holders[9].kill()
    await asyncio.sleep(1000)
    assert await summary(world) == (True, 1)
    world.calm()
    await new_file(world)
    await asyncio.sleep(5)
    assert await summary(world) == (True, 0)
    assert all(server.standing(file).witness for server in holders)


@simulated(servers=24, converges=False, group_bits=0)
async def test_the_three_that_are_left_name_a_group_whose_other_holders_are_revoked(world):
    _, holders = await stored_everywhere(world, b"v1")
    for server in holders[:7]:
        server.bury()
    world.amend(revoked=tuple(server.key for server in holders[:7]))
    await world.add_servers(1)
    await asyncio.sleep(20)
    assert await summary(world) == (True, 1)
    await new_file(world)
    await asyncio.sleep(5)
    assert await summary(world) == (True, 0)


@pytest.mark.parametrize("ending", ["disks", "era"])
@simulated(converges=False)
async def test_such_a_group_is_quiet_and_still_wakes_at_once(world, ending):
    file, holders = await stored_everywhere(world, b"v1")
    disk = holders[0].snapshot()
    await empty(world, holders[:7])
    await asyncio.sleep(3600)
    polls = []
    world.hold(Poll, where=polls.append)
    await asyncio.sleep(3600)
    assert len(polls) < 3600
    began_s = world.clock()
    if ending == "era":
        await new_file(world)
    else:
        holders[0].restore(disk)
        holders[0].start()
        assert await read_from(world, file, holders) == b"v1"
    while await summary(world) != (True, 0):
        await asyncio.sleep(0.1)
        assert world.clock() - began_s < 10
    assert world.clock() - began_s < 10


@simulated(converges=False)
async def test_such_a_group_does_not_hold_requests_at_the_gate(world):
    file, holders = await stored_everywhere(world, b"v1")
    await empty(world, holders[:7])
    holders[0].kill()
    holders[0].start()
    await world.until(lambda: holders[0].server)
    began_s = world.clock()
    await Hand(world, file).ask(holders[0], Look(0, file.cap.index, 0, 0))
    assert world.clock() - began_s < gate.LONGEST_S / 2
