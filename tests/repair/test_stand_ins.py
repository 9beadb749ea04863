"""Shares follow their slots: to stand-ins, back to returning servers, and off the disks that no longer need them."""

import asyncio

from tenfold.format.chunks import RECORD_BYTES
from tenfold.protocol.file import recovery
from tenfold.protocol.wire.messages import Fetch, Write
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.server.repair.jobs import WORKERS
from tests.history.convergence import eventually
from tests.repair.scripts import KIB, MIB, Traffic, budget, check, head, offers, repair, restored
from tests.simulation.world import simulated

SIZE = 256 * KIB
SHARE_BYTES = 64 * RECORD_BYTES


async def ten_copies(world, file, limit_s=60):
    async def surplus():
        return sum(len(state.copies) for state in (await world.states(file.cap.index)).values()) - 10

    assert not await eventually(surplus, limit_s)
    await restored(world, file)


@simulated(servers=16, seeds=range(2))
async def test_stand_ins_rebuild_the_same_version_and_hand_back_only_what_changed(world):
    """Tahoe-LAFS tickets 1628 and 2106."""
    file = await world.device().create(world.random.randbytes(SIZE))
    await restored(world, file)
    lost = world.holders(file)[:4]
    version = (await head(lost[0], file)).version
    traffic = Traffic(world)
    for server in lost:
        server.kill(power=True)
    await restored(world, file, limit_s=30)
    assert len(await offers(world, file, version)) == 10
    assert sorted(traffic.records_in.values()) == [3 * SHARE_BYTES] * 4
    await file.write(0, b"while they were away")
    await restored(world, file)
    for server in lost:
        server.start()
    for _ in range(10):
        assert (await check(world, file)).shares == 10
        await asyncio.sleep(1)
    await world.until(lambda: world.holders(file)[:4] == lost, 120)
    await ten_copies(world, file)
    assert all(traffic.records_in[server] == RECORD_BYTES for server in lost)


@simulated(servers=13)
async def test_short_absences_cause_no_copying_and_long_ones_a_bounded_amount(world):
    """Tahoe-LAFS ticket 1209."""
    file = await world.device().create(world.random.randbytes(SIZE))
    await restored(world, file)
    server = world.holders(file)[0]
    traffic = Traffic(world)
    for _ in range(5):
        server.kill()
        await asyncio.sleep(60)
        server.start()
        await asyncio.sleep(10)
    assert not traffic.records_in
    for _ in range(5):
        server.kill()
        assert (await repair(world, file)).shares == 10
        server.start()
        await world.until(lambda: server in world.holders(file), 120)
        await ten_copies(world, file)
    assert not traffic.records_in[server]
    assert traffic.records_in.total() <= 5 * budget(SIZE)


@simulated(servers=12)
async def test_a_leaver_keeps_its_share_until_its_successor_has_proved_it(world):
    file = await world.device().create(world.random.randbytes(SIZE))
    await restored(world, file)
    leaver = world.holders(file)[0]
    traffic = Traffic(world)
    copying, proving = world.hold(Supply), world.hold(Fetch, sources=[leaver])
    await leaver.run(leaver.server.membership.leave())
    await asyncio.sleep(15)
    assert copying.caught and world.holders(file)[0] is leaver
    copying.release()
    await world.until(lambda: proving.caught)
    await asyncio.sleep(60)
    assert await head(leaver, file)
    proving.release()
    await ten_copies(world, file)
    state = await leaver.state(file.cap.index)
    assert not state.copies and state.high == (await head(world.holders(file)[0], file)).version
    assert traffic.records_in[world.holders(file)[0]] == SHARE_BYTES, "a share that exists is copied, not rebuilt"


@simulated(servers=17)
async def test_spare_copies_restore_ten_shares_when_nobody_can_be_admitted(world):
    file = await world.device().create(world.random.randbytes(SIZE))
    await restored(world, file)
    lost = world.holders(file)[:7]
    for server in lost:
        server.kill()
    await restored(world, file, limit_s=40)
    for server in lost:
        server.start()
    await ten_copies(world, file, 120)


@simulated(servers=17)
async def test_repair_does_not_wait_for_absent_holders(world):
    file = await world.device().create(world.random.randbytes(SIZE))
    await restored(world, file)
    for lost in 2, 5:
        for server in world.holders(file)[-lost:]:
            server.kill(power=True)
        started_at = world.clock()
        health = await repair(world, file)
        assert health.shares == len({holding.id for holding in health.servers}) == 10
        assert world.clock() - started_at < 40


