"""When to checkpoint, forget, clean and free. With nothing left to do, no task or timer remains."""

import asyncio
from contextlib import suppress

from tenfold.store import cleaner
from tenfold.store.checkpoint import Checkpoint
from tenfold.store.packs import Pack
from tenfold.store.parts import MAX_DIRTY_FILES, Parts

TICK_S = 1.0
CHECKPOINT_S = 4.0
META_CHECKPOINT_S = 60.0
IDLE_S = 4.0
BUSY_SAVES_PER_S = 50


class Upkeep:
    def __init__(self, parts: Parts) -> None:
        self._parts = parts
        self._task: asyncio.Task[None] | None = None
        self._cleaner: asyncio.Task[None] | None = None
        self._urgent = asyncio.Event()
        # A file's ten holders see the same saves. If they checkpointed in step, no seven would be quick.
        spread = 0.75 + parts.log.start.salt[0] / 512
        self._checkpoint_s = CHECKPOINT_S * spread
        self._tick_s = TICK_S * (0.75 + parts.log.start.salt[2] / 1024)
        self._pressing_bytes = parts.log_limit_bytes / 3 * spread
        self._saves = -1
        """How many saves there had been at the last tick."""
        self._last_save = 0.0
        self._cleaned_at_saves = -1
        self._tidy = False
        """Nothing has been saved since an idle store was last cleaned. Cleaning must not feed on its own garbage."""
        self._cramped = False
        """The cleaner lacked room, and should try again once some is freed."""
        parts.wake = self.wake

    def _pressing(self) -> bool:
        parts = self._parts
        return (
            parts.wanted_checkpoint >= parts.files.next_checkpoint
            or parts.dirty_bytes > self._pressing_bytes
            or len(parts.files.dirty) > MAX_DIRTY_FILES // 2
        )

    def wake(self) -> None:
        volume = self._parts.volume
        if not self._task and not (volume.blocking or volume.closing or volume.failure):
            self._task = volume.spawn(self._run())
        if self._pressing():
            self._urgent.set()

    async def _run(self) -> None:
        parts = self._parts
        ticked = parts.now()
        while not (parts.volume.closing or parts.volume.failure):
            if not self._pressing():
                self._urgent.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout_at(ticked + self._tick_s):
                        await self._urgent.wait()
            if self._pressing() or self._overdue():
                await self._checkpoint()
            if (elapsed_s := parts.now() - ticked) > TICK_S / 2:
                ticked = parts.now()
                await self._tick(elapsed_s)
                if self._tidy and self._saves == parts.saves and not self._waiting():
                    break
        self._task = None

    def _overdue(self) -> bool:
        parts = self._parts
        if parts.dirty_since is None:
            return bool(parts.files.dirty) and not self._cleaner
        return parts.now() - parts.dirty_since >= (self._checkpoint_s if parts.files.dirty else META_CHECKPOINT_S)

    def _waiting(self) -> bool:
        parts = self._parts
        changed = parts.dirty_since is not None or parts.files.dirty or self._pressing()
        return bool(changed or parts.files.expiring or self._cleaner)

    async def _checkpoint(self) -> None:
        await Checkpoint(self._parts).write()
        await self._remove_dead_packs()

    async def _remove_dead_packs(self) -> None:
        """Only between checkpoints, when the live counts are those of the manifest on disk."""
        parts, packs = self._parts, self._parts.packs
        dead = [pack for pack in packs.all.values() if not pack.live and pack not in packs.filling]
        if dead:
            # What is not needed now never will be: new versions start from these, or from rows.
            needed = parts.files.packs_in_use().union(*(extent.packs for extent in parts.staged))
            for pack in dead:
                if pack.number not in needed:
                    await packs.remove(pack)
                    if self._cramped:
                        self._cramped = self._tidy = False

    async def _tick(self, elapsed_s: float) -> None:
        parts, now = self._parts, self._parts.now()
        parts.log.request(parts.log.newest)
        parts.files.expire(now)
        parts.files.expire_pins(now)
        saves, self._saves = parts.saves - self._saves, parts.saves
        if saves:
            self._last_save, self._tidy = now, False
        idle = now - self._last_save >= IDLE_S and not parts.files.dirty
        due = idle or self._cleaned_at_saves != parts.saves
        if due and not (self._cleaner or self._tidy or parts.volume.closing):
            self._tidy, self._cleaned_at_saves = idle, parts.saves
            if idle and parts.log.needs_checkpoint_to_trim:
                parts.wanted_checkpoint = parts.files.next_checkpoint
            if chosen := cleaner.choose(parts, idle=idle, busy=saves > BUSY_SAVES_PER_S * elapsed_s):
                self._cleaner = parts.volume.spawn(self._clean(chosen, idle))
            await parts.volume.fill_ballast(sum(pack.live for pack in parts.packs.all.values()))
        if idle:
            parts.log.trim()
        await self._remove_dead_packs()

    async def _clean(self, chosen: list[Pack], idle: bool) -> None:
        self._cramped = not await cleaner.clean(self._parts, chosen, idle=idle)
        self._cleaner = None

    async def close(self) -> None:
        """Leave everything in a checkpoint, so that the next start has no log to read."""
        parts = self._parts
        if self._cleaner:
            self._cleaner.cancel()
        self._urgent.set()
        if self._task:
            await asyncio.wait([self._task])
        if not parts.volume.failure and (parts.dirty_since is not None or parts.files.dirty):
            await self._checkpoint()
