"""Revoking too many of a group's servers stops it. Recalling their keys, on empty disks, is the way back."""

import asyncio

import pytest

from tenfold.errors import UnavailableError
from tests.simulation.machines import outcome
from tests.simulation.test_eras import new_file, unrecorded
from tests.simulation.test_membership_schedules import read_from, replaced, stored_everywhere
from tests.simulation.world import simulated


async def revoke(world, servers):
    world.retire(*servers)
    world.amend(revoked=tuple(server.key for server in servers))
    for server in servers:
        server.set_up_again()
    world.calm(dead=servers)


async def recalled_servers_hand_over(world, lost, power_cut):
    file, holders = await stored_everywhere(world, b"v1")
    await file.append(b"+")
    await asyncio.sleep(20)
    gone = [*holders, *(server for server in world.servers if server not in holders)][:lost]
    for server in world.servers if power_cut else gone:
        server.kill(power=True)
        server.key_drive.restore({})  # Otherwise those that are left could vouch for each other.
    await world.add_servers(lost, wait=False)
    await revoke(world, gone)
    assert await read_from(world, file, world.servers) is None
    await asyncio.sleep(120)
    assert isinstance(await outcome(world.device().create(b"new")), UnavailableError)

    world.amend(revoked=())
    for server in gone:
        server.roster = world.roster, world.roster_raw
    world.calm()
    await asyncio.sleep(20)
    newer = await new_file(world)
    await replaced(world, newer, gone)
    await asyncio.sleep(120)
    await revoke(world, gone)
    if lost >= 7:
        assert isinstance(await unrecorded(world, file, "read"), UnavailableError)
        assert await unrecorded(world, file, "revive", b"v1+" if lost > 7 else None) is True
    assert await unrecorded(world, file, "read") == b"v1+"
    await newer.append(b"!")
    assert await read_from(world, newer, world.servers) == b"newer!"


@pytest.mark.parametrize(
    ("servers", "lost", "power_cut"), [(10, 4, True), (10, 6, True), (10, 7, False), (14, 8, False), (24, 10, False)]
)
def test_recalled_servers_hand_over(servers, lost, power_cut):
    simulated(servers, converges=False, group_bits=0)(recalled_servers_hand_over)(lost=lost, power_cut=power_cut)
