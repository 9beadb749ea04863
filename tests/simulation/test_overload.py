"""Past their capacity servers refuse new work quickly, finish what they let in, and recover."""

import asyncio
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from tenfold.errors import OverloadedError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.refusal import Reason, Refusal
from tenfold.peers.timing import LATE_S
from tenfold.protocol.wire.compare_messages import GetDigests
from tenfold.protocol.wire.group_messages import Poll
from tenfold.protocol.wire.messages import Fetch, Look, Propose, Refused, Write
from tenfold.server.limits.overload import CROWD, Overload
from tests.simulation.machines import outcome
from tests.simulation.slow_processors import capacity as processors_capacity
from tests.simulation.slow_processors import offer, slow_down
from tests.simulation.test_stripes import listen
from tests.simulation.world import simulated


def slow_disks(world, latency_s):
    for server in world.servers:
        server.drive.latency_s = latency_s


def arcs(world):
    overloads = [server.server.connections.overload for server in world.servers]
    return [min(overload.arc, overload.disk_arc) for overload in overloads]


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
async def test_past_the_disks_capacity_most_of_it_is_still_served_and_no_save_is_refused(world):
    """A chunk takes about five reads, counting spares, and each disk does twenty a second."""
    rng, writer, outcomes = world.random, world.device(), Counter()
    caps = [(await writer.create(rng.randbytes(16 * CHUNK_BYTES))).cap.read_cap() for _ in range(60)]
    unread = rng.sample([(cap, chunk * CHUNK_BYTES) for cap in caps for chunk in range(16)], 60 * 16)
    ledger = await writer.create(b"first")
    await asyncio.sleep(10)
    readers = [world.device() for _ in range(CROWD)]
    for server in world.servers:
        server.drive.spin()
        server.drive.seek_s = 0.05

    async def read():
        device, began_s = rng.choice(readers), world.clock()
        cap, offset = unread.pop()
        result = await outcome((await device.open(cap)).read(offset, 100))
        assert isinstance(result, bytes | OverloadedError)
        outcomes[type(result), world.clock() - began_s < 2] += 1

    async def read_for(length_s, rate):
        outcomes.clear()
        async with asyncio.TaskGroup() as group:
            for _ in range(length_s * rate):
                group.create_task(read())
                await asyncio.sleep(rng.expovariate(rate))

    async def save():
        for _ in range(10):
            await asyncio.sleep(0.5)
            await ledger.append(b"entry")

    capacity = 10 / 0.05 / 5
    await asyncio.gather(read_for(6, round(2 * capacity)), save())
    assert outcomes[bytes, True] > 0.8 * 6 * capacity
    await asyncio.sleep(1)
    await read_for(2, round(capacity / 3))
    assert list(outcomes) == [(bytes, True)] and arcs(world) == [1.0] * 10
    for server in world.servers:
        server.drive.seek_s = 0


@simulated(servers=10)
async def test_a_backlog_of_reads_that_is_draining_is_not_refused(world):
    writer, readers = world.device(), [world.device() for _ in range(CROWD)]
    caps = [(await writer.create(bytes([1]) * CHUNK_BYTES)).cap.read_cap() for _ in range(120)]
    await asyncio.sleep(15)
    for server in world.servers:
        server.drive.spin()
        server.drive.seek_s = 0.04

    async def read(number):
        await asyncio.sleep(max(0, number - 90) / 10)
        began_s = world.clock()
        await (await readers[number % CROWD].open(caps[number])).read()
        return world.clock() - began_s

    refusals = world.hold(Refused)
    assert max(await asyncio.gather(*map(read, range(120)))) < 3 and not refusals.caught
    refusals.lift()
    for server in world.servers:
        server.drive.seek_s = 0


@simulated(servers=10, converges=False)
async def test_on_slow_disks_the_syncs_of_saves_do_not_starve_the_reads_that_they_need(world):
    """A cold save needs a read from half of the holders, and two syncs that it can share. About 30 a second fit."""
    maker, devices, saved_at = world.device(), [world.device() for _ in range(2 * CROWD)], []
    caps = [(await maker.create(bytes([1]) * 2 * CHUNK_BYTES)).cap for _ in range(240)]
    await asyncio.sleep(15)
    for server in world.servers:
        server.drive.spin()
        server.drive.seek_s = server.drive.sync_s = 0.04

    async def save(device, cap):
        if not isinstance(await outcome((await device.open(cap)).write(5, b"x")), Exception):
            saved_at.append(world.clock())

    capacity, began_s = 30, world.clock()
    async with asyncio.TaskGroup() as group:
        for step in range(2 * capacity * 8):
            group.create_task(save(world.random.choice(devices), caps[step % len(caps)]))
            await asyncio.sleep(1 / (2 * capacity))
    assert sum(began_s + 2 < at_s < began_s + 8 for at_s in saved_at) > 0.8 * 6 * capacity


