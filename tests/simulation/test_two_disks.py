"""A notice waits for no two syncs in a row, and neither of a server's folders can forget it unseen."""

import asyncio
from functools import partial
from unittest import mock

import pytest

from tenfold.protocol.membership.rollback import Age
from tenfold.protocol.wire.messages import Announce
from tenfold.store import notes
from tests.simulation.by_hand import Hand
from tests.simulation.disk import SimDisk
from tests.simulation.machines import outcome
from tests.simulation.world import simulated

LAYOUTS = pytest.mark.parametrize("layout", ["one drive", "two drives", "log apart"])


async def lay_out(world, layout, servers=None):
    world.patches.enter_context(mock.patch("tenfold.store.parts.MAX_LOG_BYTES", 256 << 10))
    for server in servers or world.servers:
        server.kill()
        server.is_log_apart = layout == "log apart"
        server.key_drive.device = server.drive if layout == "one drive" else server.key_drive
        server.start()
    await world.until(lambda: all(server.server and server.server.membership.ready for server in world.servers))
    await asyncio.sleep(1)


async def needed_holder(world, layout):
    """A file, and a holder without which it cannot be saved."""
    await lay_out(world, layout)
    file = await world.device().create(b"_")
    await asyncio.sleep(40)
    world.isolate(*world.servers[:3])
    return file, world.servers[3]


def at_each_change(drive, action):
    def trip():
        action()
        drive.tripwire = drive.changes + 1, trip

    trip()


async def start_alone(world, server):
    """Returns what it takes its data folder for, with nobody to ask."""
    world.isolate(server)
    server.start()
    await world.until(lambda: server.server and server.server.membership._local.checked.is_set())
    return server.server.membership._disk_check._age


@LAYOUTS
@pytest.mark.parametrize("folder", ["drive", "key_drive"])
@simulated(seeds=range(2), converges=False)
async def test_a_folder_that_goes_back_to_any_instant_of_a_save_loses_no_notice_unseen(world, layout, folder):
    file, server = await needed_holder(world, layout)
    drive, backups = getattr(server, folder), [{}]
    at_each_change(drive, lambda: backups.append(drive.snapshot()))
    saved = await file.append(b"A")
    drive.tripwire = None
    server.kill(power=True)
    after, has_notice = server.clone(), []
    for backup in backups:
        server.revert(after)
        drive.restore(backup)
        age = await start_alone(world, server)
        has_notice.append((await server.state(file.cap.index)).floor().sequence == saved.sequence)
        assert has_notice[-1] or age is Age.OLD or server.server.store.fresh
    assert has_notice[-1]
    if folder == "key_drive" and layout != "log apart":
        assert all(has_notice)


@LAYOUTS
@simulated(seeds=range(3), converges=False)
async def test_a_power_cut_at_any_instant_of_a_save_makes_no_folder_seem_old(world, layout):
    file, server = await needed_holder(world, layout)
    moments = []
    for drive in server.drive, server.key_drive:
        at_each_change(drive, lambda: moments.append((server.drive.copy(), server.key_drive.copy())))
    await file.append(b"A")
    for drive, key_drive in moments:
        server.kill()
        server.drive, server.key_drive, server.disks = drive, key_drive, server.disks + 1
        server.kill(power=True)
        assert await start_alone(world, server) is Age.CURRENT
        assert not server.server.store.fresh


async def saved_with_a_backup_between_the_rounds(world, layout):
    file, server = await needed_holder(world, layout)
    held = world.hold(Announce)
    saving = file.append(b"A")
    await asyncio.sleep(0.05)
    backup = server.snapshot()
    held.release()
    saved = await saving
    server.kill(power=True)
    return file, server, backup, saved


@pytest.mark.parametrize("layout", ["one drive", "two drives"])
@simulated(converges=False)
async def test_a_notice_that_only_the_key_folder_has_outlasts_a_second_power_cut(world, layout):
    file, server, backup, saved = await saved_with_a_backup_between_the_rounds(world, layout)
    server.restore(backup)
    for _ in range(2):
        assert await start_alone(world, server) is Age.CURRENT
        assert (await server.state(file.cap.index)).floor().sequence == saved.sequence
        server.kill(power=True)


@simulated(converges=False)
async def test_such_a_notice_is_kept_for_a_data_folder_that_is_missing(world):
    file, server, backup, saved = await saved_with_a_backup_between_the_rounds(world, "two drives")
    server.wipe()
    world.calm()
    await world.until(lambda: server.server and server.server.membership.ready)
    for _ in range(3):
        await world.device().create(b"other")
    server.restore(backup)
    assert await start_alone(world, server) is Age.RETURNED
    assert (await server.state(file.cap.index)).floor().sequence == saved.sequence


async def save_s(world, file):
    began_s = world.clock()
    await file.append(b"A")
    return world.clock() - began_s


@simulated()
async def test_on_two_slow_drives_each_round_of_a_save_waits_for_one_sync(world):
    file, server = await needed_holder(world, "two drives")
    server.drive.sync_s = server.key_drive.sync_s = 0.1
    assert 0.2 < await save_s(world, file) < 0.25


@simulated()
async def test_with_the_log_on_flash_a_save_waits_for_the_hard_disk_once(world):
    file, server = await needed_holder(world, "log apart")
    server.drive.sync_s = 0.1
    assert 0.1 < await save_s(world, file) < 0.15


