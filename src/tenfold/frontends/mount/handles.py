"""What the mount keeps for a file while it is open."""

import asyncio
from dataclasses import dataclass, field

from tenfold.client.api.file import File
from tenfold.client.read.readahead import ReadAhead
from tenfold.client.read.snapshot import Snapshot
from tenfold.frontends.lease import Lease
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.ranges import Ranges
from tenfold.frontends.mount.view import Make, View, current


@dataclass(eq=False)
class OpenFile:
    """What all of this device's handles on a file share, whichever version they see."""

    key: bytes
    file: File
    make: Make | None = None
    """If the file was named here, and may have no version yet."""
    users: int = 0
    handles: list["Handle"] = field(default_factory=list)
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Held to change or save a view."""
    unlinked: bool = False
    """This device has removed or replaced it, and it is not in the trash. Nobody can open this content again."""
    newest: Snapshot | None = None
    """The version that the holder of the lease last read or saved, if that is known."""
    ranges: Ranges = field(default_factory=Ranges)
    lock_turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Held from finding a range free until locking it, so that nobody changes it while the view catches up."""
    lease: Lease | None = None
    lease_turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    timer: asyncio.TimerHandle | None = None

    async def current(self, size: int = 0) -> Snapshot:
        if self.make:
            await self.make(b"")
        return await current(self.file, size)

    @property
    def locked_view(self) -> View | None:
        """All who hold locks under the lease share one view."""
        holding = {lock.handle for lock in self.ranges.locks} if self.lease else set()
        return next((handle.view for handle in self.handles if handle.id in holding), None)

    def nodes_on(self, view: View) -> list[Node]:
        return list(dict.fromkeys(handle.node for handle in self.handles if handle.view is view))

    def is_followed(self, view: View) -> bool:
        """Whether a program only reads the view, and all who write to it append. Under a lock it must stay as it is."""
        if self.ranges.locks or len(self.nodes_on(view)) > 1:
            return False
        handles = [handle for handle in self.handles if handle.view is view]
        writers = [handle for handle in handles if handle.writes]
        return len(writers) < len(handles) and all(one.appends for one in writers)

    def merge(self, view: View, into: View) -> None:
        """Those who had the first view, which has no unsaved changes, go on with the second."""
        for handle in self.handles:
            if handle.view is view:
                handle.view = handle.node.view = into
        into.file = self.file
        view.close()

    def discards(self, node: Node) -> bool:
        """Whether changes through this node go with the file, as those to a removed file do on a local disk."""
        return self.unlinked and node.removed


@dataclass(eq=False, slots=True)
class Handle:
    id: int
    node: Node
    view: View
    shared: OpenFile
    writes: bool
    ahead: ReadAhead | None = None
    process: int = 0
    """The one that opened it."""
    logs: dict[str, bytes] = field(default_factory=dict)
    """By their names' endings, the indexes of the logs that its process has opened beside it under a lock."""
    appends: bool = False
    """It writes only to the end, and past the kernel's cache, so the file may grow under it."""
    unheard: bool = False
    """A save has failed in a `close` that may not have been the program's own."""

    @property
    def other_nodes(self) -> list[Node]:
        """Those that share its view."""
        return [node for node in self.shared.nodes_on(self.view) if node is not self.node]
