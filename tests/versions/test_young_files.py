"""A burst of rewrites must leave a file that is under a day old something to go back to."""

import asyncio
from contextlib import suppress

from tenfold.errors import RefusedError
from tests.versions.helpers import contents, on_device, settled
from tests.versions.test_keeping import publish


async def check_burst(world, grid, size):
    await publish(world, grid, quotas={grid.peers.key: 1_000_000})
    texts = [world.random.randbytes(size) for _ in range(4)]
    files = [await grid.create(text) for text in texts]
    for pause_s in 1, 10, 10, 10:
        await asyncio.sleep(pause_s)
        for file in files:
            with suppress(RefusedError):
                await file.replace(world.random.randbytes(size))
    await settled()
    assert [text in await contents(file) for file, text in zip(files, texts, strict=True)] == [True] * 4


@on_device()
async def test_a_young_files_first_version_outlasts_a_burst(world, grid):
    await check_burst(world, grid, 80_000)


@on_device()
async def test_so_it_does_if_the_first_versions_alone_pass_the_allowance(world, grid):
    await check_burst(world, grid, 180_000)


@on_device()
async def test_nothing_gives_way_to_a_first_version_that_cannot_stay(world, grid):
    await publish(world, grid, quotas={grid.peers.key: 1_000_000})
    note = await grid.create(b"0")
    for text in b"1", b"2":
        await note.replace(text)
    await (await grid.create(world.random.randbytes(550_000))).replace(b"other")
    await settled()
    assert await contents(note) == [b"0", b"1", b"2"]
