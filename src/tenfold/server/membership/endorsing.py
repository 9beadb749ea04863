"""When a server signs a certificate. It relies on what it sees itself or the council has signed,
never on the word of the one who asks.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from tenfold.format.refusal import Reason, Refusal
from tenfold.peers.polls import Answers
from tenfold.protocol.membership import certificates, eras, quorum
from tenfold.protocol.membership.view import NO_SLOT, Council, Stage, Tenure
from tenfold.protocol.wire.group_messages import Endorse, Endorsed, Poll, Seen
from tenfold.server.membership import joining
from tenfold.server.membership.local import Setback
from tenfold.server.membership.seat import Seat

PROBE_S = 2.0
_RECHECK_S = 0.02


async def endorse(seat: Seat, asker: bytes, request: Endorse, is_silent: Callable[[bytes], bool]) -> Endorsed:
    council = Council.of(seat.local.book.roster, seat.group)
    if request.slot == NO_SLOT and request.holding:
        council = replace(await _named(seat, request.number), stage=Stage.ALONE)
        subject, agreed = certificates.about_council(council), await _has_handed_over(seat, council)
    elif request.slot == NO_SLOT:
        subject = certificates.about_council(council)
        agreed = request.number == council.serial and await _may_name(seat, council)
    elif request.holding:
        tenure = Tenure(request.number, asker)
        subject, agreed = certificates.about_holder(request.slot, tenure), await _may_hold(seat, request, tenure)
    else:
        tenure = Tenure(request.number, asker)
        subject, is_next = certificates.about_tenure(request.slot, tenure), await _is_next(seat, request.slot, tenure)
        bid = seat.view.bids[request.slot].tenure
        agreed = is_next and (
            asker == seat.view.servers[request.slot]
            or (asker == bid.server and (tenure.era > bid.era or tenure.generation > bid.generation))
            or (asker in council.members and await _may_take(seat, asker, request.slot, is_silent))
        )
    if not agreed:
        raise Refusal(Reason.STALE, "this server sees no need for that")
    return Endorsed(certificates.endorse(seat.local.signer, seat.group, subject))


async def _may_name(seat: Seat, council: Council) -> bool:
    """An honest asker has polled. Checking again is worth a poll only for a large change."""
    present = seat.view.councils[0].members
    if len(council.members) <= len(present) and len(set(council.members).difference(present)) <= quorum.ROLLBACKS:
        return True
    return seat.may_hand_over(await seat.poll(seat.may_hand_over))


async def _named(seat: Seat, serial: int) -> Council:
    def find() -> Council | None:
        return next((one for one in seat.view.councils if one.serial == serial and one.stage), None)

    if not find() and serial > seat.view.councils[0].serial:
        await seat.poll(lambda answers: bool(find()) or seat.is_polled(answers))
    if not (council := find()):
        raise Refusal(Reason.STALE, "this server knows of no such council")
    return council


async def _has_handed_over(seat: Seat, council: Council) -> bool:
    """Whether that council by itself has all that was published without it. `model/dropping.py` checks this.

    A liar may show the certificate with older bids, so it is not enough that the asker would pass the newer ones on.
    """

    def is_done() -> bool:
        return seat.handed_to == council.serial or seat.view.councils[0].serial >= council.serial

    is_queued = seat.handing_over.locked()
    async with seat.handing_over:
        if not (is_done() or is_queued):  # Or requests pile up behind publications that fail.
            view = seat.view
            with suppress(Setback):
                await joining.publish(seat, view)
                if not view.includes(seat.view):
                    await joining.publish(seat, seat.view)
                seat.handed_to = council.serial
        return is_done()


async def _is_next(seat: Seat, slot: int, tenure: Tenure) -> bool:
    """A new era is only for a group that this server sees to have lost its disks.

    A new era or generation outranks tenures that this server may not have heard of, so it polls first. One poll
    serves for the whole of a generation, since whoever asks now could have asked then and kept the signature.
    """
    opens = tenure.era > seat.view.era
    if opens or tenure.generation > max(seat.view.bids[slot].tenure.generation, seat.polled_in):
        answers = await seat.poll(
            lambda answers: seat.is_polled(answers) and (not opens or seat.has_lost_disks(answers))
        )
        if not seat.is_polled(answers):
            return False
        seat.inform()
        opens = tenure.era > seat.view.era and seat.has_lost_disks(answers)
    era = seat.view.era + opens
    return tenure.era == era and tenure.number == seat.view.bids[slot].tenure.next_number(seat.generation, era)


def receipt(seat: Seat, asker: bytes, slot: int) -> bytes | None:
    tenure = seat.view.bids[slot].tenure
    if not (seat.informed and tenure.server == asker and certificates.may_hold(seat.view, slot, tenure)):
        return None
    return certificates.endorse(seat.local.signer, seat.group, certificates.about_receipt(slot, tenure, seat.view))


async def _may_hold(seat: Seat, request: Endorse, tenure: Tenure) -> bool:
    """The council's receipts show that the bid is published and has no rival. Without them, this server publishes it.

    The asker chose the receipts, so a bare majority of them would not do. Three more are also enough for a takeover.
    """
    if not certificates.may_hold(seat.view, request.slot, tenure):
        return False
    subject = certificates.about_receipt(request.slot, tenure, seat.view)
    signers, roster = set(), seat.local.book.roster
    for key, signature in request.receipts:
        if key not in roster.barred and certificates.is_endorsement(
            [roster.signing_key(key)], signature, seat.group, subject
        ):
            signers.add(key)
            if quorum.is_widely_recorded(seat.view, signers):
                return True
    return await _publishes(seat, request.slot, tenure) and certificates.may_hold(seat.view, request.slot, tenure)


async def _publishes(seat: Seat, slot: int, tenure: Tenure) -> bool:
    """One publication serves every bid that was in it, since whoever asks now could have asked then."""
    is_queued, takeover = seat.publishing.locked(), tenure.server != seat.holders[slot]

    def is_published() -> bool:
        return takeover in seat.published and certificates.may_hold(seat.published[takeover], slot, tenure)

    async with seat.publishing:
        if is_published():
            return True
        if seat.published.pop(takeover, None) or not is_queued:  # Or requests pile up behind publications that fail.
            view = seat.view
            with suppress(Setback):
                await joining.publish(seat, view, takeover=takeover)
                seat.published[takeover] = view
        return is_published()


async def _may_take(seat: Seat, asker: bytes, slot: int, is_silent: Callable[[bytes], bool]) -> bool:
    local, view = seat.local, seat.view
    if asker in (*view.servers, *view.bidders):
        return False
    incumbent = view.servers[slot]
    order = local.book.roster.placement.councillors(seat.group)
    if incumbent not in order[: len(view.servers)] and (
        incumbent not in order or asker in order[: order.index(incumbent)]
    ):
        return True

    def is_given_up(key: bytes) -> bool:
        """Its heartbeats have been tried already, or it has missed a roll call and no save can do without it."""
        return is_silent(key) or key in seat.blockers()

    if is_given_up(incumbent):
        return True
    unrenewed, left_s = seat.unrenewed(local.host.now())
    if slot in unrenewed and left_s <= 0:
        return True
    seen = await _probe(seat, incumbent, is_given_up)
    if not seen or seen.leaving or seen.room < 0 or (view.servers.count(incumbent) > 1 and seen.kept != slot):
        return True

    def is_recalled(answers: Answers) -> bool:
        return incumbent in answers and eras.recalled(seat.view, answers).get(slot) == asker

    return 0 < seen.since <= view.era and is_recalled(await seat.poll(is_recalled))


async def _probe(seat: Seat, key: bytes, is_silent: Callable[[bytes], bool]) -> Seen | None:
    """A heartbeat that left earlier may have had its time before this question has."""
    local = seat.local
    request = Poll(seat.group, local.book.roster.serial, seat.view.mark)
    asking = asyncio.create_task(local.ask(key, request, Seen, PROBE_S + local.grace_s))
    try:
        while not (asking.done() or is_silent(key)):
            await asyncio.wait([asking], timeout=_RECHECK_S)
        return asking.result() if asking.done() else None
    finally:
        asking.cancel()
