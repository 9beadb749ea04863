"""What servers still get wrong. The README lists each."""

import asyncio

import pytest

from tenfold.errors import UnavailableError
from tests.repair.test_leaving import replaced_while_away, stored
from tests.simulation.machines import outcome
from tests.simulation.test_eras import unrecorded
from tests.simulation.test_membership_schedules import stored_everywhere
from tests.simulation.world import simulated


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def read_unrecorded(world, file, near):
    device = world.device()
    world.network.partition([device], [server for server in world.servers if server not in near])
    return await outcome(device.run(device.grid.file(file.cap).read()))


@known("eight founders on their first disks cannot tell a new grid from one that they have forgotten")
@simulated(converges=False)
async def test_eight_founders_that_join_again_do_not_call_a_file_missing(world):
    file = await stored(world)
    for server in world.servers:
        server.kill()
    for server in world.servers[:8]:
        server.set_up_again()
    world.calm(dead=world.servers[8:])
    await asyncio.sleep(20)
    assert type(await unrecorded(world, file, "read")) is UnavailableError


@known("a former holder keeps every header, since it may be asked whether it ever had that version")
@simulated(servers=12, group_bits=0, converges=False)
async def test_a_stand_in_frees_the_memory_for_a_group_that_it_has_handed_back(world):
    file = await stored(world)
    holders = world.holders(file)
    await replaced_while_away(world, file)
    stand_in = world.holders(file)[0]
    world.calm()
    await world.until(lambda: world.holders(file) == holders)
    await asyncio.sleep(600)
    assert not stand_in.server.store.row_bytes


@known("no copy of their progress is left that shows them to have gone back")
@simulated(converges=False)
async def test_four_machines_that_are_restored_with_their_keys_give_no_old_version(world):
    file, holders = await stored_everywhere(world, b"v1")
    backups = {server: server.clone() for server in holders[:4]}
    for server in holders[7:]:
        server.kill()
    await file.replace(b"v2")
    for server in holders[:7]:
        server.kill()
    for server, backup in backups.items():
        server.revert(backup)
    world.calm(dead=holders[4:7])
    await asyncio.sleep(60)
    assert await read_unrecorded(world, file, holders) != b"v1"
