#!/usr/bin/env python3
"""The requests between servers that repair and history make for each file, by simulation. Prints JSON.

One group has small files that are two days old. Half of them have an earlier version. Each event's requests are counted
until the grid is quiet again. Polls, heartbeats and feeds are left out.
"""

import argparse
import asyncio
import json
from collections import Counter

from tests.simulation.taps import kind_of
from tests.simulation.world import World
from tests.versions.helpers import later

LEFT_OUT = {"Beat", "Poll", "Endorse", "Invite", "News", "Changed"}
QUIET_S = 30


class Counts(Counter):
    def __call__(self, end, number, body):
        if end.dialed and end.local.name[0] == end.remote.name[0] == "s" and (kind := kind_of(body)) not in LEFT_OUT:
            self[kind] += 1
        return body

    def stop(self):
        pass


async def events(world, count):
    async def step(name, work, files):
        counts.clear()
        await work
        await asyncio.sleep(QUIET_S)
        while any(one.server and one.server.repair.jobs.jobs for one in world.servers):
            await asyncio.sleep(QUIET_S)
        each = {kind: round(number / files, 2) for kind, number in counts.most_common()}
        print(json.dumps({"event": name, "for_each_file": round(counts.total() / files, 1), **each}), flush=True)

    async def edit(some):
        await asyncio.gather(*(file.write(0, world.random.randbytes(10)) for file in some))

    async def start(*servers):
        for server in servers:
            server.start()
        await world.until(lambda: all(is_witness(server) for server in servers), 600)

    async def stop(*servers):
        for server in servers:
            server.kill(power=True)
        await world.until(lambda: set(servers).isdisjoint(world.holders(files[0])), 600)

    def is_witness(server):
        return server.server and any(seat.witness for seat in server.server.membership.held())

    await world.add_servers(24)
    for server in world.servers:
        server.latency_s = 0.03
    device, counts, half = world.device(), Counts(), count // 2
    files = await asyncio.gather(*(device.create(world.random.randbytes(5000)) for _ in range(count)))
    await edit(files[::2])
    await asyncio.sleep(90)
    await later(world, 2, reviewed=False)
    await asyncio.sleep(90)
    world.network.taps.append(counts)
    held = world.holders(files[0])

    held[0].wipe()
    await step("a holder refills its empty disk", start(held[0]), count)
    held[1].kill()
    await edit(files[:half])
    await asyncio.sleep(10)
    await step("a holder returns to files that have changed", start(held[1]), half)
    await step("four holders are replaced", stop(*held[2:6]), count)
    await step("files are edited meanwhile", edit(files[half:]), half)
    await step("the four return within two minutes", start(*held[2:6]), count)
    await stop(*held[6:10])
    await step("four stay away for longer, for each share", asyncio.sleep(150), 4 * count)
    await step("they return, for each share", start(*held[6:10]), 4 * count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    world = World(options.seed, 0)
    world.one_ring = False
    for violation in world.run(lambda world: events(world, options.files)):
        print(violation)


if __name__ == "__main__":
    main()
