"""A read may raise a device's floor while it saves, to a version that its base does not descend from."""

import asyncio

import pytest

from tenfold.errors import RefusedError
from tenfold.protocol.wire.messages import Look, Propose, Refused, Report, Stored, Write
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.test_twins import pair
from tests.simulation.world import simulated


@pytest.mark.parametrize("forgotten", [1, 2])
@simulated(seeds=range(6))
async def test_a_restored_device_that_reads_while_it_saves_drops_nothing(world, forgotten):
    file, twin = await pair(world)
    for _ in range(forgotten):
        confirmed = await file.append(b"A")
    await asyncio.sleep(10)
    unanswered = world.hold(Stored, Refused, targets=[twin.device])
    saves = []
    for step in range(forgotten + 1):
        if step == forgotten:
            await twin.stat()
        saves.append(twin.replace(b"B") if step == forgotten else twin.write(0, b"b"))
        await asyncio.sleep(0.1)
    unanswered.release()
    await asyncio.gather(*saves)
    last = world.headers[bytes.fromhex((await file.stat()).version)]
    while last and last.id.hex() != confirmed.version:
        last = world.headers.get(last.parent)
    assert last


@simulated(seeds=range(4))
async def test_holders_refuse_a_version_that_names_as_saved_the_twin_of_its_base(world):
    file = await world.device().create(b"_")
    await file.append(b"A")
    hand = Hand(world, file)
    saved = (await hand.look(hand.holders[0])).head
    usurper = hand.sign(saved, b"B", parent=bytes([1]) * 32, saved=saved.version)
    assert {type(await hand.send(usurper, server)) for server in hand.holders} == {Refused}


@simulated(seeds=range(2))
async def test_an_edit_does_not_fail_for_a_base_that_a_rival_has_dropped(world):
    dead, clerk, colleague = [world.device() for _ in range(3)]
    file = await dead.create(b"_")
    await asyncio.sleep(1)
    holders = world.holders(file)
    world.hold(Look, sources=holders)
    world.hold(Write, sources=[dead], targets=holders[3:])
    dying = asyncio.ensure_future(outcome(file.append(b"SEAT")))
    await asyncio.sleep(0.1)
    dead.kill()
    await dying
    unheard = world.hold(Report, sources=holders[7:], targets=[clerk])
    world.hold(Propose, sources=[colleague], targets=holders[:3])
    own, seen, overtaken = await clerk.open(file.cap), [], []

    async def book(draft):
        seen.append(await draft.read())
        while not overtaken:
            await asyncio.sleep(0.1)
        if b"SEAT" in seen[-1]:
            raise RefusedError("the seat is taken")

    booking = asyncio.ensure_future(outcome(clerk.run(own.recorded.file.edit(book))))
    await world.until(lambda: seen)
    unheard.release()
    await (await colleague.open(file.cap)).append(b"C")
    overtaken.append(await own.stat())
    assert not isinstance(await booking, RefusedError)
    assert seen == [b"_SEAT", b"_C"]
