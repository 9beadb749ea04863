"""Slots change hands, and servers and devices look for shares, at a pace that the grid can bear."""

import asyncio
import random

import pytest

from tenfold.peers.fetch import Fetcher
from tenfold.protocol.wire.messages import Look, Pin
from tenfold.protocol.wire.repair_messages import Mend
from tests.simulation.by_hand import Hand
from tests.simulation.schedule import run_schedule
from tests.simulation.test_stolen_keys import view_on
from tests.simulation.world import simulated


async def moves(world, server, file, seconds):
    """When that server saw the file's holders change."""
    times, before, until_s = [], view_on(server, file).servers, world.clock() + seconds
    while world.clock() < until_s:
        await asyncio.sleep(0.005)
        if (now := view_on(server, file).servers) != before:
            times.append(world.clock())
            before = now
    return times


@pytest.mark.parametrize("split", [2, 19, 23])
@simulated(servers=21, group_bits=0)
async def test_a_lasting_partial_cut_moves_less_than_a_slot_a_second(world, split):
    """Five servers reach both sides, so each side can replace the other's holders."""
    file = await world.device().create(b"old")
    await asyncio.sleep(5)
    servers = random.Random(split).sample(world.servers, 21)
    world.network.partition(servers[:8], servers[8:16])
    assert 0 < len(await moves(world, servers[20], file, 40)) < 40


@pytest.mark.parametrize("split", [2, 19, 23])
@simulated(servers=14, group_bits=0)
async def test_a_partial_cut_that_leaves_each_side_under_ten_servers_moves_no_slot(world, split):
    file = await world.device().create(b"old")
    await asyncio.sleep(5)
    servers = random.Random(split).sample(world.servers, 14)
    world.network.partition(servers[:5], servers[5:11])
    assert not await moves(world, servers[13], file, 40)


@simulated(servers=24, group_bits=0, seeds=range(2))
async def test_returning_holders_get_their_slots_back_a_second_apart(world):
    file = await world.device().create(b"old")
    await asyncio.sleep(5)
    holders = world.holders(file)
    for server in holders[:6]:
        server.kill()
    await asyncio.sleep(30)
    world.calm()
    times = await moves(world, holders[9], file, 20)
    assert world.holders(file) == holders
    assert times[-1] - times[0] >= 4.5


@pytest.mark.parametrize("seed", [12014617, 12097616, 22009912])
def test_schedules_in_which_many_slots_move_bring_no_storm(seed):
    """The first storms if every holder polls at every move, and the second if a slot may move again at once.

    The third storms if a slot that its holder has just won back may be contested again at once.
    """
    assert run_schedule(seed)[1] == []


@pytest.mark.parametrize("times", [1, 2])
@simulated()
async def test_fetches_that_fail_together_search_together(world, times):
    file = await world.device().create(b"old")
    await asyncio.sleep(1)
    for server in world.servers[2:]:
        server.kill()
    (header,), pins = world.headers.values(), []
    fetcher = Fetcher(file.device.grid.peers, header, [])
    world.hold(Pin, targets=world.servers[:1], where=pins.append)

    async def fetch():
        for _ in range(times):
            await fetcher.find_sources()

    async def search():
        await asyncio.gather(*(fetch() for _ in range(64)))

    await file.device.run(search())
    assert len(pins) == times
    assert len(fetcher.sources) == 2


@simulated()
async def test_a_repair_that_a_member_waits_for_slows_down_while_it_finds_nothing(world):
    file = await world.device().create(b"old")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    base = (await hand.look(hand.holders[0])).head
    await hand.send(hand.sign(base, b"new", saved=base.version), hand.holders[0])
    looks = []
    world.hold(Look, sources=[hand.holders[1]], targets=[hand.holders[2]], where=looks.append)
    await hand.ask(hand.holders[1], Mend(file.cap.index, 1))
    await asyncio.sleep(5)
    assert 3 < len(looks) < 30
