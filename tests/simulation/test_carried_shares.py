"""What is saved while eight or more disks are missing is still there when they are all put back at once."""

import asyncio
from unittest import mock

import pytest

from tenfold.admin.groups import STRANDED_ADVICE, SUBSTITUTES_ADVICE, Losses, what_is_full
from tenfold.errors import OutcomeUnknownError, RefusedError, TenfoldError, UnavailableError
from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.server.membership.carrier import Carrier
from tests.repair.scripts import head, restored
from tests.simulation.disk import CAPACITY_BYTES
from tests.simulation.machines import outcome
from tests.simulation.planted import nothing, swap
from tests.simulation.test_eras import empty, new_file, unrecorded
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.test_returning_disks import put_back
from tests.simulation.world import simulated


async def saved_meanwhile(world, missing):
    old, holders = await stored_everywhere(world, b"old")
    await asyncio.sleep(5)
    for server in holders[:missing]:
        server.kill()
    disks = {server: server.snapshot() for server in holders[:missing]}
    await empty(world, disks)
    content = world.random.randbytes(300 * CHUNK_BYTES)
    new = await world.device(timeout_s=30).create(content)
    await new.append(b"!")
    await asyncio.sleep(10)
    return old, new, content + b"!", disks


def limit_room(world, size):
    """For shares, beside the keys."""
    world.patches.enter_context(swap("server.membership.carrier.DISK_PART", CAPACITY_BYTES // max(size, 1))())


def lose_room(world, size, *, reserved_too=True):
    """The same, as if the rest went just after each save had been admitted."""
    if reserved_too:
        world.patches.enter_context(swap("server.membership.carried.Carried.has_reserved", nothing)())
    world.patches.enter_context(swap("server.membership.carrier.Carrier.admit", nothing)())
    limit_room(world, size)


def leave_room(world, size):
    """The same, and saves are confirmed although their shares stay behind."""
    world.patches.enter_context(swap("server.membership.carrier.Carrier._check_carried", nothing)())
    lose_room(world, size)


def carried(server):
    return [name for name in server.key_drive.files if name.startswith("share-")]


@pytest.mark.parametrize("power", [False, True])
@pytest.mark.parametrize("missing", [8, 10])
@simulated()
async def test_new_files_outlast_the_return_of_the_disks(world, missing, power):
    old, new, content, disks = await saved_meanwhile(world, missing)
    for server in disks:
        assert len(carried(server)) == 1
        server.kill(power=power)
    await put_back(world, disks)
    assert await unrecorded(world, new, "read") == content
    assert await unrecorded(world, old, "read") == b"old"
    await restored(world, old, new)
    assert not any(map(carried, disks))


async def save_until_refused(world, together):
    """The contents of those that were confirmed, by file."""
    device, saved = world.device(timeout_s=30), {}
    for size in 1_200_000, 300_000, 20_000:
        results = []
        while not any(isinstance(result, Exception) for result in results):
            contents = [world.random.randbytes(size) for _ in range(together)]
            results = await asyncio.gather(*(outcome(device.run(device.grid.create(one))) for one in contents))
            saved |= {file: one for file, one in zip(results, contents, strict=True) if not isinstance(file, Exception)}
            assert sum(map(len, saved.values())) < 20_000_000
        await asyncio.sleep(70)
    return saved


@pytest.mark.parametrize(("missing", "together"), [(8, 1), (10, 8)])
@simulated(converges=False)
async def test_any_amount_that_was_confirmed_meanwhile_outlasts_the_return_of_the_disks(world, missing, together):
    _, new, content, disks = await saved_meanwhile(world, missing)
    for server in disks:
        server.key_drive.fill(5_000_000)
    saved = await save_until_refused(world, together)
    for _ in range(4):
        content = world.random.randbytes(len(content))
        await new.replace(content)
    await put_back(world, disks)
    assert saved
    for file, wanted in (saved | {new: content}).items():
        assert await unrecorded(world, file, "read") == wanted


@pytest.mark.parametrize("size", [200_000, 3_000_000])
@pytest.mark.parametrize("missing", [8, 10])
@simulated(converges=False)
async def test_no_save_is_confirmed_if_the_key_folders_filled_up_under_it(world, missing, size):
    _, new, content, disks = await saved_meanwhile(world, missing)
    device = world.device(timeout_s=30)
    small = await device.run(device.grid.create(b"small"))
    lose_room(world, 500_000)
    data = world.random.randbytes(size)
    assert isinstance(await outcome(device.run(device.grid.create(data))), TenfoldError)
    assert isinstance(await outcome(device.run(small.append(data))), OutcomeUnknownError)
    await device.run(small.delete())
    await put_back(world, disks)
    assert await unrecorded(world, new, "read") == content


@simulated(converges=False)
async def test_the_copy_of_the_last_save_stays_if_that_of_the_next_edit_does_not_fit(world):
    _, new, _, disks = await saved_meanwhile(world, 8)
    before = {server: carried(server) for server in disks}
    lose_room(world, 100_000)
    await unrecorded(world, new, "append", b"?")
    assert all(before.values()) and {server: carried(server) for server in disks} == before


@pytest.mark.parametrize("edit", [("append", b"?"), ("truncate", 1000)])
@simulated(converges=False)
async def test_an_edit_is_refused_if_its_copy_would_not_fit_beside_the_one_that_it_replaces(world, edit):
    _, _, _, disks = await saved_meanwhile(world, 8)
    device, content = world.device(timeout_s=30), world.random.randbytes(6_000_000)
    file = await device.run(device.grid.create(content))
    for _ in range(4):
        content = world.random.randbytes(1_000_000) + content[1_000_000:]
        await device.run(file.write(0, content[:1_000_000]))
    await asyncio.sleep(10)
    for server in disks:
        server.key_drive.fill(1_500_000)
    assert isinstance(await unrecorded(world, file, *edit), TenfoldError)
    await put_back(world, disks)
    assert await unrecorded(world, file, "read") == content


@simulated(converges=False)
async def test_a_file_outlasts_the_return_of_eight_disks_if_the_key_folders_filled_up_under_an_edit(world):
    _, new, content, disks = await saved_meanwhile(world, 8)
    lose_room(world, 100_000, reserved_too=False)
    await unrecorded(world, new, "append", b"?")
    await put_back(world, disks)
    assert await unrecorded(world, new, "read") in (content, content + b"?")


@simulated(converges=False)
async def test_an_edit_keeps_its_room_when_another_program_fills_the_key_folders(world):
    def admit_and_fill(carrier, *arguments):
        admit(carrier, *arguments)
        for server in disks:
            if server.server.membership.carrier is carrier:
                server.key_drive.fill(30_000)

    (_, new, content, disks), admit = await saved_meanwhile(world, 8), Carrier.admit
    with mock.patch.object(Carrier, "admit", admit_and_fill):
        result = await unrecorded(world, new, "append", data := world.random.randbytes(300_000))
    await put_back(world, disks)
    assert await unrecorded(world, new, "read") in (content + data, *[content] * isinstance(result, TenfoldError))


async def give_up(disks):
    for server in disks:
        server.kill()
        kept = server.key_drive.snapshot()
        server.key_drive.restore({name: kept[name] for name in kept if not name.startswith("substitute")})
        server.start()
    await asyncio.sleep(20)


async def fail_to_mount(world, servers):
    """The disks that they had."""
    for server in servers:
        server.kill()
    disks = {server: server.snapshot() for server in servers}
    await empty(world, disks)
    await asyncio.sleep(15)
    return disks


@simulated(converges=False)
async def test_a_survivor_that_fails_to_mount_in_the_new_era_still_counts_for_old_files(world):
    old, _, _, disks = await saved_meanwhile(world, 7)
    survivor = next(server for server in world.holders(old) if server not in disks)
    await put_back(world, await fail_to_mount(world, [survivor]))
    await put_back(world, dict(list(disks.items())[:4]))
    assert await unrecorded(world, old, "read") == b"old"


async def saved_after_two_waves(world, holders):
    """Four disks go missing, and later four more. A file is made, and all eight are put back."""
    disks = await fail_to_mount(world, holders[:4]) | await fail_to_mount(world, holders[4:8])
    file = await world.device(timeout_s=30).create(b"later")
    await put_back(world, disks)
    await asyncio.sleep(60)
    return file


@simulated(group_bits=0, converges=False)
async def test_a_save_outlasts_the_return_of_disks_that_went_missing_in_two_waves_in_a_later_era(world):
    _, new, _, disks = await saved_meanwhile(world, 7)
    await give_up(disks)
    file = await saved_after_two_waves(world, world.holders(new))
    assert await unrecorded(world, file, "read") == b"later"


async def swap_folders(world, folders):
    """Returns those that were in use."""
    for server in folders:
        server.kill()
    used = {server: server.snapshot() for server in folders}
    await put_back(world, folders)
    return used


@pytest.mark.parametrize("reopened", [False, True])
@pytest.mark.parametrize("missing", [8, 10])
@simulated(seeds=range(2), converges=False)
async def test_servers_can_go_back_to_their_substitutes_if_too_many_disks_return_old(world, missing, reopened):
    old, holders = await stored_everywhere(world, b"old")
    disks = {}
    for wave in holders[:4], holders[4:8], holders[8:missing]:
        disks |= await fail_to_mount(world, wave)
    device = world.device(timeout_s=30)
    await (await device.open(old.cap)).append(b"er")
    wanted = {old: b"older", await device.create(b"later"): b"later"}
    substitutes = await swap_folders(world, disks)
    assert isinstance(await unrecorded(world, old, "read"), UnavailableError)
    if reopened:
        wanted[await new_file(world)] = b"newer"
    statuses = [await server.run(server.server.reporter.status()) for server in world.servers]
    assert SUBSTITUTES_ADVICE in Losses.of(statuses).warning
    disks = await swap_folders(world, substitutes)
    for at in range(0, missing + 3, 3):
        assert {file: await unrecorded(world, file, "read") for file in wanted} == wanted
        await restored(world, *wanted)
        await put_back(world, dict(list(disks.items())[at : at + 3]))


async def read_after_a_start_on_empty_folders(world, *, reopened):
    """Eight substitutes are swapped for empty folders, those for the disks, and those for the substitutes."""
    _, holders = await stored_everywhere(world, b"old")
    disks = await fail_to_mount(world, holders[:4]) | await fail_to_mount(world, holders[4:8])
    file = await world.device(timeout_s=30).create(b"later")
    substitutes = await fail_to_mount(world, holders[:8])
    if reopened:
        await new_file(world)
    await swap_folders(world, disks)
    await swap_folders(world, substitutes)
    return await unrecorded(world, file, "read")


@simulated(seeds=range(2), converges=False)
async def test_the_way_back_outlasts_a_start_on_empty_folders_that_never_served(world):
    assert await read_after_a_start_on_empty_folders(world, reopened=False) == b"later"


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
async def test_a_refused_revival_leaves_the_room_to_new_files(world):
    old, _ = await stored_everywhere(world, world.random.randbytes(3_000_000))
    *_, disks = await saved_meanwhile(world, 7)
    for server in disks:
        server.key_drive.fill(3_500_000)
    assert isinstance(await unrecorded(world, old, "revive"), TenfoldError)
    await asyncio.sleep(90)
    assert all(len(carried(server)) == 1 for server in disks)
    await world.device().create(b"small")


@simulated(converges=False)
async def test_a_revival_that_only_the_substitutes_refuse_may_yet_take_effect(world):
    old, _, _, disks = await saved_meanwhile(world, 7)
    for server in disks:
        server.key_drive.fill(1_200_000)
    content = world.random.randbytes(900_000)
    assert isinstance(await unrecorded(world, old, "revive", content), OutcomeUnknownError)
    await give_up(disks)
    await asyncio.sleep(90)
    assert await unrecorded(world, old, "read") == content


@simulated(converges=False)
async def test_new_files_fit_again_once_the_disks_have_been_given_up(world):
    old, _, _, disks = await saved_meanwhile(world, 7)
    for server in disks:
        server.key_drive.fill(500_000)
    device = world.device()
    with pytest.raises(RefusedError, match="disks are full"):
        await device.run(device.grid.create(b"new"))
    statuses = [await server.run(server.server.reporter.status()) for server in disks]
    assert Losses.of(statuses).stranded and set(map(what_is_full, statuses)) == {"key folder"}
    await give_up(disks)
    await device.run(device.grid.create(world.random.randbytes(3_000_000)))
    assert not any(map(carried, disks))
    assert await unrecorded(world, old, "revive") is True and await unrecorded(world, old, "read") == b"old"


@simulated(converges=False)
async def test_a_file_that_was_saved_anew_meanwhile_keeps_its_new_content(world):
    old, _, _, disks = await saved_meanwhile(world, 10)
    assert await unrecorded(world, old, "revive", b"anew") is True
    await asyncio.sleep(1)
    await put_back(world, disks)
    assert await unrecorded(world, old, "read") == b"anew"


@simulated()
async def test_a_damaged_copy_is_left_out(world):
    _, new, content, disks = await saved_meanwhile(world, 10)
    for at, server in enumerate(list(disks)[:6]):
        server.kill()
        copy = server.key_drive.files[carried(server)[0]]
        copy.write(at * 30 if at < 3 else at * 50_000, b"damage") if at < 5 else copy.truncate(400_000)
    await put_back(world, disks)
    assert await unrecorded(world, new, "read") == content


@simulated(converges=False)
async def test_disks_with_no_room_for_the_new_shares_serve_the_old_files_and_take_them_later(world):
    old, new, content, disks = await saved_meanwhile(world, 8)
    with swap("server.membership.carrier.reserved_bytes", lambda store: 2 * store.free_bytes - 100_000)():
        await put_back(world, disks)
        assert await unrecorded(world, old, "read") == b"old"
        await asyncio.sleep(100)
        assert all(server.server.membership.carrier.waiting_bytes for server in disks)
    await asyncio.sleep(100)
    assert await unrecorded(world, new, "read") == content
    assert not any(map(carried, disks))


@simulated(converges=False)
async def test_the_copies_of_a_busy_file_do_not_pile_up(world):
    _, new, _, disks = await saved_meanwhile(world, 7)
    limit_room(world, 500_000)  # Room for one.
    for _ in range(20):
        await new.append(b".")
        assert max(len(carried(server)) for server in disks) <= 1
    await asyncio.sleep(10)
    for server in disks:
        (name,) = carried(server)
        assert (await head(server, new)).raw in server.key_drive.files[name].data
        assert not server.server.membership.carrier.left_behind


@pytest.mark.parametrize("pause_s", [0.5, 4])
@simulated(seeds=range(3), converges=False)
async def test_neighbours_that_stay_up_through_a_power_cut_do_not_take_the_real_disks_for_old(world, pause_s):
    old, new, _, disks = await saved_meanwhile(world, 8)
    await new.append(b"?")
    await asyncio.sleep(pause_s)
    for server in disks:
        server.kill(power=True)
    await put_back(world, disks)
    assert await unrecorded(world, old, "read") == b"old"


@pytest.mark.parametrize("power", [False, True])
@simulated(seeds=range(4), converges=False)
async def test_the_last_save_outlasts_a_crash_after_which_the_disks_are_back(world, power):
    _, new, content, disks = await saved_meanwhile(world, 10)
    await new.append(b"?")
    for server in disks:
        server.kill(power=power)
    await put_back(world, disks)
    assert await unrecorded(world, new, "read") == content + b"?"


@simulated(seeds=range(4), converges=False)
async def test_any_edits_are_carried_across_restarts(world):
    _, new, content, disks = await saved_meanwhile(world, 10)
    rng, content = world.random, bytearray(content)
    for _ in range(25):
        at, data = rng.randrange(400 * CHUNK_BYTES), rng.randbytes(rng.choice([1, 5000, 150 * CHUNK_BYTES]))
        if rng.random() < 0.3:
            await new.truncate(at)
            content = content[:at].ljust(at, b"\0")
        else:
            await new.write(at, data)
            content = content.ljust(at, b"\0")
            content[at : at + len(data)] = data
        if rng.random() < 0.2:
            for server in rng.sample(world.servers, 3):
                server.kill(power=True)
            world.calm()
            await asyncio.sleep(15)
    for server in disks:
        server.kill(power=True)
        assert server.key_drive.used_bytes() < 4 * 550 * RECORD_BYTES
    await put_back(world, disks)
    assert await unrecorded(world, new, "read") == content


@simulated(converges=False)
async def test_a_small_edit_adds_little_to_what_is_carried(world):
    _, new, _, disks = await saved_meanwhile(world, 8)
    for server in disks:
        server.kill()
    world.calm()
    await asyncio.sleep(10)
    before = {server: carried(server) for server in disks}
    sizes = {server: server.key_drive.used_bytes() for server in disks}
    await new.write(5, b"x")
    await asyncio.sleep(1)
    assert all(carried(server) == before[server] for server in disks)
    assert all(RECORD_BYTES < server.key_drive.used_bytes() - sizes[server] < 20_000 for server in disks)


async def left_behind(world, missing, size, confirmed):
    """Unless such saves are `confirmed`, the room goes under a later edit, which ends as unknown."""
    if confirmed:
        leave_room(world, size)
        return await saved_meanwhile(world, missing)
    old, new, content, disks = await saved_meanwhile(world, missing)
    lose_room(world, size)
    assert isinstance(await unrecorded(world, new, "append", b"?"), OutcomeUnknownError)
    await asyncio.sleep(10)
    return old, new, content + b"?", disks


@pytest.mark.parametrize("confirmed", [False, True])
@pytest.mark.parametrize("missing", [8, 10])
@simulated(converges=False)
async def test_the_advice_changes_when_the_shares_cannot_be_carried(world, missing, confirmed):
    await left_behind(world, missing, 100_000, confirmed)
    statuses = [await server.run(server.server.reporter.status()) for server in world.servers]
    assert Losses.of(statuses).warning.endswith(STRANDED_ADVICE)


@pytest.mark.parametrize("confirmed", [False, True])
@simulated(converges=False)
async def test_what_was_left_behind_is_repaired_from_three_substitutes(world, confirmed):
    old, new, content, disks = await left_behind(world, 10, 0, confirmed)
    three = list(disks)[:3]
    for server in disks:
        server.kill()
    substitutes = {server: server.snapshot() for server in three}
    await put_back(world, disks)
    await asyncio.sleep(20)
    for server in three:
        server.kill()
    real = {server: server.snapshot() for server in three}
    await put_back(world, substitutes)
    await restored(world, new, limit_s=60)
    await put_back(world, real)
    assert [await unrecorded(world, file, "read") for file in (old, new)] == [b"old", content]
