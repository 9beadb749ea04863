"""Versions that were adopted for want of answers, and that more answers may show never to have been saved."""

import asyncio

import msgspec

from tenfold.base.waiting import together
from tenfold.format.statements import Header, Version
from tenfold.peers.polls import POLL_TIMEOUT_S
from tenfold.protocol.file import accept
from tenfold.protocol.membership import refutation
from tenfold.protocol.membership.view import NO_SLOT, Tenure, View
from tenfold.protocol.wire.group_messages import MAX_BEQUESTS, Bequest, Jury, Past, Question, Testimony
from tenfold.server.membership.seat import Seat

_PREFIX = b"doubt/"
_REPAIR_S = 300.0
_REPAIR_BYTES_S = 100_000
_MAX_JURORS = 256
_AT_ONCE = 32
_REST_EACH_S = 0.05
_LONGEST_REST_S = 5.0


class _Case(msgspec.Struct, array_like=True):
    """A doubt of which this disk never had a share. It outlasts the tenure, because successors ask about it."""

    index: bytes
    version: bytes
    blank: bool
    """It was adopted onto an empty disk, which cannot speak for any tenure before."""
    bequests: tuple[Bequest, ...] = ()


def open_case(seat: Seat, header: Header) -> None:
    _keep(seat, _Case(header.index, header.id, seat.kept == NO_SLOT))


def inherit(seat: Seat, slot: int, tenure: Tenure) -> None:
    """Call it after adopting and before becoming the holder."""
    for case in _cases(seat):
        others = [old for old in case.bequests if (old.slot, old.tenure) != (slot, tenure.number)]
        case.bequests = (*others, Bequest(slot, tenure.number, _jury(seat.view)))[:MAX_BEQUESTS]
        _keep(seat, case)


def has_cases(seat: Seat) -> bool:
    return bool(_cases(seat))


async def testify(seat: Seat, question: Question, *, rotten: bool) -> Testimony:
    """`rotten` says that this server's share of the file has damage that it has failed to mend."""
    store = seat.local.store
    state = await store.load(question.index)
    version, stamp = Version(question.sequence, question.version), seat.view.stamp
    listed = any(copy.header.version == version for copy in state.copies)
    if state.floor() >= version or (listed and not rotten):
        return Testimony(stamp, Past.MAYBE, listed and not rotten, False)
    if all(header.version != version for header in state.headers()):
        return Testimony(stamp, Past.LOST if seat.kept == NO_SLOT else Past.NEVER, False, seat.witness)
    if listed or state.high == version:
        # Its share has rotted. A former holder may instead have handed it over.
        return Testimony(stamp, Past.LOST if listed or seat.slot != NO_SLOT else Past.MAYBE, False, False)
    raw = store.get_meta(_PREFIX + question.index + question.version)
    case = msgspec.msgpack.decode(raw, type=_Case) if raw else None
    if not case or len(case.bequests) == MAX_BEQUESTS:
        return Testimony(stamp, Past.MAYBE, False, False)
    return Testimony(stamp, Past.LOST if case.blank else Past.NEVER, False, False, case.bequests)


async def examine(seat: Seat) -> float:
    """Drop each doubt that is refuted, and close the cases that no longer matter. Call it after a poll.

    Returns the least rest before the next call. Each asks about every case, and a view may change very often.
    """
    cases = _cases(seat)
    await together((_examine(seat, case) for case in cases), min(len(cases), _AT_ONCE))
    return min(len(cases) * _REST_EACH_S, _LONGEST_REST_S)


async def _examine(seat: Seat, case: _Case) -> None:
    local, store = seat.local, seat.local.store
    state = await store.load(case.index)
    header = next((doubt for doubt in state.doubts if doubt.id == case.version), None)
    if header and header.version > state.floor():
        if not await _is_refuted(seat, header):
            return
        state = await store.load(case.index)
        if header in state.doubts and header.version > state.floor():
            local.update(case.index, state, accept.without_doubt(state, header))
    store.put_meta(_PREFIX + case.index + case.version, None)


async def _is_refuted(seat: Seat, header: Header) -> bool:
    local, view = seat.local, seat.view
    holders, question = _jury(view), Question(header.index, header.sequence, header.id)
    overdue = local.host.now() > seat.opened_at + _REPAIR_S + header.size / _REPAIR_BYTES_S
    asked: set[bytes] = set()
    heard: dict[bytes, Testimony] = {}
    while len(asked) < _MAX_JURORS:
        jurors = {key: None for jury in refutation.juries(holders, heard) for _, key in jury if key not in asked}
        if not jurors:
            break
        asked.update(jurors)
        replies = await local.ask_all(jurors, question, Testimony, POLL_TIMEOUT_S)
        heard |= {key: reply for key, reply in replies.items() if reply.stamp == view.stamp}
        if refutation.is_refuted(holders, heard, local.book.roster.barred, overdue=overdue):
            return True
        # Polls no longer reach a juror that has left the council.
        await asyncio.gather(*(seat.compare_with(key) for key in replies if key not in (*heard, *view.everyone)))
    return False


def _jury(view: View) -> Jury:
    return tuple(holder.rank for holder in view.holders)


def _keep(seat: Seat, case: _Case) -> None:
    seat.local.store.put_meta(_PREFIX + case.index + case.version, msgspec.msgpack.encode(case))


def _cases(seat: Seat) -> list[_Case]:
    cases = (msgspec.msgpack.decode(raw, type=_Case) for _, raw in seat.local.store.meta_items(_PREFIX))
    return [case for case in cases if seat.group.holds(case.index)]
