"""What becomes of a folder's spare copies.

1. Together they take at most a tenth of what they leave free, and give way to a fetch that then fits.
2. The oldest go first, and only if the grid has just said that it has that version. If it has not, the copy is a last
   copy from then on, and lies in the bin. If the grid does not answer, the copy stays as it is.
3. A few of the hidden ones are asked about each minute, so that they show in the bin once their trash is emptied.
4. A hidden one is erased after a week, on the same condition.
"""

import asyncio
import math
import random
import shutil
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import takewhile
from pathlib import Path

from tenfold.base import system
from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.errors import TenfoldError
from tenfold.frontends.sync.acting.following import has_version
from tenfold.frontends.sync.disk import bin as bins
from tenfold.frontends.sync.disk.spares import Spare, Spares

FREE_PART = 0.1
HIDDEN_S = 7 * 86_400
ASK_S = 60.0
_SAMPLED, _AT_ONCE = 6, 64


class Binning:
    def __init__(self, grid: Grid, place: Path, spares: Spares) -> None:
        self._grid, self._place, self._spares = grid, place, spares
        self._turn = asyncio.Lock()
        self._began_s, self._asked_at = time.time(), -math.inf

    async def make_room(self, size: float) -> None:
        """Frees so many bytes, as far as rule 2 lets it. Nothing goes if all would be too little."""
        if 0 < size <= self._spares.size_bytes:
            await self._erase(list(self._spares.by_file.values()), size)

    async def _erase(self, spares: Sequence[Spare], size: float) -> None:
        """The first of these, until so much is free."""
        async with self._turn:
            waiting, unanswered = deque(one for one in spares if one.file in self._spares.by_file), 0
            while size > 0 and waiting and unanswered < _SAMPLED:
                oldest, left = list[Spare](), size
                while left > 0 and waiting and len(oldest) < _AT_ONCE:
                    oldest.append(waiting.popleft())
                    left -= oldest[-1].size
                found = await self._ask(oldest, erase=True)
                size -= sum(spare.size for spare, is_kept in zip(oldest, found, strict=True) if is_kept)
                unanswered += found.count(None)

    async def tidy(self) -> None:
        spares, now_s = self._spares, time.time()
        old = list(takewhile(lambda one: one.twin.since_s < now_s - HIDDEN_S, spares.by_file.values()))
        for spare in old:
            if spare.is_binned and spare.twin.since_s < now_s - (bins.DAYS + 1) * 86_400:
                spares.keep(spare)  # The bin has erased it.
        await self._erase([spare for spare in old if not spare.is_binned], math.inf)
        if not spares.by_file:
            return
        disk = shutil.disk_usage(self._place)
        if disk.total:  # Some FUSE disks tell no size.
            await self.make_room((spares.size_bytes - FREE_PART * disk.free) / (1 + FREE_PART))
        if system.now() > self._asked_at + ASK_S:
            self._asked_at = system.now()
            await self._find_emptied(max(self._began_s, now_s - ASK_S))

    async def _find_emptied(self, before_s: float) -> None:
        """Rule 3. It goes on for as long as it finds some."""
        hidden = [one for one in self._spares.by_file.values() if not one.is_binned and one.twin.since_s <= before_s]
        random.shuffle(hidden)
        count = _SAMPLED
        while hidden:
            async with self._turn:
                if False not in await self._ask(hidden[-count:], erase=False):
                    return
            del hidden[-count:]
            count = _AT_ONCE

    async def _ask(self, spares: Sequence[Spare], *, erase: bool) -> list[bool | None]:
        return await each(spares, partial(self._ask_about, erase=erase))

    async def _ask_about(self, spare: Spare, *, erase: bool) -> bool | None:
        with suppress(TenfoldError):
            if not (is_kept := await has_version(self._grid, spare.twin.identity, spare.twin.version)):
                self._spares.keep(spare)
            elif erase:
                self._spares.erase(spare)
            return is_kept
        return None
