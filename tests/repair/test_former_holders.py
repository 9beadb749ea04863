"""Shares that have yet to follow their slots can be found, cost their owner nothing, and are freed in the end."""

import asyncio

from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.repair_messages import Supply, Verify
from tests.history.convergence import eventually
from tests.repair.scripts import KIB, check, head, restored
from tests.repair.test_leaving import publish, replaced_while_away, stored
from tests.simulation.test_eras import unrecorded
from tests.simulation.world import simulated


async def moved_without_shares(world, file):
    """All ten holders are retired, and lose their slots and their places on the council while nothing is copied."""
    old, copying = world.holders(file), world.hold(Supply)
    await world.add_servers(12)
    world.retire(*old)
    await publish(world)
    await asyncio.sleep(20)
    for pair in zip(old[::2], old[1::2], strict=True):
        for server in pair:
            server.kill()
        await world.until(lambda pair=pair: not set(pair) & set(world.holders(file)))
        for server in pair:
            server.start()
        await asyncio.sleep(10)
    return old, copying


@simulated(group_bits=0, converges=False)
async def test_a_file_whose_shares_are_all_on_former_holders_is_read_and_not_revived(world):
    content = world.random.randbytes(256 * KIB)
    file = await world.device().create(content)
    await restored(world, file)
    await moved_without_shares(world, file)
    assert await unrecorded(world, file, "read") == content
    assert (await check(world, file)).shares == 10
    assert await unrecorded(world, file, "revive", b"older") is False


@simulated(group_bits=0, converges=False)
async def test_holders_learn_of_former_ones_that_they_never_saw(world):
    file = await stored(world)
    old, _ = await moved_without_shares(world, file)
    seats = [server.server.membership.seat(file.cap.index) for server in world.holders(file)]
    for seat in seats:
        seat.former = ()
    await asyncio.sleep(120)
    assert all(set(seat.former) == {server.key for server in old} for seat in seats)


@simulated(group_bits=0, converges=False)
async def test_a_former_holder_frees_its_share_although_the_successor_that_it_knew_has_died(world):
    file = await stored(world)
    old, copying = await moved_without_shares(world, file)
    for server in world.holders(file)[:2]:
        server.bury()
    await asyncio.sleep(30)
    copying.release()

    async def kept():
        return [server for server in old if await head(server, file)]

    assert not await eventually(kept, 600)


@simulated(servers=14, group_bits=0, converges=False)
async def test_a_share_is_charged_once_while_it_is_on_two_servers(world):
    file = await stored(world)
    member = world.device()
    before = await member.run(member.grid.usage())
    world.hold(Verify)
    away = await replaced_while_away(world, file, 4)
    await restored(world, file, limit_s=60)
    for server in away:
        server.start()
    await asyncio.sleep(30)
    assert sum(len(state.copies) for state in (await world.states(file.cap.index)).values()) == 14
    assert await member.run(member.grid.usage()) == before


@simulated(group_bits=0, converges=False)
async def test_a_former_holder_frees_a_deleted_file_although_its_slots_stand_in_puts_off_copying(world):
    file = await stored(world)
    old, freeing = world.holders(file), world.hold(Verify)
    await world.add_servers(8)
    await asyncio.sleep(60)
    pairs = [pair for pair in zip(old, world.holders(file), strict=True) if pair[0] is not pair[1]]
    council = world.roster.placement.councillors(Group(0, 0))
    pairs.sort(key=lambda pair: council.index(pair[0].key))  # The last will not stand in themselves.
    former, successors = zip(*pairs[-2:], strict=True)
    world.network.partition([file.device], former)
    await file.delete()
    for server in successors:
        server.bury()
    await world.until(lambda: not set(successors) & set(world.holders(file)))
    freeing.release()

    async def kept():
        return [server for server in former if await head(server, file)]

    assert await kept()
    assert not await eventually(kept, 600)
