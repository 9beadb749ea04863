"""The rows of deleted files, kept on disk alone.

A deleted file's last header must stay for ever, or an old share could bring the file back. In memory their heads would
fill any server in the end. So they are moved into *plots*: files that each hold the graves of one range of storage
indexes, in order. Only a few numbers for each plot stay in memory. A row in the catalog overrides a grave.

A plot never changes. Adding graves writes a new one, and one checkpoint then records that and drops their rows.
"""

import asyncio
import bisect
import re
import struct
import zlib
from functools import partial
from itertools import accumulate
from typing import NamedTuple

import msgspec

from tenfold.format.chunks import HASH_BYTES
from tenfold.protocol.file.summary import SUMMARY_BYTES
from tenfold.store import cells
from tenfold.store.cells import CELL_BYTES, PAYLOAD_BYTES, Text
from tenfold.store.errors import ForgottenError
from tenfold.store.numbering import gap_after
from tenfold.store.rows import change_in
from tenfold.store.volume import READ_TRIES, RETRY_S, Volume, unreadable

PLOT = b"\0plot/"
"""Starts the meta key of a plot."""
PLOT_NAME = re.compile(r"graves-([0-9a-f]{9})")
PLOT_GRAVES = 1024
SPARES = 8
_ENTRY = struct.Struct(f"<{HASH_BYTES}s{SUMMARY_BYTES + 1}pII")
"""A storage index, its summary, and where its row starts and stops."""
_LIST, _ROWS = range(2)


