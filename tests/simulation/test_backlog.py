"""A backlog of small edits leaves in versions of one message each. Requests are counted, and nothing is timed."""

import asyncio

import pytest

from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import Part, Write
from tests.simulation.world import simulated

_EDITS = 200


@pytest.mark.parametrize(
    ("step", "versions"),
    [
        pytest.param(3 * CHUNK_BYTES, 2, id="scattered"),
        pytest.param(0, 1, id="in one place"),
    ],
)
@simulated(converges=False)
async def test_edits_across_chunk_borders_are_not_sent_in_parts(world, step, versions):
    edits = [(n * step + CHUNK_BYTES - 100, world.random.randbytes(200)) for n in range(_EDITS)]
    assert await sent_for(world, edits) == (0, versions)


@simulated(converges=False)
async def test_a_chunk_that_is_written_whole_and_then_in_part_counts_once(world):
    whole = [(2 * n * CHUNK_BYTES, world.random.randbytes(CHUNK_BYTES)) for n in range(40)]
    again = [(offset + 7, b"again") for offset, _ in whole]
    borders = [((100 + 3 * n) * CHUNK_BYTES - 1, b"ab") for n in range(100)]
    assert await sent_for(world, whole + again + borders) == (0, 1)


@pytest.mark.parametrize("offset", [None, 700 * CHUNK_BYTES + 1], ids=["an append", "a long write"])
@simulated(converges=False)
async def test_an_edit_whose_chunks_are_not_fetched_ahead_counts_too(world, offset):
    borders = [((1 + 3 * n) * CHUNK_BYTES - 1, b"ab") for n in range(120)]
    long = offset, world.random.randbytes(40 * CHUNK_BYTES)
    assert await sent_for(world, [long, *borders]) == (0, 2)


async def sent_for(world, edits):
    """How many parts and versions it takes to save these edits, which queue behind a slow one."""
    content = bytearray(world.random.randbytes(max((offset or 0) + len(data) for offset, data in edits)))
    device, parts, headers = world.device(), [], set()
    file = await device.run(device.grid.create(bytes(content)))
    await asyncio.sleep(1)
    world.hold(Part, where=parts.append)
    world.hold(Write, where=lambda write: headers.add(write.header))

    async def slow(draft):
        await asyncio.sleep(2)
        await draft.write(0, content[:1])

    async def save():
        ahead = asyncio.ensure_future(file.edit(slow))
        await asyncio.sleep(1)
        await asyncio.gather(ahead, *(file.append(data) if at is None else file.write(at, data) for at, data in edits))

    world.history.complete = False
    await device.run(save())
    for offset, data in edits:
        start = len(content) if offset is None else offset
        content[start : start + len(data)] = data
    assert await device.run(file.read()) == content
    return len(parts), len(headers) - 1
