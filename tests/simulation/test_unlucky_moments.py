"""A device's shortcuts for the usual case keep their promises in the unusual one."""

import asyncio

import pytest

from tenfold.client.write.upload import Delivery
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.statements import NO_VERSION, SESSION_BYTES, Header
from tenfold.peers.survey import NO_HINT, Survey
from tenfold.protocol.wire.messages import Look
from tests.simulation.machines import outcome
from tests.simulation.slow_processors import slow_down
from tests.simulation.world import simulated


@pytest.mark.parametrize("readers", [1, 8])
@pytest.mark.parametrize("fault", ["kill", "pause"])
@simulated(servers=21, group_bits=0, converges=False)
async def test_a_device_that_has_kept_trying_through_an_outage_finds_the_new_holders(world, fault, readers):
    file = await world.device().create(b"content")
    await asyncio.sleep(5)
    old = world.holders(file)
    world.isolate(file.device)

    async def keep_reading():
        while await outcome(file.read()) != b"content":
            pass

    reading = asyncio.gather(*(keep_reading() for _ in range(readers)))
    for three in old[:3], old[3:6], old[6:9], old[9:]:
        for server in three:
            getattr(server, fault)()
        await asyncio.sleep(60)
    assert await (await world.device().open(file.cap)).read() == b"content"
    world.network.heal()
    await asyncio.wait_for(reading, 30)


@simulated()
async def test_a_choice_from_four_answers_is_made_again_when_three_more_come_in_the_same_moment(world):
    file = await world.device().create(b"old")
    peers, index = file.device.grid.peers, file.cap.index

    async def reports():
        await asyncio.sleep(1)
        holders = peers.groups.holders(index)
        return [(key, await peers.ask(key, Look(holders.stamp, index), 1)) for key in holders.servers]

    old = await file.device.run(reports())
    saved = await file.append(b"er")
    new = await file.device.run(reports())

    async def decide():
        survey = Survey(peers, index, set())
        survey.expect_all()
        survey.expects_more = lambda: len(survey.replies) < 4  # The other six have long been silent.
        deciding = asyncio.create_task(survey.decide(NO_VERSION))
        await asyncio.sleep(0.01)
        for key, report in old[:4] + new[4:7]:
            survey.receive(key, report)
        return await deciding

    assert (await file.device.run(decide())).id.hex() == saved.version


@pytest.mark.parametrize("readers", [8, 16])
@simulated(converges=False)
async def test_edits_that_read_another_file_end_while_a_long_read_keeps_the_servers_busy(world, readers):
    device, chunks = world.device(), 2000
    large = await world.device().create(world.random.randbytes(chunks * CHUNK_BYTES))
    other, *files = [await device.create(b"first") for _ in range(9)]
    await asyncio.sleep(5)
    slow_down(world, world.servers, 0.1)

    async def keep_reading(snapshot):
        while True:
            await snapshot.read(world.random.randrange(chunks) * CHUNK_BYTES, 1)

    async def copy(draft):
        await asyncio.sleep(2)
        await draft.write(0, await (await device.grid.open(other.cap)).read())

    async def edit_beside(snapshot):
        reading = asyncio.gather(*(keep_reading(snapshot) for _ in range(readers)))
        try:
            async with asyncio.timeout(60):
                await asyncio.gather(*[(await device.grid.open(file.cap)).edit(copy) for file in files])
        finally:
            reading.cancel()
            await outcome(reading)

    async def run():
        await (await device.grid.open(large.cap)).look(edit_beside)

    await device.run(run())


@simulated()
async def test_a_server_that_is_asked_for_two_slots_answers_a_fallback_once(world):
    file = await world.device().create(b"first")
    grid = file.device.grid

    async def claim():
        opened = await grid.open(file.cap)
        proposal = opened._saver._claims.prepare(bytes(SESSION_BYTES), NO_HINT, 0, 0)
        delivery = Delivery(grid.peers, Header.parse((await opened.stat()).header))
        delivery.fallback, delivery.proposal = proposal, proposal.as_fallback()
        delivery.expect(key := delivery.holders.servers[0])
        delivery.expect(key)
        proposal.ask_the_rest()
        for _ in range(2):
            delivery.receive_with_report(key, None)
        await asyncio.sleep(1)
        assert proposal.replies[key].granted

    await file.device.run(claim())
