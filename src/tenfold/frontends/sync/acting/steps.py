"""Carrying out one step of a plan.

Each step changes one side, and only then records the new agreement. If it is cut off between the two, the next plan
finds the same change on both sides, or finds the attempt that was noted before the change. The folder's side is on the
disk before anything is recorded of it. Each step checks at the last moment that it destroys only what the plan saw, and
that the path still leads there, on the disk and on the grid.
"""

import asyncio
import logging
import os
import stat
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import AsyncExitStack, ExitStack, aclosing, asynccontextmanager, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import IO, cast

from msgspec.structs import replace

from tenfold.base import system
from tenfold.base.database_files import SQLITE_MAGIC, may_start_database, names_its_checkpoint, starts_database
from tenfold.base.system import attributes
from tenfold.base.tasks import stop
from tenfold.base.waiting import together
from tenfold.client.directory.adding.copier import SMALL_BYTES, Copier
from tenfold.client.directory.adding.resuming import create_resumably
from tenfold.client.directory.directory import Upload
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import InTrashError, PathError
from tenfold.client.directory.moves.copies import Copies
from tenfold.client.directory.moves.leaving import leaves_share
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trash.listing import remove_unless_changed
from tenfold.client.history.former_keys import check_arrival
from tenfold.client.local.source import Data
from tenfold.client.local.tickets import RESUMABLE_BYTES
from tenfold.client.read.reuse import stream_like
from tenfold.client.read.snapshot import Snapshot
from tenfold.errors import ConflictError, RefusedError, UnavailableError
from tenfold.format.caps import WriteCap
from tenfold.format.sections import Tag
from tenfold.frontends.sides import Side, claim
from tenfold.frontends.sync.acting import undoing
from tenfold.frontends.sync.acting.binning import Binning
from tenfold.frontends.sync.acting.checks import Checks, MountsDatabaseError
from tenfold.frontends.sync.acting.following import Following, has_ended
from tenfold.frontends.sync.acting.room import Disk, Quota
from tenfold.frontends.sync.acting.throttle import Throttle
from tenfold.frontends.sync.acting.time_steps import TimeSteps
from tenfold.frontends.sync.acting.trashing import Trashing
from tenfold.frontends.sync.acting.tree_steps import TreeSteps, make_directories
from tenfold.frontends.sync.acting.undoing import Suspicion, Suspicions
from tenfold.frontends.sync.acting.uploading import upload
from tenfold.frontends.sync.acting.workers import LANES, LARGE_BYTES, is_small_addition, paths_of
from tenfold.frontends.sync.choices import changing_choices, read_choices
from tenfold.frontends.sync.disk import databases
from tenfold.frontends.sync.disk.busy_databases import copy_between_commits
from tenfold.frontends.sync.disk.content import ChangedError, Checked, digest_of, open_file, stamp_of
from tenfold.frontends.sync.disk.folder import Folder
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.disk.spares import NEEDLESS, Backing
from tenfold.frontends.sync.disk.system import identity_of as local_identity_of
from tenfold.frontends.sync.disk.system import make_durable
from tenfold.frontends.sync.grid.grid_tree import identity_of, node_of
from tenfold.frontends.sync.grid.remote import OutdatedError, RemoteTree
from tenfold.frontends.sync.leaving_out.ignoring import BY_RSYNC, is_list
from tenfold.frontends.sync.memory import legacy
from tenfold.frontends.sync.memory.recent import key_of
from tenfold.frontends.sync.planning.patience import MUCH_S
from tenfold.frontends.sync.planning.planner import (
    Do,
    Step,
    after_comparing,
    has_changed,
    is_litter,
    is_recreated,
    is_revived,
    lies_in_replaced,
)
from tenfold.frontends.sync.reporting.progress import Meter
from tenfold.frontends.sync.trees import (
    ENDED,
    LITTER,
    TOP,
    UNKNOWN,
    Attempt,
    Local,
    Remote,
    Synced,
    Times,
    child_of,
    is_within,
    parent_of,
)

log = logging.getLogger(__name__)

WRITER_S = 2.0
"""How long a file that is open for writing is given to be closed. A log never is, and is then sent as it stands."""
_NOT_SAVED = UnavailableError, RefusedError, ChangedError
_FROM_FOLDER = Do.SEND, Do.ADD_REMOTE, Do.REMOVE_REMOTE, Do.MOVE_REMOTE, Do.MODE_REMOTE, Do.MOVE_RECORD
_IN_FOLDER = Do.ADD_LOCAL, Do.REMOVE_LOCAL, Do.EVICT, Do.MOVE_LOCAL, Do.MODE_LOCAL, Do.SET_ASIDE, Do.MOVE_ASIDE
"""A fetch may turn out to change nothing, so it is checked later."""


