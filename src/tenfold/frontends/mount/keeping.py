"""Letting a file keep its cap through the ways in which editors save.

To a program, a document is a name, and a new file under that name is the next version. To those who were given its cap,
it is the old file. So where the steps are those of a save, the new content goes into the old file, which gets the name.

| The program | What happens |
|---|---|
| Writes `new`, and renames it over `note` | `new` is saved into `note`, and removed |
| Renames `note` to `note~`, and makes `note` again | `note` gets its name back, and `note~` is a copy |
| Links `note~` to `note`, and renames `new` over `note` | `note~` becomes a copy, and `new` is saved into `note` |
| Renames `note` to anything, makes `note` again, and removes the old one | The new `note` is saved into the old one |

The content is saved first and the names change after, so a step that is cut off leaves at most a file too many.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator
from typing import IO, NamedTuple

from tenfold.base.waiting import abandon
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.names import fold
from tenfold.client.directory.rows import Rows
from tenfold.client.local.scratch import scratch_file
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.borrowing import LEAST_BORROWED_BYTES, Lender, cap_beside, take_back
from tenfold.client.write.draft import Draft
from tenfold.errors import NotFoundError
from tenfold.format.caps import Cap, WriteCap
from tenfold.frontends.mount.clock import NEVER, now
from tenfold.frontends.mount.files import Files
from tenfold.frontends.mount.habits import is_backup
from tenfold.frontends.mount.locking import Locking
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.nodes import Nodes
from tenfold.frontends.mount.view import Saved, commit, current

SAVE_S = 600.0
"""Steps that lie further apart than this are not taken for one save."""
_SENT_WHOLE_BYTES = 32 << 10
"""Comparing less than this with the old content takes longer than sending it."""


class _SetAside(NamedTuple):
    """A file that has just been given another name in its directory. `key` is the one that it had."""

    folder: Node
    key: str
    node: Node
    at: float


class _NotASave(Exception):
    """The names are not what this mount took them for."""


class Keeping:
    def __init__(self, nodes: Nodes, files: Files, locking: Locking) -> None:
        self._nodes = nodes
        self._grid = nodes.grid
        self._files = files
        self._locking = locking
        self._set_aside: deque[_SetAside] = deque(maxlen=64)

    def note_new_name(self, folder: Node, key: str, node: Node) -> None:
        if node.parent is folder and _can_keep(node.entry):
            self._set_aside.appendleft(_SetAside(folder, key, node, now()))

    def is_draft(self, node: Node) -> bool:
        """Whether this mount has just made the file, so that hardly anyone can have its cap."""
        return now() - node.written_at < SAVE_S and node.entry.sole_name and not self._files.opened.is_locked(node)

    def successor_of(self, old: Node) -> Node | None:
        """The draft that has the name from which this file was just renamed."""
        drafts = (folder.children.get(key) for folder, key, node, _ in self._lately() if node is old)
        draft = next(drafts, None)
        return draft if draft and not draft.entry.names_same(old.entry) and self.is_draft(draft) else None

    async def take_back(self, folder: Node, name: str, mode: int | None) -> Node | None:
        """If the name's file has just become a backup, gives it its name again and leaves a copy as the backup."""
        old = self._backup_of(folder, fold(name))
        if not old or self._files.opened.is_written(old):
            return None
        directory, file = self._nodes.directory(folder), self._grid.file(old.cap)
        lends = old.stat.size >= LEAST_BORROWED_BYTES and not old.entry.borrowed_key
        copy = directory.new_entry(old.entry.name)
        if lends:
            copy = copy.but(cap=cap_beside(self._grid.peers, old.cap.index), borrowed_key=old.cap.read_cap().read_key)

        async def exchange(rows: Rows) -> tuple[Entry, Entry]:
            kept = await rows.get(copy.name)
            if not (kept and kept.cap == old.cap) or await rows.get(name) or await self._has_twins(folder, kept):
                raise _NotASave
            backup = (await rows.receive(arrival)).but(mode=kept.mode).timed(kept.modified_ns(snapshot.stat), copied)
            kept = kept.but(name=name, mode=kept.mode if mode is None else mode)
            await rows.set(backup.name, backup)
            await rows.set(name, kept)
            return kept, backup

        with contextlib.suppress(_NotASave, NotFoundError):
            async with contextlib.AsyncExitStack() as stack:
                finding = asyncio.create_task(current(file, old.stat.size))
                stack.callback(abandon, [finding])
                arrival = await stack.enter_async_context(directory.expecting(copy))
                stack.enter_context(file.pinned(snapshot := await finding, brief=True))
                if lends:
                    lender = Lender(snapshot, copy.borrowed_key, takes_back=False)
                    await self._files.siblings.borrow(arrival.file, old.cap, lender, None)
                else:
                    content = await stack.enter_async_context(self._downloaded(old.cap, snapshot))
                    await arrival.file.create(content, None, new_key=True)
                copied = arrival.file.last_seen
                kept, backup = await directory.edit(exchange)
            self._retire(old)
            self._nodes.outdate(folder, backup.name)
            made = self._nodes.attach(folder, backup)
            made.written_at = now()
            self._nodes.note_last_seen(made)
            if lends:
                self._files.siblings.reseal_later(made)
            node = self._nodes.attach(folder, kept)
            self._nodes.note_last_seen(node)
            return node
        return None

    async def save_over(self, draft: Node, old: Node, name: str) -> bool:
        """Saves a draft into an older file, which then has `name` in its directory, and removes the draft.

        The draft must be held, and its node stands for that file afterwards.
        Returns False, with nothing done, if this is no save.
        """
        source, folder = draft.parent, old.parent
        if not (source and folder and _can_keep(old.entry)) or old.cap == draft.cap:
            return False
        try:
            await self._copy_linked_backup(old, folder)
            content, made, saved = await self._copy(draft, source, old, folder)
        except (_NotASave, NotFoundError):
            return False

        async def rename(rows: Rows) -> Entry | None:
            if source is folder:
                await remove_draft(rows)
            # Whoever has moved or removed it meanwhile has done so after this save.
            if not ((kept := await rows.get(old.entry.name)) and kept.cap == old.cap):
                return None
            await rows.set(kept.name, None)
            await rows.put(kept := renamed(kept), replace=False)
            return kept

        def renamed(kept: Entry) -> Entry:
            return kept.but(name=name, mode=made.mode).timed(made.modified_ns(content.stat), saved.stat)

        async def remove_draft(rows: Rows) -> None:
            if (entry := await rows.get(made.name)) and entry.cap == made.cap:
                await rows.remove(entry)

        kept = await self._nodes.directory(folder).edit(rename)
        if source is not folder:
            await self._nodes.directory(source).edit(remove_draft)
        self._retire(old)
        draft.detach()
        draft.parent, draft.key, draft.written_at = folder, fold(name), NEVER
        self._files.opened.repoint(draft, kept or renamed(old.entry), saved)
        if kept:
            folder.children[draft.key] = draft
        return True

    async def _copy_linked_backup(self, old: Node, folder: Node) -> None:
        backup = self._backup_of(folder, old.key)
        if not (backup and backup.cap == old.cap):
            return
        async with self._grid.file(old.cap).snapshot() as snapshot, self._downloaded(old.cap, snapshot) as content:
            name, mtime_ns = backup.entry.name, old.entry.modified_ns(snapshot.stat)
            await self._nodes.directory(folder).create(
                name, content, mode=backup.entry.mode, mtime_ns=mtime_ns, replace=True, wait=True
            )
        backup.detach()
        self._nodes.outdate(folder, name)

    async def _has_twins(self, folder: Node, entry: Entry) -> bool:
        """A file's other names must go on showing the old content, as the snapshots of `cp -al` rely on."""
        return entry.owned and await self._nodes.directory(folder).has_other_names(entry)

    def _backup_of(self, folder: Node, key: str) -> Node | None:
        node = next((one.node for one in self._lately() if (one.folder, one.key) == (folder, key)), None)
        return node if node and is_backup(node.key, key) else None

    async def _copy(self, draft: Node, source: Node, old: Node, folder: Node) -> tuple[Snapshot, Entry, Saved]:
        """Returns the draft's version and entry, and the old file's new version."""
        file = self._grid.file(old.cap)

        async def check() -> tuple[Snapshot, Entry]:
            entries = (self._nodes.directory(at).get(node.entry.name) for at, node in ((source, draft), (folder, old)))
            snapshot, (made, kept) = await asyncio.gather(
                current(self._grid.file(draft.cap), draft.stat.size), asyncio.gather(*entries)
            )
            if not (made and made.cap == draft.cap and made.sole_name and kept and kept.cap == old.cap):
                raise _NotASave
            if await self._has_twins(folder, kept):
                raise _NotASave
            return snapshot, made

        checking, attempts = asyncio.create_task(check()), 0

        async def copy(into: Draft) -> None:
            nonlocal checking, attempts
            if attempts:  # Whoever got in first may also have moved the file.
                checking = asyncio.create_task(check())
            attempts += 1
            content, _ = await checking
            with self._grid.file(draft.cap).pinned(content, brief=True):
                if (made := draft.borrowed) and (made.version, made.lender) == (content.stat.version, old.cap):
                    await take_back(into, content, one_key=made.one_key)
                elif content.size <= _SENT_WHOLE_BYTES:
                    await into.truncate(0)
                    await into.write(0, await content.read())
                else:
                    async with self._downloaded(draft.cap, content) as data:
                        await file.replace_in(into, data)

        try:
            saved = await commit(file, copy)
        finally:
            abandon([checking])
        return *checking.result(), saved

    def _retire(self, old: Node) -> None:
        """Those who have the old content open go on with it, as with a file that has lost its name."""
        old.detach()
        old.removed = True
        if shared := self._files.opened.set_apart(old):
            self._locking.give_up(shared)

    @contextlib.asynccontextmanager
    async def _downloaded(self, cap: Cap, snapshot: Snapshot) -> AsyncIterator[IO[bytes]]:
        with scratch_file(self._grid.folder) as copy, self._grid.file(cap).pinned(snapshot, brief=True):
            async with contextlib.aclosing(snapshot.stream()) as parts:
                async for part in parts:
                    copy.write(part)
            copy.seek(0)
            yield copy

    def _lately(self) -> list[_SetAside]:
        return [
            one
            for one in self._set_aside
            if now() - one.at < SAVE_S and one.node.attached and one.node.parent is one.folder
        ]


def _can_keep(entry: Entry) -> bool:
    return entry.kind is Kind.FILE and isinstance(entry.cap, WriteCap)
