"""Volunteers come and go while repair is slow. The history checker sees to it that no move thins a chunk."""

import asyncio

import pytest

from tenfold.errors import OutcomeUnknownError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.group_messages import Invite
from tenfold.protocol.wire.messages import Look, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.history.chunks import breadth
from tests.simulation import commuting
from tests.simulation.commuting import NOTICED_S
from tests.simulation.machines import outcome
from tests.simulation.world import simulated

SIZE = 768 * CHUNK_BYTES
SLOW = {"bandwidth_bytes_s": SIZE // 200, "group_bits": 0, "converges": False}


async def switch(off=(), on=()):
    for server in off:
        server.kill()
    for server in on:
        server.start()
    await asyncio.sleep(NOTICED_S)


async def whole_shares(world, file):
    states = await world.states(file.cap.index)
    return {(server, copy.share) for server, state in states.items() for copy in state.copies if not copy.missing}


@simulated(servers=12, seeds=range(2), **SLOW)
async def test_two_that_return_while_two_others_are_off_get_their_own_slots(world):
    file = await world.device().create(world.random.randbytes(SIZE))
    holders = world.holders(file)
    await switch(off=holders[:2])
    await switch(off=holders[2:4])
    await switch(on=holders[:2])
    await file.write(0, b"saved")
    assert world.holders(file)[:2] == holders[:2]
    assert not set(world.holders(file)) & set(holders[2:4])
    await switch(on=holders[2:4])
    assert world.holders(file) == holders
    assert sum(server.server.repair.stats().fetched_bytes for server in holders) < SIZE / 10


@simulated(servers=14, seeds=range(2), **SLOW)
async def test_a_file_stays_readable_and_on_ten_disks_while_three_after_three_are_off(world):
    content = bytearray(world.random.randbytes(SIZE))
    file = await world.device().create(bytes(content))
    holders = world.holders(file)
    for at in 0, 3, 6:
        await switch(off=holders[at : at + 3], on=holders[max(0, at - 3) : at])
        content[at * SIZE // 9 : at * SIZE // 9 + SIZE // 24] = edit = world.random.randbytes(SIZE // 24)
        await file.write(at * SIZE // 9, edit)
    await switch(on=holders)
    for _ in range(20):
        assert await (await world.device().open(file.cap)).read() == content
        assert breadth(await whole_shares(world, file)) == 10
        await asyncio.sleep(10)
    assert world.holders(file) == holders


@simulated(servers=16, group_bits=0)
async def test_a_chunk_is_read_under_the_older_versions_that_have_it(world):
    """Repair moves nothing. Six stand-ins and the four that stayed take an edit, and then three of the four go."""
    content = bytearray(world.random.randbytes(100 * CHUNK_BYTES))
    file = await world.device().create(bytes(content))
    holders = world.holders(file)
    await asyncio.sleep(1)
    world.hold(Supply)
    await switch(off=holders[:6])
    await file.stat()  # Or its first write would go to the old holders, and the stand-ins would have to fetch that.
    for at in 5, 70:
        content[at * CHUNK_BYTES : (at + 1) * CHUNK_BYTES] = edit = world.random.randbytes(CHUNK_BYTES)
        await file.write(at * CHUNK_BYTES, edit)
    world.hold(Invite)
    await switch(off=holders[6:9], on=holders[:6])
    other = await world.device().open(file.cap)
    assert await other.read() == content
    await (await world.device().open(file.cap)).write(40 * CHUNK_BYTES + 1, b"edit")


@simulated(servers=12, **SLOW)
async def test_a_share_is_not_freed_for_a_copy_on_a_disk_that_has_another_one(world):
    """A returning holder is made to take a slot that is not its own, as happens when no stand-in is left."""
    file = await world.device().create(world.random.randbytes(SIZE))
    holders = world.holders(file)
    first, second = holders[:2]
    await switch(off=[first, holders[9]])
    held = world.hold(Invite, where=lambda invite: invite.slot == 0 or not invite.urgent)
    idle = world.hold(Supply, sources=[server for server in world.servers if server is not first])
    world.hold(Invite, targets=[server for server in world.servers if server is not first])
    second.kill()
    first.start()
    await world.until(lambda: first.server and first.standing(file).slot == NO_SLOT)
    group = first.server.membership.seat(file.cap.index).group
    await holders[2].run(holders[2].server.peers.ask(first.key, Invite(group, 1, urgent=True), 5))
    await switch()
    assert world.holders(file)[1] is first
    world.retire(second)
    second.roster = world.roster, world.roster_raw
    second.start()
    await asyncio.sleep(600)
    assert {(first, 0), (first, 1), (second, 1)} <= await whole_shares(world, file)
    held.lift()
    idle.release()
    await asyncio.sleep(1200)
    assert (second, 1) not in await whole_shares(world, file)


@pytest.mark.parametrize("seed", [*range(4), 2001])
def test_volunteers_come_and_go_at_random(seed):
    world, violations = commuting.run_schedule(seed)
    assert not violations, world.story()


@simulated(servers=10, **SLOW)
async def test_the_limit_on_repair_does_not_hold_up_a_save_on_an_unsaved_base(world):
    """A large edit reaches only five holders. The others must fetch it before they can take the next."""
    file = await world.device().create(world.random.randbytes(SIZE))
    missed = world.hold(Write, targets=world.holders(file)[5:])
    hasty = await world.device(timeout_s=0.5).open(file.cap)
    idle = world.hold(Look, sources=world.servers)
    assert isinstance(await outcome(hasty.write(0, world.random.randbytes(SIZE // 6))), OutcomeUnknownError)
    missed.lift()
    idle.release()
    began_s = world.clock()
    await file.write(0, b"next")
    assert world.clock() - began_s < 5


@simulated(servers=16, **SLOW)
async def test_a_device_that_has_not_heard_of_six_stand_ins_saves_long_before_they_have_the_file(world):
    content = bytearray(world.random.randbytes(SIZE))
    file = await world.device().create(bytes(content))
    await asyncio.sleep(1)
    await switch(off=world.holders(file)[:6])
    began_s = world.clock()
    for at in 5, 70:
        content[at * CHUNK_BYTES : (at + 1) * CHUNK_BYTES] = edit = world.random.randbytes(CHUNK_BYTES)
        await file.write(at * CHUNK_BYTES, edit)
    assert world.clock() - began_s < 5 and len(await whole_shares(world, file)) < 7
    assert await (await world.device().open(file.cap)).read() == content
