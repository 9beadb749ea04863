"""SQLite databases, which are whole only while no program is at work on them.

SQLite says that by its locks, and after a crash by what its side files hold. Those belong to the programs of one
device: beside another device's copy, they would be played into it. See https://sqlite.org/fileformat.html.
"""

import asyncio
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from tenfold.base import system
from tenfold.client.api.file import File
from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import PathError
from tenfold.client.directory.removing import lease_cap
from tenfold.errors import NotFoundError, OutcomeUnknownError, TenfoldError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.frontends.lease import TERM_S, Lease, is_over_quota
from tenfold.frontends.masked_caps import LEASE, revealed
from tenfold.frontends.sync.content import ChangedError, open_file
from tenfold.frontends.sync.system import is_locked

IN_USE = "it is an SQLite database in use, and waits until the program has finished with it"
IN_USE_ELSEWHERE = f"{IN_USE}, on another device"
IN_LOG = "it is an SQLite database in use, or left open: its last commits wait in its -wal until a program closes it"
NO_LEASE = (
    "it is an SQLite database, and you are too far over quota to keep programs on mounts from it meanwhile. "
    "Make room, or close those programs and use 'tenfold mv' or 'put'"
)
ABANDONED_S = 60
"""A mount renews its lease on a locked file every few seconds. This leaves room for wrong clocks."""

_MAGIC = b"SQLite format 3\0"
_LOGS = {"-wal": (b"\x37\x7f\x06\x82", b"\x37\x7f\x06\x83"), "-journal": (bytes.fromhex("d9d505f920a163d7"),)}
"""How each starts while the database needs it. SQLite empties or zeroes a finished one."""
_SIDE_FILES = _LOGS | {"-shm": ((3007000).to_bytes(4, "little"), (3007000).to_bytes(4, "big"))}
_SMALLEST_PAGE_BYTES = 512
_MODE_AT, _WAL_MODE = 18, b"\2"
_LOCK_BYTES = range(1 << 30, (1 << 30) + 512)
_SHM_LOCK_BYTES = range(120, 129)


def database_of(name: str) -> str:
    """The database for which SQLite would give a side file this name or path, if there could be one."""
    database = name.rpartition("-")[0] if name.endswith(tuple(_SIDE_FILES)) else ""
    return database if os.path.basename(database) else ""


def side_files_of(name: str) -> list[str]:
    return [name + ending for ending in _SIDE_FILES]


def is_side_file(name: str, start: bytes | None, database_start: bytes | None) -> bool:
    """By how the two start, so that `travel-journal` is an ordinary file. None stands for no file."""
    if database_start == _MAGIC or (start or b"").startswith(_SIDE_FILES[name[name.rindex("-") :]]):
        return True
    if name.endswith("-journal") and start == bytes(len(_MAGIC)):
        return True  # In the mode PERSIST, SQLite zeroes the header, and leaves the pages.
    return _is_blank(database_start) and _is_blank(start)


def may_be_database(start: bytes | None) -> bool:
    return start == _MAGIC or _is_blank(start)


def _is_blank(start: bytes | None) -> bool:
    """As both files are during a database's first transaction."""
    return start is not None and not any(start[:8])


# ---- In the folder ----


def start_of(place: str) -> bytes | None:
    if os.path.isfile(place):
        with suppress(OSError), open_file(place) as file:
            return file.read(len(_MAGIC))
    return None


def is_database(place: str) -> bool:
    return start_of(place) == _MAGIC


def is_in_wal_mode(place: str) -> bool:
    """In other modes SQLite itself refuses to write to a database that has lost its name."""
    with suppress(OSError):
        if is_database(place):
            with open_file(place) as file:
                return file.read(_MODE_AT + 1)[_MODE_AT:] == _WAL_MODE
    return False


def is_companion(place: str) -> bool:
    return bool(database := database_of(place)) and is_side_file(place, start_of(place), start_of(database))


def is_unfinished(place: str) -> bool:
    """Whether this is a database that lacks a commit, or holds what is not committed."""
    return is_locked(place, _LOCK_BYTES, by_readers=False) or any(map(is_live_log, side_files_of(place)))


def is_live_log(place: str) -> bool:
    """Whether this side file holds something that SQLite would play into its database."""
    return (start_of(place) or b"").startswith(_LOGS.get(place[place.rindex("-") :], ()))


