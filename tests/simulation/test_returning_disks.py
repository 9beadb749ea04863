"""Servers run on empty folders while their disks are missing, and the disks are put back."""

import asyncio

import pytest

from tenfold.admin.groups import LOST_DISKS_ADVICE, Losses
from tenfold.errors import OutcomeUnknownError, TenfoldError, UnavailableError
from tenfold.protocol.wire.group_messages import Endorse, Reopen
from tenfold.protocol.wire.messages import Report
from tests.repair.scripts import restored
from tests.repair.test_leaving import leave
from tests.simulation.machines import outcome
from tests.simulation.test_doubts import written_to
from tests.simulation.test_eras import empty, new_file, unrecorded
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.world import simulated


async def fail_to_mount(world, servers):
    """The disks that they had."""
    for server in servers:
        server.kill()
    disks = {server: server.snapshot() for server in servers}
    await empty(world, disks)
    await asyncio.sleep(15)
    return disks


async def put_back(world, disks, gap_s=0.0):
    for server, disk in disks.items():
        server.restore(disk)
        server.start()
        await asyncio.sleep(gap_s)
    await asyncio.sleep(10)


async def swap_folders(world, folders):
    """Returns those that were in use."""
    for server in folders:
        server.kill()
    used = {server: server.snapshot() for server in folders}
    await put_back(world, folders)
    return used


async def unmounted(world):
    """Only seven ever heard of v2, and their disks are declared lost."""
    file, holders = await written_to(world, 7)
    disks = await fail_to_mount(world, holders[:7])
    newer = await new_file(world)
    await asyncio.sleep(10)
    assert await read_from(world, file, world.servers) is None
    return file, newer, disks


async def losses(world):
    return Losses.of([await server.run(server.server.reporter.status()) for server in world.servers])


@pytest.mark.parametrize(("servers", "missing"), [(10, 7), (10, 8), (10, 10), (24, 8)])
def test_nothing_is_saved_until_the_disks_are_back_and_then_nothing_is_lost(servers, missing):
    async def script(world):
        file, holders = await stored_everywhere(world, b"old")
        disks = await fail_to_mount(world, holders[:missing])
        device = world.device(timeout_s=30)
        for server in holders:  # As a device of release 0.7.0 does for a new file.
            await device.run(device.grid.peers.ask(server.key, Reopen(file.cap.index), 5))
        made = await outcome(device.run(device.grid.create(b"new")))
        assert isinstance(made, UnavailableError | OutcomeUnknownError)
        assert isinstance(await outcome(file.append(b"er")), TenfoldError)
        assert {view.era for view in world.views(file)} == {0}
        await put_back(world, disks)
        assert await read_from(world, file, world.servers) in (b"old", b"older")
        await device.create(b"new")

    simulated(servers, range(2), group_bits=0)(script)()


@simulated(servers=17, group_bits=0)
async def test_servers_that_leave_while_their_disks_are_missing_begin_no_era(world):
    file, holders = await stored_everywhere(world, b"old")
    disks = await fail_to_mount(world, holders[:7])
    await leave(*disks)
    await asyncio.sleep(300)
    await put_back(world, disks)
    assert await read_from(world, file, world.servers) == b"old"


@pytest.mark.parametrize("servers", [10, 24])
def test_disks_that_return_after_they_were_declared_lost_are_only_salvage(servers):
    async def script(world):
        file, newer, disks = await unmounted(world)
        await put_back(world, dict(list(disks.items())[:3]))
        assert await read_from(world, file, world.servers) is None
        assert await read_from(world, newer, world.servers) == b"newer"
        assert await unrecorded(world, file, "revive") is True
        assert await unrecorded(world, file, "read") == b"v2"

    simulated(servers, range(2), converges=False, group_bits=0)(script)()


@pytest.mark.parametrize("power", [False, True])
@simulated(converges=False)
async def test_a_file_that_was_revived_does_not_go_back_with_the_disks_that_were_declared_lost(world, power):
    file, newer, disks = await unmounted(world)
    for server in world.servers:
        if server not in disks:
            server.kill()
    assert await unrecorded(world, file, "revive", b"v3") is True
    for server in disks:
        server.kill(power=power)
    substitutes = await swap_folders(world, disks)
    world.calm()
    await asyncio.sleep(400)
    assert isinstance(await unrecorded(world, file, "read"), UnavailableError)
    await put_back(world, substitutes)
    assert [await unrecorded(world, one, "read") for one in (file, newer)] == [b"v3", b"newer"]


@simulated(converges=False)
async def test_liars_cannot_pass_for_disks_that_have_returned(world):
    file, _, disks = await unmounted(world)
    for liar in list(disks)[:3]:
        seat = liar.server.membership.seat(file.cap.index)
        seat.since = 0
        seat.restate()
    world.hold(Report, sources=list(disks)[4:])
    await asyncio.sleep(400)
    assert await read_from(world, file, world.servers) is None


@simulated(converges=False)
async def test_a_disk_whose_substitute_served_in_the_same_era_is_old(world):
    file, holders = await written_to(world, 10)
    for server in holders[:4]:
        server.kill()
    disks = {server: server.snapshot() for server in holders[:4]}
    await empty(world, holders[:4])
    for server in holders[7:]:
        server.kill()
    await (await world.device().open(file.cap)).replace(b"v3")
    for server in holders[:7]:
        server.kill()
    for server, disk in disks.items():
        server.restore(disk)
    world.calm(dead=holders[4:7])
    await asyncio.sleep(30)
    assert await read_from(world, file, holders) is None


