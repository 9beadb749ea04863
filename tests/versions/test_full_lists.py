"""Repair where versions give way, because a file has too many or its owner's allowance is full."""

import asyncio
import random
from itertools import product

import pytest

from model.thinning import RULES, exhaust_thinning
from tenfold.client.api.health import repair
from tenfold.errors import UnavailableError
from tenfold.protocol.file import keeping
from tenfold.protocol.wire.history_messages import GetKept
from tenfold.protocol.wire.messages import Fetch, Write
from tenfold.server.history.lists import KeptList
from tests.versions.helpers import contents, later, moment, on_device, settled, shelved
from tests.versions.test_keeping import publish
from tests.versions.test_mending import empty_and_wait, spoil, until_up

MOST = 8
PERIOD_US = 1 << 30


@pytest.fixture
def short_lists(monkeypatch):
    monkeypatch.setattr(keeping, "MAX_VERSIONS", MOST)


async def shelves(world, file):
    """The distinct lists."""
    lists = [await server.run(KeptList.read(server.server.shares, file.cap.index)) for server in world.holders(file)]
    return {tuple((entry.kept.sequence, entry.is_whole) for entry in kept.entries) for kept in lists}


async def save(world, file, count, size=5000):
    for _ in range(count):
        await file.replace(text := world.random.randbytes(size))
        await asyncio.sleep(1)
    return text


async def miss_a_lasting_version(world, grid, file, away, size=5000):
    """Those servers keep the version before it, which all others drop since it lasted only a moment."""
    await file.replace(world.random.randbytes(size))
    await asyncio.sleep(0.2)
    for server in away:
        server.kill()
    text = await save(world, file, 1, size)
    for machine in world.network.machines.values():
        machine.skew_s += PERIOD_US / 10**6
    await save(world, file, 1, size)
    for server in away:
        server.start()
    await settled()
    await settled()
    return text


@pytest.mark.usefixtures("short_lists")
@on_device()
async def test_a_holder_with_a_full_list_gets_a_missed_version_in_the_place_of_a_lower_one(world, grid):
    await save(world, file := await grid.create(b""), 3 * MOST)
    text = await miss_a_lasting_version(world, grid, file, world.servers[:2])
    assert [len(shelf) for shelf in await shelves(world, file)] == [MOST] and text in await contents(file)


@on_device()
async def test_a_holder_at_the_end_of_an_allowance_gets_a_missed_version_and_then_rests(world, grid):
    await publish(world, grid, quotas={grid.peers.key: 1_105_000})
    await save(world, file := await grid.create(b"0"), 3 * MOST, 150_000)
    text = await miss_a_lasting_version(world, grid, file, world.servers[:2], 150_000)
    (shelf,) = await shelves(world, file)
    assert len(shelf) < 2 * MOST and text in await contents(file)
    fetched = []
    world.hold(Fetch, sources=world.servers, where=fetched.append)
    await repair(grid.peers, file.cap.index)
    assert not fetched


@pytest.mark.usefixtures("short_lists")
@on_device()
async def test_a_version_that_has_given_way_on_all_but_two_holders_is_not_listed(world, grid):
    await save(world, file := await grid.create(b""), 3 * MOST)
    world.hold(GetKept, sources=world.servers)
    text = await miss_a_lasting_version(world, grid, file, world.servers[:2])
    assert len(await shelves(world, file)) == 2
    assert len(texts := await contents(file)) == MOST + 1 and text in texts


@pytest.mark.usefixtures("short_lists")
@on_device()
async def test_an_emptied_holder_fetches_only_the_versions_that_the_others_are_going_to_keep(world, grid):
    await save(world, file := await grid.create(b"0"), 3 * MOST)
    fetched = set()
    world.hold(Fetch, sources=world.servers, where=lambda fetch: fetch.kept and fetched.add(fetch.version))
    await empty_and_wait(grid, world.servers[:1])
    await settled()
    assert len(await shelves(world, file)) == 1 and len(fetched) == MOST


@pytest.mark.usefixtures("short_lists")
@on_device()
async def test_after_random_damage_all_holders_have_one_whole_list_of_saved_versions(world, grid):
    rng, file, texts = random.Random(world.random.random()), await grid.create(b"0"), [b"0"]
    for _ in range(6):
        for _ in range(rng.randrange(2, 2 * MOST)):
            missed = world.hold(Write, targets=rng.sample(world.servers, rng.randrange(1, 4)))
            texts.append(rng.randbytes(rng.choice([9, 5000, 40_000, 300_000])) + rng.choice([b"", texts[-1][:50_000]]))
            await file.replace(texts[-1])
            missed.lift()
            await asyncio.sleep(rng.choice([0, 0, 0.3, 2, 20]))
        await repair(grid.peers, file.cap.index)
        for server in (victims := rng.sample(world.servers, 3)):
            if (harm := rng.choice(["none", "wipe", "kept-0", "kept-table"])) == "wipe":
                server.wipe()
            else:
                spoil(server, harm, rng.random())
                server.kill()
            server.start()
        await until_up(grid, victims)
    await settled()
    await repair(grid.peers, file.cap.index)
    assert len(await shelves(world, file)) == 1
    assert [await shelved(server, file) for server in world.servers] == [MOST] * 10
    assert len(found := await contents(file)) == MOST + 1 and found == [text for text in texts if text in found]


