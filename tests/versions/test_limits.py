"""What servers still get wrong about earlier versions and lost disks. The README lists each."""

import asyncio

from tenfold.client.api.health import repair
from tenfold.protocol.file.keeping import DAY_S
from tenfold.server.history.keeper import REVIEW_S
from tenfold.server.history.lists import KeptList
from tests.repair.test_leaving import has_left, leave
from tests.simulation.test_eras import unrecorded
from tests.simulation.test_server_limits import known
from tests.versions.helpers import contents, later, on_device, settled, shelved
from tests.versions.test_mending import edited
from tests.versions.test_removed_files import two_days_old


@known("holders cannot tell which files have had one name, so each guards its own last days")
@on_device()
async def test_daily_saves_by_renaming_keep_to_the_allowance(world, grid):
    root, _, _ = await two_days_old(world, grid, "f", 400_000)
    for _ in range(3):
        await later(world, 1, reviewed=False)
        await (root / "tmp").put(world.random.randbytes(400_000))
        await (root / "tmp").rename(root / "f")
        await settled()
    await asyncio.sleep(REVIEW_S)
    assert (await grid.usage()).history_bytes < 550_000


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


@known("a clock that steps forward looks like time passing")
@on_device()
async def test_a_wrong_date_on_eight_holders_erases_no_version(world, grid):
    file, texts = await edited(world, grid)
    for step_s in 40 * DAY_S, -40 * DAY_S:
        for server in world.servers[:8]:
            server.skew_s += step_s
        await settled()
    assert await contents(file) == texts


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


@known("a holder that forgot a deletion would take the file's old versions again")
@on_device(converges=False)
async def test_a_deleted_file_takes_no_room_in_the_end(world, grid):
    file = await grid.create(b"gone")
    await file.delete()
    await later(world, 400, reviewed=False)
    await settled()
    assert not (await world.servers[0].state(file.cap.index)).headers()
