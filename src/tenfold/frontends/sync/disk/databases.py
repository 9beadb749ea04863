"""SQLite and DuckDB databases, which are whole only while no program is at work on them.

SQLite says that by its locks, and after a crash by what its side files hold. Those belong to the programs of one
device: beside another device's copy, they would be played into it.
The same holds for DuckDB and its `.wal`.

On the grid a folder changes only the databases that belong to folders. See `frontends/sides.py`.
"""

import os
from collections.abc import Container
from contextlib import suppress

from tenfold.base.database_files import (
    DUCKDB_LOGS,
    INDEX_LOCK_BYTES,
    LOCK_BYTES,
    LOG_INDEX,
    SQLITE_MAGIC,
    START_BYTES,
    WALS,
    database_of,
    has_whole_pages,
    is_duckdb,
    is_live,
    is_side_file,
    is_wal_database,
    side_files_of,
    starts_database,
)
from tenfold.client.api.file import File
from tenfold.client.api.grid import Grid
from tenfold.client.api.masked_caps import LEASE, revealed
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import PathError
from tenfold.client.directory.removal.removing import lease_cap
from tenfold.errors import NotFoundError, vouched
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.frontends.sync.disk.content import open_file
from tenfold.frontends.sync.disk.system import is_locked

IN_USE = "it is a DuckDB or SQLite database in use, and waits until the program has finished with it"
IN_USE_ELSEWHERE = f"{IN_USE}, on another device"
IN_LOG = (
    "it is a DuckDB or SQLite database in use, or left open: its last commits wait in its -wal or .wal until a program"
    " closes it"
)
IN_LOG_ELSEWHERE = f"{IN_LOG} on a mount"
STRAY_LOG = (
    "its -wal on the grid has commits that a mount made to another SQLite database. To keep them, close that program"
    " and 'tenfold get' it to beside a copy of that database. Then remove it with 'tenfold rm'"
)
ABANDONED_S = 60
"""A mount renews its lease on a locked file every few seconds. This leaves room for wrong clocks."""


def stays_synced(path: str, synced: Container[str]) -> bool:
    """Earlier releases synced DuckDB's log as any file. It stays in the record, so that its deletion is sent."""
    return path.endswith(DUCKDB_LOGS) and path in synced


# ---- In the folder ----


def start_of(place: str) -> bytes | None:
    if os.path.isfile(place):
        with suppress(OSError), open_file(place) as file:
            return file.read(len(SQLITE_MAGIC))
    return None


def is_database(place: str) -> bool:
    return start_of(place) == SQLITE_MAGIC


def is_in_wal_mode(place: str) -> bool:
    """In other modes SQLite itself refuses to write to a database that has lost its name."""
    with suppress(OSError):
        if is_database(place):
            with open_file(place) as file:
                return is_wal_database(file.read(START_BYTES))
    return False


def is_companion(place: str) -> bool:
    return bool(database := database_of(place)) and is_side_file(place, start_of(place), start_of(database))


def remove_spent_side_files(place: str) -> None:
    """Before a database that is not in use loses its name. Without it they would pass for ordinary files."""
    for side in side_files_of(place) if is_database(place) and not is_in_use(place) else ():
        if os.path.isfile(side) and not any(start_of(side) or b""):
            os.unlink(side)


def is_unfinished(place: str) -> bool:
    """Whether this is a database that lacks a commit, or holds what is not committed."""
    return is_locked(place, LOCK_BYTES, by_readers=False) or any(map(is_live_log, side_files_of(place)))


def is_live_log(place: str) -> bool:
    return is_live(place, start_of(place))


def has_commits_in_log(place: str) -> bool:
    return any(is_live_log(place + ending) for ending in WALS)


def check_no_stray_log(place: str) -> None:
    """Before a file gets this name. A database that is gone may have left its log, or still be open."""
    for side in side_files_of(place):
        if is_live_log(side) or (side.endswith(LOG_INDEX) and is_locked(side, INDEX_LOCK_BYTES, by_readers=True)):
            kind = "DuckDB" if side.endswith(DUCKDB_LOGS) else "SQLite"
            raise PathError(
                f"{os.path.basename(side)!r} is left from another {kind} database, and would damage this one;"
                " close its program, and move or delete it"
            )