class Steps:
    def __init__(self, folder: Folder, local: LocalTree, remote: RemoteTree) -> None:
        self.meter, self.throttle = Meter(), Throttle(remote.grid.peers.host)
        self._copier = Copier(replace=False)
        self.quota, self._disk = Quota(remote.grid), Disk(folder.own, folder.bin)
        self.binning = Binning(remote.grid, folder.own, folder.spares)
        self._folder, self._local, self._remote = folder, local, remote
        self._record = folder.record
        self._grid, self._check = remote.grid, Checks(folder, local, remote)
        self._suspicions, self._trashing = Suspicions(self._record), Trashing(self._record, remote)
        self._following = Following(remote)
        self._overtaken: set[str] = set()
        """The paths of the files that changed during the last try at sending them."""
        self._copies: dict[str, str] = {}
        self._large_fetches = asyncio.Semaphore(LANES["new"])
        self._trees = TreeSteps(folder, local, remote, self._copier, self.meter, self._read_finished)
        times = TimeSteps(folder, local, remote)
        self._methods: dict[Do, Callable[[Step], Awaitable[None]]] = {
            Do.SEND: self._send,
            Do.CONFIRM: self._confirm,
            Do.FETCH: self._fetch,
            Do.ADD_REMOTE: self._add_remote,
            Do.ADD_LOCAL: self._add_local,
            Do.REMOVE_REMOTE: self._remove_remote,
            Do.REMOVE_LOCAL: self._remove_local,
            Do.EVICT: self._evict,
            Do.MOVE_REMOTE: self._move_remote,
            Do.MOVE_LOCAL: self._move_local,
            Do.MOVE_RECORD: self._move_record,
            Do.MOVE_ASIDE: self._move_aside,
            Do.MODE_REMOTE: self._mode_remote,
            Do.MODE_LOCAL: self._mode_local,
            Do.TIME_REMOTE: times.on_grid,
            Do.TIME_LOCAL: times.in_folder,
            Do.SET_ASIDE: self._set_aside,
            Do.MERGE: self._merge,
            Do.LEAVE_LINK: self._leave_link,
        }

    async def run(self, step: Step) -> None:
        await self.throttle.admit(step)
        self._folder.check_present()
        self._check.no_side_file(step)
        if step.do in _FROM_FOLDER:
            await _make_durable(*map(self._local.on_disk, paths_of(step)))
        for path in paths_of(step) if step.do in _IN_FOLDER else ():
            self._check.unmounted(path)
        try:
            with suppress(OutdatedError):
                async with self.quota.spending(step), self._copying_if_busy(step) as current:
                    await self._methods[step.do](current)
        except InTrashError:  # If it has left the directory, the step is outdated and not refused.
            if entry := self._remote.entries.get(step.path):
                await self._remote.check_shared(step.path, entry)
            raise
        except MountsDatabaseError as error:
            await self._leave_to_mounts(error.step)

    @asynccontextmanager
    async def _copying_if_busy(self, step: Step) -> AsyncIterator[Step]:
        """Around any step. Gives it as of the copy from which `_open` then reads."""
        place = self._local.on_disk(step.path)
        is_busy = step.path in self._overtaken and databases.is_database(place) and not databases.is_in_wal_mode(place)
        self._overtaken.discard(step.path)
        try:
            if is_busy and step.local and step.do in (Do.SEND, Do.ADD_REMOTE):
                copy = self._copies[step.path] = self._folder.new_incoming()
                with self._disk.taking(step.local.size):
                    self._check.place(step)
                    step = step._replace(local=await asyncio.to_thread(copy_between_commits, place, copy, step.local))
            yield step
        except ChangedError:
            if databases.is_database(place):
                self._overtaken.add(step.path)
            raise
        finally:
            if step.path in self._copies:
                Path(self._copies.pop(step.path)).unlink(missing_ok=True)

    async def _leave_to_mounts(self, step: Step) -> None:
        """The path is forgotten, so the grid's database is fetched again, and the folder's is sent as a new file."""
        if step.do is Do.SEND:
            await self._set_aside(step)
        else:
            self._record.put({step.path: None})
        log.warning(
            "%r is an SQLite database that belongs to mounts, so it is fetched again."
            " Change, rename or delete it on a mount, or work on a copy",
            step.path,
        )

    # ---- Changing the grid ----

    async def _send(self, step: Step) -> None:
        async def check_names() -> None:
            await self._remote.check_links_known(await self._remote.check_shared(step.path, entry))

        async def after_upload() -> None:
            await check_names()
            self._check.still_allowed(step.path)

        assert step.local and step.remote and step.synced
        entry, place = self._remote.entry(step.path, step.remote), self._local.on_disk(step.path)
        unfinished, was = self._folder.origin.unfinished, step.synced.local
        async with AsyncExitStack() as stack:
            data, mtime_ns = await self._open(step, stack)
            (file := self._grid.file(entry.write_cap)).expect_edit()  # The checks take a round trip anyway.
            logs = await self._check.spent_logs(step.path)
            await self._check.own_database(step, entry, logs.values())
            starts = [await databases.start_on_grid(self._grid, log) or b"" for log in logs.values()]
            if self._remote.is_hard_linked(entry) or not all(map(names_its_checkpoint, starts)):
                return await self._send_apart(step, entry, data, mtime_ns, logs)
            if suspicion := self._suspicions.of(step, place, is_open=(is_open := self._may_be_open(place))):
                await stack.enter_async_context(self._keeping_replaced(step, entry, suspicion))
            elif not is_open:
                self._note_work(step)
            is_part = unfinished.has(step.path, step.remote.identity, was.content)
            if is_part := is_part and self._is_unfinished(place, step.local):
                unfinished.note(step.path, step.remote.identity, was.content, step.local.content)
            with self._sending(step.path, step.local):
                await self._flush()
                await check_names()
                with self._remote.doubting(step.remote.identity):
                    version = step.remote.content.decode()
                    saved = await file.replace(
                        data,
                        if_version=version,
                        mtime_ns=mtime_ns,
                        after_upload=after_upload,
                        progress=partial(self.meter.note_sent, step),
                    )
        unfinished.note_saved(step.path, step.remote.identity, step.local.content, is_unfinished=is_part)
        self._folder.origin.sent.note(step.path, step.remote.identity, step.local.content)
        self._remote.note(step.remote.identity, saved, step.remote.revival)
        self._suspicions.note_sent(step.remote.identity, saved.last_change.encode(), is_open=is_open)
        await self._agree_on_save(step, entry, step.local, node_of(entry, saved.last_change, step.remote.revival))
        # A save holds no time before 1970, so such a one is left to be sent as a change of time.
        self._record.put_times({step.path: Times(max(0, mtime_ns), saved.modified_ns)})

    async def _send_apart(self, step: Step, entry: Entry, data: Data, mtime_ns: int, logs: dict[str, Entry]) -> None:
        """The folder shows a hard link's names as separate files, so the edited one gets a file of its own.

        So does a database whose spent `logs` DuckDB would play twice, since only names can change in one save.
        """

        async def check() -> None:
            await self._remote.check_shared(step.path, entry)
            self._check.still_allowed(step.path)
            with self._remote.doubting(seen.identity):
                if (await self._grid.file(entry.write_cap).stat()).last_change != seen.content.decode():
                    raise ChangedError
            if await self._check.spent_logs(step.path) != logs:
                raise ChangedError

        async def take_name(rows: Rows, new: Entry) -> None:
            old = await rows.found(entry.name, entry)
            await rows.set(entry.name, new.but(mode=old.mode))
            await rows.trash(old)  # Its other names may have gone meanwhile.
            for log in logs.values():
                await rows.trash(await rows.found(log.name, log))
                await rows.set(log.name, None)

        assert step.local and step.remote
        seen, holder = step.remote, self._remote.holder(step.path)
        check_holder = partial(self._remote.check_shared, parent := parent_of(step.path), self._remote.entries[parent])
        new = holder.new_entry(entry.name, Kind.FILE, entry.mode)
        with self._sending(step.path, step.local), self._remote.changing(holder):
            await self._flush()
            await check()
            saved = await upload(holder, new, data, mtime_ns, take_name, check)
        self._remote.note(identity_of(new.write_cap), saved)
        await check_holder()
        self._agree(step, step.local, node_of(new, saved.last_change))
        self._record.put(dict.fromkeys(logs))
        self._record.put_times({step.path: Times(mtime_ns, mtime_ns)})
        await self._claim_if_database(step.path, new)

    async def _claim_if_database(self, path: str, new: Entry) -> None:
        """So that a program which only reads it on a mount does not take it from the folder that has made it."""
        if new.kind is Kind.FILE and databases.is_database(self._local.on_disk(path)):
            await claim(self._grid.file(new.write_cap), Side.FOLDERS)

    @asynccontextmanager
    async def _keeping_replaced(self, step: Step, entry: Entry, suspicion: Suspicion) -> AsyncIterator[None]:
        """Around a save, which waits if there is no room for the copy.

        Emptying a file makes just that room. So its copy may follow the save, and is on this disk meanwhile.
        """

        async def keep(content: str) -> None:
            copy = await undoing.keep(self._grid, self._remote.holder(step.path), entry, content, suspicion)
            kept = node_of(copy)
            self._folder.origin.note_trashing(key_of(copy.name, kept), time.time(), remote.identity, kept.identity)
            self._suspicions.note_kept(step)

        assert step.local and step.remote
        place, held = self._local.on_disk(step.path), ""
        with ExitStack() as stack:
            async with self._fetched(step.path, entry, place) as (incoming, _, remote):
                if remote.content != step.remote.content:
                    raise ChangedError
                try:
                    await keep(incoming)
                except undoing.NoRoomError:
                    if step.local.size:
                        raise
                    await _make_durable(held := stack.enter_context(self._folder.replaced.holding(incoming, place)))
            try:
                self._check.place(step)
                yield
            except (*_NOT_SAVED, ConflictError):
                if held:
                    os.unlink(held)
                raise
            self._record.note_saved(step.path)
            if held:
                await keep(held)
                os.unlink(held)

    def _note_work(self, step: Step) -> None:
        self._folder.origin.recent.note_work(undoing.worked_s(step, self._record))

    async def _agree_on_save(self, step: Step, entry: Entry, sent: Local, saved: Remote) -> None:
        self._remote.announce(saved.identity)
        # It may have left the share during the save. Unrecorded, the edit beats that deletion.
        await self._remote.check_shared(step.path, entry)
        self._agree(step, sent, saved)

    async def _add_remote(self, step: Step) -> None:
        @asynccontextmanager
        async def opened() -> AsyncIterator[Data]:
            if size <= SMALL_BYTES:  # It may have waited for its batch.
                self._check.place(step)
                self._check.still_allowed(step.path)
            yield data
            if size > LARGE_BYTES:  # The directory may have left the share during the upload.
                await self._check.no_log_to_meet(step.path)
                await check_holder()
                self._check.still_allowed(step.path)

        assert step.local
        if step.contents and await self._trees.add(step):
            return
        if step.synced and step.local.kind is Kind.DIRECTORY:  # A new one would keep the old from coming back.
            await self._following.check(step.path, step.synced.remote)
        size, unfinished = step.local.size, self._folder.origin.unfinished
        holder, place = self._remote.holder(step.path), self._local.on_disk(step.path)
        name, found, version = os.path.basename(place), os.lstat(place), ""
        check_holder = partial(self._remote.check_shared, parent := parent_of(step.path), self._remote.entries[parent])
        with ExitStack() as stack:
            data, mtime_ns = await self._open(step, stack) if step.local.kind is Kind.FILE else (b"", 0)
            if size <= SMALL_BYTES and not isinstance(data, bytes):  # So that hundreds can wait with no file open.
                data = data.read(size)
                stack.close()
            await self._check.no_log_to_meet(step.path)
            if not is_small_addition(step):
                await check_holder()
            self._check.place(step)
            self._check.still_allowed(step.path)
            if is_part := step.local.kind is Kind.FILE and self._is_unfinished(place, step.local):
                unfinished.note(step.path, "", step.local.content)
            elif step.local.kind is Kind.FILE:
                self._note_work(step)
                self._folder.origin.recent.note_arrival(step.path)
            stack.enter_context(self._remote.changing(holder))
            self._begin_sending(step.path, step.local)
            await self._flush()
            if step.local.kind is Kind.SYMLINK:
                entry = await holder.symlink(name, os.fsdecode(step.local.content))
            elif step.local.kind is Kind.DIRECTORY:
                entry = await holder.add_empty(name, Kind.DIRECTORY, system.mode_of(found))
            else:
                new = Upload(
                    name, opened, system.mode_of(found), mtime_ns, progress=partial(self.meter.note_sent, step)
                )._replace(on_saved=partial(self._trees.note_first_content, step))
                if size > RESUMABLE_BYTES and self._grid.folder:
                    entry = await create_resumably(holder, new, self._grid.folder, replace=False)
                elif size <= SMALL_BYTES:
                    entry = await self._copier.create(holder, new, check_holder)
                else:
                    entry = await holder.create_one(new, replace=False)
                file = self._grid.file(entry.write_cap)
                if (saved := file.last_seen or await file.stat()).sequence == entry.sequence:
                    self._remote.note(identity_of(file.cap), saved)
                    version = saved.last_change
        unfinished.note_saved(step.path, node_of(entry).identity, step.local.content, is_unfinished=is_part)
        self._folder.origin.sent.note(step.path, node_of(entry).identity, step.local.content)
        self._folder.origin.note_added(step.path, node_of(entry).identity)
        await check_holder()
        self._record.put({step.path: Synced(step.local, node_of(entry, version))})
        self._record.put_times({step.path: Times(mtime_ns if step.local.kind is Kind.FILE else None, mtime_ns)})
        await self._claim_if_database(step.path, entry)

    async def _remove_remote(self, step: Step) -> None:
        assert step.remote
        entry, holder = self._remote.entry(step.path, step.remote), self._remote.holder(step.path)
        if not isinstance(holder.cap, WriteCap):  # What may only be read is fetched again.
            return await self._merge(step)
        await self._check.movable_on_grid(step, entry)
        await self._check.only_name(parent_of(step.path))
        await self._remote.check_shared(step.path, entry)
        if is_link := entry.kind is Kind.DIRECTORY and not entry.counted:
            await self._undo_deletions_in(step.path)
        with self._remote.changing(holder), self._remote.doubting(step.remote.identity):
            (now,) = await self._remote.find([(holder.cap, entry.name)])
            if now != entry or self._local.kind_now(step.path) is not (step.local.kind if step.local else None):
                raise ChangedError
            self._check.place(step)
            self._trashing.note_removal(step.path, gone_s := self._local.gone_by_s(step.path))
            if not BY_RSYNC.fullmatch(entry.name):  # A restore's own scratch file is not to come back.
                # A replaced tree may hold work that is newer than the backup which has taken its name.
                kept = step.remote.identity if step.below and lies_in_replaced(step.path) else ""
                self._folder.origin.note_trashing(key_of(step.path, step.remote), gone_s, copy=kept)
            with suppress(FileNotFoundError):  # Another device has removed it too.
                if step.below or (entry.kind is Kind.FILE and entry.counted):
                    self._record.begin(step.path, Attempt(trashed=True))
                    await self._flush()
                if step.below:
                    await self._trashing.remove(step.path, entry)
                elif entry.kind is Kind.FILE and entry.counted:  # A link's file lives on elsewhere, with any edit.
                    await remove_unless_changed(holder, entry, step.remote.content.decode())
                else:
                    await holder.remove(entry.name, seen=entry, recursive=is_link)  # It never enters a link.
        if is_link:
            self._record.move(step.path, None)
        self._record.put(dict.fromkeys((step.path, *step.below)))

    async def _undo_deletions_in(self, link: str) -> None:
        """A slow `rm -r` of a link looks at first like the deletion of some of its files, and that was followed."""
        if followed := self._folder.origin.recent.deletions_up_to(self._local.gone_by_s(link), MUCH_S):
            await undoing.bring_back(self._remote, followed, self._folder, self._local, link)

    async def _move_remote(self, step: Step) -> None:
        assert step.remote
        await self._check.movable_on_grid(step, entry := self._remote.entry(step.path, step.remote))
        await self._check.link_leads_on(entry)
        name = os.path.basename(self._local.on_disk(to := step.to))
        source, target = self._remote.holder(step.path), self._remote.holder(to)
        trail = (self._grid.path(self._remote.top) / parent_of(to)).trail
        ends = {step.path: entry, parent_of(to): self._remote.entries[parent_of(to)]}
        await self._check.no_log_to_meet(step.to)
        leaves, copies = False, Copies()
        if source.cap != target.cap:
            place = (top := self._grid.path(self._remote.top)) / step.path
            try:
                leaves = leaves_share(left := await place.parent.trail(), entered := await trail())
                await check_arrival(place, left, top / to, entered)
            except PathError:  # If either end has been moved, this has the grid read again.
                await together((self._remote.check_shared(*end) for end in ends.items()), 2)
                raise
        await together((self._remote.check_shared(*end) for end in ends.items()), 2)
        with self._remote.changing(source), self._remote.changing(target):
            old, new = await self._remote.find([(source.cap, entry.name), (target.cap, name)])
            if not (old and old.names_same(entry)):
                raise ChangedError
            was_shared = step.is_replaced and (old.given or self._remote.has_shared_within(step.path))
            second = new if new and new.names_same(entry) else None  # Then its key has left the share already.
            self._record.begin(step.path, Attempt(to=step.to, is_copied=leaves and not second))
            await self._flush()
            if not (second and await legacy.resume_move(source, old, target, second)):
                on_copied = None if second else copies.update
                await source.rename(
                    entry.name, target, name, replace=False, leaves_share=leaves, on_copied=on_copied, trail=trail
                )
        if not step.is_replaced:
            self._note_work(step)
        elif was_shared:
            log.warning(
                "another directory has taken the name %r, and is not shared as the old one was."
                " Caps that were handed out stay with the old one, which is now %r",
                step.path,
                step.to,
            )
        if copies:
            self._move_skips(step)
        moved = self._record.move(step.path, step.to)
        if copies:
            self._record.put({to + path[len(step.path) :]: _as_copied(node, copies) for path, node in moved.items()})

    def _move_skips(self, step: Step) -> None:
        """A skipped directory is followed by its identity, which its copy does not have."""
        if inside := [at for at in read_choices(self._folder.top).skipped if is_within(at, [step.path])]:
            with changing_choices(self._folder.top) as choices:
                choices.skipped = {at: one for at, one in choices.skipped.items() if at not in inside}
                choices.skip([step.to + at[len(step.path) :] for at in inside])

    async def _mode_remote(self, step: Step) -> None:
        assert step.local and step.remote
        entry, holder = self._remote.entry(step.path, step.remote), self._remote.holder(step.path)
        await self._remote.check_shared(step.path, entry)
        self._record.begin(step.path, Attempt(executable=step.local.executable))
        await self._flush()
        with self._remote.changing(holder):
            await holder.set_attributes(
                entry.name, mode=_with_execute(entry.mode, step.local.executable), same_as=entry
            )
        self._record.put({step.path: Synced(step.local, replace(step.remote, executable=step.local.executable))})

    async def _flush(self) -> None:
        """Puts an attempt on disk before it can take effect. Steps that get here together share that."""
        await asyncio.sleep(0)
        self._folder.origin.flush()

    def _begin_sending(self, path: str, local: Local) -> None:
        self._record.begin(path, Attempt(sent=replace(local, stamp="", settled=False)))

    @contextmanager
    def _sending(self, path: str, local: Local) -> Iterator[None]:
        """Around a save. One that is known not to have arrived leaves no doubt about what the edit was made on."""
        is_first = path not in self._record.attempts
        self._begin_sending(path, local)
        try:
            yield
        except _NOT_SAVED:
            if is_first:
                self._record.forget_attempts(path)
            raise

    async def _open(self, step: Step, stack: ExitStack | AsyncExitStack) -> tuple[IO[bytes], int]:
        """The content that the plan saw, or else `ChangedError`, now or while it is read. And its time.

        A database that is unlocked now, and has not changed since it was scanned, was scanned between transactions.
        """
        assert step.local
        is_wanted = partial(self._check.wanted, step.path)
        if copy := self._copies.get(step.path):
            checked = Checked(stack.enter_context(open_file(copy)), step.local.size, step.local.content, is_wanted)
            return cast(IO[bytes], checked), os.lstat(copy).st_mtime_ns
        seen, place, deadline = step.local, self._local.on_disk(step.path), system.now() + WRITER_S
        is_database = databases.is_database(place)
        while (still_open := not is_database and self._may_be_open(place)) and system.now() < deadline:
            await asyncio.sleep(WRITER_S / 40)
        self._check.place(step)
        if not os.path.isfile(place):
            raise ChangedError
        if still_open and not step.synced and BY_RSYNC.fullmatch(os.path.basename(place)):
            raise ChangedError("rsync is still writing it, and will give it another name")
        if databases.is_unfinished(place):
            raise ChangedError(databases.IN_USE)
        file = stack.enter_context(open_file(place, buffering=0))
        if stamp_of(found := os.lstat(place)) != seen.stamp and not still_open:
            raise ChangedError
        checked = Checked(file, seen.size, seen.content, is_wanted)
        return cast(IO[bytes], checked), found.st_mtime_ns

    async def _read_finished(self, step: Step) -> bytes:
        """The content of a new small file that needs no more care than that, or else `ChangedError`."""
        assert step.local
        await self.throttle.admit(step)
        with ExitStack() as stack:
            content = (await self._open(step, stack))[0].read(step.local.size)
        self._check.still_allowed(step.path)
        place = self._local.on_disk(step.path)
        if starts_database(content[: len(SQLITE_MAGIC)]) or self._is_unfinished(place, step.local):
            raise ChangedError
        return content

    def _may_be_open(self, place: str) -> bool:
        """Where the system does not tell, a write in the last moments is the only sign."""
        if (is_open := self._local.is_being_written(place)) is None:
            with suppress(OSError):
                return abs(time.time() - os.lstat(place).st_mtime) < WRITER_S
        return bool(is_open)

    def _is_unfinished(self, place: str, seen: Local) -> bool:
        """A program may have closed it since `_open` settled for what the scan saw."""
        return self._may_be_open(place) or stamp_of(os.lstat(place)) != seen.stamp

    # ---- Changing the folder ----

    async def _fetch(self, step: Step) -> None:
        assert step.remote
        entry, mine = self._remote.entry(step.path, step.remote), step.local
        assert entry.cap
        place = self._local.on_disk(step.path) if mine else self._new_place(step.path)
        self._check.place(step)
        if await self._check.left_out(step.path, entry):
            return
        logs = self._check.removed_logs(step.path) if mine else []
        for removal in logs:
            self._check.no_side_file(removal)
        if mine:
            if not logs:
                self._folder.check_free(place, mine)
        elif os.path.lexists(place):
            raise _taken(self._local.kind_now(step.path))
        else:
            databases.check_no_stray_log(place)
        fetched = self._fetched(step.path, entry, place if mine else None)
        async with self._asking_for_old(step) as asking, fetched as (incoming, theirs, remote):
            backing = await asking
            if mine and backing != NEEDLESS and await _starts_with(incoming, mine):
                backing = NEEDLESS
            if theirs.size and may_start_database(databases.start_of(incoming)):
                # It was fetched between transactions if none is under way now, and it has not changed since.
                await self._check.idle_on_grid(step.path, entry)
                with self._remote.doubting(remote.identity):
                    if (await self._grid.file(entry.cap).stat()).last_change != remote.content.decode():
                        raise ChangedError
            self._check.place(step)
            for removal in logs:  # Only now, since the folder's database lacks their commits.
                await self.run(removal)
            if mine:
                attributes.take_over(incoming, place)
            else:
                attributes.inherit(incoming, os.path.dirname(place), entry.mode & 0o777 | 0o600)
            theirs = replace(theirs, executable=bool(os.lstat(incoming).st_mode & stat.S_IXUSR))
            mtime_ns = os.lstat(incoming).st_mtime_ns
            await self._install(step, place, incoming, theirs, remote, backing)
            if not os.path.lexists(incoming):  # It has been put in place.
                self._record.put_times({step.path: Times(mtime_ns, mtime_ns)})

    @asynccontextmanager
    async def _asking_for_old(self, step: Step) -> AsyncIterator[Awaitable[Backing]]:
        """Around a fetch, so that asking whether the grid can give back what that replaces takes no extra time."""

        async def ask() -> Backing:
            if not (step.local and step.synced) or has_changed(step.local, step.synced.local):
                return NEEDLESS  # Nothing is replaced.
            return await self._following.backing(step.path, step.synced.remote)

        try:
            yield (task := asyncio.create_task(ask()))
        finally:
            await stop([task])

    @asynccontextmanager
    async def _fetched(self, path: str, entry: Entry, like: str | None) -> AsyncIterator[tuple[str, Local, Remote]]:
        """The grid's file as a temporary one. It takes any shared parts from the file `like`."""
        assert entry.cap
        incoming, identity = self._folder.new_incoming(), identity_of(entry.cap)

        async def in_turn(snapshot: Snapshot) -> tuple[Local, Remote]:
            async with self._large_fetches if snapshot.size > SMALL_BYTES and not like else nullcontext():
                return await download(snapshot)

        async def download(snapshot: Snapshot) -> tuple[Local, Remote]:
            await self._remote.check_shared(
                path, entry
            )  # Only now, so that this version was saved while it was shared.
            with suppress(FileNotFoundError):
                os.unlink(incoming)
            await self.binning.make_room(snapshot.size - self._disk.spare_bytes(snapshot.size))
            with ExitStack() as stack:
                self.meter.note_fetched(path, 0, snapshot.size)
                note_written = stack.enter_context(self._disk.taking(snapshot.size))
                self.throttle.note_fetched(snapshot.size)
                out = stack.enter_context(open(incoming, "xb", opener=_creating(entry.mode & 0o777 | 0o600)))
                parts = stream_like(snapshot, stack.enter_context(open_file(like))) if like else snapshot.stream()
                async with aclosing(parts):
                    async for part in parts:
                        await asyncio.to_thread(out.write, part)
                        note_written(len(part))
                        self.meter.note_fetched(path, out.tell(), snapshot.size)
                node = await asyncio.to_thread(_finish, out, entry.modified_ns(snapshot.stat))
            remote = node_of(entry, snapshot.stat.last_change, snapshot.header.section(Tag.REVIVAL))
            self._remote.note(identity, snapshot.stat, remote.revival)
            return node, remote

        try:
            with self._remote.doubting(identity):
                theirs, remote = await self._grid.file(entry.cap).look(in_turn)
            yield incoming, theirs, remote
        finally:
            with suppress(FileNotFoundError):
                os.unlink(incoming)

    async def _install(
        self, step: Step, place: str, incoming: str, theirs: Local, remote: Remote, backing: Backing
    ) -> None:
        mine, was = step.local, step.synced.local if step.synced else None
        if step.synced and is_revived(remote, step.synced.remote):
            raise ChangedError
        if mine:
            await _make_durable(place)
            self._check.place(step)
        if mine and mine.content == theirs.content:
            return self._agree(step, mine, remote)
        if mine and was and was.content == theirs.content:
            # The grid has nothing that this device has not had, so the folder's content is a plain edit of it.
            return self._agree(step, replace(mine, content=theirs.content, stamp="", settled=False), remote)
        is_half = await self._may_be_half_restored(step, place, theirs, remote)
        is_own = bool(mine) and await self._is_own_start(step, place, theirs, remote)
        if is_half and not is_own and self._folder.origin.sent.has(step.path, remote.identity, theirs.content):
            is_own = True
            if theirs.size:  # It was closed, so the member may have meant it.
                self._check.unmounted(step.path)
                await _make_durable(kept := self._folder.set_aside(incoming, place))
                log.warning("%r is restored; the shorter one before it is now %r", step.path, os.path.basename(kept))
        if mine and is_own:
            self._folder.origin.note_added(step.path, remote.identity)
            # With no size, since there is nothing in it to keep.
            return self._agree(step, replace(mine, content=theirs.content, size=0, stamp="", settled=False), remote)
        self._check.unmounted(step.path)
        if mine and step.synced and not has_changed(mine, was) and not is_half:
            with self._forgetting(step, _agreement(step, mine, step.synced.remote), _agreement(step, theirs, remote)):
                self._folder.replace(place, mine, incoming, theirs.content, backing=backing)
            await _make_durable(place)
            return self._agree(step, theirs, remote)
        if mine:
            await self._set_aside(step)
            theirs = replace(theirs, executable=_set_execute(incoming, remote.executable))
        self._folder.origin.recent.note_arrival(step.path)
        with self._forgetting(step, Synced(theirs, remote)):
            self._folder.add(incoming, place)
        await _make_durable(place)
        self._record.put({step.path: Synced(theirs, remote)})

    async def _is_own_start(self, step: Step, place: str, theirs: Local, remote: Remote) -> bool:
        """Whether the grid has only a start of this file that this device has sent, and a restored record lacks."""
        is_known = step.synced and step.synced.remote.identity == remote.identity
        if is_known or not self._folder.origin.unfinished.has(step.path, remote.identity, theirs.content):
            return False
        return await _starts_with(place, theirs)

    async def _may_be_half_restored(self, step: Step, place: str, theirs: Local, remote: Remote) -> bool:
        """Whether the grid has a new file that is only the start of one which a restore has brought back.

        An earlier try at that restore may have left it, or someone may have made it so. Both are kept.
        """
        mine, was = step.local, step.synced
        if not (mine and was and was.remote.is_unproven) or was.remote.identity == remote.identity:
            return False
        return theirs.size < mine.size and await _starts_with(place, theirs)

    async def _add_local(self, step: Step) -> None:
        assert step.remote
        entry, place = self._remote.entry(step.path, step.remote), self._new_place(step.path)
        if await self._check.left_out(step.path, entry):
            return
        inside, _ = await asyncio.gather(self._trees.still_there(step), self._check.around(step, step.path))
        self._check.place(step)
        try:
            if entry.kind is Kind.SYMLINK:
                os.symlink(entry.target, place)
            else:
                os.mkdir(place, entry.mode & 0o777 | 0o700)
        except FileExistsError:
            raise _taken(self._local.kind_now(step.path)) from None
        places = make_directories({step.path: place}, inside)
        agreed = {
            path: Synced(Local(node.kind, node.content, local_identity_of(at, os.lstat(at))), node)
            for path, node in ((step.path, step.remote), *step.directories)
            if (at := places.get(path))
        }
        await _make_durable(*places.values())
        self._record.put(agreed)
        self._record.put_times(dict.fromkeys(agreed, Times(0, None)))

    async def _remove_local(self, step: Step) -> None:
        assert step.local
        backing = NEEDLESS
        if step.do is Do.REMOVE_LOCAL and step.synced:
            checks: list[Awaitable[Backing | None]] = [self._following.check(step.path, step.synced.remote)]
            checks += [self._following.backing(step.path, step.synced.remote)] if step.local.size else []
            backing = (await together(checks, 2))[-1] or NEEDLESS  # Side by side, they share their reads.
            await self._check.database_known(step.path)
        await self._check.around(step, step.path)
        place = self._local.on_disk(step.path)
        if step.local.kind is Kind.FILE:
            self._folder.check_free(place, step.local)
            databases.remove_spent_side_files(place)
            self._folder.replace(place, step.local, backing=backing)
        elif step.local.kind is Kind.DIRECTORY:
            for path in (child_of(step.path, name) for name in LITTER):
                if is_litter(path, self._local.nodes.get(path)):
                    os.unlink(self._local.on_disk(path))
            os.rmdir(place)
        elif os.fsencode(os.readlink(place)) == step.local.content:
            os.unlink(place)
        else:
            raise ChangedError
        await _make_durable(place)
        self._record.put({step.path: None})

    async def _evict(self, step: Step) -> None:
        """The folder's copy goes only while the grid has that very version."""
        assert step.remote
        if (entry := self._remote.entry(step.path, step.remote)).kind is Kind.FILE and entry.cap:
            with self._remote.doubting(step.remote.identity):
                if (await self._grid.file(entry.cap).stat()).last_change != step.remote.content.decode():
                    raise ChangedError
        with self._forgetting(step):
            await self._remove_local(step)

    async def _move_local(self, step: Step) -> None:
        if (entry := self._remote.entries.get(step.to)) and await self._check.left_out(step.to, entry):
            return
        await self._check.around(step, step.to)
        await self._check.movable(step.path)
        self._check.place(step)
        source, target = self._local.on_disk(step.path), self._new_place(step.to)
        if is_list(step.path) and (was := step.synced):  # Its lines must not seem to be removed by the member.
            self._record.put({step.path: Synced(was.local, replace(was.remote, content=UNKNOWN))})
        self._record.begin(step.path, Attempt(followed=step.to))
        await self._flush()
        self._check.place(step)
        databases.remove_spent_side_files(source)
        try:
            self._folder.add(source, target)
        except FileExistsError:
            raise _taken(self._local.kind_now(step.to)) from None
        await _make_durable(source, target)
        self._record.move(step.path, step.to)

    async def _mode_local(self, step: Step) -> None:
        assert step.local and step.remote
        self._check.place(step)
        place = self._local.on_disk(step.path)
        if stamp_of(os.lstat(place)) != step.local.stamp:
            raise ChangedError
        executable = _set_execute(place, step.remote.executable)
        await _make_durable(place)
        self._record.put({step.path: Synced(replace(step.local, executable=executable, settled=False), step.remote)})

    async def _set_aside(self, step: Step) -> None:
        assert step.local
        await self._check.movable(step.path)
        self._check.place(step)
        place = self._local.on_disk(step.path)
        if step.local.kind is Kind.FILE:
            self._folder.check_free(place, step.local)
        with self._forgetting(step):
            kept = os.path.basename(self._folder.set_aside(place))
        log.warning("%r was changed on both sides; this device's is now %r", step.path, kept)

    async def _move_aside(self, step: Step) -> None:
        await self._check.around(step, TOP)
        await self._check.movable(step.to)
        self._check.place(step)
        await _make_durable(kept := self._folder.set_aside(self._local.on_disk(step.to)))
        self._record.move(step.path, None)
        log.warning("%r was renamed on both sides; this device's is now %r", step.path, os.path.basename(kept))

    # ---- Changing only the record ----

    async def _confirm(self, step: Step) -> None:
        """The grid's file has changed. That is this device's doing only if it holds, or began with, what was sent."""
        if any(attempt.trashed for attempt in self._record.attempts.get(step.path, ())):
            if holder := self._remote.entries.get(parent := parent_of(step.path)):
                await self._remote.check_shared(parent, holder)
            if holder and holder.kind is Kind.DIRECTORY and step.synced:
                await self._trashing.confirm(step.path)
            return self._record.forget_attempts(step.path)
        assert step.remote
        entry, known = self._remote.entry(step.path, step.remote), self._remote.stats.get(step.remote.identity)
        attempts = self._record.attempts.get(step.path, ())
        if not attempts and is_recreated(step.local, step.remote, step.synced):
            return await self._compare_with_removed(step, entry)
        sent = {one.sent.content: one.sent for one in attempts if one.sent and one.sent.kind is Kind.FILE}
        was = step.synced
        if not (known and known.version) or any(local.size == known.size for local in sent.values()):
            like = self._local.on_disk(step.path) if step.local and step.local.kind is Kind.FILE else None
            async with self._fetched(step.path, entry, like) as (_, theirs, remote):
                if step.synced and is_revived(remote, step.synced.remote):
                    raise ChangedError
            if theirs.content in sent:
                return await self._agree_on_save(step, entry, sent[theirs.content], remote)
        if not (step.remote.revival or (was and was.remote.identity == step.remote.identity)):
            for first in sent.values():
                if self._folder.origin.first_contents.has(step.path, step.remote.identity, first.content):
                    edited = replace(step.remote, content=UNKNOWN, executable=first.executable)
                    return await self._agree_on_save(step, entry, first, edited)
        if was and step.local and has_changed(step.local, was.local):
            # The save may have arrived, and been undone. So even the last agreed content is now a colleague's edit.
            self._record.put({step.path: Synced(replace(was.local, content=UNKNOWN, settled=False), was.remote)})
        self._record.forget_attempts(step.path)

    async def _compare_with_removed(self, step: Step, entry: Entry) -> None:
        assert step.synced
        async with self._fetched(step.path, entry, None) as (_, theirs, remote):
            if is_revived(remote, step.synced.remote):
                raise ChangedError
        self._record.put({step.path: after_comparing(step.synced, theirs.content, remote)})

    async def _leave_link(self, step: Step) -> None:
        """Unless its share has ended, or the record proves no deletion, its files then go as any that were deleted."""
        assert step.synced
        was = replace(link := step.synced.remote, is_link=False)
        is_succeeded = self._remote.tree.leads_on(step.path, was.identity)
        if not is_succeeded and (was.is_unproven or await has_ended(self._grid, link)):
            was = replace(was, content=ENDED)
        self._record.put({step.path: Synced(step.synced.local, was)})

    async def _move_record(self, step: Step) -> None:
        self._record.move(step.path, step.to)

    async def _merge(self, step: Step) -> None:
        self._record.move(step.path, None)

    @contextmanager
    def _forgetting(self, step: Step, *outcomes: Synced) -> Iterator[None]:
        """Around a change that must never be taken for the member's own.

        If it is cut off, the one of the `outcomes` that the folder shows is recorded. Otherwise the sides are compared.
        """
        if forgotten := self._record.move(step.path, None, [Attempt(agreed=outcome) for outcome in outcomes]):
            self._record.flush()
        try:
            yield
        except OSError:
            self._record.put(forgotten)
            raise

    def _agree(self, step: Step, local: Local, remote: Remote) -> None:
        self._record.put({step.path: _agreement(step, local, remote)})

    def _new_place(self, path: str) -> str:
        return os.path.join(self._local.on_disk(parent_of(path)), self._remote.spelling(path))


