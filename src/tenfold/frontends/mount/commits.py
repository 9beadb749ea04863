"""A transaction that SQLite has confirmed is saved, even if SQLite never syncs.

A disk that has taken a write keeps it while the power stays on, and SQLite counts on that when it is told not to sync.
The grid may still refuse the write. So each step that SQLite cannot take back saves first, and fails if the save does:

| Step | What is saved within it |
|---|---|
| The write that completes a transaction in a WAL | The WAL |
| Removing a journal or WAL, emptying it, or overwriting its start | The database, and then that change |
| Giving up the exclusive lock | The database |
| The write that completes a database's growth | The database |

The last is the only sign of a commit by a program that has no journal on disk, does not sync, and never unlocks.
A database is known by its locks, its first bytes or its log's being opened, since SQLite can be told not to lock.
Besides, a database is never saved ahead of its journal: see `Files._save_journal`.

A write whose save is refused fails alone, as on a full disk. SQLite rolls back, and can go on when there is room.
"""

import contextlib
from collections.abc import AsyncIterator
from fcntl import F_WRLCK
from weakref import WeakKeyDictionary, WeakSet

from tenfold.base import database_files
from tenfold.base.database_files import INDEX_LOCK_BYTES, JOURNAL, LOCK_BYTES, LOG_INDEX, SQLITE_MAGIC, WAL, WalWriter
from tenfold.frontends.mount.errors import FAILURES, errno_of, os_error
from tenfold.frontends.mount.files import Files
from tenfold.frontends.mount.handles import Handle, OpenFile
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.ranges import Lock


class Commits:
    def __init__(self, files: Files) -> None:
        self._files = files
        self._databases: WeakSet[OpenFile] = WeakSet()
        self._wals: WeakKeyDictionary[OpenFile, WalWriter] = WeakKeyDictionary()
        self._refused: WeakKeyDictionary[OpenFile, tuple[int, int]] = WeakKeyDictionary()
        """For a WAL whose last write has failed, the offset and the errno."""
        self._stated_sizes: WeakKeyDictionary[OpenFile, int] = WeakKeyDictionary()
        """For a database, what the header says that was last written to it."""

    async def before_lock(self, handle: Handle, lock: Lock) -> None:
        if lock.first in INDEX_LOCK_BYTES and handle.named.entry.name.endswith(LOG_INDEX):
            handle.shared.is_wal_index = True
        if lock.flock or lock.last != LOCK_BYTES[-1] or lock.first not in LOCK_BYTES:
            return
        self._note_database(handle.shared)
        held = [(one.owner, one.kind, one.last) for one in handle.shared.ranges.locks]
        if lock.kind != F_WRLCK and (lock.owner, F_WRLCK, lock.last) in held and handle.view.unreported:
            await self._files.save(handle)

    async def before_removal(self, folder: Node, name: str) -> None:
        if database := self._database_of(folder, name):
            await self._files.save(database)

    async def after_open(self, opened: Handle) -> None:
        """Connections share an index of the WAL. One whose WAL has failed would take its own frames for the next's."""
        folder, name = opened.named.parent, opened.named.entry.name
        if not (opened.writes and name.endswith((JOURNAL, WAL))):
            return
        for one in self._files.handles.values():
            if one.may_map and one.process == opened.process and _has_log(one, folder, name):
                self._note_database(one.shared)
        if self._database_of(folder, name):
            for other in [one for one in opened.shared.handles if one.view.failure and one.view is not opened.view]:
                other.view.unreadable = True
                await self._files.pages.drop(other.node)

    def note_failed_close(self, handle: Handle, error: Exception) -> None:
        """SQLite ignores that, and what it has written to the database must not be saved without the journal."""
        name = handle.named.entry.name
        database = self._database_of(handle.named.parent, name)
        if database and database.view.changed_ns and name.endswith(JOURNAL):
            database.view.failure = database.view.failure or error

    @contextlib.asynccontextmanager
    async def truncating(self, handle: Handle, size: int) -> AsyncIterator[None]:
        database = None if size else self._database_of(handle.named.parent, handle.named.entry.name)
        if database:
            await self._files.save(database)
        yield
        if database:
            await self._files.save(handle)

    @contextlib.asynccontextmanager
    async def writing(self, handle: Handle, offset: int, data: memoryview) -> AsyncIterator[None]:
        name = handle.named.entry.name
        database = self._database_of(handle.named.parent, name)
        is_wal = name.endswith(WAL)
        ends_log = not offset and (is_wal or not any(data))
        if (refused := self._refused.get(handle.shared)) and refused[0] == offset:
            raise os_error(refused[1])  # The kernel has split a write and reported its first part, so SQLite goes on.
        self._refused.pop(handle.shared, None)
        if database and ends_log:
            await self._files.save(database)
        yield
        if database and is_wal:
            await self._after_wal_write(handle, offset, len(data))
        elif database and ends_log:
            await self._files.save(handle)
        elif handle.shared.is_sqlite or (handle.may_map and not offset and data[: len(SQLITE_MAGIC)] == SQLITE_MAGIC):
            self._note_database(handle.shared)
            await self._after_database_write(handle, offset, data)

    async def _after_wal_write(self, handle: Handle, offset: int, length: int) -> None:
        async def read(at: int, count: int) -> bytes:
            return bytes(await self._files.read(handle, at, count))

        try:
            if await self._wals.setdefault(handle.shared, WalWriter()).has_committed(offset, length, read):
                await self._files.save(handle, survives_refusal=True)
        except FAILURES as error:
            self._refused[handle.shared] = offset, errno_of(error)
            await self._files.take_back(handle)  # SQLite does not wipe out the frames of a failed commit.
            raise

    async def _after_database_write(self, handle: Handle, offset: int, data: memoryview) -> None:
        """A commit writes its pages in order, and only a commit writes the first."""
        if not offset:
            self._stated_sizes[handle.shared] = database_files.stated_size(bytes(data[: database_files.HEADER_BYTES]))
        if offset + len(data) == self._stated_sizes.get(handle.shared, 0) > handle.view.saved.size:
            await self._files.save(handle, survives_refusal=True)

    def _note_database(self, shared: OpenFile) -> None:
        shared.is_sqlite = True
        self._databases.add(shared)

    def _database_of(self, folder: Node | None, name: str) -> Handle | None:
        """The handle through which SQLite uses the database whose journal or WAL has this name."""
        if not name.endswith((JOURNAL, WAL)):
            return None
        users = (one for shared in self._databases for one in (*shared.holders, *shared.handles[::-1]))
        found = (one for one in users if (one.may_map or one.locks) and one.is_changeable)
        return next((one for one in found if _has_log(one, folder, name)), None)


def _has_log(handle: Handle, folder: Node | None, name: str) -> bool:
    wanted = database_files.database_of(name)
    return any(node.entry.name == wanted and node.lies_in(folder) for node in (handle.named, handle.node))
