"""One holder keeps inviting the stand-ins to take its own slot, although it is there."""

import asyncio

from tenfold.protocol.membership.inviters import Inviters
from tenfold.protocol.wire.group_messages import Invite, Poll
from tests.simulation.test_membership_schedules import stored_everywhere
from tests.simulation.world import simulated


def keep_inviting(liar, file, gap_s):
    """It answers polls late, so that each invitation takes the stand-in a while to find false."""
    honest, seat = liar.server.connections.handlers[Poll], liar.server.membership.seat(file.cap.index)

    async def answer_late(peer, request):
        await asyncio.sleep(1)
        return await honest(peer, request)

    async def invite():
        while True:
            for key in seat.stand_ins:
                seat.local.send(key, Invite(seat.group, seat.slot, True), lambda _: None)
            await asyncio.sleep(gap_s)

    liar.server.handle(Poll, answer_late)
    liar.host.loop.create_task(invite())


@simulated(servers=16, group_bits=0, converges=False)
async def test_stand_ins_still_replace_dead_holders(world):
    file, holders = await stored_everywhere(world, b"v1")
    keep_inviting(holders[9], file, 0.005)
    await asyncio.sleep(2)
    for server in holders[:4]:
        server.kill()
    await world.until(lambda: not set(holders[:4]) & set(world.holders(file)), 25)
    await file.append(b"!")


def test_an_inviter_whose_invitations_fail_may_interrupt_a_copy_ever_more_rarely():
    inviters, interrupted_at = Inviters(), []
    for now in range(200):
        if inviters.may_interrupt(b"liar", now):
            interrupted_at.append(now)
            inviters.serve(b"liar")
            inviters.end_turn(now, joined=False)
    assert interrupted_at == [0, 11, 32, 73, 154] and inviters.may_interrupt(b"honest", 200)
