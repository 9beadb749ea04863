"""Making a slow emptying or restore undoable, and undoing it. `recent.py` says what is to be undone.

A deletion goes to the trash anyway. A save does not. So before one that may be a restore's, the version that it
replaces is put in the trash too, under a conflict name.
"""

import asyncio
import enum
import os
import time
from collections.abc import Mapping
from contextlib import aclosing, suppress
from functools import partial
from pathlib import Path

from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import EntryExistsError, NoSuchEntryError, NotDirectoryError, preparing
from tenfold.client.directory.names import fold, split_path
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trash.restoring import Restoring
from tenfold.client.directory.trees.items import Item, Place
from tenfold.client.directory.trees.walking import Walk
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.errors import ConflictError, NotFoundError, RefusedError
from tenfold.format.caps import WriteCap
from tenfold.format.refusal import Reason
from tenfold.frontends.sync.acting.uploading import upload
from tenfold.frontends.sync.disk.content import BLOCK_BYTES, ChangedError, digest_of, modified_ns, shares_block
from tenfold.frontends.sync.disk.folder import Folder, conflict_name
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.grid.grid_tree import node_of
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.memory.recent import PAUSE_S, Note, key_of, mark_of
from tenfold.frontends.sync.memory.record import Record
from tenfold.frontends.sync.planning.patience import goes_back
from tenfold.frontends.sync.planning.planner import Do, Step
from tenfold.frontends.sync.trees import TOP, Local, is_within

_AT_ONCE = 16
_OVERTAKEN = EntryExistsError, NoSuchEntryError, NotDirectoryError, NotFoundError


class Suspicion(enum.Enum):
    WEAK = enum.auto()
    """An earlier content, or a slow rewrite: mostly from an undo or a dump. Its copy gives way to saves."""
    STRONG = enum.auto()
    """Its copy counts as a removed file."""


class NoRoomError(RefusedError):
    """The quota cannot hold the copy."""

    reason = Reason.OVER_QUOTA


class Suspicions:
    """Which saves may be a restore's. Keeping a version costs an upload of all of it, so most are let through."""

    def __init__(self, record: Record) -> None:
        self._record = record
        self._sent: dict[str, tuple[bytes, bool]] = {}
        """By identity, the last version that this process has saved, and whether its file was still open."""
        self._kept: dict[tuple[str, bytes], float] = {}
        """When each content was kept, by its file's identity and its digest."""

    def of(self, step: Step, place: str, *, is_open: bool) -> Suspicion | None:
        assert step.local and step.remote and step.synced
        new, old, identity = step.local, step.synced.local, step.remote.identity
        version, was_open = self._sent.get(identity, (None, False))
        is_own = version == step.remote.content
        self._kept = {what: at for what, at in self._kept.items() if at > time.time() - PAUSE_S}
        if not old.size or (identity, old.content) in self._kept or (is_own and was_open and is_open):
            return None
        if goes_back(new, step.synced):
            return Suspicion.STRONG
        is_rewritten = is_open and _is_rewritten(place, new, old)
        may_have_had = self._record.has_had(step.path, new.content) or (
            self._record.has_unknown_past(step.path) and digest_of(place, old.size) != old.content
        )
        return Suspicion.WEAK if is_rewritten or may_have_had else None

    def note_kept(self, step: Step) -> None:
        assert step.remote and step.synced
        self._kept[step.remote.identity, step.synced.local.content] = time.time()

    def note_sent(self, identity: str, version: bytes, *, is_open: bool) -> None:
        self._sent[identity] = version, is_open


def _is_rewritten(place: str, new: Local, old: Local) -> bool:
    """A restore may be halfway through the file. A log only grows, and a disk image keeps most of its blocks."""
    if new.size < old.size:
        return True
    if old.size >= BLOCK_BYTES:
        return not shares_block(new.content, old.content)
    return digest_of(place, old.size) != old.content


def worked_s(step: Step, record: Record) -> float:
    """When a move, or the sending of a closed file, shows the member at work.

    A restored file has an earlier time, or else a content that its path has had.
    """
    if "/." in f"/{step.path}":  # rsync writes to hidden names.
        return 0
    if step.do is Do.MOVE_REMOTE:
        return time.time()
    if not (step.local and step.local.stamp) or record.has_had(step.path, step.local.content):
        return 0
    return modified_ns(step.local.stamp) / 1e9


