"""Servers that lie about who holds what."""

import asyncio

from msgspec.structs import replace

from tenfold.protocol.membership import certificates
from tenfold.protocol.membership.view import Certificate, Tenure, Term
from tenfold.protocol.wire.group_messages import Endorse, Endorsed, Poll
from tenfold.protocol.wire.messages import Refused
from tenfold.server.membership import joining
from tests.simulation.world import simulated


def bid(liar, group, slot, term):
    signature = certificates.endorse(liar.identity.signer, group, certificates.about_term(slot, term))
    return replace(term, certificate=Certificate(group, ((liar.key, signature),)))


def tell(liar, server, group, view):
    return liar.run(liar.server.peers.ask(server.key, Poll(group, view=view), 5))


@simulated(servers=14)
async def test_a_stand_in_cannot_save_up_endorsements_and_take_every_slot(world):
    file = await world.device().create(b"precious")
    holders = world.holders(file)
    liar = next(server for server in world.servers if server not in holders)
    seat = liar.server.membership.seat(file.cap.index)
    tenures = []
    for slot, holder in enumerate(holders):
        holder.kill()
        tenure = Tenure(1, liar.key)
        asking = joining._certificate(seat, Endorse(seat.group, slot, 1), certificates.about_tenure(slot, tenure))
        tenures.append(replace(tenure, certificate=await liar.run(asking)))
        holder.start()
        await asyncio.sleep(5)
    bids = tuple(bid(liar, seat.group, slot, Term(tenure, 1, 1)) for slot, tenure in enumerate(tenures))
    for holder in holders:
        await tell(liar, holder, seat.group, replace(seat.view, bids=bids, holders=tuple(tenures)))
        await tell(liar, holder, seat.group, replace(seat.view, bids=bids))
    liar.bury()
    await asyncio.sleep(300)
    await (await world.device().open(file.cap)).append(b"!")
    assert await file.read() == b"precious!"


@simulated()
async def test_a_holder_that_keeps_changing_its_bid_blocks_nobody(world):
    file = await world.device().create(b"_")
    liar, *others = world.holders(file)
    seat = liar.server.membership.seat(file.cap.index)
    view, run = seat.view, 100
    file.device.latency_s = 0.02
    liar.server.membership.abandon()

    async def churn():
        nonlocal run
        while True:
            for server in others:
                run += 1
                term = bid(liar, seat.group, 0, Term(view.bids[0].tenure, run, 1))
                await tell(liar, server, seat.group, view.with_bid(0, term))

    churning = asyncio.create_task(churn())
    await asyncio.sleep(0.1)
    try:
        for _ in range(3):
            await file.append(b"x")
        assert await file.read() == b"_xxx"
    finally:
        churning.cancel()


@simulated(servers=14)
async def test_a_second_bid_is_not_endorsed_even_by_those_who_were_not_shown_the_first(world):
    file = await world.device().create(b"data")
    holders = world.holders(file)
    liar = next(server for server in world.servers if server not in holders)
    seat = liar.server.membership.seat(file.cap.index)
    view, tenure, terms = seat.view, Tenure(1, liar.key), []
    for slot in 0, 1:
        holders[slot].kill()
        asking = joining._certificate(seat, Endorse(seat.group, slot, 1), certificates.about_tenure(slot, tenure))
        terms.append(bid(liar, seat.group, slot, Term(replace(tenure, certificate=await liar.run(asking)), 1, 1)))
    liar.server.membership.abandon()
    answers = []
    for slot, endorser in enumerate(holders[2:4]):
        await tell(liar, endorser, seat.group, view.with_bid(slot, terms[slot]))
        request = Endorse(seat.group, slot, 1, holding=True)
        answers.append(type(await liar.run(liar.server.peers.ask(endorser.key, request, 10))))
    assert answers == [Endorsed, Refused]
    liar.kill()


@simulated(servers=24, group_bits=0)
async def test_receipts_from_two_bare_majorities_do_not_give_a_stand_in_two_slots(world):
    file = await world.device().create(b"data")
    await asyncio.sleep(5)
    holders = world.holders(file)
    view = holders[0].server.membership.seat(file.cap.index).view
    liar, *others = (server for server in world.servers if server.key in view.everyone and server not in holders)
    seat, tenure, bids = liar.server.membership.seat(file.cap.index), Tenure(1, liar.key), []
    for slot in 0, 1:
        holders[slot].kill()
        asking = joining._certificate(seat, Endorse(seat.group, slot, 1), certificates.about_tenure(slot, tenure))
        term = Term(replace(tenure, certificate=await liar.run(asking)), 1, 1)
        bids.append(view.with_bid(slot, bid(liar, seat.group, slot, term)))
    liar.server.membership.abandon()
    accomplices, honest, requests = [liar, *others[:2]], [*holders[2:], *others[2:]], []
    for slot, side in enumerate((honest[:8], honest[8:])):
        poll, subject = Poll(seat.group, 0, 0, bids[slot], slot), certificates.about_receipt(slot, tenure, view)
        receipts = [(one.key, (await liar.run(liar.server.peers.ask(one.key, poll, 5))).receipt) for one in side]
        receipts += [(one.key, certificates.endorse(one.identity.signer, seat.group, subject)) for one in accomplices]
        requests.append((side[0].key, Endorse(seat.group, slot, 1, True, tuple(2 * receipts))))
    answers = [await liar.run(liar.server.peers.ask(key, request, 10)) for key, request in requests]
    assert [type(answer) for answer in answers] == [Refused, Refused]
    liar.kill()
