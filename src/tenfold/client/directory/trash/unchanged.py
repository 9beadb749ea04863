"""Deleting what expires, gives way or is emptied, and nothing that has been saved since it was judged.

The caps of a removed file work until the very save that deletes it. So its discarded row keeps its fingerprint, and
that save checks it. No save can check a whole tree, so a directory hands the job down:

1. If the tree still has its row's fingerprint, one edit discards all its names, each with a fingerprint of its own.
   So anyone can go on from any step, and a name that is found there later was not judged.
2. Those rows are freed by these same rules. Whatever has changed gets its name back.
3. If no name is left, the directory's trash goes the same way, as far as the last removal that was judged.
4. The directory is deleted, on the version that was seen empty. If anything is left in it, it has itself changed.

So all that leads to a survivor survives, up to the entry in the trash, which is then due to come back.

A session may sleep while another keeps the directory, and must not go on once that is in use again. So each save of
steps 1 and 4 first reads the row. Whoever keeps a directory voids the row's fingerprint, then saves the directory, and
only then gives the name back. `model/expiring.py` checks this.
"""

from contextlib import suppress
from functools import partial

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry, Kind, State
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.names import conflict_name
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal import notices
from tenfold.client.directory.removal.births import SavedSince
from tenfold.client.directory.removal.removing import Before, Removal, for_good, unless_never_made
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.fingerprints import (
    UNKNOWN,
    Seen,
    fingerprint_if_unchanged,
    fingerprints_inside,
    unless_changed,
)
from tenfold.client.directory.trash.trashed import EARLIER, Label, entry_for, is_bound_for_trash, trash_cap
from tenfold.client.write.draft import Draft
from tenfold.errors import DeletedError
from tenfold.format.caps import Cap, WriteCap

_A_TRASH = 2
"""Stands for the fingerprint of an entry that leads to another trash, whose entries have their own."""


