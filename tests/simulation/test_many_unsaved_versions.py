"""A writer that kept trying while few holders answered leaves many versions, and repair has to try each of them."""

import asyncio

from tenfold.format.refusal import Reason
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Pin, Refused
from tests.simulation.by_hand import Hand
from tests.simulation.storms import StormWatch
from tests.simulation.taps import kind_of
from tests.simulation.world import simulated

VERSIONS = 70


@simulated()
async def test_repair_does_not_search_anew_for_each_version_that_it_cannot_get(world):
    file = await world.device().create(b"saved")
    await asyncio.sleep(5)
    hand, pins = Hand(world, file), []
    header = (await hand.holders[0].state(file.cap.index)).head
    refusal = messages.encode(Refused(Reason.NOT_HELD))

    def withhold(end, number, body):
        return refusal if end.local is hand.holders[0] and kind_of(body) == "Records" else body

    world.network.taps.append(withhold)
    world.isolate(hand.device, *hand.holders[:3])
    for number in range(VERSIONS):
        draft = hand.sign(header, b"try %d" % number, header.sequence + 1 + number)
        for server in hand.holders[:3]:
            await hand.send(draft, server)
    assert len((await hand.holders[0].state(file.cap.index)).copies) > VERSIONS
    StormWatch(world)
    world.hold(Pin, sources=hand.holders[-1:], targets=hand.holders[1:2], where=pins.append)
    world.network.heal()
    await asyncio.sleep(15)
    world.network.taps.remove(withhold)
    assert len(pins) < VERSIONS
