"""Fellow holders audit earlier versions too."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.format.refusal import Reason
from tenfold.protocol.wire.messages import Fetch, Refused
from tests.simulation.test_audits import accused, audit
from tests.simulation.world import simulated
from tests.versions.helpers import later, settled

ANSWERS = {
    "damaged": lambda true: Refused(Reason.DAMAGED),
    "denied": lambda true: Refused(Reason.NOT_HELD),
    "wrong": lambda true: replace(true, records=bytes(true.records)[::-1]),
}


@pytest.mark.parametrize("answer", ANSWERS)
@simulated(converges=False)
async def test_a_server_that_gives_no_earlier_version_fails_audits(world, answer):
    async def fetch(peer, asked):
        true = await server.reads.fetch(peer, asked)
        return ANSWERS[answer](true) if asked.kept else true

    file, server = await world.device().create(world.random.randbytes(50_000)), world.servers[0].server
    await file.replace(world.random.randbytes(50_000))
    await settled()
    server.handle(Fetch, fetch)
    await audit(world, 20)
    assert accused(world) == {world.servers[0]}


@simulated(converges=False, seeds=range(2))
async def test_nobody_fails_while_versions_come_expire_and_are_refilled(world):
    async def keep_auditing():
        while not changing.done():
            await audit(world, 1)
            await asyncio.sleep(3)

    async def change():
        for _ in range(4):
            await file.replace(world.random.randbytes(30_000) + bytes(20_000))
            await file.write(5, b"edit")
            await asyncio.sleep(20)

    file = await world.device().create(b"first")
    for server in world.servers[:3]:
        server.kill()
        server.wipe()
        server.start()
        await later(world, 16, reviewed=False)
        changing = asyncio.ensure_future(change())
        await keep_auditing()
        await changing
    assert not accused(world)
