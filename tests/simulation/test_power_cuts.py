"""Tahoe-LAFS ticket 200: cut the power after each disk write of an edit, on one server and on all ten at once."""

import asyncio
import itertools

import pytest

from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.repair_messages import Supply
from tests.history.workload import LARGE_BYTES
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.world import World, simulated


@pytest.mark.parametrize("victims", [1, 10])
@pytest.mark.parametrize("length", [CHUNK_BYTES, LARGE_BYTES + 1])
def test_a_file_is_old_or_new_and_never_behind_an_acknowledgement(length, victims):
    async def script(world):
        await world.add_servers(10)
        old, data = world.random.randbytes(3 * CHUNK_BYTES), world.random.randbytes(length)
        file = await world.device().create(old)
        await asyncio.sleep(10)
        servers = world.servers[:victims]
        for server in servers:
            server.kill_after(changes)
        saving = file.write(100, data)
        await asyncio.sleep(10)
        cut.append(not all(server.up for server in servers))
        file.device.kill()
        confirmed = not isinstance(await outcome(saving), Exception)
        for server in servers:
            server.kill(power=True)
        world.calm()
        new = old[:100] + data + old[100 + length :]
        assert await (await world.device().open(file.cap)).read() in ([new] if confirmed else [old, new])
        await world.converge()

    cut = []
    for changes in itertools.count(1):
        assert World(changes).run(script) == []
        if not cut[-1]:
            break
    assert changes > 3


@pytest.mark.parametrize("loss", ["wipe", "revoke"])
@pytest.mark.parametrize("reached", [1, 2, 4, 5])
@simulated(servers=14)
async def test_an_unsaved_version_and_three_lost_disks_do_not_hide_the_saved_one(world, reached, loss):
    """After a power cut everyone doubts the unsaved version. Then its shares fall below three before any repair."""
    file = await world.device().create(b"saved")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    no_repair = world.hold(Supply)
    unsaved = hand.sign((await hand.look(hand.holders[0])).head, b"maybe")
    for server in hand.holders[:reached]:
        await hand.send(unsaved, server)
    for server in world.servers:
        server.kill(power=True)
    lost = hand.holders[-3:] if reached < 3 else hand.holders[:3]
    for server in world.servers:
        if reached > 3 or server not in lost:
            server.start()
    await asyncio.sleep(2)
    for server in lost:
        server.wipe() if loss == "wipe" else server.bury()
    if loss == "revoke":
        world.amend(revoked=tuple(server.key for server in lost))
    no_repair.lift()
    world.calm()
    reader = await world.device(timeout_s=60).open(file.cap)
    assert await reader.read() == b"saved"


@simulated()
async def test_an_unsaved_version_whose_third_share_is_rotten_does_not_hide_the_saved_one(world):
    file = await world.device().create(b"saved")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    no_repair = world.hold(Supply)
    unsaved = hand.sign((await hand.look(hand.holders[0])).head, b"maybe")
    for server in hand.holders[:3]:
        await hand.send(unsaved, server)
    await asyncio.sleep(10)
    for server in world.servers:
        server.kill(power=True)
    hand.holders[0].rot(unsaved.write(0).runs[0][1][:64])
    for server in hand.holders[-2:]:
        server.wipe()
    no_repair.lift()
    world.calm()
    assert await (await world.device(timeout_s=40).open(file.cap)).read() == b"saved"
