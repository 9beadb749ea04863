"""Repair's requests grow with what is missing, not with the number of windows or of unconfirmed versions."""

import asyncio
from collections import Counter
from unittest import mock

from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.refusal import Reason
from tenfold.protocol.file import accept
from tenfold.protocol.wire.messages import GetHashes, Pin, Refused
from tenfold.protocol.wire.repair_messages import Supply
from tests.repair.scripts import restored
from tests.simulation.by_hand import Hand
from tests.simulation.test_meddling_servers import always
from tests.simulation.world import simulated


def count(world, kind, source, key):
    counts = Counter()
    world.hold(kind, sources=[source], where=lambda request: counts.update([key(request)]))
    return counts


@simulated()
async def test_a_share_that_is_filled_in_many_windows_is_compared_with_its_older_copy_once(world):
    world.patches.enter_context(mock.patch("tenfold.server.repair.pull.WINDOW_CHUNKS", 32))
    file = await world.device().create(world.random.randbytes(640 * CHUNK_BYTES))
    away = world.holders(file)[0]
    await asyncio.sleep(5)
    away.kill()
    await file.write(0, world.random.randbytes(640 * CHUNK_BYTES))
    await asyncio.sleep(5)
    asked = count(world, GetHashes, away, lambda request: any(node == (0, 639) for node in request.nodes))
    away.start()
    await restored(world, file)
    assert asked[True] <= 3


@simulated(converges=False)
async def test_filling_many_unconfirmed_versions_does_not_pin_them_over_and_over(world):
    content = world.random.randbytes(4 * CHUNK_BYTES)
    file = await world.device().create(content)
    hand = Hand(world, file)
    damaged = hand.holders[0]
    head = (await hand.look(damaged)).head
    for _ in range(20):
        draft = hand.sign(head, content)
        head = draft.header
        for server in hand.holders[:6]:
            await hand.send(draft, server)
    await damaged.run(damaged.server.shares.learn(file.cap.index, _without_chunk_0))
    for server in hand.holders[1:]:
        always(server, Supply, Refused(Reason.DAMAGED, missing=[(0, 1)]))
    damaged.latency_s = 0.02
    pins = count(world, Pin, damaged, lambda request: request.version)
    supplies = count(world, Supply, damaged, lambda request: request.version)
    await asyncio.sleep(10)
    assert supplies and max(pins.values()) <= 5 * len(world.servers)


def _without_chunk_0(state):
    for copy in state.copies:
        state = accept.with_rot(state, copy.header.id, copy.share, [(0, 1)])
    return state
