"""A write is validated even by a server that already has its version."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.refusal import Reason
from tenfold.protocol.wire.messages import Done, Part, Write
from tests.simulation.by_hand import Hand
from tests.simulation.liars import flip
from tests.simulation.world import simulated


async def sent_by(world, kind, call):
    rule = world.hold(kind)
    calling = call()
    await world.until(lambda: len({server for _, server, _ in rule.caught}) == 10)
    rule.release()
    await calling
    return {server: request for _, server, request in rule.caught}


@pytest.mark.parametrize("has_base", [True, False])
@pytest.mark.parametrize("offset", [5000, 5 * CHUNK_BYTES, 20 * CHUNK_BYTES])
@simulated()
async def test_a_corrupt_copy_of_a_write_is_refused_and_a_sound_one_acknowledged(world, offset, has_base):
    file = await world.device().create(bytes(5 * CHUNK_BYTES))
    if has_base:
        world.lose_notices()
    writes = await sent_by(world, Write, lambda: file.write(offset, b"edit"))
    await asyncio.sleep(0.1 if has_base else 60)
    hand = Hand(world, file)
    for server, write in writes.items():
        [(first, records)], sound = write.runs, replace(write, fallback=None)
        for runs in [(first, flip(world.random, records))], [(first - 1, records)], [(first, records[:-1])]:
            reply = await hand.ask(server, replace(sound, runs=runs))
            assert reply.reason in (Reason.BAD_PROOF, Reason.INCOMPLETE, Reason.MALFORMED)
        assert (await hand.ask(server, sound)).acknowledged


@simulated()
async def test_a_corrupt_part_of_a_version_that_is_held_is_refused(world):
    file = await world.device().create(b"small")
    parts = await sent_by(world, Part, lambda: file.replace(world.random.randbytes(3 << 20)))
    await asyncio.sleep(10)
    hand = Hand(world, file)
    for server, part in parts.items():
        spoilt = replace(part, records=flip(world.random, part.records))
        assert (await hand.ask(server, spoilt)).reason == Reason.BAD_PROOF
        assert await hand.ask(server, part) == Done()
