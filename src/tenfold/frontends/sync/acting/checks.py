"""What a step makes sure of at the last moment, since its plan may be old. Most raise `ChangedError`."""

import asyncio
import os
from collections.abc import Container

from tenfold.base.database_files import (
    DUCKDB_LOGS,
    SQLITE_MAGIC,
    database_of,
    has_whole_pages,
    is_side_file,
    may_start_database,
    side_files_of,
    starts_database,
)
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import PathError
from tenfold.errors import DeletedError
from tenfold.format.statements import Header
from tenfold.frontends import sides
from tenfold.frontends.sides import Side
from tenfold.frontends.sync.acting.workers import paths_of
from tenfold.frontends.sync.disk import databases
from tenfold.frontends.sync.disk.content import ChangedError
from tenfold.frontends.sync.disk.folder import Folder
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.grid.grid_tree import identity_of
from tenfold.frontends.sync.grid.remote import OutdatedError, RemoteTree
from tenfold.frontends.sync.grid.share import RemovedError
from tenfold.frontends.sync.planning.planner import Do, Step, has_changed
from tenfold.frontends.sync.trees import MOUNTED, above, parent_of

_HOLDS_DATABASE = "it holds a DuckDB or SQLite database in use, and waits until the program has finished with it"


class MountsDatabaseError(Exception):
    """The step would change a database that belongs to mounts."""

    def __init__(self, step: Step) -> None:
        self.step = step


