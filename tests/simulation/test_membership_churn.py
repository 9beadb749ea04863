"""Random churn of servers and rosters. Afterwards every group must settle where the last roster places it."""

import asyncio
import contextlib

import pytest

from tenfold.errors import TenfoldError
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.group_messages import News
from tests.simulation.world import simulated


async def churn(world):
    rng, retired = world.random, []
    files = [await world.device(timeout_s=20).create(b"") for _ in range(2)]
    forgetful = {server: server.snapshot() for server in rng.sample(world.servers, 3)}
    writers = [asyncio.create_task(_keep_writing(world, file)) for file in files]
    for _ in range(rng.randint(4, 12)):
        some = rng.sample(world.holders(rng.choice(files)), rng.choice((1, 2, 4, 5, 6)))
        fault = rng.choice(("kill", "pause", "cut", "calm", "calm", "add", "add", "retire", "forget", "power"))
        world.note(f"{fault} {some}")
        match fault:
            case "kill" | "power":
                for server in some if fault == "kill" else world.servers:
                    server.kill(power=rng.random() < 0.5)
                if fault == "power":
                    world.calm()
            case "pause":
                for server in some:
                    server.pause()
            case "cut":
                world.isolate(*some)
            case "calm":
                world.calm()
            case "add":
                await world.add_servers(rng.choice((1, 3, 12)), wait=False)
            case "retire" if len(world.servers) - len(retired) - len(some) >= 10:
                retired += some
                world.retire(*some)
            case "forget":
                server = rng.choice(list(forgetful))
                server.restore(rng.choice(({}, forgetful[server])))
                server.start()
        await asyncio.sleep(rng.choice((0.003, 0.02, 0.2, 9.02, 15)) * rng.uniform(1, 1.3))
    for writer in writers:
        writer.cancel()
    world.calm()
    await asyncio.sleep(1)
    await world.device().run(_publish(world, world.devices[-1]))
    await world.until(lambda: _is_settled(world), 120)


async def _publish(world, device):
    await device.grid.peers.ask(world.servers[0].key, News(world.roster.serial, world.roster_raw), 10)


async def _keep_writing(world, file):
    while True:
        with contextlib.suppress(TenfoldError):
            await file.append(b"x")
        await asyncio.sleep(world.random.choice((0.001, 0.1, 3)))


def _is_settled(world):
    placement, by_key = world.roster.placement, {server.key: server.server for server in world.servers}
    for group in Group(0, 0).at(placement.bits):
        council = [entry.key for entry in placement.council(group)]
        seats = [by_key[key].membership.seat(group.lo.to_bytes(2)) for key in council[:10]]
        if not all(seat.witness and seat.view.stamp == seats[0].view.stamp for seat in seats):
            return False
        if [set(present.members) for present in seats[0].view.councils] != [set(council)]:
            return False
    return True


@pytest.mark.parametrize("seed", range(6))
def test_groups_settle_after_churn(seed):
    simulated(servers=(10, 14, 22)[seed % 3], seeds=[seed], group_bits=2)(churn)()
