"""Random schedules in which some servers are late, so that they queue requests and put writes off.

In the other schedules work takes no time, so their servers seldom queue anything.
"""

import asyncio
import random
from unittest import mock

from tenfold.server.serving import connection
from tenfold.server.serving.queue import Queue
from tests.simulation.schedule import Schedule
from tests.simulation.world import World


def run_schedule(seed, *, upgrading=False):
    world = World(seed, packets=seed % 2 == 1, protocol_6=not upgrading)
    return world, world.run(lambda world: LateSchedule(world, None).play())


class LateQueue(Queue):
    """While `turn_s` names its server, a turn takes about that long, and most of the spare ones go to other work."""

    def __init__(self, now, turn_s, rng):
        super().__init__(lambda: max(now(), self._busy_until))
        self._true_now, self._busy_until, self._turn_s, self._random = now, 0.0, turn_s, rng
        self._loop = asyncio.get_running_loop()

    def lets_pass(self, request, arrived_at):
        is_late = self._loop.name in self._turn_s and self._random.random() < 0.8
        return not is_late and super().lets_pass(request, arrived_at)

    def _next_turn(self, work):
        if not self._work:
            self._spend()
        return self._loop.call_later(self.now() - self._true_now(), work)

    def _take_turn(self):
        is_spare = self.put_off and not (self._count or self._needed)
        return bool(self._spend() and is_spare and self._random.random() < 0.9) or super()._take_turn()

    def _spend(self):
        if mean_s := self._turn_s.get(self._loop.name):
            self._busy_until = self.now() + self._random.expovariate(1 / mean_s)
        return mean_s


class LateSchedule(Schedule):
    """Late servers are a fault like any other: they change with each round, and the calm ends it."""

    async def run(self):
        world, self._turn_s, rng = self.world, {}, random.Random(self.random.getrandbits(64))
        self.mild = False
        world.patches.enter_context(
            mock.patch.object(connection, "Queue", lambda now: LateQueue(now, self._turn_s, rng))
        )
        calm = world.calm
        world.calm = lambda: (self._turn_s.clear(), calm())
        await super().run()

    async def _round(self, devices, faults):
        rng = self.random
        if not self._turn_s or rng.random() < 0.4:
            self._turn_s.clear()
            for server in rng.sample(faults.holders, rng.choice((1, 2, 3, 3, 3, 3, 4, 6))):
                self._turn_s[server.name] = rng.choice((0.03, 0.1, 0.1, 0.3))
            self.world.note(f"late: {self._turn_s}")
        await super()._round(devices, faults)
