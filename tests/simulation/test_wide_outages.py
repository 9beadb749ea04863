"""When a large part of the grid falls silent at once, its holders get time to come back before they are replaced."""

import asyncio

from tenfold.protocol.membership.outages import LONGEST_S, TURNS_S, Outage
from tenfold.protocol.wire.group_messages import Endorse
from tests.simulation.world import simulated


async def struck(world, count):
    """Files in many groups, and so many servers without power. Four of them held the first file."""
    world.one_ring = False
    await world.add_servers(30)
    device = world.device()
    files = [await device.create(b"first") for _ in range(8)]
    await asyncio.sleep(5)
    holders = world.holders(files[0])
    victims = [*holders[:4], *(server for server in world.servers if server not in holders)][:count]
    for server in victims:
        server.kill(power=True)
    return files, victims


@simulated(servers=0, group_bits=5, converges=False)
async def test_no_slot_moves_and_no_save_fails_if_a_third_are_back_in_ten_seconds(world):
    bids = world.hold(Endorse)
    files, victims = await struck(world, 11)
    saves = asyncio.gather(*(file.write(0, b"later") for file in files))
    await asyncio.sleep(10)
    for server in victims:
        server.start()
        await asyncio.sleep(0.8)
    await saves
    await asyncio.sleep(20)
    assert not bids.caught


@simulated(servers=0, group_bits=5, converges=False)
async def test_a_save_resumes_within_30_s_if_they_stay_away(world):
    files, victims = await struck(world, 11)
    began_s = world.clock()
    await files[0].write(0, b"later")
    assert TURNS_S[0] < world.clock() - began_s < 30 and len(set(victims) & set(world.holders(files[0]))) < 4


@simulated(servers=0, group_bits=5, converges=False)
async def test_the_holders_of_a_narrow_outage_are_replaced_at_once(world):
    files, _ = await struck(world, 5)
    began_s = world.clock()
    await files[0].write(0, b"later")
    assert world.clock() - began_s < 4


def test_a_server_that_returns_again_and_again_prolongs_the_wait_only_so_far():
    outage = Outage()
    for now in range(200):
        outage.note_wide(now)
        outage.note_return(now)
        assert bool(outage.wait_s(7, now, is_late=False)) == (now < LONGEST_S)


def test_returns_alone_make_no_group_wait():
    (outage := Outage()).note_return(5.0)
    assert not outage.wait_s(7, 5.0, is_late=True)
