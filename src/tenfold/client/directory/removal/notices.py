"""Telling those who have only a directory's cap that it has been removed. They cannot read the row that says so.

The *notice* is a section of the directory's header. Without it, a colleague's synced folder would save into a trash,
and would take the freeing of the tree for deletions to follow.

- Each directory whose cap was handed out gets it just after its tree has gone to the trash.
- Any directory gets it by the very save that discards its names for good. So no reader sees them go without it.
- It is lifted before a tree leaves the trash, and again afterwards, since the remover may have been slow. A remover
  that is slower still finds the tree back, and lifts it itself. That of a directory which is being freed is lifted only
  afterwards, since the freeing may have won.

It refuses nothing: caps go on working in the trash. `model/removal_notices.py` checks these rules.
"""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from functools import partial

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.write.draft import Draft
from tenfold.errors import BygoneError, NotFoundError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header

_TRASHED, _ENDING = b"\1", b"\2"


def is_removed(header: Header) -> bool:
    return bool(header.section(Tag.REMOVED) or header.section(Tag.EMPTIED))


async def add(draft: Draft) -> None:
    draft.sections[Tag.REMOVED] = _ENDING


async def post(session: Session, directories: list[Cap], holder: Cap, top: Entry) -> None:
    """For a tree that has just lost its name in `holder`. The removal stands whether or not this works."""
    if directories:
        with suppress(TenfoldError):
            await each(directories, partial(_change, session, b"", _TRASHED))
        with suppress(TenfoldError):
            if any(map(top.names_same, (await Table(session, holder).listing()).entries)):
                await _lift(session, top, _TRASHED)


@asynccontextmanager
async def lifted(session: Session, top: Entry) -> AsyncIterator[None]:
    """Around the move that takes an entry out of a trash."""
    with preparing():
        await _lift(session, top, _TRASHED)
    yield
    with suppress(TenfoldError):
        await _lift(session, top, _TRASHED, _ENDING)


async def lift_after_move(session: Session, source: Cap, moved: Entry) -> None:
    """Caps work in the trash, so a plain move may have taken a directory out of a removed tree."""
    seen = session.file(source).last_seen
    if moved.given or (seen and seen.header and is_removed(Header.parse(seen.header))):
        with suppress(TenfoldError):
            await _lift(session, moved, _TRASHED)


async def _lift(session: Session, top: Entry, *notices: bytes) -> None:
    """From the entry and all that lives under it."""

    async def visit(directory: Cap) -> list[Entry]:
        with suppress(NotFoundError, BygoneError):
            entries = (await (table := Table(session, directory)).listing()).entries
            if (notice := (await table.file.own_header()).section(Tag.REMOVED)) in notices:
                await _change(session, notice, b"", directory)
            return entries
        return []

    entries, entered = [top], set[Cap]()
    while level := [one.cap for one in entries if one.cap and one.kind is Kind.DIRECTORY and one.counted]:
        entered.update(level)
        entries = [one for below in await each(level, visit) for one in below if one.cap not in entered]


async def lift_if_stale(session: Session, holder: Cap, directory: Cap) -> None:
    """When its cap is handed out again. Release 0.6.0 restores a directory without lifting its notice."""
    with suppress(TenfoldError):
        notice = (await session.file(directory).own_header()).section(Tag.REMOVED)
        if notice and not is_removed(await session.file(holder).own_header()):
            await _change(session, notice, b"", directory)


async def _change(session: Session, old: bytes, new: bytes, directory: Cap) -> None:
    async def change(draft: Draft) -> None:
        if draft.snapshot and draft.snapshot.header.section(Tag.REMOVED) == old:
            draft.sections[Tag.REMOVED] = new

    async def keep(rows: Rows) -> None:
        pass

    await Table(session, directory).edit(keep, check=change)
    session.hints.announce(directory.index, session.hints.logged & {directory})
