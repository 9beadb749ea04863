"""Edits that queue behind a save fetch ahead from its base, and must not bring back what that save changed."""

import asyncio
import random

import pytest

import tenfold


@pytest.mark.parametrize("seed", range(4))
async def test_queued_edits_near_one_another_agree_with_a_plain_file(shared_grid, seed):
    rng = random.Random(seed)
    plain = bytearray(rng.randbytes(4 << 20))
    async with tenfold.connect(shared_grid.home) as grid:
        file = await grid.create(bytes(plain))
        for _ in range(100):
            near, saves = rng.randrange(len(plain)), []
            for _ in range(3):
                offset, data = min(len(plain), near + rng.randrange(6000)), rng.randbytes(rng.randint(1, 3000))
                plain[offset : offset + len(data)] = data
                saves.append(asyncio.create_task(file.write(offset, data)))
                await asyncio.sleep(0)
            await asyncio.gather(*saves)
        assert await file.read() == plain


@pytest.mark.parametrize("seed", range(2))
async def test_staggered_edits_whose_fetches_are_several_versions_old_agree_with_a_plain_file(
    shared_grid, seed, monkeypatch
):
    monkeypatch.setattr("tenfold.net.link.FAR_S", 0)
    rng = random.Random(seed)
    plain = bytearray(rng.randbytes(4 << 20))
    async with tenfold.connect(shared_grid.home) as grid:
        file = await grid.create(bytes(plain))
        for _ in range(40):
            near, saves = rng.randrange(len(plain)), []
            for _ in range(12):
                offset, data = min(len(plain), near + rng.randrange(40_000)), rng.randbytes(rng.randint(1, 6000))
                plain[offset : offset + len(data)] = data
                saves.append(asyncio.create_task(file.write(offset, data)))
                for _ in range(rng.randrange(8)):
                    await asyncio.sleep(0)
            await asyncio.gather(*saves)
        assert await file.read() == plain
