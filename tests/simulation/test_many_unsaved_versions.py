"""A writer that kept trying while few holders answered leaves many versions, and repair has to try each of them."""

import asyncio

import pytest

from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.refusal import Reason
from tenfold.protocol.file import accept
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Fetch, GetHashes, Pin, Refused
from tests.history.convergence import eventually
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


@pytest.mark.parametrize("holders", [1, 6])
@simulated(seeds=range(3))
async def test_unsaved_versions_do_not_hold_up_the_filling_of_the_newest(world, holders):
    file = await world.device().create(world.random.randbytes(8 * CHUNK_BYTES))
    await asyncio.sleep(5)
    hand, index = Hand(world, file), file.cap.index
    server = hand.holders[0]
    saved = (await server.state(index)).head
    drafts = [hand.sign(saved, world.random.randbytes(saved.size), saved.sequence + 20 * n) for n in range(1, 7)]
    for draft in drafts:
        await asyncio.gather(*(hand.send(draft, at) for at in hand.holders[: 6 if draft is drafts[-1] else holders]))
    between = {draft.header.id for draft in drafts[1:-2]}
    slow = world.hold(GetHashes, Fetch, Pin, sources=[server], where=lambda request: request.version in between)

    def rotted(state):
        for draft in drafts:
            state = accept.with_rot(state, draft.header.id, 0, [(2, 3)])
        return state

    await server.run(server.server.shares.learn(index, rotted))

    async def lacks():
        return (await server.state(index)).copy(drafts[-1].header.id, 0).missing

    assert await lacks()
    assert not await eventually(lacks, 5)
    slow.release()
