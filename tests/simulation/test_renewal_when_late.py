"""A holder has no vote while it renews its slot, and on late servers that can take minutes."""

import asyncio
from unittest import mock

from bench.membership import is_renewed, revoke
from tenfold.protocol.file.quorums import WRITE_QUORUM
from tenfold.protocol.membership.renewal import Next, Renewal, Turn
from tenfold.protocol.membership.seating import LATE_RENEWAL_S, RENEWAL_S, SLOW_TURN_S
from tenfold.protocol.wire.compare_messages import GetStates, States
from tenfold.server.compare.sources import TIMEOUT_S, Sources
from tenfold.server.membership import endorsing, joining
from tenfold.server.membership.adopting import Adoption
from tenfold.server.membership.local import Setback
from tests.simulation.world import simulated


async def renewing(world, *, is_late):
    """A file and its holders, just after a councillor without a slot was revoked."""
    file = await world.device().create(b"")
    await asyncio.sleep(5)
    holders = world.holders(file)
    for server in world.servers:
        server.server.membership.budget.are_answers_late = lambda: is_late
    await revoke(world, [next(server for server in world.servers if server not in holders)])
    return file, holders


def votes(file, holders):
    return sum(server.standing(file).witness for server in holders)


def no_turn_ends():
    return mock.patch.object(endorsing, "_may_hold", mock.AsyncMock(return_value=False))


@simulated(servers=12, group_bits=0, converges=False)
async def test_late_servers_keep_eight_votes_while_no_turn_ends(world):
    with no_turn_ends():
        file, holders = await renewing(world, is_late=True)
        await asyncio.sleep(8 * SLOW_TURN_S)
        assert votes(file, holders) == WRITE_QUORUM + 1
        await file.write(0, b"saved")
    await world.until(lambda: is_renewed(world), 120)


@simulated(servers=12, group_bits=0, converges=False)
async def test_holders_whose_turns_have_not_ended_are_not_counted_as_witnesses(world):
    with no_turn_ends():
        file, holders = await renewing(world, is_late=False)
        await asyncio.sleep(10 * SLOW_TURN_S)
        assert votes(file, holders) == WRITE_QUORUM - 1
    await world.until(lambda: is_renewed(world), 120)


@simulated(servers=12, group_bits=0, converges=False)
async def test_servers_that_stay_late_renew_without_spare_votes_after_ten_minutes(world):
    file = await world.device().create(b"")
    await asyncio.sleep(5)
    holders = world.holders(file)
    gone = [server for server in world.servers if server not in holders]
    for server in world.servers:
        server.server.membership.budget.are_answers_late = lambda: True
    for server in *holders[:2], gone[1]:
        server.bury()
    await revoke(world, gone[:1])
    seat = holders[-1].server.membership.seat(file.cap.index)
    await asyncio.sleep(LATE_RENEWAL_S - 30)
    assert not any(holder.generation for holder in seat.view.holders)
    await world.until(lambda: all(holder.generation for holder in seat.view.holders[2:]), 200)


@simulated(servers=13, group_bits=0, converges=False)
async def test_late_servers_give_a_holder_that_does_not_renew_ten_minutes_more(world):
    def consider(renewal, *arguments):
        return Turn(Next.REST) if renewal._seat.key == holders[-1].key else plain(renewal, *arguments)

    plain = Renewal.consider
    file, holders = await renewing(world, is_late=True)
    world.patches.enter_context(mock.patch.object(Renewal, "consider", consider))
    await asyncio.sleep(LATE_RENEWAL_S)
    assert not holders[0].server.membership.seat(file.cap.index).view.holders[-1].generation
    await world.until(lambda: is_renewed(world), RENEWAL_S + 200)


@simulated(servers=12, group_bits=0, converges=False)
async def test_a_turn_whose_last_step_fails_is_finished_without_comparing_every_file(world):
    async def hold(seat, *arguments):
        await plain(seat, *arguments)
        if seat not in failed:
            failed.append(seat)
            raise Setback("too few of the council recorded the view")

    plain, failed = joining._hold, []
    file, holders = await renewing(world, is_late=False)
    world.patches.enter_context(mock.patch.object(joining, "_hold", hold))
    adopt = world.patches.enter_context(mock.patch.object(Adoption, "run", autospec=True, side_effect=Adoption.run))
    await world.until(lambda: is_renewed(world) and votes(file, holders) == len(holders), 120)
    assert len(failed) > WRITE_QUORUM and not adopt.called


@simulated()
async def test_a_source_is_not_dropped_for_the_time_that_a_question_waits_to_leave(world):
    asker, source, *_ = world.servers
    contacts, window = asker.server.membership.contacts, asker.host.downlink.small

    async def ask():
        window.size_bytes = 0
        asking = asyncio.ensure_future(sources.ask(source.key, GetStates([bytes(32)]), States, 700))
        await asyncio.sleep(2 * TIMEOUT_S)
        window.size_bytes = 16 << 10
        window._admit(contacts.host.now())
        return await asking

    sources = Sources(contacts, {source.key: None}, lambda _: True)
    assert isinstance(await asker.run(ask()), States)
    assert source.key in sources.remaining
