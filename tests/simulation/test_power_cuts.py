"""Tahoe-LAFS ticket 200: cut the power after each disk write of an edit, on one server and on all ten at once."""

import asyncio
import itertools

import pytest

from tenfold.format.chunks import CHUNK_BYTES
from tests.history.workload import LARGE_BYTES
from tests.simulation.machines import outcome
from tests.simulation.world import World


@pytest.mark.parametrize("victims", [1, 10])
@pytest.mark.parametrize("length", [CHUNK_BYTES, LARGE_BYTES + 1])
def test_a_file_is_old_or_new_and_never_behind_an_acknowledgement(length, victims):
    async def script(world):
        await world.add_servers(10)
        old, data = world.random.randbytes(3 * CHUNK_BYTES), world.random.randbytes(length)
        file = await world.device().create(old)
        await asyncio.sleep(10)
        servers = world.servers[:victims]
        for server in servers:
            server.kill_after(changes)
        saving = file.write(100, data)
        await asyncio.sleep(10)
        cut.append(not all(server.up for server in servers))
        file.device.kill()
        confirmed = not isinstance(await outcome(saving), Exception)
        for server in servers:
            server.kill(power=True)
        world.calm()
        new = old[:100] + data + old[100 + length :]
        assert await (await world.device().open(file.cap)).read() in ([new] if confirmed else [old, new])
        await world.converge()

    cut = []
    for changes in itertools.count(1):
        assert World(changes).run(script) == []
        if not cut[-1]:
            break
    assert changes > 3
