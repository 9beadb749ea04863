"""An earlier version whose holders confirmed it while they lacked some of its chunks."""

import asyncio
import random

import pytest

from model.lending import RULES, exhaust_lending
from tenfold.protocol.wire.history_messages import GetKept
from tenfold.protocol.wire.messages import Look
from tests.versions.helpers import contents, on_device, settled, shelved
from tests.versions.test_mending import empty_and_wait
from tests.versions.test_thin_versions import save


@pytest.mark.parametrize("lost", [1, 2, 3])
@on_device()
async def test_a_version_outlasts_lost_disks_although_others_missed_each_of_its_edits(world, grid, lost):
    file = await grid.create(text := world.random.randbytes(400_000))
    await asyncio.sleep(5)
    holders, unrepaired = world.holders(file), world.hold(Look, sources=world.servers)
    await save(world, file.write(0, b"1"), holders[7:])
    await save(world, file.write(300_000, b"2"), holders[4:7])
    edited = await file.read()
    await file.replace(b"3")
    unrepaired.release()
    await empty_and_wait(grid, holders[:lost])
    await settled()
    await settled()
    assert await contents(file) == [text, edited, b"3"]


async def miss_edits_at_random(world, grid):
    rng = random.Random(world.random.random())
    file = await grid.create(text := rng.randbytes(rng.choice([30_000, 400_000, 1_200_000])))
    await asyncio.sleep(5)
    unrepaired, unlisted = (world.hold(kind, sources=world.servers) for kind in (Look, GetKept))
    texts, edited = [text], bytearray(text)
    for _ in range(rng.randrange(1, 3)):
        for _ in range(rng.randrange(2, 5)):
            at, data = rng.randrange(len(edited)), rng.randbytes(rng.choice([1, 9000]))
            edited[at : at + len(data)] = data
            await save(world, file.write(at, data), rng.sample(world.servers, 3))
        texts += bytes(edited), rng.randbytes(30_000)
        await save(world, file.replace(texts[-1]), rng.sample(world.servers, rng.choice([0, 3])))
        edited = bytearray(texts[-1])
    await asyncio.sleep(rng.choice([0, 100]))
    unrepaired.release()
    for server in rng.sample(world.servers, 3):
        server.wipe()
        server.start()
    unlisted.release()
    await asyncio.sleep(400)
    assert await contents(file) == texts
    assert [await shelved(server, file) for server in world.servers] == [len(texts) - 1] * 10


@on_device(seeds=range(4))
async def test_so_do_all_whichever_three_miss_each_edit_and_whichever_three_disks_are_lost(world, grid):
    await miss_edits_at_random(world, grid)


def test_in_the_model_every_chunk_comes_back():
    result = exhaust_lending(edits=4)
    assert not result.failure and result.saves > 100


@pytest.mark.parametrize("rule", RULES)
def test_the_model_fails_without_any_one_rule(rule):
    assert exhaust_lending(edits=3, without=rule).failure == "lost"
