"""An earlier version whose successor some of its holders missed, when three other disks are lost before repair."""

import asyncio

import pytest

from tenfold.errors import UnavailableError
from tenfold.protocol.wire.messages import Look, Write
from tests.versions.helpers import contents, on_device, settled
from tests.versions.test_mending import empty_and_wait

UNNAMED = pytest.mark.xfail(
    strict=True, raises=UnavailableError, reason="a holder drops a small edit that it has not seen named as kept"
)


@pytest.mark.parametrize("plot", ["restart", pytest.param("edit", marks=UNNAMED)])
@on_device()
async def test_a_version_outlasts_three_lost_disks_although_three_others_missed_its_successor(world, grid, plot):
    async def save(saving, missing):
        missed = world.hold(Write, targets=missing)
        await saving
        await asyncio.sleep(0.3)
        missed.lift()

    file = await grid.create(b"0")
    await asyncio.sleep(5)
    holders, unrepaired = world.holders(file), world.hold(Look, sources=world.servers)
    await save(file.write(0, b"1") if plot == "edit" else file.replace(b"1"), holders[7:])
    await save(file.replace(b"2"), holders[4:7])
    if plot == "restart":
        for server in holders[4:7]:
            server.kill()
            server.start()
        await world.until(lambda: all(server.server and server.server.membership.ready for server in holders))
    await save(file.replace(b"3"), holders[:1])
    await asyncio.sleep(1)
    unrepaired.release()
    await empty_and_wait(grid, holders[:3])
    await settled()
    assert await contents(file) == [b"0", b"1", b"2", b"3"]
