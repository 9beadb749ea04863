"""Servers stay on substitute folders through many saves, reboots and changes of slot, and then get their disks back."""

import asyncio

import msgspec
import pytest

from tenfold.admin.groups import Losses
from tenfold.errors import TenfoldError
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.group_messages import Endorse
from tenfold.protocol.wire.status_messages import Status
from tenfold.server.membership import key_notes
from tests.repair.scripts import restored
from tests.simulation.machines import outcome
from tests.simulation.test_carried_shares import carried, saved_meanwhile
from tests.simulation.test_eras import empty, unrecorded
from tests.simulation.test_membership_schedules import stored_everywhere
from tests.simulation.test_returning_disks import put_back
from tests.simulation.world import simulated


async def losses(world):
    return Losses.of([await server.run(server.server.reporter.status()) for server in world.servers])


@pytest.mark.parametrize("changes", [None, 5, 9, 14, 20, 27])
@simulated(converges=False)
async def test_the_log_stays_short_and_outlasts_a_power_cut_while_it_is_condensed(world, monkeypatch, changes):
    monkeypatch.setattr(key_notes, "SLACK_BYTES", 2000)
    old, new, content, disks = await saved_meanwhile(world, 8)
    for _ in range(30):
        await new.append(b".")
    for server in disks:
        assert sum(len(file.data) for name, file in server.key_drive.files.items() if "substitute" in name) < 12_000
    if changes:
        for at, server in enumerate(list(disks)[:3]):
            server.key_drive.tripwire = server.key_drive.changes + changes + at, lambda s=server: s.kill(power=True)
    for _ in range(5):
        await new.append(b".")
    await put_back(world, disks)
    world.calm()
    assert await unrecorded(world, new, "read") == content + b"." * 35
    assert await unrecorded(world, old, "read") == b"old"
    assert not any(server.server.membership.seat(old.cap.index).since for server in world.servers)


async def on_substitutes(world, count):
    device = world.device()
    old = [await device.create(b"data") for _ in range(12)]
    await asyncio.sleep(10)
    for server in world.servers[:count]:
        server.kill()
    disks = {server: server.snapshot() for server in world.servers[:count]}
    await empty(world, disks)
    await asyncio.sleep(10)
    return old + await more_files(world), disks


async def more_files(world):
    files = [await world.device(timeout_s=30).create(b"data") for _ in range(6)]
    await asyncio.sleep(10)
    return files


async def switch_off(servers):
    """For long enough to be replaced."""
    for server in servers:
        server.kill()
    await asyncio.sleep(20)


async def assert_all_read(world, files):
    await asyncio.sleep(120)
    assert [await unrecorded(world, file, "read") for file in files] == [b"data"] * len(files)


@simulated(servers=12, seeds=range(2), converges=False)
async def test_disks_may_return_three_at_a_time_to_servers_that_were_replaced_while_off(world):
    files, disks = await on_substitutes(world, 9)
    for at in 0, 3, 6:
        await switch_off(some := world.servers[at : at + 3])
        await put_back(world, {server: disks[server] for server in some})
        await asyncio.sleep(20)
    await assert_all_read(world, files)


@simulated(servers=12, seeds=range(2), converges=False)
async def test_servers_may_lose_and_regain_their_slots_before_their_disks_return(world):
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


@pytest.mark.parametrize("returning", [False, True])
@simulated(converges=False)
async def test_ten_missing_disks_are_reported_until_they_return_or_are_given_up(world, returning):
    _, new, content, disks = await saved_meanwhile(world, 10)
    assert "all ten disks" in (await losses(world)).headline
    if returning:
        await put_back(world, disks)
    else:
        for server in disks:
            server.kill()
            del server.key_drive.files["substitute"]
            server.start()
            await asyncio.sleep(5)
    assert not (await losses(world)).warning and not any(map(carried, disks))
    assert await unrecorded(world, new, "read") == content


@pytest.mark.parametrize("missing", [9, 10])
@simulated(converges=False)
async def test_ten_missing_disks_are_reported_although_release_0_4_0_began_the_era(world, monkeypatch, missing):
    monkeypatch.setattr("tenfold.server.membership.joining.Joined", lambda *fields: key_notes.Joined(*fields[:2]))
    await saved_meanwhile(world, missing)
    assert (await losses(world)).blank == (missing == 10)


@simulated(converges=False)
async def test_but_not_seven_whose_files_were_revived_and_three_that_were_replaced_later(world):
    old, _, _, disks = await saved_meanwhile(world, 7)
    device = world.device(timeout_s=30)
    await device.run(device.grid.file(old.cap).revive(b"old"))
    for server in [server for server in world.servers if server not in disks]:
        await asyncio.sleep(30)
        await empty(world, [server])
    await asyncio.sleep(60)
    assert not (await losses(world)).blank


