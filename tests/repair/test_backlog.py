"""What a server says of the repair that it has left, and of what it puts off."""

import asyncio
from types import SimpleNamespace

import pytest

from tenfold.admin.backlog import Backlog
from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.protocol.file.danger import PATIENCE_S
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.server.repair.forecast import Forecast
from tests.net.wire import wired
from tests.repair.scripts import MIB, restored
from tests.repair.test_leaving import status
from tests.simulation.world import simulated


@simulated(servers=12, group_bits=0, converges=False)
async def test_a_stand_in_reports_what_it_puts_off_and_for_how_long(world):
    device = world.device()
    files = [await device.create(b"x") for _ in range(5)]
    before = world.holders(files[0])
    for server in before[:2]:
        server.kill()
    await asyncio.sleep(60)
    reply = await status(next(server for server in world.holders(files[0]) if server not in before))
    assert (reply.put_off_files, reply.repair_files_left) == (5, 0)
    assert reply.put_off_s == pytest.approx(PATIENCE_S[2], abs=60)
    [sentence] = Backlog.of([reply, reply]).sentences()
    assert sentence.startswith("Put off: 10 shares") and "Copying begins in" in sentence
    reply = await status(before[-1])
    assert (reply.put_off_files, reply.put_off_s, reply.repair_files_left) == (0, 0, 0)


@simulated(group_bits=0)
async def test_a_server_reports_about_how_many_bytes_it_has_yet_to_fetch(world):
    device, size = world.device(), 8 * MIB
    files = [await device.create(world.random.randbytes(size)) for _ in range(2)]
    await restored(world, files[1])
    (server := world.holders(files[0])[0]).kill()
    files += [await device.create(world.random.randbytes(size)) for _ in range(3)]
    no_repair = world.hold(Supply)
    server.start()
    await asyncio.sleep(15)
    reply = await status(server)
    assert (reply.repair_files_left, reply.put_off_files) == (3, 0)
    assert reply.repair_bytes_left == pytest.approx(3 * size // CHUNK_BYTES * RECORD_BYTES, rel=0.5)
    [sentence] = Backlog.of([reply]).sentences()
    assert sentence.startswith("Left to repair: 3 shares (about ") and sentence.endswith("not known yet.")
    no_repair.release()
    for file in files:
        await restored(world, file)
    assert (await status(server)).repair_bytes_left == 0
    assert 0 < server.server.repair.forecast.time_s(3) <= 60


@wired()
async def test_the_time_to_go_follows_the_recent_pace(wire):
    rebuilt, now = 0, asyncio.get_running_loop().time
    running = asyncio.create_task((forecast := Forecast(now, lambda: rebuilt)).run())
    for pace, length_s, expected_s in (0, 3600, 0), (2, 100, 500), (10, 700, 100), (0, 700, 0):
        for _ in range(length_s):
            await asyncio.sleep(1)
            rebuilt += pace
        assert forecast.time_s(1000) == pytest.approx(expected_s, rel=0.05)
    running.cancel()


def test_the_slowest_server_decides_the_grids_time():
    def reply(files, time_s):
        return SimpleNamespace(
            repair_files_left=files, repair_time_s=time_s, repair_bytes_left=0, put_off_files=0, put_off_bytes=0
        )

    known = [reply(5, 600), reply(2, 7200), reply(0, 0)]
    assert list(Backlog.of(known).sentences()) == ["Left to repair: 7 shares. That takes about 2 hours."]
    assert Backlog.of([*known, reply(1, 0)]).time_s is None
