"""One save decides a ticket, for good, whoever races for it."""

import asyncio
import random
from contextlib import suppress

from tenfold.errors import TenfoldError
from tenfold.format.caps import WriteCap
from tenfold.format.verdict import Verdict
from tests.simulation.world import simulated

NUMBER = b"12345678"


@simulated(seeds=range(4), converges=False)
async def test_rivals_learn_the_same_verdict_while_servers_restart(world):
    *rivals, reader = [world.device() for _ in range(4)]
    rng, outcomes = random.Random(0), set()

    async def decide(device, cap):
        await asyncio.sleep(rng.choice([0, 0, 0.002, 0.02]))
        while True:
            with suppress(TenfoldError):
                return await device.run(device.grid.file(cap).decide(NUMBER, done=device is rivals[0]))

    for _ in range(20):
        cap = WriteCap(rng.randbytes(32))
        shown = reader.grid.file(cap.verify_cap())
        assert await reader.run(shown.verdict(NUMBER)) is Verdict.OPEN
        racing = asyncio.gather(*(decide(device, cap) for device in rivals))
        await asyncio.sleep(0.003)
        (server := rng.choice(world.servers[:3])).kill(power=True)
        server.start()
        (verdict,) = {*await racing, await reader.run(shown.verdict(NUMBER))}
        assert await reader.run(shown.verdict(b"87654321")) is Verdict.OFF
        outcomes.add(verdict)
    assert outcomes == {Verdict.DONE, Verdict.OFF}
