"""An emptied server does not call itself caught up before it has its shares again."""

import asyncio

from tests.simulation.world import simulated


@simulated(bandwidth_bytes_s=125_000)
async def test_an_emptied_server_is_catching_up_until_it_has_its_shares(world):
    file = await world.device().create(world.random.randbytes(12_000_000))
    (emptied := world.servers[0]).wipe()
    emptied.start()
    await world.until(lambda: emptied.server and emptied.server.membership.ready)
    for _ in range(600):
        if (await emptied.run(emptied.server.reporter.status())).is_caught_up:
            break
        await asyncio.sleep(1)
    (copy,) = (await emptied.state(file.cap.index)).copies
    assert not copy.missing and not emptied.server.repair.stats().lacks_history
