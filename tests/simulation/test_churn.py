"""A doubt is settled however often its slots change hands, and whether or not their holders were in debt."""

import asyncio

import pytest

from tenfold.protocol.membership import refutation
from tenfold.protocol.wire.group_messages import MAX_TAKEOVERS, AskHistory, Past
from tenfold.server.membership import doubts
from tests.simulation.churn import SlowJoins, contest, hurry, run_churn
from tests.simulation.test_doubts import displace, written_to
from tests.simulation.test_early_votes import seat_of
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.world import simulated


@pytest.mark.parametrize("seed", [4, 5])
def test_every_file_comes_back_after_power_cuts_amid_slow_joins(seed):
    assert run_churn(seed)[1] == []


async def four_stand_ins_in_debt(world):
    file, holders = await written_to(world, 2)
    joins = SlowJoins(world, [1000])
    for server in holders[6:]:
        server.kill(power=True)
    await hurry(world, file)
    assert all(seat_of(server, file).debt for server in world.holders(file)[6:])
    return file, holders, joins


@pytest.mark.parametrize("room", [2, MAX_TAKEOVERS])
@simulated(servers=21, group_bits=0)
async def test_stand_ins_begin_new_tenures_while_in_debt(world, room, monkeypatch):
    monkeypatch.setattr(refutation, "MAX_TAKEOVERS", room)
    file, holders, joins = await four_stand_ins_in_debt(world)
    await contest(world, file, holders[4:6])
    await contest(world, file, world.holders(file)[6:])
    debtor = world.holders(file)[9]
    debtor.kill(power=True)
    joins.times_s = ()
    world.calm(dead=[debtor])
    await world.until(lambda: set(world.holders(file)) == set(holders), 600)
    world.calm()
    await asyncio.sleep(30)
    assert await read_from(world, file, world.servers) == b"v1"


async def history_on(server, file, writer):
    header = (await writer.state(file.cap.index)).newest()
    return await server.run(doubts.history(seat_of(server, file), AskHistory(header.index, header.sequence, header.id)))


@simulated(servers=14, group_bits=0)
async def test_a_former_holder_that_goes_into_debt_still_denies_what_it_never_had(world):
    file, holders, joins = await four_stand_ins_in_debt(world)
    stand_ins = world.holders(file)[6:]
    assert (await history_on(stand_ins[0], file, holders[0])).past is Past.LOST
    joins.times_s = ()
    await world.until(lambda: not any(seat_of(server, file).debt for server in stand_ins), 1200)
    world.calm()
    await world.until(lambda: world.holders(file) == holders, 600)
    await asyncio.sleep(15)
    file, holders, joins = await four_stand_ins_in_debt(world)
    assert (await history_on(stand_ins[0], file, holders[0])).past is Past.NEVER
    joins.times_s = ()


@simulated(servers=16, group_bits=0)
async def test_an_heir_on_an_old_disk_does_not_speak_for_its_tenure(world):
    """The write may have reached it after the copy was made."""
    file, holders = await written_to(world, 2)
    await displace(world, file, holders[7:])
    heir = world.holders(file)[9]
    assert (await history_on(heir, file, holders[0])).takeovers
    disk = heir.snapshot()
    later, _ = await stored_everywhere(world, b"later")
    await later.append(b"!")
    await asyncio.sleep(10)
    assert (await heir.state(later.cap.index)).copies
    heir.restore(disk)
    heir.start()
    await asyncio.sleep(10)
    told = await history_on(heir, file, holders[0])
    assert (told.past, told.takeovers) == (Past.LOST, ())
