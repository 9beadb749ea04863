"""The busiest file of `bench/scale`, in the simulator with the product's own transport. Prints JSON for each seed.

python -m bench.busiest [--seeds 1 2 3] [--easy]

One device edits it at random in an open loop, and new devices make one edit each. The file is read back, and checked
against every write. Processors take no time, so `python -m bench.field ledger scattered` has the last word.
"""

import argparse
import asyncio
import json

from bench.contents import Contents, Write
from bench.field.rows.ledger import EDIT_BYTES
from bench.field.workload import arrivals
from bench.figures import summary
from tenfold import TenfoldError
from tests.simulation.world import World

ROUND_TRIPS_S = [0.028] * 4 + [0.05] * 3 + [0.1] * 2 + [0.25]


async def load(world, options, regular, new):
    async def save(write, device):
        await asyncio.sleep(write.began - world.clock())
        is_new, device = not device, device or at_home()
        try:
            await device.run((device.grid.file(cap) if is_new else file).write(write.offset, write.data()))
            write.saved = world.clock()
        except TenfoldError as error:
            print(repr(error))
        contents.add(write)
        if is_new:
            await device.close()

    def at_home():
        device = world.device()
        device.latency_s = 0
        return device

    def plan(rate):
        for at_s in arrivals(rng, lambda _: rate, 0, options.seconds) if rate else ():
            [length] = rng.choices(list(EDIT_BYTES), EDIT_BYTES.values())
            yield Write(rng.randrange(size - length), length, world.clock() + at_s, seed=rng.randbytes(16))

    rng, size = world.random, options.mib << 20
    contents = Contents(size)
    await world.add_servers(10)
    maker = world.device()
    cap = (await maker.run(maker.grid.create(b"".join(contents.first_version())))).cap
    for server, round_trip_s in zip(world.servers, ROUND_TRIPS_S, strict=True):
        server.latency_s, server.drive.sync_s = 0.02 if options.easy else round_trip_s / 2, 0.002
    world.network.loss, world.network.jitter_s = 0 if options.easy else options.loss, options.jitter_ms / 1000
    file = (writer := at_home()).grid.file(cap)
    await writer.run(file.stat())
    for server in rng.sample(world.servers, options.away):
        server.pause()
    regular += plan(options.rate)
    new += plan(options.new_rate)
    await asyncio.gather(*(save(write, writer) for write in regular), *(save(write, None) for write in new))
    reader = at_home()
    contents.check(0, size, await reader.run(reader.grid.file(cap).read()), world.clock(), world.clock())


def measure(options, seed):
    world, regular, new = World(seed, packets=True), [], []
    world.history.complete = False
    if violations := world.run(lambda world: load(world, options, regular, new)):
        raise SystemExit("\n".join(map(str, violations)))
    rows = {"regular": regular, "new": new}
    figures = {name: summary(write.saved - write.began for write in row) for name, row in rows.items() if row}
    return {name: {key: row[key] for key in ("p50_ms", "p99_ms", "max_ms")} for name, row in figures.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--easy", action="store_true", help="every holder is 40 ms away, and nothing is lost")
    parser.add_argument("--away", type=int, default=0, help="holders that hang throughout")
    parser.add_argument("--mib", type=int, default=8, help="the file's size")
    parser.add_argument("--loss", type=float, default=0.01, help="the share of packets that are lost, each way")
    parser.add_argument("--jitter-ms", type=float, default=0, help="it reorders the packets of a message")
    for name, default in {"rate": 156, "new-rate": 3, "seconds": 12}.items():
        parser.add_argument(f"--{name}", type=float, default=default)
    options = parser.parse_args()
    for seed in options.seeds:
        print(json.dumps({"seed": seed} | measure(options, seed)), flush=True)


if __name__ == "__main__":
    main()
