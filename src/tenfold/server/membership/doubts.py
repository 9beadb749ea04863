"""Versions that were adopted for want of answers, and that more answers may show never to have been saved."""

import msgspec

from tenfold.client.polls import POLL_TIMEOUT_S
from tenfold.format.statements import Header, Version
from tenfold.protocol import accept, adoption
from tenfold.protocol.group_messages import Question, Testimony
from tenfold.protocol.placement import Group
from tenfold.server.membership.seat import Seat
from tenfold.store.store import Store

_PREFIX = b"doubt/"


class _Case(msgspec.Struct, array_like=True):
    index: bytes
    version: bytes
    jurors: tuple[bytes, ...]
    """The ten holders at the time of adoption."""
    own_disk: bool
    """This server was one of them, and its disk had no trace of the version."""


def open_case(store: Store, header: Header, jurors: tuple[bytes, ...], own_disk: bool) -> None:
    case = _Case(header.index, header.id, jurors, own_disk)
    store.put_meta(_PREFIX + header.index + header.id, msgspec.msgpack.encode(case))


def _cases(store: Store, group: Group) -> list[_Case]:
    cases = (msgspec.msgpack.decode(raw, type=_Case) for _, raw in store.meta_items(_PREFIX))
    return [case for case in cases if Group.of(case.index, group.bits) == group]


def has_cases(seat: Seat) -> bool:
    return bool(_cases(seat.local.store, seat.group))


async def testify(seat: Seat, question: Question) -> Testimony:
    store = seat.local.store
    state = await store.load(question.index)
    version = Version(question.sequence, question.version)
    held = any(copy.header.version == version for copy in state.copies)
    unknown = state.floor() < version and all(header.version != version for header in state.headers())
    raw = store.get_meta(_PREFIX + question.index + question.version)
    only_told = bool(raw and msgspec.msgpack.decode(raw, type=_Case).own_disk)
    denied = unknown or (only_told and state.floor() < version and state.high < version)
    return Testimony(seat.view.stamp, seat.kept, held, denied, unknown and seat.witness)


async def examine(seat: Seat) -> None:
    """Drop each doubt that is refuted, and close the cases that no longer matter. Call it after a poll."""
    local, store = seat.local, seat.local.store
    for case in _cases(store, seat.group):
        state = await store.load(case.index)
        header = next((doubt for doubt in state.doubts if doubt.id == case.version), None)
        if header and header.version > state.floor():
            view = seat.view
            question = Question(case.index, header.sequence, header.id)
            replies = await local.ask_all((*case.jurors, *view.servers), question, Testimony, POLL_TIMEOUT_S)
            jurors, holders = (_in_slots(servers, replies, view.stamp) for servers in (case.jurors, view.servers))
            if not adoption.is_refuted(jurors, holders):
                continue
            state = await store.load(case.index)
            if header in state.doubts and header.version > state.floor():
                local.update(case.index, state, accept.without_doubt(state, header))
        store.put_meta(_PREFIX + case.index + case.version, None)


def _in_slots(servers: tuple[bytes, ...], replies: dict[bytes, Testimony], stamp: int) -> list[Testimony]:
    """The same stamp shows that a server knows of this one's bid, so no later acknowledgement can complete a save."""
    given = ((slot, replies.get(key)) for slot, key in enumerate(servers))
    return [reply for slot, reply in given if reply and reply.stamp == stamp and reply.kept == slot]
