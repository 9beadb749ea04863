"""A process that lags shares surveys between a busy file's reads, and merges their fetches."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tenfold.client.write.batcher import Batcher
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.refusal import Reason
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Fetch, Look, Records
from tests.refusals import flipped
from tests.simulation.taps import decode, kind_of
from tests.simulation.test_stripes import listen, meddle
from tests.simulation.world import simulated

READS, APART = 200, 10_000


async def busy_file(world):
    created = await world.device().create(content := world.random.randbytes(READS * APART))
    for server in world.servers:
        server.latency_s = 0.02
    return created, content, await world.device().open(created.cap)


async def read_all_over(file, *, lags=True):
    """A thousand times a second, in a process that may be kept from running for half of the time."""

    async def read(number):
        await asyncio.sleep(number / 1000)
        return await file.read(number * APART, 100)

    reading = asyncio.gather(*map(read, range(READS)))
    while lags and not reading.done():
        file.device.pause()
        await asyncio.sleep(0.02)
        file.device.resume()
        await asyncio.sleep(0.002)
    return await reading


def parts_of(content):
    return [content[at : at + 100] for at in range(0, len(content), APART)]


@pytest.mark.parametrize("lags", [False, True])
@simulated()
async def test_reads_share_surveys_and_fetches_only_in_a_process_that_lags(world, lags):
    _, content, file = await busy_file(world)
    heard = listen(world, Look, Fetch)
    assert await read_all_over(file, lags=lags) == parts_of(content)
    requests = [request for sender, _, request in heard if sender is file.device]
    assert len(requests) < 6 * READS if lags else len(requests) >= 10 * READS
    assert any(type(request) is Fetch and request.places[1:] for request in requests) == lags


@simulated(protocol_6=False)
async def test_fetches_are_not_merged_until_every_server_can_take_that(world):
    _, content, file = await busy_file(world)
    heard = listen(world, Fetch)
    assert await read_all_over(file) == parts_of(content)
    assert heard and not any(request.places for _, _, request in heard)


@simulated()
async def test_a_read_shares_no_survey_that_began_before_it(world):
    created, _, file = await busy_file(world)
    await read_all_over(file)
    slow = world.hold(messages.Report, targets=[file.device])
    earlier = [file.read(0, 3) for _ in range(10)]
    await asyncio.sleep(0.2)
    await created.write(0, b"new")
    later = file.read(0, 3)
    await asyncio.sleep(0.001)
    slow.release()
    assert await later == b"new" and file.device.grid.peers.strain.is_lagging
    await asyncio.gather(*earlier)


@pytest.mark.parametrize("spoilt", ["records", "proof"])
@simulated()
async def test_three_liars_spoil_no_merged_fetch(world, spoilt):
    def lie(end, number, body):
        if end.local in world.servers[:3] and kind_of(body) == Records.__name__:
            told.append(reply := decode(end, body))
            return messages.encode(replace(reply, **{spoilt: flipped(getattr(reply, spoilt), 5)}))
        return body

    (_, content, file), told = await busy_file(world), []
    for liar in world.servers[:3]:
        liar.latency_s = 0.005
    meddle(world, lie)
    assert await read_all_over(file) == parts_of(content) and told
    lie.stop()


@pytest.mark.parametrize(("count", "places"), [(2, [5, 3]), (2, [3, 3]), (1, [3, 5]), (2, [3, 100_000])])
@simulated()
async def test_a_merged_fetch_of_the_wrong_shape_is_refused(world, count, places):
    created, _, file = await busy_file(world)
    peers, version = file.device.grid.peers, bytes.fromhex((await created.stat()).version)
    request = Fetch(file.cap.index, version, 0, places[0], count, places=places)
    reply = await file.device.run(peers.ask(peers.groups.holders(file.cap.index).servers[0], request, 5))
    assert reply.reason == Reason.MALFORMED


@simulated()
async def test_fetches_are_merged_although_one_holder_lacks_chunks(world):
    def incomplete(end, number, body):
        if end.local is world.servers[0] and kind_of(body) == messages.Report.__name__:
            return messages.encode(replace(decode(end, body), incomplete=True))
        return body

    _, content, file = await busy_file(world)
    world.servers[0].latency_s = 0.005
    meddle(world, incomplete)
    heard = listen(world, Fetch)
    assert await read_all_over(file) == parts_of(content)
    merged = [server for _, server, request in heard if request.places[1:]]
    assert merged and world.servers[0] not in merged
    incomplete.stop()


@simulated()
async def test_edits_far_back_in_a_long_queue_fetch_before_their_turn(world):
    async def fetch_for(batcher, batch, original=Batcher.fetch_for):
        unfetched.extend(edit for edit in batch.edits if not edit.fetching)
        await original(batcher, batch)

    file, unfetched = await world.device().create(bytes([1]) * 70 * CHUNK_BYTES), []
    file = await world.device().open(file.cap)
    await file.write(0, b"first")
    with (
        mock.patch.object(Batcher, "fetch_for", fetch_for),
        mock.patch("tenfold.client.write.batcher._MAX_FETCHING", 8),
        mock.patch("tenfold.client.write.line._MAX_BATCH", 8),
    ):
        await asyncio.gather(*(file.write(chunk * CHUNK_BYTES, b"edit") for chunk in range(10, 70)))
    assert file.device.grid.peers.strain.is_lagging, "so long a queue has its fetches merged"
    assert len(unfetched) <= 1 and (await file.read()).count(b"edit") == 60
