"""A database and its logs are one thing. SQLite and DuckDB find a log by its name, and play it into whatever is there.

So a database is never given other content as a whole while a log stays beside it, or while a mount has it locked.
Nor is a log while its database stays: a program that copies the two one by one would otherwise replace only that.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Container, Sequence
from contextlib import asynccontextmanager, nullcontext, suppress
from itertools import chain

from tenfold.base.database_files import LOG_INDEX, LOGS, SQLITE_MAGIC, database_of, starts_database
from tenfold.client.api.file import File
from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.concurrency import each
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
_PAIRS_AT_ONCE = 8


class DatabaseError(RefusedError):
    """It concerns only one database and its logs."""


async def is_database(file: File | Revision) -> bool:
    with suppress(NotFoundError):
        return starts_database(await file.read(0, len(SQLITE_MAGIC)))
    return False


def may_be_database(data: Data) -> bool:
    return (start := start_of(data)) is None or starts_database(start)


async def in_pairs(paths: Sequence[str], copy: Callable[[list[int]], Awaitable[object]]) -> None:
    """Has `copy` do these targets, given by their positions, so that a failure parts no database from its logs.

    Each file that has side files among them is done by itself, and those straight after it, whatever else has failed.
    """

    async def copy_pair(first: int) -> None:
        await copy([first])
        await copy(sides[first])

    places, sides = {path: at for at, path in enumerate(paths)}, defaultdict[int, list[int]](list)
    for at, path in enumerate(paths):
        if (name := database_of(path)) and name in places and not database_of(name):
            sides[places[name]].append(at)
    paired = {*sides, *chain.from_iterable(sides.values())}
    if single := [at for at in range(len(paths)) if at not in paired]:
        await copy(single)
    await each(sides, copy_pair, _PAIRS_AT_ONCE)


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
    """The same for a block that gives a database or log other content. It also raises if the other would stay.

    `also` has the folded names beside it that the same command replaces.
    """
    async with unused(session, entry, label), together(holder, entry, label, also) if holder else nullcontext():
        yield


@asynccontextmanager
async def together(holder: Holder, entry: Entry, label: str, also: Container[str]) -> AsyncIterator[None]:
    session, database = holder.session, await database_beside(holder, entry.name)
    async with unused(session, database, database.name) if database else nullcontext():
        if database and is_log(entry.name) and fold(database.name) not in also and await has_content(session, entry):
            raise DatabaseError(
                f"{label!r} is the log of the database {database.name!r}, and is not replaced alone;"
                " remove it, and copy the database before its log"
            )
        if (logs := await staying_logs(holder, entry.name, also)) and await holds_database(session, entry):
            raise log_stays(label, logs[0])
        yield


def log_stays(label: str, log: Entry) -> DatabaseError:
    return DatabaseError(
        f"the database {label!r} has the log {log.name!r}, which would be played into its new content;"
        " close any program that has the database open, and remove the log if it stays"
    )


async def staying_logs(holder: Holder, name: str, also: Container[str]) -> list[Entry]:
    found, _ = await holder.table.get_each([log for ending in LOGS if (log := fold(name + ending)) not in also])
    return [log for log in found if log and await has_content(holder.session, log)]


async def database_beside(holder: Holder, side_file: str) -> Entry | None:
    (entry,) = (await holder.table.get_each([name]))[0] if (name := fold(database_of(side_file))) else [None]
    return entry if entry and await holds_database(holder.session, entry) else None


async def holds_database(session: Session, entry: Entry) -> bool:
    return bool(entry.cap and entry.kind is Kind.FILE and await is_database(session.file(entry.cap)))


def is_log(name: str) -> bool:
    return bool(database_of(name)) and not name.endswith(LOG_INDEX)


def start_of(data: Data) -> bytes | None:
    """None if it cannot be read twice."""
    if isinstance(data, bytes | bytearray | memoryview):
        return bytes(data[: len(SQLITE_MAGIC)])
    if not can_seek(data):
        return None
    offset, start = data.tell(), data.read(len(SQLITE_MAGIC))
    data.seek(offset)
    return start


async def _has_lease(session: Session, file: File) -> bool:
    """Whether a mount has ever locked it."""
    with suppress(UnavailableError):  # This only follows a pointer. A file that cannot be read can still be replaced.
        await file.stat()
    with suppress(BygoneError):
        return await presence(session.file(lease_cap(file.content_cap.write_cap()))) is Presence.EXISTS
    return False


async def has_content(session: Session, log: Entry) -> bool:
    """SQLite may end a journal by zeroing its start."""
    with suppress(NotFoundError), vouched():
        return bool(log.cap and log.kind is Kind.FILE and any(await session.file(log.cap).read(0, len(SQLITE_MAGIC))))
    return False
