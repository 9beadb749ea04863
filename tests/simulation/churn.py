"""A random plot in which a third of the servers lose power, and then all, amid saves and slow joins. No disk is lost.

`python -m tests.simulation.churn FIRST COUNT [JOBS]` runs many.
"""

import asyncio
from functools import partial
from unittest import mock

from tenfold.format.statements import Header
from tenfold.protocol.membership import refutation
from tenfold.protocol.wire.group_messages import Endorse
from tenfold.protocol.wire.messages import Write
from tenfold.server.membership.adopting import Adoption
from tests.simulation.machines import outcome
from tests.simulation.tangle import run_many
from tests.simulation.world import World


def _is_for(file, write):
    return Header.parse(write.header).index == file.cap.index


async def _cut_amid_saves(world, caps, victims):
    """Most of the saves get to just two holders."""
    rng, device = world.random, world.device()
    files = [await device.open(cap) for cap in caps]
    rules = [world.lose_notices()]
    for file in files:
        missed = rng.sample(world.holders(file), rng.choice((9, 8, 8, 8, 8, 7, 3)))
        rules.append(world.hold(Write, targets=missed, where=partial(_is_for, file)))
    saves = [file.append(b"maybe") for file in files]
    await asyncio.sleep(1)
    device.kill()
    for server in victims:
        server.kill(power=True)
    await asyncio.gather(*map(outcome, saves))
    for rule in rules:
        rule.lift()


class SlowJoins:
    """Adopting the group for a new slot takes one of these times. Set them to none to end it."""

    def __init__(self, world, times_s):
        self.times_s, run = times_s, Adoption.run

        async def slowly(adoption):
            end_s = world.clock() + world.random.choice(self.times_s or [0]) * adoption._takes_over
            while self.times_s and world.clock() < end_s and adoption._local.key in adoption._seat.view.bidders:
                await asyncio.sleep(0.5)
            return await run(adoption)

        world.patches.enter_context(mock.patch.object(Adoption, "run", slowly))


async def hurry(world, file):
    """As a member does who waits, so that stand-ins come at once."""
    for server in world.servers:
        if server.server and server in world.holders(file) and server.standing(file).witness:
            await server.run(server.server.membership.hurry(file.cap.index))
            break
    await asyncio.sleep(4)


async def contest(world, file, holders):
    """They are away until rivals have bid for their slots. Then the rivals restart, and they begin new tenures."""
    stalled = world.hold(Endorse, where=lambda request: request.holding)
    for server in holders:
        server.kill(power=True)
    await hurry(world, file)
    bidders, present = {key for view in world.views(file) for key in view.bidders}, world.holders(file)
    rivals = [server for server in world.servers if server.up and server.key in bidders and server not in present]
    for server in rivals:
        server.kill(power=True)
    stalled.lift()
    for server in *holders, *rivals:
        server.start()
    await asyncio.sleep(4)


async def _churn(world):
    rng = world.random
    await world.add_servers(rng.choice((21, 21, 24, 30)))
    device = world.device()
    file, *_ = [await device.create(b"saved") for _ in range(8)]
    await asyncio.sleep(3)
    joins = SlowJoins(world, (0, 10, 25, 25, 100))
    for _ in range(rng.randint(1, 3)):
        holders = list(dict.fromkeys(world.holders(file)))
        third = rng.sample(holders, rng.randint(4, 5))
        third += rng.sample([s for s in world.servers if s not in holders], len(world.servers) // 3 - len(third))
        await _cut_amid_saves(world, rng.sample(world.caps, 5), third)
        await hurry(world, file)
        for _ in range(rng.randint(1, 4)):
            present = [server for server in dict.fromkeys(world.holders(file)) if server.up]
            stand_ins = [server for server in present if server not in holders and rng.random() < 0.8]
            await contest(world, file, list(dict.fromkeys((*stand_ins, rng.choice(present)))))
        await _cut_amid_saves(world, rng.sample(world.caps, 1), world.servers)
        world.calm(dead=rng.sample(third, rng.choice((0, 3, 7))))
        await asyncio.sleep(rng.choice((1, 10)))
        world.calm()
        await asyncio.sleep(rng.choice((3, 10, 30)))
    joins.times_s = ()
    world.note("calm")
    await world.converge()


def run_churn(seed):
    """Returns the world and the violations. With an odd seed, servers keep only their last takeover apart."""
    world = World(seed, group_bits=0)
    if seed % 2:
        world.patches.enter_context(mock.patch.object(refutation, "MAX_TAKEOVERS", 2, create=True))
    return world, world.run(_churn)


if __name__ == "__main__":
    run_many(run_churn)
