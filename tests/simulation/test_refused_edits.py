"""One liar keeps an edit that needs no data and that every server refused. It must never take effect."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.errors import RefusedError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.refusal import Reason
from tenfold.protocol.wire.messages import Look, Pin, Pinned, Refused, Write
from tests.operations.test_quotas import set_quota
from tests.simulation.machines import outcome
from tests.simulation.test_meddling_servers import always, answer
from tests.simulation.world import simulated


async def keep_a_refused_truncation(world, file, liar):
    await set_quota(world, 100 * CHUNK_BYTES)
    liar.server.writes.admit = lambda *_: None
    answer(liar, Write, lambda *_: Refused(Reason.OVER_QUOTA))
    assert isinstance(await outcome(file.truncate(1 << 30)), RefusedError)
    await asyncio.sleep(1)
    refused = (await liar.state(file.cap.index)).head
    assert refused.size == 1 << 30
    answer(liar, Look, lambda _, report: replace(report, copies=[(refused.raw, share) for share in range(3)]))
    always(liar, Pin, Pinned([0, 1, 2]))


@pytest.mark.parametrize("restarts", [0, 6])
@pytest.mark.parametrize("meanwhile", ["nothing", "read", "append"])
@simulated(servers=14, seeds=range(2), converges=False)
async def test_it_is_not_spread_while_three_holders_are_away(world, restarts, meanwhile):
    """Their stand-ins, and holders that restart, hear only six denials. They come to doubt it, which proves nothing."""
    file = await world.device().create(b"")
    liar, *others = world.holders(file)
    await keep_a_refused_truncation(world, file, liar)
    for server in others[:3]:
        server.kill()
    for server in others[3 : 3 + restarts]:
        server.kill()
        server.start()
        await asyncio.sleep(3)
    await asyncio.sleep(150)
    if meanwhile != "nothing":
        other = await world.device().open(file.cap)
        await outcome(other.stat() if meanwhile == "read" else other.append(b"x"))
    for server in others[:3]:
        server.start()
    await asyncio.sleep(40)
    assert (await (await world.device().open(file.cap)).stat()).size <= 1
