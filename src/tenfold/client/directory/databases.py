"""A database and its logs are one thing. SQLite and DuckDB find a log by its name, and play it into whatever is there.

So a database is never given other content as a whole while a log stays beside it, or while a mount has it locked.
"""

import asyncio
from collections.abc import AsyncIterator, Container
from contextlib import asynccontextmanager, nullcontext, suppress

from tenfold.base.database_files import LOGS, SQLITE_MAGIC, database_of, starts_database
from tenfold.client.api.file import File
from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.lease import TERM_S, Lease
from tenfold.client.directory.names import fold
from tenfold.client.directory.removal.removing import lease_cap
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.history.revision import Revision
from tenfold.client.local.source import Data, can_seek
from tenfold.errors import BygoneError, NotFoundError, RefusedError, UnavailableError, vouched
from tenfold.format.caps import WriteCap

_PATIENCE_S = 3.0
_PAUSE_S = 0.25


class DatabaseError(RefusedError):
    """It concerns only one database and its logs."""


async def is_database(file: File | Revision) -> bool:
    with suppress(NotFoundError):
        return starts_database(await file.read(0, len(SQLITE_MAGIC)))
    return False


def may_be_database(data: Data) -> bool:
    if isinstance(data, bytes | bytearray | memoryview):
        return starts_database(bytes(data[: len(SQLITE_MAGIC)]))
    if not can_seek(data):
        return True
    offset, start = data.tell(), data.read(len(SQLITE_MAGIC))
    data.seek(offset)
    return starts_database(start)


@asynccontextmanager
async def unused(session: Session, entry: Entry, label: str) -> AsyncIterator[None]:
    """If the entry is of a database, no mount locks that during the block. Raises if one keeps it locked."""
    file = session.file(entry.cap) if isinstance(entry.cap, WriteCap) and entry.kind is Kind.FILE else None
    if not (file and await _has_lease(session, file) and await is_database(file)):
        yield
        return
    now = asyncio.get_running_loop().time
    lease, began_at = Lease(session, file, list, now), now()
    while not await lease.take():
        if now() - began_at > _PATIENCE_S + TERM_S * lease.seems_abandoned:
            raise DatabaseError(f"nothing was changed, since a program on a mount has the database {label!r} open")
        await asyncio.sleep(_PAUSE_S)
    try:
        yield
    finally:
        await lease.give_back()


@asynccontextmanager
async def replacing(
    session: Session, holder: Holder | None, entry: Entry, label: str, also: Container[str] = ()
) -> AsyncIterator[None]:
    """The same for a block that gives a database or log other content. It also raises if a log would stay."""
    (database,) = (
        (await holder.table.get_each([name]))[0] if holder and (name := fold(database_of(entry.name))) else [None]
    )
    async with unused(session, entry, label), unused(session, database, name) if database else nullcontext():
        if holder:
            await check_logs(holder, entry, label, also)
        yield


async def check_logs(holder: Holder, entry: Entry, label: str, also: Container[str] = ()) -> None:
    """`also` has the folded names beside it that the same command replaces."""
    if entry.cap and entry.kind is Kind.FILE:
        staying = [name for ending in LOGS if (name := fold(entry.name + ending)) not in also]
        for log in filter(None, (await holder.table.get_each(staying))[0]):
            if await _has_content(holder.session, log) and await is_database(holder.session.file(entry.cap)):
                raise DatabaseError(
                    f"the database {label!r} has the log {log.name!r}, which would be played into its new content;"
                    " open and close the database, or remove the log"
                )


async def _has_lease(session: Session, file: File) -> bool:
    """Whether a mount has ever locked it."""
    with suppress(UnavailableError):  # This only follows a pointer. A file that cannot be read can still be replaced.
        await file.stat()
    with suppress(BygoneError):
        return await presence(session.file(lease_cap(file.content_cap.write_cap()))) is Presence.EXISTS
    return False


async def _has_content(session: Session, log: Entry) -> bool:
    """SQLite may end a journal by zeroing its start."""
    with suppress(NotFoundError), vouched():
        return bool(log.cap and log.kind is Kind.FILE and any(await session.file(log.cap).read(0, len(SQLITE_MAGIC))))
    return False
