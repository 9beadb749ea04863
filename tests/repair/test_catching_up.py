"""A holder that has missed saves, or lost its disk, gets its shares back unaided and fetches little."""

import asyncio

import pytest

from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.protocol.wire.compare_messages import Changed, Heads
from tenfold.protocol.wire.messages import Announce, Pin, Write
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.server.limits.flow import NARROWEST_BYTES, QUEUE_S
from tenfold.store.files import GRACE_S
from tests.repair.scripts import KIB, MIB, Traffic, budget, head, offers, restored
from tests.simulation.world import simulated

CHUNK_COST = 3 * RECORD_BYTES


@pytest.mark.parametrize("up_s", [0, 10])
@simulated()
async def test_all_ten_get_a_save_whose_writer_died_at_once(world, up_s):
    """Just after a start the servers compare everything. Later they rely on each other's feeds."""
    file = await world.device().create(b"old")
    await asyncio.sleep(up_s)
    world.hold(Write, Announce, targets=world.holders(file)[2:5])
    await file.append(b"new")
    file.device.kill(power=True)
    await restored(world, file)
    world.network.taps[1:] = []
    assert await (await world.device().open(file.cap)).read() == b"oldnew"


@simulated(seeds=range(3))
async def test_laggards_that_a_save_needs_fetch_only_what_they_missed(world):
    """Tahoe-LAFS ticket 2386."""
    file = await world.device().create(world.random.randbytes(MIB))
    await restored(world, file)
    holders = world.holders(file)
    world.hold(Changed)
    for server in holders[:3]:
        server.kill()
    await file.write(5 * CHUNK_BYTES, b"missed")
    traffic = Traffic(world)
    for server in holders[:3]:
        server.start()
    await world.until(lambda: all(server.server and server.standing(file).witness for server in holders))
    for server in holders[3:6]:
        server.kill()
    await file.write(200 * CHUNK_BYTES, b"needs the laggards")
    await restored(world, file, shares=7)
    assert all(CHUNK_COST <= traffic.records_in[server] <= 2 * CHUNK_COST for server in holders[:3])


@pytest.mark.parametrize("size", [0, 1, 4097, 130 * KIB, 3 * MIB + 5])
@simulated()
async def test_a_server_with_an_empty_disk_keeps_to_the_budget(world, size):
    file = await world.device().create(world.random.randbytes(size))
    await file.device.close()
    await restored(world, file)
    server = world.holders(file)[4]
    before = await head(server, file)
    server.wipe()
    traffic = Traffic(world)
    server.start()
    await restored(world, file)
    await asyncio.sleep(20)
    assert await head(server, file) == before
    assert traffic.records_in[server] == before.chunks * CHUNK_COST
    assert server.server.repair.stats().fetched_bytes <= budget(size)


@pytest.mark.parametrize(
    ("edit", "changed_chunks"),
    [
        (lambda file: file.truncate(10 * CHUNK_BYTES), 0),
        (lambda file: file.truncate(0), 0),
        (lambda file: file.truncate(1 << 26), 0),
        (lambda file: file.append(b"x" * 70 * CHUNK_BYTES), 70),
        (lambda file: file.write(40 * CHUNK_BYTES - 1, b"xy"), 2),
        (lambda file: file.write(1 << 26, b"x"), 1),
    ],
    ids=["cut", "emptied", "hole", "appended", "straddling", "beyond a hole"],
)
@simulated(converges=False)
async def test_a_returning_server_fetches_only_what_changed(world, edit, changed_chunks):
    file = await world.device().create(world.random.randbytes(100 * CHUNK_BYTES))
    await restored(world, file)
    server = world.holders(file)[0]
    server.kill()
    await edit(file)
    traffic = Traffic(world)
    server.start()
    await restored(world, file)
    assert traffic.records_in[server] == changed_chunks * CHUNK_COST


@simulated(seeds=range(2))
async def test_a_slow_rebuild_finishes_on_a_file_that_is_edited_all_the_time(world):
    file = await world.device().create(world.random.randbytes(2 * MIB))
    await restored(world, file)
    server = world.holders(file)[0]
    server.wipe()
    server.bandwidth_bytes_s = 200_000
    server.start()
    traffic = Traffic(world)
    edits = 0
    while (server, 0) not in await offers(world, file):
        await file.write(world.random.randrange(2 * MIB - 1), b"x")
        await asyncio.sleep(0.1)
        edits += 1
        assert edits < 300
    assert edits > 80, "the rebuild outlasted the time for which a superseded version stays readable by itself"
    assert traffic.records_in[server] <= budget(2 * MIB) + edits * CHUNK_COST
    await asyncio.sleep(300)  # It fetches the earlier versions.
    fetched = traffic.records_in[server]
    for _ in range(20):
        await file.append(b"applied as it comes")
    await restored(world, file, limit_s=1)
    assert traffic.records_in[server] == fetched


