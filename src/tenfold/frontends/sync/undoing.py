"""Making a slow emptying or restore undoable, and undoing it. `recent.py` says what is to be undone.

A deletion goes to the trash anyway. A save does not. So before one that may be a restore's, the version that it
replaces is put in the trash too, under a conflict name.
"""

import os
import time
from contextlib import suppress
from functools import partial

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import EntryExistsError, NoSuchEntryError, NotDirectoryError, preparing
from tenfold.client.directory.rows import Rows
from tenfold.client.directory.trash import Restoring
from tenfold.client.directory.walking import Item, Place, Walk
from tenfold.errors import NotFoundError
from tenfold.frontends.sync.content import digest_of, has_set_time, shares_block
from tenfold.frontends.sync.folder import conflict_name
from tenfold.frontends.sync.patience import goes_back
from tenfold.frontends.sync.planner import Do, Step
from tenfold.frontends.sync.recent import PAUSE_S, key_of
from tenfold.frontends.sync.record import Record
from tenfold.frontends.sync.remote import RemoteTree, node_of
from tenfold.frontends.sync.trees import Local
from tenfold.frontends.sync.uploading import upload
from tenfold.frontends.sync.workers import LARGE_BYTES

_AT_ONCE = 16
_OVERTAKEN = EntryExistsError, NoSuchEntryError, NotDirectoryError, NotFoundError


class Suspicions:
    """Which saves may be a restore's. Keeping a version costs an upload of all of it, so most are let through."""

    def __init__(self, record: Record) -> None:
        self._record = record
        self._sent: dict[str, tuple[bytes, bool]] = {}
        """By identity, the last version that this process has saved, and whether its file was still open."""
        self._kept: dict[tuple[str, bytes], float] = {}
        """When each content was kept, by its file's identity and its digest."""

    def may_be_restore(self, step: Step, place: str, *, is_open: bool) -> bool:
        assert step.local and step.remote and step.synced
        new, old, identity = step.local, step.synced.local, step.remote.identity
        version, was_open = self._sent.get(identity, (None, False))
        is_own = version == step.remote.content
        self._kept = {what: at for what, at in self._kept.items() if at > time.time() - PAUSE_S}
        if not old.size or (identity, old.content) in self._kept or (is_own and was_open and is_open):
            return False
        if goes_back(new, step.synced) or (is_open and _is_rewritten(place, new, old)):
            return True
        # `cp -r` gives old contents new times. So does an editor's undo, which must not send all of a large file.
        return self._record.has_had(identity, new.content) and not (is_own and old.size > LARGE_BYTES)

    def note_kept(self, step: Step) -> None:
        assert step.remote and step.synced
        self._kept[step.remote.identity, step.synced.local.content] = time.time()

    def note_sent(self, identity: str, version: bytes, *, is_open: bool) -> None:
        self._sent[identity] = version, is_open


def _is_rewritten(place: str, new: Local, old: Local) -> bool:
    """A restore may be halfway through the file. A log only grows, and a disk image keeps most of its blocks."""
    return new.size < old.size or not (
        shares_block(new.content, old.content) or digest_of(place, old.size) == old.content
    )


def is_work(step: Step) -> bool:
    """Whether a move, or the sending of a closed file, shows the member at work. A restore sets its files' times."""
    if "/." in f"/{step.path}":  # rsync writes to hidden names.
        return False
    return step.do is Do.MOVE_REMOTE or bool(step.local and step.local.stamp and not has_set_time(step.local.stamp))


async def keep(holder: Directory, entry: Entry, place: str) -> str:
    """Puts the file at `place` in the trash, as a conflict copy of the entry that never has a name. Returns its key."""

    copy = holder.new_entry(conflict_name(entry.name), Kind.FILE, entry.mode)
    with preparing(), open(place, "rb") as data:
        await upload(holder, copy, data, os.lstat(place).st_mtime_ns, Rows.trash)
    return key_of(copy.name, node_of(copy))


async def bring_back(remote: RemoteTree, keys: set[str]) -> None:
    """Takes these out of the trash. One whose name is in use again stays there. It may be cut off and repeated."""

    async def holder_of(item: Item) -> Directory:
        place = grid.path(remote.top) / "/".join(item.place.names)
        return grid.directory(await place.mkdir(parents=True, exist_ok=True))

    async def restore(item: Item) -> None:
        with suppress(*_OVERTAKEN), remote.changing(holder := await holder_of(item)):
            if item.inside:  # Restoring a directory would also bring back what others have removed from it.
                await holder.add_empty(item.name, Kind.DIRECTORY, item.entry.mode)
            else:
                await Restoring(grid, item).run(partial(holder_of, item))

    walk = await Walk(grid := remote.grid).through([Place.of(remote.top.write_cap())])
    by_age = sorted((item for item in walk.items if item.label), key=lambda item: item.removed_us)
    latest = {(*item.place.names, item.name): item for item in by_age if _key_in_trash(item) in keys}
    for depth in sorted({len(names) for names in latest}):
        await each([item for names, item in latest.items() if len(names) == depth], restore, _AT_ONCE)
    remote.take_hints(None)  # Directories may have been made on the way.


def _key_in_trash(item: Item) -> str:
    return key_of("/".join([*item.place.names, item.name]), node_of(item.entry))
