"""Holders are lost, replaced, added, retired and moved, and the grid sees to it unaided. Times are simulated."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.errors import UnavailableError
from tenfold.peers.timing import LATE_S
from tenfold.protocol.membership import certificates
from tenfold.protocol.membership.view import Certificate, Tenure, Term
from tenfold.protocol.wire.group_messages import Endorse, Endorsed, Invite, News, Poll
from tenfold.protocol.wire.messages import Refused
from tests.simulation.machines import outcome
from tests.simulation.network import Machine
from tests.simulation.world import simulated


def tell(world, server):
    """Give one server the newest roster."""
    return server.run(server.server.peers.ask(server.key, News(world.roster.serial, world.roster_raw), 5))


def is_placed(world, file):
    group = world.holders(file)[0].server.membership.seat(file.cap.index).group
    return {server.key for server in world.holders(file)} == {e.key for e in world.roster.placement.preferred(group)}


@pytest.mark.parametrize("lost", [4, 5, 6])
@simulated(servers=21)
async def test_saves_resume_within_twenty_seconds_of_a_silent_loss(world, lost):
    file = await world.device(timeout_s=60).create(b"a" * 100_000)
    await asyncio.sleep(2)
    for server in world.holders(file)[:lost]:
        server.kill(power=True)
    start_s = world.clock()
    await file.append(b"b")
    assert world.clock() - start_s < 20


@pytest.mark.parametrize("count", [10, 11, 13, 14, 17, 21])
def test_any_grid_reads_with_six_holders_down(count):
    @simulated(servers=count)
    async def script(world):
        file = await world.device().create(b"data")
        await asyncio.sleep(2)
        for server in world.holders(file)[:6]:
            server.kill()
        assert await (await world.device().open(file.cap)).read() == b"data"

    script()


@simulated(servers=14)
async def test_a_short_absence_moves_nothing_and_a_long_one_does(world):
    file = await world.device().create(b"data")
    holders = world.holders(file)
    for _ in range(5):
        holders[0].kill(power=True)
        await asyncio.sleep(60)
        holders[0].start()
        await asyncio.sleep(10)
    assert set(await _stores(world, file)) == set(holders)
    holders[0].kill(power=True)
    await asyncio.sleep(1100)
    assert world.holders(file)[1:] == holders[1:]
    assert world.holders(file)[0] is not holders[0]


async def _stores(world, file):
    return [server for server, state in (await world.states(file.cap.index)).items() if state.copies]


@simulated(servers=14)
async def test_returning_servers_get_their_own_slots_back(world):
    file = await world.device(timeout_s=60).create(b"data")
    holders = world.holders(file)
    for server in holders[:4]:
        server.kill(power=True)
    await file.append(b"more")
    world.calm()
    await world.until(lambda: world.holders(file) == holders)


@pytest.mark.parametrize(("silent", "limit_s"), [(False, 1), (True, LATE_S + 2)])
@simulated(servers=10)
async def test_with_three_down_the_others_can_restart_in_turn(world, silent, limit_s):
    file = await world.device().create(b"")
    holders = world.holders(file)
    for server in holders[:3]:
        server.kill(power=silent)
    for server in holders[3:]:
        server.kill()
        server.start()
        start_s = world.clock()
        await file.append(b"x")
        assert world.clock() - start_s < limit_s


@simulated(servers=10)
async def test_servers_that_cannot_join_yet_stay_quiet(world):
    file = await world.device().create(b"data")
    await asyncio.sleep(2)
    for server in world.servers[4:]:
        server.kill()
    for server in world.servers[4:6]:
        server.start()
    await asyncio.sleep(30)
    stamp, frames = world.servers[0].standing(file).stamp, world.network.frames
    await asyncio.sleep(60)
    assert world.servers[0].standing(file).stamp == stamp
    assert world.network.frames - frames < 60 * 100
    assert await file.read() == b"data"


@simulated(servers=14)
async def test_a_grid_that_is_paused_as_a_whole_replaces_nobody(world):
    file = await world.device().create(b"data")
    holders = world.holders(file)
    for _ in range(5):
        for server in world.servers:
            server.pause()
        await asyncio.sleep(100)
        for server in world.servers:
            server.resume()
            await asyncio.sleep(0.2)
    await asyncio.sleep(30)
    assert all(bid.tenure.number == 0 for bid in holders[0].server.membership.seat(file.cap.index).view.bids)


@simulated(servers=14)
async def test_holders_whose_disks_hang_are_replaced(world):
    file = await world.device(timeout_s=60).create(b"data")
    await asyncio.sleep(2)
    for server in world.holders(file)[:4]:
        server.drive.hung_until = world.scheduler.now + 35
    start_s = world.clock()
    await file.append(b"more")
    assert world.clock() - start_s < 30


@simulated(servers=10, group_bits=2)
async def test_a_device_with_the_first_roster_follows_the_files_as_the_grid_grows(world):
    stale = [world.device() for _ in range(2)]
    files = [await stale[0].create(b"first") for _ in range(4)]
    await world.add_servers(35)
    for file in files:
        await file.append(b", during")
    await world.until(lambda: all(is_placed(world, file) for file in files), 120)
    for file in files:
        await (await world.device().open(file.cap)).append(b", after")
        assert await (await stale[1].open(file.cap)).read() == b"first, during, after"
    assert stale[1].grid.peers.groups.roster.serial == world.roster.serial


@simulated(servers=10)
async def test_every_founder_can_retire(world):
    file = await world.device().create(b"data")
    founders = list(world.servers)
    await world.add_servers(10)
    world.retire(*founders)
    await tell(world, founders[0])
    await world.until(lambda: not any(server.server.membership.seats() for server in founders), 120)
    await asyncio.sleep(5)
    for server in founders:
        server.kill(power=True)
    file = await world.device().open(file.cap)
    await file.append(b"!")
    assert await file.read() == b"data!"


@simulated(servers=12)
async def test_a_server_can_leave_without_a_new_roster(world):
    file = await world.device().create(b"data")
    leaver = world.holders(file)[3]
    await leaver.run(leaver.server.membership.leave())
    await world.until(lambda: not leaver.server.membership.seats(), 20)
    leaver.kill()
    leaver.start()
    await asyncio.sleep(120)
    assert leaver not in world.holders(file)


@simulated(servers=10, converges=False)
async def test_a_ten_server_grid_replaces_four_lost_servers_once_they_are_revoked(world):
    file = await world.device().create(b"data")
    await asyncio.sleep(2)
    lost = world.servers[:4]
    for server in lost:
        server.kill(power=True)
    await world.add_servers(4)
    await asyncio.sleep(30)
    assert isinstance(await outcome((await world.device().open(file.cap)).append(b"?")), UnavailableError)
    world.amend(revoked=tuple(server.key for server in lost))
    await tell(world, world.servers[5])
    await (await world.device(timeout_s=30).open(file.cap)).append(b"!")


@simulated(servers=10)
async def test_servers_whose_addresses_change_are_found_again(world):
    file = await world.device().create(b"data")
    for server in world.servers[:5]:
        server.kill()
        Machine(world.network, server.name)  # Nothing listens at the old address.
        server.address = f"{server.name}:2"
        world.network.machines[server.address] = server
        server.start()
    await asyncio.sleep(5)
    await file.append(b", warm")
    await (await world.device().open(file.cap)).append(b", cold")
    assert await file.read() == b"data, warm, cold"


@simulated(servers=14)
async def test_three_servers_cannot_depose_a_holder(world):
    file = await world.device().create(b"data")
    holders = world.holders(file)
    rogues = [server for server in world.servers if server not in holders][:3]
    seat = holders[0].server.membership.seat(file.cap.index)
    before, group, call = seat.view, seat.group, rogues[0].server.peers.ask

    def signed(subject, signers):
        return Certificate(
            group, tuple((s.key, certificates.endorse(s.identity.signer, group, subject)) for s in signers)
        )

    tenure = Tenure(1, rogues[0].key)
    forged = [replace(before.bids[0], run=99)]
    for signers in rogues, [*rogues, rogues[0]]:
        forged.append(Term(replace(tenure, certificate=signed(certificates.about_tenure(0, tenure), signers))))
    for term in forged:
        view = before.with_bid(0, replace(term, certificate=signed(certificates.about_term(0, term), rogues[:1])))
        for server in holders:
            await rogues[0].run(call(server.key, Poll(group, world.roster.serial, view.mark, view), 5))
    for server in holders:
        assert not isinstance(await rogues[0].run(call(server.key, Endorse(group, 0, 1), 5)), Endorsed)
        assert isinstance(await rogues[0].run(call(server.key, Invite(group, 0, True), 5)), Refused)
    assert {server.standing(file).stamp for server in holders} == {before.stamp}
