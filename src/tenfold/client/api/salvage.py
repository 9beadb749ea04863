"""Getting out whatever has three shares, when too few servers can say that it is current."""

from dataclasses import replace

from tenfold.client.api.file import File
from tenfold.client.api.grid import Grid
from tenfold.client.api.health import salvage
from tenfold.client.cache.device import DeviceCache
from tenfold.client.directory.path import GridPath
from tenfold.client.read.finder import Finder
from tenfold.client.read.snapshot import Snapshot
from tenfold.format.caps import Cap
from tenfold.peers.patience import Patience
from tenfold.peers.peers import Peers
from tenfold.peers.survey import NO_HINT, Hint


class _SalvagingFinder(Finder):
    def __init__(self, peers: Peers, cache: DeviceCache, cap: Cap) -> None:
        super().__init__(peers, cache, cap)
        self._cap = cap.read_cap()

    async def current(self, hint: Hint = NO_HINT, patience: Patience | None = None) -> Snapshot:
        """It looks again only after servers have failed to deliver what it found."""
        if not self.latest or self.take_let_down():
            self.latest = await salvage(self.peers, self._cap)
        return self.latest


class _SalvagingGrid(Grid):
    """It has no folder, so that the device remembers nothing as current, and it cannot write."""

    def _open(self, cap: Cap) -> File:
        finder = _SalvagingFinder(self.peers, self.cache, cap)
        return File(cap.read_cap(), finder, self._announcer, None, self.file, self.trash.make_room)


async def salvaged(grid: Grid, place: str) -> GridPath:
    """The same place, where each file and directory is its newest version with three shares. That may be old."""
    path = _SalvagingGrid(grid.peers, None, grid.secret).path(place)
    # With a write cap, an old listing would be taken as a reason to finish freeing files.
    return replace(path, root=(await replace(path, names=()).file()).cap.read_cap())
