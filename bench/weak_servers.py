"""Some servers, or all, have too little processor time for their share of an open load. Simulated. Prints JSON.

python -m bench.weak_servers [--servers 20] [--weak 6] [--times 2]

A weak server's processor is modelled as in `tests/simulation/slow_processors.py`, and the others' cost nothing. Files
have uneven popularity, and one writer each. The simulator's checker sees every answer. Waits are in simulated time.
"""

import argparse
import asyncio
import json
from collections import Counter, defaultdict
from unittest import mock

from bench.figures import summary
from tenfold.errors import TenfoldError
from tenfold.protocol.wire import messages
from tests.simulation import slow_processors
from tests.simulation.machines import outcome
from tests.simulation.world import World

ROUND_TRIPS_S = [0.028] * 4 + [0.05] * 3 + [0.1] * 2 + [0.028]


async def measure(world, options):
    rng, waits_s, errors, asked = world.random, defaultdict(list), Counter(), Counter()
    await world.add_servers(options.servers)
    devices = [world.device() for _ in range(options.devices)]
    files = await asyncio.gather(*(device.create(bytes(5000)) for device in devices * options.files))
    weak = rng.sample(world.servers, options.weak)
    for number, server in enumerate(world.servers):
        server.latency_s = ROUND_TRIPS_S[number % len(ROUND_TRIPS_S)] / 2
    await asyncio.sleep(20)
    for server in world.servers[: options.away]:
        server.pause()
    slow_processors.slow_down(world, weak, options.write_s)
    needs_weak = {file: sum(one in weak for one in world.holders(file)) > 3 for file in files}
    popularity = [(rank + 10) ** -0.6 for rank in range(len(files))]
    capacity = slow_processors.capacity(options.write_s, messages.Look) * options.servers / 10

    def count(end, number, body):
        if end.dialed:
            asker = "servers" if end.local in world.servers else "members"
            asked[f"{asker} {type(messages.decode_request(body)).__name__}"] += 1
        return body

    async def operate(phase, file, saves):
        began_s = world.clock()
        result = await outcome(file.write(rng.randrange(4000), rng.randbytes(100)) if saves else file.read(0, 100))
        is_failed = isinstance(result, TenfoldError)
        errors[f"{phase} {type(result).__name__}"] += is_failed
        name = f"{phase}, {'saves' if saves else 'reads'}{', four weak holders' * needs_weak[file]}"
        waits_s[name].append(None if is_failed else world.clock() - began_s)

    began_s = world.clock()
    world.network.taps.append(count)
    async with asyncio.TaskGroup() as group:
        for phase, times, length_s in ("peak", options.times, options.seconds), ("next 5 s", 0.4, 5), ("then", 0.4, 5):
            until_s = world.clock() + length_s
            while world.clock() < until_s:
                group.create_task(operate(phase, *rng.choices(files, popularity), rng.random() < 0.5))
                await asyncio.sleep(rng.expovariate(2 * times * capacity))
            if phase == "peak":
                done = sum(one is not None for waits in waits_s.values() for one in waits)
    operations = sum(map(len, waits_s.values()))
    for name, waits in sorted(waits_s.items()):
        found = summary([one for one in waits if one is not None])
        figures = {"count": len(waits), "failed": waits.count(None)} | {
            one: round(found.get(one) or 0) for one in ("p50_ms", "p99_ms")
        }
        print(json.dumps({name: figures}))
    print(json.dumps({"served in the peak, of capacity": round(done / options.seconds / 2 / capacity, 2)}))
    print(json.dumps({"seconds": round(world.clock() - began_s), "errors": +errors}))
    print(json.dumps({name: round(number / operations, 2) for name, number in asked.most_common(9)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"servers": 20, "weak": 6, "devices": 40, "files": 3, "seconds": 15, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--away", type=int, default=0, help="servers that hang throughout")
    parser.add_argument("--times", type=float, default=2, help="of what a weak server can do")
    parser.add_argument("--write-s", type=float, default=0.02, help="what a write costs a weak server")
    parser.add_argument("--receiving", type=float, default=0.15, help="what any request costs, as a part of that")
    options = parser.parse_args()
    with mock.patch.object(slow_processors, "RECEIVING", options.receiving):
        violations = World(options.seed, 4 if options.servers > 10 else 1).run(lambda world: measure(world, options))
    print(json.dumps({"wrong answers": len(violations)}))


if __name__ == "__main__":
    main()
