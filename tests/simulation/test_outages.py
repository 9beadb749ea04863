"""After a power cut, servers whose disks are known to be current do not wait for those that stay off."""

import asyncio

import pytest

from tenfold.protocol.wire.group_messages import Poll, Seen
from tests.simulation.machines import outcome
from tests.simulation.world import simulated

LIMIT_S = 30


async def stored(world, count):
    device = world.device()
    files = {await device.create(b"%d" % number): b"%d" % number for number in range(count)}
    await asyncio.sleep(70)
    return files


async def are_read(world, files):
    began_s, device = world.clock(), world.device(timeout_s=LIMIT_S)
    reads = [outcome((await device.open(file.cap)).read()) for file in files]
    return await asyncio.gather(*reads) == list(files.values()) and world.clock() - began_s < LIMIT_S


@pytest.mark.parametrize(("servers", "off"), [(14, 5), (14, 6), (30, 9)])
def test_files_are_read_while_many_servers_stay_off(servers, off):
    async def script(world):
        files = await stored(world, 12)
        away = world.random.sample(world.servers, off)
        within_reach = {file: data for file, data in files.items() if len(set(world.holders(file)) - set(away)) >= 4}
        for server in world.servers:
            server.kill(power=True)
        world.calm(dead=away)
        assert within_reach and await are_read(world, within_reach)
        for file in within_reach if servers - off >= 10 else ():
            await (await world.device(timeout_s=LIMIT_S).open(file.cap)).append(b"!")

    simulated(servers, range(2), converges=False, group_bits=2)(script)()


@simulated(seeds=range(2))
async def test_three_are_down_and_four_restart_together_one_of_them_empty(world):
    files = await stored(world, 3)
    down, restarted = world.servers[:3], world.servers[3:7]
    for server in (*down, *restarted):
        server.kill(power=True)
    restarted[0].wipe()
    world.calm(dead=down)
    assert await are_read(world, files)
    await next(iter(files)).append(b"!")


@pytest.mark.parametrize("stall_s", [1, 5])
@simulated(servers=14, group_bits=0)
async def test_disks_that_stall_again_and_again_keep_their_slots(world, stall_s):
    (file,) = await stored(world, 1)
    holders, writer = world.holders(file), await world.device(timeout_s=30).open(file.cap)
    for _ in range(8):
        for server in holders[:5]:
            server.drive.hung_until = world.clock() + stall_s
        await writer.append(b"x")
    await asyncio.sleep(20)
    assert world.holders(file) == holders
    assert not [note for _, note in world.notes if "joined" in note]


@simulated()
async def test_a_poll_is_answered_while_saves_wait_for_the_disk(world):
    (file,) = await stored(world, 1)
    server = world.holders(file)[0]
    server.drive.hung_until = world.clock() + 5
    await file.append(b"x")
    request = Poll(server.server.membership.seat(file.cap.index).group)
    assert isinstance(await file.device.run(file.device.grid.peers.ask(server.key, request, 1)), Seen)
