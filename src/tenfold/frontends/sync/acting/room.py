"""Transfers that cannot fit, in the member's quota or on the folder's disk, are not begun."""

import asyncio
import errno
import math
import shutil
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from pathlib import Path

from tenfold.base import system
from tenfold.client.api.grid import Grid
from tenfold.config.units import show_size
from tenfold.errors import RefusedError
from tenfold.frontends.sync.disk.bin import Bin
from tenfold.frontends.sync.planning.planner import Do, Step

HEADER_BYTES = 10_000
"""A file is charged at most this much more than its size."""
ASK_S, PROBE_S = 20.0, 1800.0
"""With `workers.NO_ROOM_PAUSE_S`, a refused step is done within a minute of there being room."""
RESERVE_BYTES, RESERVE_PART = 100_000_000, 0.01
"""A fetch leaves other programs the least of these two and its own size."""


class Quota:
    """Once the servers have refused so many new bytes, as many or more are refused here, until there may be room.

    There may be once more is free. Scraps that would give way are not seen, so the servers get another try after
    `PROBE_S`.
    """

    def __init__(self, grid: Grid) -> None:
        self._grid, self._asking = grid, asyncio.Lock()
        self._refusal = RefusedError()
        self._refused_bytes = math.inf
        self._refused_at = self._asked_at = -math.inf
        self._free_bytes = math.inf
        self._own: set[str] = set()
        """The paths that were refused. Any other file that exists may be charged to a colleague."""

    @asynccontextmanager
    async def spending(self, step: Step) -> AsyncIterator[None]:
        """Around any step."""
        needed = _growth_of(step)
        is_own = step.do is Do.ADD_REMOTE or step.path in self._own
        if is_own and needed >= self._refused_bytes and not await self._may_have_room(needed):
            raise self._refusal.with_traceback(None)
        try:
            yield
        except RefusedError as error:
            if needed > 0 and error.short_bytes and error.owner == self._grid.peers.identity.admission.key:
                self._own.add(step.path)
                if needed < self._refused_bytes:
                    self._refusal, self._refused_bytes, self._refused_at = error, needed, system.now()
                    self._asked_at = -math.inf
            raise
        self._own.discard(step.path)

    def forget(self) -> None:
        self._refused_bytes = math.inf

    async def _may_have_room(self, needed: int) -> bool:
        async with self._asking:  # Every server is asked, so all steps share the answer.
            now, before = system.now(), self._free_bytes
            if now > self._asked_at + min(ASK_S, (now - self._refused_at) / 4):
                self._free_bytes, self._asked_at = await self._grid.free_bytes(), system.now()
            if self._free_bytes > before or now > self._refused_at + PROBE_S:
                self._refused_bytes = math.inf
        return needed < self._refused_bytes or needed + HEADER_BYTES <= self._free_bytes


def _growth_of(step: Step) -> int:
    if not step.local or step.do not in (Do.ADD_REMOTE, Do.SEND):
        return 0
    return step.local.size - step.synced.local.size if step.do is Do.SEND and step.synced else step.local.size + 1


class Disk:
    def __init__(self, place: Path, last_copies: Bin) -> None:
        self._place, self._bin, self._promised_bytes = place, last_copies, 0

    def spare_bytes(self, size: int) -> float:
        """What a download of this size may take."""
        disk = shutil.disk_usage(self._place)
        if not disk.total:  # Some FUSE disks tell no size.
            return math.inf
        return disk.free - self._promised_bytes - min(size, RESERVE_BYTES, RESERVE_PART * disk.total)

    @contextmanager
    def taking(self, size: int) -> Iterator[Callable[[int], None]]:
        """Around a download. Gives a function to call with the length of each part that has been written."""

        def note_written(length: int) -> None:
            nonlocal size
            size -= length
            self._promised_bytes -= length

        if size > (spare := max(0, self.spare_bytes(size))):
            sizes = f"it takes {show_size(size)}, and the disk can spare {show_size(spare)}"
            advice = "Make room, or see 'tenfold sync --skip'"
            if any(self._bin.place.glob("*")):
                advice += f". Old copies take room in the bin, {self._bin.place}"
            raise OSError(errno.ENOSPC, f"No space left on device: {sizes}. {advice}")
        self._promised_bytes += size
        try:
            yield note_written
        finally:
            self._promised_bytes -= size
