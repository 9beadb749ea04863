"""Too few servers cannot change a group's holders: ten councillors record a takeover, and eight sign it."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.client.api import health
from tenfold.errors import TenfoldError
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership import certificates
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import Standing, Tenure, Term, View
from tenfold.protocol.wire.group_messages import Endorse, Endorsed, Poll
from tenfold.protocol.wire.messages import Announce, Look, Propose, Refused, Write
from tenfold.server.membership import joining
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.test_membership_schedules import read_from, replaced, stored_everywhere
from tests.simulation.test_stolen_keys import seizures, signed, view_on
from tests.simulation.test_two_grids import Frozen
from tests.simulation.test_usurpers import bid, tell
from tests.simulation.world import simulated

GROUP = Group(0, 0)


def stand_ins(world, holders):
    return [server for server in world.servers if server not in holders]


def signers(view):
    return {len(part.certificate.signatures) for part in (*view.holders, *view.councils) if part.certificate}


@pytest.mark.parametrize("count", [4, 7])
@simulated(servers=17, group_bits=0, converges=False)
async def test_councillors_who_hold_nothing_cannot_take_a_group_over(world, count):
    holders = world.holders(file := await world.device().create(b"precious"))
    liars, view = stand_ins(world, holders)[:count], view_on(holders[0], file)
    for generation in 0, world.roster.serial:
        for forged in seizures(view, GROUP, liars[0], liars, generation):
            await tell(liars[0], holders[0], GROUP, forged)
    assert view_on(holders[0], file) == view


@simulated(servers=14, group_bits=0, protocol_6=False)
async def test_certificates_of_four_count_until_their_group_has_renewed(world):
    file, founders = await stored_everywhere(world, b"old")
    for server in founders[:2]:
        server.kill()
    await replaced(world, file, founders[:2])
    await file.replace(b"new")
    holders = world.holders(file)
    before, serial = view_on(holders[0], file), world.roster.serial
    assert signers(before) == {4}

    renewals = world.hold(Endorse)
    await world.enable_protocol_6()
    assert await read_from(world, file, world.servers) == b"new"
    renewals.lift()
    await world.until(lambda: all(signers(view_on(server, file)) == {8} for server in holders), limit_s=120)
    await asyncio.sleep(10)
    assert await read_from(world, file, world.servers) == b"new"

    after = view_on(holders[0], file)
    assert after.servers == before.servers
    for forged in seizures(after, GROUP, holders[0], holders[:4], serial):
        assert certificates.believe(after, forged, GROUP, world.roster) == after
    for forged in seizures(after, GROUP, holders[0], holders[:4], world.roster.serial):
        with pytest.raises(Refusal, match="no certificate"):
            certificates.believe(View.first(world.roster, GROUP), forged, GROUP, world.roster)


@simulated(protocol_6=False)
async def test_seven_of_ten_go_on_saving_although_they_are_too_few_to_renew(world):
    file, holders = await stored_everywhere(world, b"")
    for server in holders[:3]:
        server.kill()
    await world.enable_protocol_6()
    for _ in range(20):
        await file.append(b".")
        await asyncio.sleep(3)
    world.calm()
    await world.until(lambda: all(holder.generation for view in world.views(file) for holder in view.holders), 120)


@pytest.mark.parametrize(("servers", "away"), [(11, 3), (12, 3), (12, 4), (13, 4)])
def test_with_under_ten_up_no_slot_moves_and_the_spare_servers_get_the_missing_shares(servers, away):
    async def script(world):
        file, holders = await stored_everywhere(world, world.random.randbytes(50_000))
        for server in holders[:away]:
            server.kill()
        await asyncio.sleep(180)
        assert world.holders(file) == holders
        for server in stand_ins(world, holders):
            assert (await server.state(file.cap.index)).head
        device = world.device()
        assert (await device.run(health.check(device.grid.peers, file.cap.index))).shares == servers - away

    simulated(servers, group_bits=0)(script)()


@pytest.mark.parametrize("servers", [11, 12])
def test_repair_gives_the_spare_servers_the_missing_shares_at_once(servers):
    async def script(world):
        file, holders = await stored_everywhere(world, b"data")
        for server in holders[: servers - 9]:
            server.kill()
        device = world.device()
        await device.run(health.repair(device.grid.peers, file.cap.index))
        assert (await device.run(health.check(device.grid.peers, file.cap.index))).shares == 9

    simulated(servers, group_bits=0)(script)()


async def certified_bid(liar, file, holder):
    """The holder is stopped for it."""
    seat, tenure = liar.server.membership.seat(file.cap.index), Tenure(1, liar.key)
    holder.kill()
    asking = joining._certificate(seat, Endorse(GROUP, 0, 1), certificates.about_tenure(0, tenure))
    term = Term(replace(tenure, certificate=await liar.run(asking)), 1, 1)
    return seat.view.with_bid(0, bid(liar, GROUP, 0, term))


@pytest.mark.parametrize("is_certified", [False, True])
@pytest.mark.parametrize("servers", [13, 17, 21])
def test_a_lying_stand_in_that_hides_its_takeover_causes_no_old_read(servers, is_certified):
    """It saves with six holders. It hides its bid from the rest of the council, or else that it holds the slot."""

    async def script(world):
        branch, holders = await stored_everywhere(world, b"_")
        (liar, *others), few, six = stand_ins(world, holders), holders[:4], holders[4:]
        view = await certified_bid(liar, branch, holders[0])
        holders[0].start()
        await asyncio.sleep(10)
        await branch.read()
        view = view.merged(view_on(six[0], branch))
        liar.server.membership.abandon()
        hand, office = Hand(world, branch, branch.device), world.device()
        seen, report = await hand.ask(liar, Poll(GROUP, 1, 0)), await hand.ask(six[0], Look(0, branch.cap.index))
        world.network.partition(few, [server for server in world.servers if server not in few])
        world.network.partition(six, [branch.device, *others])
        world.hold(Propose, Write, Announce, Look, sources=[office], targets=few)
        for server in six + others * is_certified:
            await tell(liar, server, GROUP, view)
        world.hold(Poll, targets=few + others, where=lambda poll: poll.view)
        if is_certified:
            tenure = view.bids[0].tenure
            view = view.with_holder(0, signed(tenure, certificates.about_holder(0, tenure), GROUP, (six + others)[:8]))
        Frozen(world, liar, branch.device, report, seen)
        standing = Standing(0, True, view.stamp, 1, 0, view)
        Frozen(world, liar, office, replace(report, standing=standing), replace(seen, view=view))
        result = await outcome((await office.open(branch.cap)).append(b"O"))
        is_saved = not isinstance(result, TenfoldError)
        assert is_saved == is_certified, result
        assert not (is_saved and await outcome(branch.read()) == b"_")

    simulated(servers, group_bits=0, converges=False)(script)()


@pytest.mark.parametrize(("up", "answer"), [(9, Refused), (10, Endorsed)])
@simulated(servers=13, group_bits=0, converges=False)
async def test_an_endorser_sees_for_itself_that_ten_have_recorded_a_bid(world, up, answer):
    file, holders = await stored_everywhere(world, b"data")
    view = await certified_bid(liar := stand_ins(world, holders)[0], file, holders[0])
    for server in holders[1 : 13 - up]:
        server.kill()
    await tell(liar, holders[9], GROUP, view)
    request = Endorse(GROUP, 0, 1, holding=True)
    assert type(await liar.run(liar.server.peers.ask(holders[9].key, request, 20))) is answer
