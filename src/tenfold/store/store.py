"""What a server keeps: each file's state and copies, and a few small values of its own."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Self, TypeVar

from tenfold.format.chunks import HASH_BYTES, MAX_CHUNKS, RECORD_BYTES
from tenfold.format.tree import Node
from tenfold.protocol.file.state import Copy, FileState
from tenfold.store.arm import Urgency, urgency
from tenfold.store.delta import Delta, Extent, Run
from tenfold.store.disk import Disk
from tenfold.store.editor import append_extent
from tenfold.store.errors import DamagedError, DiskFullError, StoreError
from tenfold.store.log import MetaPut
from tenfold.store.pages import ROOT_KEY, Seen
from tenfold.store.parts import Parts
from tenfold.store.recovery import recover
from tenfold.store.tables import BUCKETS, Totals
from tenfold.store.upkeep import Upkeep
from tenfold.store.versions import BROKEN
from tenfold.store.volume import Volume

__all__ = ["DamagedError", "Delta", "DiskFullError", "Extent", "Run", "Store", "StoreError", "Totals", "Urgency"]

T = TypeVar("T")

MAX_STAGED_BYTES = 64 << 20
MAX_PIN_S = 600.0
VIEW_BYTES = 12 << 10


def _check_run(run: Run, chunks: int) -> None:
    count = len(run.records) // RECORD_BYTES
    if len(run.records) % RECORD_BYTES or len(run.leaves) != count * HASH_BYTES or not 0 <= run.first <= chunks - count:
        raise ValueError("a run must have one leaf for each whole record, and lie inside the file")


def _bucket_key(bucket: int) -> bytes:
    return bucket.to_bytes(2) if bucket < BUCKETS else b"\xff" * (HASH_BYTES + 1)


class Store:
    """Changes are visible at once, and durable once `durable` or `sync` returns. For one event loop."""

    def __init__(self, parts: Parts) -> None:
        self._parts = parts
        self._volume = parts.volume
        self._files = parts.files
        self._tables = parts.tables
        self._upkeep = Upkeep(parts)
        self._stopped = parts.volume.watermark(0)
        self.lost: set[bytes] = set()
        """Files whose last state was destroyed."""
        self.fresh = not parts.tables.meta
        """No meta value was found at the start: the folder is new, or has lost something. It may still hold files."""

    @classmethod
    def open(cls, disk: Disk, capacity_bytes: int | None = None) -> Self:
        """Recover or create a store. Blocks. The store closes the disk, even if this fails."""
        try:
            volume = Volume(disk)
            parts = volume.finish(recover(volume, capacity_bytes))
        except (OSError, StoreError) as error:
            disk.close()
            raise StoreError(f"cannot open the store in {disk}: {error}") from error
        volume.blocking = False
        store = cls(parts)
        with suppress(RuntimeError):
            asyncio.get_running_loop().call_soon(parts.wake)
        return store

    async def load(self, index: bytes) -> FileState:
        """Does not suspend for a file that was used recently."""
        self._volume.check()
        return (self._files.cached(index) or await self._parts.load(index)).state

    def save(self, index: bytes, state: FileState, delta: Delta | None = None, *, lazy: bool = False) -> None:
        """Call straight after `load`. Raises DiskFullError, or KeyError if a copy is gone, and changes nothing."""
        self._volume.check()
        file = self._files.cached(index)
        if file is None or len(index) != HASH_BYTES:
            raise ValueError("a file must be loaded just before it is saved")
        if delta:
            self._check_delta(delta)
        elif state == file.state:
            return
        self._parts.save(file, state, delta)
        if delta and delta.extents:
            self.release(delta.extents)

    def _check_delta(self, delta: Delta) -> None:
        for run in delta.runs:
            _check_run(run, delta.chunks)
        for extent in delta.extents:
            if extent not in self._parts.staged or extent.first + extent.count > delta.chunks:
                raise ValueError("an extent must be staged, and lie inside the file")
        if delta.chunks > MAX_CHUNKS or any(not 0 <= at <= at + count <= MAX_CHUNKS for at, count in delta.holes):
            raise ValueError("a file cannot be that large")

    async def durable(self, index: bytes) -> None:
        """Wait until everything saved so far for this file would survive a power cut."""
        self._volume.check()
        if file := self._files.busy.get(index):
            await self._reach(file.frame, file.needs)

    async def sync(self) -> None:
        """The same for every file and meta value."""
        self._volume.check()
        await self._reach(self._parts.log.newest, self._parts.needed_checkpoint)

    async def _reach(self, frame: int, checkpoint: int) -> None:
        await self._parts.reach_frame(frame)
        if checkpoint > self._parts.checkpoints.value:
            await self._parts.checkpoints.reach(checkpoint)

    async def stage(self, first: int, records: bytes, leaves: bytes) -> Extent:
        """Put chunks on disk ahead of the save that uses them. They stay until then, or until `release`."""
        self._volume.check()
        parts, run = self._parts, Run(first, records, leaves)
        _check_run(run, MAX_CHUNKS)
        if len(records) > MAX_STAGED_BYTES:
            raise ValueError("too much to stage at once")
        parts.require_room(len(records) + 2 * len(leaves))
        pack = parts.packs.current()
        extent = append_extent(parts.pages, pack, run)
        parts.staged[extent] = None
        refusals = []

        async def flush() -> None:
            try:
                await parts.packs.flush(pack, patient=False)
            except DiskFullError as error:
                refusals.append(error)

        try:
            # In a task of its own, so that cancelling the caller cannot hide a failed sync.
            await asyncio.shield(self._volume.spawn(flush()))
            if refusals:
                raise refusals.pop()
        except BaseException:
            self.release([extent])
            raise
        return extent

    def release(self, extents: Iterable[Extent]) -> None:
        """Give up staged chunks. Harmless for those that a save has used."""
        for extent in extents:
            if extent in self._parts.staged:
                del self._parts.staged[extent]
                self._parts.saves += 1
                self._parts.wake()

    async def read(self, index: bytes, version: bytes, share: int, first: int, count: int) -> bytes:
        """Records, not validated; zeros for holes. Raises KeyError if the copy is gone, or DamagedError."""
        return await self._use(index, version, share, lambda seen: self._parts.pages.records(seen, first, count))

    async def nodes(self, index: bytes, version: bytes, share: int, nodes: list[Node]) -> list[bytes]:
        """Hashes of the version's tree. Raises as `read` does."""
        return await self._use(index, version, share, lambda seen: self._parts.pages.nodes(seen, nodes))

    async def read_with_nodes(
        self, index: bytes, version: bytes, share: int, first: int, count: int, nodes: list[Node]
    ) -> tuple[bytes, list[bytes]]:
        """Both, in one walk down the tree."""
        pages = self._parts.pages

        async def both(seen: Seen) -> tuple[bytes, list[bytes]]:
            return await pages.records(seen, first, count), await pages.nodes(seen, nodes)

        return await self._use(index, version, share, both)

    async def _use(self, index: bytes, version_id: bytes, share: int, use: Callable[[Seen], Awaitable[T]]) -> T:
        parts, key = self._parts, (version_id, share)
        while True:
            self._volume.check()
            file = self._files.cached(index) or await parts.load(index)
            version = file.versions[key]
            removals, views_dropped = parts.packs.removals, file.views_dropped
            try:
                root = await version.tree(parts.pages)
                current = views_dropped == file.views_dropped and file.versions.get(key) is version
                if current and version.delta and version.view is None:
                    version.view = root
                    version.weight += VIEW_BYTES
                return await use({ROOT_KEY: await parts.pages.load(root)})
            except DamagedError:
                if removals != parts.packs.removals:
                    continue
                # A refill could mend records, but not pages, nor a pack that no longer holds them.
                if self._files.cached(index) is file:
                    parts.break_version(file, version)
                raise

    def has(self, index: bytes, version: bytes, share: int) -> bool:
        """Whether a loaded file's copy can be read and built on, as it can for a while after it leaves the state."""
        file = self._files.cached(index)
        copy = file.versions.get((version, share)) if file else None
        return copy is not None and copy.root != BROKEN

    def copy(self, index: bytes, version: bytes, share: int) -> Copy | None:
        file = self._files.cached(index)
        copies = file.state.copies if file else ()
        return next((copy for copy in copies if copy.header.id == version and copy.share == share), None)

    def regain(self, index: bytes) -> None:
        self.lost.discard(index)

    @contextmanager
    def working_for(self, level: Urgency) -> Iterator[None]:
        token = urgency.set(level)
        try:
            yield
        finally:
            urgency.reset(token)

    def pin(self, index: bytes, version: bytes, for_s: float) -> None:
        """Keep a version readable, unless too many are pinned already. A restart forgets pins."""
        self._files.pin(index, version, self._parts.now() + min(for_s, MAX_PIN_S))
        self._parts.wake()

    def digests(self, lo: int, hi: int) -> dict[int, int]:
        """The sum of the fingerprints in each bucket from `lo` up to `hi`, in order, leaving out the zeros."""
        return self._files.counted().digests(lo, hi)

    def totals(self, lo: int, hi: int) -> Totals:
        """The same buckets taken together. Cheap however many they are."""
        return self._files.counted().totals(lo, hi)

    async def scan(self, lo: int, hi: int, after: bytes = b"", limit: int = 1024) -> list[tuple[bytes, FileState]]:
        """Files in those buckets with an index above `after`, in order. Fewer than `limit` means no more."""
        self._volume.check()
        start, stop = max(_bucket_key(lo), after + b"\0"), _bucket_key(hi)
        found: list[tuple[bytes, FileState]] = []
        while len(found) < limit:
            indexes = await self._parts.indexes(start, stop, limit - len(found))
            if not indexes:
                break
            for index in indexes:
                state = (await self._parts.load(index, keep=False)).state
                if state != FileState():
                    found.append((index, state))
                await self._volume.breathe()
            start = indexes[-1] + b"\0"
        return found

    def usage(self, member: bytes) -> int:
        return self._files.counted().usage.get(member, 0)

    @property
    def used_bytes(self) -> int:
        """What the store takes on disk, including what it has yet to write or to free."""
        return self._parts.used_bytes

    @property
    def free_bytes(self) -> int:
        """How much more it will accept, given the disk and the capacity."""
        return self._parts.free_bytes

    def get_meta(self, key: bytes) -> bytes | None:
        return self._tables.meta.get(key)

    def meta_items(self, prefix: bytes) -> list[tuple[bytes, bytes]]:
        return sorted(item for item in self._tables.meta.items() if item[0].startswith(prefix))

    def put_meta(self, key: bytes, value: bytes | None) -> None:
        """Set or remove a small value. Raises DiskFullError only if even the room held in reserve is gone."""
        self._volume.check()
        if value != self.get_meta(key):
            self._parts.record(MetaPut(key, value), len(key) + len(value or b""))
            self._tables.put_meta(key, value)
            self._parts.wake()

    @property
    def stalled_s(self) -> float:
        """How long the oldest unfinished disk write has waited."""
        return self._volume.stalled_s

    async def failed(self) -> StoreError:
        """Wait until the store has stopped, or is closed. Every call raises that error from then on."""
        try:
            await self._stopped.reach(1)
        except StoreError as error:
            return error
        raise AssertionError("only a failure ends the wait")

    async def close(self) -> None:
        if self._volume.closing:
            return
        self._volume.closing = True
        try:
            with suppress(StoreError):
                await self._parts.reach_frame(self._parts.log.newest)
                await self._upkeep.close()
        finally:
            tasks = list(self._volume.tasks)
            self.abandon()
            if tasks:
                await asyncio.wait(tasks)
            self._volume.disk.close()

    def abandon(self) -> None:
        """Stop at once and write nothing more, as a killed process would."""
        self._volume.fail(StoreError("the store is closed"))
        for task in self._volume.tasks:
            task.cancel()
