"""A stream whose version vanishes under it goes on with a newer one only if that has the bytes already handed out."""

import asyncio

import pytest

from tenfold.errors import UnavailableError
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
    await asyncio.sleep(10)
    for server in world.servers:
        server.kill()  # They forget their pins.
        server.start()
    await world.until(lambda: all(server.server and server.server.membership.ready for server in world.servers))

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
