"""However many files have been deleted, the grid goes on, and they stay deleted."""

import asyncio

import pytest

from tenfold.errors import DeletedError
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


@pytest.fixture(autouse=True)
def small_graveyards(monkeypatch):
    monkeypatch.setattr("tenfold.store.cleaner.DEAD_ROW_BYTES", 0)
    monkeypatch.setattr("tenfold.store.graves.PLOT_GRAVES", 4)
    monkeypatch.setattr("tenfold.store.files.CACHED_BYTES", 0)


def in_memory(server):
    return len(server.server.store.heads(b"", b"\xff" * 33, 1000))


@simulated()
async def test_deleted_files_do_not_count_against_a_servers_memory(world):
    for server in world.servers:
        server.server.quota.max_row_bytes = 800
    device = world.device()
    for _ in range(3):
        for _ in range(8):
            await (await device.create(b"x")).delete()
        await asyncio.sleep(120)
    assert not any(map(in_memory, world.servers))


@simulated()
async def test_a_buried_file_stays_deleted_on_new_disks_when_its_old_shares_return(world):
    device = world.device()
    files = [await device.create(b"secret") for _ in range(9)]
    await asyncio.sleep(20)
    away, others = world.servers[:3], world.servers[3:]
    backups = [server.clone() for server in away]
    for file in files:
        await file.delete()
    await asyncio.sleep(120)
    for server in others:
        server.wipe()
        server.start()
        await asyncio.sleep(120)
        assert server.server.membership.ready and not in_memory(server)
    for server, backup in zip(away, backups, strict=True):
        server.revert(backup)
        server.start()
    await asyncio.sleep(120)
    for file in files:
        assert isinstance(await outcome((await world.device().open(file.cap)).read()), DeletedError)
        for server in world.servers:
            assert [copy.header.deleted for copy in (await server.state(file.cap.index)).copies] == [True]


@simulated()
async def test_a_deletion_frees_its_space_although_every_holder_is_killed_just_afterwards(world):
    file = await world.device().create(b"x")
    await file.delete()
    await asyncio.sleep(0.2)
    for server in world.servers:
        server.kill()
    for server in world.servers:
        server.start()
    await asyncio.sleep(60)
    hand = Hand(world, file)
    for server in hand.holders:
        state = await hand.look(server)
        assert state.floor() == state.head.version