class Plot(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Two texts: a list of entries, which is all that comparing with other servers reads, and the rows."""

    first: bytes
    number: int
    lengths: tuple[int, int]
    checksum: int = 0
    """Of both texts, since format 5. It is in every cell's tag, so no other plot's cell passes for one of these."""

    def tag(self, part: int) -> int:
        return self.checksum << 32 ^ 2 * self.number + part

    @property
    def name(self) -> str:
        return f"graves-{self.number:09x}"

    @property
    def key(self) -> bytes:
        return PLOT + self.first

    def offset(self, part: int) -> int:
        return sum(cells.encoded_bytes(length, SPARES) for length in self.lengths[:part])

    @property
    def size(self) -> int:
        return self.offset(len(self.lengths))


class Burial(NamedTuple):
    """Plots that are on disk, and are not yet in use."""

    old: Plot | None
    new: list[Plot]
    rows: dict[bytes, bytes]
    """What the new ones have that the old one lacks."""


class Graves:
    def __init__(self, volume: Volume, names: list[str]) -> None:
        self._volume = volume
        self._found = {name for name in names if PLOT_NAME.fullmatch(name)}
        self._last_number = max((int(name[-9:], 16) for name in self._found), default=0)
        self._is_begun = False
        self.plots: list[Plot] = []
        self.size = 0
        self.worn: set[Plot] = set()
        """Those that have lost cells, and should be written again."""
        self.burials: list[Burial] = []
        """For the next checkpoint to record."""
        self._changes = 0

    async def open(self, meta: dict[bytes, bytes]) -> list[Plot]:
        """Returns the plots whose files are gone."""
        listed = [msgspec.msgpack.decode(meta[key], type=Plot) for key in sorted(meta) if key.startswith(PLOT)]
        self.plots = [plot for plot in listed if plot.name in self._found]
        self.size = sum(plot.size for plot in self.plots)
        self._last_number = max([self._last_number, *(plot.number for plot in listed)])
        for name in sorted(self._found - {plot.name for plot in listed}):
            await self._volume.write(partial(self._volume.remove, name))
        missing, self._found = [plot for plot in listed if plot.name not in self._found], set()
        return missing

    def position(self, index: bytes) -> int:
        """Of the plot in whose range an index lies. The first one's range starts at the lowest index."""
        return max(0, bisect.bisect(self.plots, index, key=lambda plot: plot.first) - 1)

    # ---- Reading. A plot may be replaced meanwhile, and the read then starts again. ----

    async def find(self, index: bytes) -> bytes:
        """A file's row, or nothing."""
        while self.plots:
            plot, changes, row = self.plots[self.position(index)], self._changes, b""
            entries = await self._read(plot, _LIST)
            if (at := _search(entries, index)) < len(entries) and entries.startswith(index, at):
                row = await self._read(plot, _ROWS, *_ENTRY.unpack_from(entries, at)[2:])
            if changes == self._changes:
                return row
        return b""

    async def heads(self, lo: bytes, hi: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        """The first storage indexes from `lo` up to `hi`, with their summaries."""
        while True:
            found, changes = list[tuple[bytes, bytes]](), self._changes
            for plot in self.plots[self.position(lo) : self.position(hi) + 1]:
                if len(found) < limit:
                    entries = await self._read(plot, _LIST)
                    inside = entries[_search(entries, lo) : _search(entries, hi)]
                    found += [entry[:2] for entry in _ENTRY.iter_unpack(inside)]
            if changes == self._changes:
                return found[:limit]

    async def _read(self, plot: Plot, part: int, start: int = 0, stop: int | None = None) -> bytes:
        volume, text, tag = self._volume, Text(plot.lengths[part]), plot.tag(part)
        stop = text.length if stop is None else stop
        skipped = start // PAYLOAD_BYTES * CELL_BYTES
        where = plot.name, plot.offset(part) + skipped, cells.encoded_bytes(stop) - skipped
        text.take(volume.disk.read_cached(*where) or await volume.read(*where), tag)
        if not text.has(start, stop):
            await self._read_whole(plot, part, text)
            if plot not in self.plots:
                return b""
            if not text.mend():
                # With no list of what is lost, the store can vouch for nothing. The next start sees that.
                await volume.write(partial(volume.remove, plot.name))
                raise volume.fail(ForgottenError(f"{plot.name} has rotted"))
            self.worn.add(plot)
        return text.data(start, stop)

    async def _read_whole(self, plot: Plot, part: int, text: Text) -> None:
        """A read error is waited out, and then stops the store. Only cells that were read can show rot."""
        volume, length = self._volume, cells.encoded_bytes(text.length, SPARES)
        for _ in range(READ_TRIES):
            data, failed = await volume.try_read(plot.name, plot.offset(part), length)
            text.take(data, plot.tag(part))
            if not failed or text.mend() or plot not in self.plots:
                return
            await asyncio.sleep(RETRY_S)
        raise volume.fail(unreadable(plot.name))

    # ---- Writing ----

    async def prepare(self, old: Plot | None, rows: dict[bytes, bytes]) -> Burial:
        """Write a plot's graves and these rows into as many new plots as they need."""
        graves = {}
        if old:
            entries, data = await self._read(old, _LIST), await self._read(old, _ROWS)
            graves = {index: data[start:stop] for index, _, start, stop in _ENTRY.iter_unpack(entries)}
        merged = sorted((graves | rows).items())
        count = -(-len(merged) // PLOT_GRAVES)
        parts = (merged[len(merged) * at // count : len(merged) * (at + 1) // count] for at in range(count))
        return Burial(old, [await self._write(part) for part in parts], rows)

    async def _write(self, graves: list[tuple[bytes, bytes]]) -> Plot:
        stops = accumulate(len(row) for _, row in graves)
        entries = (
            _ENTRY.pack(index, change_in(row)[1], stop - len(row), stop)
            for (index, row), stop in zip(graves, stops, strict=True)
        )
        texts = b"".join(entries), b"".join([row for _, row in graves])
        self._last_number += 1 if self._is_begun else 1 + gap_after(self._last_number, self._volume.disk)
        self._is_begun = True
        plot = Plot(
            graves[0][0], self._last_number, (len(texts[_LIST]), len(texts[_ROWS])), zlib.crc32(b"".join(texts))
        )
        encoded = [cells.encode(plot.tag(part), text, spares=SPARES) for part, text in enumerate(texts)]
        self.size += plot.size
        await self._volume.put(plot.name, 0, b"".join(encoded))
        return plot

    def use(self, burial: Burial) -> dict[bytes, bytes | None]:
        """Returns the meta values that record it."""
        at = self.position(burial.old.first) if burial.old else 0
        self.plots[at : at + bool(burial.old)] = burial.new
        self._changes += 1
        gone: dict[bytes, bytes | None] = {burial.old.key: None} if burial.old else {}
        return gone | {plot.key: msgspec.msgpack.encode(plot) for plot in burial.new}

    async def remove(self, plot: Plot) -> None:
        """Once the catalog no longer names it."""
        self.worn.discard(plot)
        await self._volume.write(partial(self._volume.remove, plot.name))
        self.size -= plot.size


def _search(entries: bytes, index: bytes) -> int:
    """The offset of the first entry that is not below an index."""
    offsets = range(0, len(entries), _ENTRY.size)
    return bisect.bisect_left(offsets, index, key=lambda at: entries[at : at + HASH_BYTES]) * _ENTRY.size