def is_in_use(place: str) -> bool:
    """A reader would go on with the old file, and in WAL mode would share its side files with the new one."""
    return has_lock(place) or is_unfinished(place)


def has_lock(place: str) -> bool:
    """Of either kind. DuckDB locks the whole file for as long as it has it open, and opens its log only to write."""
    is_whole = is_locked(place, range(1), by_readers=True) and is_duckdb(start_of(place))
    return is_whole or is_locked(place, LOCK_BYTES, by_readers=True)


def is_any_locked(directory: str) -> bool:
    """A database's program finds its side files by their paths, so it cannot go on if a directory is renamed."""
    places = (os.path.join(at, name) for at, _, names in os.walk(directory) for name in names)
    return any(os.path.isfile(place) and has_lock(place) for place in places)


# ---- On the grid, where a program may be using it through a mount ----


async def start_on_grid(grid: Grid, entry: Entry | None) -> bytes | None:
    if entry and entry.cap and entry.kind is Kind.FILE:
        with suppress(NotFoundError), vouched():
            return await grid.file(entry.cap).read(0, len(SQLITE_MAGIC))
    return None


async def start_if_writable(grid: Grid, entry: Entry, size: int) -> bytes | None:
    """Of what may be a database. The `size` that was synced spares most files a read."""
    return await start_on_grid(grid, entry) if has_whole_pages(size) and isinstance(entry.cap, WriteCap) else None


async def is_in_use_on_grid(grid: Grid, holder: Directory, entry: Entry, spent: Container[Entry] = ()) -> bool:
    return await _is_leased(grid, entry) or bool(await live_log_on_grid(grid, holder, entry.name, spent))


async def live_log_on_grid(grid: Grid, holder: Directory, name: str, spent: Container[Entry] = ()) -> str:
    """The name of one that would be played into a database of this name, if there is any but those that are `spent`."""
    names = [name + ending for ending in (*WALS, "-journal")]
    for log, entry in zip(names, await holder.get_each(names), strict=True):
        if entry not in spent and is_live(log, await start_on_grid(grid, entry)):
            return log
    return ""


async def is_any_leased(grid: Grid, top: Entry, identities: Container[str]) -> bool:
    """As `is_any_locked`. Each directory is read afresh. A database is among these, or has a side file."""

    async def entries(directory: Cap) -> list[Entry]:
        with suppress(NotFoundError):
            return await grid.directory(directory).entries()
        return []

    level, entered = {top.cap} if top.cap else set(), set[Cap]()
    while level:
        listings, entered = await each(level, entries), entered | level
        for listing in listings:
            names = {database_of(entry.name) for entry in listing}
            known = [one for one in listing if one.cap and one.cap.index.hex() in identities]
            asked = [one for one in known if starts_database(await start_on_grid(grid, one) or b"")]
            asked += (one for one in listing if one.name in names)
            if any([await _is_leased(grid, entry) for entry in asked]):
                return True
        below = (entry for listing in listings for entry in listing if entry.kind is Kind.DIRECTORY and entry.counted)
        level = {entry.cap for entry in below if entry.cap} - entered
    return False


async def _is_leased(grid: Grid, entry: Entry) -> bool:
    with suppress(NotFoundError):
        if entry.cap and (cap := await _lease_of(grid.file(entry.cap))):
            lease = await grid.file(cap).stat()
            return bool(lease.size) and grid.peers.host.wall_us() / 1e6 - lease.modified_ns / 1e9 < ABANDONED_S
    return False


async def _lease_of(file: File) -> Cap | None:
    """A link may lead through a pointer, and the lease belongs to the file that has the content."""
    stat = file.last_seen or await file.stat()
    if isinstance(cap := file.content_cap, WriteCap):
        return lease_cap(cap)
    return revealed(LEASE, Header.parse(stat.header).section(Tag.LEASE), cap)
