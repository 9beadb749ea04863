"""Failed saves may leave nothing that a read can show. That is reported, and a reader with the write cap ends it."""

import asyncio
import os

import pytest

from tenfold.admin.status_page.render import verdict
from tenfold.client.api import health
from tenfold.errors import UnavailableError
from tenfold.protocol.file import fences
from tenfold.protocol.wire.messages import Write
from tests.simulation.machines import outcome
from tests.simulation.staying import read_afresh
from tests.simulation.test_audits import overview
from tests.simulation.test_eras import unrecorded
from tests.simulation.test_fences import empty
from tests.simulation.test_follow import following
from tests.simulation.test_staying import unfinished
from tests.simulation.world import simulated


async def undecided(world):
    """Four knew a version in time, and one has lost its share. The others took a later one, which is passed over."""
    file, hand, first, starved = await unfinished(world, 4)
    second = hand.sign(first.header, b"second")
    for server in hand.holders:
        await hand.claim(server, 2000)
    await empty(world, hand.holders[3])
    for server in hand.holders:
        await hand.send(second, server)
    starved.release()
    await asyncio.sleep(60)
    return file


@pytest.fixture
def no_fences(monkeypatch):
    """As where holders withhold them."""
    monkeypatch.setattr(fences, "needed_for", lambda *_: None)


@pytest.mark.usefixtures("no_fences")
@simulated()
async def test_a_reader_with_the_write_cap_decides_the_file_for_everyone(world):
    file = await undecided(world)
    shown = await (await world.device().open(file.cap)).read()
    assert shown == await read_afresh(world, file.cap) == b"second"


@simulated(converges=False)
async def test_a_piped_put_replaces_a_file_whose_read_is_undecided(world):
    file, hand, _, _ = await unfinished(world, 6)
    for server in hand.holders[7:]:
        server.kill()
    assert await read_afresh(world, file.cap) is None
    device, (source, sink) = world.device(), os.pipe()
    os.write(sink, b"piped"), os.close(sink)
    with open(source, "rb") as pipe:
        await device.run(device.grid.path(file.cap).put(pipe))
    assert await unrecorded(world, file, "read") == b"piped"


@simulated(seeds=range(3), converges=False)
async def test_a_reader_with_the_read_cap_needs_nobody_to_save(world):
    assert await read_afresh(world, (await undecided(world)).cap) == b"second"


@simulated(converges=False)
async def test_nor_if_disks_are_lost_long_after_the_holders_have_ruled_both_saves_out(world):
    file, hand, first, starved = await unfinished(world, 3)
    second = hand.sign(first.header, b"second")
    for server in hand.holders:
        await hand.claim(server, 2000)
        await hand.send(second, server)
    starved.release()
    await asyncio.sleep(300)
    assert await read_afresh(world, file.cap) == b"_"
    await empty(world, hand.holders[9])
    await asyncio.sleep(60)
    assert await read_afresh(world, file.cap) is not None


@simulated(converges=False)
async def test_holders_take_back_a_denial_although_one_is_away(world):
    file, hand, first, starved = await unfinished(world, 3)
    hand.holders[9].pause()
    second = hand.sign(first.header, b"second")
    for server in hand.holders[:9]:
        await hand.claim(server, 2000)
        await hand.send(second, server)
    starved.release()
    await asyncio.sleep(60)
    assert await read_afresh(world, file.cap) == b"second"
    hand.holders[9].resume()
    await asyncio.sleep(60)
    assert await read_afresh(world, file.cap) == b"second"


@pytest.mark.usefixtures("no_fences")
@simulated(converges=False)
async def test_until_then_reads_name_the_cure_and_repair_and_status_report_it(world):
    file, device = await undecided(world), world.device()
    assert "any save ends that" in str(await outcome((await device.open(file.cap.read_cap())).read()))
    for action in health.check, health.repair:
        found = await device.run(action(device.grid.peers, file.cap.index))
        assert found.shares == 10 and not found.is_readable
    assert verdict(await overview(world))[0] == "bad"
    await file.append(b"!")
    await asyncio.sleep(5)
    assert verdict(await overview(world))[0] != "bad"
    assert (await device.run(health.repair(device.grid.peers, file.cap.index))).is_readable


@pytest.mark.usefixtures("no_fences")
@simulated(converges=False)
async def test_a_reader_saves_nothing_while_under_seven_holders_answer(world):
    file = await undecided(world)
    for server in world.holders(file)[6:]:
        server.kill()
    writes = world.hold(Write)
    assert isinstance(await outcome(file.read()), UnavailableError) and not writes.caught


@pytest.mark.usefixtures("no_fences")
@simulated(converges=False)
async def test_a_save_that_cannot_be_confirmed_costs_the_reader_only_one_more_timeout(world):
    file = await undecided(world)
    world.hold(Write, targets=world.holders(file)[:4])
    reader = await world.device(timeout_s=10).open(file.cap)
    assert isinstance(await outcome(asyncio.wait_for(reader.read(), 24)), UnavailableError)


@simulated(converges=False)
async def test_follow_says_so_if_it_can_give_nothing(world):
    """Ten acknowledgements without a notice have freed the version before, and six holders cannot show them."""
    file, hand, _, starved = await unfinished(world, 10)
    starved.release()
    await asyncio.sleep(30)
    for server in hand.holders[6:]:
        server.kill()
    async with following(world, file, 0) as part:
        assert isinstance(await asyncio.wait_for(part(), 30), UnavailableError)


@simulated(converges=False)
async def test_follow_gives_what_seven_have_acknowledged_although_its_writer_died(world):
    file, hand, _, starved = await unfinished(world, 7)
    for server in hand.holders[7:]:
        server.kill()
    starved.release()
    await asyncio.sleep(30)
    async with following(world, file, 0) as part:
        writes = world.hold(Write)
        assert await asyncio.wait_for(part(), 60) == b"shown" and not writes.caught
