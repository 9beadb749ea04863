"""Servers stay on substitute folders through reboots and changes of slot, and then get their disks back.

Nobody declares the disks lost, so every file must return with them.
"""

import asyncio

import pytest

from tenfold.errors import TenfoldError
from tests.repair.scripts import restored
from tests.simulation.machines import outcome
from tests.simulation.test_doubts import written_to
from tests.simulation.test_eras import unrecorded
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.test_returning_disks import fail_to_mount, put_back
from tests.simulation.world import simulated


async def on_substitutes(world, count):
    device = world.device()
    old = [await device.create(b"data") for _ in range(12)]
    await asyncio.sleep(10)
    disks = await fail_to_mount(world, world.servers[:count])
    return old + await more_files(world), disks


async def more_files(world):
    """Those of six that were confirmed."""
    device = world.device(timeout_s=30)
    made = await asyncio.gather(*(outcome(device.run(device.grid.create(b"data"))) for _ in range(6)))
    await asyncio.sleep(10)
    return [file for file in made if not isinstance(file, TenfoldError)]


async def switch_off(servers):
    """For long enough to be replaced."""
    for server in servers:
        server.kill()
    await asyncio.sleep(20)


async def assert_all_read(world, files):
    await asyncio.sleep(120)
    assert [await unrecorded(world, file, "read") for file in files] == [b"data"] * len(files)


@simulated(servers=12, seeds=range(2), converges=False)
async def test_disks_may_return_three_at_a_time_to_servers_that_were_off(world):
    files, disks = await on_substitutes(world, 9)
    for at in 0, 3, 6:
        await switch_off(some := world.servers[at : at + 3])
        await put_back(world, {server: disks[server] for server in some})
        await asyncio.sleep(20)
    await assert_all_read(world, files)


@simulated(servers=12, seeds=range(2), converges=False)
async def test_servers_may_go_off_in_turn_before_their_disks_return(world):
    files, disks = await on_substitutes(world, 11)
    for at in 0, 3, 6, 9:
        await switch_off(world.servers[at : at + 3])
        world.calm()
        await asyncio.sleep(20)
    files += await more_files(world)
    await switch_off(world.servers)
    await put_back(world, disks)
    world.calm()
    await assert_all_read(world, files)


@pytest.mark.parametrize(("missing", "added"), [(7, 8), (10, 11)])
@simulated(group_bits=1, converges=False)
async def test_files_return_with_the_disks_although_newcomers_have_been_admitted(world, missing, added):
    files, disks = await on_substitutes(world, missing)
    await world.add_servers(added, wait=False)
    await asyncio.sleep(100)
    files += await more_files(world)
    await put_back(world, disks)
    await assert_all_read(world, files)
    await restored(world, *files, limit_s=60)


@simulated(group_bits=0, converges=False)
async def test_seven_of_ten_disks_bring_files_back_although_newcomers_have_come_and_gone(world):
    files, disks = await on_substitutes(world, 10)
    await world.add_servers(11, wait=False)
    await asyncio.sleep(100)
    await switch_off(world.servers[10:18])
    world.calm()
    await asyncio.sleep(100)
    await put_back(world, dict(list(disks.items())[:7]))
    await assert_all_read(world, files)
    await restored(world, *files, limit_s=60)


@pytest.mark.parametrize("missing", [7, 8, 9])
@simulated(converges=False)
async def test_an_edit_that_failed_while_disks_were_missing_does_not_block_its_file_afterwards(world, missing):
    file, holders = await stored_everywhere(world, content := b"one\n" * 25_000)
    await file.append(b"two")
    disks = await fail_to_mount(world, holders[:missing])
    assert isinstance(await outcome(file.append(b"three")), TenfoldError)
    await put_back(world, disks)
    assert await unrecorded(world, file, "read") in (content + b"two", content + b"twothree")


@pytest.mark.parametrize("gap_s", [0, 5])
@pytest.mark.parametrize("servers", [10, 24])
def test_a_save_that_only_the_missing_disks_have_returns_with_them_after_a_power_cut(servers, gap_s):
    async def script(world):
        file, holders = await written_to(world, 7)
        disks = await fail_to_mount(world, holders[:7])
        for server in world.servers:
            server.kill(power=True)
        world.calm()
        await asyncio.sleep(10)
        assert await read_from(world, file, world.servers) is None
        await put_back(world, disks, gap_s)
        assert await read_from(world, file, world.servers) == b"v2"

    simulated(servers, range(2), group_bits=0)(script)()


@simulated()
async def test_seven_disks_in_all_are_enough_and_the_other_holders_catch_up(world):
    file, holders = await written_to(world, 7)
    disks = await fail_to_mount(world, holders[:7])
    await put_back(world, {server: disks[server] for server in holders[:3]})
    assert await read_from(world, file, world.servers) in (None, b"v2")
    await put_back(world, {holders[3]: disks[holders[3]]})
    assert await read_from(world, file, [*holders[4:7], holders[9]]) == b"v2"
