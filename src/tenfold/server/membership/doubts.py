"""Versions that were adopted for want of answers, and that more answers may show never to have been saved."""

import asyncio
from collections.abc import Iterable
from functools import partial

import msgspec

from tenfold.base.waiting import together
from tenfold.format.statements import Header, Version
from tenfold.peers.polls import POLL_TIMEOUT_S
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership import refutation
from tenfold.protocol.membership.eras import ERA_SEQUENCES
from tenfold.protocol.membership.refutation import Lineage
from tenfold.protocol.membership.view import NO_SLOT, Tenure, View
from tenfold.protocol.wire.group_messages import AskHistory, Configuration, History, Past, Spell, Takeover
from tenfold.server.membership.seat import Seat
from tenfold.store.store import Store

GONE_HOURS = 7 * 24
"""Once a doubt is this old, a server that does not answer is taken to have lost its disk, as if it were revoked."""
_PREFIX = b"doubt/"
_MAX_ASKED = 256
_AT_ONCE = 32
_REST_EACH_S = 0.1
"""A session that breaks sends all its open questions again, so a round may cost several for each case."""
_LONGEST_REST_S = 5.0


class _Case(msgspec.Struct, array_like=True):
    """A doubt of which this disk never had a share. It outlasts the tenure, because successors ask about it."""

    index: bytes
    version: bytes
    lost: bool
    """The server may have had a share on a disk that it has lost."""
    takeovers: tuple[Takeover, ...] = ()
    hours: int = 0
    """For how long it has been asked about. Counted, because a wall clock can jump."""
    spells: tuple[Spell, ...] = ()

    @property
    def lineage(self) -> Lineage:
        return Lineage(self.takeovers, self.spells)


def open_case(seat: Seat, header: Header) -> None:
    lost = _has_lost(seat, header.index, header.sequence)
    takeovers, spells = _owed(seat, header.index)
    _keep(seat.local.store, _Case(header.index, header.id, lost, takeovers, spells=spells))


def with_hearsay(seat: Seat, headers: Iterable[Header], state: FileState) -> FileState:
    """Know of versions that fellow holders have. Each gets a case, since they may yet lose it."""
    for header in headers if seat.slot != NO_SLOT and not state.final_deletion() else ():
        if header.version > state.floor() and (doubting := accept.with_doubt(state, header)) is not state:
            open_case(seat, header)
            state = accept.with_votes(state, doubting)
    return state


def follow_up(seat: Seat, headers: Iterable[Header], state: FileState) -> None:
    """Repair has tried to fetch them. Most cases end here, and need no poll."""
    store = seat.local.store
    for header in headers:
        if header not in state.doubts:
            store.put_meta(_PREFIX + header.index + header.id, None)
        elif _case(store, header.index, header.id):
            seat.wake.set()


def open_lost_case(store: Store, header: Header) -> None:
    _keep(store, _Case(header.index, header.id, lost=True))


def takeover_of(seat: Seat, slot: int, tenure: Tenure) -> Takeover:
    """A holder that is still in debt takes over from the same ten as at first."""
    holders = seat.debt.holders if seat.debt and seat.debt.slot == seat.slot == slot else _configuration(seat.view)
    return Takeover(slot, tenure.number, holders)


def inherit(seat: Seat, new: Takeover) -> None:
    """Call it before becoming the holder, and after adopting or going into debt."""
    for case in _cases(seat):
        case.takeovers, case.spells = case.lineage.after(new)
        _keep(seat.local.store, case)


def forget(seat: Seat) -> None:
    """The disk is not the last that the server used, so the server may since have had any of these shares."""
    for case in _cases(seat):
        case.lost, case.takeovers, case.spells = True, (), ()
        _keep(seat.local.store, case)


def add_hour(seat: Seat) -> None:
    for case in _cases(seat):
        case.hours += 1
        _keep(seat.local.store, case)


def has_cases(seat: Seat) -> bool:
    keys = (key for key, _ in seat.local.store.meta_items(_PREFIX))
    return any(seat.group.holds(key[len(_PREFIX) :]) for key in keys)


