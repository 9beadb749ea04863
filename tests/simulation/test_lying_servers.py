"""Three servers lie while the other seven respond."""

import asyncio

import pytest

from tenfold.errors import UnavailableError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import Report, Write
from tests.simulation.liars import LIES, Liar
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


@simulated(seeds=range(3))
async def test_a_read_waits_for_the_answers_that_outvote_three_liars(world):
    """Three liars pretend to store v2 and three honest servers miss it. Those six answer first."""
    file = await world.device().create(b"v1")
    await asyncio.sleep(5)
    world.network.partition(world.servers, world.servers)
    holders = world.holders(file)
    for server in holders[:3]:
        Liar(server, world.random, ["pretend"])
    world.network.partition([file.device], holders[3:6])
    await file.write(0, b"v2")
    slow = world.hold(Report, sources=holders[6:])
    reading = (await world.device().open(file.cap)).read()
    await asyncio.sleep(2)
    assert not reading.done()
    slow.release()
    assert await reading == b"v2"


@simulated()
async def test_a_device_never_goes_below_a_version_that_it_has_seen_saved(world):
    """With only four in reach, liars among them could outvote anything but the device's own memory."""
    file = await world.device().create(b"v1")
    await asyncio.sleep(5)
    world.network.partition(world.servers, world.servers)
    holders = world.holders(file)
    Liar(holders[0], world.random, ["pretend"])
    world.lose_notices()
    missed = world.hold(Write, targets=holders[1:4])
    await file.write(0, b"v2")
    missed.lift()
    world.isolate(file.device, *holders[:4])
    assert isinstance(await outcome(file.read()), UnavailableError)


@simulated(seeds=range(5))
async def test_a_writer_checks_what_it_fetches_before_it_signs(world):
    content = bytearray(world.random.randbytes(9 * CHUNK_BYTES))
    file = await world.device().create(bytes(content))
    for server in world.holders(file)[:3]:
        server.latency_s /= 10
        Liar(server, world.random, ["garble"])
    for offset in range(100, len(content), 2 * CHUNK_BYTES):
        await (await world.device().open(file.cap)).write(offset, b"edit")
        content[offset : offset + 4] = b"edit"
    assert await (await world.device().open(file.cap)).read() == content


@pytest.mark.parametrize("lie", LIES)
@simulated(seeds=range(3))
async def test_racing_appends_all_succeed_beside_three_liars(world, lie):
    file = await world.device().create()
    for server in world.random.sample(world.servers, 3):
        Liar(server, world.random, [lie])

    async def append(letter):
        own = await world.device().open(file.cap)
        for _ in range(4):
            await own.append(letter)
            assert letter in await own.read()

    await asyncio.gather(*map(append, (b"a", b"b", b"c")))
    assert sorted(await file.read()) == sorted(b"abc" * 4)


@simulated(seeds=range(3))
async def test_an_append_that_liars_store_but_disown_is_not_applied_again(world):
    """The phone builds on it, so by the time that it reaches the other six they refuse it too, as stale."""
    laptop = await world.device().create(b"_")
    holders = world.holders(laptop)
    for server in holders[:3]:
        Liar(server, world.random, ["disown"])
    delayed = world.hold(Write, sources=[laptop.device], targets=holders[4:])
    saving = laptop.append(b"L")
    await asyncio.sleep(0.1)
    phone = await world.device().open(laptop.cap)
    await phone.append(b"P")
    await phone.append(b"Q")
    delayed.release()
    await saving
    assert await phone.read() == b"_LPQ"