@simulated()
async def test_on_one_drive_the_logs_flush_covers_the_note(world):
    def record(step, method, disk, name, *arguments):
        if disk._hardware.device is server.drive and name != "progress":
            steps.append(f"{step} {name[:3]}")
        return method(disk, name, *arguments)

    (file, server), steps = await needed_holder(world, "one drive"), []
    for step in "write_back", "sync":
        spy = partial(record, step, getattr(SimDisk, step))
        world.patches.enter_context(mock.patch.object(SimDisk, step, lambda *arguments, spy=spy: spy(*arguments)))
    await file.append(b"A")
    assert steps[-4:] == ["sync log", "write_back not", "sync log", "sync not"]


@LAYOUTS
@simulated(converges=False)
async def test_more_notices_than_a_note_can_carry_are_all_confirmed_in_a_few_syncs(world, layout):
    await lay_out(world, layout)
    device, server = world.device(), world.servers[3]
    files = [await device.create(b"_") for _ in range(20)]
    world.patches.enter_context(mock.patch.object(notes, "_CARRIED_BYTES", 1000))
    world.isolate(*world.servers[:3])
    held = world.hold(Announce)
    saving = asyncio.gather(*(file.append(b"A") for file in files))
    await asyncio.sleep(0.1)
    server.drive.sync_s = server.key_drive.sync_s = 0.05
    syncs = server.drive.counts["sync"]
    held.release()
    await saving
    assert server.drive.counts["sync"] - syncs <= 4
    assert notes.read_note(SimDisk(server.key_drive, world.loop)).change > 0


@simulated(converges=False)
async def test_a_key_folder_with_no_room_for_notes_still_shows_the_loss_of_a_notice(world):
    server = world.servers[3]
    server.kill()
    del server.key_drive.files[notes.NOTES]
    server.key_drive.fill()
    _, _, backup, _ = await saved_with_a_backup_between_the_rounds(world, "two drives")
    server.restore(backup)
    assert await start_alone(world, server) is Age.OLD


@pytest.mark.parametrize("power", [False, True])
@simulated()
async def test_seven_idle_servers_that_lose_the_disks_of_their_logs_lose_no_file(world, power):
    await lay_out(world, "log apart")
    file = await world.device().create(b"saved")
    await asyncio.sleep(120)
    for server in world.servers:
        server.kill(power=power)
    for server in world.servers[:7]:
        server.key_drive.restore({})
    world.calm()
    assert await (await world.device(timeout_s=60).open(file.cap)).read() == b"saved"
    assert not any(server.server.store.fresh for server in world.servers)


@simulated()
async def test_data_folders_that_return_find_their_own_logs(world):
    await lay_out(world, "log apart")
    file = await world.device().create(b"saved")
    for server in world.servers:
        server.kill(power=True)
    missing = {server: server.snapshot() for server in world.servers[:8]}
    for server in missing:
        server.wipe()
    world.calm()
    await asyncio.sleep(30)
    for server, folder in missing.items():
        server.restore(folder)
    world.calm()
    assert await (await world.device(timeout_s=60).open(file.cap)).read() == b"saved"
    assert not any(server.server.store.fresh for server in world.servers)


@simulated(converges=False)
async def test_notices_that_wait_for_one_sync_are_all_released_in_one_turn_of_the_event_loop(world):
    """One in each turn made a late server's backlog last for over 10 s, and so pass for a hung disk."""

    async def count_turns():
        nonlocal turns
        while len(released) < len(files):
            turns += 1
            await asyncio.sleep(0 if released and turns - released[-1] < 50 else 0.001)

    def when_secure(index, reply):
        guard.when_secure(index, lambda error: (released.append(turns), reply(error)))

    device, server, turns, released = world.device(), world.servers[3], 0, []
    files = [await device.create(b"_") for _ in range(30)]
    await asyncio.sleep(40)
    held = world.hold(Announce)
    saving = asyncio.gather(*(file.append(b"A") for file in files))
    await asyncio.sleep(0.1)
    guard, server.key_drive.sync_s = server.server.membership.guard, 0.05
    server.server.connections.when_secure = when_secure
    held.release()
    await asyncio.gather(saving, server.run(count_turns()))
    assert len(set(released)) <= 3


@simulated(seeds=range(4), converges=False)
async def test_a_notice_that_is_repeated_after_a_restart_still_waits_for_the_data_folders_note(world):
    """The log had it before the restart, so the repeat changes nothing."""
    file, server = await needed_holder(world, "log apart")
    hand, notices = Hand(world, file), []
    held = world.hold(Announce, where=lambda request: notices.append(request) or True)
    saving = file.append(b"A")
    await world.until(lambda: notices)
    await asyncio.sleep(0.05)
    backup, server.drive.hung_until = server.key_drive.snapshot(), world.scheduler.now + 0.2
    held.release()
    await asyncio.sleep(0.1)
    file.device.kill()
    await outcome(saving)
    saved = (await server.state(file.cap.index)).floor()
    server.kill(power=True)
    world.calm()
    await world.until(lambda: server.server and server.server.membership.ready)
    assert (await hand.ask(server, notices[0])).standing.witness
    server.kill(power=True)
    server.key_drive.restore(backup)
    server.disks += 1
    age = await start_alone(world, server)
    assert (await server.state(file.cap.index)).floor() == saved or age is Age.OLD or server.server.store.fresh
