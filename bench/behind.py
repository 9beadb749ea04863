"""Small saves beside large ones on one line, in the simulator with the real transport. Prints each wait in ms.

python -m bench.behind [--up-mbit 5] [--away 1] [--seeds 3]

Each scene has a new device, which has saved to each file twice. A cell is the median of the seeds, and in brackets
the limit: seven shares of it and of what is ahead in the same file, and two round trips to the seventh holder.
"""

import argparse
import asyncio
import statistics

from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES, chunk_count
from tests.simulation.world import World

TRIPS_MS = 22, 26, 29, 33, 38, 44, 51, 57, 100, 100
SCENES = {
    "a document": [(0, 0, 56_000)],
    "one after another": [(0, 0, 56_000), (0.6, 0, 56_000), (1.2, 0, 56_000)],
    "three at once": [(0, 0, 56_000), (0.1, 0, 56_000), (0.2, 0, 56_000)],
    "a document, and edits elsewhere": [(0, 0, 56_000), (0.03, 1, 100), (0.2, 2, 100)],
    "300 kB, and edits elsewhere": [(0, 0, 300_000), (0.15, 1, 100), (0.8, 2, 100)],
    "300 kB, and edits to that file": [(0, 0, 300_000), (0.15, 0, 100), (1.6, 0, 100)],
    "300 kB twice": [(0, 0, 300_000), (4, 0, 300_000)],
}
"""Each save's time, file and length."""
WIRE_FACTOR = 1.08


def limits_s(scene, options):
    trips_s, free_at = 2 * TRIPS_MS[6 + options.away] / 1000, {}
    for at_s, file, length in scene:
        line_s = 7 * (chunk_count(length) * RECORD_BYTES + 500) * WIRE_FACTOR * 8 / options.up_mbit / 1e6
        free_at[file] = max(at_s, free_at.get(file, 0)) + line_s
        yield free_at[file] - at_s + trips_s


async def play(world, scene, options, waits_s):
    async def save(number, at_s, file, length):
        await asyncio.sleep(at_s)
        began_at = world.clock()
        await files[file].write(0, world.random.randbytes(length))
        waits_s[number].append(world.clock() - began_at)

    for server, trip_ms in zip(await world.add_servers(len(TRIPS_MS)), TRIPS_MS, strict=True):
        server.latency_s = trip_ms / 2000
    maker, device = world.device(), world.device()
    device.latency_s = 0
    device.set_line(100, options.up_mbit)
    files = [await device.open((await maker.create(bytes(CHUNK_BYTES))).cap) for _ in range(3)]
    for server in world.servers[: options.away]:
        server.pause()
    for file in files * 2:
        await file.write(0, b"first")
        await asyncio.sleep(1)
    world.network.loss = options.loss
    world.network.jitter_s = 0  # It would reorder the packets of most messages, which lines seldom do.
    await asyncio.gather(*(save(number, *planned) for number, planned in enumerate(scene)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"up-mbit": 5.0, "loss": 0.002, "away": 1, "seeds": 3}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--scenes", nargs="+", choices=SCENES, default=list(SCENES))
    options = parser.parse_args()
    for name in options.scenes:
        scene, waits_s = SCENES[name], [[] for _ in SCENES[name]]
        for seed in range(options.seeds):
            world = World(seed, packets=True)
            if violations := world.run(lambda world: play(world, scene, options, waits_s)):  # noqa: B023
                raise SystemExit("\n".join(map(str, violations)))
        cells = zip(map(statistics.median, waits_s), limits_s(scene, options), strict=True)
        print(f"{name:32}", *(f"{1000 * wait_s:6.0f} ({1000 * limit_s:.0f})" for wait_s, limit_s in cells), flush=True)


if __name__ == "__main__":
    main()
