"""Many devices add a file to one directory at the same moment, in the simulator. Prints JSON for each seed.

python -m bench.busy_directory [--seeds 1 2 3] [--devices 120] [--add file]

The devices are new, and use the product's own transport. Afterwards every name is listed and every file is read.
Processors take no time.
"""

import argparse
import asyncio
import json

from bench.figures import summary
from tenfold import TenfoldError
from tests.simulation.world import World

HAS_TEXT = "file", "put"
WAYS = {
    "file": lambda path, text: path.create(text),
    "put": lambda path, text: path.put(text),
    "empty": lambda path, text: path.create(),
    "directory": lambda path, text: path.mkdir(),
    "symlink": lambda path, text: path.symlink("x"),
}


async def fill(grid, count):
    """A directory with so many symlinks."""
    top = grid.path((await grid.create(directory=True)).cap)
    for first in range(0, count, 256):
        await asyncio.gather(*((top / f"form-{n}-old").symlink("x") for n in range(first, min(count, first + 256))))
    return top.root


async def add(grid, top, options, number, clock, waits, errors):
    for turn in range(options.each):
        began, name = clock(), f"form-{number}-{turn}"
        try:
            await WAYS[options.add](grid.path(top) / name, name.encode())
            waits[name] = clock() - began
        except TenfoldError as error:
            errors.append(str(error))


async def check(grid, top, options, waits):
    entries = {entry.name: entry for entry in await grid.path(top).entries()}
    assert entries.keys() >= waits.keys(), "a name is missing"
    contents = await asyncio.gather(*(grid.file(entries[name].cap).read() for name in waits if options.add in HAS_TEXT))
    assert contents == [name.encode() for name in waits if options.add in HAS_TEXT], "a file has other content"


async def simulate(world, options, waits, errors):
    async def one(number):
        await asyncio.sleep(world.random.random() * options.spread)
        device = world.device()
        device.latency_s = options.round_trip_ms / 2000 * world.random.uniform(1 - options.uneven, 1 + options.uneven)
        await device.run(add(device.grid, top, options, number, world.clock, waits, errors))

    await world.add_servers(10)
    top = await (maker := world.device()).run(fill(maker.grid, options.names))
    for server in world.servers:
        server.latency_s, server.drive.sync_s = 0, options.sync_ms / 1000
    for server in world.random.sample(world.servers, options.away):
        server.pause()
    world.network.loss = options.loss
    await asyncio.gather(*map(one, range(options.devices)))
    await (reader := world.device()).run(check(reader.grid, top, options, waits))


def measure(options, seed):
    world, waits, errors = World(seed, packets=True), {}, []
    world.history.complete = False
    if violations := world.run(lambda world: simulate(world, options, waits, errors)):
        raise SystemExit("\n".join(map(str, violations)))
    figures = summary(waits.values())
    return {key: figures[key] for key in ("p50_ms", "p99_ms", "max_ms")} | {"failed": len(errors), "errors": errors[:1]}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--devices", type=int, default=120)
    parser.add_argument("--add", choices=WAYS, default="file")
    parser.add_argument("--each", type=int, default=1, help="how many each device adds, one after another")
    parser.add_argument("--names", type=int, default=0, help="how many the directory has already")
    parser.add_argument("--round-trip-ms", type=float, default=200)
    parser.add_argument("--uneven", type=float, default=0, help="round trips differ from that by up to this fraction")
    parser.add_argument("--spread", type=float, default=0, help="the devices begin within so many seconds")
    parser.add_argument("--sync-ms", type=float, default=2)
    parser.add_argument("--loss", type=float, default=0, help="the share of packets that are lost, each way")
    parser.add_argument("--away", type=int, default=0, help="holders that hang throughout")
    options = parser.parse_args()
    for seed in options.seeds:
        print(json.dumps({"seed": seed} | measure(options, seed)), flush=True)


if __name__ == "__main__":
    main()