@on_device()
async def test_a_holder_with_a_full_disk_gets_a_missed_version_in_the_place_of_older_ones_and_then_rests(world, grid):
    async def save_hourly(count):
        for _ in range(count):
            await save(world, file, 1, 1 << 20)
            await later(world, 0.1, reviewed=False)
            await settled()

    async def sequences(server):
        kept = await server.run(KeptList.read(server.server.shares, file.cap.index))
        return [entry.kept.sequence for entry in kept.entries]

    (small := world.servers[0]).kill()
    small.drive.capacity_bytes = 12 << 20
    small.start()
    file = await grid.create(b"0")
    await save_hourly(18)
    small.kill()
    await save_hourly(8)
    small.start()
    await save_hourly(1)
    await repair(grid.peers, file.cap.index)
    own, everything = await sequences(small), await sequences(world.servers[1])
    assert len(own) < len(everything) and own[-10:] == everything[-10:]
    fetched = []
    world.hold(Fetch, sources=[small], where=fetched.append)
    await repair(grid.peers, file.cap.index)
    assert not fetched


async def give_way(servers, file, revision):
    async def drop(shares):
        async with KeptList.changing(shares, file.cap.index) as kept:
            await kept.drop(revision.header.id)

    for server in servers:
        await server.run(drop(server.server.shares))


async def heard_in_order(world, call):
    """A reader does not wait for the last three lists if the first seven agree."""
    asyncio.get_running_loop().call_later(0.1, world.hold(GetKept, targets=world.servers[3:]).release)
    return await call


@pytest.mark.parametrize(("left", "rotten"), [(0, 0), (2, 0), (3, 0), (3, 1), (4, 1)])
@on_device()
async def test_a_version_that_most_holders_lack_counts_only_while_it_can_be_read(world, grid, left, rotten):
    file = await grid.create(b"0")
    text = await save(world, file, 1)
    then = await moment(grid)
    await file.replace(b"2")
    await settled()
    await give_way(world.servers[left:], file, (await file.history())[1])
    for server, at in product(world.servers[:rotten], (0.1, 0.2)):
        spoil(server, "kept-0", at)
    kept = [b"0", text][: 1 + (left - rotten >= 3)]
    assert await heard_in_order(world, contents(file)) == [*kept, b"2"]
    if text in kept:
        revision = await heard_in_order(world, file.revision(at=then))
        assert (await revision.read(), revision.doubt) == (text, "")
    else:
        with pytest.raises(UnavailableError, match="not kept"):
            await heard_in_order(world, file.revision(at=then))


@on_device()
async def test_an_oldest_version_that_two_holders_have_is_not_listed_and_is_unavailable(world, grid):
    file = await grid.create(b"0")
    then = await moment(grid)
    await file.replace(b"1")
    await settled()
    await give_way(world.servers[2:], file, oldest := (await file.history())[-1])
    assert await heard_in_order(world, contents(file)) == [b"1"]
    for which in {"at": then}, {"version": oldest.version}:
        with pytest.raises(UnavailableError, match="fewer than three of its shares"):
            await (await heard_in_order(world, file.revision(**which))).read()


@on_device(seeds=range(3))
async def test_every_listed_version_can_be_read_although_holders_cut_an_allowance_differently(world, grid):
    await publish(world, grid, quotas={grid.peers.key: 1_000_000})
    rng, file = random.Random(world.random.random()), await grid.create(b"0")
    await later(world, 2, reviewed=False)
    for _ in range(3):
        for _ in range(12):
            missed = world.hold(Write, targets=rng.sample(world.servers, 2))
            await file.replace(rng.randbytes(rng.choice([9, 5000, 40_000, 200_000])))
            missed.lift()
            await asyncio.sleep(rng.choice([0, 0, 0.3, 2, 20]))
        await settled()
        await empty_and_wait(grid, rng.sample(world.servers, 2))
        await settled()
        assert (await contents(file))[0] == b"0"


def test_in_the_model_all_holders_end_with_the_list_of_one_who_missed_nothing():
    result = exhaust_thinning(saves=4, moments=6, losses=1)
    assert not result.failure and result.saves > 1000


@pytest.mark.parametrize(("rule", "failure"), [*zip(RULES, ["dropped", "thin", "chased", "unreadable"], strict=True)])
def test_the_model_fails_without_any_one_rule(rule, failure):
    assert exhaust_thinning(saves=5, moments=8, losses=0, without=rule).failure == failure
