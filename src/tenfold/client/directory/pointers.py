"""Keeping a name's cap alive when another file takes the name, as in an editor's save.

The first file to be replaced becomes a pointer to its successor, and is listed in the successor's entry. Later saves
move that pointer and delete the file that they replace. So a cap is one step from the text, and a name costs one
pointer however often it is saved. Pointers are deleted when the name is removed.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import MAX_POINTERS, Entry, Kind
from tenfold.client.directory.errors import NotKeptError, preparing
from tenfold.client.directory.register import FIRST, Register, doubt_name, has_other_names
from tenfold.client.directory.removing import strays_of
from tenfold.client.directory.rows import Rows
from tenfold.client.directory.session import Session
from tenfold.client.write import once
from tenfold.client.write.draft import Draft
from tenfold.errors import BygoneError, ConflictError, NotFoundError, TenfoldError
from tenfold.format import pointer
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header

InUse = Callable[[Entry], bool]


def unused(entry: Entry) -> bool:
    return False


class Kept(NamedTuple):
    """What the trash has of a name that is about to be taken. See `replacing.py`."""

    entry: Entry | None = None
    sequence: int = 0
    """Of the version that was copied."""


class Terms(NamedTuple):
    """What becomes of a file that has the new name."""

    replace: bool
    keep_cap: bool
    in_use: InUse
    if_version: str = ""
    kept: Kept | None = None
    """If given, only this may be replaced."""


class SameFile(Exception):
    """The two names are hard links of one file. As in POSIX, both stay."""


class Moved(NamedTuple):
    entry: Entry
    displaced: Entry | None


class Handover(NamedTuple):
    heir: Entry
    displaced: Entry
    """The entry that loses its place, as it could be put back."""
    rest: Entry | None
    """What is left of that to discard."""
    ends: bool
    """The heir has replaced its file, which has no other name."""


class Unsettled(Exception):
    """The file's other names may only be what a dead move has left. The edit runs again once that is freed."""

    def __init__(self, entry: Entry) -> None:
        self.entry = entry


async def take_name(rows: Rows, entry: Entry, terms: Terms) -> tuple[Moved, Entry | None]:
    """Also returns what the same edit must discard."""
    old = await rows.check(entry, replace=terms.replace)
    linked = old and old.kind is Kind.FILE and old.counted and entry.counted and old.names_same(entry)
    if old and linked and not old.mover:  # With a stamp, it is an end of an unfinished move, and cannot be relied on.
        raise SameFile
    copied = 0
    if old and terms.kept and not (old.names_same(entry) or entry.is_link_to(old)):
        if not is_name_of(terms.kept.entry, old):
            raise NotKeptError(old.name)
        copied = terms.kept.sequence
    if not (old and entry.counted and (terms.keep_cap or old.names_same(entry))):
        if (old := await rows.put(entry, replace=terms.replace)) and not old.names_same(entry):
            await doubt_name(rows.session, old)
        return Moved(entry, old), old.but(replaced_at=(copied,)) if old and copied else old
    heir, displaced, rest, _ = await hand_over(rows, old, entry.but(name=old.name), terms.if_version, copied)
    if rest and not rest.names_same(entry):
        await doubt_name(rows.session, rest)
    await rows.set(heir.name, heir)
    return Moved(heir, displaced), rest


def is_name_of(found: Entry | None, entry: Entry) -> bool:
    return bool(found and found.names_same(entry) and found.counted == entry.counted)


async def hand_over(rows: Rows, old: Entry, heir: Entry, if_version: str = "", copied: int = 0) -> Handover:
    """Has the caps of an entry that is losing its place lead to another. The caller writes the heir's row.

    If the version with the number `copied` is the one that the trash has, or was set aside, any later one is kept.
    """
    if not (old.kind is heir.kind is Kind.FILE and old.counted and heir.counted):
        return Handover(heir, old, old, False)
    # A file with another name lives on, and its own cap stays with it.
    ends = not old.names_same(heir) and not await has_other_names(rows.session, old)
    if not (ends or old.names_same(heir)):  # Edits that are repeated by its name will reach the heir.
        await _take_leave(rows.session, old.write_cap, heir, "", lives_on=True)
    if old.next_cap:  # Its caps are being taken back, so they lead to no heir.
        if not ends:
            return Handover(heir, old, old, False)
        sequence = await _take_leave(rows.session, old.write_cap, heir, if_version)
        return Handover(heir, old, old.but(replaced_at=(copied or sequence,)), True)
    if (
        not (ends or old.names_same(heir) or old.cap in rows.session.chores.settling)
        and await Register(rows.session, old).unconfirmed()
    ):
        raise Unsettled(old)
    old = await with_strays(rows.session, old) if ends else old
    replaced_at = _replaced_at(heir) | _replaced_at(old)
    if ends:
        sequence = await _take_leave(rows.session, old.write_cap, heir, if_version)
        replaced_at[old.write_cap] = copied or sequence
    kept = [old.write_cap] if ends and (old.given or not old.pointers) and len(old.pointers) < MAX_POINTERS else []
    if kept and old.register:
        await _discard(rows, old.name, Register(rows.session, old).file.cap)
        old = old.but(owned=True, register=0, token=FIRST, mover=0)
    pointers = tuple(dict.fromkeys([*old.pointers, *kept, *heir.pointers]))
    for extra in pointers[MAX_POINTERS:]:
        await _discard(rows, old.name, extra)
    if pointers:
        heir = heir.but(pointers=pointers[:MAX_POINTERS], turn=max(old.turn, heir.turn) + 1, turning=True)
        heir = heir.but(replaced_at=(0, *(replaced_at.get(cap, 0) for cap in heir.pointers)))
    rest = old.but(name=heir.name, pointers=(), turning=heir.turning, replaced_at=(replaced_at.get(old.write_cap, 0),))
    return Handover(heir, old, None if kept else rest if ends else rest.but(replaced_at=()), ends)


