"""Handing the caps of a replaced file to one that a move has brought from another directory."""

from typing import NamedTuple

from tenfold.client.directory.entry import MAX_POINTERS, Entry, Kind
from tenfold.client.directory.errors import HasCountsError, NotKeptError, finishing
from tenfold.client.directory.holder import Holder
from tenfold.client.directory.legacy import renames as legacy_renames
from tenfold.client.directory.legacy.renames import Unfinished, with_strays
from tenfold.client.directory.pointers import Moved, SameFile, Terms, is_name_of
from tenfold.client.directory.register import FIRST, Register, doubt_name, has_other_names
from tenfold.client.directory.rows import Rows
from tenfold.client.directory.session import Session
from tenfold.errors import ConflictError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header


class Handover(NamedTuple):
    heir: Entry
    displaced: Entry
    """The entry that loses its place, as it could be put back."""
    rest: Entry | None
    """What is left of that to discard."""
    ends: bool
    """The heir has replaced its file, which has no other name."""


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
        raise Unfinished(old)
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


def _replaced_at(entry: Entry) -> dict[Cap, int]:
    return dict(zip(entry.pointers, entry.replaced_at[1:], strict=False))


async def _take_leave(session: Session, old: Cap, heir: Entry, if_version: str, *, lives_on: bool = False) -> int:
    """Returns the old file's number. If programs count their edits of it, an heir that has no such record gets it.

    A file that cannot be asked is taken to be at its first version, so that all it has is kept.
    The later counts of one that `lives_on` under another name are its own.
    """

    try:
        stat = await session.file(old).stat()
    except TenfoldError:
        return 1
    if if_version and if_version != stat.last_change:  # Any later save is kept as a conflict copy.
        raise ConflictError("the file that was to be replaced has changed")
    if stat.header and Header.parse(stat.header).section(Tag.ONCE):
        raise HasCountsError(heir.name)
    return stat.sequence


async def _discard(rows: Rows, name: str, cap: Cap) -> None:
    await rows.discard(Entry.for_cap(name, cap, owned=True))


async def await_pointers(holder: Holder, entry: Entry) -> None:
    with finishing(f"{entry.name!r} is replaced, but its cap may show the old content for a while"):
        if entry.turning:
            await legacy_renames.turn(holder, entry, is_mover=True)
