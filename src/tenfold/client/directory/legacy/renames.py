"""Finishing what a rename of release 0.5.0 or older left when it was killed. Nothing new is marked this way.

Those releases gave the heir the name first, marked it `turning`, and turned its pointers afterwards. Until then the
replaced file's caps lead to it, and edits are confirmed. So they noted its sequence number in `replaced_at`, and the
save that deletes the file, or makes it a pointer, first copies any later version to a name beside the old one.
Its `once` counts go to the heir, and so do its conflicts if it is deleted.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from tenfold.client.api.conflicts import Conflicts
from tenfold.client.directory.adding.arriving import copy_as_conflict
from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, MAX_POINTERS, Entry, Kind
from tenfold.client.directory.legacy.strays import strays_of
from tenfold.client.directory.register import FIRST, Register, has_other_names
from tenfold.client.directory.removal.removing import Before
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.write.draft import Draft
from tenfold.client.write.once import merge_counts
from tenfold.errors import BygoneError, NotFoundError, TenfoldError, vouched
from tenfold.format import pointer
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header


class Unfinished(Exception):
    """An edit has met what an old release left of a row. It runs again after `finish`."""

    def __init__(self, entry: Entry) -> None:
        self.entry = entry


class _Turned(Exception):
    pass


async def check_finished(session: Session, old: Entry, heir: Entry) -> None:
    """For an edit that would replace one entry by another. The old one's other names may only be a dead move's."""
    is_new = old.cap not in session.chores.settling and old.kind is Kind.FILE and not old.names_same(heir)
    if is_new and old.register and (may_have_strays(old) or await Register(session, old).unconfirmed()):
        raise Unfinished(old)
    for entry in old, heir:
        if entry.turning:
            raise Unfinished(entry)


async def finish(holder: Holder, seen: Entry) -> Entry:
    """Gives an entry all of its pointers, and has them lead to its file."""

    async def take(rows: Rows) -> Entry:
        if (entry := await rows.get(seen.name)) and entry.names_same(seen):
            await rows.set(entry.name, entry := await with_strays(holder.session, entry))
            return entry
        return seen

    if seen.register:
        with suppress(TenfoldError):
            await holder.session.trash.settle_names(seen)
    if await with_strays(holder.session, seen) != seen:
        seen = await holder.edit(take)
    if seen.turning:
        await turn(holder, seen)
    return seen


async def turn(holder: Holder, seen: Entry) -> None:
    """Has the pointers of this entry, or of the one that has taken this row's name, lead to its file."""

    def without_stamp(now: Entry | None) -> Entry | None:
        """This also keeps the old release, if it still runs, from putting the replaced file back."""
        return now.but(mover=0) if now and now.turning else now

    def turned(now: Entry | None) -> Entry | None:
        same = entry and now and (now.cap, now.turn) == (entry.cap, entry.turn)
        return now.but(turning=False, replaced_at=()) if now and same else now

    async def turn_one(entry: Entry, cap: Cap) -> None:
        async def section(draft: Draft) -> bytes:
            if draft.snapshot and pointer.turn_of(draft.snapshot.header) >= entry.turn:
                raise _Turned
            await rescue(draft)
            return pointer.leading(cap.write_cap(), entry.write_cap, entry.turn)

        rescue = Rescue(holder, name, dict(zip(entry.pointers, entry.replaced_at[1:], strict=False)).get(cap, 0))
        with suppress(_Turned, NotFoundError, BygoneError):
            await holder.session.file(cap).point(section)

    name = seen.name.partition(HIDDEN)[0]
    (entry,), _ = await holder.table.get_each([name])
    if entry and entry.turning and entry.mover:
        entry = await holder.edit(lambda rows: rows.swap(name, without_stamp))
    if entry and entry.turning:
        await each(entry.pointers, partial(turn_one, entry))
        await holder.edit(lambda rows: rows.swap(name, turned))


def rescuer(holder: Holder, row: Entry) -> Before:
    rescue = Rescue(holder, row.name, row.replaced_at[0]) if row.replaced_at else None
    return partial(rescue.before_deleting, row.write_cap) if rescue else None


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


class Rescue:
    """Of one file. It is called with the draft of the save that would end the file, each time that is tried."""

    def __init__(self, holder: Holder, name: str, sequence: int) -> None:
        self._holder, self._name, self._sequence = holder, name.partition(HIDDEN)[0], sequence
        self._copy: Entry | None = None

    async def before_deleting(self, cap: WriteCap, draft: Draft) -> None:
        async def take_conflicts(last: Header, heir: Entry, into: Draft) -> None:
            await Conflicts(heir.write_cap, self._holder.session.file).take_over(cap, last, draft.displaced, into)

        await self(draft)
        if (version := draft.snapshot) and (version.stat.conflicts or draft.displaced):
            await self._edit_heir(version.header, partial(take_conflicts, version.header))

    async def _edit_heir(self, last: Header, change: Callable[[Entry, Draft], Awaitable[None]]) -> None:
        async def edit(heir: Entry, into: Draft) -> None:
            await change(heir, into)
            into.modified_us = max(0, heir.modified_ns(into.base) // 1000)

        gone = None
        while True:
            heir = await self._holder.get(self._name)
            if not (heir and heir.kind is Kind.FILE and heir.counted) or heir.write_cap.index in (last.index, gone):
                return
            with suppress(NotFoundError), vouched():
                return await self._holder.session.file(heir.write_cap).edit(partial(edit, heir))
            gone = heir.write_cap.index  # It may just have been replaced in its turn.

    async def __call__(self, draft: Draft) -> None:
        async def take_counts(last: Header, heir: Entry, into: Draft) -> None:
            merge_counts(into, last.section(Tag.ONCE), draft.spool.key)

        version, holder = draft.snapshot, self._holder
        if not (version and 0 < self._sequence < version.stat.sequence) or version.header.section(Tag.SUCCESSOR):
            return
        if version.header.section(Tag.ONCE):
            await self._edit_heir(version.header, partial(take_counts, version.header))
        self._copy = await copy_as_conflict(holder, self._name, version, self._copy)