async def judge(session: Session, entry: Entry) -> int | None:
    """The fingerprint with which an entry of a trash is discarded: 0 if it needs none, and None if it must stay."""
    if not (split := Label.split(entry.name)):
        return None
    if not entry.counted or entry.trash.copy_key:
        return 0
    if split[0].closed:
        return _A_TRASH
    if entry.trash.fingerprint > UNKNOWN and not legacy_marks.is_stamped(entry):
        return entry.trash.fingerprint
    return await fingerprint_if_unchanged(session, entry, max(split[0].removed_us, entry.ctime_ns // 1000))


async def discard_judged(rows: Rows, entry: Entry, fingerprint: int, judged_us: int) -> None:
    """For an entry, or a row that could not be filed. A new row is no longer than the entry, so it needs no room."""
    notes = {"fingerprint": fingerprint, "judged_us": judged_us if entry.kind is Kind.DIRECTORY else 0}
    if entry.hidden:
        await rows.set(entry.name, entry.but(state=State.DISCARDED).noting(**notes))
    elif fingerprint:
        row = entry.hide(rows.session.peers.host.random.randbytes(3).hex(), State.DISCARDED, 0)
        await rows.set(entry.name, None)
        await rows.set(row.name, row.but(mode=entry.mode, given=entry.given).noting(**notes))
    else:
        await rows.remove(entry)


async def free_unless_changed(session: Session, holder: Cap, row: Entry) -> None:
    """Raises `SavedSince` if the row is to be given to `put_back`."""
    await _Expiry(session, holder, row, {}).run(frozenset([holder]))


async def put_back(seen: Entry, rows: Rows) -> None:
    """Makes a survivor's row what it was. Its file has no other name and no pointer left."""
    if not ((row := await rows.row(seen.name)) and row.state is State.DISCARDED and row.trash.fingerprint):
        return
    name, _, ending = row.name.partition(HIDDEN)
    entry = row.but(pointers=(), register=0).noting(judged_us=0)
    if Label.split(ending):
        await rows.set(row.name, entry.but(state=State.HELD))
    else:
        await rows.set(row.name, None)
        while (there := await rows.get(name)) and not (there.counted and there.names_same(row)):
            name = conflict_name(name, rows.session.peers.host.random.randbytes(4))
        fingerprint = row.trash.fingerprint if Label.split(name) else 0
        await rows.admit(entry.but(name=name, state=State.NAMED).noting(fingerprint=fingerprint))
        rows.names_changed = True
    if row.register:
        await rows.discard(Entry.for_cap(name, Register(rows.session, row).file.cap, owned=True))


class _Expiry(Removal):
    """Of one row. `seen` spares the directories under it from reading their trees again."""

    def __init__(self, session: Session, holder: Cap, row: Entry, seen: Seen) -> None:
        super().__init__(session)
        self._holder, self._row, self._seen = Table(session, holder), row, seen
        self._freed_in: dict[Cap, set[Entry]] = {}

    async def run(self, above: frozenset[Cap]) -> None:
        await self.free(self._row, above, _before_deleting)

    async def _delete_tree(self, cap: WriteCap, above: frozenset[Cap]) -> None:
        async def touch(draft: Draft) -> None:
            draft.stand_for_base()

        def voided(now: Entry | None) -> Entry | None:
            return self._row.noting(fingerprint=UNKNOWN) if now == self._row else now

        file, is_trash = self._session.file(cap), self._row.trash.fingerprint == _A_TRASH
        try:
            version = await self._empty(cap, above | {cap}, is_trash=is_trash)
            async with unless_never_made(self._session, cap):
                await self._empty(trash_cap(cap), above | {cap, trash_cap(cap)}, is_trash=True)
            await file.delete(if_version=version, before=self._check_row)
        except SavedSince:
            with suppress(DeletedError):
                await self._holder.edit(lambda rows: rows.swap(self._row.name, voided))
            await file.edit(touch)
            await self._drop_freed(cap)
            raise
        await self.delete_companions(cap)

    async def _empty(self, cap: WriteCap, above: frozenset[Cap], *, is_trash: bool) -> str:
        """Returns a version with nothing left to free, or raises `SavedSince`."""

        async def discard(rows: Rows) -> None:
            for old, fingerprint in judged.items():
                now = await (rows.row(old.name) if old.hidden else rows.get(old.name))
                if now and now.names_same(old) and now.state is not State.DISCARDED:
                    await discard_judged(
                        rows, for_good(now) if now.hidden else now, fingerprint, self._row.trash.judged_us
                    )

        async def check(draft: Draft) -> None:
            await self._check_row(draft)
            if not is_trash:
                await notices.add(draft)

        async def free(row: Entry) -> None:
            try:
                if row.trash.fingerprint:
                    await _Expiry(self._session, cap, row, self._seen).run(above)
                else:
                    await Removal(self._session).free(row, above)
            except SavedSince:
                await table.edit(partial(put_back, row))
            else:
                freed.add(row)

        table, freed = Table(self._session, cap), self._freed_in.setdefault(cap, set())
        version, entries, hidden = await table.without_moves()
        if judged := await self._judge_each(cap, entries, hidden, is_trash=is_trash):
            with suppress(SavedSince):
                await table.edit(discard, check=check)
        while entries or hidden:
            version, entries, hidden = await table.without_moves()
            hidden = [row for row in hidden if row not in freed]
            if discarded := [row for row in hidden if row.state is State.DISCARDED]:
                await each(discarded, free, 64)
            elif entries or hidden:
                await self._drop_freed(cap)
                raise SavedSince
        if freed and is_trash and self._row.trash.fingerprint != _A_TRASH:
            # It is deleted later, if it has no such rows.
            await self._drop_freed(cap)
        return version

    async def _drop_freed(self, cap: WriteCap) -> None:
        async def drop(rows: Rows) -> None:
            for row in freed:
                await rows.set(row.name, None)

        if freed := self._freed_in.pop(cap, set()):
            await Table(self._session, cap).edit(drop)

    async def _judge_each(
        self, cap: WriteCap, entries: list[Entry], hidden: list[Entry], *, is_trash: bool
    ) -> dict[Entry, int]:
        """The rows that may be discarded, each with its fingerprint."""

        async def judge_removed(row: Entry) -> int | None:
            entry = entry_for(row, cap) if row.hidden else row
            split = Label.split(entry.name)
            is_later = split and split[1] != EARLIER and split[0].removed_us > self._row.trash.judged_us
            return None if is_later else await judge(self._session, entry)

        removed = [*filter(is_bound_for_trash, hidden), *entries * is_trash]
        judged = dict(zip(removed, await each(removed, judge_removed), strict=True))
        judged |= {row: 0 for row in hidden if row not in judged and row.state is not State.DISCARDED}
        if entries and not is_trash:
            label = Label.split(self._row.name.partition(HIDDEN)[2]) or Label.split(self._row.name)
            since_us = label[0].removed_us if label else 0  # A row further down has a newer fingerprint.
            found = await fingerprints_inside(self._session, cap, self._row.trash.fingerprint, since_us, self._seen)
            judged |= {entry: found.get((entry.cap, entry.target)) for entry in entries}
        return {row: fingerprint for row, fingerprint in judged.items() if fingerprint is not None}

    async def _check_row(self, _: Draft) -> None:
        with suppress(DeletedError):
            if (
                self._row.trash.fingerprint != UNKNOWN
                and [self._row] == (await self._holder.stored_each([self._row.name]))[0]
            ):
                return
        raise SavedSince


def _before_deleting(row: Entry) -> Before:
    return partial(unless_changed, row) if row.kind is Kind.FILE else None
