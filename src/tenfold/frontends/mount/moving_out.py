"""Programs that move a file or a tree by copying it, since their rename was answered with `EXDEV`.

Such a program then removes the original, and takes it for granted that the copy has everything. So it may remove only
what is still as it was at the rename. What a colleague has saved or added since keeps its name, and the program says
that it could not remove it.
"""

import errno
import logging
from collections import OrderedDict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.names import fold
from tenfold.client.directory.removal import notices
from tenfold.client.directory.trash.fingerprints import Seen, stamps_under
from tenfold.client.read.snapshot import Stat
from tenfold.errors import NotFoundError
from tenfold.format.caps import Cap
from tenfold.frontends.mount.errors import os_error

log = logging.getLogger(__name__)

_PROCESSES_REMEMBERED = 256

_Spot = tuple[Cap, str]
"""A directory and a folded name."""


class _Originals(NamedTuple):
    """What one process has tried to move."""

    tops: set[_Spot]
    seen: Seen
    refused: set[_Spot]
    """It has been told that these have changed. If it removes one again, that is on purpose."""


class MovingOut:
    def __init__(self) -> None:
        self._originals: OrderedDict[int, _Originals] = OrderedDict()

    async def note(self, process: int, holder: Directory, top: Entry) -> None:
        """Comes before the process is answered with `EXDEV`."""
        await stamps_under(holder.session, top, seen := Seen())
        originals = self._originals[process] = self._originals.pop(process, _Originals(set(), {}, set()))
        originals.tops.add((holder.cap, fold(top.name)))
        originals.seen.update(seen)
        originals.refused.clear()
        if len(self._originals) > _PROCESSES_REMEMBERED:
            self._originals.popitem(last=False)

    @asynccontextmanager
    async def removing(self, process: int, holder: Directory, name: str) -> AsyncIterator[Entry | None]:
        """Around a removal. If it belongs to such a move, this gives the file, which is closed and unchanged."""
        spot, originals = (holder.cap, fold(name)), self._originals.get(process)
        is_moved = originals and (spot in originals.tops or holder.cap in originals.seen)
        entry = await holder.get(name) if originals and is_moved and spot not in originals.refused else None
        if originals:
            originals.tops.discard(spot)
        if not (originals and entry and entry.kind is Kind.FILE and entry.counted):
            yield None
            return
        async with notices.closed(holder.session, holder.cap, entry):
            if not await _is_as_seen(holder, entry, originals.seen):
                originals.refused.add(spot)
                log.warning("%r has been saved while a program was moving it, so it is not removed", name)
                raise os_error(errno.EBUSY)
            yield entry


async def _is_as_seen(holder: Directory, file: Entry, seen: Seen) -> bool:
    """One that had not been made yet was empty."""
    with suppress(NotFoundError):
        before, now = seen.get(file.cap), await holder.session.file(file.write_cap).stat()
        return before.last_change == now.last_change if isinstance(before, Stat) else file.cap in seen and not now.size
    return True
