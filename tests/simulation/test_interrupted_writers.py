"""A device with a stream of edits needs one turn after a rival's save, and not one for each batch."""

import asyncio
from unittest import mock

from tenfold.client.write.line import MAX_IN_FLIGHT
from tenfold.errors import OutcomeUnknownError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.peers import timing
from tenfold.protocol.wire.messages import TURN_WAIT_S, Announce, Fetch, Propose, Stored, Withdraw, Write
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


@simulated(converges=False)
async def test_one_turn_carries_a_backlog_of_many_batches_although_rivals_wait(world):
    """Each batch after the first needs chunks, while its base is still on its way."""
    file, (first, second) = await writer_and_rivals(world, 2, 8 << 20)
    await first.write(100, b"rival")
    slow = world.hold(Write, Propose, sources=[file.device])
    saves = [file.write(10 * CHUNK_BYTES * number + 1, b"e" * 9 * CHUNK_BYTES) for number in range(1, 200)]
    await asyncio.sleep(0.5)
    slow.release()
    await saves[0]
    between = await second.write(200, b"rival")
    sequences = {stat.sequence for stat in await asyncio.gather(*saves)}
    assert len(sequences) > MAX_IN_FLIGHT + 1 and max(sequences) < between.sequence
    assert (await second.read(CHUNK_BYTES)).count(b"e") == 199 * 9 * CHUNK_BYTES


async def shared_turn_with_a_rival_behind(world):
    """The writer's claim has left, and the rival's is about to."""
    file, (first, second) = await writer_and_rivals(world, 2)
    slow = world.hold(Write, sources=[file.device])
    saves = await stream(file, 3, 0.05)
    await first.write(100, b"rival")
    slow.release()
    await asyncio.sleep(0.055)
    return file, saves, second


@simulated(converges=False)
async def test_the_last_notice_of_a_turn_ends_it(world):
    file, saves, rival = await shared_turn_with_a_rival_behind(world)
    world.hold(Withdraw, sources=[file.device])
    began_s = world.clock()
    await rival.write(200, b"rival")
    assert all(save.done() for save in saves) and world.clock() - began_s < 0.25


@simulated(converges=False)
async def test_and_confirms_the_versions_before_it_if_their_own_come_too_late(world):
    file, saves, rival = await shared_turn_with_a_rival_behind(world)
    late, claims = world.hold(Announce, sources=[file.device], where=lambda notice: not notice.ends_turn), []
    unwritten = world.hold(Write, sources=[rival.device])
    other = rival.write(200, b"rival")
    await asyncio.sleep(0.3)
    world.hold(Propose, sources=[file.device], where=claims.append)
    assert not any(save.done() for save in saves)
    late.release()
    await asyncio.gather(*saves)
    unwritten.release()
    await other
    assert not claims and (await rival.read()).count(b"edit") == 3


@simulated(converges=False)
async def test_a_near_writer_does_not_wait_a_second_for_a_busy_one_whose_route_has_grown(world):
    far, [near] = await writer_and_rivals(world, 1, 4 << 20)
    far.device.latency_s = 0.2
    streaming, waits_s = asyncio.create_task(stream(far, 200, 0.1)), []
    await asyncio.sleep(2)
    while not streaming.done():
        began_s = world.clock()
        await near.write(100, b"rival")
        waits_s.append(world.clock() - began_s)
        await asyncio.sleep(world.random.uniform(0.2, 1))
    await asyncio.gather(*await streaming)
    assert max(waits_s) < 1


@simulated(converges=False)
async def test_a_claim_keeps_its_place_while_it_is_sent_again_after_a_long_wait(world):
    file, (slow, first, second) = await writer_and_rivals(world, 3)
    world.patches.enter_context(mock.patch.object(timing, "turn_s", lambda *_: TURN_WAIT_S + 0.12))
    world.hold(Write, sources=[slow.device])
    never, saves = slow.write(0, b"never"), []
    for device in first, second:
        await asyncio.sleep(0.1)
        saves.append(device.write(100, b"rival"))
    earlier, later = await asyncio.gather(*saves)
    assert earlier.sequence < later.sequence and await file.read(100, 5) == b"rival"
    never.cancel()


@simulated(converges=False)
async def test_a_writer_whose_saves_fail_adds_little_for_lagging_holders_to_fetch(world):
    file, _ = await writer_and_rivals(world, 0)
    unheard = world.hold(Stored, sources=world.servers[:4])
    assert isinstance(await outcome(file.write(0, b"unconfirmed")), OutcomeUnknownError)
    runs = []
    world.hold(Write, where=lambda write: runs.append(len(write.runs)))
    saves = await stream(file, 30, 0)
    await asyncio.sleep(1)
    assert runs == [1] * 10
    unheard.release()
    assert len({stat.version for stat in await asyncio.gather(*saves)}) <= 3