@simulated()
async def test_a_slow_rebuild_pins_the_version_that_it_fetches(world):
    file = await world.device().create(world.random.randbytes(4 * MIB))
    await restored(world, file)
    server, *others = world.holders(file)
    first = await head(others[0], file)
    server.wipe()
    server.bandwidth_bytes_s = 200_000
    traffic = Traffic(world)
    server.start()
    await world.until(lambda: traffic.records_in[server] >= MIB)
    await file.write(0, b"newer")
    await file.device.close()
    await asyncio.sleep(2 * GRACE_S)
    assert traffic.records_in[server] < 4 * MIB, "the rebuild is still under way"
    assert all(other.server.store.copy(first.index, first.id, at) for at, other in enumerate(others, 1))
    await restored(world, file)


@simulated()
async def test_a_rebuild_whose_version_vanishes_keeps_what_it_has_staged(world):
    file = await world.device().create(world.random.randbytes(4 * MIB))
    await restored(world, file)
    server, *others = world.holders(file)
    server.wipe()
    traffic = Traffic(world)
    stalled = world.hold(Supply, where=lambda request: request.first >= 768)
    world.hold(Pin)
    first = await head(others[0], file)
    server.start()
    await world.until(lambda: stalled.caught and traffic.records_in[server] == 768 * CHUNK_COST)
    await file.write(3 * MIB + 5, b"newer")
    await file.device.close()
    await world.until(
        lambda: not any(other.server.store.copy(first.index, first.id, at) for at, other in enumerate(others, 1))
    )
    stalled.release()
    await restored(world, file)
    assert traffic.records_in[server] <= budget(4 * MIB)


@simulated()
async def test_a_file_deleted_while_three_were_away_stays_deleted_and_frees_their_disks(world):
    """Syncthing issue 1075."""
    file = await world.device().create(world.random.randbytes(6 * MIB))
    await restored(world, file)
    away = world.holders(file)[:3]
    for server in away:
        server.kill()
    await file.delete()
    await file.device.close()
    for server in away:
        server.start()
    await restored(world, file)
    for state in (await world.states(file.cap.index)).values():
        assert [copy.header.deleted for copy in state.copies] == [True]


@simulated()
async def test_a_calm_grid_lists_nothing_however_busy(world):
    device = world.device()
    files = [await device.create(b"x") for _ in range(8)]
    await asyncio.sleep(5)
    for at, server in enumerate(world.servers):
        server.latency_s = 0.01 * at

    async def edit(file):
        for _ in range(60):
            await file.write(0, b"y")
            await asyncio.sleep(world.random.random() / 3)

    traffic = Traffic(world)
    await asyncio.gather(*map(edit, files))
    assert traffic.messages["Changed"] and not traffic.messages["Supply"]
    assert not traffic.messages["GetHeads"] + traffic.messages["Look"]
    await asyncio.sleep(15)
    traffic.messages.clear()
    await asyncio.sleep(200)
    idle = {"Beat", "Poll", "Seen", "News", "CompareKept", "KeptDigests"}
    assert set(traffic.messages) <= idle | {"GetKept", "KeptVersions"}  # Holders compare the new earlier versions.
    traffic.messages.clear()
    await asyncio.sleep(100)
    assert set(traffic.messages) <= idle


SLOW_START = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it ends before its window has widened")


@pytest.mark.parametrize("mebibytes", [pytest.param(6, marks=SLOW_START), 12])
@simulated(converges=False)
async def test_a_rebuild_keeps_little_in_flight_while_it_would_delay_members(world, mebibytes):
    device = world.device()
    large, small = await device.create(world.random.randbytes(mebibytes * MIB)), await device.create(b"x")
    await restored(world, large)
    server = world.servers[0]
    server.latency_s = 0.02

    async def most_in_flight(work):
        server.wipe()
        traffic, asked = Traffic(world), []
        world.hold(Supply, sources=[server], where=lambda request: asked.append(request.count * RECORD_BYTES))
        server.start()
        most = 0
        while not any(holder is server for holder, _ in await offers(world, large)):
            await work()
            most = max(most, sum(asked) - traffic.records_in[server])
        return most

    assert await most_in_flight(lambda: asyncio.sleep(0.01)) > 4 * NARROWEST_BYTES
    assert await most_in_flight(small.read) > 3 * NARROWEST_BYTES

    async def read_behind_a_queue():
        queue = world.hold(Heads, targets=[server], where=lambda reply: not reply.cells)
        await small.read()
        queue.lift()
        asyncio.get_running_loop().call_later(2 * QUEUE_S, queue.release)

    assert 0 < await most_in_flight(read_behind_a_queue) <= NARROWEST_BYTES