async def history(seat: Seat, request: AskHistory) -> History:
    store = seat.local.store
    state = await store.load(request.index)
    version, stamp = Version(request.sequence, request.version), seat.view.stamp
    listed = any(copy.header.version == version for copy in state.copies)
    if state.floor() >= version or (listed and not seat.local.files.is_rotten(request.index)):
        return History(stamp, Past.MAYBE)
    if all(header.version != version for header in state.headers()):
        past = Past.LOST if _has_lost(seat, request.index, request.sequence) else Past.NEVER
        return _owed(seat, request.index).history(stamp, past)
    if listed or state.high == version:
        # Its share has rotted. A former holder may instead have handed it over.
        return History(stamp, Past.LOST if listed or seat.slot != NO_SLOT else Past.MAYBE)
    case = _case(store, request.index, request.version)
    if not case:
        return History(stamp, Past.MAYBE)
    return case.lineage.history(stamp, Past.LOST if case.lost else Past.NEVER)


def never_held(store: Store, state: FileState) -> list[bytes]:
    """The ids of the doubts that no holder of this slot has acknowledged. Seven such slots would refute them."""
    cases = (_case(store, header.index, header.id) for header in state.doubts if header.version != state.high)
    return [case.version for case in cases if case and not (case.lost or case.takeovers)]


def _has_lost(seat: Seat, index: bytes, sequence: int) -> bool:
    """Whether this server could have had such a version and no longer know."""
    is_blank = seat.kept == NO_SLOT and not seat.had_kept
    return is_blank or sequence < seat.since * ERA_SEQUENCES or index in seat.local.store.lost


def _owed(seat: Seat, index: bytes) -> Lineage:
    """The tenures that it began before it had adopted the file, unless it no longer knows what it got in them."""
    return Lineage() if index in seat.local.store.lost else seat.owed


async def examine(seat: Seat) -> tuple[float, set[bytes]]:
    """Drop each doubt that is refuted, and close the cases that no longer matter. Call it after a poll.

    Returns the least rest before the next call, since each asks about every case and a view may change very often, and
    the servers that did not answer about a doubt that remains.
    """
    cases = _cases(seat)
    unheard = await together((_examine(seat, case) for case in cases), min(len(cases), _AT_ONCE))
    return min(len(cases) * _REST_EACH_S, _LONGEST_REST_S), set[bytes]().union(*unheard)


async def _examine(seat: Seat, case: _Case) -> set[bytes]:
    local, store = seat.local, seat.local.store
    state = await store.load(case.index)
    header = next((doubt for doubt in state.doubts if doubt.id == case.version), None)
    if header and header.version > state.floor():
        silent: set[bytes] = set()
        if not await _is_refuted(seat, header, silent, overdue=case.hours >= GONE_HOURS):
            return silent
        await local.files.learn(case.index, partial(_dropped, header))
    store.put_meta(_PREFIX + case.index + case.version, None)
    return set()


def _dropped(header: Header, state: FileState) -> FileState:
    return accept.without_doubt(state, header) if header in state.doubts and header.version > state.floor() else state


async def _is_refuted(seat: Seat, header: Header, silent: set[bytes], *, overdue: bool) -> bool:
    """Adds those that do not answer to `silent`."""
    local, view = seat.local, seat.view
    holders, request = _configuration(view), AskHistory(header.index, header.sequence, header.id)
    asked: set[bytes] = set()
    heard: dict[bytes, History] = {}
    while len(asked) < _MAX_ASKED:
        keys = [key for key in refutation.to_ask(holders, heard) if key not in asked]
        if not keys:
            break
        keys = sorted(keys, key=lambda key: key not in local.book.roster.by_key)[:_MAX_ASKED]  # A liar invents keys.
        asked.update(keys)
        replies = await local.ask_all(keys, request, History, POLL_TIMEOUT_S)
        heard |= {key: reply for key, reply in replies.items() if reply.stamp == view.stamp}
        silent |= set(keys) - replies.keys()
        if refutation.is_refuted(holders, heard, local.book.roster.barred | (silent if overdue else set())):
            return True
        # Polls no longer reach a server that has left the council.
        await asyncio.gather(*(seat.compare_with(key) for key in replies if key not in (*heard, *view.everyone)))
    return False


def _configuration(view: View) -> Configuration:
    return tuple(holder.rank for holder in view.holders)


def _keep(store: Store, case: _Case) -> None:
    store.put_meta(_PREFIX + case.index + case.version, msgspec.msgpack.encode(case))


def _case(store: Store, index: bytes, version: bytes) -> _Case | None:
    raw = store.get_meta(_PREFIX + index + version)
    return msgspec.msgpack.decode(raw, type=_Case) if raw else None


def _cases(seat: Seat) -> list[_Case]:
    cases = (msgspec.msgpack.decode(raw, type=_Case) for _, raw in seat.local.store.meta_items(_PREFIX))
    return [case for case in cases if seat.group.holds(case.index)]
