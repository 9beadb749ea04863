"""A save that needs holders which lag, while other repair queues at every hard disk."""

import asyncio
from unittest import mock

import pytest

from tenfold.errors import OutcomeUnknownError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import Look
from tenfold.server.serving.shares import Need
from tenfold.store.arm import Urgency
from tenfold.store.checkpoint import checkpoint
from tests.simulation.splicing import created, opened
from tests.simulation.test_laggards import missed_by
from tests.simulation.world import simulated

ROUTINE_JOBS = 16


def keep_busy(server):
    """Members' reads follow each other without a gap, so repair gets one turn each half second."""

    async def read(urgency):
        store = server.server.store
        store.work_for(urgency)
        while True:
            await store._volume.read("ballast", server.host.random.randrange(1 << 30), 1)

    server.drive.spin()
    for urgency in [Urgency.MEMBER] * 2 + [Urgency.REPAIR] * ROUTINE_JOBS:
        server.host.loop.create_task(read(urgency))


@pytest.mark.parametrize("queued_s", [0, 3], ids=["at once", "when their repair has queued"])
@pytest.mark.parametrize("busy", [slice(4), slice(4, 10), slice(10)], ids=["theirs", "the others", "all"])
@simulated(seeds=range(2), converges=False)
async def test_holders_that_a_save_waits_for_do_not_queue_behind_other_repair(world, busy, queued_s):
    file = await created(world, world.random.randbytes(1 << 20))
    await asyncio.sleep(70)  # Its hashes are then only on the disks.
    laggards = world.servers[:4]
    unasked = world.hold(Look, sources=laggards)
    assert isinstance(await missed_by(world, laggards, file, [10, 100, 200]), OutcomeUnknownError)
    writer = await opened(world, file.cap)
    for server in world.servers[busy]:
        keep_busy(server)
    unasked.release()
    for server in laggards if queued_s else ():
        server.host.loop.call_soon(server.server.shares.needs.put_nowait, Need(file.cap.index))
    await asyncio.sleep(queued_s)
    began_s = world.clock()
    await writer.write(50 * CHUNK_BYTES, b"on a base that four lack")
    assert world.clock() - began_s < 2


@simulated(converges=False)
async def test_a_restarted_holder_gets_the_rows_that_it_has_missed_ahead_of_repair(world):
    world.patches.enter_context(mock.patch("tenfold.store.files.CACHED_BYTES", 0))
    returning, *others = world.servers
    returning.kill()
    for _ in range(8):
        await created(world, b"missed")
    await asyncio.sleep(70)
    for server in others:
        keep_busy(server)
    returning.start()
    await world.until(lambda: returning.server and returning.server.membership.ready, 3)


@simulated(converges=False)
async def test_a_save_does_not_wait_for_a_checkpoint_on_holders_that_have_just_rebuilt_their_shares(world):
    async def slowly(parts):
        await asyncio.sleep(60)
        await checkpoint(parts)

    laggards, others = world.servers[:3], world.servers[3:]
    for server in laggards:
        server.kill()
    file = await created(world, world.random.randbytes(2 << 20))
    world.patches.enter_context(mock.patch("tenfold.store.upkeep.checkpoint", slowly))
    world.calm()
    await asyncio.sleep(20)
    for server in laggards:
        assert not (await server.state(file.cap.index)).copies[-1].missing
    others[0].kill()
    await asyncio.wait_for(file.write(0, b"needs one of them"), 2)