@simulated(servers=10, converges=False)
async def test_at_twice_the_processors_capacity_most_of_it_is_still_served_and_no_outcome_is_unknown(world):
    devices, write_s = [world.device() for _ in range(2 * CROWD)], 0.02
    files = await asyncio.gather(*(device.create(b"first") for device in devices * 3))
    await asyncio.sleep(3)
    slow_down(world, world.servers, write_s)
    capacity, holder = processors_capacity(write_s), world.servers[0]
    offering = asyncio.create_task(offer(world, files, 2 * capacity, 14))
    await asyncio.sleep(6)
    versions = len(world.headers)
    await asyncio.sleep(8)
    assert len(world.headers) - versions > 0.8 * 8 * capacity and holder.busy_until < world.scheduler.now + 1
    assert {kind for kind, _ in await offering} <= {"Stat", "OverloadedError"}
    assert list(await offer(world, files, capacity / 2, 2)) == [("Stat", True)]


@simulated(servers=10)
async def test_holders_that_say_overloaded_but_answer_promptly_are_not_asked_first(world):
    file = await world.device().create(b"first")
    for server in world.servers:
        server.server.connections.overload._overloaded_until = float("inf")
    await file.read()
    questions = world.hold(Look, where=lambda look: look.only_asks)
    await file.append(b"!")
    assert not questions.caught


def test_a_pause_is_no_overload():
    host, store = SimpleNamespace(now=lambda: clock, wall_us=lambda: 0), SimpleNamespace(backlog=(0, 0))
    clock = 5.0
    overload = Overload(host, store)
    for device in range(200):
        clock += 0.0005
        overload.admit(Look(0, bytes(32)), device, device / 40)
    assert overload.arc == 1.0 and not overload.is_overloaded


def test_a_crowd_that_waits_for_the_processor_is_refused_and_soon_served_again():
    host, store = SimpleNamespace(now=lambda: clock, wall_us=lambda: int(clock * 1e6)), SimpleNamespace(backlog=(0, 0))
    clock, rng = 0.0, random.Random(0)
    overload = Overload(host, store)
    for devices, waited_s, least, most in (
        (CROWD - 1, 0.8, 0, 0),
        (2 * CROWD, 0.8, 0.5, 1),
        (2 * CROWD, 1.4, 0.5, 1),
        (2 * CROWD, 0.5, 0, 0.01),
        (2 * CROWD, 0, 0, 0.5),
    ):
        refused = 0
        for step in range(5000):
            clock += 0.001
            try:
                overload.admit(Look(0, rng.randbytes(32), only_asks=waited_s < 1), step % devices, clock - waited_s)
            except Refusal:
                refused += 1
        assert least <= refused / 5000 <= most
    assert overload.arc == 1.0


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
async def test_edits_wait_out_an_overload_and_pile_up_no_longer_than_the_timeout(world):
    cap = (await world.device().create(b"first")).cap
    overloads = [server.server.connections.overload for server in world.servers]
    for overload in overloads:
        overload.arc, overload._steer = 0.0, lambda now: None
    file = await world.device().open(cap)
    first, queued = (asyncio.create_task(outcome(file.append(data))) for data in (b"second", b"third"))
    began_s = world.clock()
    assert isinstance(await first, OverloadedError) and isinstance(await queued, OverloadedError)
    assert 10 <= world.clock() - began_s < 15
    first, queued = (file.append(data) for data in (b"second", b"third"))
    await asyncio.sleep(5)
    for overload in overloads:
        del overload._steer
    await asyncio.gather(first, queued)
    assert await file.read() == b"firstsecondthird"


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


