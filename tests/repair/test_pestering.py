"""Nothing that a reader or a holder sends keeps a share from being repaired."""

import asyncio
import itertools

import pytest

from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import Commit, Fetch, Look, Part
from tests.repair.scripts import head, restored
from tests.simulation.by_hand import Hand
from tests.simulation.world import simulated

CHUNKS = 200


async def repaired_despite(world, requests_for, limit_s):
    """A server that has lost its disk is sent a request every second."""
    file = await world.device().create(world.random.randbytes(CHUNKS * CHUNK_BYTES))
    await restored(world, file)
    await asyncio.sleep(5)
    hand = Hand(world, file)
    victim = hand.holders[0]
    header = await head(victim, file)
    requests = await requests_for(hand, header)

    async def pester():
        for request in itertools.cycle(requests):
            await hand.ask(victim, request)
            await asyncio.sleep(1)

    victim.wipe()
    victim.start()
    asking = world.hold(Look, sources=[victim])
    pestering = asyncio.create_task(pester())
    await asyncio.sleep(5)
    asking.release()
    await restored(world, file, limit_s=limit_s)
    pestering.cancel()


async def empty_parts(hand, header):
    return [Part(header.raw, 0, 0, b"", b"")]


async def empty_commits(hand, header):
    return [Commit(0, header.raw, None, 0, [])]


async def true_parts(hand, header):
    fetches = (Fetch(header.index, header.id, 0, chunk, 1) for chunk in range(CHUNKS))
    replies = [await hand.ask(hand.holders[0], fetch) for fetch in fetches]
    return [Part(header.raw, 0, reply.first, reply.records, reply.proof) for reply in replies]


async def one_true_part(hand, header):
    return (await true_parts(hand, header))[:1]


@pytest.mark.parametrize(
    ("requests_for", "limit_s"), [(empty_parts, 12), (empty_commits, 12), (one_true_part, 12), (true_parts, 40)]
)
@simulated()
async def test_a_share_is_repaired_while_its_holder_is_pestered(world, requests_for, limit_s):
    await repaired_despite(world, requests_for, limit_s)
