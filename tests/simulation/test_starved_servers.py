"""Servers that wait for a processor must still catch up while members go on saving."""

import asyncio

import pytest

from tests.simulation.world import simulated
from tests.versions.helpers import settled

HANDOVER_S = 0.05


async def keep_saving(file):
    while True:
        await file.append(b".")
        await asyncio.sleep(0.3)


@pytest.mark.parametrize(("cached", "limit_s"), [(1, 20), (0, 120)])
@simulated(history=True)
async def test_a_returning_holder_soon_has_its_earlier_versions(world, cached, limit_s):
    device, away = world.device(), world.servers[0]
    ledger, *files = [await device.create(b"_") for _ in range(9)]

    async def rewrite_all(times):
        for _ in range(times):
            await asyncio.gather(*(file.replace(world.random.randbytes(20_000)) for file in files))

    await rewrite_all(2)
    away.kill()
    await rewrite_all(20)
    await settled()
    for server in world.servers:
        server.drive.handover_s, server.drive.cached = HANDOVER_S, cached
    saving = asyncio.create_task(keep_saving(ledger))
    away.start()
    await world.until(lambda: away.server and away.server.membership.ready)
    await world.until(lambda: not away.server.repair.stats().lacks_history, limit_s)
    saving.cancel()
