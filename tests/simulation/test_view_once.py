"""A new device needs each group's view, but not from all ten holders."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.peers.timing import LATE_S
from tenfold.peers.viewless import SENDERS
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Report
from tests.simulation.taps import decode, kind_of
from tests.simulation.world import simulated

A_DATAGRAM_BYTES = 1100


async def saved_file(world):
    file = await world.device().create(b"saved")
    await asyncio.sleep(1)
    return file, world.holders(file)


@simulated(seeds=range(5))
async def test_a_new_device_gets_three_views_and_the_other_reports_fit_a_datagram(world):
    file, _ = await saved_file(world)
    reports, device = [], world.device()
    world.hold(Report, targets=[device], where=reports.append)
    assert await (await device.open(file.cap)).read() == b"saved"
    await asyncio.sleep(1)
    without = [report for report in reports if not report.standing.view]
    assert (len(reports), len(without)) == (10, 7)
    assert max(len(messages.encode(report)) for report in without if not report.data) < A_DATAGRAM_BYTES


@pytest.mark.parametrize("fault", ["paused", "killed", "withholding"])
@simulated()
async def test_it_waits_for_no_timeout_if_those_three_send_none(world, fault):
    file, holders = await saved_file(world)

    class Withholding:
        def __call__(self, end, number, body):
            if end.local in holders[SENDERS] and kind_of(body) == "Report":
                report = decode(end, body)
                return messages.encode(replace(report, standing=replace(report.standing, view=None)))
            return body

        def stop(self):
            world.network.taps.remove(self)

    if fault == "withholding":
        world.network.taps.append(Withholding())
    for server in holders[SENDERS] if fault != "withholding" else ():
        server.pause() if fault == "paused" else server.kill()
    async with asyncio.timeout(0.5):
        assert (await (await world.device().open(file.cap)).stat()).size == 5
        assert (await (await world.device().open(file.cap)).truncate(0)).size == 0


@simulated()
async def test_four_holders_that_were_not_asked_for_it_are_enough_for_a_read(world):
    file, holders = await saved_file(world)
    for server in holders[:6]:
        server.pause()
    async with asyncio.timeout(2 * LATE_S):
        assert (await (await world.device().open(file.cap)).stat()).size == 5
