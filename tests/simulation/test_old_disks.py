"""A save outlives old disks for as long as three shares of it are left."""

import asyncio

import pytest

from tenfold.errors import NotFoundError, UnavailableError
from tenfold.protocol.membership.rollback import Point, SignedPoint
from tenfold.protocol.wire.group_messages import Beat
from tenfold.protocol.wire.messages import Announce, Fetch, Look, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.simulation.machines import SimServer, outcome
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.world import simulated


@simulated(seeds=range(4))
async def test_three_miss_a_save_and_four_more_return_on_old_disks(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders = world.random.sample(world.holders(file), 10)
    missing, forgetful = holders[:3], holders[3:7]
    backups = [server.snapshot() for server in forgetful]
    lost = world.hold(Write, targets=missing)
    await file.append(b"A")
    file.device.kill()
    await asyncio.sleep(0.1)
    lost.lift()
    for server, backup in zip(forgetful, backups, strict=True):
        server.restore(backup)
    world.calm()
    no_repair = world.hold(Supply, Fetch, sources=world.servers)
    await world.until(lambda: all(server.server and server.server.membership.ready for server in forgetful))
    await asyncio.sleep(20)
    no_repair.lift()
    other = await world.device(timeout_s=60).open(file.cap)
    await other.append(b"B")
    assert await other.read() == b"_AB"


@simulated(seeds=range(3))
async def test_founders_that_are_set_up_a_second_time_do_not_vouch_for_their_empty_disks(world):
    file = await world.device().create(b"saved")
    await asyncio.sleep(5)
    holders = world.holders(file)
    again, restarted, away = holders[:4], holders[4:7], holders[7:]
    for server in holders:
        server.kill()
    for server in again:
        server.set_up_again()
    for server in (*again, *restarted):
        server.start()
    await asyncio.sleep(30)
    assert not any(server.server.membership.ready for server in again)
    result = await outcome((await world.device().open(file.cap)).read())
    assert isinstance(result, UnavailableError) and not isinstance(result, NotFoundError)
    for server in away:
        server.start()
    await world.until(lambda: all(server.server and server.server.membership.ready for server in holders))
    assert await (await world.device().open(file.cap)).read() == b"saved"


@simulated()
async def test_three_founders_that_are_set_up_a_second_time_learn_from_four_current_disks(world):
    file, holders = await stored_everywhere(world, b"saved")
    for server in holders:
        server.kill()
    for server in holders[:3]:
        server.set_up_again()
    for server in holders[:7]:
        server.start()
    await asyncio.sleep(30)
    assert all([(await server.state(file.cap.index)).head for server in holders[:3]])
    assert await read_from(world, file, holders[:7]) == b"saved"


async def three_miss_a_save_and_four_go_back(world, back_up, go_back, *, between_runs):
    """The other three that acknowledged it are down, so no server that is up has ever heard of it."""
    file, holders = await stored_everywhere(world, b"v1")
    missing, forgetful, down = holders[:3], holders[3:7], holders[7:]
    for server in forgetful if between_runs else ():
        server.kill()
    backups = [back_up(server) for server in forgetful]
    world.calm()
    await asyncio.sleep(5 * between_runs)
    for server in missing:
        world.hold(Write, Announce, targets=[server])
        world.hold(Look, Supply, Fetch, sources=[server])
    await file.replace(b"v2")
    await asyncio.sleep(0.05 if go_back is SimServer.restore else 5)
    for server in down:
        server.kill()
    for server, backup in zip(forgetful, backups, strict=True):
        go_back(server, backup)
        server.start()
    await asyncio.sleep(60)
    assert await read_from(world, file, holders) is None
    world.calm()
    assert await read_from(world, file, holders) == b"v2"


@pytest.mark.parametrize("between_runs", [False, True])
@simulated(seeds=range(2))
async def test_the_key_folder_shows_a_restored_backup_to_be_old(world, between_runs):
    world.hold(Beat, where=lambda beat: beat.yours)
    await three_miss_a_save_and_four_go_back(world, SimServer.snapshot, SimServer.restore, between_runs=between_runs)


@pytest.mark.parametrize("between_runs", [False, True])
@simulated(seeds=range(2))
async def test_neighbours_remember_a_machine_that_went_back_with_its_keys(world, between_runs):
    await three_miss_a_save_and_four_go_back(world, SimServer.clone, SimServer.revert, between_runs=between_runs)


@simulated(converges=False)
async def test_a_whole_grid_that_is_restored_from_a_backup_does_not_go_back(world):
    file, holders = await stored_everywhere(world, b"v1")
    backups = [server.snapshot() for server in holders]
    await file.replace(b"v2")
    await asyncio.sleep(1)
    for server, backup in zip(holders, backups, strict=True):
        server.restore(backup)
    world.calm()
    await asyncio.sleep(30)
    assert await read_from(world, file, holders) is None


@simulated()
async def test_a_backup_that_lacks_no_change_to_any_file_is_not_old(world):
    file, holders = await stored_everywhere(world, b"v1")
    backups = [server.snapshot() for server in holders]
    for _ in range(2):
        for server, backup in zip(holders, backups, strict=True):
            server.restore(backup)
        world.calm()
        assert await (await world.device().open(file.cap.read_cap())).read() == b"v1"  # A writer's read may claim.


@simulated(seeds=range(4))
async def test_power_cuts_amid_saves_make_no_disk_look_old(world):
    file = await world.device(timeout_s=30).create(b"")
    for _ in range(6):
        saving = [file.append(b"x") for _ in range(5)]
        await asyncio.sleep(world.random.random() * 0.02)
        for server in world.servers:
            server.kill(power=True)
        world.calm()
        await asyncio.gather(*saving)
    assert not [note for _, note in world.notes if "older than" in note]


@simulated()
async def test_a_neighbour_cannot_invent_what_it_remembers(world):
    file, (liar, *others) = await stored_everywhere(world, b"v1")
    invented = SignedPoint.sign(liar.identity.signer, Point(1 << 61, 1), 0)
    for server in others:
        await liar.run(liar.server.peers.ask(server.key, Beat(1, 0, 0, [], None, invented), 1))
    assert await read_from(world, file, others[:4]) == b"v1"
    assert not [note for _, note in world.notes if "older than" in note]
