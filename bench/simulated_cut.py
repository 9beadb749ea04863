"""The cut of `docs/scale.md` in the simulator, where a run repeats exactly: `python -m bench.simulated_cut`.

30 servers have 32 groups. 11 lose power for 10 s, amid a steady load of small saves. Each request takes its server
`--cost-ms` of processor time. The groups have few files, so this shows membership's own work. Stand-ins treat them as
full ones, which take five minutes to adopt.
"""

import argparse
import asyncio
import sys
from collections import Counter

from tenfold.errors import TenfoldError
from tests.simulation.machines import outcome
from tests.simulation.taps import kind_of
from tests.simulation.test_unpaid_debts import Payments
from tests.simulation.world import World

CUT_S, SETTLING_S, AFTER_S = 10, 10, 20


async def cut(world, cost_s, rate):
    await world.add_servers(30)
    devices = [world.device() for _ in range(12)]
    files = await asyncio.gather(*(device.create(b"first") for device in devices * 8))
    await asyncio.sleep(5)
    Payments(world)
    for server in world.servers:
        server.latency_s = world.random.choices((0.014, 0.025, 0.05, 0.125), (36, 33, 25, 6))[0]
        server.request_cost_s = server.opening_cost_s = cost_s
    requests, waits_s, began_s = Counter(), {"cut": [], "settling": [], "after": []}, world.clock() + 5
    counts = Counter()

    def count(end, number, body):
        if end.dialed and world.clock() > began_s:
            requests[("devices' " if end.local in devices else "") + kind_of(body)] += 1
        return body

    async def save(file):
        at_s = world.clock() - began_s
        counts["failed"] += isinstance(await outcome(file.write(0, world.random.randbytes(8))), TenfoldError)
        if at_s > 0:
            phase = "cut" if at_s < CUT_S else "settling" if at_s < CUT_S + SETTLING_S else "after"
            waits_s[phase].append(world.clock() - began_s - at_s)

    async def strike():
        await asyncio.sleep(began_s - world.clock())
        for server in (victims := world.random.sample(world.servers, 11)):
            server.kill(power=True)
        await asyncio.sleep(CUT_S)
        for server in victims:
            server.start()
        await asyncio.sleep(1)
        while not all(
            seat.witness and seat.is_placed for one in world.servers for seat in one.server.membership.held()
        ):
            if world.clock() > began_s + CUT_S + SETTLING_S + AFTER_S:
                break
            await asyncio.sleep(1)
        counts["seconds until slots are back"] = round(world.clock() - began_s - CUT_S)

    world.network.taps.append(count)
    async with asyncio.TaskGroup() as group:
        group.create_task(strike())
        while world.clock() < began_s + CUT_S + SETTLING_S + AFTER_S:
            group.create_task(save(world.random.choice(files)))
            await asyncio.sleep(world.random.expovariate(rate))
    print(", ".join(f"{name} {number}" for name, number in counts.items()))
    for phase, waits in waits_s.items():
        slow, median = sum(wait_s > 2 for wait_s in waits), sorted(waits)[len(waits) // 2]
        print(f"{phase}: {slow} of {len(waits)} over 2 s, median {median:.2f} s, worst {max(waits):.1f} s")
    print(", ".join(f"{kind} {number:,}" for kind, number in requests.most_common(10)))


def main():
    parser = argparse.ArgumentParser(prog="python -m bench.simulated_cut", description=__doc__)
    parser.add_argument("--cost-ms", type=float, default=3.0)
    parser.add_argument("--rate", type=float, default=20.0, help="saves a second")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    world = World(args.seed, group_bits=16)
    world.one_ring = False
    if violations := world.run(lambda world: cut(world, args.cost_ms / 1000, args.rate)):
        sys.exit(str(violations[0]))


if __name__ == "__main__":
    main()
