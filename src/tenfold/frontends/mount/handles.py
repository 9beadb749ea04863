"""What the mount keeps for a file while it is open, and the rules for who may write to it.

An open file is one file of the grid for as long as it is open. If a name leads through a pointer, that is followed when
it is opened, and never afterwards.

The kernel keeps a page cache for each node, and two copies of a page cannot be merged. So all who write to a file or
lock it use one node, its *common node*, whichever name and version they opened. Other nodes keep an older version. No
lock is granted through them, and no change but an append can be saved.

The common node moves to the newest version when a program opens or locks the file. The descriptors that were on it are
then *outdated*: what their programs would write may rest on the older version. They can only append until they lock.
If a program relies on its version, an open leaves that node behind instead.

The node of a file that programs here lock moves even under a reader that does not, such as `cp`. If that reads past the
kernel's cache, it is still given its own version. Otherwise it is *torn*, and fails wherever the kernel asks the mount.
One that could also write fails only at the end of the file.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field

from tenfold.client.api.file import File
from tenfold.client.directory.lease import Lease
from tenfold.client.read.readahead import ReadAhead
from tenfold.client.read.snapshot import Snapshot
from tenfold.frontends.mount.bystanders import Bystanders
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.ranges import Lock, Ranges
from tenfold.frontends.mount.view import Make, Stamp, View, current
from tenfold.frontends.sides import Side


@dataclass(eq=False)
class OpenFile:
    """What all of this device's handles on a file share, whichever version they see."""

    key: bytes
    file: File
    """It follows no pointer."""
    make: Make | None = None
    """If the file was named here, and may have no version yet."""
    users: int = 0
    handles: list["Handle"] = field(default_factory=list)
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Held to change or save a view."""
    has_ended: bool = False
    """This mount has removed or replaced it, and it is not in the trash. Changes stay here, as on a local disk."""
    side: Side | None = None
    """Whose database it is, once this mount has claimed it."""
    is_sqlite: bool = False
    """A program here uses it as a SQLite database."""
    is_wal_index: bool = False
    """Or as the memory that such a database's connections share. It must go on working, but need not be saved."""
    newest: Snapshot | None = None
    """The version that the holder of the lease last read or saved, if that is known."""
    ranges: Ranges = field(default_factory=Ranges)
    lock_turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Held to open or lock the file, so that neither ends while the kernel still has pages of the version before."""
    lease: Lease | None = None
    lease_turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    timer: asyncio.TimerHandle | None = None
    bystanders: dict[View, Bystanders] = field(default_factory=dict)
    """For each view that has moved to another device's version, until that is kept as a conflict."""
    has_mapped_writes: bool = False
    _doubts: int = 0

    async def current(self, size: int = 0) -> Snapshot:
        if self.make:
            await self.make(b"")
        return await current(self.file, size)

    @property
    def has_old_lease(self) -> bool:
        """The file has got a fresh key since, and other devices take that one's."""
        return bool(self.lease and self.lease.index != self.key)

    def common_node(self, *, writable: bool = True) -> Node | None:
        """Those who came by a read cap have one of their own. A node whose save has failed can only be read."""
        sharing = (one for one in self.handles if (one.writes or one.locks) and one.node.writable == writable)
        return next((one.node for one in sharing if not (one.view.failure or one.view.is_left_behind)), None)

    def handles_on(self, view: View) -> list["Handle"]:
        return [handle for handle in self.handles if handle.view is view]

    @property
    def holders(self) -> list["Handle"]:
        """The handles through which locks are held."""
        holding = {lock.handle for lock in self.ranges.locks}
        return [handle for handle in self.handles if handle.id in holding]

    def is_locked(self, view: View) -> bool:
        return any(handle.view is view for handle in self.holders)

    def keeps_version(self, view: View, *, has_mapping: bool) -> bool:
        """For a lock's holder, or for a reader of a file that nobody here locks."""
        handles = self.handles_on(view)
        if any(one.locks for one in handles):
            return self.is_locked(view)
        return has_mapping or not all(one.writes for one in handles)

    def lockless_mappers(self, view: View) -> set[int]:
        """The processes that keep its version if they have mapped it, or another's lock would cover their writes."""
        handles = self.handles_on(view)
        return set() if any(one.locks for one in handles) else {one.process for one in handles if one.may_map}

    def may_lock(self, handle: "Handle") -> bool:
        """Not if its node could miss what is written through another."""
        return not handle.is_changeable or self.common_node() in (None, handle.node)

    def is_locked_apart_from(self, handle: "Handle") -> bool:
        """Whether a lock is still held through a node that used to be the common one."""
        return handle.is_changeable and any(one.is_changeable and one.node is not handle.node for one in self.holders)

    def grant(self, handle: "Handle", lock: Lock) -> None:
        """A program reads a file again once it has locked it, but not when it only changes a lock that it has."""
        if not any(held.owner == lock.owner for held in self.ranges.locks):
            for one in self.handles_on(handle.view):
                one.is_outdated &= not one.is_covered_by(lock)
                if one.is_covered_by(lock) or 0 != one.process == handle.process:  # A shell locks through a child.
                    one.let_go_of_earlier()
            if bystanders := self.bystanders.get(handle.view):
                bystanders.note_lock(lock.process)
        handle.read_before = None
        self.ranges.set(lock)

    def is_left_out(self, handle: "Handle") -> bool:
        """Whether its process holds an `fcntl` lock through a node that may show something else.

        Such a lock covers all of a process's descriptors, and SQLite takes it once for all of its connections.
        """
        own = {lock.handle for lock in self.ranges.locks if not lock.flock and 0 != lock.process == handle.process}
        locked = (one for one in self.handles if one.id in own and one.view is not handle.view)
        return any(one.is_changeable or one.view.saved != handle.view.saved for one in locked)

    @contextlib.contextmanager
    def doubting_pages(self) -> Iterator[None]:
        """While the kernel drops pages that the file does not have: an older version's, or a refused write's."""
        self._doubts += 1
        try:
            yield
        finally:
            self._doubts -= 1

    def refuses_mapped(self, view: View) -> bool:
        """Whether a page may hold an outdated write, and no lock speaks for it. Otherwise, see `bystanders.py`."""
        return bool(self._doubts) or self.may_have_outdated_pages(view)

    def may_have_outdated_pages(self, view: View) -> bool:
        is_locked = self.ranges.locks or (self.lease and self.lease.held)
        return not is_locked and bool(self.outdated_mappers(view))

    def outdated_mappers(self, view: View) -> list["Handle"]:
        return [one for one in self.handles_on(view) if one.is_outdated and one.may_map]

    def note_mapped_write(self, view: View) -> None:
        """If it may be a bystander's, the view's next save keeps the version that it overwrites."""
        self.has_mapped_writes = True
        if (bystanders := self.bystanders.get(view)) and self.outdated_mappers(view) and bystanders.may_have_written():
            view.keeps_base = True
            del self.bystanders[view]

    def is_followed(self, view: View) -> bool:
        """Whether a program only reads the view, and all who write to it append. Under a lock it must stay as it is."""
        handles = self.handles_on(view)
        writers = [handle for handle in handles if handle.writes]
        is_free = not (self.has_ended or self.ranges.locks)
        return is_free and len(writers) < len(handles) and all(one.appends for one in writers)