def _agreement(step: Step, local: Local, remote: Remote) -> Synced:
    """On the content alone. A change of mode stays to be seen."""
    if was := step.synced:
        settled = local.settled and local.executable == was.local.executable
        local = replace(local, executable=was.local.executable, settled=settled)
        remote = replace(remote, executable=was.remote.executable)
    return Synced(local, remote)


def _taken(kind: Kind | None) -> OSError:
    return ChangedError() if kind else PathError("the grid has it, but this disk cannot tell it from another name")


def _with_execute(mode: int, executable: bool) -> int:
    return mode | stat.S_IXUSR | (mode & 0o044) >> 2 if executable else mode & ~0o111


def _set_execute(place: str, executable: bool) -> bool:
    """Returns what the disk has made of it."""
    with suppress(PermissionError):  # FAT keeps no modes.
        os.chmod(place, _with_execute(stat.S_IMODE(os.lstat(place).st_mode), executable))
    return bool(os.lstat(place).st_mode & stat.S_IXUSR)


def _creating(mode: int) -> Callable[[str, int], int]:
    return lambda path, flags: os.open(path, flags, mode)


def _finish(out: IO[bytes], mtime_ns: int) -> Local:
    """Puts a fetched file on disk. Otherwise a power cut could empty it, which would then be sent as an edit."""
    out.flush()
    os.fsync(out.fileno())
    out.close()
    digest = digest_of(out.name, size := os.path.getsize(out.name))
    with suppress(OSError, OverflowError):  # Not every disk holds every time.
        os.utime(out.name, ns=(mtime_ns, mtime_ns))
    found = os.lstat(out.name)
    return Local(Kind.FILE, digest, local_identity_of(out.name, found), bool(found.st_mode & stat.S_IXUSR), size)


async def _starts_with(place: str, start: Local) -> bool:
    return await asyncio.to_thread(digest_of, place, start.size) == start.content


async def _make_durable(*places: str) -> None:
    await asyncio.to_thread(make_durable, places)


def _as_copied(node: Synced, copies: Copies) -> Synced:
    """For what has left a share. If a colleague had changed it, the copy's version differs from the record's too."""
    if node.remote.is_link or not (copy := copies.get(bytes.fromhex(node.remote.identity))):
        return node
    is_as_synced = node.remote.kind is Kind.FILE and node.remote.content == copy.original_version.encode()
    content = copy.version.encode() if is_as_synced else node.remote.content
    return Synced(node.local, replace(node.remote, identity=copy.cap.index.hex(), content=content))