@pytest.mark.parametrize("missing", [7, 8, 9])
@simulated(converges=False)
async def test_an_edit_that_failed_while_disks_were_missing_does_not_block_its_file_afterwards(world, missing):
    file, holders = await stored_everywhere(world, content := b"one\n" * 25_000)
    await file.append(b"two")
    await switch_off(holders[:missing])
    disks = {server: server.snapshot() for server in holders[:missing]}
    await empty(world, disks)
    await more_files(world)
    assert isinstance(await outcome(file.append(b"three")), TenfoldError)
    await put_back(world, disks)
    assert await unrecorded(world, file, "read") in (content + b"two", content + b"twothree")


@simulated(converges=False)
async def test_survivors_do_not_report_lost_disks_while_the_others_join_a_new_era(world):
    file, holders = await stored_everywhere(world, b"old")
    await empty(world, holders[:7])
    joining = world.hold(Endorse, where=lambda request: request.holding)
    making = asyncio.ensure_future(world.device(timeout_s=30).create(b"new"))
    await world.until(lambda: all(view.era == 1 for view in world.views(file)))
    await asyncio.sleep(2)
    assert not any(server.server.membership.seat(file.cap.index).awaits_disks for server in holders[7:])
    joining.release()
    await making


@pytest.mark.parametrize("room_returns", [False, True])
@simulated(converges=False)
async def test_saves_wait_while_the_log_has_no_room_and_the_real_disks_still_count(world, room_returns):
    old, new, content, disks = await saved_meanwhile(world, 8)
    for server in disks:
        server.key_drive.fill()
    assert isinstance(await unrecorded(world, new, "append", b"?"), TenfoldError)
    for server in disks:
        assert (await server.run(server.server.reporter.status())).disk_stalled_ms > 10_000
    if room_returns:
        for server in disks:
            server.key_drive.make_room()
        await asyncio.sleep(5)
        assert not isinstance(await unrecorded(world, new, "append", b"."), Exception)
    await put_back(world, disks)
    assert await unrecorded(world, old, "read") == b"old"
    assert await unrecorded(world, new, "read") == content + b"." * room_returns


@simulated(converges=False)
async def test_a_server_that_has_had_to_give_its_log_up_says_so(world):
    _, new, _, (server, *_) = await saved_meanwhile(world, 8)
    server.key_drive.failing_syncs = 100
    await new.append(b"?")
    await asyncio.sleep(5)
    status = msgspec.msgpack.decode(messages.encode(await server.run(server.server.reporter.status())), type=Status)
    assert Losses.of([status]).stranded and not (await losses(world)).stranded


@simulated(servers=14, group_bits=0, converges=False)
async def test_a_view_that_could_not_be_noted_is_noted_once_there_is_room(world):
    file, (server, *others) = await stored_everywhere(world, b"old")
    server.key_drive.fill()
    await switch_off(others[:2])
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


@pytest.mark.parametrize(("missing", "added"), [(7, 8), (10, 11)])
@simulated(group_bits=1, converges=False)
async def test_old_files_return_with_the_disks_although_newcomers_have_taken_their_slots(world, missing, added):
    founders = world.servers.copy()
    files, disks = await on_substitutes(world, missing)
    await world.add_servers(added)
    await asyncio.sleep(100)
    placed = [world.holders(file) for file in files]
    assert min(len({*holders} & {*founders}) for holders in placed) < 7
    files += await more_files(world)
    await put_back(world, disks)
    await assert_all_read(world, files)
    assert not any(seat.since for server in world.servers for seat in server.server.membership.held())
    assert [{*world.holders(file)} for file in files[: len(placed)]] == [{*holders} for holders in placed]
    await restored(world, *files, limit_s=60)


@simulated(group_bits=0, converges=False)
async def test_seven_disks_bring_old_files_back_although_two_of_their_servers_last_held_the_same_slot(world):
    founders = world.servers.copy()
    files, disks = await on_substitutes(world, 10)
    await world.add_servers(11)
    await asyncio.sleep(100)
    newcomers = sorted(world.servers[10:], key=lambda server: server in world.holders(files[0]))
    await switch_off(newcomers[:8])  # Two of them hold slots, and only founders are left to stand in.
    world.calm()
    await asyncio.sleep(100)
    slots = {server: server.server.membership.seat(files[0].cap.index).kept for server in founders}
    returning = sorted(founders, key=lambda server: server in world.holders(files[0]))[:7]
    assert len({slots[server] for server in returning}) < 7
    await put_back(world, {server: disks[server] for server in returning})
    await assert_all_read(world, files)
    assert not any(seat.since for server in world.holders(files[0]) for seat in server.server.membership.held())
    await restored(world, *files, limit_s=60)
