"""An open load of small saves on servers that are short of processor time."""

import asyncio
from collections import Counter

from tenfold.protocol.wire.messages import Announce, Fetch, Look, Propose, Write
from tests.simulation.machines import outcome

RECEIVING = 0.4
"""What any request costs, even one that is refused, as a part of what it costs to carry out a write."""
COSTS = {Write: 1, Propose: 0.7, Fetch: 0.4, Look: 0.15, Announce: 0.1}


def slow_down(world, servers, write_s):
    def charged(server, handler, cost_s):
        def handle(peer, request):
            server.busy_until = max(server.busy_until, world.scheduler.now) + cost_s
            return handler(peer, request)

        return handle

    for server in servers:
        server.request_cost_s, handlers = RECEIVING * write_s, server.server.connections.handlers
        handlers |= {kind: charged(server, handlers[kind], cost * write_s) for kind, cost in COSTS.items()}
        _share_the_processor(world, server)


def _share_the_processor(world, server):
    """Simulated work takes no time, so the server's queue is shown the time at which its work would have ended."""
    host, queue = server.host, server.server.connections.queue

    def owed_s():
        return max(0.0, server.busy_until - world.scheduler.now)

    queue.now = server.server.connections.overload._now = lambda: host.now() + owed_s()
    queue._next_turn = lambda work: host.loop.call_later(owed_s(), work)


def capacity(write_s, *more):
    """Saves a second, each a write, a notice and these other requests."""
    return 1 / (write_s * sum(RECEIVING + COSTS[kind] for kind in (Write, Announce, *more)))


async def offer(world, files, rate, length_s, prompt_s=3):
    """Counts the outcomes, by their kind and by whether they came promptly."""
    outcomes = Counter()

    async def save(file):
        began_s = world.clock()
        result = await outcome(file.write(0, world.random.randbytes(8)))
        outcomes[type(result).__name__, world.clock() - began_s < prompt_s] += 1

    async with asyncio.TaskGroup() as group:
        for _ in range(round(rate * length_s)):
            group.create_task(save(world.random.choice(files)))
            await asyncio.sleep(world.random.expovariate(rate))
    return outcomes
