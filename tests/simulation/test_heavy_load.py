"""The load and the storm of `docs/scale.md`, in small. Waits are in simulated time."""

import asyncio
from unittest import mock

from bench.membership import is_renewed, revoke
from tenfold.base.waiting import abandon
from tenfold.errors import TenfoldError
from tenfold.protocol.membership.renewal import Next, Turn
from tenfold.server.limits.budget import Budget
from tests.repair.scripts import restored
from tests.simulation.machines import outcome
from tests.simulation.slow_processors import capacity, offer, slow_down
from tests.simulation.world import simulated

ROUND_TRIPS_S = [0.028] * 4 + [0.05] * 3 + [0.1] * 2 + [0.25]


def spread_out(world):
    for number, server in enumerate(world.servers):
        server.latency_s = ROUND_TRIPS_S[number % len(ROUND_TRIPS_S)] / 2


@simulated(converges=False)
async def test_no_save_fails_in_a_surge_of_twice_the_capacity(world):
    devices, write_s = [world.device() for _ in range(48)], 0.05
    files = await asyncio.gather(*(device.create(b"first") for device in devices * 3))
    slow_down(world, world.servers, write_s)
    assert {kind for kind, _ in await offer(world, files, 2 * capacity(write_s), 30)} == {"Stat"}


@simulated(servers=13, group_bits=3, converges=False)
async def test_nor_when_a_third_of_the_servers_restart_at_the_peak(world):
    devices, write_s, third = [world.device() for _ in range(16)], 0.05, world.servers[:4]
    files = await asyncio.gather(*(device.create(b"first") for device in devices * 3))
    slow_down(world, world.servers, write_s)
    offering = asyncio.ensure_future(offer(world, files, capacity(write_s), 30))
    await asyncio.sleep(5)
    for server in third:
        server.kill()
    await asyncio.sleep(10)
    for server in third:
        server.start()
    await world.until(lambda: all(server.server for server in third))
    slow_down(world, third, write_s)
    assert {kind for kind, _ in await offering} == {"Stat"}


@simulated(servers=13, group_bits=3, converges=False)
async def test_servers_that_answer_only_20_requests_a_second_save_within_a_minute_of_a_change_of_holders(world):
    async def save(file):
        while isinstance(await outcome(file.append(b"!")), TenfoldError):
            await asyncio.sleep(1)

    device, returning, going = world.device(), world.servers[:3], world.servers[3:6]
    files = [await device.create(b"_") for _ in range(16)]
    for server in returning:
        server.kill()
    await asyncio.sleep(40)
    for server in world.servers:
        server.request_cost_s = server.opening_cost_s = 0.05
    for back, gone in zip(returning, going, strict=True):
        back.start()
        gone.kill()
    _, stalled = await asyncio.wait([asyncio.ensure_future(save(file)) for file in files], timeout=60)
    abandon(stalled)
    assert not stalled


@simulated(packets=True, converges=False)
async def test_a_file_keeps_up_with_156_saves_a_second(world):
    rng, writer, size, waits_s = world.random, world.device(), 4 << 20, []
    world.history.complete = False
    file = await writer.run(writer.grid.create(rng.randbytes(size)))
    spread_out(world)
    world.network.loss = 0.01

    async def save(device):
        async def write():
            await (file if device is writer else device.grid.file(file.cap)).write(rng.randrange(size), data)

        began_s, data = world.clock(), rng.randbytes(rng.choice([100, 1000, 4096, 4096]))
        await outcome(device.run(write()))
        waits_s.append(world.clock() - began_s)

    async with asyncio.TaskGroup() as group:
        for number in range(1, 6 * 156):
            group.create_task(save(writer if number % 52 else world.device()))
            await asyncio.sleep(1 / 156)
    assert max(waits_s) < 3


async def storm_on_busy_servers(world, slowest_s):
    """Members leave the servers' own work only its minimum. Four vanish, two return, and the others are revoked."""
    world.one_ring = False
    await world.add_servers(20)
    files = [await world.device().create(world.random.randbytes(20_000)) for _ in range(12)]
    spread_out(world)
    world.patches.enter_context(mock.patch.multiple(Budget, has_members=True, per_s=0.001))
    current, emptied, *gone, slow = world.random.sample(world.servers, 5)
    for server in current, emptied, *gone:
        server.kill(power=True)
    await asyncio.sleep(30)
    emptied.wipe()
    world.calm(dead=gone)
    await asyncio.sleep(10)
    slow.latency_s = slowest_s
    await revoke(world, gone)
    return files


@simulated(servers=0, group_bits=3, converges=False)
async def test_after_a_storm_busy_servers_save_repair_and_shut_revoked_keys_out_within_three_minutes(world):
    files = await storm_on_busy_servers(world, slowest_s=1.5)
    revoked_at = world.clock()
    while not is_renewed(world):
        began_s = world.clock()
        await asyncio.gather(*(file.append(b"!") for file in files[:3]))
        assert world.clock() < min(began_s + 10, revoked_at + 180)
        await asyncio.sleep(1)
    await restored(world, *files, limit_s=revoked_at + 180 - world.clock())


@simulated(servers=0, group_bits=3, converges=False)
async def test_revoked_keys_lose_their_power_within_five_minutes_although_a_holder_is_over_4_s_late(world):
    await storm_on_busy_servers(world, slowest_s=2.2)
    await world.until(lambda: is_renewed(world), 300)


@simulated(servers=13, group_bits=0, converges=False)
async def test_and_although_a_holder_answers_at_once_but_never_renews_its_slot(world):
    file = await world.device().create(b"minutes")
    idler, gone = world.holders(file)[:2]
    [duty] = idler.server.membership._duties.values()
    duty.rules._renewal.consider = mock.Mock(return_value=Turn(Next.REST, 60.0))
    await revoke(world, [gone])
    await world.until(lambda: is_renewed(world), 180)
    await file.append(b"!")
