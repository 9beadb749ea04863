"""The files and directories that the kernel knows by number, and what was last heard of them."""

import asyncio
import contextlib
import errno
import hashlib
import itertools
from dataclasses import dataclass, field

from tenfold.client.api.grid import Grid
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.path import GridPath
from tenfold.client.read.snapshot import Stat
from tenfold.errors import NotFoundError, TenfoldError
from tenfold.format.caps import Cap, WriteCap
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.kernel import ROOT_ID
from tenfold.frontends.mount.listing import Listing
from tenfold.frontends.mount.view import View

FRESH_S = 1
"""How long a name that exists, and its size and times, are believed without asking the grid."""
NOTHING = Stat(0, 0, "")
_NEVER = float("-inf")


@dataclass(eq=False, slots=True)
class Node:
    """The kernel keeps one page cache for each node, so versions that are open side by side get a node each."""

    id: int
    entry: Entry
    parent: "Node | None"
    stat: Stat = NOTHING
    view: View | None = None
    """While the file is open."""
    children: dict[str, "Node"] = field(default_factory=dict)
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Held while a directory's entries are looked up or changed, so that no old answer overwrites a new one."""
    listing: Listing = field(default_factory=Listing)
    lookups: int = 0
    checked_for: int = 0
    """The thread whose lookup has just asked the grid. An open always follows a lookup, and need not ask again."""
    named_at: float = _NEVER
    measured_at: float = _NEVER
    cached_version: str = ""
    """The version whose pages the kernel may still have."""
    removed: bool = False
    incomplete: bool = False
    """What was last written to it could not be saved."""

    @property
    def cap(self) -> Cap:
        if self.entry.cap is None:
            raise os_error(errno.EINVAL)
        return self.entry.cap

    @property
    def writable(self) -> bool:
        return isinstance(self.entry.cap, WriteCap)

    @property
    def attached(self) -> bool:
        return bool(self.parent and self.parent.children.get(self.entry.name) is self)

    def lies_in(self, *folders: "Node | None") -> bool:
        return any(folder and self.parent and folder.cap == self.parent.cap for folder in folders)

    def note(self, stat: Stat | None) -> None:
        if stat and stat.sequence >= self.stat.sequence:
            self.stat = stat

    def detach(self) -> None:
        """Its name will lead to a new node."""
        if self.parent and self.attached:
            del self.parent.children[self.entry.name]

    def doubt_children(self) -> None:
        for child in self.children.values():
            child.named_at = child.measured_at = _NEVER


def inode_number(entry: Entry) -> int:
    """The same on every device and in every mount."""
    identity = entry.cap.index if entry.cap else hashlib.sha256(f"{entry.name}/{entry.target}".encode()).digest()
    return int.from_bytes(identity[:8]) >> 1 or 1


class Nodes:
    def __init__(self, grid: Grid, cap: Cap) -> None:
        self.grid = grid
        self.now = grid.peers.host.now
        self.root = Node(ROOT_ID, Entry.for_cap("", cap), None)
        self._known = {ROOT_ID: self.root}
        self._ids = itertools.count(ROOT_ID + 1)

    def __getitem__(self, node_id: int) -> Node:
        return self._known[node_id]

    def tell_kernel(self, node: Node) -> None:
        node.lookups += 1
        self._known[node.id] = node

    def forget(self, node_id: int, lookups: int) -> None:
        node = self._known[node_id]
        node.lookups -= lookups
        if node.lookups <= 0 and node is not self.root:
            del self._known[node_id]
            if not node.view:
                node.detach()

    def table(self, directory: Node) -> Directory:
        return self.grid.directory(directory.cap)

    def path(self, parent: Node, name: str) -> GridPath:
        return GridPath(self.grid, parent.cap, (name,))

    def full_path(self, parent: Node, name: str) -> GridPath:
        names = [name]
        while parent.parent:
            names.append(parent.entry.name)
            parent = parent.parent
        return GridPath(self.grid, parent.cap, tuple(reversed(names)))

    def attach(self, parent: Node, entry: Entry) -> Node:
        """The node for an entry that the grid has just shown."""
        node = parent.children.get(entry.name)
        if not node or not node.entry.names_same(entry):
            node = parent.children[entry.name] = Node(next(self._ids), entry, parent)
        node.entry, node.named_at = entry, self.now()
        return node

    def successor(self, old: Node, stat: Stat) -> Node:
        """A new node for the same file, which takes over the name."""
        node = Node(next(self._ids), old.entry, old.parent, stat, named_at=old.named_at, measured_at=self.now())
        if old.parent and old.attached:
            old.parent.children[old.entry.name] = node
        return node

    async def look_up(self, parent: Node, name: str, caller: int) -> Node | None:
        """The node with its size and time. That a name does not exist is never taken from memory."""
        known = parent.children.get(name)
        if known and self.now() - known.named_at < FRESH_S:
            await self.measure(known)
            known.checked_for = 0
            return known
        asking = self._ask(parent, [name, *parent.listing.likely_after(name)])
        (node, *likely), measured = await asyncio.gather(asking, self._measure_quietly(known))
        if node:
            others = map(self._measure_quietly, likely)
            measured_now, *_ = await asyncio.gather(self.measure(node), *others)
            node.checked_for = caller if measured_now or (measured and node is known) else 0
        return node

    async def find(self, parent: Node, name: str) -> Node | None:
        """Asks the grid."""
        return (await self._ask(parent, [name]))[0]

    async def _ask(self, parent: Node, names: list[str]) -> list[Node | None]:
        async with parent.turn:
            asked_at = self.now()
            try:
                entries = await self.table(parent).get_each(names)
            except NotFoundError:
                parent.detach()
                raise os_error(errno.ESTALE) from None
            self.note_last_seen(parent)
            for name, entry in zip(names, entries, strict=True):
                if entry:
                    self.attach(parent, entry.but(name=name)).named_at = asked_at
                else:
                    parent.children.pop(name, None)
            return list(map(parent.children.get, names))

    async def _measure_quietly(self, node: Node | None) -> bool:
        with contextlib.suppress(TenfoldError):
            return bool(node and await self.measure(node))
        return False

    def is_due(self, node: Node) -> bool:
        return not node.removed and self.now() - node.measured_at >= FRESH_S

    async def measure(self, node: Node) -> bool:
        """Brings the size and time of a file that is not open up to date. Says whether that took the grid."""
        if node.entry.kind is Kind.SYMLINK or node.view or not self.is_due(node):
            return False
        asked_at, before = self.now(), node.stat
        try:
            stat = await self.grid.file(node.cap).stat()
        except NotFoundError:  # A name whose file is gone must still be there to list and remove.
            stat = NOTHING
        if node.stat is before:  # Even a lower number counts: the higher one may have been a save that failed.
            node.stat = stat
        node.note(stat)
        node.measured_at = asked_at
        return True

    def note_last_seen(self, node: Node) -> None:
        """Takes the size and time from a read or a save that has just ended."""
        node.note(self.grid.file(node.cap).last_seen)
        node.measured_at = self.now()
