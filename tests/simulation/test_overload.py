"""Past their capacity servers refuse new work quickly, finish what they let in, and recover."""

import asyncio
from collections import Counter

from tenfold.errors import OverloadedError
from tenfold.protocol.wire.messages import Look, Write
from tenfold.protocol.wire.sync_messages import GetDigests
from tenfold.server.limits.overload import CROWD
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


def slow_disks(world, latency_s):
    for server in world.servers:
        server.drive.latency_s = latency_s


def arcs(world):
    return [server.server.connections.overload.arc for server in world.servers]


async def append_for(world, file, length_s, outcomes):
    stop_s = world.clock() + length_s
    while world.clock() < stop_s:
        await file.read()
        outcomes[type(await outcome(file.append(b"entry")))] += 1


@simulated(servers=10)
async def test_a_few_devices_are_never_refused_however_slow_the_servers_are(world):
    files = [await world.device().create(b"first") for _ in range(4)]
    slow_disks(world, 0.4)
    outcomes = Counter()
    await asyncio.gather(*(append_for(world, file, 10, outcomes) for file in files))
    assert [kind.__name__ for kind in outcomes] == ["Stat"]
    assert arcs(world) == [1.0] * 10
    slow_disks(world, 0.001)


@simulated(servers=10)
async def test_a_crowd_is_refused_quickly_and_served_again_soon_after(world):
    files = [await world.device().create(b"first") for _ in range(2 * CROWD)]
    slow_disks(world, 0.15)
    refused_after_s = []

    async def use(file):
        stop_s = world.clock() + 8
        while (began_s := world.clock()) < stop_s:
            results = await asyncio.gather(outcome(file.append(b"entry")), outcome(file.read()))
            failures = [result for result in results if isinstance(result, Exception)]
            assert all(isinstance(failure, OverloadedError) for failure in failures)
            if failures:
                refused_after_s.append(world.clock() - began_s)
                await asyncio.sleep(0.3)

    await asyncio.gather(*map(use, files))
    assert len(refused_after_s) > len(files)
    assert sorted(refused_after_s)[len(refused_after_s) // 2] < 0.5
    slow_disks(world, 0.001)
    await asyncio.sleep(5)
    for file in files:
        await file.append(b"afterwards")
    assert arcs(world) == [1.0] * 10


@simulated(servers=10)
async def test_three_servers_that_refuse_everything_stop_nothing(world):
    cap = (await world.device().create(bytes(range(256)) * 200)).cap
    for server in world.servers[:3]:
        overload = server.server.connections.overload
        overload.arc, overload._steer = 0.0, lambda now: None
    file = await world.device().open(cap)
    began_s = world.clock()
    for offset in range(0, 50_000, 9000):
        await file.write(offset, b"edit")
        assert await file.read(offset, 4) == b"edit"
    assert world.clock() - began_s < 1
    for server in world.servers[:3]:
        del server.server.connections.overload._steer


@simulated(servers=10)
async def test_edits_queued_behind_a_refused_save_do_not_pile_up(world):
    cap = (await world.device().create(b"first")).cap
    overloads = [server.server.connections.overload for server in world.servers]
    for overload in overloads:
        overload.arc, overload._steer = 0.0, lambda now: None
    file = await world.device().open(cap)
    first, queued = (asyncio.create_task(outcome(file.append(data))) for data in (b"second", b"third"))
    assert isinstance(await queued, OverloadedError)
    assert not first.done()
    for overload in overloads:
        del overload._steer
    await first


def lowest_arc(world, server):
    """Follows a server's arc from now on."""
    overload, lowest = server.server.connections.overload, [1.0]
    steer = overload._steer

    def watched(now):
        steer(now)
        lowest[0] = min(lowest[0], overload.arc)

    overload._steer = watched
    return lowest


@simulated(servers=10)
async def test_writes_that_wait_for_a_missed_version_are_not_load(world):
    files = [await world.device().create(b"first") for _ in range(3 * CROWD)]
    behind = world.servers[0]
    no_repair, missed = world.hold(Look, sources=[behind]), world.hold(Write, targets=[behind])
    await asyncio.gather(*(file.append(b"missed") for file in files))
    await asyncio.sleep(0.3)
    missed.lift()
    lowest = lowest_arc(world, behind)
    await asyncio.gather(*(file.append(b"waits") for file in files))
    await asyncio.sleep(0.5)
    no_repair.release()
    await asyncio.sleep(0.4)
    await files[0].read()
    await asyncio.sleep(1)
    assert [(await behind.state(file.cap.index)).head.size for file in files] == [16] * len(files)
    assert lowest == [1.0]


@simulated(servers=10)
async def test_reads_that_wait_for_a_starting_server_to_join_are_not_load(world):
    cap = (await world.device().create(b"first")).cap
    starting = world.servers[0]
    starting.kill()
    world.hold(GetDigests, sources=[starting])
    starting.start()
    await world.until(lambda: starting.server)
    lowest = lowest_arc(world, starting)
    files = [await world.device().open(cap) for _ in range(2 * CROWD)]
    await asyncio.gather(*(file.read() for file in files))
    await asyncio.sleep(1.3)
    await files[0].read()
    await asyncio.sleep(0.1)
    assert lowest == [1.0]
