"""Full disks still take overwrites. One whose reserve has gone too refuses even a view or a roster, and must go on."""

import asyncio
from contextlib import ExitStack, contextmanager
from functools import partial
from unittest import mock

import pytest

from tenfold.errors import RefusedError
from tenfold.format.caps import WriteCap
from tenfold.store.errors import DiskFullError
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


def without_reserve(server):
    return mock.patch.object(server.server.store, "put_meta", side_effect=DiskFullError("the disk is full"))


@simulated(converges=False)
async def test_full_disks_make_seven_that_know_a_first_version_which_only_six_could_take(world):
    device = world.device()
    await device.create(b"first")
    await asyncio.sleep(70)
    for server in world.servers[:4]:
        server.drive.fill()
    await asyncio.sleep(5)
    cap, content, reader = WriteCap(world.random.randbytes(32)), world.random.randbytes(500_000), world.device()
    await outcome(device.run(device.grid.create(content, cap=cap)))
    await asyncio.sleep(30)
    assert await reader.run(reader.grid.file(cap.read_cap()).read()) == content


@pytest.mark.parametrize("content", [b"", b"x"])
@simulated(converges=False)
async def test_files_that_full_disks_have_refused_take_none_of_the_room_for_deletions(world, content):
    device = world.device()
    await device.create(b"first")
    await asyncio.sleep(70)
    for server in (full := world.servers[:3]):
        server.drive.fill()
    await asyncio.sleep(5)
    files = [await device.create(content) for _ in range(100)]
    await asyncio.sleep(5)
    world.servers[9].kill()
    for file in files[-3:]:
        await file.delete()
    assert not any([(await server.state(file.cap.index)).doubts for server in full for file in files])


@simulated(converges=False)
async def test_disks_that_refuse_growth_take_overwrites_at_once(world):
    for server in world.servers:
        server.kill()
        server.drive.capacity_bytes = 16 << 20
        server.start()
    await asyncio.sleep(20)
    rng, device, files, size = world.random, world.device(), [], 1 << 20
    while not isinstance(file := await outcome(device.run(device.grid.create(bytes([1]) * size))), RefusedError):
        files.append(file)
    for step in range(1, 121):
        data, started_at = rng.randbytes(size // 8 if step % 20 else size), world.clock()
        await device.run(rng.choice(files).write(rng.randrange(size - len(data) + 1), data))
        assert world.clock() - started_at < 1


@contextmanager
def without_room_for_shares(servers):
    def save(real_save, index, state, delta=None, **options):
        if delta:
            raise DiskFullError("the disk is full")
        real_save(index, state, **options)

    with ExitStack() as patches:
        for store in (server.server.store for server in servers):
            patches.enter_context(mock.patch.object(store, "save", partial(save, store.save)))
        yield


async def are_told_of_full_disks(edits, within_s):
    done, waiting = await asyncio.wait([asyncio.ensure_future(outcome(edit)) for edit in edits], timeout=within_s)
    return not waiting and all("disks are full" in str(edit.result()) for edit in done)


@simulated()
async def test_rivals_are_told_of_full_disks_that_have_no_room_for_the_unsaved_base(world):
    file = await world.device().create(b"_")
    rivals = [await world.device().open(file.cap) for _ in range(6)]
    await asyncio.sleep(5)
    with without_room_for_shares(world.servers[:5]):
        assert await are_told_of_full_disks([file.append(b"on five disks")], 10)
        assert await are_told_of_full_disks([rival.write(0, b"!") for rival in rivals], 10)
    await file.append(b"room again")


@simulated(converges=False)
async def test_edits_that_queue_behind_a_refused_one_are_soon_told_of_full_disks(world):
    async def write_after(wait_s, rival):
        await asyncio.sleep(wait_s)
        await rival.write(0, b"!")

    file = await world.device().create(b"_")
    rivals = [await world.device().open(file.cap) for _ in range(7)]
    with without_room_for_shares(world.servers[:5]):
        edits = [write_after(step / 2, rival) for rival in rivals for step in range(10)]
        assert await are_told_of_full_disks(edits, 15)


@simulated()
async def test_a_view_that_cannot_be_stored_is_taken_once_there_is_room(world):
    file = await world.device().create(b"_")
    full, restarted, *_ = world.holders(file)
    with without_reserve(full):
        restarted.kill()
        restarted.start()
        await asyncio.sleep(20)
        assert full.standing(file).stamp != restarted.standing(file).stamp
    await world.until(lambda: full.standing(file).stamp == restarted.standing(file).stamp, 10)


@simulated()
async def test_a_roster_that_cannot_be_stored_is_still_obeyed(world):
    await world.device().create(b"_")
    full = world.servers[0]
    with without_reserve(full):
        await world.add_servers(2, wait=False)
        await asyncio.sleep(20)
    assert full.roster[0].serial == world.roster.serial
    assert all(seat.group.bits == 1 for seat in full.server.membership.seats())
