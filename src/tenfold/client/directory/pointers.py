"""Keeping a name's cap alive when another file takes the name, as in an editor's save.

The first file to be replaced becomes a pointer to its successor, and is listed in the successor's entry. Later saves
move that pointer and delete the file that they replace. So a cap is one step from the text, and a name costs one
pointer however often it is saved. Pointers are deleted when the name is removed.
"""

from contextlib import suppress
from typing import NamedTuple

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import MAX_POINTERS, Entry, Kind
from tenfold.client.directory.register import FIRST, Register, has_other_names
from tenfold.client.directory.rows import Rows
from tenfold.client.directory.session import Session
from tenfold.client.write.draft import Draft
from tenfold.errors import BygoneError, NotFoundError, TenfoldError
from tenfold.format import pointer
from tenfold.format.caps import Cap


class Handover(NamedTuple):
    heir: Entry
    displaced: Entry
    """The entry that loses its place, as it could be put back."""
    rest: Entry | None
    """What is left of that to discard."""


async def hand_over(rows: Rows, old: Entry, heir: Entry) -> Handover:
    """Has the caps of an entry that is losing its place lead to another. The caller writes the heir's row."""
    if not (old.kind is heir.kind is Kind.FILE and old.counted and heir.counted) or old.next_cap:
        return Handover(heir, old, old)
    # A file with another name lives on, and its own cap stays with it.
    ends = not old.names_same(heir) and not await has_other_names(rows.session, old)
    kept = [old.write_cap] if ends and (old.given or not old.pointers) else []
    if kept and old.register:
        await _discard(rows, old.name, Register(rows.session, old).file.cap)
        old = old.but(owned=True, register=0, token=FIRST)
    pointers = tuple(dict.fromkeys([*old.pointers, *kept, *heir.pointers]))
    for extra in pointers[MAX_POINTERS:]:
        await _discard(rows, old.name, extra)
    if pointers:
        heir = heir.but(pointers=pointers[:MAX_POINTERS], turn=max(old.turn, heir.turn) + 1, turning=True)
    return Handover(heir, old, None if kept else old.but(name=heir.name, pointers=(), turning=heir.turning))


async def point(session: Session, entry: Entry) -> None:
    """Has an entry's pointers lead to its file. This may be repeated, and may come late."""

    async def point_one(cap: Cap) -> None:
        async def section(draft: Draft) -> bytes:
            if draft.snapshot and pointer.turn_of(draft.snapshot.header) >= entry.turn:
                raise _Pointed
            return pointer.leading(cap.write_cap(), entry.write_cap, entry.turn)

        # Replacing a file that is lost must succeed, though its cap cannot be saved.
        with suppress(_Pointed, NotFoundError, BygoneError):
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


async def _discard(rows: Rows, name: str, cap: Cap) -> None:
    await rows.discard(Entry.for_cap(name, cap, owned=True))


class _Pointed(Exception):
    pass
