"""The end of the long storm of `docs/scale.md` in the simulator: `python -m bench.simulated_revocation`.

30 servers have 32 groups. Five vanish, three of them return, one of those with an empty disk, and two are revoked.
Each request takes its server `--cost-ms` of processor time. The groups have few files, but a server that lacks one of
them waits for as much credit as 22,000 would take, and never finishes copying the shares.
"""

import argparse
import asyncio
import sys
from collections import Counter
from unittest import mock

from bench.membership import held_seats, is_renewed, revoke
from tenfold.base.waiting import together
from tenfold.errors import TenfoldError
from tenfold.protocol.file.quorums import WRITE_QUORUM
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.server.compare.comparison import Comparison
from tenfold.server.limits.budget import Budget
from tenfold.server.membership.adopting import Adoption
from tenfold.server.server import Server
from tests.simulation.machines import outcome
from tests.simulation.taps import kind_of
from tests.simulation.world import World

RANGES, RANGE_FILES = 16, 1400
AWAY_S, BACK_S, REVOKED_S = 30, 20, 200


def with_full_groups(world):
    async def compare(comparison, group, turns, at_once):
        async def one_range(_):
            async with turns:
                for _ in range(2 * RANGE_FILES // 8):
                    await adoption._pause(b"", 8)

        adoption = getattr(comparison._take, "__self__", None)
        if isinstance(adoption, Adoption) and await is_large(adoption):
            await together(map(one_range, range(RANGES)), at_once)
        await run(comparison, group, turns, at_once)

    async def is_large(adoption):
        return adoption._seat.kept == NO_SLOT

    async def copy(server, group, *arguments):
        await asyncio.sleep(10_000 * (server.membership.seat_of(group).kept == NO_SLOT))
        await copy_group(server, group, *arguments)

    run, copy_group = Comparison.run, Server._copy_group
    world.patches.enter_context(mock.patch.object(Comparison, "run", compare))
    world.patches.enter_context(mock.patch.object(Adoption, "is_large", is_large))
    world.patches.enter_context(mock.patch.object(Server, "_copy_group", copy))
    world.patches.enter_context(mock.patch.multiple(Budget, has_members=True, per_s=0.001))


def votes(world):
    """By group."""
    counts = Counter({seat.group: 0 for seat in held_seats(world)})
    counts.update(seat.group for seat in held_seats(world) if seat.witness or seat.early)
    return counts


async def storm(world, cost_s, rate):
    await world.add_servers(30)
    devices = [world.device() for _ in range(12)]
    files = await asyncio.gather(*(device.create(b"first") for device in devices * 8))
    await asyncio.sleep(5)
    with_full_groups(world)
    for server in world.servers:
        server.latency_s = world.random.choices((0.014, 0.025, 0.05, 0.125), (36, 33, 25, 6))[0]
    victims = emptied, _, _, *gone = world.random.sample(world.servers, 5)
    for server in victims:
        server.kill(power=True)
    await asyncio.sleep(AWAY_S)
    emptied.wipe()
    world.calm(dead=gone)
    await asyncio.sleep(BACK_S)
    requests, waits_s, counts, fewest = Counter(), [], Counter(failed=0), []

    def count(end, number, body):
        requests[kind_of(body)] += end.dialed and end.local not in devices
        return body

    async def save(file):
        began_s = world.clock()
        counts["failed"] += isinstance(await outcome(file.write(0, world.random.randbytes(8))), TenfoldError)
        waits_s.append(world.clock() - began_s)

    async def watch():
        for second in range(REVOKED_S):
            await asyncio.sleep(1)
            fewest.append(min((found := votes(world)).values()))
            counts["seconds of groups without seven votes"] += sum(one < WRITE_QUORUM for one in found.values())
            if is_renewed(world):
                counts.setdefault("seconds until renewed", second)

    world.network.taps.append(count)
    await revoke(world, gone)
    for server in world.servers:
        server.request_cost_s = server.opening_cost_s = cost_s * world.random.choice((0.5, 1, 1, 2))
    async with asyncio.TaskGroup() as group:
        watching = group.create_task(watch())
        while not watching.done():
            group.create_task(save(world.random.choice(files)))
            await asyncio.sleep(world.random.expovariate(rate))
    print(", ".join(f"{name} {number}" for name, number in counts.items()))
    print(f"{sum(wait_s > 2 for wait_s in waits_s)} of {len(waits_s)} over 2 s, worst {max(waits_s):.1f} s")
    print("fewest votes in each 10 s:", *(min(fewest[at : at + 10]) for at in range(0, REVOKED_S, 10)))
    print(", ".join(f"{kind} {number:,}" for kind, number in requests.most_common(4)))


def main():
    parser = argparse.ArgumentParser(prog="python -m bench.simulated_revocation", description=__doc__)
    parser.add_argument("--cost-ms", type=float, default=20.0, help="on average; servers differ by four times")
    parser.add_argument("--rate", type=float, default=3.0, help="saves a second")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    world = World(args.seed, group_bits=16)
    world.one_ring = False
    if violations := world.run(lambda world: storm(world, args.cost_ms / 1000, args.rate)):
        sys.exit(str(violations[0]))


if __name__ == "__main__":
    main()
