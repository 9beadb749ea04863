"""Versions that were adopted for want of answers, and that more answers may show never to have been saved."""

from typing import Self

import msgspec

from tenfold.client.polls import POLL_TIMEOUT_S
from tenfold.format.statements import Header, Version
from tenfold.protocol import accept, adoption
from tenfold.protocol.group_messages import Question, Testimony
from tenfold.protocol.placement import Group
from tenfold.protocol.view import NO_SLOT, Tenure
from tenfold.server.membership.seat import Seat
from tenfold.store.store import Store

_PREFIX = b"doubt/"
_ALWAYS = 1 << 62
_REPAIR_S = 300.0
_REPAIR_BYTES_S = 100_000


class Grounds(msgspec.Struct, array_like=True):
    """How things stood when a version was adopted. The last two are as in `Testimony`."""

    jurors: list[tuple[int, bytes]]
    """The ten holders, each with the number of its tenure."""
    denies_below: int
    emptied_in: int

    @classmethod
    def of(cls, seat: Seat, slot: int, tenure: Tenure) -> Self:
        jurors = [holder.rank for holder in seat.view.holders]
        listed = seat.holders[slot] == seat.local.key
        if seat.kept == slot:
            return cls(jurors, tenure.number + listed, -1)
        return cls(jurors, 0, jurors[slot][0] if listed else -1)


class _Case(msgspec.Struct, array_like=True):
    index: bytes
    version: bytes
    grounds: Grounds


def open_case(store: Store, header: Header, grounds: Grounds) -> None:
    store.put_meta(_PREFIX + header.index + header.id, msgspec.msgpack.encode(_Case(header.index, header.id, grounds)))


def _cases(store: Store, group: Group) -> list[_Case]:
    cases = (msgspec.msgpack.decode(raw, type=_Case) for _, raw in store.meta_items(_PREFIX))
    return [case for case in cases if group.holds(case.index)]


def has_cases(seat: Seat) -> bool:
    return bool(_cases(seat.local.store, seat.group))


async def testify(seat: Seat, question: Question, *, rotten: bool) -> Testimony:
    """`rotten` says that this server's share of the file has damage that it has failed to mend."""
    store = seat.local.store
    state = await store.load(question.index)
    version = Version(question.sequence, question.version)
    listed = any(copy.header.version == version for copy in state.copies)
    held = listed and not rotten
    unknown = state.floor() < version and all(header.version != version for header in state.headers())
    testimony = Testimony(seat.view.stamp, seat.kept, held, _ALWAYS if unknown else 0, -1, unknown and seat.witness)
    raw = store.get_meta(_PREFIX + question.index + question.version)
    if raw and not (unknown or listed) and state.high != version > state.floor():
        grounds = msgspec.msgpack.decode(raw, type=_Case).grounds
        testimony.denies_below, testimony.emptied_in = grounds.denies_below, grounds.emptied_in
    elif (listed or state.high == version) and version > state.floor() and not held and seat.kept != NO_SLOT:
        testimony.emptied_in = seat.view.holders[seat.kept].number  # Its share has rotted.
    return testimony


async def examine(seat: Seat) -> None:
    """Drop each doubt that is refuted, and close the cases that no longer matter. Call it after a poll."""
    local, store = seat.local, seat.local.store
    for case in _cases(store, seat.group):
        state = await store.load(case.index)
        header = next((doubt for doubt in state.doubts if doubt.id == case.version), None)
        if header and header.version > state.floor():
            if not await _is_refuted(seat, header, case.grounds):
                continue
            state = await store.load(case.index)
            if header in state.doubts and header.version > state.floor():
                local.update(case.index, state, accept.without_doubt(state, header))
        store.put_meta(_PREFIX + case.index + case.version, None)


async def _is_refuted(seat: Seat, header: Header, grounds: Grounds) -> bool:
    view, question = seat.view, Question(header.index, header.sequence, header.id)
    keys = *(key for _, key in grounds.jurors), *view.servers
    replies = await seat.local.ask_all(keys, question, Testimony, POLL_TIMEOUT_S)
    # The same stamp shows that a server knows of this one's bid, so no later acknowledgement can complete a save.
    usable = {(reply.kept, key): reply for key, reply in replies.items() if reply.stamp == view.stamp}
    jurors = [(tenure, usable[slot, key]) for slot, (tenure, key) in enumerate(grounds.jurors) if (slot, key) in usable]
    holders = [usable[place] for place in enumerate(view.servers) if place in usable]
    barred = seat.local.book.roster.barred
    revoked = sum(key in barred and key not in replies for _, key in grounds.jurors)
    overdue = seat.local.host.now() > seat.opened_at + _REPAIR_S + header.size / _REPAIR_BYTES_S
    return adoption.is_refuted(jurors, holders, revoked, overdue=overdue)
