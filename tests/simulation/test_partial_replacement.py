"""Holders that were lost together are all replaced, even if some of the replacements are slow to start."""

import asyncio

from tenfold.protocol.wire.group_messages import Invite
from tests.simulation.world import simulated


@simulated(servers=20, seeds=range(3))
async def test_replacing_the_first_gives_the_others_no_new_grace(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    lost = world.holders(file)[:4]
    late = world.hold(Invite, where=lambda invite: invite.slot >= 2)
    for server in lost:
        server.pause()
    await asyncio.sleep(25)
    late.lift()
    await asyncio.sleep(20)
    await file.append(b"A")
    witnesses = [server for server in world.servers if server not in lost and server.standing(file).witness]
    assert len(witnesses) == 10


@simulated(servers=21, group_bits=0, seeds=range(2))
async def test_a_lone_holder_gets_no_grace_if_saves_need_all_ten(world):
    """With eight of the council away, no poll has three answers to spare."""
    file = await world.device().create(b"_")
    await asyncio.sleep(10)
    holders = world.holders(file)
    for server in [holders[4], *[one for one in world.servers if one not in holders][:7]]:
        server.pause()
    await asyncio.sleep(15)
    await file.append(b"A")