@simulated(converges=False)
async def test_files_with_the_fewest_shares_go_first_and_a_waiting_save_before_all(world):
    device = world.device()
    slow, *others = world.servers
    safe = [await device.create(bytes(range(256)) * 64) for _ in range(100)]
    world.isolate(*others[:3])
    endangered = [await device.create(bytes(range(256)) * 64) for _ in range(20)]
    for server in others[:3]:
        server.kill()
    world.network.heal()
    world.hold(Write, targets=others[:3])  # The device repeats what went unanswered.
    cut = world.hold(Supply, sources=others[:3])
    for server in others[:3]:
        server.start()
    slow.wipe()
    slow.bandwidth_bytes_s = 50_000
    slow.start()

    async def rebuilt(files):
        return sum([bool(await head(slow, file)) for file in files])

    await asyncio.sleep(1)
    assert not any([await head(server, file) for server in others[:3] for file in endangered])
    while await rebuilt(endangered) < 20:
        await asyncio.sleep(0.1)
        assert await rebuilt(safe) < 2 * WORKERS, "only those that were begun before the holders' lists came"
    waited_for = [file for file in safe if not await head(slow, file)][-1]
    for server in others[:3]:
        server.kill()
    await waited_for.append(b"needs the seventh")
    assert await rebuilt(safe) < 3 * WORKERS
    cut.lift()


@simulated(servers=14, converges=False)
async def test_stand_ins_bring_every_file_to_seven_shares_before_any_to_ten(world):
    device = world.device()
    first = await device.create(b"x" * 16 * KIB)
    holders = world.holders(first)
    files = [first]
    while len(files) < 160:
        file = await device.create(b"x" * 16 * KIB)
        files += [file] * (world.holders(file) == holders)
    for server in world.servers:
        if server not in holders:
            server.kill()
            server.bandwidth_bytes_s = 100_000
            server.start()
    await asyncio.sleep(10)
    for server in holders[:4]:
        server.kill()

    async def counts():
        return [len(recovery.placed(await offers(world, file))) for file in files]

    while sum(shares := await counts()) < 8 * len(files):
        await asyncio.sleep(0.5)
    assert min(shares) >= 7 and shares.count(10) < len(files) // 10


@simulated(converges=False)
async def test_the_operators_limit_holds_in_both_directions(world):
    file = await world.device().create(world.random.randbytes(3 * MIB))
    await restored(world, file)

    async def is_whole(server):
        return any(not copy.missing for copy in (await server.state(file.cap.index)).copies)

    for limited, rate in ((world.servers[:1], 100_000), (world.servers[1:], 20_000)):
        world.servers[0].wipe()
        for server in world.servers:
            server.kill()
            server.bandwidth_bytes_s = rate if server in limited else None
            server.start()
        traffic, started_at = Traffic(world), world.clock()
        while not (world.servers[0].server and await is_whole(world.servers[0])):
            await asyncio.sleep(1)
            allowed = rate * (world.clock() - started_at + 1)
            assert all(max(traffic.records_in[server], traffic.records_out[server]) <= allowed for server in limited)
            assert world.clock() - started_at < 90
        assert 3 * MIB < world.servers[0].server.repair.stats().fetched_bytes <= budget(3 * MIB)


@simulated(converges=False)
async def test_a_rebuild_that_has_begun_moves_to_the_front_when_a_save_needs_it(world):
    device = world.device()
    files = [await device.create(world.random.randbytes(SIZE)) for _ in range(WORKERS)]
    await device.close()
    slow, *others = world.servers
    slow.wipe()
    slow.bandwidth_bytes_s = 100_000
    slow.start()
    await world.until(lambda: slow.server and slow.server.repair.stats().done)
    for server in others[:3]:
        server.kill()
    last = max(files, key=lambda file: file.cap.index)
    await (await world.device().open(last.cap)).append(b"needs the seventh")
    assert slow.server.repair.stats().done < WORKERS // 3


@simulated(servers=10)
async def test_repair_gives_spare_copies_to_newcomers_that_have_bid_and_cannot_be_admitted(world):
    file = await world.device().create(world.random.randbytes(SIZE))
    await restored(world, file)
    for server in world.holders(file)[:4]:
        server.kill()
    await world.add_servers(4, wait=False)
    await asyncio.sleep(1)
    assert (await repair(world, file)).shares == 10


@simulated(servers=12)
async def test_a_server_that_was_off_copies_what_changed_from_its_stand_in_without_rebuilding_it(world):
    file = await world.device().create(world.random.randbytes(4 * SIZE))
    await restored(world, file)
    server = world.holders(file)[0]
    traffic = Traffic(world)
    server.kill()
    await asyncio.sleep(180)
    await file.stat()  # The device learns of the stand-in.
    for chunk in range(0, 200, 20):
        await file.write(chunk * 4 * KIB, b"edit")
        await asyncio.sleep(30)
    server.start()
    await ten_copies(world, file)
    assert traffic.records_in == {server: 10 * RECORD_BYTES}


@simulated(servers=14, group_bits=0)
async def test_a_stand_in_whose_disk_cannot_take_the_shares_is_relieved(world):
    file = await world.device().create(world.random.randbytes(SIZE))
    await restored(world, file)
    for server in world.holders(file)[:2]:
        server.kill()
    await asyncio.sleep(20)
    cramped = world.holders(file)[0]
    cramped.drive.fill(0)
    await world.until(lambda: cramped not in world.holders(file), 120)
    await file.write(0, b"saved")
