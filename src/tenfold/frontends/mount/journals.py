"""SQLite's journals, which it looks for, makes and removes in every transaction.

Only the holder of the database's lock touches them, so while this device has the lease it knows whether they exist. And
since servers remember every deleted file for ever, a journal is not deleted but emptied, and used again.
"""

import asyncio
import contextlib
from typing import NamedTuple

from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, State
from tenfold.client.directory.names import fold
from tenfold.client.directory.rows import Rows
from tenfold.errors import TenfoldError
from tenfold.format.caps import Cap
from tenfold.frontends.mount.files import Files
from tenfold.frontends.mount.lease import Lease
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.nodes import Nodes

_ENDINGS = ("-journal", "-wal")
_SPARE_S = 3600.0


class _Spare(NamedTuple):
    """An emptied journal. Its directory has a hidden row for it, so it is freed even if this mount is killed."""

    entry: Entry
    emptied: asyncio.Task[bool]
    expiry: asyncio.TimerHandle


def journals_of(name: str) -> list[str]:
    return [name + ending for ending in _ENDINGS]


class Journals:
    def __init__(self, nodes: Nodes, files: Files) -> None:
        self._nodes = nodes
        self._files = files
        self._spares: dict[tuple[Cap, str], list[_Spare]] = {}
        """Two take turns, so that a transaction need not wait for the last one's journal to be emptied."""

    def is_missing(self, folder: Node, name: str) -> bool:
        lease = self._lease_over(folder, name)
        return bool(lease and lease.trusted and (folder.cap, fold(name)) in lease.missing)

    def note(self, folder: Node, name: str, *, missing: bool) -> None:
        if lease := self._lease_over(folder, name):
            (lease.missing.add if missing else lease.missing.discard)((folder.cap, fold(name)))

    def is_reusable(self, node: Node) -> bool:
        made_here = node.made_here and node.entry.sole_name
        return bool(made_here and node.parent and self._lease_over(node.parent, node.key))

    def keep(self, folder: Node, entry: Entry) -> None:
        """Takes a journal that has lost its name, and is held."""

        async def empty() -> bool:
            with contextlib.suppress(TenfoldError):
                await self._nodes.grid.file(entry.write_cap).truncate(0)
                return True
            return False

        place = folder.cap, fold(entry.name)
        expiry = asyncio.get_running_loop().call_later(_SPARE_S, self._drop, place)
        self._spares.setdefault(place, []).append(_Spare(entry, asyncio.create_task(empty()), expiry))

    def drop_those_of(self, folder: Node, name: str) -> None:
        for journal in journals_of(fold(name)):
            self._drop((folder.cap, journal))

    async def reuse(self, folder: Node, name: str, mode: int) -> Entry | None:
        """Gives the name to its spare, if there is one. It must be empty first, or it would undo the last commit."""
        spares = self._spares.get((folder.cap, fold(name)), [])
        if not spares or not (spares[0].emptied.done() or spares[1:]):
            return None
        spare = spares.pop(0)
        spare.expiry.cancel()
        entry = Entry.for_cap(name, spare.entry.write_cap, mode, owned=True)
        try:
            return entry if await spare.emptied and await self._name(self._nodes.directory(folder), entry) else None
        finally:
            self._nodes.grid.chores.release(entry.write_cap)

    async def _name(self, directory: Directory, entry: Entry) -> bool:
        holds = self._nodes.grid.chores.holds.values()
        row = next((hold.row for hold in holds if (hold.directory, hold.row.cap) == (directory.cap, entry.cap)), None)
        if not row:
            return False

        async def name(rows: Rows) -> bool:
            held = await rows.row(row.name)
            if not (held and held.state is State.HELD):
                return False
            await rows.put(entry, replace=False)
            await rows.set(held.name, None)
            return True

        named = await directory.edit(name)
        if named:
            directory.let_go(row)
        return named

    def _drop(self, place: tuple[Cap, str]) -> None:
        for spare in self._spares.pop(place, []):
            spare.expiry.cancel()
            self._nodes.grid.chores.release(spare.entry.write_cap)

    def _lease_over(self, folder: Node, name: str) -> Lease | None:
        if name.endswith(_ENDINGS):
            database = fold(name).rpartition("-")[0]
            for shared in self._files.leased:
                if any(handle.node.key == database and handle.node.lies_in(folder) for handle in shared.handles):
                    return shared.lease if shared.lease and shared.lease.held else None
        return None
