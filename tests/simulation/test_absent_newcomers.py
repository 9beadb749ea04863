"""No change of council or slot begins unless it can be finished."""

import asyncio

import pytest

from tenfold.admin.foresight import missed_under
from tenfold.errors import UnavailableError
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.placement import Group
from tests.operations.test_census import with_census
from tests.repair.test_leaving import publish
from tests.simulation.machines import outcome
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.world import simulated


async def admit_without_starting(world, count):
    newcomers = await world.add_servers(count, wait=False)
    for server in newcomers:
        server.kill()
    await publish(world)
    await asyncio.sleep(30)
    return newcomers


async def restart_in_turn(world, servers):
    for server in servers:
        server.kill()
        server.start()
        await world.until(lambda server=server: server.server and server.server.membership.ready, 20)


def council_sizes(world, file):
    return {len(council.members) for view in world.views(file) for council in view.councils}


@pytest.mark.parametrize("admitted_first", [False, True])
@simulated(converges=False)
async def test_ten_servers_read_with_six_down_although_another_has_been_admitted(world, admitted_first):
    file, holders = await stored_everywhere(world, b"minutes")
    if admitted_first:
        await admit_without_starting(world, 1)
    for server in holders[:6]:
        server.kill()
    if not admitted_first:
        await admit_without_starting(world, 1)
    assert await read_from(world, file, holders[6:]) == b"minutes"


@pytest.mark.parametrize(("admitted", "started"), [(10, 0), (11, 0), (11, 1), (9, 1)])
@simulated()
async def test_servers_restart_while_admitted_ones_have_never_run(world, admitted, started):
    file, holders = await stored_everywhere(world, b"minutes")
    newcomers = await admit_without_starting(world, admitted)
    for server in newcomers[:started]:
        server.start()
    await asyncio.sleep(90)
    holders[9].kill()
    await restart_in_turn(world, holders[:7])
    await file.append(b"!")
    world.calm()
    await world.until(lambda: council_sizes(world, file) == {10 + admitted}, 400)


@pytest.mark.parametrize(("admitted", "started"), [(2, 1), (3, 2), (5, 1)])
@simulated(group_bits=0)
async def test_any_three_can_be_down_while_admitted_ones_have_never_run(world, admitted, started):
    file, holders = await stored_everywhere(world, b"minutes")
    newcomers = await admit_without_starting(world, admitted)
    for server in newcomers[:started]:
        server.start()
    await asyncio.sleep(90)
    for server in holders[:3]:
        server.kill()
    await file.append(b"!")
    await world.until(lambda: set(newcomers[:started]) <= set(world.holders(file)))
    await file.append(b"!")


async def revoke(world, *servers):
    world.retire(*servers)
    world.amend(revoked=(*world.roster.revoked, *(server.key for server in servers)))
    await publish(world)
    await asyncio.sleep(90)


@pytest.mark.parametrize(
    ("admitted", "started", "refused"), [(3, 0, False), (4, 0, True), (4, 1, False), (9, 0, False)]
)
@simulated(group_bits=0, converges=False)
async def test_publishing_a_revocation_is_refused_exactly_if_saves_would_then_fail(world, admitted, started, refused):
    """Nine of 13 cannot save, since they may be three liars and six replaced holders."""
    file, holders = await stored_everywhere(world, b"minutes")
    newcomers = await admit_without_starting(world, admitted)
    for server in newcomers[:started]:
        server.start()
    await asyncio.sleep(30)
    keeper = world.device()
    world.retire(holders[9])
    world.amend(revoked=(holders[9].key,))

    async def missed(census, _):
        return await missed_under(world.roster, census, await census.all_statuses(AddressBook(world.roster)))

    named = {server.key for server in await with_census(keeper, missed)}
    assert named == {server.key for server in newcomers if refused}
    await publish(world)
    await asyncio.sleep(90)
    assert isinstance(await outcome((await world.device().open(file.cap)).append(b"!")), UnavailableError) == refused


@pytest.mark.parametrize("remedy", ["start", "revoke"])
@simulated(group_bits=0, converges=False)
async def test_they_save_again_once_one_of_the_four_has_started_or_is_revoked_too(world, remedy):
    file, holders = await stored_everywhere(world, b"minutes")
    newcomers = await admit_without_starting(world, 4)
    await revoke(world, holders[9])
    if remedy == "start":
        newcomers[0].start()
        await asyncio.sleep(30)
    else:
        await revoke(world, newcomers[0])
    await (await world.device().open(file.cap)).append(b"!")


@simulated(group_bits=0)
async def test_a_holder_that_stops_does_not_bring_in_a_council_whose_saves_need_all_ten(world):
    file, _ = await stored_everywhere(world, b"minutes")
    for server in (await admit_without_starting(world, 11))[:4]:
        server.start()
    await asyncio.sleep(90)
    next(server for server in world.holders(file) if server in world.servers[:10]).kill()
    for _ in range(10):
        await asyncio.sleep(15)
        await file.append(b"!")
    assert council_sizes(world, file) == {10}


def least_preferred(world, file, servers):
    """Such servers have no cause to poll the group until its view names them."""
    order = world.roster.placement.councillors(Group.of(file.cap.index, 0))
    return sorted((server for server in servers if server.key in order), key=lambda server: -order.index(server.key))


@simulated(group_bits=0)
async def test_a_revocation_does_not_bring_in_a_council_that_nobody_could_poll(world):
    file, holders = await stored_everywhere(world, b"minutes")
    holders[0].kill()
    newcomers = await admit_without_starting(world, 12)
    running = least_preferred(world, file, newcomers)[:4]
    for server in running:
        server.start()
    await revoke(world, gone := next(server for server in newcomers if server not in running))
    await world.until(lambda: holders[0] not in world.holders(file), 200)
    await restart_in_turn(world, holders[1:3])
    await file.append(b"!")
    world.calm(dead=[gone])
    await world.until(lambda: council_sizes(world, file) == {21}, 400)


@simulated(servers=15, group_bits=0)
async def test_nor_do_admissions_to_a_council_that_has_none_to_spare(world):
    file, holders = await stored_everywhere(world, b"minutes")
    await world.until(lambda: council_sizes(world, file) == {15})
    for server in world.servers:
        if server not in holders:
            server.kill()
    for server in least_preferred(world, file, await admit_without_starting(world, 6))[:3]:
        server.start()
    await asyncio.sleep(150)
    await restart_in_turn(world, holders[:1])
    await file.append(b"!")


@simulated(group_bits=0, converges=False)
async def test_endorsers_refuse_a_hand_over_that_an_older_release_would_begin(world):
    file, holders = await stored_everywhere(world, b"minutes")
    for seat in (server.server.membership.seat(file.cap.index) for server in holders[:3]):
        seat.may_hand_over = lambda answers: True
    await admit_without_starting(world, 10)
    assert council_sizes(world, file) == {10}


@simulated(group_bits=16, converges=False)
async def test_newcomers_leave_four_survivors_their_slots(world):
    device = world.device()
    files = [await device.create(b"minutes") for _ in range(8)]
    await asyncio.sleep(5)
    for server in world.servers[:6]:
        server.kill()
    await world.add_servers(6, wait=False)
    await asyncio.sleep(60)
    assert all(server.server.membership.ready for server in world.servers[6:10])
    for file in files:
        assert await read_from(world, file, world.servers) == b"minutes"
