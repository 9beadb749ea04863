"""The parts of an open store, and the steps that requests, recovery and background jobs have in common."""

import logging
from collections.abc import Callable
from contextlib import suppress

import msgspec

from tenfold.protocol.file.accept import without_share
from tenfold.protocol.file.state import FileState
from tenfold.store.delta import Delta, Extent
from tenfold.store.errors import DamagedError, DiskFullError, ForgottenError, StoreError
from tenfold.store.files import File, Files
from tenfold.store.index import Index
from tenfold.store.log import MAX_GROWTH_BYTES, Log, MetaPut, Saved
from tenfold.store.manifest import Manifest
from tenfold.store.packs import Packs
from tenfold.store.pages import Pages
from tenfold.store.tables import Tables
from tenfold.store.versions import BROKEN, Version
from tenfold.store.volume import MAX_BALLAST_BYTES, Volume

logger = logging.getLogger("tenfold.store")

DAMAGED = "damaged"
"""This file's presence makes the next start check every row."""
MAX_LOG_BYTES = 24 << 20
MAX_DIRTY_FILES = 2048
"""Bounds memory, and the rows that recovery has to read."""
RESERVE_BYTES = 2 << 20
UNCHECKED_BYTES = 32 << 10
"""How much is accepted before asking the disk again how full it is."""
STEPS_PER_SAVE = 6


def weigh(state: bytes, delta: Delta | None) -> int:
    """A little more than a save takes in the log."""
    if not delta:
        return len(state)
    size = len(state) + 12 * len(delta.holes)
    for run in delta.runs:
        size += len(run.records) + len(run.leaves) + 24
    return size


