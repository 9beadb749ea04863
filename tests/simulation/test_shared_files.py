"""What a save costs when another device edits the same file."""

import asyncio
from collections import Counter

from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import Fetch, Propose, Write
from tests.simulation.world import simulated

ROUND_TRIP_S = 0.04
CHUNKS = 400


async def two_writers(world):
    """Each has been overtaken by the other once, and has nothing cached beyond the first chunks."""
    created = await world.device().create(world.random.randbytes(CHUNKS * CHUNK_BYTES))
    files = []
    for device in world.device(), world.device():
        device.latency_s = ROUND_TRIP_S / 2
        files.append(await device.open(created.cap))
    for file in files * 2:
        await file.write(1, b"first")
        await asyncio.sleep(0.5)
    return files


def count_requests(world, file):
    sent = Counter()
    world.hold(Fetch, Propose, Write, sources=[file.device], where=lambda request: sent.update([type(request)]))
    return sent


def edit(file, chunk):
    return file.write(chunk * CHUNK_BYTES + 1, b"edit")


@simulated(seeds=range(3))
async def test_devices_that_take_turns_claim_and_send_nothing_in_vain(world):
    files = await two_writers(world)
    sent = count_requests(world, files[0])
    for chunk, file in enumerate(files * 5, 10):
        await edit(file, chunk)
        await asyncio.sleep(0.5)
    assert sent == {Propose: 50, Write: 50}


@simulated()
async def test_a_device_that_is_left_alone_stops_claiming(world):
    _, file = await two_writers(world)
    for chunk in range(10, 60):
        await edit(file, chunk)
        await asyncio.sleep(0.5)
    sent = count_requests(world, file)
    await edit(file, 100)
    assert sent[Propose] == 0 and sent[Write] == 10


@simulated()
async def test_an_edit_that_needs_no_fetch_still_goes_out_at_once(world):
    _, file = await two_writers(world)
    sent = count_requests(world, file)
    await file.write(1, b"again")
    assert sent == {Write: 10}


@simulated(seeds=range(3))
async def test_an_edit_that_waits_behind_a_claim_has_its_chunks_when_its_turn_comes(world):
    file, _ = await two_writers(world)
    for start, queued_after_s in (10, ROUND_TRIP_S / 2), (20, ROUND_TRIP_S * 1.2):
        first = edit(file, start)
        await asyncio.sleep(queued_after_s)
        second = edit(file, start + 5)
        await first
        async with asyncio.timeout(ROUND_TRIP_S * 1.6):
            await second
        await asyncio.sleep(0.5)


@simulated()
async def test_edits_that_are_cancelled_behind_a_claim_fetch_no_more(world):
    file, _ = await two_writers(world)
    first = edit(file, 10)
    await asyncio.sleep(0.001)
    cancelled = edit(file, 20)
    await asyncio.sleep(0.001)
    cancelled.cancel()
    await asyncio.sleep(0.001)
    sent = count_requests(world, file)
    await first
    assert sent == {Write: 10}
