"""Repair that fails at one thing must go on with the rest. Each script ends in the demand for ten shares."""

import asyncio

from tenfold.protocol.messages import Fetch, Records, Refused, Write
from tenfold.protocol.repair_messages import Supply
from tests.simulation.by_hand import Hand
from tests.simulation.world import simulated


@simulated()
async def test_a_short_failure_while_saves_wait_does_not_put_repair_off_for_long(world):
    """A waiting save makes the server retry many times a second. Those tries must not count toward its back-off."""
    file = await world.device().create(b"_")
    full = world.holders(file)[0]
    await asyncio.sleep(5)
    full.drive.fill()
    for _ in range(10):
        await file.append(b"x" * 50_000)
        await asyncio.sleep(0.5)
    await asyncio.sleep(15)
    assert (await full.state(file.cap.index)).head.size < 500_000


@simulated()
async def test_rot_in_a_version_that_the_others_have_dropped_does_not_stop_catching_up(world):
    file = await world.device().create(b"old" * 4096)
    await asyncio.sleep(10)
    hand = Hand(world, file)
    server = hand.holders[0]
    old = (await hand.look(server)).head
    world.isolate(server, hand.device)
    await file.append(b"new")
    await asyncio.sleep(5)
    file.device.kill(power=True)
    await asyncio.sleep(15)
    fetch = Fetch(old.index, old.id, 0, 0, 1)
    server.rot((await hand.ask(server, fetch)).records[:64])
    assert isinstance(await hand.ask(server, fetch), Refused)
    world.network.heal()
    await asyncio.sleep(40)
    state = await server.state(old.index)
    assert state.head.size == old.size + 3 and await server.is_intact(state.copies[-1])


@simulated()
async def test_an_unsaved_version_with_rotten_shares_does_not_keep_the_saved_one_from_being_rebuilt(world):
    file = await world.device().create(b"saved")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    saved, emptied = (await hand.look(hand.holders[0])).head, hand.holders[9]
    no_repair = world.hold(Supply)
    unsaved = hand.sign(saved, b"maybe")
    for server in hand.holders[:3]:
        await hand.send(unsaved, server)
    await asyncio.sleep(10)
    hand.holders[0].rot(unsaved.write(0).runs[0][1][:64])
    emptied.wipe()
    emptied.start()
    no_repair.release()
    await asyncio.sleep(40)
    assert (await emptied.state(saved.index)).head == saved


@simulated(seeds=range(2))
async def test_a_pull_that_ends_below_the_floor_is_followed_by_another(world):
    file = await world.device().create(b"old")
    await asyncio.sleep(5)
    server = world.holders(file)[0]
    slow = world.hold(Records, targets=[server])
    server.wipe()
    server.start()
    await world.until(lambda: slow.caught)
    world.hold(Write, targets=[server], sources=[file.device])
    await file.append(b"new")
    await asyncio.sleep(12)
    slow.release()
    await asyncio.sleep(20)
    assert (await server.state(file.cap.index)).head.size == 6


@simulated()
async def test_the_calm_phase_excuses_only_the_chunk_that_has_rotted(world):
    file = await world.device().create(bytes(range(256)) * 48)
    await asyncio.sleep(10)
    hand = Hand(world, file)
    server = hand.holders[0]
    (copy,) = (await server.state(file.cap.index)).copies
    assert await server.rotten_chunks(copy) == set()
    server.rot((await hand.ask(server, Fetch(file.cap.index, copy.header.id, 0, 1, 1))).records[:64])
    assert await server.rotten_chunks(copy) == {1}
