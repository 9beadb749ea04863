"""How long a save waits when its file has just lost holders, in the simulator: `python -m bench.blocked_save`.

One group on 30 servers, with the distances and the loss of `docs/scale.md`. The servers lose power, and the save begins
at the same moment. A council with 13 of its 21 up is *short*: a save then needs all ten slots filled.
"""

import argparse
import asyncio
import statistics
import sys
from collections import Counter

from tests.simulation.taps import kind_of
from tests.simulation.world import World

ROUND_TRIPS_S = {0.028: 36, 0.05: 33, 0.1: 25, 0.25: 6}
"""From a device, and how many of 100 servers are that far."""
SCENES = (4, 0), (6, 0), (1, 7), (4, 4), (4, 6)
"""How many holders are lost, and how many other councillors."""


async def lose_and_save(world, holders, others, *, power=True, is_new=False):
    """Returns the wait, and the requests that were sent meanwhile."""
    await world.add_servers(30)
    for server in world.servers:
        server.latency_s = world.random.choices(list(ROUND_TRIPS_S), list(ROUND_TRIPS_S.values()))[0] / 2
    world.network.loss = 0.01
    file = await world.device().create(world.random.randbytes(100_000))
    await asyncio.sleep(20 + 3 * world.random.random())
    await file.write(0, b"warm")
    await asyncio.sleep(1)
    held, council, requests = world.holders(file), world.views(file)[0].councils[0].members, Counter()
    spare = [server for server in world.servers if server.key in council and server not in held]
    if is_new:
        file = await world.device().open(file.cap)

    def count(end, number, body):
        requests[kind_of(body)] += end.dialed
        return body

    world.network.taps.append(count)
    for server in world.random.sample(held, holders) + world.random.sample(spare, others):
        server.kill(power=power)
    began_s = world.clock()
    await file.write(50_000, b"x" * 100)
    wait_s = world.clock() - began_s
    world.network.taps.remove(count)
    if await file.read(50_000, 100) != b"x" * 100:
        sys.exit("the save was lost")
    return wait_s, requests.total()


def measure(seed, holders, others, **options):
    world, results = World(seed, group_bits=0), []
    world.one_ring = False

    async def script(world):
        results.append(await lose_and_save(world, holders, others, **options))

    if violations := world.run(script):
        sys.exit(str(violations[0]))
    return results[0]


def main():
    parser = argparse.ArgumentParser(prog="python -m bench.blocked_save", description=__doc__)
    parser.add_argument("--lost", type=int, nargs=2, metavar=("HOLDERS", "OTHERS"))
    parser.add_argument("--seeds", type=int, default=9)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--crash", action="store_true", help="only the processes end, so their machines refuse calls")
    parser.add_argument("--new-device", action="store_true", help="it has not used the file or its servers")
    args = parser.parse_args()
    for holders, others in [args.lost] if args.lost else SCENES:
        seeds = range(args.first, args.first + args.seeds)
        runs = [measure(seed, holders, others, power=not args.crash, is_new=args.new_device) for seed in seeds]
        waits_s, requests = zip(*runs, strict=True)
        print(
            f"{holders} holders and {others} others lost: median {statistics.median(waits_s):.1f} s,",
            f"{statistics.median(requests):,.0f} requests; each:",
            *(f"{wait_s:.1f}" for wait_s in waits_s),
            flush=True,
        )


if __name__ == "__main__":
    main()