class Checks:
    def __init__(self, folder: Folder, local: LocalTree, remote: RemoteTree) -> None:
        self._folder, self._local, self._remote = folder, local, remote
        self._grid = remote.grid

    def place(self, step: Step) -> None:
        """Nothing is read or written through a symlink that has taken a directory's place, or after an unmount."""
        self._folder.check_present()
        for path in paths_of(step):
            parent = self._local.nodes.get(parent_of(path))
            is_gone = path == step.path and step.do in (Do.REMOVE_REMOTE, Do.MOVE_ASIDE)
            if self._local.replaced_above(path) or not (is_gone or (parent and parent.kind is Kind.DIRECTORY)):
                raise ChangedError

    def unmounted(self, path: str) -> None:
        """Files are swapped through the folder's own directory, and no rename crosses a mount."""
        if any(node.identity.endswith(MOUNTED) for node in map(self._local.nodes.get, (path, *above(path))) if node):
            raise PathError("a mount inside the folder only sends its changes; sync it as a folder of its own")

    def no_side_file(self, step: Step) -> None:
        """Of a log that an earlier release has synced, only the deletion travels. Its database is not sent with it."""
        if step.path.endswith(DUCKDB_LOGS) and databases.is_companion(place := self._local.on_disk(step.path)):
            is_needed = step.do in (Do.REMOVE_LOCAL, Do.MOVE_LOCAL) and databases.has_lock(database_of(place))
            if is_needed or step.do in (Do.SEND, Do.ADD_REMOTE, Do.FETCH):
                raise ChangedError(databases.IN_LOG)

    def wanted(self, path: str) -> None:
        """While a file is being sent: it has not gone, or been left out, since the step began."""
        if not (node := self._local.nodes.get(path)) or node.skip:
            raise ChangedError

    def still_allowed(self, path: str) -> None:
        """Before something new is sent, and after a long upload. The last scan may be old."""
        self.wanted(path)
        if self._local.has_new_list_above(path) or any(map(self._local.is_synced_folder, filter(None, above(path)))):
            raise ChangedError

    async def movable(self, path: str) -> None:
        """No program, and not this device, depends on the name that it has in the folder."""
        self._local.check_movable(place := self._local.on_disk(path))
        if not ((node := self._local.nodes.get(path)) and node.kind is Kind.DIRECTORY):
            self._folder.check_no_database_in_use(place)
        elif await asyncio.to_thread(databases.is_any_locked, place):
            raise ChangedError(_HOLDS_DATABASE)

    async def around(self, step: Step, path: str) -> None:
        """For a step that has no file on the grid to check: whatever the grid had of this path is still there."""
        if (at := next((at for at in (path, *above(path)) if at in self._remote.entries), None)) is None:
            raise ChangedError
        await self._remote.check_shared(at, self._remote.entries[at])
        self.place(step)

    async def link_leads_on(self, entry: Entry) -> None:
        """Before a link to a file is moved. If that has ended, the next plan sends the folder's copy as a new file."""
        if entry.cap and entry.kind is Kind.FILE and not entry.counted:
            try:
                with self._remote.doubting(identity_of(entry.cap)):
                    stat = await self._grid.file(entry.cap).stat()
                    await self._remote.check_link_not_removed(entry.cap, Header.parse(stat.header))
            except (DeletedError, RemovedError):
                raise OutdatedError from None

    async def only_name(self, directory: str) -> None:
        """Neither it nor one above it has another name, under which a deletion would show too."""
        for path, entry in [(at, self._remote.entries.get(at)) for at in (directory, *above(directory)) if at]:
            holder = self._remote.holder(path)
            if entry and entry.register:  # It may be that of a move, which has ended since.
                entry = await holder.get(entry.name) or entry
            if not entry:
                raise ChangedError
            if not entry.counted:  # What is removed through a link is meant to go where that leads.
                return
            if await holder.has_other_names(entry):
                raise PathError(f"the directory {entry.name!r} has another name, under which this would go too")

    async def spent_logs(self, path: str) -> dict[str, Entry]:
        """The logs that an earlier release has synced, and that the folder's database has since taken in."""
        logs = {}
        for at in (path + ending for ending in DUCKDB_LOGS):
            was, log, place = self._folder.record.synced.get(at), self._remote.entries.get(at), self._local.on_disk(at)
            is_gone = was and not os.path.lexists(place) and databases.is_companion(place)
            if is_gone and was and log and log.cap and identity_of(log.cap) == was.remote.identity:
                with self._remote.doubting(was.remote.identity):
                    if (await self._grid.file(log.cap).stat()).last_change == was.remote.content.decode():
                        logs[at] = log
        return logs

    def removed_logs(self, path: str) -> list[Step]:
        """The removals of such logs that another folder's database has taken in. Its fetch carries them out."""
        removals = []
        for at in (path + ending for ending in DUCKDB_LOGS):
            was, log = self._folder.record.synced.get(at), self._local.nodes.get(at)
            if was and log and at not in self._remote.nodes and not has_changed(log, was.local):
                removals.append(Step(Do.REMOVE_LOCAL, at, log, None, was))
        return [step for step in removals if databases.is_companion(self._local.on_disk(step.path))]

    async def database_known(self, log: str) -> None:
        """Before a synced log is removed here. A plan can learn of that before it learns of the database's save."""
        if not (log.endswith(DUCKDB_LOGS) and databases.is_companion(self._local.on_disk(log))):
            return
        entry, known = self._remote.entries.get(path := database_of(log)), self._remote.nodes.get(path)
        if entry and entry.cap and known and known.kind is Kind.FILE and not known.skip:
            with self._remote.doubting(known.identity):
                if (await self._grid.file(entry.cap).stat()).last_change != known.content.decode():
                    raise ChangedError

    async def idle_on_grid(self, path: str, entry: Entry, spent: Container[Entry] = ()) -> None:
        if await databases.is_in_use_on_grid(self._grid, self._remote.holder(path), entry, spent):
            raise ChangedError(databases.IN_USE_ELSEWHERE)

    async def own_database(self, step: Step, entry: Entry, spent: Container[Entry] = ()) -> None:
        """Before a file on the grid is saved, renamed or removed. If it is or becomes a database, this claims it.

        Raises `MountsDatabaseError` if mounts have it. One that is in use has no mark only if release 0.5.0 opened it.
        """
        assert step.synced
        start = databases.start_of(self._local.on_disk(step.path)) if step.do is Do.SEND else None
        size = step.synced.local.size
        there = None if start == SQLITE_MAGIC else await databases.start_if_writable(self._grid, entry, size)
        if SQLITE_MAGIC in (start, there):
            await self._remote.check_shared(step.path, entry)
            file = self._grid.file(entry.write_cap)
            if sides.side_of(Header.parse((await file.stat()).header)) is not Side.MOUNTS:
                await self.idle_on_grid(step.path, entry)
            if await sides.claim(file, Side.FOLDERS) is Side.MOUNTS:
                raise MountsDatabaseError(step)
        elif (
            may_start_database(start)
            or starts_database(there or b"")
            or (step.do is not Do.SEND and await self._remote.has_any(step.path, side_files_of(entry.name)))
        ):
            await self.idle_on_grid(step.path, entry, spent)  # It may be in its first transaction.

    async def left_out(self, path: str, entry: Entry) -> bool:
        """Whether the grid's file is, or would here become, a database's side file. It is then left out from now on."""
        if not (database := database_of(path)):
            return False
        await self._remote.check_shared(path, entry)
        start = await databases.start_on_grid(self._grid, entry)
        here = databases.start_of(self._local.on_disk(database))
        there = await databases.start_on_grid(self._grid, self._remote.entries.get(database))
        if found := any(is_side_file(path, start, database_start) for database_start in (here, there)):
            self._remote.leave_out(path, entry)
        return found

    async def movable_on_grid(self, step: Step, entry: Entry) -> None:
        """No program on a mount depends on the name that it has there."""
        if entry.kind is Kind.FILE:
            await self.own_database(step, entry)
        elif step.do is Do.REMOVE_REMOTE:
            for path in step.below:
                if (was := self._folder.record.synced.get(path)) and has_whole_pages(was.local.size):
                    await self.own_database(
                        Step(step.do, path, None, was.remote, was), self._remote.entry(path, was.remote)
                    )
        elif entry.kind is Kind.DIRECTORY:
            below = map(self._folder.record.synced.__getitem__, self._folder.record.synced.under(step.path))
            paged = {was.remote.identity for was in below if has_whole_pages(was.local.size)}
            if await databases.is_any_leased(self._grid, entry, paged):
                raise ChangedError(f"{_HOLDS_DATABASE}, on another device")

    async def no_log_to_meet(self, path: str) -> None:
        """Before the folder's file at this path is put there on the grid, where a log may be left under its name."""
        if starts_database(databases.start_of(place := self._local.on_disk(path)) or b""):
            log = await databases.live_log_on_grid(self._grid, self._remote.holder(path), os.path.basename(place))
            if log:
                raise PathError(
                    f"the grid has {log!r}, which is left from another database and would damage this one;"
                    " once its program is closed, remove it with 'tenfold rm'"
                )
