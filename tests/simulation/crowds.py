"""Random schedules in which appends are combined, and in which liars also misuse their mailboxes.

The checker can order only a few devices' edits at once, so here any rival makes a crowd.
"""

import asyncio
from unittest import mock

from tenfold.client.write import crowd
from tenfold.format.refusal import Reason
from tenfold.protocol.wire.mailbox_messages import Collect, Collected, Confirm, Post, Posted
from tenfold.protocol.wire.messages import Propose, Refused
from tenfold.server.serving import turns
from tests.history.workload import Workload
from tests.simulation.copies import Copies
from tests.simulation.liars import Liar
from tests.simulation.schedule import Schedule
from tests.simulation.world import World


def run_schedule(seed):
    world = World(seed, packets=seed % 3 == 0)
    return world, world.run(lambda world: (CopiedCrowds if seed % 9 == 0 else Crowds)(world).play())


def combine_at_any_rival(world):
    world.patches.enter_context(mock.patch.object(turns, "_CROWD", 0))
    world.patches.enter_context(mock.patch.object(crowd, "LEAST_CROWD", 1))


class Postmaster(Liar):
    """Also hands out every offer, header and receipt that it has ever seen, and makes anybody the combiner."""

    def __init__(self, server, rng, lies=(), often=1.0):
        super().__init__(server, rng, (*lies, "meddle"), often)
        self._offers, self._receipts = [], [b""]

    def _request(self, end, number, request):
        if isinstance(request, Post):
            self._offers.append(request.offer)
        elif isinstance(request, Confirm):
            self._receipts.append(request.receipt)
        return super()._request(end, number, request)

    def _reply(self, request, reply):
        rng, headers = self._random, [header.raw for header in self._server.world.headers.values()]
        if not (headers and self._tells("meddle")):
            return super()._reply(request, reply)
        header = rng.choice(headers[-rng.choice((1, 3, 100)) :])
        if isinstance(request, Collect):
            offers = 2 * self._offers[-60:]
            return Collected(rng.sample(offers, len(offers)))
        if isinstance(request, Post):
            return Posted(header, rng.choice(self._receipts[-2:]), combines=rng.random() < 0.4)
        if isinstance(request, Propose) and request.may_post and rng.random() < 0.3:
            return Refused(Reason.CROWDED, highest=header)
        return super()._reply(request, reply)


class Appends(Workload):
    async def step(self, file, kind=None):
        if kind or self.random.random() < 0.3:
            return await super().step(file, kind)
        for _ in range(self.random.randint(2, 5)):
            await super().step(file, "append")


class _Crowded:
    """To be mixed into a kind of schedule."""

    async def run(self):
        combine_at_any_rival(self.world)
        old = self.workload
        self.workload = Appends(
            self.random, span_bytes=old.span_bytes, cancel=old.cancel, patience_s=3 * old.patience_s
        )
        await super().run()

    async def _round(self, devices, faults):
        while len(devices) < 4:
            devices.append(self.world.device())
            devices[-1].latency_s = devices[0].latency_s
        for liar in [tap for tap in self.world.network.taps if type(tap) is Liar]:
            liar.stop()
            self.world.history.liars -= 1
            Postmaster(liar._server, self.random, liar._lies, liar._often)
            await asyncio.sleep(1)
        await super()._round(devices, faults)


class Crowds(_Crowded, Schedule):
    def __init__(self, world):
        super().__init__(world, None)
        self.lying = self.random.random() < 0.35


class CopiedCrowds(_Crowded, Copies):
    pass