async def keep(grid: Grid, holder: Directory, entry: Entry, place: str, suspicion: Suspicion) -> Entry:
    """Puts the file at `place` in the trash, as a conflict copy of the entry that never has a name. Returns that."""
    copy = holder.new_entry(conflict_name(entry.name, grid.peers.identity.name), Kind.FILE, entry.mode)
    trash = partial(Rows.trash, as_precaution=suspicion is Suspicion.WEAK)
    try:
        with preparing(), open(place, "rb") as data:
            await upload(holder, copy, data, os.lstat(place).st_mtime_ns, trash)
    except RefusedError as refusal:
        if not refusal.short_bytes:
            raise
        raise NoRoomError(
            "it may be a backup's, and your quota has no room to keep the version that it replaces. "
            "Make room, as with 'tenfold trash empty', or overwrite that version with 'tenfold put'"
        ) from refusal
    return copy


async def bring_back(
    remote: RemoteTree, owed: Mapping[str, Note], folder: Folder, local: LocalTree, top: str = TOP
) -> bool:
    """Takes these out of the trashes under `top`, unless a name is in use again. It may be cut off and repeated.

    Returns whether the trashes had any.
    """

    async def holder_of(item: Item) -> Directory:
        place = grid.path(remote.top) / "/".join(item.place.names)
        return grid.directory(await place.mkdir(parents=True, exist_ok=True))

    def is_owed(item: Item) -> bool:
        note, path = owed.get(_key_in_trash(item)), fold(item.path)
        return bool(note and (not note.only_if_here or (path in local.nodes and path not in remote.nodes)))

    async def restore(item: Item) -> None:
        note = owed[_key_in_trash(item)]
        if note.backed_up and await _put_back(remote, local, item.entry, note, folder.new_incoming()):
            return
        with suppress(*_OVERTAKEN), remote.changing(holder := await holder_of(item)):
            if item.inside:  # Restoring a directory would also bring back what others have removed from it.
                await Restoring(grid, item).put_back(holder, item.name)
            else:
                await Restoring(grid, item).run(partial(holder_of, item))

    tops = {at: remote.entries[at].cap for at in {top, *remote.tree.links} if is_within(at, [top])}
    places = (Place.of(cap)._replace(names=split_path(at, ())) for at, cap in tops.items() if isinstance(cap, WriteCap))
    walk = await Walk(grid := remote.grid).through(places)
    by_age = sorted((item for item in walk.items if item.label), key=lambda item: item.removed_us)
    latest = {(*item.place.names, item.name): item for item in by_age if is_owed(item)}
    for depth in sorted({len(names) for names in latest}):
        await each([item for names, item in latest.items() if len(names) == depth], restore, _AT_ONCE)
    if latest:
        remote.doubt_all(top, files=False)  # Directories may have been made on the way.
    return bool(latest)


async def _put_back(remote: RemoteTree, local: LocalTree, kept: Entry, note: Note, scratch: str) -> bool:
    """Makes a kept version its file's content again, if that has nothing but what the backup has."""

    async def download(snapshot: Snapshot) -> Stat:
        with open(scratch, "wb") as out:
            async with aclosing(snapshot.stream()) as parts:
                async for part in parts:
                    await asyncio.to_thread(out.write, part)
        return snapshot.stat

    def is_from_backup(path: str, size: int) -> bool:
        """It may have been sent when the restore was halfway through it."""
        digest, here = digest_of(scratch, size), local.nodes.get(path)
        is_restored = bool(here and mark_of(here.content) == note.backed_up)
        return mark_of(digest) == note.backed_up or (is_restored and digest_of(local.on_disk(path), size) == digest)

    path = next((at for at in remote.tree.paths_of(note.version_of) if at in remote.entries), None)
    if path is None:
        return False
    check = partial(remote.check_shared, path, entry := remote.entries[path])
    file = remote.grid.file(entry.write_cap)
    try:
        await check()
        now = await file.look(download)
        if not await asyncio.to_thread(is_from_backup, path, now.size):
            return False
        await remote.grid.file(kept.write_cap).look(download)
        await check()
        with open(scratch, "rb") as data, remote.doubting(note.version_of):
            await file.replace(data, if_version=now.version, mtime_ns=kept.mtime_ns, after_upload=check)
    except (ConflictError, NotFoundError, ChangedError):
        return False
    finally:
        Path(scratch).unlink(missing_ok=True)
    remote.suspect(note.version_of, unannounced=True)
    return True


def _key_in_trash(item: Item) -> str:
    return key_of("/".join([*item.place.names, item.name]), node_of(item.entry))
