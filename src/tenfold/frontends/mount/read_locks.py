"""When a read cap, which cannot take a file's lease, may lock it.

Whatever is saved under a lock names the lease, and so does a file that has been locked exclusively. Such a version may
be half of a change until the lease has been free, or abandoned, at a moment when it was still the newest. A database
needs no wait: its log says what is committed, and `companions.py` keeps the two together.

Nothing keeps a writer out afterwards. The reader keeps its version, so it has simply come first. That is no help if the
lock guards other files, as that of an empty file must, so such a lock is refused.
"""

import errno
from contextlib import suppress

from tenfold.base.database_files import LOCK_BYTES, LOG_INDEX
from tenfold.client.api.masked_caps import LEASE, lease_section, revealed
from tenfold.client.directory.databases import is_database
from tenfold.client.directory.lease import TERM_S
from tenfold.client.directory.session import Session
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.client.write.draft import Draft
from tenfold.errors import NotFoundError, RefusedError, vouched
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag
from tenfold.frontends.mount.clock import now
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.handles import Handle
from tenfold.frontends.mount.ranges import Lock


async def show_lease(handle: Handle) -> None:
    """For one who is getting an exclusive lock, and knows the newest version: has the file name its lease."""

    async def mark(draft: Draft) -> None:
        draft.stand_for_base()
        draft.sections[Tag.LEASE] = lease_section(shared.file.cap)

    shared, newest = handle.shared, handle.shared.newest
    if newest and newest.size and not (newest.header.section(Tag.LEASE) or await _is_database(handle)):
        async with shared.turn:
            with suppress(RefusedError):  # Then the holder cannot save half of a change either.
                await shared.file.commit(mark, keep_base=False)
                shared.newest = await shared.current()


async def _is_database(handle: Handle) -> bool:
    return handle.node.entry.name.endswith(LOG_INDEX) or await is_database(handle.shared.file)


class ReadLocks:
    def __init__(self, grid: Session) -> None:
        self._grid = grid
        self._watched: dict[Cap, tuple[Stat, float]] = {}
        """For each lease that was last found held: that version, and since when."""

    async def version_to_lock(self, handle: Handle, lock: Lock) -> Snapshot | None:
        """The newest one, unless it may be half of a change."""
        newest = await handle.shared.current()
        if not (newest.size or lock.first >= LOCK_BYTES.start or handle.node.entry.name.endswith(LOG_INDEX)):
            raise os_error(errno.ENOLCK)
        lease = revealed(LEASE, newest.header.section(Tag.LEASE), handle.shared.file.cap)
        if not lease or await _is_database(handle):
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
