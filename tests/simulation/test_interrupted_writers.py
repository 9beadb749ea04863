"""A device with a stream of edits needs one turn after a rival's save, and not one for each batch."""

import asyncio

from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import Fetch, Propose, Write
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened
from tests.simulation.world import simulated


async def writer_and_rivals(world, count, size=1 << 20):
    for server in world.servers:
        server.latency_s = 0.02
    file = await created(world, bytes(size))
    await file.write(0, b"takes a claim")
    return file, [await opened(world, file.cap) for _ in range(count)]


async def stream(file, count, gap_s):
    saves = []
    for number in range(1, count + 1):
        saves.append(file.write(20_000 * number, b"edit"))
        await asyncio.sleep(gap_s)
    return saves


@simulated(seeds=range(2), converges=False)
async def test_overtaken_versions_and_the_edits_behind_them_share_one_turn(world):
    file, (first, second) = await writer_and_rivals(world, 2)
    slow, claims = world.hold(Write, sources=[file.device]), set()
    world.hold(Propose, sources=[file.device], where=lambda request: claims.add(request.claim))
    saves = await stream(file, 30, 0.01)
    await first.write(100, b"rival")
    slow.release()
    await asyncio.sleep(0.055)
    await asyncio.gather(second.write(200, b"rival"), *saves)
    content = await second.read()
    assert (content.count(b"edit"), content.count(b"rival")) == (30, 2)
    assert max(save.result().sequence for save in saves) < saves[0].result().sequence + 8 and len(claims) <= 1


@simulated(converges=False)
async def test_edits_join_a_batch_that_waits_for_its_turn(world):
    file, [other] = await writer_and_rivals(world, 1)
    other.device.host.loop.call_soon(other.file.expect_edit)  # Its edits then run in a task of their own.
    slow = world.hold(Propose)
    saves = await stream(other, 1, 4)
    saves += await stream(other, 10, 0.01)
    slow.release()
    assert len({stat.version for stat in await asyncio.gather(*saves)}) == 1
    assert (await file.read()).count(b"edit") == 10


@simulated(converges=False)
async def test_none_joins_a_batch_that_would_end_with_its_caller(world):
    file, [other] = await writer_and_rivals(world, 1)
    slow = world.hold(Write)
    first = other.device.run(asyncio.wait_for(other.file.write(100, b"given up"), 0.2))
    await asyncio.sleep(0.005)
    saves = await stream(other, 3, 0.005)
    assert isinstance(await outcome(first), TimeoutError)
    slow.release()
    await asyncio.gather(*saves)
    assert (await file.read()).count(b"edit") == 3


@simulated(converges=False)
async def test_a_backlog_fetches_its_chunks_once_although_a_rival_saves_meanwhile(world):
    """They are more than the cache usually holds."""
    file, [rival] = await writer_and_rivals(world, 1, 4 << 20)
    slow, fetches = world.hold(Write, sources=[file.device]), []
    saves = []
    for number in range(1, 180):
        saves.append(file.write(5 * CHUNK_BYTES * number - 2, b"edit"))
        await asyncio.sleep(0.003)
    await rival.write(100, b"rival")
    world.hold(Fetch, sources=[file.device], where=fetches.append)
    slow.release()
    await asyncio.gather(*saves)
    assert (await rival.read()).count(b"edit") == 179 and len(fetches) < 20


@simulated(converges=False)
async def test_a_far_device_does_not_hold_its_turn_for_them(world):
    file, [rival] = await writer_and_rivals(world, 1)
    far = await opened(world, file.cap)
    far.device.latency_s = 0.2
    await far.write(0, b"takes a claim")
    slow, writes = world.hold(Write, sources=[far.device]), []
    saves = await stream(far, 8, 0.2)
    await rival.write(100, b"rival")
    slow.release()
    world.hold(Write, sources=[far.device], where=writes.append)
    await asyncio.gather(*saves)
    assert not writes[0].more
