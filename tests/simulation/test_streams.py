"""A stream whose version vanishes under it goes on with a newer one only if that has the bytes already handed out."""

import asyncio

import pytest

from tenfold.errors import UnavailableError
from tenfold.protocol.wire.messages import PIN_S, Pin
from tests.simulation.world import simulated

MIB = 1 << 20


async def overtaken_stream(world, *edited_at):
    """The parts of a stream whose file is edited after the first part, and the file's new content."""
    content = bytearray(world.random.randbytes(4 * MIB))
    file = await world.device().create(bytes(content))
    reader = world.device()
    parts = (await reader.grid.open(file.cap)).stream()
    first = await reader.run(anext(parts))
    for offset in edited_at:
        content[offset : offset + 3] = b"new"
        await file.write(offset, b"new")
    no_renewal = world.hold(Pin)
    await asyncio.sleep(2 * PIN_S)
    no_renewal.lift()

    async def whole():
        return b"".join([first, *[part async for part in parts]])

    return reader.run(whole()), content


@simulated()
async def test_it_moves_on_to_a_version_that_differs_only_further_on(world):
    streamed, content = await overtaken_stream(world, 4 * MIB - 10)
    assert await streamed == content


@simulated()
async def test_it_fails_rather_than_mix_two_versions(world):
    streamed, _ = await overtaken_stream(world, 10, 4 * MIB - 10)
    with pytest.raises(UnavailableError):
        await streamed
