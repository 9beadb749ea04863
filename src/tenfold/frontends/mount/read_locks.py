"""When a read cap, which cannot take a file's lease, may lock it.

Whatever is saved under a lock names the lease. Such a version may be half of a change until the lease has been free,
or abandoned, at a moment when it was still the newest. A database needs no wait: its log says what is committed, and
`companions.py` keeps the two together.
"""

from tenfold.client.directory.databases import LOG_INDEX, is_database
from tenfold.client.directory.lease import TERM_S
from tenfold.client.directory.session import Session
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.errors import NotFoundError, vouched
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag
from tenfold.frontends.masked_caps import LEASE, revealed
from tenfold.frontends.mount.clock import now
from tenfold.frontends.mount.handles import Handle


class ReadLocks:
    def __init__(self, grid: Session) -> None:
        self._grid = grid
        self._watched: dict[Cap, tuple[Stat, float]] = {}
        """For each lease that was last found held: that version, and since when."""

    async def version_to_lock(self, handle: Handle) -> Snapshot | None:
        """The newest one, unless it may be half of a change."""
        newest = await handle.shared.current()
        lease = revealed(LEASE, newest.header.section(Tag.LEASE), handle.shared.file.cap)
        if not lease or handle.node.entry.name.endswith(LOG_INDEX) or await is_database(handle.shared.file):
            return newest
        is_whole = await self._is_free(lease) and (await handle.shared.current()).stat == newest.stat
        return newest if is_whole else None

    async def _is_free(self, lease: Cap) -> bool:
        try:
            with vouched():
                stat = await self._grid.file(lease).stat()
        except NotFoundError:
            stat = None
        seen, since = self._watched.pop(lease, (None, 0.0))
        if not (stat and stat.size):
            return True
        self._watched[lease] = _, since = stat, since if seen == stat else now()
        return now() - since > TERM_S
