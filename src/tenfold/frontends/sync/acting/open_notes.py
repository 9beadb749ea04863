"""Telling colleagues who has an office document open, so that they need not make a conflict.

Office programs mark an open document by a lock file beside it. Those are never synced, since a dead one would lock
everybody out. So the folder puts a note on the document's entry instead, and renews it while the lock file is there.
A note only informs. It is its writer's word, holds up no save, and lapses if that device goes silent.
"""

import asyncio
import os
import socket
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from tenfold.client.directory.entry import MOST_OPEN_NOTES, Entry, OpenNote
from tenfold.client.directory.names import fold
from tenfold.client.directory.stored.rows import Rows
from tenfold.errors import TenfoldError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.frontends.sync.disk.content import ChangedError
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.trees import child_of, name_of, parent_of

LOOK_S = 1.0
LASTS_S = 900
_RETRY_S = 30


def document_of(lock: str, names: Iterable[str]) -> str:
    """Which of the names in its directory a lock file is for, if any. Word drops up to two letters of a long name."""
    if lock.startswith(".~lock.") and lock.endswith("#"):
        return lock[len(".~lock.") : -1] if lock[len(".~lock.") : -1] in names else ""
    if not lock.startswith("~$"):
        return ""
    found = [name for name in names if not name.startswith("~$") and lock[2:] in (name, name[1:], name[2:])]
    return min(found, key=len, default="")


class OpenNotes:
    """`lock_files` gives at least the paths that may be some. `wake` is called when `by_others` has changed."""

    def __init__(
        self, remote: RemoteTree, local: LocalTree, lock_files: Callable[[], Iterable[str]], wake: Callable[[], None]
    ) -> None:
        self._remote, self._local, self._lock_files, self._wake = remote, local, lock_files, wake
        grid = remote.grid
        place = os.fsencode(f"{socket.gethostname()}\0{grid.folder}\0{local.on_disk('')}")
        self._device = tagged_hash("open-note", grid.peers.key + place)[:4]
        self._seen: dict[str, tuple[OpenNote, ...]] = {}
        """Also of the directories that the tree has closed since."""
        self._retry_at_s: dict[str, int] = {}
        self.by_others: dict[str, list[str]] = {}

    async def run(self) -> None:
        while True:
            await asyncio.sleep(LOOK_S)
            now_s, here = self._remote.grid.peers.host.wall_us() // 10**6, self._open_here()
            self._note_others(now_s)
            own = {at: one for at, notes in self._seen.items() for one in notes if one.device == self._device}
            due = {at for at in here if at not in own or own[at].until_s < now_s + LASTS_S * 2 // 3}
            self._retry_at_s = {at: at_s for at, at_s in self._retry_at_s.items() if now_s < at_s}
            for path in (due | (own.keys() - here)) - self._retry_at_s.keys():
                self._retry_at_s[path] = now_s + _RETRY_S
                with suppress(TenfoldError, ChangedError):
                    await self._tell(path, now_s, is_open=path in here)

    def _open_here(self) -> set[str]:
        nodes, found = self._local.nodes, set[str]()
        for lock in self._lock_files():
            if name_of(lock).startswith(("~$", ".~lock.")) and lock in nodes:
                names = [name_of(at) for at in nodes.children(parent_of(lock)) if not nodes[at].skip]
                found |= {child_of(parent_of(lock), name) for name in [document_of(name_of(lock), names)] if name}
        return found

    def _note_others(self, now_s: int) -> None:
        entries = self._remote.entries
        seen = {at: notes for at, notes in self._seen.items() if at not in entries and at in self._remote.nodes}
        seen |= {at: entry.opened_by for at, entry in entries.items() if entry.opened_by}
        self._seen = {at: live for at, notes in seen.items() if (live := OpenNote.live(notes, now_s))}
        names = {
            at: sorted({one.name for one in notes if one.device != self._device}) for at, notes in self._seen.items()
        }
        if (others := {at: who for at, who in names.items() if who}) != self.by_others:
            self.by_others = others
            self._wake()

    async def _tell(self, path: str, now_s: int, *, is_open: bool) -> None:
        def noted(row: Entry | None) -> Entry | None:
            if not (row and entry and row.names_same(entry)):
                return row
            notes = [one for one in OpenNote.live(row.opened_by, now_s) if one.device != self._device]
            notes += [OpenNote(self._device, remote.grid.peers.identity.name, now_s + LASTS_S)] * is_open
            return row.but(opened_by=tuple(notes[-MOST_OPEN_NOTES:]))

        remote = self._remote
        if not (entry := remote.entries.get(path)):
            del self._retry_at_s[path]
            if remote.want([parent_of(path)]):
                self._wake()
        elif isinstance((holder := remote.holder(path)).cap, WriteCap):
            await remote.check_shared(path, entry)
            with remote.changing(holder):
                await holder.edit(partial(Rows.swap_unless_moving, key=fold(entry.name), change=noted))
            self._retry_at_s[path] = now_s + 2  # The tree has yet to show it.
            self._wake()
