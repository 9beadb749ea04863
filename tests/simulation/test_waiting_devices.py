"""What a busy device costs the servers that are left in an outage, and what late servers cost it."""

import asyncio

from tenfold.protocol.wire.group_messages import Poll
from tests.simulation.test_wide_outages import struck
from tests.simulation.world import simulated


@simulated(servers=0, group_bits=5, converges=False)
async def test_new_reads_do_not_each_poll_a_short_council_and_go_on_soon_after_its_return(world):
    (file, *_), victims = await struck(world, 11, councillors=True)
    polls, reads = [], []
    survivors = [server for server in world.servers if server not in victims]
    world.hold(Poll, sources=[file.device], targets=survivors, where=polls.append)
    for _ in range(75):
        reads.append(asyncio.ensure_future(file.read()))
        await asyncio.sleep(0.2)
    assert len(polls) < 500 and not any(read.done() for read in reads)
    for server in victims:
        server.start()
    began_s = world.clock()
    assert set(await asyncio.gather(*reads)) == {b"first"}
    assert world.clock() - began_s < 4


@simulated(servers=10, converges=False)
async def test_servers_that_are_late_without_being_overloaded_leave_it_several_calls_at_once(world):
    async def timed(file):
        began_s = world.clock()
        await file.append(b"A")
        return world.clock() - began_s

    device, saves = world.device(), []
    files = [await device.create(b"_") for _ in range(20)]
    for server in world.servers:
        server.latency_s = 0.2
    for file in files * 6:
        saves.append(asyncio.ensure_future(timed(file)))
        await asyncio.sleep(1 / 6)
    assert max(await asyncio.gather(*saves)) < 2
