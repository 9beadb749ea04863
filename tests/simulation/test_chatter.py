"""What servers say to each other in calm does not grow with the grid, and still finds an absence or a missed save."""

import asyncio
from collections import Counter

from tenfold.protocol.wire.messages import Announce, Write
from tests.simulation.taps import kind_of
from tests.simulation.world import simulated

SERVERS = 60


async def calm_grid(world):
    world.one_ring = False
    await world.add_servers(SERVERS)
    await asyncio.sleep(30)


@simulated(servers=0, group_bits=5)
async def test_a_busy_server_sends_few_beats_and_feeds(world):
    await calm_grid(world)
    device, kinds = world.device(), Counter()
    files = [await device.create(b"a") for _ in range(48)]

    async def edit(seconds):
        for turn in range(seconds * 6):
            await files[turn % len(files)].append(b"b")
            await asyncio.sleep(1 / 6)

    await edit(60)
    world.network.taps.append(tap := lambda end, number, body: kinds.update([kind_of(body)] * end.dialed) or body)
    began_at = world.clock()
    await edit(30)
    world.network.taps.remove(tap)
    each = {kind: count / SERVERS / (world.clock() - began_at) for kind, count in kinds.items()}
    assert each["Beat"] < 2 and each["Changed"] < 2.2


@simulated(servers=0, group_bits=5, seeds=range(2))
async def test_every_fellow_soon_knows_that_a_server_is_away(world):
    await calm_grid(world)
    lost = world.random.choice(world.servers)
    fellows = [s for s in world.servers if s is not lost and lost.key in s.server.membership._heartbeat.shared()]
    assert len(fellows) > 15
    lost.kill(power=True)
    began_at, unaware = world.clock(), set(fellows)
    while unaware:
        await asyncio.sleep(0.5)
        unaware = {
            s
            for s in unaware
            if lost.key in s.server.membership._heartbeat.shared() and not s.server.membership.is_absent(lost.key)
        }
    assert world.clock() - began_at < 12


@simulated(servers=0, group_bits=5)
async def test_holders_that_miss_a_save_and_its_notice_have_it_within_20_s(world):
    await calm_grid(world)
    file = await world.device().create(b"a")
    for _ in range(5):
        late = world.holders(file)[:3]
        lost = world.hold(Write, Announce, sources=[file.device], targets=late)
        await file.append(b"b")
        began_at, newest = world.clock(), world.holders(file)[-1]
        while len({(await server.state(file.cap.index)).head.id for server in (*late, newest)}) > 1:
            await asyncio.sleep(0.5)
        assert world.clock() - began_at < 20
        lost.lift()
