"""On the shelf, as in the store, rot costs only the records that it hits."""

import asyncio
import random
from unittest import mock

import pytest

from tenfold.client.history import listing
from tenfold.errors import UnavailableError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.server.history.lists import KeptList
from tenfold.store import slips
from tenfold.store.archive import Card
from tests.simulation.disk import SECTOR_BYTES
from tests.store.machine import simulate
from tests.versions.helpers import contents, moment, on_device, settled, shelved
from tests.versions.test_full_lists import give_way
from tests.versions.test_mending import edited, spoil
from tests.versions.test_read_errors import scrub


def zero_sectors(drive, rate):
    for name, file in sorted(drive.files.items()):
        for at in range(0, len(file.data), SECTOR_BYTES) if name.startswith("kept") else ():
            if drive.random.random() < rate:
                file.data[at : at + SECTOR_BYTES] = bytes(len(file.data[at : at + SECTOR_BYTES]))


@pytest.mark.parametrize("length", [1, 120, 121, 500, 988, 989, 5000])
def test_a_text_outlasts_a_bad_sector_wherever_that_lies(length):
    stored = slips.encode(data := random.Random(length).randbytes(length), 7)
    for at in range(0, len(stored), 50):
        assert slips.decode((stored[:at] + bytes(SECTOR_BYTES) + stored[at + SECTOR_BYTES :])[: len(stored)], 7) == data
    assert slips.decode(stored, 1 << 20) is None and slips.decode(bytes(len(stored)), 7) is None


def test_a_long_table_outlasts_the_loss_of_a_tenth_of_its_sectors():
    async def fill(archive, indexes):
        for at, index in enumerate(indexes):
            place = await archive.append(index, b"list")
            archive.put(Card(index, *place), {place.pack: place.size})
            if at > 1980:
                await archive.sync()

    async def scenario(machine):
        indexes = [machine.random.randbytes(32) for _ in range(2000)]
        await machine.run(fill((await machine.start()).archive, indexes))
        machine.kill()
        zero_sectors(machine.drive, 0.1)
        assert all(map((await machine.start()).archive.card, indexes))

    simulate(scenario)


@on_device()
async def test_a_version_outlasts_rot_in_a_different_record_on_each_holder(world, grid):
    file = await grid.create(text := world.random.randbytes(64 * CHUNK_BYTES))
    await file.replace(b"other")
    await settled()
    for number, server in enumerate(world.servers):
        spoil(server, "kept-0", 0.2 + number / 20)
    assert await contents(file) == [text, b"other"]


@on_device()
async def test_so_does_one_that_had_rotted_before_it_was_put_away(world, grid):
    file = await grid.create(text := world.random.randbytes(64 * CHUNK_BYTES))
    await file.replace(b"other")
    await asyncio.sleep(20)
    for number, server in enumerate(world.servers):
        spoil(server, "pack", 0.2 + number / 20)
    await settled()
    assert await contents(file) == [text, b"other"]


@on_device()
async def test_versions_outlast_bad_sectors_on_every_shelf_again_and_again(world, grid):
    file, texts = await edited(world, grid)
    await file.replace(b"other")
    texts.append(b"other")
    await settled()
    for _ in range(3):
        for server in world.servers:
            server.kill()
            zero_sectors(server.drive, 0.02)
            server.start()
        assert await contents(file) == texts
        await asyncio.sleep(200)
        assert [await shelved(server, file) for server in world.servers] == [len(texts) - 1] * 10


@pytest.mark.parametrize("finder", ["scrubbing", "a read"])
@on_device()
async def test_a_version_on_three_holders_is_not_listed_once_one_has_found_rot_near_its_end(world, grid, finder):
    world.patches.enter_context(mock.patch.object(listing, "_TRIED_CHUNKS", 8))
    file = await grid.create(b"0")
    for text in world.random.randbytes(64 * CHUNK_BYTES), b"2":
        await file.replace(text)
    await settled()
    spoil(world.servers[0], "kept-0", 0.8)
    await give_way(world.servers[3:], file, (await file.history())[1])
    if finder == "scrubbing":
        await scrub(world.servers)
    else:
        with pytest.raises(UnavailableError):
            await contents(file)
    await (settled() if finder == "scrubbing" else asyncio.sleep(12))
    assert await contents(file) == [b"0", b"2"]


@on_device()
async def test_listed_or_not_its_time_gives_no_other_version(world, grid):
    world.patches.enter_context(mock.patch.object(listing, "_TRIED_CHUNKS", 8))
    file = await grid.create(b"0")
    await file.replace(world.random.randbytes(64 * CHUNK_BYTES))
    time = await moment(grid)
    await asyncio.sleep(5)
    await file.replace(b"2")
    await settled()
    spoil(world.servers[0], "kept-0", 0.8)
    await give_way(world.servers[3:], file, (await file.history())[1])
    for count in 3, 2:
        assert len(await file.history()) == count
        with pytest.raises(UnavailableError):
            await (await file.revision(at=time)).read()
        await asyncio.sleep(12)


@on_device()
async def test_a_version_that_takes_over_from_a_lost_one_is_checked_again(world, grid):
    file, _ = await edited(world, grid)
    await settled()
    kept = await (server := world.servers[0]).run(KeptList.read(server.server.shares, file.cap.index))
    lost = kept.entries[1]
    for place in lost.header, *(await server.run(kept.undo(lost))).places():
        data = server.drive.files[f"kept-{place.pack:011}"].data
        data[place.offset : place.offset + place.size] = bytes(place.size)
    await scrub([server])
    assert (await server.run(KeptList.read(server.server.shares, file.cap.index))).whole() == kept.entries[2:]
    await settled()
    assert await shelved(server, file) == 3
