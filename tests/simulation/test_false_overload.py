"""Liars that call themselves overloaded must not keep a device from the honest holders."""

import asyncio

from tenfold.format.refusal import Reason
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import TAKING_TURNS, Look, Refused, Write
from tests.simulation.machines import outcome
from tests.simulation.taps import decode
from tests.simulation.world import simulated


def feign_a_queue(world, device, liars):
    """They ignore its writes, and say that there is no room whenever it asks."""

    def tap(end, number, body):
        request = decode(end, body) if number and end.local is device and end.remote in liars else None
        if isinstance(request, Look) and request.only_asks:
            end.peer.inject(number, messages.encode(Refused(Reason.OVERLOADED, TAKING_TURNS)))
            return None
        return None if isinstance(request, Write) else body

    world.history.liars += len(liars)
    world.network.taps.append(tap)


@simulated(seeds=range(4), converges=False)
async def test_three_liars_cannot_pass_a_restarted_holder_off_as_overloaded(world):
    device, liars, honest = world.device(), world.servers[:3], world.servers[5]
    edited, other = await device.create(b"edited"), await device.create(b"other")
    await edited.append(b"!")
    for server in *liars, honest:
        server.latency_s = 0.35
    for _ in range(6):
        await other.read()
        await asyncio.sleep(1)
    await asyncio.sleep(2)
    feign_a_queue(world, device, liars)
    honest.kill(power=True)
    calls = [asyncio.ensure_future(outcome(edited.append(b"!")))]
    await asyncio.sleep(3)
    for _ in range(14):
        calls.append(asyncio.ensure_future(outcome(other.read())))
        await asyncio.sleep(1)
    honest.start()
    assert set((await asyncio.gather(*calls))[1:]) == {b"other"}
    async with asyncio.timeout(15):
        await other.append(b"!")
