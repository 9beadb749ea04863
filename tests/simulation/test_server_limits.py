"""What servers still get wrong. docs/known-issues.md lists each."""

import asyncio
from unittest import mock

import pytest

from tenfold.errors import UnavailableError
from tenfold.protocol.membership.placement import Group
from tenfold.server.membership.adopting import Adoption
from tenfold.server.membership.local import Setback
from tests.repair.test_leaving import publish, replaced_while_away, stored
from tests.simulation.machines import outcome
from tests.simulation.test_eras import unrecorded
from tests.simulation.test_membership_schedules import stored_everywhere
from tests.simulation.test_returning_disks import fail_to_mount, swap_folders
from tests.simulation.world import simulated


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def read_unrecorded(world, file, near):
    device = world.device()
    world.network.partition([device], [server for server in world.servers if server not in near])
    return await outcome(device.run(device.grid.file(file.cap).read()))


async def caught_up_in_one_group(world):
    """Eight outdated disks are forced back in two waves, and catch up in one file's group alone.

    Returns that file, others that only the substitutes have, and the substitutes.
    """

    async def only_in_its_group(adoption):
        if adoption._seat.group != Group.of(file.cap.index, world.roster.placement.bits):
            raise Setback("it has yet to get that far")
        return await adopt(adoption)

    (file, holders), adopt = await stored_everywhere(world, b"old"), Adoption.run
    waves = [await fail_to_mount(world, wave) for wave in (holders[:4], holders[4:8])]
    device, substitutes = world.device(timeout_s=30), {}
    others = [await device.create(b"other") for _ in range(4)]
    with mock.patch.object(Adoption, "run", only_in_its_group):
        for disks in waves:
            substitutes |= await swap_folders(world, disks)
            await asyncio.sleep(30)
    return file, others, substitutes


@simulated(servers=11, converges=False)
async def test_half_of_the_servers_on_each_set_of_folders_bring_back_what_was_saved_on_either(world):
    file, others, substitutes = await caught_up_in_one_group(world)
    await (await world.device().open(file.cap)).append(b"er")
    assert any([isinstance(await unrecorded(world, one, "read"), UnavailableError) for one in others])
    disks = await swap_folders(world, substitutes)
    assert isinstance(await unrecorded(world, file, "read"), UnavailableError)
    await swap_folders(world, dict(list(disks.items())[:4]))
    await asyncio.sleep(30)
    assert [await unrecorded(world, one, "read") for one in (file, *others)] == [b"older", *[b"other"] * 4]


@known("the key folder notes that the disks have caught up in a group, and not whether they took a save there")
@simulated(servers=11, converges=False)
async def test_going_back_to_the_substitutes_serves_a_group_that_had_caught_up_on_the_disks(world):
    file, _, substitutes = await caught_up_in_one_group(world)
    if await unrecorded(world, file, "read") != b"old":
        pytest.fail("its group should have caught up")
    await swap_folders(world, substitutes)
    await asyncio.sleep(30)
    assert await unrecorded(world, file, "read") == b"old"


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


@known("the survivors cannot tell the seven from servers that are cut off and go on saving")
@simulated(12, converges=False, group_bits=0)
async def test_five_of_twelve_read_once_the_other_seven_are_revoked(world):
    file, holders = await stored_everywhere(world, b"v1")
    lost = [server for server in world.servers if server not in holders[:5]]
    for server in lost:
        server.bury()
    world.retire(*lost)
    world.amend(revoked=tuple(server.key for server in lost))
    await publish(world)
    await asyncio.sleep(60)
    assert await unrecorded(world, file, "read") == b"v1"
