"""A read error may pass, so it costs no earlier version. One that stays is mended from the other holders."""

import asyncio

import pytest

from tenfold.client.api.health import repair
from tenfold.errors import UnavailableError
from tenfold.store.errors import StoreError
from tenfold.store.store import Store
from tests.simulation.disk import SECTOR_BYTES, SimDisk
from tests.versions.helpers import contents, kept_bytes, on_device, settled, shelved
from tests.versions.test_mending import edited

PARTS = {"all": slice(None), "records": slice(2, 3), "end": slice(-1, None)}


def fail_reads(servers, prefix, part="all"):
    """Returns the files in which they do."""
    files = [file for server in servers for name, file in server.drive.files.items() if name.startswith(prefix)]
    for file in files:
        file.unreadable = set(range(0, len(file.data), SECTOR_BYTES)[PARTS[part]])
    return files


def heal(files):
    for file in files:
        file.unreadable.clear()


async def scrub(servers):
    for server in servers:
        await server.run(server.server.history.scrub(lambda _: asyncio.sleep(0)))


async def rewritten(world, grid):
    file = await grid.create(*(texts := [world.random.randbytes(100_000)]))
    for _ in range(3):
        texts.append(world.random.randbytes(100_000))
        await file.replace(texts[-1])
    return file, texts


@pytest.mark.parametrize("part", PARTS)
@on_device()
async def test_errors_that_pass_erase_nothing_on_the_shelf(world, grid, part):
    file, texts = await rewritten(world, grid)
    await settled()
    failing = fail_reads(world.servers[:8], "kept-0", part)
    await scrub(world.servers)
    await settled()
    heal(failing)
    await repair(grid.peers, file.cap.index)
    assert [await shelved(server, file) for server in world.servers] == [3] * 10 and await contents(file) == texts


@on_device()
async def test_nor_a_version_that_was_about_to_be_put_there(world, grid):
    file, texts = await rewritten(world, grid)
    await asyncio.sleep(20)
    failing = fail_reads(world.servers[:8], "pack")
    await settled()
    heal(failing)
    await settled()
    await repair(grid.peers, file.cap.index)
    assert [await shelved(server, file) for server in world.servers] == [3] * 10 and await contents(file) == texts


@pytest.mark.parametrize("part", PARTS)
@on_device()
async def test_errors_that_stay_are_mended(world, grid, part):
    file, _ = await rewritten(world, grid)
    await settled()
    for server in world.servers[:3]:  # Each then begins a new pack.
        server.kill()
        server.start()
    await asyncio.sleep(20)
    fail_reads(world.servers[:3], "kept-0", part)
    await scrub(world.servers)
    await settled()
    assert [await shelved(server, file) for server in world.servers] == [3] * 10


@on_device()
async def test_a_list_that_cannot_be_read_is_still_erased(world, grid):
    file, _ = await edited(world, grid)
    await settled()
    fail_reads(world.servers, "kept-0")
    await file.forget_history()
    await asyncio.sleep(5)
    assert not any(map(kept_bytes, world.servers))


@on_device()
async def test_a_server_that_can_read_neither_table_does_not_start(world, grid):
    file, _ = await edited(world, grid)
    await settled()
    (server := world.servers[0]).kill()
    failing = fail_reads([server], "kept-table")
    with pytest.raises(StoreError, match="fails to read kept-table"):
        Store.open(SimDisk(server.drive, asyncio.get_running_loop()))
    heal(failing[:1])
    server.start()
    await world.until(lambda: server.server)
    assert await shelved(server, file) == 3


@on_device()
async def test_errors_that_pass_cost_no_version_that_is_replaced_meanwhile(world, grid):
    file = await grid.create(text := world.random.randbytes(400_000))
    await asyncio.sleep(20)
    failing = fail_reads(world.servers[:8], "pack")
    with pytest.raises(UnavailableError):
        await (device := world.device()).run(device.grid.file(file.cap).read())
    await file.replace(b"new")
    await asyncio.sleep(1)
    heal(failing)
    await settled()
    assert await contents(file) == [text, b"new"]
