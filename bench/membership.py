"""Membership's work, counted in the simulator: `python -m bench.membership [replace] [renew] [storm]`."""

import argparse
import asyncio
import sys
from collections import Counter
from unittest import mock

from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.membership.spreading import carried_bytes
from tenfold.protocol.wire.group_messages import News
from tenfold.server.membership.adopting import Adoption
from tests.simulation.taps import decode, kind_of
from tests.simulation.world import World

AFTERWARDS_S = 30
"""What a change sets off in this time counts too."""


class Tally:
    """Requests by kind, rosters sent and verified, and joins. A join is a comparison of all of a group's files."""

    def __init__(self, world):
        self.counts = Counter()
        world.network.taps.append(self)
        for name, owner, method in ("joins", Adoption, "run"), ("rosters verified", Roster, "verify"):
            world.patches.enter_context(mock.patch.object(owner, method, self._counted(name, getattr(owner, method))))

    def _counted(self, name, function):
        def counted(*args):
            self.counts[name] += 1
            return function(*args)

        return counted

    def __call__(self, end, number, body):
        kind = kind_of(body)
        self.counts[kind] += end.dialed
        self.counts["bytes of polls"] += len(body) * (kind in ("Poll", "Seen"))
        self.counts["rosters sent"] += kind == News.__name__ and bool(carried_bytes(decode(end, body)))
        return body

    def stop(self):
        """It goes on through the calm."""


def held_seats(world):
    return [seat for server in world.servers if server.server for seat in server.server.membership.held()]


def is_renewed(world):
    """Whether no revoked key has any power left."""
    parts = ((seat, world.roster.generation(seat.group)) for seat in held_seats(world))
    return all(
        min(seat.view.councils[0].serial, *(holder.generation for holder in seat.view.holders)) >= generation
        for seat, generation in parts
    )


async def revoke(world, servers):
    for server in servers:
        server.bury()
    world.amend(revoked=(*world.roster.revoked, *(server.key for server in servers)))
    device, first = world.device(), next(server for server in world.servers if server.server)
    await device.run(device.grid.peers.ask(first.key, News(world.roster.serial, world.roster_raw), 10))


async def settled(world, servers):
    await world.add_servers(servers)
    for server in world.servers:
        server.latency_s = 0.02
    await asyncio.sleep(10)
    return Tally(world)


async def replace(world, servers=24):
    """One holder dies."""
    tally = await settled(world, servers)
    seat = held_seats(world)[3]
    dead = next(server for server in world.servers if server.key == seat.holders[seat.slot - 1])
    dead.bury()
    await world.until(lambda: dead.key not in seat.holders, 200)
    await asyncio.sleep(AFTERWARDS_S)
    return tally.counts


async def renew(world, servers=24):
    """A councillor without a slot is revoked."""
    tally = await settled(world, servers)
    began_s, key = world.clock(), held_seats(world)[0].stand_ins[0]
    await revoke(world, [server for server in world.servers if server.key == key])
    await world.until(lambda: is_renewed(world), 200)
    tally.counts["seconds"] = round(world.clock() - began_s)
    await asyncio.sleep(AFTERWARDS_S)
    return tally.counts


async def storm(world, servers=57):
    """15% vanish, and are revoked a minute later."""
    tally = await settled(world, servers)
    gone = world.random.sample(world.servers, round(0.15 * servers))
    for server in gone:
        server.bury()
    await asyncio.sleep(60)
    tally.counts = Counter({"polls before the revocation": tally.counts["Poll"]})
    began_s, before = world.clock(), {seat.group: set(seat.holders) for seat in held_seats(world)}
    await revoke(world, gone)
    while not is_renewed(world) and world.clock() < began_s + 900:
        await asyncio.sleep(2)
    tally.counts["seconds"] = round(world.clock() - began_s)
    await asyncio.sleep(AFTERWARDS_S)
    placement = world.roster.placement
    for group in Group(0, 0).at(placement.bits):
        tally.counts["groups"] += 1
        tally.counts["slots that must move"] += len({one.key for one in placement.preferred(group)} - before[group])
    return tally.counts


SCENES = {"replace": (replace, 0), "renew": (renew, 0), "storm": (storm, 16)}


def count(name, seed=0, **options):
    scene, group_bits = SCENES[name]
    world, counts = World(seed, group_bits), Counter()

    async def script(world):
        counts.update(await scene(world, **options))

    if violations := world.run(script):
        sys.exit(str(violations[0]))
    return counts


def main():
    parser = argparse.ArgumentParser(prog="python -m bench.membership", description=__doc__)
    parser.add_argument("scenes", nargs="*", default=list(SCENES), metavar="SCENE")
    parser.add_argument("--servers", type=int)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    for name in args.scenes:
        counts = count(name, args.seed, **({"servers": args.servers} if args.servers else {}))
        print(name, ", ".join(f"{what} {number:,}" for what, number in counts.most_common() if number), sep=": ")


if __name__ == "__main__":
    main()
