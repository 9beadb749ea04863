"""Sending a whole tree to the trash in one step, unless someone has changed anything in it.

It then keeps its caps, and one restore brings all of it back. The tree on the grid is compared with the record before
it goes, and again afterwards, since an edit may land in between. If it differs then, it is put back. A device that is
cut off before the second comparison makes it in its next pass. Either way the next plan knows of the edit, and removes
only the rest.
"""

import time
from contextlib import suppress
from functools import partial

import msgspec

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.names import fold
from tenfold.client.directory.trash.listing import put_back, remove_unless_changed
from tenfold.client.directory.trees.items import Place
from tenfold.client.directory.trees.walking import items_at
from tenfold.errors import DeletedError
from tenfold.frontends.sync.grid.grid_tree import identity_of, node_of
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.memory.record import Record
from tenfold.frontends.sync.planning.patience import MUCH_S
from tenfold.frontends.sync.planning.planner import has_changed
from tenfold.frontends.sync.trees import child_of

_NOTE = "deletion"


class Trashing:
    def __init__(self, record: Record, remote: RemoteTree) -> None:
        self._record, self._remote, self._grid = record, remote, remote.grid

    def note_removal(self, path: str, gone_s: float) -> None:
        """Of anything, which had left the folder by `gone_s`. A slow `rm -r` is followed in several steps.

        What counts is when the names left the folder, so it does not matter how long following them is held up.
        """
        began_us, last_gone_s = self._deletion()
        if gone_s > last_gone_s:
            began_us = began_us if gone_s <= last_gone_s + MUCH_S else self._grid.peers.host.wall_us()
            self._record.note(_NOTE, msgspec.msgpack.encode((began_us, gone_s)))

    def _deletion(self) -> tuple[int, float]:
        """When this device began to follow the latest one, and when the last of its names left the folder."""
        note = self._record.notes.get(_NOTE)
        began_us, gone_s = msgspec.msgpack.decode(note) if note else (0, 0.0)
        return (began_us, gone_s) if gone_s <= time.time() else (0, 0.0)  # The clock has been put back.

    async def remove(self, path: str, entry: Entry) -> None:
        """Raises `ConflictError` if the tree has changed, and so stays."""
        holder, has_changed = self._remote.holder(path), partial(self._has_changed, path, entry)
        await remove_unless_changed(holder, entry, has_changed, began_us=self._deletion()[0])

    async def confirm(self, path: str) -> None:
        """Finishes a removal that was cut off."""
        holder, identity = self._remote.holder(path), self._record.synced[path].remote.identity
        for item in await items_at(self._grid, Place.of(holder.cap.write_cap())):
            if item.label and node_of(item.entry).identity == identity and await self._has_changed(path, item.entry):
                with self._remote.changing(holder):
                    await put_back(holder, item.entry)

    async def _has_changed(self, top: str, entry: Entry) -> bool:
        """Whether the tree has anything that the record lacks. What differs is read again before the next plan."""

        async def compare(path: str, entry: Entry) -> list[tuple[str, Entry]]:
            """Returns what is left to compare under it."""
            if not (entry.cap and entry.counted):  # A link's file lives on elsewhere, with any edit.
                return []
            with suppress(DeletedError), self._remote.doubting(identity := identity_of(entry.cap)):
                if entry.kind is Kind.FILE:
                    if (await self._grid.file(entry.cap).stat()).last_change.encode() != synced[path].remote.content:
                        differing.append(identity)
                    return []
                below = [
                    (child_of(path, fold(one.name)), one) for one in await self._grid.directory(entry.cap).entries()
                ]
                if all(self._is_recorded(*child) for child in below):
                    return below
                differing.append(identity)
            return []

        synced, level, differing = self._record.synced, [(top, entry)], list[str]()
        while level:
            level = [child for below in await each(level, lambda one: compare(*one)) for child in below]
        for identity in differing:
            self._remote.suspect(identity, unannounced=True)
        return bool(differing)

    def _is_recorded(self, path: str, entry: Entry) -> bool:
        """Apart from a file's version."""
        was = self._record.synced.get(path)
        if not was or (entry.kind is Kind.DIRECTORY and not entry.counted):
            return False
        version = was.remote.content.decode() if entry.kind is was.remote.kind is Kind.FILE else ""
        node = node_of(entry, version)
        if entry.ids and was.remote.identity and entry.file_id == self._record.file_id(was.remote.identity):
            node = msgspec.structs.replace(node, identity=was.remote.identity)  # It has only got a fresh key.
        return not has_changed(node, was.remote)
