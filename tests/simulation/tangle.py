"""A random plot in which a version of unknown fate meets power cuts, new holders and three forgetful disks.

`python -m tests.simulation.tangle FIRST COUNT [JOBS]` runs many. The usual schedules line these up once in 50,000.
"""

import asyncio
import multiprocessing
import os
import sys
from functools import partial

from tenfold.protocol.wire.messages import Fetch, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.simulation.faults import Faults
from tests.simulation.machines import outcome
from tests.simulation.world import World

_WEIGHTS = {"cut_power": 4, "displace": 4, "old_disk": 2, "empty_disk": 3, "bury": 0.5, "retire": 0.5, "probe": 2}


class Tangle(Faults):
    async def run(self):
        rng, world, (file,) = self.random, self.world, self.files
        reached = rng.choice((1, 2, 2, 2, 3, 4, 5, 7, 7))
        missed = self._pick("keep a write from", self.holders, (10 - reached,))
        world.hold(Write, targets=missed)
        world.lose_notices()
        if rng.random() < 0.7:
            world.hold(Supply, Fetch, sources=world.servers)
        saving = file.append(b"maybe")
        await asyncio.sleep(0.3)
        file.device.kill()
        await outcome(saving)
        for name in rng.choices(list(_WEIGHTS), _WEIGHTS.values(), k=rng.randint(3, 8)):
            for server in self.forgetful:
                self._snapshots[server].append(server.snapshot())
            undo = await getattr(self, name)()
            await asyncio.sleep(rng.choice((0, 0.3, 2)))
            if undo:
                undo()
            await asyncio.sleep(rng.choice((0, 0.3, 2, 8)))

    async def cut_power(self):
        """The last three come back late, so the others must adopt whatever one of them has."""
        await self.power_cut_without(self._pick("cut the power, and delay", self._present(), (0, 2, 3, 3)))
        return self._start_all

    async def displace(self):
        """Holders stay away until others have their slots."""
        away = self._pick("displace", self._present(), (1, 2, 3, 3, 4, 5, 6))
        for server in away:
            server.kill(power=True)
        if self.random.random() < 0.4:
            await self.power_cut_without(away)
        for server in self._present():
            if server.server and server.standing(self.files[0]).witness:
                await server.run(server.server.membership.hurry(self.files[0].cap.index))
                break
        await asyncio.sleep(2)
        return self._start_all if self.random.random() < 0.7 else None

    async def power_cut_without(self, away):
        for server in self.world.servers:
            server.kill(power=True)
        for server in self.world.servers:
            if server not in away:
                server.start()
        await asyncio.sleep(2)

    def _present(self):
        running = any(server.server for server in self.world.servers)
        return list(dict.fromkeys(self.world.holders(self.files[0]))) if running else self.holders

    def _start_all(self):
        for server in self.world.servers:
            server.start()


def run_tangle(seed):
    """Returns the world and the violations."""

    async def script(world):
        await world.add_servers(world.random.choice((10, 12, 14, 16, 16)))
        device = world.device()
        file = await device.create(b"saved")
        await asyncio.sleep(3)
        await Tangle(world, [device], [file], []).run()
        world.note("calm")
        world.calm()
        await world.converge()

    world = World(seed, group_bits=0)
    return world, world.run(script)


def _failure(run, seed):
    return [f"seed {seed}: {violation}"[:200] for violation in run(seed)[1][:1]]


def run_many(run):
    first, count, jobs = (*map(int, sys.argv[1:]), len(os.sched_getaffinity(0)))[:3]
    failed = 0
    with multiprocessing.get_context("fork").Pool(jobs) as pool:
        for lines in filter(None, pool.imap(partial(_failure, run), range(first, first + count))):
            failed += 1
            print(*lines, flush=True)
    print(f"{failed} of {count} failed")
    sys.exit(bool(failed))


if __name__ == "__main__":
    run_many(run_tangle)
