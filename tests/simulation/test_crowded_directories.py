"""Many devices add names to one directory, and one of them saves for the others. Waits are in simulated time."""

import asyncio
from functools import partial

import pytest

from tenfold.client.directory.adding.arriving import name_upload
from tenfold.client.directory.entry import State
from tenfold.client.directory.errors import EntryExistsError, InTrashError
from tenfold.client.directory.stored.rows import HOLD_S
from tenfold.client.directory.table import Table
from tenfold.protocol.wire.mailbox_messages import Post
from tenfold.protocol.wire.messages import Announce, Propose, Write
from tests.simulation.crowds import Postmaster
from tests.simulation.loop import KilledError
from tests.simulation.machines import outcome
from tests.simulation.test_combining import combined_versions, is_combined
from tests.simulation.world import simulated


async def crowd_at(world, count, round_trip_s=0.04):
    """A directory, a device of its owner, and so many others."""
    owner = world.device()
    top = (await owner.run(owner.grid.create(directory=True))).cap
    cap = await owner.run((owner.grid.path(top) / "box").mkdir())
    await owner.run(owner.grid.chores.finished())
    devices = [world.device() for _ in range(count)]
    for device in devices:
        device.latency_s = round_trip_s / 2
    return owner.grid.path(top) / "box", owner, [(device, device.grid.path(cap)) for device in devices]


async def all_do(crowd, add):
    return await asyncio.gather(*(outcome(device.run(add(box, n))) for n, (device, box) in enumerate(crowd)))


def create_own(box, number):
    return (box / f"form-{number}").create(b"%d" % number)


async def contents(owner, box):
    async def read():
        return {entry.name: await owner.grid.file(entry.cap).read() for entry in await box.entries()}

    return await owner.run(read())


async def hidden_rows(owner, box):
    async def read():
        return (await Table(owner.grid, (await box.entry()).cap).listing()).hidden

    return await owner.run(read())


def failures(results):
    return [result for result in results if isinstance(result, BaseException)]


@simulated(converges=False)
async def test_forty_devices_far_away_each_add_a_file_within_five_seconds(world):
    box, owner, crowd = await crowd_at(world, 40, 0.2)
    began, before = world.clock(), await owner.run(box.info())
    assert not failures(await all_do(crowd, create_own)) and world.clock() - began < 5
    assert await contents(owner, box) == {f"form-{n}": b"%d" % n for n in range(40)}
    assert not await hidden_rows(owner, box) and (await owner.run(box.info())).mtime_ns > before.mtime_ns


@pytest.mark.parametrize("way", ["mkdir", "empty file", "symlink", "file"])
@simulated(converges=False)
async def test_of_those_who_want_one_name_exactly_one_gets_it(world, way):
    def add(box, number):
        path = box / f"name-{number % 12}"
        ways = {"mkdir": path.mkdir, "empty file": path.create, "symlink": lambda: path.symlink("x")}
        return ways[way]() if way in ways else path.create(b"%d" % number)

    box, owner, crowd = await crowd_at(world, 24)
    results = await all_do(crowd, add)
    winners = [number for number, result in enumerate(results) if not isinstance(result, EntryExistsError)]
    assert sorted(number % 12 for number in winners) == [*range(12)] and len(failures(results)) == 12
    assert combined_versions(world) and len(await owner.run(box.entries())) == 12
    if way == "file":
        assert await contents(owner, box) == {f"name-{n % 12}": b"%d" % n for n in winners}


@simulated(converges=False)
async def test_a_put_in_a_crowd_keeps_the_cap_of_a_file_that_gets_the_name_meanwhile(world):
    box, owner, crowd = await crowd_at(world, 12)
    files = await all_do(crowd, lambda box, number: (box / f"name-{number % 3}").put(b"%d" % number))
    assert len({file.cap for file in files}) == len(await contents(owner, box)) == 3
    assert combined_versions(world) and not await owner.run(box.trash())


@pytest.mark.parametrize("after_s", [0.1, 0.3, 0.5])
@simulated(converges=False)
async def test_no_name_is_confirmed_once_the_directory_has_been_removed(world, after_s):
    box, owner, crowd = await crowd_at(world, 12)
    adding = asyncio.ensure_future(all_do(crowd, create_own))
    await asyncio.sleep(after_s)
    cap = (await owner.run(box.remove(recursive=True))).cap
    then = {entry.name for entry in await owner.run(owner.grid.path(cap).entries())}
    results = await adding
    assert {f"form-{n}" for n, result in enumerate(results) if not isinstance(result, InTrashError)} == then


@pytest.mark.parametrize("delivered", [False, True], ids=["before its write", "before its notice"])
@simulated(converges=False)
async def test_each_name_is_added_once_although_the_combiner_dies(world, delivered):
    box, owner, crowd = await crowd_at(world, 12)
    writes = world.hold(Write, where=is_combined)
    adding = asyncio.ensure_future(all_do(crowd, create_own))
    while not writes.caught:
        await asyncio.sleep(0.001)
    world.hold(Announce, sources=[combiner := writes.caught[0][0]])
    writes.release() if delivered else writes.lift()
    await asyncio.sleep(0.1 * delivered)
    combiner.kill()
    results = await adding
    assert [type(failure) for failure in failures(results)] == [KilledError]
    assert await contents(owner, box) == {
        f"form-{n}": b"%d" % n for n, result in enumerate(results) if not isinstance(result, KilledError)
    }


@pytest.mark.parametrize("seed", range(3))
@simulated(converges=False)
async def test_three_meddling_mailboxes_lose_and_repeat_no_name(world, seed):
    box, owner, crowd = await crowd_at(world, 10 + seed)
    for server in world.holders(owner.grid.file(crowd[0][1].root))[:3]:
        Postmaster(server, world.random, often=0.5)
    results = await all_do(crowd, create_own)
    assert not failures(results)
    assert await contents(owner, box) == {f"form-{n}": b"%d" % n for n in range(len(crowd))}


@simulated(converges=False, protocol_6=False)
async def test_nothing_is_offered_while_older_releases_may_take_part(world):
    _, _, crowd = await crowd_at(world, 8)
    posts = world.hold(Post)
    assert not failures(await all_do(crowd, create_own)) and not posts.caught


@simulated(converges=False)
async def test_an_upload_is_not_given_up_by_a_device_that_has_to_wait_for_its_turn_too(world):
    async def upload():
        directory = uploader.grid.directory(place.root)
        async with directory.expecting(directory.new_entry("form")) as arrival:
            await arrival.file.create(b"text", None, new_key=True)
            renewals = world.hold(Write, Propose, sources=[uploader])
            await asyncio.sleep(HOLD_S[State.EXPECTED] + 12)
            renewals.lift()
            await directory.edit(partial(name_upload, arrival=arrival, replace=False, keep_cap=False))

    box, owner, [(uploader, place)] = await crowd_at(world, 1)
    adding = uploader.run(upload())
    await asyncio.sleep(2)
    await owner.run(box.entries())
    discards = world.hold(Write, Propose, sources=[owner])
    await asyncio.sleep(HOLD_S[State.EXPECTED] + 3)
    discards.release()
    await adding
    assert discards.caught and await contents(owner, box) == {"form": b"text"}