async def bring_along(rows: Rows, heir: Entry, former: Entry) -> Entry:
    """Adds the pointers that the file had under its former name. The caller writes the row."""
    if not heir.pointers:
        return heir.but(pointers=former.pointers, turn=former.turn)
    pointers = tuple(dict.fromkeys([*heir.pointers, *former.pointers]))
    for extra in pointers[MAX_POINTERS:]:
        await _discard(rows, heir.name, extra)
    return heir.but(pointers=pointers[:MAX_POINTERS], turn=max(heir.turn, former.turn) + 1, turning=True)


def may_have_strays(entry: Entry) -> bool:
    """Whether a move has brought it here, and not got as far as to drop its register."""
    return entry.kind is Kind.FILE and bool(entry.register) and entry.mover == entry.token != FIRST


async def with_strays(session: Session, entry: Entry) -> Entry:
    """The entry with the pointers that a dead move has left of its old name, if the file has no other name now."""
    if not may_have_strays(entry) or await has_other_names(session, entry):
        return entry
    try:
        strays = await strays_of(session, entry.write_cap)
    except NotFoundError:
        return entry
    if {*strays} <= {*entry.pointers}:
        return entry
    pointers = tuple(dict.fromkeys([*entry.pointers, *strays]))[:MAX_POINTERS]
    turn = max(entry.turn, *strays.values())
    return (
        entry.but(pointers=pointers, turn=turn + 1, turning=True)
        if entry.pointers
        else entry.but(pointers=pointers, turn=turn)
    )


async def point(session: Session, entry: Entry, rescue: Callable[[int], Callable[[Draft], Awaitable[None]]]) -> None:
    """Has an entry's pointers lead to its file. This may be repeated, and may come late. See `rescuing.py`."""

    async def point_one(cap: Cap) -> None:
        keep_changes = rescue(_replaced_at(entry).get(cap, 0))

        async def section(draft: Draft) -> bytes:
            if draft.snapshot and pointer.turn_of(draft.snapshot.header) >= entry.turn:
                raise _NeedlessError
            await keep_changes(draft)
            return pointer.leading(cap.write_cap(), entry.write_cap, entry.turn)

        # Replacing a file that is lost must succeed, though its cap cannot be saved.
        with suppress(_NeedlessError, NotFoundError, BygoneError):
            await session.file(cap).point(section)

    await each(entry.pointers, point_one)


async def lasting_cap(session: Session, entry: Entry) -> Cap | None:
    """The name's pointer, if it has one that leads to its file."""
    for cap in entry.pointers[:1]:
        with suppress(TenfoldError):
            header = await session.file(cap).own_header()
            if pointer.turn_of(header) >= entry.turn and pointer.successor(header, cap):
                return cap
    return None


def _replaced_at(entry: Entry) -> dict[Cap, int]:
    return dict(zip(entry.pointers, entry.replaced_at[1:], strict=False))


async def _take_leave(session: Session, old: Cap, heir: Entry, if_version: str, *, lives_on: bool = False) -> int:
    """Returns the old file's number. If programs count their edits of it, an heir that has no such record gets it.

    A file that cannot be asked is taken to be at its first version, so that all it has is kept.
    The later counts of one that `lives_on` under another name are its own.
    """

    async def inherit(draft: Draft) -> None:
        if not once.inherit(draft, Header.parse(stat.header), old.read_cap().read_key, is_ending=lives_on):
            raise _NeedlessError
        draft.modified_us = max(0, heir.modified_ns(draft.base) // 1000)

    try:
        stat = await session.file(old).stat()
    except TenfoldError:
        return 1
    if if_version and if_version != stat.last_change:  # Any later save is kept as a conflict copy.
        raise ConflictError("the file that was to be replaced has changed")
    if stat.header and Header.parse(stat.header).section(Tag.ONCE):
        with preparing(), suppress(_NeedlessError, NotFoundError):
            await session.file(heir.write_cap).edit(inherit)
    return stat.sequence


async def _discard(rows: Rows, name: str, cap: Cap) -> None:
    await rows.discard(Entry.for_cap(name, cap, owned=True))


class _NeedlessError(Exception):
    pass
