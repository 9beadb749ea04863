"""Damage to every kind of byte on all ten servers loses only chunks that have fewer than three sound records."""

import asyncio
from collections import Counter

import pytest

from tenfold.format.chunks import CHUNK_BYTES, NEEDED_SHARES, RECORD_BYTES
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


async def records_of(server, index):
    (*_, copy), store = (await server.state(index)).copies, server.server.store
    records = await server.run(store.read(index, copy.header.id, copy.share, 0, copy.header.chunks))
    return [records[at : at + RECORD_BYTES] for at in range(0, len(records), RECORD_BYTES)]


async def losses(world, rate, small_files, chunks):
    """The files that damage at this rate must cost, and those that it did."""
    rng, writer, contents, files = world.random, world.device(), {}, []
    for size in chunks * CHUNK_BYTES, *(rng.randrange(1, 3 * CHUNK_BYTES) for _ in range(small_files)):
        content = bytearray(rng.randbytes(size))
        files.append(await writer.create(bytes(content)))
        contents[files[-1].cap] = content
    await asyncio.sleep(10)
    for file in files[::3]:  # These saves are only in the logs.
        offset = rng.randrange(len(contents[file.cap]))
        contents[file.cap][offset : offset + 1] = b"!"
        await file.write(offset, b"!")
    await asyncio.sleep(0.5)
    sound = Counter()
    for server in world.servers:
        held = {cap: await records_of(server, cap.index) for cap in contents}
        server.kill()
        server.drive.zero_sectors(rate)
        server.rotted = True
        left = b"".join(server.drive.snapshot().values())
        sound.update({(cap, at): record in left for cap, records in held.items() for at, record in enumerate(records)})
    for server in world.servers:
        server.start()
    await asyncio.sleep(60)
    lost = set()
    for cap, content in contents.items():
        found = await outcome((await world.device().open(cap)).read())
        assert found == content or isinstance(found, Exception)
        lost |= {cap} if found != content else set()
    return {cap for (cap, _), count in sound.items() if count < NEEDED_SHARES}, lost


@pytest.mark.parametrize("rate", [0.003, 0.01, 0.03, 0.06])
@simulated(servers=10)
async def test_zeroed_sectors_on_every_server_lose_only_what_they_must_and_are_mended(world, rate):
    doomed, lost = await losses(world, rate, small_files=20, chunks=420)
    assert lost == doomed
    assert len(doomed) <= (rate > 0.03), "at the highest rate, chance dooms one file in about one run of thirty"
    world.caps = [cap for cap in world.caps if cap not in doomed]  # All others must get their ten shares back.
