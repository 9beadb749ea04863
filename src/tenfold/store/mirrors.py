"""The catalog's two files, as blocks that are used again and again. So a full disk does not stop it from changing.

*Items* of any length are laid end to end in runs of free blocks, the same in both files. A block is written once and
whole, and is free again when the last item in it has been released. An item that fits in no run is cut into *pieces*,
each of which names the next.

Each block is a text of its own, whose unused cells are spares. Its tag has the *serial* of the commit that wrote it.
Block 0 has the *root*, which is overwritten. Whatever leads to a piece has its checksum. So all that is reached from
one root is what was written under that root, whichever copies of the two files have been put here since.
"""

import enum
import struct
import zlib
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from tenfold.store import cells
from tenfold.store.cells import BLOCK_BYTES, CELL_BYTES, PAYLOAD_BYTES, Cell, Text
from tenfold.store.errors import DiskFullError, UnreadableError
from tenfold.store.volume import JOB_BYTES, SMALL_STEP, Volume, noise, unreadable

NAMES = ("catalog-rows-a", "catalog-rows-b")
BLOCK_CELLS = BLOCK_BYTES // CELL_BYTES
ROW_WIDTH = 7 * PAYLOAD_BYTES
"""What a block holds of rows. With its one spare, no one cell can lose a row, even in both mirrors."""
FRAME_WIDTH = 5 * PAYLOAD_BYTES
"""The loss of a frame costs far more, so their blocks have three."""
PIECE_BLOCKS = JOB_BYTES // BLOCK_BYTES
RUN_BLOCKS = 64
"""While the files may grow, a long batch is not scattered over shorter runs than this."""
_TIGHT_BLOCKS = 16
_SEEK_BYTES = JOB_BYTES // 16

_PIECE = struct.Struct("<BII")
"""Starts a piece: whether it is its item's first or a later one, its length, and the checksum of the rest."""
_SPOT = struct.Struct("<QIII")
"""Follows that, and leads to the next piece."""
_FIRST, _LATER = 1, 2
PIECE_BYTES = _PIECE.size + _SPOT.size
_START_BITS = 16
"""The low bits of a block's tag say where in it the first piece of a row starts, so that a scan can find rows."""
_NO_START = (1 << _START_BITS) - 1


class Spot(NamedTuple):
    """Where a piece lies."""

    offset: int
    """Its first block's, plus how far into that block's text it starts."""
    length: int
    serial: int
    checksum: int

    def has(self, piece: bytes) -> bool:
        return len(piece) == self.length and zlib.crc32(memoryview(piece)[_PIECE.size :]) == self.checksum

    def blocks(self, width: int) -> range:
        first, skipped = divmod(self.offset, BLOCK_BYTES)
        return range(first, first + blocks_for(skipped + self.length, width))


NOWHERE = Spot(0, 0, 0, 0)