@pytest.mark.parametrize("missing", [8, 10])
@simulated(seeds=range(2), converges=False)
async def test_servers_can_go_back_to_their_substitutes_if_too_many_disks_return_old(world, missing):
    old, holders = await stored_everywhere(world, b"old")
    disks = {}
    for wave in holders[:4], holders[4:8], holders[8:missing]:
        disks |= await fail_to_mount(world, wave)
    device = world.device(timeout_s=30)
    await (await device.open(old.cap)).append(b"er")
    wanted = {old: b"older", await device.create(b"later"): b"later"}
    substitutes = await swap_folders(world, disks)
    assert isinstance(await unrecorded(world, old, "read"), UnavailableError)
    assert LOST_DISKS_ADVICE in (await losses(world)).warning
    disks = await swap_folders(world, substitutes)
    for at in range(0, missing + 3, 3):
        assert {file: await unrecorded(world, file, "read") for file in wanted} == wanted
        await restored(world, *wanted)
        await put_back(world, dict(list(disks.items())[at : at + 3]))


@simulated(seeds=range(2), converges=False)
async def test_the_way_back_outlasts_a_start_on_empty_folders_that_never_served(world):
    _, holders = await stored_everywhere(world, b"old")
    disks = await fail_to_mount(world, holders[:4]) | await fail_to_mount(world, holders[4:8])
    file = await world.device(timeout_s=30).create(b"later")
    substitutes = await fail_to_mount(world, holders[:8])
    await swap_folders(world, disks)
    await swap_folders(world, substitutes)
    assert await unrecorded(world, file, "read") == b"later"


@simulated(converges=False)
async def test_a_substitute_is_old_once_the_disk_that_returned_has_served(world):
    file, holders = await stored_everywhere(world, b"v1")
    substitutes = await swap_folders(world, await fail_to_mount(world, holders[:4]))
    assert not any(server.server.membership.guard._notes.missing for server in substitutes)
    for server in holders[7:]:
        server.kill()
    await (await world.device().open(file.cap)).replace(b"v2")
    for server in holders[:7]:
        server.kill()
    for server, folder in substitutes.items():
        server.restore(folder)
    world.calm(dead=holders[4:7])
    await asyncio.sleep(30)
    assert await read_from(world, file, holders) is None


@simulated(converges=False)
async def test_disks_that_are_replaced_one_at_a_time_in_a_later_era_are_only_refilled(world):
    _, newer, _ = await unmounted(world)
    for server in world.holders(newer)[5:9]:
        server.key_drive.fill(100_000)
        await empty(world, [server])
        await restored(world, newer, limit_s=60)
    await world.device().create(world.random.randbytes(1_000_000))


@simulated(converges=False)
async def test_survivors_do_not_report_lost_disks_while_the_others_join_a_new_era(world):
    file, holders = await stored_everywhere(world, b"old")
    await empty(world, holders[:7])
    joining = world.hold(Endorse, where=lambda request: request.holding)
    making = asyncio.ensure_future(new_file(world))
    await world.until(lambda: all(view.era == 1 for view in world.views(file)))
    await asyncio.sleep(2)
    assert not any(server.server.membership.seat(file.cap.index).awaits_disks for server in holders[7:])
    joining.release()
    await making


@simulated(servers=14, group_bits=0, converges=False)
async def test_a_view_that_could_not_be_noted_is_noted_once_there_is_room(world):
    file, (server, *others) = await stored_everywhere(world, b"old")
    server.key_drive.fill()
    for other in others[:2]:
        other.kill()
    await asyncio.sleep(20)
    server.key_drive.make_room()
    await asyncio.sleep(40)
    noted = server.key_drive.snapshot()["view-0-0-a"]
    assert all(holder.key in noted for holder in world.holders(file)) and others[0] not in world.holders(file)


@pytest.mark.parametrize("has_spare_room", [False, True])
@simulated(converges=False)
async def test_a_substitute_that_starts_with_a_full_key_folder_keeps_its_notes(world, has_spare_room):
    file, (server, *_) = await stored_everywhere(world, b"old")
    server.wipe()
    if not has_spare_room:
        server.key_drive.restore(server.key_drive.snapshot() | {"substitute": b""})
    server.key_drive.fill()
    server.start()
    await asyncio.sleep(20)
    assert server.standing(file).witness == has_spare_room
    server.key_drive.make_room()
    await asyncio.sleep(5)
    assert server.standing(file).witness and server.server.membership.guard._notes.missing


@simulated(servers=17, group_bits=0, converges=False)
async def test_servers_whose_revocation_is_undone_after_the_declaration_bring_only_salvage(world):
    file, holders = await stored_everywhere(world, b"old")
    for server in holders[:7]:
        server.kill()
    world.amend(revoked=tuple(server.key for server in holders[:7]))
    newer = await new_file(world)
    await restored(world, newer, limit_s=60)
    world.amend(revoked=())
    for server in holders[:7]:
        server.roster = world.roster, world.roster_raw
    world.calm()
    await asyncio.sleep(300)
    assert isinstance(await unrecorded(world, file, "read"), UnavailableError)
    assert await unrecorded(world, file, "revive") is True
    assert [await unrecorded(world, one, "read") for one in (file, newer)] == [b"old", b"newer"]
