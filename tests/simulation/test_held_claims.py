"""A write under a standing claim keeps rivals waiting for its notice."""

import asyncio

import pytest

from tenfold.protocol.wire.messages import Announce, Propose, Report, Write
from tenfold.server.serving.turns import HOLD_S
from tests.simulation.test_retries import sent_by
from tests.simulation.world import simulated


@pytest.mark.parametrize("followers", [0, 2])
@simulated()
async def test_a_claim_waits_for_the_notice_of_a_write_under_a_standing_claim(world, followers):
    file = await world.device().create(b"_")
    rival = await world.device().open(file.cap)
    await rival.read()
    notices, headers, saves = world.hold(Announce, sources=[file.device]), sent_by(world, file, Write), []
    for _ in range(1 + followers):
        saves.append(file.append(b"A"))
        while len(notices.caught) < 10 * len(saves):
            await asyncio.sleep(0.001)
    saves.append(rival.append(b"R"))
    await asyncio.sleep(HOLD_S / 3)
    notices.release()
    await asyncio.gather(*saves)
    assert len(headers) == 1 + followers
    assert await file.read() == b"_A" + b"A" * followers + b"R"


@simulated()
async def test_a_writer_that_dies_before_its_notice_costs_a_rival_no_second_claim(world):
    file = await world.device().create(b"_")
    notices = world.hold(Announce, sources=[file.device])
    file.append(b"A").add_done_callback(lambda save: save.cancelled() or save.exception())
    await world.until(lambda: notices.caught)
    file.device.kill()
    claims = sent_by(world, rival := await world.device().open(file.cap), Propose)
    await rival.append(b"R")
    assert (len(claims), await rival.read()) == (1, b"_AR")


@simulated()
async def test_a_claim_that_waits_for_a_notice_is_answered_once_its_own_write_has_come(world):
    file = await world.device().create(b"_")
    last = world.holders(file)[0]
    world.hold(Announce, sources=[file.device], targets=[last])
    await file.append(b"A")
    rival, reports = await world.device().open(file.cap), []
    world.hold(Report, sources=[last], targets=[rival.device], where=reports.append)
    await rival.append(b"R")
    await asyncio.sleep(HOLD_S / 3)
    assert reports


@simulated()
async def test_a_hold_whose_notice_never_came_delays_no_later_claim_and_is_not_kept(world):
    files = [await world.device().create(b"_") for _ in range(3)]
    for file in files[:2]:
        notices = world.hold(Announce, sources=[file.device])
        file.append(b"A").add_done_callback(lambda save: save.cancelled() or save.exception())
        await world.until(lambda caught=notices.caught: len(caught) == 10)
        file.device.kill()
    await asyncio.sleep(HOLD_S)
    rival, began_at = await world.device().open(files[1].cap), world.scheduler.now
    await rival.append(b"R")
    assert world.scheduler.now - began_at < HOLD_S
    await asyncio.sleep(11)
    await files[2].append(b"B")
    await asyncio.sleep(0.1)
    assert not any(server.server.writes._turns._lines for server in world.servers)
