"""Uploads are paced while another device makes small requests, and only then."""

import asyncio

from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.server.limits import budget
from tests.simulation.world import simulated

CHUNKS = 1280
PACED_S = 1.6
"""Four of the five parts wait for the one before."""


@simulated(servers=10)
async def test_an_upload_gives_way_only_to_other_devices_and_only_while_they_ask(world, monkeypatch):
    per_s = 640 * RECORD_BYTES / budget.REQUEST_BYTES
    monkeypatch.setattr(budget, "MOST_PER_S", per_s)
    monkeypatch.setitem(budget.LEAST_PER_S, budget.Chore.UPLOAD, per_s / 4)
    uploader, other = world.device(), world.device()
    own_file, other_file = await uploader.create(b"a"), await other.create(b"b")

    async def upload_s(beside=None):
        await asyncio.sleep(2)
        began_s = world.clock()
        upload = asyncio.create_task(uploader.create(b"x" * CHUNKS * CHUNK_BYTES))
        while not upload.done():
            await (beside.write(0, b"c") if beside else asyncio.sleep(0))
            await asyncio.sleep(0.02)
        await upload
        return world.clock() - began_s

    assert await upload_s(beside=own_file) < PACED_S / 3
    assert PACED_S / 2 < await upload_s(beside=other_file) < 2 * PACED_S
    assert await upload_s() < PACED_S / 3
