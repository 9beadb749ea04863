"""The parts of an open store, and the steps that requests, recovery and background jobs have in common."""

from collections import Counter
from collections.abc import Callable
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.history import UNREFUSED
from tenfold.format.tree import Node, height
from tenfold.protocol.file.state import FileState
from tenfold.store import mirrors
from tenfold.store.archive import Archive
from tenfold.store.arm import Urgency, urgency
from tenfold.store.catalog import Catalog
from tenfold.store.cells import BLOCK_BYTES
from tenfold.store.delta import Delta, Extent, Run
from tenfold.store.errors import CrampedError, DiskFullError, ForgottenError
from tenfold.store.files import FILE_BYTES, MAX_SUPERSEDED, File, Files, Version
from tenfold.store.graves import Graves
from tenfold.store.heads import HEAD_BYTES, Heads, users_among
from tenfold.store.log import MAX_GROWTH_BYTES, Log, logged_bytes
from tenfold.store.maps import Maps
from tenfold.store.packed import END
from tenfold.store.packs import Packs
from tenfold.store.reading import Reading
from tenfold.store.regions import Regions
from tenfold.store.trees import Block
from tenfold.store.volume import JOB_BYTES, MIN_BALLAST_BYTES, Volume, ballast_for

MAX_LOG_BYTES = 64 << 20
PARTS = 64
MIN_PART_BYTES = 256 << 10
"""On a small disk, a log file or a new pack takes only that part of it. Several fit in what growth leaves free."""
DELETIONS_BYTES = 8 << 10
"""Of the catalog on a full disk, for the deletions of files that it had no room for."""
RESERVE_BYTES = 2 << 20
UNCHECKED_BYTES = 32 << 10
"""How much is accepted before asking the disk again how full it is."""
SMALL_EDIT_BYTES = 32 << 10
ROOMY_S = 0.1
"""For changes that bring no records, a disk is taken to have room for this long after it last had."""
CACHED_S = 600.0
STEPS_PER_SAVE = 3
OWN = b"\0"
"""Starts the meta keys that the store itself uses."""
TORN = b"\0torn/"
"""Starts the meta key that marks a last frame of the log which was dropped, though it may only have rotted."""
ONLY_FILES, META_TOO = b"files", b"meta"
"""Its values: what that frame may have had."""
LOST = b"\0lost/"
"""Starts the meta key that marks a file whose last state was destroyed."""
SUSPECT = b"\0suspect"
"""The meta key that has the next start read every row."""
LOG_PLACE = b"\0log"
"""The meta key that names a log which lies on another disk."""
OWNER = b"owner"
"""The meta key under which a server puts its key."""
UNKNOWN_OWNER = b"?"
"""The owner of a folder from before owners were noted, if the next to open it was not the last. It may be another's."""
SEARCHED_BYTES = 128 << 10


class Saved(msgspec.Struct, array_like=True, gc=False):
    """A save in the log."""

    change: int
    needs: int
    """It builds on what only this checkpoint holds. If that never finished, it was never acknowledged."""
    state: msgspec.Raw
    """Headers that the file had already are named by their ids."""
    delta: Delta | None
    """Its runs have no records. Those follow each other in the frame's records, from `records_at`.

    Its extents had been synced.
    """
    records_at: int
    day: int = 0
    """Replaying must hold the same copies as the save did, and no others."""


_encode = msgspec.msgpack.Encoder().encode
_records = attrgetter("records")
_copy_chunks = attrgetter("header.chunks")


def _chunks(state: FileState) -> int:
    return max(map(_copy_chunks, state.copies), default=0)


