"""What servers still get wrong. The README lists each."""

import asyncio
from unittest import mock

import pytest

from tenfold.errors import RefusedError, UnavailableError
from tenfold.protocol.membership.placement import Group
from tenfold.server.membership.adopting import Adoption
from tenfold.server.membership.local import Setback
from tests.repair.scripts import restored
from tests.repair.test_leaving import leave, publish, replaced_while_away, stored, until_left
from tests.simulation.machines import outcome
from tests.simulation.test_carried_shares import (
    carried,
    fail_to_mount,
    give_up,
    lose_room,
    read_after_a_start_on_empty_folders,
    saved_after_two_waves,
    saved_meanwhile,
    swap_folders,
)
from tests.simulation.test_eras import empty, unrecorded
from tests.simulation.test_long_substitutions import assert_all_read, on_substitutes
from tests.simulation.test_membership_schedules import stored_everywhere
from tests.simulation.test_returning_disks import put_back
from tests.simulation.world import simulated


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def read_unrecorded(world, file, near):
    device = world.device()
    world.network.partition([device], [server for server in world.servers if server not in near])
    return await outcome(device.run(device.grid.file(file.cap).read()))


@known("an edit whose copy fails is not confirmed, but its header reaches the real disks, and its shares do not")
@simulated(converges=False)
async def test_a_file_outlasts_the_return_of_eight_disks_if_an_edits_reserved_room_is_not_enough(world):
    _, new, content, disks = await saved_meanwhile(world, 8)
    lose_room(world, 100_000)
    await unrecorded(world, new, "append", b"?")
    await put_back(world, disks)
    assert await unrecorded(world, new, "read") in (content, content + b"?")


@known("a group that has caught up on the disks counts the substitutes as old")
@simulated(servers=11, converges=False)
async def test_going_back_to_the_substitutes_serves_a_group_that_had_caught_up_on_the_disks(world):
    async def only_in_its_group(adoption):
        if adoption._seat.group != Group.of(file.cap.index, world.roster.placement.bits):
            raise Setback("it has yet to get that far")
        return await adopt(adoption)

    (file, holders), adopt = await stored_everywhere(world, b"old"), Adoption.run
    waves = [await fail_to_mount(world, wave) for wave in (holders[:4], holders[4:8])]
    substitutes = {}
    with mock.patch.object(Adoption, "run", only_in_its_group):
        for disks in waves:
            substitutes |= await swap_folders(world, disks)
            await asyncio.sleep(30)
    if await unrecorded(world, file, "read") != b"old":
        pytest.fail("its group should have caught up")
    await swap_folders(world, substitutes)
    await asyncio.sleep(30)
    assert await unrecorded(world, file, "read") == b"old"


@known("a disk that returns notes only the last folder that has served")
@simulated(converges=False)
async def test_the_way_back_outlasts_a_new_era_on_a_second_set_of_substitutes(world):
    assert await read_after_a_start_on_empty_folders(world, reopened=True) == b"later"


@known("former holders that have left are not asked back, so no seven reach back")
@simulated(group_bits=0, converges=False)
async def test_old_files_return_with_the_disks_although_their_servers_have_left(world):
    files, disks = await on_substitutes(world, 7)
    await world.add_servers(7)
    world.retire(*disks)
    await publish(world)
    await leave(*disks)
    for server in disks:
        await until_left(server, limit_s=300)
    await put_back(world, disks)
    await assert_all_read(world, files)


@known("in the first era a substitute logs and copies nothing, and the disk that returns counts as old")
@simulated(group_bits=0, converges=False)
async def test_a_save_outlasts_the_return_of_disks_that_went_missing_in_two_waves_in_the_first_era(world):
    _, holders = await stored_everywhere(world, b"old")
    await asyncio.sleep(5)
    file = await saved_after_two_waves(world, holders)
    assert await unrecorded(world, file, "read") == b"later"


@known("in a later era every new disk passes for a substitute, since the old one may return")
@simulated(converges=False)
async def test_disks_that_are_replaced_one_at_a_time_in_a_later_era_are_only_refilled(world):
    _, new, content, disks = await saved_meanwhile(world, 7)
    await give_up(disks)
    for server in (replaced := world.holders(new)[5:9]):
        server.key_drive.fill(1_000_000)
        await empty(world, [server])
        await restored(world, new, limit_s=60)
        server.kill()
        server.start()
        await asyncio.sleep(10)
    device = world.device()
    assert not isinstance(await outcome(device.run(device.grid.create(content))), RefusedError)
    assert not any(map(carried, replaced))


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
