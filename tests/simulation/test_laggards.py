"""Holders that have missed unsaved versions of a busy file, and without which nothing more can be saved."""

import asyncio
from unittest import mock

from tenfold.errors import OutcomeUnknownError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import GetHashes, Look, Write
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.server.limits.pool import Pool
from tenfold.server.repair.supply import Intake
from tenfold.server.serving.backlog import KEPT_S
from tenfold.server.serving.bases import CATCH_UP_S
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened
from tests.simulation.world import simulated


async def missed_by(world, servers, file, chunks):
    """The outcome of one edit of those chunks, whose writes never reach these servers."""

    async def scatter(draft):
        for at in chunks:
            await draft.write(at * CHUNK_BYTES, content)

    content, missed = world.random.randbytes(CHUNK_BYTES), world.hold(Write, targets=servers)
    result = await outcome(file.edit(scatter))
    missed.lift()
    return result


async def left_behind(world, size, *edits, claimed=False):
    """A file, and four far holders that have missed those edits, none of which is saved."""
    file = await created(world, world.random.randbytes(size))
    await asyncio.sleep(5)
    laggards = world.servers[:4]
    for server in world.servers:
        server.latency_s = 0.125 if server in laggards else 0.02
    unasked = world.hold(Look, sources=laggards)
    for chunks in edits:
        writer = await opened(world, file.cap)
        assert isinstance(await missed_by(world, laggards, writer, chunks), OutcomeUnknownError)
    if claimed:
        await missed_by(world, world.servers, await opened(world, file.cap), [0])
    unasked.release()
    return file, laggards


def slow_fetches(world, wait_s):
    """Returns those that have begun."""

    async def records(*arguments, fetch=Intake.records):
        begun.append(asyncio.get_running_loop())
        await asyncio.sleep(wait_s)
        return await fetch(*arguments)

    begun = []
    world.patches.enter_context(mock.patch.object(Intake, "records", records))
    return begun


@simulated(converges=False, bandwidth_bytes_s=2000)
async def test_a_slow_routine_repair_of_a_superseded_version_does_not_hold_up_the_base_of_a_write(world):
    file = await created(world, world.random.randbytes(1 << 20))
    laggards = world.servers[:4]
    for pair in laggards[:2], laggards[2:]:
        await missed_by(world, pair, file, range(0, 256, 2))
        await asyncio.sleep(10)
        await file.write(0, b"all ten take this, on a saved base")
    lost = world.hold(Write, targets=laggards)
    saving = file.write(0, b"six get this at first")
    await asyncio.sleep(1)
    lost.lift()
    await asyncio.wait_for(saving, 15)


@simulated(seeds=range(2), converges=False)
async def test_one_slow_fetch_makes_them_current_although_the_file_has_moved_on(world):
    file, _ = await left_behind(world, 1 << 20, [0])
    slow_fetches(world, 3 * CATCH_UP_S)
    saves = []
    for number in range(1, 13):
        saves.append((await opened(world, file.cap)).write(number * CHUNK_BYTES, b"a new device's edit"))
        await asyncio.sleep(3)
    assert all(save.done() for save in saves)
    await asyncio.gather(*saves)
    assert (await file.read()).count(b"a new device's edit") == 12


@simulated(converges=False)
async def test_a_write_does_not_wait_while_they_fetch_each_older_unsaved_version(world):
    world.patches.enter_context(mock.patch("tenfold.protocol.file.recovery.LIARS", 6))  # As if most had come late.
    begun = slow_fetches(world, 3)
    file, laggards = await left_behind(world, 1 << 20, *([at] for at in range(12)), claimed=True)
    await world.until(lambda: len(set(begun)) == len(laggards), 120)
    await asyncio.wait_for(file.write(100, b"saved"), 15)


@simulated(converges=False)
async def test_a_save_waits_for_them_longer_than_for_an_outage(world):
    file, _ = await left_behind(world, 1 << 20, [0])
    slow_fetches(world, 25)
    await file.write(100, b"saved")
    assert await file.read(100, 5) == b"saved"


@simulated(converges=False)
async def test_they_fetch_hundreds_of_scattered_chunks_within_seconds(world):
    file, _ = await left_behind(world, 2 << 20, range(0, 480, 2))
    await asyncio.wait_for(file.write(100, b"saved"), 8)


@simulated(converges=False)
async def test_the_writes_that_they_keep_are_bounded_in_size_and_time(world):
    file, laggards = await left_behind(world, 1 << 20, [0])
    world.hold(Supply, GetHashes, sources=laggards)
    room = laggards[0].server.writes._backlog.room = Pool(100_000)
    assert isinstance(await outcome(file.write(100, b"never confirmed")), OutcomeUnknownError)
    assert 0 < room.used <= 50_000
    await asyncio.sleep(KEPT_S + CATCH_UP_S + 1)
    assert not room.used