def check_no_stray_log(place: str) -> None:
    """Before a file gets this name. A database that is gone may have left its log, or still be open."""
    for side in side_files_of(place):
        if is_live_log(side) or (side.endswith("-shm") and is_locked(side, _SHM_LOCK_BYTES, by_readers=True)):
            raise PathError(
                f"{os.path.basename(side)!r} is left from another SQLite database, and would damage this one;"
                " close its program, and move or delete it"
            )


def is_in_use(place: str) -> bool:
    """A reader would go on with the old file, and in WAL mode would share its side files with the new one."""
    return is_locked(place, _LOCK_BYTES, by_readers=True) or is_unfinished(place)


def is_any_locked(directory: str) -> bool:
    """SQLite finds its side files by their paths, so it cannot go on if a directory above them is renamed."""
    places = (os.path.join(at, name) for at, _, names in os.walk(directory) for name in names)
    return any(os.path.isfile(place) and is_locked(place, _LOCK_BYTES, by_readers=True) for place in places)


# ---- On the grid, where a program may be using it through a mount ----


async def start_on_grid(grid: Grid, entry: Entry | None) -> bytes | None:
    if entry and entry.cap and entry.kind is Kind.FILE:
        with suppress(NotFoundError):
            return await grid.file(entry.cap).read(0, len(_MAGIC))
    return None


async def is_leasable(grid: Grid, entry: Entry, size: int) -> bool:
    """Whether it is a database that this device can write. The `size` that was synced spares most files a read."""
    if not (size and size % _SMALLEST_PAGE_BYTES == 0 and isinstance(entry.cap, WriteCap)):
        return False
    return await start_on_grid(grid, entry) == _MAGIC


async def is_in_use_on_grid(grid: Grid, holder: Directory, entry: Entry) -> bool:
    return await _is_leased(grid, entry) or bool(await live_log_on_grid(grid, holder, entry.name))


async def live_log_on_grid(grid: Grid, holder: Directory, name: str) -> str:
    """The name of one that SQLite would play into a database of this name, if there is any."""
    for (ending, starts), log in zip(_LOGS.items(), await holder.get_each([name + end for end in _LOGS]), strict=True):
        if (await start_on_grid(grid, log) or b"").startswith(starts):
            return name + ending
    return ""


async def is_log_left_behind(grid: Grid, source: Directory, old: str, target: Directory, new: str) -> bool:
    """Whether a database that was renamed has a better log under its old name."""
    return await _log_rank(grid, source, old) > await _log_rank(grid, target, new)


async def _log_rank(grid: Grid, holder: Directory, name: str) -> tuple[bool, bool]:
    """A log with commits ranks above an empty -wal, whose program may yet commit, and that above none."""
    return bool(await live_log_on_grid(grid, holder, name)), bool(await holder.get(f"{name}-wal"))


async def is_any_leased(grid: Grid, top: Entry) -> bool:
    """As `is_any_locked`. Each directory is read afresh, and only a database with a side file is asked about."""

    async def entries(directory: Cap) -> list[Entry]:
        with suppress(NotFoundError):
            return await grid.directory(directory).entries()
        return []

    level, entered = {top.cap} if top.cap else set(), set[Cap]()
    while level:
        listings, entered = await each(level, entries), entered | level
        for listing in listings:
            names = {database_of(entry.name) for entry in listing}
            if any([await _is_leased(grid, entry) for entry in listing if entry.name in names]):
                return True
        below = (entry for listing in listings for entry in listing if entry.kind is Kind.DIRECTORY and entry.counted)
        level = {entry.cap for entry in below if entry.cap} - entered
    return False


@asynccontextmanager
async def leased(grid: Grid, file: File) -> AsyncIterator[Lease]:
    """Raises `ChangedError` if another device has the lease. It is not held if the quota has no room even for that."""
    await file.stat()  # A link may lead through a pointer.
    lease, deadline = Lease(grid, file, list, system.now), system.now() + 2 * TERM_S
    try:
        while not await lease.take():
            if not lease.seems_abandoned or system.now() > deadline:
                raise ChangedError(IN_USE_ELSEWHERE)
            await asyncio.sleep(1)
    except TenfoldError as error:
        if not is_over_quota(error):
            raise
    try:
        yield lease
    except (OutcomeUnknownError, asyncio.CancelledError):
        lease.abandon()
        raise
    finally:
        await lease.give_back()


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
