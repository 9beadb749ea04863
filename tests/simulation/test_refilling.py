"""An emptied server does not call itself caught up before it has its shares again."""

import asyncio
import itertools

import pytest

from tenfold.protocol.wire.messages import Write
from tenfold.protocol.wire.status_messages import Holdup
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


@pytest.mark.parametrize("size", [12_000_000, 60_000_000])
@pytest.mark.parametrize("drop_s", [0, 20, 120])
@simulated(bandwidth_bytes_s=125_000)
async def test_an_emptied_server_is_catching_up_until_it_has_its_shares(world, drop_s, size):
    file = await world.device().create(world.random.randbytes(size))
    (emptied := world.servers[0]).wipe()
    emptied.start()
    await world.until(lambda: emptied.server and emptied.server.membership.ready)
    for second in range(3000):
        if second == 3 and drop_s:
            world.isolate(emptied)
            world.loop.call_later(drop_s, world.network.heal)
        if (await emptied.run(emptied.server.reporter.status())).is_caught_up:
            break
        await asyncio.sleep(1)
    (copy,) = (await emptied.state(file.cap.index)).copies
    assert not copy.missing and not emptied.server.repair.stats().lacks_history


@pytest.mark.parametrize("is_new", [False, True])
@pytest.mark.parametrize(("size", "reached"), [(100, 1), (100, 2), (100, 5), (30_000_000, 10), (30_000_000, 2)])
@simulated(converges=False)
async def test_a_save_that_was_never_finished_keeps_no_server_catching_up(world, size, reached, is_new):
    device, data = world.device(), world.random.randbytes(size)
    file, parts = None if is_new else await device.create(b"old"), itertools.count()
    world.hold(Write, targets=world.servers[reached:])
    world.hold(Write, where=lambda _: next(parts) >= 2 * reached)
    saving = asyncio.ensure_future(outcome(file.replace(data) if file else device.create(data)))
    await asyncio.sleep(3)
    device.kill()
    saving.cancel()
    for server in world.servers:
        server.kill()
    world.servers[-1].wipe()
    world.calm()
    await world.until(lambda: all(one.server and one.server.membership.ready for one in world.servers))
    await world.until(lambda: not any(one.server.repair.stats().lacks_history for one in world.servers), 60)


@simulated(converges=False)
async def test_an_emptied_server_says_so_if_it_has_no_room_for_its_shares(world):
    await world.device().create(world.random.randbytes(60_000_000))
    (emptied := world.servers[0]).wipe()
    emptied.start()
    await world.until(lambda: emptied.server)
    emptied.server.store.set_limits(10_000_000, 10_000_000)
    await world.until(lambda: list(emptied.server.repair.stats().missed.values()) == [Holdup.NO_ROOM_FOR_SHARE])
