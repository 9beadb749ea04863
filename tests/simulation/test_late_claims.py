"""A claim's answers are late for a good reason, which is not taken for an outage."""

import asyncio
from unittest import mock

from tenfold.client.write.claims import Proposal
from tenfold.peers import timing
from tenfold.protocol.wire.messages import Propose, Write
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


def outages(world):
    """The list of the claims that end with too few answers."""
    found, error_of = [], Proposal.too_few_to_save
    world.patches.enter_context(
        mock.patch.object(
            Proposal, "too_few_to_save", lambda claim, *what: found.append(claim) or error_of(claim, *what)
        )
    )
    return found


async def second_writer(world):
    first = await world.device().create(b"__")
    second = await world.device().open(first.cap)
    await second.read()
    return first, second


@simulated()
async def test_a_far_device_waits_behind_a_rivals_long_turn(world):
    (first, far), failed = await second_writer(world), outages(world)
    far.device.latency_s = 0.6
    for _ in range(10):
        await far.read()
    rival, writes = await world.device().open(first.cap), world.hold(Write)
    with mock.patch.object(timing, "turn_s", lambda *_: 20):
        saving = asyncio.ensure_future(rival.write(0, b"a"))
        await world.until(lambda: writes.caught)
    writes.lift()
    rival.device.pause()
    await far.write(1, b"b")
    assert not failed
    rival.device.resume()
    writes.release()
    await outcome(saving)


@simulated()
async def test_its_time_does_not_run_while_it_waits_for_the_devices_line(world):
    (_, file), failed = await second_writer(world), outages(world)
    window = file.device.host.downlink.small
    window.size_bytes = 0
    saving = asyncio.ensure_future(file.write(0, b"a"))
    await asyncio.sleep(8)
    window.size_bytes = 16 << 10
    file.device.host.loop.call_soon(window._admit, file.device.host.now())
    await saving
    assert not failed


@simulated()
async def test_it_waits_longer_for_holders_that_answer_other_requests(world):
    (first, file), failed = await second_writer(world), outages(world)
    other, claims = await file.device.open(first.cap), world.hold(Propose)
    saving = asyncio.ensure_future(file.write(0, b"a"))
    for _ in range(5):
        await asyncio.sleep(1)
        await other.read()
    claims.release()
    await saving
    assert not failed and len(claims.caught) == 10