class Parts:
    def __init__(self, volume: Volume, manifest: Manifest, capacity_bytes: int | None) -> None:
        self.volume = volume
        self.capacity_bytes = capacity_bytes
        self.log_limit_bytes = MAX_LOG_BYTES if capacity_bytes is None else min(MAX_LOG_BYTES, capacity_bytes // 16)
        self.tables = msgspec.msgpack.decode(manifest.tables, type=Tables)
        self.log = Log(volume, manifest.log)
        self.packs = Packs(volume, manifest.packs, manifest.filling, manifest.next_pack)
        self.pages = Pages(volume, self.packs)
        self.index = Index(self.packs, manifest.index_keys, manifest.index_places)
        self.files = Files(self.packs, self.index, self.tables, manifest.number)
        self.log.after_replies = self.files.count_if_many
        self.checkpoints = volume.watermark(manifest.number)
        self.wanted_checkpoint = 0
        self.needed_checkpoint = 0
        """The last checkpoint that a change needs because it is not in the log."""
        self.staged: dict[Extent, None] = {}
        self.dirty_bytes = self.writing_bytes = 0
        self.dirty_since: float | None = None
        self.saves = 0
        self._allowance_bytes = 0
        self.wake: Callable[[], None] = lambda: None
        """Tells the background jobs that there is work."""

    def now(self) -> float:
        return 0.0 if self.volume.blocking else self.volume.loop.time()

    @property
    def used_bytes(self) -> int:
        return self.packs.size + self.dirty_bytes + self.writing_bytes + sum(self.log.sizes) + self.volume.ballast_bytes

    @property
    def free_bytes(self) -> int:
        if self.volume.full:
            return 0
        # A checkpoint writes pages as well as records, and the cleaner copies before it frees.
        promised = 2 * (self.dirty_bytes + self.writing_bytes) + self.packs.buffered_bytes
        free = self.volume.disk.free_bytes() - promised - RESERVE_BYTES - min(self.packs.size >> 6, 64 * RESERVE_BYTES)
        if self.capacity_bytes is not None:
            # The ballast and the log grow after the data that made them grow has been accepted.
            slack = min(self.capacity_bytes // 16, 2 * MAX_BALLAST_BYTES)
            free = min(free, self.capacity_bytes - slack - self.used_bytes)
        return max(0, free)

    def require_room(self, size: int) -> None:
        if size > self._allowance_bytes:
            free = self.free_bytes
            if size > free:
                raise DiskFullError("the server's disk is full")
            self._allowance_bytes = min(free, max(size, self.volume.ballast_bytes // 16, UNCHECKED_BYTES))
        self._allowance_bytes -= size

    def record(self, entry: Saved | MetaPut, size: int, *, loggable: bool = True) -> int:
        """Log a change and return its frame, or return zero and leave it to the next checkpoint."""
        log = self.log
        if loggable and not log.fits(size):
            growth = size + 2 * MAX_GROWTH_BYTES
            loggable = log.end_after(size) <= self.log_limit_bytes and self.volume.disk.free_bytes() > growth
        if not loggable and self.volume.full:
            raise DiskFullError("the server's disk is full")
        self.dirty_bytes += size
        if self.dirty_since is None:
            self.dirty_since = self.now()
        if not loggable:
            self.wanted_checkpoint = self.needed_checkpoint = self.files.next_checkpoint
        return log.append(entry, size) if loggable else 0

    def save(self, file: File, state: FileState, delta: Delta | None) -> None:
        files, encoded = self.files, state.encode()
        size = weigh(encoded, delta)
        # Recovery starts from a checkpoint's rows: it has neither staged data nor versions retired before then.
        loggable = len(files.dirty) < MAX_DIRTY_FILES and not (delta and delta.extents)
        for source in files.sources(file, state, delta):
            if 0 < source.retired_in < files.next_checkpoint:
                loggable = False
        if delta and (delta.runs or not (delta.extents or file.held)):
            self.require_room(size)
        if frame := self.record(Saved(file.index, encoded, delta), size, loggable=loggable):
            file.frame = frame
        else:
            file.needs = files.next_checkpoint
        now = self.now()
        files.change(file, state, delta, size, now)
        if files.over_budget:
            files.expire(now)
        self.saves += 1
        self.volume.owed_steps += STEPS_PER_SAVE
        self.wake()

    def break_version(self, file: File, version: Version) -> None:
        version.root = BROKEN
        self.doubt_broken(file)

    def doubt_broken(self, file: File) -> None:
        """A copy with a rotten page cannot be served or built on. Its header stays, as a doubt."""
        state = file.state
        for version_id, share in file.held:
            if file.versions[version_id, share].root == BROKEN:
                state = without_share(state, share, version_id)
        if state is not file.state:
            logger.warning("a share of file %s has rotted and will be fetched again", file.index.hex()[:16])
            with suppress(DiskFullError):
                self.save(file, state, None)

    async def load(self, index: bytes, *, keep: bool = True) -> File:
        try:
            file = await self.files.load(index, keep=keep)
        except DamagedError as error:
            raise await self.forget(error) from error
        if BROKEN in file.roots:
            self.doubt_broken(file)
        return file

    async def indexes(self, start: bytes, stop: bytes, limit: int) -> list[bytes]:
        """The first storage indexes in a range, whether or not a checkpoint has written them."""
        try:
            stored = await self.files.steadily(lambda: self.index.between(start, stop, limit))
        except DamagedError as error:
            raise await self.forget(error) from error
        return sorted({*stored, *(index for index in self.files.busy if start <= index < stop)})[:limit]

    async def forget(self, cause: DamagedError) -> StoreError:
        """Stop: with a row or an index leaf gone, the store might deny a version that it had."""
        if self.volume.blocking:
            return self.volume.fail(StoreError(f"the store's index is damaged ({cause})"))
        logger.error("the store's index is damaged: %s", cause)
        with suppress(DiskFullError):
            await self.volume.try_write(lambda: self.volume.disk.write(DAMAGED, 0, b"\n"))
        return self.volume.fail(ForgottenError(f"the store's index is damaged ({cause})"))

    async def reach_frame(self, number: int) -> None:
        if number > self.log.synced.value:
            self.log.request(number)
            await self.log.synced.reach(number)