@simulated(servers=10, converges=False)
async def test_at_five_times_the_capacity_queues_drain_soon_and_every_error_says_why(world):
    devices, write_s = [world.device() for _ in range(CROWD + 8)], 0.015
    files = await asyncio.gather(*(device.create(b"first") for device in devices * 12))
    await asyncio.sleep(100)  # Each will need a claim.
    slow_down(world, world.servers, write_s)
    began_s = world.clock()
    outcomes = await offer(world, files, 5 * processors_capacity(write_s), 12)
    assert {kind for kind, _ in outcomes} == {"Stat", "OverloadedError"} and world.clock() < began_s + 12 + 10


@pytest.mark.parametrize("count", [1, 8, CROWD - 4])
@simulated(servers=10, converges=False)
async def test_so_they_do_when_a_few_devices_flood_the_files_that_they_share(world, count):
    devices, write_s = [world.device() for _ in range(count)], 0.02
    caps = [(await devices[0].create(b"first")).cap for _ in range(max(100, 600 // count))]
    files = [await device.open(cap) for device in devices for cap in caps]
    await asyncio.sleep(100)
    slow_down(world, world.servers, write_s)
    began_s, versions, capacity = world.clock(), len(world.headers), processors_capacity(write_s)
    outcomes = await offer(world, files, 4 * capacity, 14)
    took_s = world.clock() - began_s
    assert {kind for kind, _ in outcomes} == {"Stat", "OverloadedError"} and took_s < 14 + 10
    assert len(world.headers) - versions > 0.8 * took_s * processors_capacity(write_s, Propose)


@simulated(servers=10)
async def test_a_caller_that_slows_down_with_overloaded_servers_is_not_refused(world):
    async def edit(file):
        for _ in range(3):
            await file.append(b"!")

    device = world.device()
    files = await asyncio.gather(*(device.create(b"first") for _ in range(60)))
    for server in world.servers:
        server.server.connections.overload._overloaded_until, server.latency_s = float("inf"), 0.05
    slow_down(world, world.servers, 0.04)
    await files[0].read()
    began_s = world.clock()
    await asyncio.gather(*map(edit, files))
    assert world.clock() > began_s + 10


@simulated(servers=10, converges=False)
async def test_nor_is_one_that_awaits_only_drain(world):
    async def flood():
        for file in files:
            edits.append(asyncio.ensure_future(file.append(b"!")))
            await file.drain()
            await asyncio.sleep(1 / (5 * processors_capacity(write_s)))
        await asyncio.gather(*edits)

    device, write_s, edits = world.device(), 0.05, []
    files = [await device.run(device.grid.create(b"first")) for _ in range(600)]
    slow_down(world, world.servers, write_s)
    await device.run(flood())


@simulated(servers=10, converges=False)
async def test_writes_that_stand_in_a_long_queue_are_not_begun_again(world):
    files, write_s = await asyncio.gather(*(world.device().create(b"first") for _ in range(40))), 0.1
    await asyncio.sleep(3)
    slow_down(world, world.servers, write_s)
    heard, began_s = listen(world, Propose, Poll), world.clock()
    await asyncio.gather(*(file.write(0, b"F") for file in files))
    assert world.clock() > began_s + 2 * LATE_S
    assert sum(sender not in world.servers for sender, _, _ in heard) < 10 * len(files) / 4


@simulated(servers=10, converges=False)
async def test_after_a_long_flood_queues_are_gone_within_five_seconds(world):
    devices, write_s = [world.device() for _ in range(4)], 0.02
    files = await asyncio.gather(*(device.create(b"first") for device in devices * 80))
    slow_down(world, world.servers, write_s)
    offering = asyncio.ensure_future(offer(world, files, 4 * processors_capacity(write_s), 20))
    began_s = world.clock()
    assert {kind for kind, _ in await offering} == {"Stat", "OverloadedError"} and world.clock() < began_s + 20 + 5


@pytest.mark.parametrize(("lacking", "words"), [(1, "overloaded or do not answer"), (8, "damaged on too many")])
@simulated(servers=10, converges=False)
async def test_a_file_is_not_called_damaged_because_its_sound_holders_are_late(world, lacking, words):
    async def refuse(peer, request):
        raise Refusal(Reason.DAMAGED)

    cap = (await world.device().create(bytes([1]) * 100 * CHUNK_BYTES)).cap
    for server in world.servers[:lacking]:
        server.server.connections.handlers[Fetch] = refuse
    world.hold(Fetch, targets=world.servers[lacking:])
    assert words in str(await outcome((await world.device().open(cap)).read()))
