"""Moving removed names from their hidden rows into the directory's trash. Any session may do it, and more than once.

The row is dropped only after that, so the key is always somewhere. A name is filed only by an edit that finds its row
still there, and the row is dropped before the name is restored. So a late session cannot file what is in use again.

A hard link whose file has another name in use is filed as a mere link, which remembers its register. If it stayed
counted, it would keep that file from being unshared or deleted for 30 days. Restoring counts it again, or takes
the copy that it has got if the file has ended (`links/link_copies.py`).
"""

import asyncio
from contextlib import suppress
from functools import partial

from tenfold.base.waiting import together
from tenfold.client.directory.background.chores import Chore
from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal import notices
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.trashed import (
    as_removed_link,
    entry_for,
    is_bound_for_trash,
    is_temporary,
    trash_cap,
)
from tenfold.errors import BygoneError, NotFoundError, RefusedError, TenfoldError, vouched
from tenfold.format.caps import WriteCap
from tenfold.peers.ways_back import way_back

ROWS_AT_ONCE = 256
_RETURN_S = 5.0
"""The command that has filed an entry may be about to restore it itself."""


async def file_rows(session: Session, directory: WriteCap, rows: list[Entry]) -> None:
    """Afterwards the rows may be dropped. One that lacked a notice comes back soon, if it has been saved to."""

    async def bring_back(row: Entry) -> None:
        await session.chores.pause(directory.read_cap(), _RETURN_S)
        await session.trash.bring_back_if_saved(directory, row)

    async def add(batch: list[Entry], trash: Rows) -> None:
        with suppress(NotFoundError), vouched():  # Whoever deleted the directory has seen to its rows.
            found, _ = await Table(session, directory).get_each([row.name for row in batch])
            for row in found:
                if row and is_bound_for_trash(row):
                    entry = entry_for(row, directory, filed_us)
                    await trash.admit(_uncounted(session, entry) if row.name in spare else entry)

    async def add_all() -> None:
        for start in range(0, len(rows), ROWS_AT_ONCE):
            table, batch = Table(session, trash_cap(directory)), partial(add, rows[start : start + ROWS_AT_ONCE])
            try:
                await table.make_and_edit(batch, trash_of=directory)
            except RefusedError as refusal:
                if not refusal.short_bytes or refusal.owner == session.peers.identity.admission.key:
                    raise
                await table.edit(batch, take_over=True)  # The colleague who made this trash has no room for it.
            session.chores.filed.add(directory)
            session.chores.progress += 1

    posted: dict[Entry, list[Entry]] = {row: [] for row in rows}
    await each(rows, lambda row: notices.after_removal(session, directory, row, posted[row]))
    are_spare = await each(rows, partial(_uncount_if_spare, session, directory))
    spare = {row.name for row, is_spare in zip(rows, are_spare, strict=True) if is_spare}
    have_left = await each(links := [row for row in rows if row.name in spare], partial(_has_left_trash, session))
    left = {row.name for row, has_left in zip(links, have_left, strict=True) if has_left}
    if rows := [row for row in rows if row.name not in left]:
        filed_us = await session.servers_clock.now_us(directory.index)
        with way_back():
            await together([add_all(), session.trash.note(directory)], 2)
    if any(map(is_temporary, rows)):
        session.trash.note_temporary()
    for row in filter(posted.get, rows):  # Not as a chore of the directory, which its restorer or emptier would hurry.
        session.chores.start(directory.read_cap(), row.name, partial(bring_back, row))


def file_after(holder: Holder, row: Entry, delay_s: float) -> Chore:
    """Names that are removed at about the same time go to the trash in one save."""

    async def file() -> None:
        await chores.pause(holder.cap, delay_s)
        async with chores.making.setdefault(trash_cap(directory := holder.cap.write_cap()), asyncio.Lock()):
            if rows := chores.unfiled.pop(holder.cap, []):
                holder.session.trash.expire_soon()
                await file_rows(holder.session, directory, rows)  # Without room, they stay held.
                for filed in rows:
                    holder.later(filed.name, dropped)

    chores = holder.session.chores
    chores.unfiled.setdefault(holder.cap, []).append(row)
    return chores.start(holder.cap, row.name, file)


async def file_and_drop(session: Session, directory: WriteCap, rows: list[Entry]) -> None:
    async def drop(table: Rows) -> None:
        for row in rows:
            await table.swap(row.name, dropped)

    if rows:
        await file_rows(session, directory, rows)
        await Table(session, directory).edit(drop)


def dropped(row: Entry | None) -> Entry | None:
    return None if row and is_bound_for_trash(row) else row


async def _uncount_if_spare(session: Session, directory: WriteCap, row: Entry) -> bool:
    """Returns whether so. A name that has pointers is never spare, since their caps are to work until it expires."""

    async def is_removed() -> bool:
        """Since the row was seen, it may have been filed and its name restored."""
        with suppress(NotFoundError), vouched():
            return (await Table(session, directory).get_each([row.name]))[0] != [None]
        return False

    needed = legacy_marks.is_stamped(row) or row.pointers or (row.kind is Kind.DIRECTORY and row.owned)
    if row.register:
        register = Register(session, row)
        if not needed and await register.remove_if_spare(wants_copy=row.kind is Kind.FILE, is_removed=is_removed):
            return True
        await register.doubt()
    return False


async def _has_left_trash(session: Session, link: Entry) -> bool:
    """A row outlives its entry if its filer dies. That entry deleted the link's copy when it left the trash."""
    with suppress(BygoneError):
        return await presence(session.file(Register(session, link).copy_cap(link.token))) is Presence.DELETED
    return False


def _uncounted(session: Session, entry: Entry) -> Entry:
    if entry.kind is Kind.FILE:
        entry = entry.noting(copy_key=Register(session, entry).copy_cap(entry.token).body)
    return as_removed_link(entry)


async def doubt_names_under(session: Session, top: Entry) -> None:
    """For a tree that is about to be removed. A hard link in it must not make a name that is in use spare."""

    async def visit(entry: Entry) -> list[Entry]:
        with suppress(TenfoldError):  # What is out of reach must not keep the tree from being removed.
            if entry.register:
                await Register(session, entry).doubt()
            if entry.kind is Kind.DIRECTORY:
                return (await Table(session, entry.write_cap).listing()).entries
        return []

    level, entered = [top], set[Entry]()
    while level := [one for one in level if one.counted and one not in entered]:
        entered.update(level)
        level = [one for below in await each(level, visit) for one in below if one.register or one.kind is top.kind]
