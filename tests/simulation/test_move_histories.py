"""Devices move directories through paths, links and aliases at once, and some are killed. Nothing leaves the tree."""

import asyncio
import random

import pytest

from tenfold.errors import TenfoldError
from tests.members.moves import contents, is_freed, pick, plant, survey
from tests.simulation.loop import KilledError
from tests.simulation.machines import outcome
from tests.simulation.world import World


def history(seed, rounds=8):
    async def script(world):
        await world.add_servers(10)
        rng, owner = random.Random(seed), world.device()
        top = (await owner.run(owner.grid.create(directory=True))).cap
        caps = await owner.run(plant(owner.grid, top))
        files = await owner.run(survey(owner.grid, top))
        devices = [world.device() for _ in range(3)]

        async def take_part(device, command):
            device.start()
            device.latency_s = rng.choice([0.002, 0.01, 0.03])
            await asyncio.sleep(rng.random() * 0.05)
            if dies := rng.random() < 0.3:
                dying = world.loop.call_later(rng.random() * 24 * device.latency_s, device.kill)
            result = await outcome(device.run(command(device.grid)))
            assert isinstance(result, bool | TenfoldError | KilledError), result
            results.append(result)
            if dies:
                dying.cancel()
                device.kill()

        for _ in range(rounds):
            found = await owner.run(survey(owner.grid, top))
            await asyncio.gather(*(take_part(device, pick(rng, top, caps, found)) for device in devices))
            await asyncio.sleep(rng.choice([0, 1, 30]))
            assert {*(await owner.run(contents(owner.grid, top))).values()} == {name.encode() for name in caps}

        await asyncio.sleep(60)
        await owner.run(owner.grid.path(top).remove(recursive=True))
        for entry in files.values():
            assert await owner.run(is_freed(owner.grid, entry.cap))
        await asyncio.sleep(60)
        assert (await owner.run(owner.grid.usage())).used_bytes == 0

    results = []
    assert not World(seed, 1).run(script)
    return results


@pytest.mark.parametrize("seed", range(4))
def test_random_moves_with_kills(seed):
    assert True in history(seed)
