"""What servers still get wrong about earlier versions and lost disks. docs/known-issues.md lists each."""

import asyncio
from contextlib import suppress

from tenfold.client.api.health import repair
from tenfold.errors import RefusedError
from tenfold.protocol.wire.history_messages import KeptLacking, MendKept
from tenfold.protocol.wire.messages import Fetch, Write
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.server.history.lists import KeptList
from tests.repair.test_leaving import has_left, leave
from tests.simulation.machines import outcome
from tests.simulation.test_eras import unrecorded
from tests.simulation.test_server_limits import known
from tests.simulation.world import simulated
from tests.versions.helpers import contents, later, on_device, settled, shelved
from tests.versions.test_mending import edited
from tests.versions.test_read_errors import fail_reads
from tests.versions.test_removed_files import two_days_old
from tests.versions.test_small_disks import stored_bytes


@known("a holder whose disk is full does without a version, and no other server takes its share")
@on_device()
async def test_a_version_has_ten_shares_or_none_although_one_disk_is_full(world, grid):
    (small := world.servers[0]).kill()
    small.drive.capacity_bytes = 8 << 20
    small.start()
    file = await grid.create(b"")
    for _ in range(14):
        await file.replace(world.random.randbytes(1 << 20))
        await asyncio.sleep(10)
    await settled()
    await repair(grid.peers, file.cap.index)
    assert await shelved(small, file) == await shelved(world.servers[1], file)


@known("history gives way only once a save needs the room, and freeing it takes hundreds of turns at the disk")
@on_device(converges=False)
async def test_saves_do_not_wait_long_for_history_to_give_way_on_a_busy_machine(world, grid):
    async def rewrite(some, times):
        for _ in range(times):
            data, began_s = world.random.randbytes(world.random.choice([3000, 90_000, 400_000])), world.clock()
            await outcome(world.random.choice(some).replace(data))
            waits_s.append(world.clock() - began_s)
            await asyncio.sleep(1)

    for server in world.servers[:1] + world.servers[7:]:
        server.kill()
    (small := world.servers[0]).drive.capacity_bytes = 16 << 20
    small.start()
    files, waits_s = [await grid.create(b"") for _ in range(40)], []
    await rewrite(files, 130)
    small.drive.handover_s, waits_s = 0.03, []
    await asyncio.gather(*(rewrite(files[at::8], 10) for at in range(8)))
    assert max(waits_s) < 5


@known("three shares could be rebuilt, but no holder may believe three that no header names")
@on_device(servers=11, group_bits=0)
async def test_a_leaver_does_not_wait_for_a_version_that_no_reader_believes(world, grid):
    async def drop(shares, count):
        async with KeptList.changing(shares, file.cap.index) as kept:
            for entry in kept.entries[2 - count : 2]:
                await kept.drop(entry.kept.id)

    file, _ = await edited(world, grid)
    await settled()
    holders = world.holders(file)
    await asyncio.gather(*(one.run(drop(one.server.shares, 1 if one in holders[:3] else 2)) for one in holders))
    await leave(holders[0])
    await asyncio.sleep(120)
    assert await has_left(holders[0])


@known("two shares are one too few")
@on_device(converges=False)
async def test_a_save_outlasts_five_of_its_seven_disks(world, grid):
    file = await grid.create(b"old")
    for server in world.servers[:3]:
        server.kill()
    await file.replace(b"new")
    for server in world.servers[3:8]:
        server.wipe()
    world.calm()
    await asyncio.sleep(30)
    assert await unrecorded(world, file, "read") == b"new"


@simulated(converges=False)
async def test_a_save_that_is_confirmed_through_its_successor_outlasts_three_disks_in_history(world):
    async def overwrite(grid):
        await (await grid.open(file.cap)).replace(b"second")

    first, second = world.device(), world.device()
    file = await first.run(first.grid.create(b"old"))
    await asyncio.sleep(5)
    holders = world.holders(file)
    cut = world.hold(Write, sources=[first], targets=holders[4:])
    saving = asyncio.ensure_future(first.run(file.replace(b"first")))
    await asyncio.sleep(0.05)
    first.pause()
    await second.run(overwrite(second.grid))
    cut.lift()
    first.resume()
    await saving
    for server in holders[:3]:
        server.kill()
        server.wipe()
        server.start()
    await asyncio.sleep(120)
    assert await first.run(contents(file)) == [b"old", b"first", b"second"]


@known("a holder that forgot a deletion would take the file's old versions again")
@on_device(converges=False)
async def test_a_deleted_file_takes_no_room_in_the_end(world, grid):
    file = await grid.create(b"gone")
    await file.delete()
    await later(world, 400, reviewed=False)
    await settled()
    assert not (await world.servers[0].state(file.cap.index)).headers()


@known("the cleaner cannot tell a read error that stays from one that will pass")
@on_device(converges=False)
async def test_a_pack_with_a_bad_sector_gives_its_dead_bytes_back(world, grid):
    files, server = [await grid.create(world.random.randbytes(size)) for size in (50_000, 600_000)], world.servers[0]
    await asyncio.sleep(20)
    world.hold(Supply, Fetch, sources=[server])  # So that repair does not replace the records in it.
    fail_reads([server], "pack", "records")
    await files[1].delete()
    await asyncio.sleep(120)
    assert stored_bytes(server) < 100_000


@on_device()
async def test_what_was_just_saved_outlasts_uploads_of_over_half_the_quota(world, grid):
    root, _, _ = await two_days_old(world, grid, "wxyz", 100)
    texts = {name: world.random.randbytes(180_000) for name in "wxyz"}
    files = {name: await (root / name).put(text) for name, text in texts.items()}
    for name in texts:
        await settled()
        with suppress(RefusedError):
            await (root / name).put(world.random.randbytes(180_000))
    await settled()
    assert not [name for name, text in texts.items() if text not in await contents(files[name])]


@known("a liar that reports progress cannot be told from a slow holder, which gets a second for each version")
@on_device(converges=False)
async def test_a_liar_does_not_keep_the_repair_of_a_long_history_waiting(world, grid):
    async def lie(peer, request):
        await asyncio.sleep(1)
        return KeptLacking(next(counts))

    file = await grid.create(b"")
    for number in range(60):
        await file.replace(b"%d" % number)
    await settled()
    counts, began_s = iter(range(4000, 0, -1)), world.clock()
    world.servers[0].server.handle(MendKept, lie)
    await outcome(repair(grid.peers, file.cap.index))
    assert world.clock() - began_s < 40