def blocks_for(size: int, width: int) -> int:
    return -(-size // width)


class Fit(enum.Enum):
    """Where items go."""

    ANYWHERE = enum.auto()
    """In long runs, even if the files grow for it."""
    INSIDE = enum.auto()
    """The files grow only if no block is free."""
    FRONT = enum.auto()
    """The same, in the very lowest blocks."""
    END = enum.auto()
    """After all that is in use."""


class _Needs(NamedTuple):
    width: int
    run_blocks: int
    """A new run should be this long."""
    fit: Fit
    is_tight: bool
    """So few blocks are free that items are cut to fill each run to its end."""


class _Run:
    """Consecutive blocks that are being filled."""

    def __init__(self, first: int, width: int, serial: int) -> None:
        self.first, self._width, self._serial = first, width, serial
        self.data = bytearray()
        self._starts: dict[int, int] = {}

    @property
    def stop(self) -> int:
        return self.first + blocks_for(len(self.data), self._width)

    def add(self, piece: bytes, is_first: bool, following: Spot) -> Spot:
        block, skipped = divmod(len(self.data), self._width)
        if self._width == ROW_WIDTH:
            self._starts.setdefault(block, skipped)
        rest = _SPOT.pack(*following) + piece
        spot = Spot(
            (self.first + block) * BLOCK_BYTES + skipped, _PIECE.size + len(rest), self._serial, zlib.crc32(rest)
        )
        self.data += _PIECE.pack(_FIRST if is_first else _LATER, spot.length, spot.checksum) + rest
        return spot

    def encode(self, block: int) -> bytes:
        at, width = block - self.first, self._width
        tag = self._serial << _START_BITS | self._starts.get(at, _NO_START)
        text = bytes(self.data[at * width : (at + 1) * width])
        return cells.encode(tag, text, block * BLOCK_CELLS, BLOCK_CELLS - blocks_for(len(text), PAYLOAD_BYTES))


def _text_of(found: Iterable[Cell | None], serial: int, width: int) -> bytes | None:
    own = [cell for cell in found if cell and cell[0] >> _START_BITS == serial]
    text = Text(own[0][2] if own else 0)
    text.cells = {cell[1]: cell[3] for cell in own if cell[2] == text.length}
    return text.data().ljust(width, b"\0") if text.mend() else None


class Mirrors:
    def __init__(self, volume: Volume) -> None:
        self._volume = volume
        self._names = tuple(filter(volume.size, NAMES)) or NAMES
        """Those in use. One does alone while the disk has no room for the other."""
        self._is_listed = False
        """Whether the folder has been synced since both files were made."""
        self._users = bytearray(b"\1").ljust(max(map(volume.size, NAMES)) // BLOCK_BYTES, b"\0")
        """How many pieces lie in each block."""
        self._following: dict[Spot, Spot] = {}
        self._uncopied: set[tuple[str, str, int]] = set()
        """The blocks that gave a read error as one file was filled up from the other."""
        self.serial = 1
        """Of the commit that is being written."""

    # ---- Room, in blocks ----

    def __len__(self) -> int:
        return len(self._users)

    @property
    def free(self) -> int:
        return self._users.count(0)

    @property
    def end(self) -> int:
        """All blocks from here on are free."""
        return len(self._users.rstrip(b"\0"))

    def is_split(self, spot: Spot) -> bool:
        return spot in self._following

    def hold(self, spans: Iterable[tuple[int, int]], width: int) -> None:
        """Count pieces as in use, given their offsets and lengths. A start does this for every row."""
        users = self._users
        for offset, length in spans:
            block = offset // BLOCK_BYTES
            last = block + (offset % BLOCK_BYTES + length - 1) // width
            if last >= len(users):
                users += bytes(last + 1 - len(users))
            while block <= last:
                users[block] += 1
                block += 1

    def pieces(self, spot: Spot) -> list[Spot]:
        """Of an item that has been written or read since the start."""
        found = [spot]
        while found[-1] in self._following:
            found.append(self._following[found[-1]])
        return found

    def release(self, spot: Spot, width: int) -> None:
        """Only once no root leads to the item."""
        for piece in self.pieces(spot):
            self._following.pop(piece, None)
            for block in piece.blocks(width):
                self._users[block] -= 1

    async def grow(self, count: int) -> None:
        """Take more blocks from the disk, as far as it has them."""

        def extend(name: str, first: int, stop: int) -> None:
            self._volume.disk.write(name, first * BLOCK_BYTES, noise(first, (stop - first) * BLOCK_BYTES))
            self._volume.write_back(name)

        with suppress(DiskFullError):
            for first in range(len(self), wanted := len(self) + count, PIECE_BLOCKS):
                stop = min(wanted, first + PIECE_BLOCKS)
                for name in self._names:
                    await self._volume.try_write(partial(extend, name, first, stop))
                self._users += bytes(stop - first)

    async def shrink(self, count: int) -> None:
        """Give back the free blocks at the end, down to that many."""
        if (count := max(count, self.end)) < len(self):
            del self._users[count:]
            for name in NAMES:
                if self._volume.size(name) > count * BLOCK_BYTES:
                    await self._volume.write(partial(self._volume.disk.truncate, name, count * BLOCK_BYTES))

    def remove(self) -> None:
        """Both files, when nothing in them is needed. Blocks."""
        for name in NAMES:
            self._volume.remove(name)
        self._names, self._users, self._is_listed = NAMES, bytearray(b"\1"), False

    async def mend(self) -> bool:
        """Fill up a file that was removed or cut from the other. False if both lack blocks that are in use."""
        volume = self._volume
        (least, short), (most, long) = sorted((volume.size(name) // BLOCK_BYTES, name) for name in NAMES)
        if self._names != NAMES:  # A file that has turned up under the other name has missed what was written.
            short, long = sorted(NAMES, key=self._names.__contains__)
            least, most = 0, volume.size(long) // BLOCK_BYTES
        if least >= len(self):
            await self._copy_again()
            return True
        if not least and await self._has_root(short) and not await self._has_root(long):
            short, long, most = long, short, 0
        is_only_open = not most and await self._has_root(long)  # A removed file can still be read.
        if not least:
            await volume.write(partial(volume.remove, short))  # And it would take the writes, too.
        self._is_listed, is_whole = False, most >= self.end
        try:
            if is_whole and least < self.end and (len(self) - least) * BLOCK_BYTES > volume.disk.free_bytes():
                raise DiskFullError("there is no room for a second mirror")
            blocks = range(least, self.end if is_only_open else min(most, self.end))
            await self._copy(long, short, blocks, volume.try_write if is_whole else volume.write)
        except DiskFullError:
            self._names = (long,)
            await volume.write(partial(volume.remove, short))
            return True
        self._names = NAMES
        await self.shrink(least)
        return await self.mend() if is_only_open else is_whole

    async def _has_root(self, name: str) -> bool:
        """Of the last commit."""
        return any(cell and cell[0] == self.serial - 1 for cell in (await self._cells(name, range(1)))[0])

    async def _copy(
        self, source: str, name: str, blocks: range, write: Callable[[Callable[[], None]], Awaitable[None]]
    ) -> None:
        def put(offset: int, data: bytes) -> None:
            self._volume.disk.write(name, offset, data)
            self._volume.sync(name)

        for first in blocks[::PIECE_BLOCKS]:
            offset, length = first * BLOCK_BYTES, min(PIECE_BLOCKS, blocks.stop - first) * BLOCK_BYTES
            data, failed = await self._volume.try_read(source, offset, length)
            self._uncopied.update((source, name, at // BLOCK_BYTES) for at in failed)
            await write(partial(put, offset, data))

    async def _copy_again(self) -> None:
        self._uncopied = {one for one in self._uncopied if one[2] < len(self) and self._users[one[2]]}
        for source, name, block in sorted(self._uncopied):
            data, failed = await self._volume.try_read(source, block * BLOCK_BYTES, BLOCK_BYTES)
            if not failed:
                await self._volume.put(name, block * BLOCK_BYTES, data)
                self._uncopied.remove((source, name, block))

    # ---- Writing ----

    async def write(self, items: list[bytes], width: int, fit: Fit) -> list[Spot]:
        """They are durable after the next `commit`."""
        runs, spots, left = list[_Run](), [], sum(map(len, items))
        is_tight = self.free < 2 * blocks_for(left, width) + _TIGHT_BLOCKS if fit is Fit.INSIDE else fit is Fit.FRONT
        for item in items:
            wanted = min(blocks_for(left, width), len(self) // 16, RUN_BLOCKS) if fit is Fit.ANYWHERE else 0
            left -= len(item)
            spots.append(self._lay_out(runs, item, _Needs(width, wanted, fit, is_tight)))
            await self._volume.breathe(SMALL_STEP)
        job, cost = list[tuple[int, list[bytes]]](), 0
        for run in sorted(runs, key=lambda run: run.first):
            for block in range(run.first, run.stop):
                if block == run.first or not job:
                    job.append((block, []))
                    cost += _SEEK_BYTES
                job[-1][1].append(run.encode(block))
                if (cost := cost + BLOCK_BYTES) >= JOB_BYTES:
                    await self._write_job(job)
                    job, cost = [], 0
                await self._volume.breathe(SMALL_STEP)
        await self._write_job(job)
        return spots

    def _lay_out(self, runs: list[_Run], item: bytes, needs: _Needs) -> Spot:
        """Its last piece goes first, so that each can name the next."""
        spot, stop, width = NOWHERE, len(item), needs.width
        while stop:
            length = min(PIECE_BYTES + stop, PIECE_BLOCKS * width)
            room = self._room(runs[-1], length, needs) if runs else 0
            if room < (min(length, PAYLOAD_BYTES // 2) if needs.is_tight else length):
                runs.append(_Run(self._find(blocks_for(length, width), needs), width, self.serial))
            length = self._room(runs[-1], length, needs)
            start, following = stop + PIECE_BYTES - length, spot
            spot, stop = runs[-1].add(item[start:stop], not start, following), start
            self.hold([spot[:2]], width)
            if following.length:
                self._following[spot] = following
        return spot

    def _room(self, run: _Run, length: int, needs: _Needs) -> int:
        """How many of that many bytes can be added to a run."""
        ahead = self._users[run.stop : run.first + blocks_for(len(run.data) + length, needs.width)]
        stop = run.stop + len(ahead) - len(ahead.lstrip(b"\0"))
        if stop == len(self) and (needs.fit in (Fit.ANYWHERE, Fit.END) or self._users.find(0, 0, run.first) < 0):
            return length
        return min(length, (stop - run.first) * needs.width - len(run.data))

    def _find(self, count: int, needs: _Needs) -> int:
        """The lowest run that is long enough, or else the end or any free block."""
        if needs.fit is Fit.END:
            return self.end
        if needs.fit is not Fit.FRONT and (first := self._users.find(bytes(max(count, needs.run_blocks)))) >= 0:
            return first
        return self.end if needs.fit is Fit.ANYWHERE or 0 not in self._users else self._users.find(0)

    async def _write_job(self, job: list[tuple[int, list[bytes]]]) -> None:
        def work(name: str) -> None:
            for first, blocks in job:
                self._volume.disk.write(name, first * BLOCK_BYTES, b"".join(blocks))
            self._volume.write_back(name)

        for name in self._names if job else ():
            await self._volume.write(partial(work, name))

    async def commit(self, root: bytes) -> None:
        """Make all that was written durable, and then a root. One mirror has a sound root at every moment."""
        volume = self._volume
        for name in self._names:
            await volume.write(partial(volume.sync, name))
        if not self._is_listed:
            await volume.write(partial(volume.sync, None))
        block = b"".join([cells.encode(self.serial, root, sector) for sector in range(BLOCK_CELLS)])
        for name in self._names:
            await volume.put(name, 0, block)
        self.serial, self._is_listed = self.serial + 1, True

    # ---- Reading ----

    async def _cells(self, name: str, blocks: range) -> tuple[list[Cell | None], bool]:
        """With whether a read failed."""
        volume, where = self._volume, (name, blocks.start * BLOCK_BYTES, len(blocks) * BLOCK_BYTES)
        cached = None if volume.blocking else volume.disk.read_cached(*where)
        data, failed = (cached, []) if cached else await volume.try_read(*where)
        return list(cells.scan(data, blocks.start * BLOCK_CELLS)), bool(failed)

    async def read_roots(self) -> list[tuple[int, bytes]]:
        """All that differ, each with its serial."""
        reads = [await self._cells(name, range(1)) for name in NAMES]
        # In sector 0, a stray cell of the log or of a map would pass the checksum.
        if roots := sorted({(cell[0], cell[3][: cell[2]]) for found, _ in reads for cell in found[1:] if cell}):
            self.serial = roots[-1][0] + 1
        elif any(failed for _, failed in reads):
            raise unreadable(*NAMES)
        return roots

    async def read(self, spot: Spot, width: int, *, both: bool = False) -> tuple[bytes | None, bool]:
        """An item unless it is lost, and whether damage was met. Raises UnreadableError if an error may hide it."""
        pieces, is_worn = [], False
        while spot.length:
            piece, was_mended = await self._read_piece(spot, width, both)
            if piece is None:
                return None, True
            following = Spot(*_SPOT.unpack_from(piece, _PIECE.size))
            if following.length and self._volume.blocking:  # Otherwise it is known, and may have been released since.
                self._following[spot] = following
            pieces.append(piece[PIECE_BYTES:])
            spot, is_worn = following, is_worn or was_mended
        return b"".join(pieces), is_worn

    async def _read_piece(self, spot: Spot, width: int, both: bool) -> tuple[bytes | None, bool]:
        blocks, skipped = spot.blocks(width), spot.offset % BLOCK_BYTES
        first, failed = await self._cells(self._names[0], blocks)
        sound = [cell for cell in first if cell and cell[0] >> _START_BITS == spot.serial]
        inside = slice(skipped, skipped + spot.length)
        piece = b"".join([cell[3] for cell in sound if cell[1] * PAYLOAD_BYTES < cell[2]])[inside]
        is_sound = len(sound) == len(first) and spot.has(piece)
        second, also_failed = (first, False) if is_sound and not both else await self._cells(self._names[-1], blocks)
        if is_sound:
            return piece, first != second
        edges = [slice(at, at + BLOCK_CELLS) for at in range(0, len(first), BLOCK_CELLS)]
        for one, other in (first, second), (first, []), (second, []):  # Another catalog has had the same serials.
            piece = b"".join([_text_of(one[edge] + other[edge], spot.serial, width) or b"" for edge in edges])[inside]
            if spot.has(piece):
                return piece, True
        if failed or also_failed:
            raise UnreadableError
        return None, True

    async def scan(self, blocks: range) -> list[tuple[Spot, bytes]]:
        """The rows that start in these blocks, whether in use or not, each with as much of it as is at hand."""
        reach = range(blocks.start, blocks.stop + 1)
        (first, _), (second, _) = [await self._cells(name, reach) for name in NAMES]
        texts, rows = [], []
        for at in range(0, len(first), BLOCK_CELLS):
            found = first[at : at + BLOCK_CELLS] + second[at : at + BLOCK_CELLS]
            serial, start = divmod(max((cell[0] for cell in found if cell), default=0), 1 << _START_BITS)
            texts.append((serial, start, _text_of(found, serial, ROW_WIDTH) or b""))
            await self._volume.breathe(SMALL_STEP)
        for block, (serial, start, text), (next_serial, _, more) in zip(blocks, texts, texts[1:], strict=False):
            joined = text + more if next_serial == serial else text
            while start < len(text) and text[start] and start + PIECE_BYTES <= len(joined):
                kind, length, checksum = _PIECE.unpack_from(joined, start)
                spot, piece = (
                    Spot(block * BLOCK_BYTES + start, length, serial, checksum),
                    joined[start : start + length],
                )
                if not PIECE_BYTES < length <= PIECE_BLOCKS * ROW_WIDTH or (
                    len(piece) == length and not spot.has(piece)
                ):
                    break
                if kind == _FIRST:
                    rows.append((spot, piece[PIECE_BYTES:]))
                start += length
        return rows
