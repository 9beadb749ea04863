"""Every file's row, the table of heads that leads to them, and every meta value, on disk.

Nothing that is in use is overwritten. A *commit* writes the changed rows and a *frame* into free blocks, and then a
root that names the frame. Only then are the blocks of what it replaced free. A checkpoint is one commit, or on a full
disk as many as it takes for each to fit in the room that the one before has freed.

A start reads the frames, and no row. A frame has the heads that have changed, and also the next *slice* of the whole
table. The slices go round and round, so a frame is needed only until its slice has come again. The frame that begins
a round has all meta values and all *sums*: the rows' bytes in each pack, and their charges to each member.

Blocks that are partly dead are won back by a *sweep*, which goes through the files and moves each row to the front.
"""

import asyncio
from bisect import bisect
from collections import Counter
from contextlib import suppress
from itertools import accumulate
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from tenfold.format.chunks import HASH_BYTES
from tenfold.store.arm import Urgency, urgency
from tenfold.store.cells import BLOCK_BYTES
from tenfold.store.errors import UnreadableError
from tenfold.store.heads import HEAD_BYTES, SPLIT, Head, Heads
from tenfold.store.log import NUMBERS
from tenfold.store.log_reading import find_start
from tenfold.store.mirrors import FRAME_WIDTH, NAMES, NOWHERE, PIECE_BYTES, ROW_WIDTH, Fit, Mirrors, Spot, blocks_for
from tenfold.store.packed import END
from tenfold.store.volume import READ_TRIES, RETRY_S, SMALL_STEP, Volume, unreadable

SLICE_FACTOR = 8
"""A frame's slice is this many times as long as its changes, which cost a start far more for each byte."""
MIN_SLICE_BYTES = 4 << 10
MAX_SLICE_BYTES = 2 << 20
FRAMES = 256
"""A round takes about this many at most, since each costs a start a seek."""
ROW_GROWTH_BYTES = 2048
"""Is held ready for each file that has records. An edit that a full server misses adds about half as much."""
MORE_GROWTH_BYTES = 768 << 10
"""In a small store every file may be edited many times, so each gets three times as much again, up to this."""
FEW_FILES = 8
FEW_FILES_BYTES = 4 * ROW_WIDTH
"""Is enough for that many, with the ballast."""
STEP_BLOCKS = 1024
"""The most that is swept for one commit."""
MOVED_BLOCKS = 8
"""The least, since each commit leaves a block partly empty."""
SLACK_BYTES = 1 << 20

Sums = dict[int | bytes, int]
"""By a pack's number or a member's key."""
Meta = dict[bytes, bytes | None]


class Root(msgspec.Struct, array_like=True):
    checkpoint: int = 0
    """The last that was finished."""
    log_start: int = 0
    """The first frame of the log that this does not cover."""
    change: int = 0
    frame: Spot = NOWHERE


class _Frame(msgspec.Struct, array_like=True):
    earlier: list[Spot]
    """The frames that are needed besides, oldest first."""
    meta: Meta
    sums: Sums
    lengths: dict[int, int]
    heads: list[bytes]
    """An index alone removes its head."""
    start: bytes
    stop: bytes
    slice: bytes


class _Written(NamedTuple):
    """A frame that is needed."""

    spot: Spot
    stop: bytes
    blocks: int


class NewRow(NamedTuple):
    head: Head
    raw: bytes = b""
    """Nothing removes the row."""
    sums: Sums | None = None
    """What it adds to them."""


def _size(rows: list[NewRow]) -> int:
    return sum(len(row.raw) for row in rows)


_encode = msgspec.msgpack.Encoder().encode
_decode_frame = msgspec.msgpack.Decoder(_Frame).decode


