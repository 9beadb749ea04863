"""Copies of history that are only being handed over count against nobody's allowance."""

import asyncio

from tenfold.protocol.wire.history_messages import KeptCustody
from tenfold.server.history.space import AUDIT_S
from tests.repair.test_leaving import leave
from tests.versions.helpers import contents, on_device, settled
from tests.versions.holding import limit


@on_device(servers=15, converges=False)
async def test_history_within_its_allowance_outlasts_a_slow_hand_over(world, grid):
    await limit(world, grid, 2_000_000)
    files = [await grid.create(b"") for _ in range(8)]
    for _ in range(7):
        for file in files:
            await file.replace(world.random.randbytes(40_000))
    await settled()
    before = [await contents(file) for file in files]
    world.hold(KeptCustody)
    await leave(*world.servers[:5])
    await asyncio.sleep(2 * AUDIT_S)
    assert [await contents(file) for file in files] == before
    assert list(map(len, before)) == [8] * 8
