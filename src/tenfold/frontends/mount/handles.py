"""What the mount keeps for a file while it is open."""

import asyncio
from dataclasses import dataclass, field

from tenfold.client.api.file import File
from tenfold.client.read.readahead import ReadAhead
from tenfold.client.read.snapshot import Snapshot
from tenfold.frontends.mount.lease import Lease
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
    """Nobody can open this content again, so changes to it are not saved."""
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


@dataclass(eq=False, slots=True)
class Handle:
    id: int
    node: Node
    view: View
    shared: OpenFile
    writes: bool
    ahead: ReadAhead | None = None