class Catalog:
    """Any task may read. Only one at a time may call the rest."""

    def __init__(self, volume: Volume, heads: Heads) -> None:
        self._volume = volume
        self._heads = heads
        self.mirrors = Mirrors(volume)
        self.root = Root()
        self.meta: dict[bytes, bytes] = {}
        self.sums: Counter[int | bytes] = Counter()
        self.lengths: dict[int, int] = {}
        """How much has been synced of each pack that rows use. An older copy of a pack is shorter."""
        self._new_lengths: dict[int, int] = {}
        self.worn: dict[bytes, None] = {}
        """The files whose rows have lost cells, and should be written again."""
        self.has_worn_frames = False
        self._frames: list[_Written] = []
        self._beginning_bytes = 0
        self._is_renewing = True
        self.more_growth_bytes = MORE_GROWTH_BYTES
        self._is_reserving = False
        self._unswept = range(0)
        self._written_since_sweep = 1 << 62

    @property
    def size(self) -> int:
        """Of one mirror."""
        return len(self.mirrors) * BLOCK_BYTES

    # ---- Reading ----

    async def open(self) -> bool:
        """Fill the table of heads. False if the root or a frame is lost, and then it has only some meta values."""
        mirrors, table = self.mirrors, self._heads.table
        if not (await self._choose_root() and (newest := await self._read_frame(self.root.frame))):
            return False
        earlier, changes = _decode_frame(newest).earlier, [dict[bytes, bytes]() for _ in range(256)]
        for spot in earlier:
            if data := await self._read_frame(spot):
                self._take_frame(spot, data, changes)
        self._take_frame(self.root.frame, newest, changes)
        if len(self._frames) <= len(earlier):
            table.replace(b"", END, b"")
            self._frames = []
            return False
        for some in changes:
            table.update(some)
        self._heads.count_table()
        self._is_renewing = False
        mirrors.hold((piece[:2] for frame in self._frames for piece in mirrors.pieces(frame.spot)), FRAME_WIDTH)
        await self.hold_rows()
        return True

    async def _choose_root(self) -> bool:
        """The newest that belongs with the log. A crash leaves the mirrors one commit apart at most."""
        roots = [(serial, msgspec.msgpack.decode(raw, type=Root)) for serial, raw in await self.mirrors.read_roots()]
        if len(roots) > 1:
            start = await find_start(self._volume)
            own = [(serial, root) for serial, root in roots if abs(root.log_start - start) < NUMBERS]
            self.has_worn_frames = own != roots or roots[-1][0] != roots[0][0] + 1
            roots = own or roots
        if roots:
            self.root = roots[-1][1]
        return bool(roots)

    async def hold_rows(self) -> None:
        """Mark the blocks that the heads lead to as in use."""
        for spans in self._heads.spans():
            self.mirrors.hold(spans, ROW_WIDTH)
        for head in self._heads.flagged(SPLIT):
            await self.read_item(head.spot, ROW_WIDTH)
            self.mirrors.hold((piece[:2] for piece in self.mirrors.pieces(head.spot)[1:]), ROW_WIDTH)

    async def vouch(self) -> None:
        """Write the root again: it may be in one mirror only, or only in the page cache."""
        await self.mirrors.mend()
        await self.mirrors.commit(_encode(self.root))

    async def _read_frame(self, spot: Spot) -> bytes | None:
        data, is_worn = await self.read_item(spot, FRAME_WIDTH)
        self.has_worn_frames |= is_worn
        return data

    def _take_frame(self, spot: Spot, data: bytes, changes: list[dict[bytes, bytes]]) -> None:
        """`changes` gathers, by first byte, the heads that no later slice has. An empty one has been removed."""
        frame, table = _decode_frame(data), self._heads.table
        if not frame.start:
            self.meta, self.sums, self.lengths = {}, Counter(), {}
        self.lengths |= frame.lengths
        self._apply(frame.meta, frame.sums)
        for head in frame.heads:
            changes[head[0]][head[:HASH_BYTES]] = head if len(head) == HEAD_BYTES else b""
        for byte in range(frame.start[0] if frame.start else 0, frame.stop[0] + 1):
            changes[byte] = {key: head for key, head in changes[byte].items() if not frame.start <= key < frame.stop}
        table.replace(frame.start, frame.stop, frame.slice)
        self._note_frame(spot, frame, len(data))

    def _note_frame(self, spot: Spot, frame: _Frame, size: int) -> None:
        self._frames.append(_Written(spot, frame.stop, blocks_for(size, FRAME_WIDTH)))
        if not frame.start:
            self._beginning_bytes = size - len(frame.slice) - sum(map(len, frame.heads))

    def _apply(self, meta: Meta, sums: Sums) -> None:
        for key, value in meta.items():
            self.meta.pop(key, None) if value is None else self.meta.update({key: value})
        for name, size in sums.items():
            self.sums[name] += size
            if not self.sums[name]:
                del self.sums[name]

    async def read_item(self, spot: Spot, width: int, *, both: bool = False) -> tuple[bytes | None, bool]:
        """A read error is waited out, and then stops the store. Only cells that were read can show rot."""
        for _ in range(READ_TRIES):
            with suppress(UnreadableError):
                return await self.mirrors.read(spot, width, both=both)
            if self._volume.blocking:
                break
            await asyncio.sleep(RETRY_S)
        raise self._volume.fail(unreadable(*NAMES))

    async def read(self, index: bytes) -> bytes | None:
        """A file's row as it is on return, or nothing. None if it has rotted. The scrubber checks both mirrors."""
        while (spot := self._heads.get(index).spot).length:
            item, is_worn = await self.read_item(spot, ROW_WIDTH, both=urgency.get() == Urgency.SCRUB)
            if self._heads.get(index).spot == spot:
                if item and is_worn:
                    self.worn[index] = None
                return item and item[HASH_BYTES:]
        return b""

    # ---- Writing ----

    def renew(self) -> None:
        """Have the next commit write the whole table, all meta values and all sums."""
        self._is_renewing = True

    def note_lengths(self, lengths: dict[int, int]) -> None:
        """For the next commit, given those of all packs that are in use from then on."""
        self._new_lengths |= {pack: size for pack, size in lengths.items() if size != self.lengths.get(pack)}
        self.lengths = {pack: size for pack, size in self.lengths.items() if pack in self.sums} | lengths

    async def append(self, root: Root, meta: Meta, rows: list[NewRow]) -> None:
        """Record a checkpoint. Recovery copes with rows that are ahead of it, but not with removals or meta values."""
        removed, rows = [row for row in rows if not row.raw], [row for row in rows if row.raw]
        self.root.change = root.change
        # What a start has found must be recorded all at once.
        while not (self._has_room_for(_size(rows)) or self._is_renewing or self._volume.blocking):
            if (count := self._fitting(rows, max((self.mirrors.free - self._frame_blocks) // 2, 1))) >= len(rows):
                break
            await self.commit(self.root, {}, rows[:count], Fit.INSIDE)
            rows = rows[count:]
            await self._sweep(thrifty=False)
        await self.commit(root, meta, rows + removed, Fit.ANYWHERE if self._has_room_for(_size(rows)) else Fit.INSIDE)

    def _has_room_for(self, size: int) -> bool:
        return self._volume.disk.free_bytes() > 8 * size + SLACK_BYTES

    def _fitting(self, rows: list[NewRow], blocks: int) -> int:
        """How many of them go into that many blocks. At least one does."""
        sizes = list(accumulate(len(row.raw) + 2 * HEAD_BYTES for row in rows))
        return bisect(sizes, blocks * ROW_WIDTH) or 1

    async def write_rows(self, rows: list[NewRow], fit: Fit) -> tuple[list[bytes], list[Spot]]:
        """Returns the changes to the table, and the spots of the rows that these replace."""
        mirrors, changes, replaced = self.mirrors, [], []
        items = [row.head.file + row.raw for row in rows if row.raw]
        spots = iter(await mirrors.write(items, ROW_WIDTH, fit))
        for head, raw, _ in rows:
            placed = head.at(spot := next(spots), mirrors.is_split(spot)) if raw else head
            changes.append(placed.pack() if raw else head.file)
            if (old := self._heads.put(placed)).size:
                replaced.append(old.spot)
            self._written_since_sweep += old.size or len(raw)  # A new row may leave most of its block empty.
            self.worn.pop(head.file, None)
            await self._volume.breathe(SMALL_STEP)
        return changes, replaced

    async def commit(self, root: Root, meta: Meta, rows: list[NewRow], fit: Fit) -> None:
        changes, replaced = await self.write_rows(rows, fit)
        sums = Counter[int | bytes]()
        for row in rows:
            sums.update(row.sums)
        self._apply(meta, sums)
        dropped = []
        if self._is_renewing:
            dropped, self._frames = self._frames, []
            while not self._frames or self._frames[-1].stop != END:
                await self._write_frame({}, {}, [], MAX_SLICE_BYTES, fit)
        else:
            size = max(SLICE_FACTOR * HEAD_BYTES * len(changes), self._heads.table.size // FRAMES)
            if fit is not Fit.ANYWHERE:
                size = min(size, (self.mirrors.free - self._working_blocks) * FRAME_WIDTH // 4)
            changed = {name: size for name, size in sums.items() if size}
            dropped = await self._write_frame(meta, changed, changes, size, fit)
        root = replace(root, frame=self._frames[-1].spot)
        await self.mirrors.commit(_encode(root))
        self.root, self._is_renewing = root, False
        for spot in replaced:
            self.mirrors.release(spot, ROW_WIDTH)
        for frame in dropped:
            self.mirrors.release(frame.spot, FRAME_WIDTH)

    async def _write_frame(
        self, meta: Meta, sums: Sums, heads: list[bytes], slice_bytes: int, fit: Fit
    ) -> list[_Written]:
        """Returns the frames that it makes needless."""
        start = self._frames[-1].stop if self._frames and self._frames[-1].stop != END else b""
        if not start:  # Just enough for the last round's first frame to go, with its copy of the meta values.
            first = self._heads.table.runs(b"", self._frames[0].stop if self._frames else b"")
            slice_bytes = min(sum(map(len, first)), 2 * MIN_SLICE_BYTES)
        records, stop = self._heads.table.take(start, min(max(slice_bytes, MIN_SLICE_BYTES), MAX_SLICE_BYTES))
        lengths, self._new_lengths = self._new_lengths, {}
        if not start:
            meta, sums, lengths = dict(self.meta), dict(self.sums), self.lengths
        dropped = [frame for frame in self._frames if start < frame.stop <= stop]
        del self._frames[: len(dropped)]
        heads = [head for head in heads if not start <= head[:HASH_BYTES] < stop]
        earlier = [one.spot for one in self._frames]
        data = _encode(frame := _Frame(earlier, meta, sums, lengths, heads, start, stop, records))
        [spot] = await self.mirrors.write([data], FRAME_WIDTH, fit)
        self._note_frame(spot, frame, len(data))
        return dropped

    # ---- Room, in blocks ----

    @property
    def _row_blocks(self) -> int:
        return blocks_for(self._heads.row_bytes + (HASH_BYTES + PIECE_BYTES) * len(self._heads.table), ROW_WIDTH)

    @property
    def _frame_blocks(self) -> int:
        """Of one that begins a round, with the shortest slice."""
        return blocks_for(self._beginning_bytes + min(self._heads.table.size, MIN_SLICE_BYTES), FRAME_WIDTH)

    @property
    def _live_blocks(self) -> int:
        return 1 + self._row_blocks + sum(frame.blocks for frame in self._frames)

    @property
    def _working_blocks(self) -> int:
        """With this many free, a commit can write any row, or move enough rows to free more than it takes."""
        moved = min(self._heads.stored // 4, 3 * MOVED_BLOCKS)
        return self._frame_blocks + max(moved, self._heads.longest_bytes // ROW_WIDTH - MOVED_BLOCKS // 2)

    @property
    def _sweeping_blocks(self) -> int:
        """A store of few files holds less ready than a sweep moves at once, and has the rest from the ballast."""
        return max(self._working_blocks, self._frame_blocks + min(self._row_blocks, MOVED_BLOCKS))

    def growth_bytes(self, files: int) -> int:
        size = max(0, files - FEW_FILES) * ROW_GROWTH_BYTES
        return size + min(3 * size, self.more_growth_bytes) + FEW_FILES_BYTES * bool(files)

    @property
    def _growth_blocks(self) -> int:
        return blocks_for(self.growth_bytes(self._heads.stored), ROW_WIDTH)

    @property
    def _least_blocks(self) -> int:
        frames = blocks_for(self._beginning_bytes + self._heads.table.size * 9 // 8, FRAME_WIDTH)
        return 1 + self._row_blocks + frames + self._working_blocks

    @property
    def _wanted_blocks(self) -> int:
        return self._least_blocks + self._growth_blocks

    @property
    def due_bytes(self) -> int:
        """About how much more both mirrors will hold ready, for the files that have been accepted."""
        growth = blocks_for(self.growth_bytes(self._heads.stored + self._heads.added), ROW_WIDTH)
        return 2 * BLOCK_BYTES * max(0, self._least_blocks + growth - len(self.mirrors))

    def spare_bytes(self, *, for_new_rows: bool) -> int:
        """How much rows can grow on a full disk, and leave the catalog room to work. Half is kept for those it has."""
        needed = max(self._least_blocks - self._working_blocks, self._live_blocks) + self._sweeping_blocks
        needed += self._row_blocks // MOVED_BLOCKS  # Even a sweep leaves gaps.
        return (len(self.mirrors) - needed - self._growth_blocks // (2 if for_new_rows else 8)) * ROW_WIDTH

    def _is_too_long(self, thrifty: bool) -> bool:
        """On a full disk it keeps all that it has."""
        live = self._live_blocks
        slack = live // 16 if thrifty else live // 2 + SLACK_BYTES // BLOCK_BYTES
        return len(self.mirrors) > self._wanted_blocks + slack and self._has_room_for(0)

    def wants_sweep(self, thrifty: bool) -> bool:
        if self._written_since_sweep <= self._heads.row_bytes // 16:
            return False
        free, live = self.mirrors.free, self._live_blocks
        is_cramped = len(self.mirrors) - free - live > max(
            free - self._sweeping_blocks, live // 16
        ) and not self._has_room_for(0)
        return is_cramped or self._is_too_long(thrifty)

    @property
    def is_tidy(self) -> bool:
        return not (self._unswept or self.worn or self._is_reserving)

    async def tidy(self, thrifty: bool) -> None:
        """After a checkpoint: move worn rows, sweep some blocks if that is due, and take or give back room."""
        worn = [self._heads.get(index) for index in list(self.worn)[:STEP_BLOCKS]]
        for head in worn:
            del self.worn[head.file]
        await self._move([(head.spot, head.file) for head in worn if head.size])
        if self._is_too_long(thrifty):
            await self.mirrors.shrink(self._wanted_blocks)
        await self._sweep(thrifty)
        await self._reserve()

    async def _sweep(self, thrifty: bool) -> None:
        """Take a sweep a few steps further, or begin one if it is due."""
        mirrors = self.mirrors
        if not self._unswept and self.wants_sweep(thrifty):
            if mirrors.end <= STEP_BLOCKS and self._has_room_for(self._heads.row_bytes):
                for fit in Fit.END, Fit.FRONT:  # A short one is done at once, and leaves no holes.
                    self.renew()
                    await self.commit(self.root, {}, await self._in_use(await mirrors.scan(range(1, mirrors.end))), fit)
                self._written_since_sweep = 0
                await mirrors.shrink(self._wanted_blocks)
                return
            self._unswept = range(1, 2 * len(mirrors))  # The first rows may have to go to the end, and come back.
        budget = 4 * STEP_BLOCKS
        while self._unswept and budget > 0:
            step = min(max(len(mirrors) // 4, 8), STEP_BLOCKS)
            await self._move(await mirrors.scan(self._unswept[:step]))
            self._unswept, budget = self._unswept[step:], budget - step
            if not self._unswept or self._unswept.start >= mirrors.end:
                self._unswept, self._written_since_sweep = range(0), 0
                if self._is_too_long(thrifty=True):
                    await self._shorten()

    async def _shorten(self) -> None:
        """A sweep leaves its last rows and frames at the end. A long table's frames go in their turn."""
        mirrors = self.mirrors
        await self._move(await mirrors.scan(range(mirrors.end)[self._wanted_blocks :][:STEP_BLOCKS]), Fit.FRONT)
        if mirrors.end > self._wanted_blocks and self._heads.table.size <= MAX_SLICE_BYTES:
            self.renew()
            await self.commit(self.root, {}, [], Fit.FRONT)
        await mirrors.shrink(self._wanted_blocks)

    async def _reserve(self) -> None:
        """Take room while the disk has it, since nothing holds it for the store once another program wants it."""
        least_free = self._working_blocks + self._growth_blocks // 2
        lacking = max(self._wanted_blocks - len(self.mirrors), least_free - self.mirrors.free)
        room = (self._volume.disk.free_bytes() - SLACK_BYTES) // BLOCK_BYTES // 4 if lacking > 0 else 0
        wanted = len(self.mirrors) + min(lacking + self._live_blocks // 32, 4 * STEP_BLOCKS, room)
        await self.mirrors.grow(wanted - len(self.mirrors))
        self._is_reserving = min(lacking, room) > 4 * STEP_BLOCKS and len(self.mirrors) == wanted

    async def take_working_room(self) -> bool:
        """Whether the disk had enough for a commit of the whole table."""
        wanted = self._least_blocks - self._row_blocks
        await self.mirrors.grow(wanted - self.mirrors.free)
        return self.mirrors.free >= wanted

    async def _in_use(self, found: list[tuple[Spot, bytes]]) -> list[NewRow]:
        """Those of these rows that heads lead to, given at least their indexes. One that is lost stays where it is."""
        rows = []
        for spot, start in found:
            if (head := self._heads.get(start[:HASH_BYTES])).spot == spot:
                with suppress(UnreadableError):
                    is_whole = len(start) == HASH_BYTES + head.size
                    if item := start if is_whole else (await self.mirrors.read(spot, ROW_WIDTH))[0]:
                        rows.append(NewRow(head, item[HASH_BYTES:]))
            await self._volume.breathe(SMALL_STEP)
        return rows

    async def _move(self, found: list[tuple[Spot, bytes]], fit: Fit = Fit.INSIDE) -> None:
        rows = await self._in_use(found)
        while rows:
            blocks = max((self.mirrors.free - self._frame_blocks) * 2 // 3, MOVED_BLOCKS)
            count = len(rows) if self._has_room_for(_size(rows)) else self._fitting(rows, blocks)
            await self.commit(self.root, {}, rows[:count], fit)
            del rows[:count]
