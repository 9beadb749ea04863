"""Files that are read together with a locked one, and are named after it, such as a database's journal.

A read cap cannot take the lease, so its lock does not keep other devices from writing. The locked file and its
companions are still seen as they were at one moment, provided that it has not changed by the time they are seen.
If it has, or if the grid cannot say whether there is a companion, reading it fails until it is unlocked. Failing the
look at the companion would not be enough: SQLite takes any error there to mean that there is no journal.
"""

import contextlib
from collections.abc import AsyncIterator
from fcntl import F_WRLCK

from tenfold.base.database_files import LOCK_BYTES
from tenfold.client.directory.names import fold
from tenfold.errors import TenfoldError
from tenfold.frontends.mount.channel import Channel, process_of
from tenfold.frontends.mount.handles import Handle, OpenFile
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.ranges import LAST_BYTE

_LOGS = {"-journal": LOCK_BYTES[-1], "-wal": LOCK_BYTES[-1], ".wal": LAST_BYTE}
"""By the ending of its name, where the lock ends under which SQLite or DuckDB removes a log."""


class Companions:
    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self._locked: dict[Handle, None] = {}

    def note_locks(self, shared: OpenFile) -> None:
        holding = {lock.handle for lock in shared.ranges.locks}
        views = [handle.view for handle in shared.handles if handle.id in holding]
        for handle in shared.handles:
            handle.view.unreadable &= handle.view in views
            if handle.id in holding:
                self._locked[handle] = None
            else:
                self._locked.pop(handle, None)

    def is_frozen(self, node: Node) -> bool:
        """Whether a lock that keeps no writer out covers this file, which must then not even be seen to grow."""
        return any(not handle.node.writable for handle in self._named_in(node.parent, node.entry.name))

    def note_open(self, opened: Handle) -> None:
        for handle in self._named_in(opened.node.parent, name := opened.node.entry.name):
            if (ending := name.removeprefix(handle.node.entry.name)) in _LOGS and handle.process == opened.process:
                handle.logs[ending] = opened.node.cap.index

    def is_spent_log(self, caller: int, folder: Node, name: str) -> bool:
        """Whether a database is removing its own log. If that were restored, it would be played into newer pages.

        This only labels the log in the trash, since a program that removes a live one makes the same calls.
        """
        log = folder.children.get(fold(name))
        for handle in self._named_in(folder, name):
            ending, database = name.removeprefix(handle.node.entry.name), handle.node
            named = folder.children.get(database.key)
            is_own = log and log.entry.cap and handle.logs.get(ending) == log.entry.cap.index
            is_whole = named and named.entry.names_same(database.entry)
            if is_own and is_whole and 0 != handle.process == process_of(caller):
                held = [(lock.handle, lock.kind, lock.flock, lock.last) for lock in handle.shared.ranges.locks]
                if (handle.id, F_WRLCK, 0, _LOGS[ending]) in held:
                    return True
        return False

    @contextlib.asynccontextmanager
    async def looking(self, folder: Node | None, name: str) -> AsyncIterator[None]:
        """Goes around a lookup or an open."""
        locked = [handle for handle in self._named_in(folder, name) if handle.node.entry.name != name]
        try:
            yield
        except TenfoldError:
            for handle in locked:
                await self._spoil(handle)
            raise
        for handle in locked:
            if not (handle.node.writable or await _is_current(handle)):
                await self._spoil(handle)

    def _named_in(self, folder: Node | None, name: str) -> list[Handle]:
        return [one for one in self._locked if one.node.lies_in(folder) and name.startswith(one.node.entry.name)]

    async def _spoil(self, handle: Handle) -> None:
        if handle in self._locked and not handle.view.unreadable:
            handle.view.unreadable = True
            await self._channel.invalidate(handle.node.id)


async def _is_current(handle: Handle) -> bool:
    with contextlib.suppress(TenfoldError):
        return handle.view.shows(await handle.shared.current())
    return False