@dataclass(eq=False, slots=True)
class Handle:
    id: int
    node: Node
    named: Node
    """That of the name by which it was opened, which may not be the name of the common node."""
    view: View
    shared: OpenFile
    writes: bool
    may_map: bool
    """It can have a mapping that is written to."""
    locks: bool = False
    """It has asked for a lock at some time."""
    has_locked: bool = False
    is_outdated: bool = False
    read_before: Stamp | None = None
    """What its process had last opened for reading. See `early_reads.py`."""
    ahead: ReadAhead | None = None
    process: int = 0
    """The one that opened it."""
    logs: dict[str, bytes] = field(default_factory=dict)
    """By their names' endings, the indexes of the logs that its process has opened beside it under a lock."""
    appends: bool = False
    """It writes only to the end, and past the kernel's cache, so the file may grow under it."""
    unheard: bool = False
    """A save has failed in a `close` that may not have been the program's own."""

    is_uncached: bool = False
    """It only reads, and past the kernel's cache."""
    is_overtaken: bool = False
    """It can read and has never locked, and its node has moved to other content."""
    earlier: View | None = None
    """What it goes on reading then, if it can."""
    has_read_end: bool = False
    """Past the cache, since it was overtaken. One that has not may be using `sendfile` or a mapping."""

    @property
    def is_torn(self) -> bool:
        return self.is_overtaken and not self.earlier

    def note_size(self) -> None:
        """`fstat` shows the node's size, and the kernel may cut even an uncached read there."""
        if self.earlier and self.earlier.size > self.view.size:
            self.earlier.close()
            self.earlier = None

    def let_go_of_earlier(self) -> None:
        if self.earlier:
            self.earlier.close()
        self.is_overtaken, self.earlier = False, None

    @property
    def is_changeable(self) -> bool:
        """Whether programs here could write to its file, so that its locks need the lease."""
        return self.node.writable and self.view.side is not Side.FOLDERS

    def is_covered_by(self, lock: Lock) -> bool:
        return self.id == lock.handle or 0 != self.process == lock.process

    def lies_in(self, *folders: Node | None) -> bool:
        return self.node.lies_in(*folders) or self.named.lies_in(*folders)
