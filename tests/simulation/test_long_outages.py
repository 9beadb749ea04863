"""A program that keeps trying to save throughout an outage must not wear the file out."""

import asyncio

from tenfold.errors import TenfoldError
from tenfold.protocol.file import accept
from tenfold.store.errors import DiskFullError
from tests.simulation.world import simulated


def full(*_):
    raise DiskFullError("full")


@simulated()
async def test_saves_resume_after_unconfirmed_versions_have_piled_up_to_the_limit(world, monkeypatch):
    monkeypatch.setattr(accept, "MAX_HEADERS_BYTES", 12_000)
    file = await world.device(timeout_s=2).create(bytes(100_000))
    filled = [holder.server.shares for holder in world.holders(file)[:4]]
    for shares in filled:
        shares.keep = full
    for number in range(20):
        (failure,) = await asyncio.gather(file.write(0, b"%d" % number), return_exceptions=True)
        assert isinstance(failure, TenfoldError)
    for shares in filled:
        del shares.keep
    await asyncio.sleep(120)
    await file.write(0, b"again")
    assert await file.read(0, 5) == b"again"