class Parts:
    def __init__(self, volume: Volume, capacity_bytes: int | None) -> None:
        names = volume.disk.names()
        self.volume = volume
        self.capacity_bytes = capacity_bytes
        self._small_edits_limit_bytes = capacity_bytes
        self.heads = Heads()
        self.catalog = Catalog(volume, self.heads)
        self.packs = Packs(volume, names)
        disk_bytes = self.packs.size + volume.disk.free_bytes()
        part_bytes = max(MIN_PART_BYTES, min(capacity_bytes or disk_bytes, disk_bytes) // PARTS)
        self.packs.least_bytes = min(self.packs.least_bytes, part_bytes)
        self.catalog.more_growth_bytes = min(self.catalog.more_growth_bytes, part_bytes // 2)
        self.log = Log(volume, min(MAX_LOG_BYTES, part_bytes))
        self.maps = Maps(self.packs)
        self.graves = Graves(volume, names)
        self.archive = Archive(volume, names)
        self.files = Files(self.heads, self.read_row)
        self.regions = Regions(self.files, self.packs, self.maps)
        self.meta: dict[bytes, bytes] = {}
        self.changed_meta: dict[bytes, bytes | None] = {}
        """Since the last checkpoint began."""
        self.checkpoints = volume.watermark(0)
        volume.are_steps_awaited = self.checkpoints.is_awaited
        self.freed = volume.watermark(0)
        """The last checkpoint after which dead packs have been removed."""
        self.wanted_bytes = 0
        """The most room that a save is waiting for."""
        self.wanted_checkpoint = 0
        self.needed_checkpoint = 0
        """The last checkpoint that a change needs because it is not in the log."""
        self.meta_checkpoint = 0
        """The same for a meta value."""
        self.staged: dict[Extent, None] = {}
        self.dirty_bytes = self.writing_bytes = 0
        """About what changed rows and meta values will add to the catalog."""
        self.logged_bytes = 0
        """Of the records that saves have brought in the log since the last checkpoint began."""
        self.grown_bytes = 0
        """How much of that makes rows longer. It is counted only while the disk is full."""
        self._roomy_until = self._cached_until = 0.0
        self._ballast_used: Counter[bytes] = Counter()
        """By each file's small edits, since there was last room for data."""
        self.dirty_since: float | None = None
        self.saves = 0
        self.freed_bytes = 0
        """About how much files have shrunk by, since that last made a difference to the free space."""
        self.accepted_bytes = self._allowance_bytes = 0
        self.wake: Callable[[], None] = lambda: None
        """Tells the background jobs that there is work."""
        self.on_rot: Callable[[ForgottenError], object] = lambda error: None

    # ---- Rows ----

    async def read_row(self, index: bytes) -> bytes:
        """One that has rotted stops the store. Only a start can work out what it counted for, and mark it as lost."""
        raw = await self.catalog.read(index)
        if raw is None:
            error = ForgottenError("a file's row has rotted in both mirrors of the catalog")
            self.on_rot(error)
            raise error
        if self.catalog.worn:
            self.wake()
        return raw

    def read_ahead(self, most_bytes: int) -> None:
        """Pull the whole catalog into the page cache, in order. That costs a hard disk a few hundred seeks."""
        volume, size = self.volume, self.catalog.mirrors.end * BLOCK_BYTES

        async def read() -> None:
            urgency.set(Urgency.BULK)
            for offset in range(0, size, JOB_BYTES):
                await volume.read(mirrors.NAMES[0], offset, JOB_BYTES)

        if volume.now() >= self._cached_until and JOB_BYTES < size <= most_bytes:
            self._cached_until = volume.now() + CACHED_S
            volume.spawn(read())

    async def possible_users(self, packs: set[int]) -> list[bytes]:
        """The files whose rows use these packs, and a few others, in the order in which the rows lie."""
        spots, start = {}, b""
        while start != END:
            records, start = self.heads.table.take(start, SEARCHED_BYTES)
            for pack in packs:
                spots.update({head.file: head.spot for head in users_among(records, pack)})
                await self.volume.breathe()
        return sorted(spots, key=spots.__getitem__)

    # ---- Space ----

    @property
    def used_bytes(self) -> int:
        catalog_bytes = 2 * self.catalog.size + self.dirty_bytes + self.writing_bytes
        data_bytes = self.packs.size + self.graves.size + self.archive.size
        return data_bytes + catalog_bytes + self._log_bytes + self.volume.ballast_bytes

    @property
    def _log_bytes(self) -> int:
        """What it takes of the data folder."""
        return 0 if self.volume.is_log_apart else sum(self.log.sizes)

    @property
    def _promised_bytes(self) -> int:
        return 2 * (self.dirty_bytes + self.writing_bytes) + self.packs.buffered_bytes

    @property
    def free_bytes(self) -> int:
        if self.volume.full:
            return 0
        # The cleaner copies before it frees. The catalog holds a part of the reserve itself.
        ballast_bytes = ballast_for(self.packs.size)
        reserve = RESERVE_BYTES + max(0, 2 * self.packs.full_bytes - ballast_bytes)
        reserve -= min(2 * self.catalog.growth_bytes(self.heads.stored + self.heads.added), RESERVE_BYTES // 3)
        free = self.volume.disk.free_bytes() - self._promised_bytes - reserve
        if self.capacity_bytes is not None:
            free = min(free, self.capacity_bytes - self.used_bytes)
        return max(0, free - self._due_bytes(ballast_bytes))

    def _due_bytes(self, ballast_bytes: int) -> int:
        """The log, the catalog and the ballast grow after the data that made them grow has been accepted."""
        log_due = max(0, 2 * self.log.limit_bytes - self._log_bytes)
        return log_due + self.catalog.due_bytes + max(0, ballast_bytes - self.volume.ballast_bytes)

    def require_room(self, size: int) -> None:
        if size > self._allowance_bytes:
            free = self.free_bytes
            if size > free:
                self.volume.check_not_full()
                raise CrampedError(size)
            self._ballast_used.clear()
            self._allowance_bytes = min(free, max(size, self.volume.ballast_bytes // 16, UNCHECKED_BYTES))
        self._allowance_bytes -= size
        self.accepted_bytes += size

    def _may_use_ballast(self, file: File, state: FileState, delta: Delta, size: int) -> bool:
        """Removing a name is a small edit in place. Deleting, and cleaning up after that, need half of the ballast.

        Another eighth is kept for directories. One file gets half of the rest at most, so a busy one leaves some.
        """
        if size <= self._allowance_bytes or size > SMALL_EDIT_BYTES or self.free_bytes >= size or self.volume.full:
            return False
        base = file.state.copy(delta.base or b"", delta.share)
        in_place = base and delta.base != delta.version and delta.chunks <= base.header.chunks
        copy = state.copy(delta.version, delta.share)
        tidies = copy and copy.header.history and copy.header.history.flags & UNREFUSED
        # Other files' changed rows must not keep it out. They are bounded by `_admit_growth`.
        promised_bytes = self.packs.buffered_bytes if tidies else self._promised_bytes
        room = self.volume.disk.free_bytes() + self.volume.ballast_bytes - promised_bytes
        if self._small_edits_limit_bytes is not None:
            room = min(room, self._small_edits_limit_bytes - self.used_bytes)
        kept_bytes = ballast_for(self.packs.live_bytes) * (4 if tidies else 5) // 8
        return bool(in_place) and room - size - self._ballast_used[file.index] > kept_bytes

    def _is_crowded(self) -> bool:
        volume = self.volume
        if volume.now() >= self._roomy_until and volume.disk.free_bytes() > RESERVE_BYTES // 2 + 2 * self.dirty_bytes:
            self._roomy_until = volume.now() + ROOMY_S
        return volume.now() >= self._roomy_until

    def _admit_growth(self, size: int, *, is_new: bool, is_deleted: bool = False, frees: bool = False) -> None:
        """On a full disk the catalog fills only as far as it can go on changing, and so record deletions.

        It needs the last of a small ballast to work in. The blocks that it has taken of that are therefore not spare.
        """
        room = self.volume.disk.free_bytes() + self.volume.ballast_bytes - self.packs.buffered_bytes
        spare = max(0, room - ballast_for(self.packs.live_bytes) * 3 // 8) // 3
        spare -= max(0, MIN_BALLAST_BYTES * 3 // 8 - room) // 2 + DELETIONS_BYTES * (is_new and not is_deleted)
        if size > 0 and not frees and self.grown_bytes + size > spare + self.catalog.spare_bytes(for_new_rows=is_new):
            raise DiskFullError("the server's disk is full")
        self.grown_bytes += size

    def _admit_row(self, file: File, state: FileState) -> None:
        """A deletion begins with a claim, of which a row has only one. A long row needs room to be written again."""
        is_new, is_deleted = file.index not in self.heads, any(header.deleted for header in state.headers())
        is_claim = state.claimed > file.state.claimed and state.headers() == file.state.headers()
        size = len(state.encode())
        frees = bool(file.used) and (is_deleted or (is_claim and size <= DELETIONS_BYTES))
        growth = size - len(file.state.encode()) + is_new * 3 * HEAD_BYTES
        self._admit_growth(growth, is_new=is_new, is_deleted=is_deleted, frees=frees)

    def allow_for_a_lowered_limit(self) -> None:
        """Small edits get the room that they would have if another program had filled the disk."""
        if self.capacity_bytes is not None:
            ballast_bytes = ballast_for(self.packs.size)
            needed_bytes = self.used_bytes + self._due_bytes(ballast_bytes) + ballast_bytes
            self._small_edits_limit_bytes = max(self.capacity_bytes, needed_bytes)

    # ---- Changes ----

    def _admit(self, size: int, *, loggable: bool = True) -> bool:
        """Whether a change goes in the log. Otherwise it is left to the next checkpoint."""
        log = self.log
        if loggable and size > log.room_bytes:
            growth = size + 2 * MAX_GROWTH_BYTES
            loggable = log.end_after(size) <= log.limit_bytes and self.volume.log_disk.free_bytes() > growth
        if not loggable:
            self.volume.check_not_full()
        return loggable

    def _changed(self, size: int) -> None:
        self.dirty_bytes += size
        if self.dirty_since is None:
            self.dirty_since = self.volume.now()

    def touch(self, file: File) -> None:
        self.files.touch(file)
        self._changed(0)

    def _need_checkpoint(self) -> int:
        self.wanted_checkpoint = self.needed_checkpoint = self.files.next_checkpoint
        return self.needed_checkpoint

    def put_meta(self, key: bytes, value: bytes | None) -> None:
        size = 2 * logged_bytes(len(key) + len(value or b""), 0)
        logged = self._admit(size)
        if value and key not in self.meta and self._is_crowded():
            self._admit_growth(3 * (len(key) + len(value)), is_new=False)
        self.apply_meta(key, value)
        if logged:
            self.log.append_meta(key, value, size)
        else:
            self.meta_checkpoint = self._need_checkpoint()

    def apply_meta(self, key: bytes, value: bytes | None) -> None:
        if key not in self.changed_meta:
            self._changed(4 * (len(key) + len(value or b"")))
        self.changed_meta[key] = value
        if value is None:
            self.meta.pop(key, None)
        else:
            self.meta[key] = value

    def save(self, file: File, state: FileState, delta: Delta | None, day: int) -> None:
        log, number = self.log, self.log.change + 1
        loggable, records, bare = file.can_replay(state, delta), b"", None
        if delta:
            runs, extents = [], []
            for run in delta.runs:
                runs.append(Run(run.first, b"", run.leaves))
            for extent in delta.extents:
                loggable &= extent.end <= self.packs.all[extent.pack].synced
                extents.append(replace(extent, whole=None))
            records = b"".join(map(_records, delta.runs))
            bare = replace(delta, runs=runs, extents=extents if loggable else ())
        # Recovery reads no grave, so it has the state before this one only if that is in a row which stays.
        change = state.encode(file.state if file.index in self.heads and file.index not in self.heads.dead else None)
        item = _encode(Saved(number, file.needs, msgspec.Raw(change), bare, log.record_bytes, day))
        size = logged_bytes(len(item), len(records))
        if delta and (records or not (delta.extents or file.state.copies or (state.head and state.head.deleted))):
            if self._may_use_ballast(file, state, delta, size):
                self.accepted_bytes += size
                self._ballast_used[file.index] += len(records)
            else:
                self.require_room(size)
        logged = self._admit(size, loggable=loggable)
        if self._is_crowded():
            self._admit_row(file, state)
        self.apply(file, number, state, delta, len(item), day)
        if logged:
            file.frame = log.append(file.index, item, records, size)
        else:
            file.needs = self._need_checkpoint()
        self.saves += 1
        self.volume.owed_steps += STEPS_PER_SAVE
        self.wake()

    def apply(self, file: File, number: int, state: FileState, delta: Delta | None, size: int, day: int = 0) -> None:
        files, now = self.files, self.volume.now()
        made = self._derive(file, state, delta) if delta else None
        if not files.dirty or self.dirty_since is None:
            self.dirty_since = now  # After a quiet time, a file's holders must not all find a checkpoint overdue.
        if file.changed_in != files.next_checkpoint:
            self.dirty_bytes += 2 * max(size, file.size - FILE_BYTES)
        if len(state.copies) < len(file.state.copies):
            self.freed_bytes += max(0, _chunks(file.state) - _chunks(state)) * RECORD_BYTES
        files.change(file, number, state, made, now, day)
        self.log.change = max(self.log.change, number)
        if len(files.superseded) > MAX_SUPERSEDED and not self.volume.blocking:
            files.expire(now)

    def _derive(self, file: File, state: FileState, delta: Delta) -> Version | None:
        key = delta.version, delta.share
        copy = state.copy(*key)
        if not copy and key not in file.versions:
            return None  # The state has no use for it, as when a later version is known to be saved.
        blocks: dict[Node, Block] = {}
        for extent in delta.extents:
            blocks |= extent.blocks
            self.packs.named(extent.pack).logged_for = self.files.next_checkpoint
        for run in delta.runs:
            blocks |= run.lay_out(self.packs, self.packs.current())
            self.logged_bytes += len(run.records)
        made = file.derive(copy or file.versions[key].copy, delta, blocks)
        if not self.volume.blocking:
            made.check_root()
        return made

    def reading(self, version: Version) -> Reading:
        return Reading(self.packs, self.maps, version.tree, height(version.copy.header.chunks), version.copy.share)
