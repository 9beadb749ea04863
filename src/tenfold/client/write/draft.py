"""The next version of a file, while edits are still being applied to it.

A chunk's content is the first of these that has it: the whole chunks in memory, the spool, the base if the chunk
has not been cut off, zeros. Partial writes lie on top as patches, so that their chunks can be fetched together.
"""

from array import array
from collections.abc import Awaitable, Iterable

from tenfold.base.waiting import together
from tenfold.client.local.source import check_size
from tenfold.client.read.snapshot import Snapshot, Stat, check_place, chunks_under
from tenfold.client.write.spool import Spool
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES, chunk_count
from tenfold.format.sections import Tag
from tenfold.format.tree import Span
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

_ZEROS = bytes(CHUNK_BYTES)
_MAX_PATCHES = 64
_NEAR_CHUNKS = 2
"""Chunks this close are fetched by one request."""

Mark = tuple[int, int, bool, dict[int, bytes], dict[int, tuple[tuple[int, bytes], ...]], "array[int]"]


class Draft:
    """What `File.edit` hands to its function. Reads see the draft's own writes."""

    def __init__(self, snapshot: Snapshot | None, spool: Spool) -> None:
        self.snapshot = snapshot
        self.spool = spool
        self.reset()

    @property
    def base(self) -> Stat:
        return self.snapshot.stat if self.snapshot else Stat(0, 0, "")

    def reset(self) -> None:
        """Undo every change."""
        self.size = self.snapshot.size if self.snapshot else 0
        self.deleted = False
        self.modified_us: int | None = None
        """The time to sign, if not the present one."""
        successor = self.snapshot.header.section(Tag.SUCCESSOR) if self.snapshot else b""
        self.sections: dict[int, bytes] = {Tag.SUCCESSOR: successor}
        """Further sections of the header, by tag. A pointer stays one, even in a version that changes nothing."""
        self.kept_chunks = chunk_count(self.size)
        self.whole: dict[int, bytes] = {}
        self.patches: dict[int, tuple[tuple[int, bytes], ...]] = {}
        self.slots = array("I")
        self.checking: Awaitable[object] | None = None
        """Raises if the servers no longer have sound copies of chunks that the draft keeps on the cache's word."""

    def mark(self) -> Mark:
        return self.size, self.kept_chunks, self.deleted, self.whole.copy(), self.patches.copy(), self.slots[:]

    def undo(self, mark: Mark) -> None:
        self.size, self.kept_chunks, self.deleted, self.whole, self.patches, self.slots = mark

    async def read(self, offset: int = 0, length: int | None = None) -> bytes:
        check_place(offset, length)
        length = max(0, self.size - offset) if length is None else max(0, min(length, self.size - offset))
        first, count = chunks_under(offset, length)
        found = await self._content(range(first, first + count))
        start = offset - first * CHUNK_BYTES
        return b"".join(found[at] for at in range(first, first + count))[start : start + length]

    async def write(self, offset: int, data: bytes) -> None:
        check_place(offset)
        if not data:
            return
        check_size(offset + len(data))
        self.size = max(self.size, offset + len(data))
        done = 0
        while done < len(data):
            chunk, within = divmod(offset + done, CHUNK_BYTES)
            if not within and not chunk % MAX_RUN_CHUNKS and len(data) - done >= MAX_RUN_CHUNKS * CHUNK_BYTES:
                part = bytes(data[done : done + MAX_RUN_CHUNKS * CHUNK_BYTES])
                await self._spool(chunk, part)
            else:
                part = bytes(data[done : done + CHUNK_BYTES - within])
                self._put(chunk, within, part)
                if len(self.patches.get(chunk, ())) > _MAX_PATCHES:
                    await self.resolve()
            done += len(part)
        if len(self.whole) + len(self.patches) > MAX_RUN_CHUNKS:
            await self.spill()

    async def truncate(self, size: int) -> None:
        check_place(0, size)
        check_size(size)
        if size < self.size:
            count = chunk_count(size)
            self.kept_chunks = min(self.kept_chunks, count)
            self.whole = {at: chunk for at, chunk in self.whole.items() if at < count}
            self.patches = {at: patches for at, patches in self.patches.items() if at < count}
            del self.slots[count:]
            if within := size % CHUNK_BYTES:
                self._put(count - 1, within, _ZEROS[within:])
        self.size = size

    def spans(self) -> list[Span]:
        """The changed chunks that are in memory."""
        return tree.merge((at, 1) for at in (*self.whole, *self.patches))

    async def resolve(self) -> None:
        """Turn patches into whole chunks."""
        if self.patches:
            self.whole |= await self._content(sorted(self.patches))
            self.patches = {}

    async def spill(self) -> None:
        """Move everything from memory to the spool."""
        await self.resolve()
        for first, count in self.spans():
            await self._spool(first, b"".join(self.whole[at] for at in range(first, first + count)))

    def _put(self, chunk: int, within: int, data: bytes) -> None:
        if len(data) == CHUNK_BYTES:
            self.whole[chunk] = data
            self.patches.pop(chunk, None)
        else:
            self.patches[chunk] = (*self.patches.get(chunk, ()), (within, data))

    async def _spool(self, first: int, plaintext: bytes) -> None:
        stop = first + len(plaintext) // CHUNK_BYTES
        slot = await self.spool.add(first, plaintext)
        self.slots.frombytes(bytes(max(0, stop - len(self.slots)) * self.slots.itemsize))
        self.slots[first:stop] = array("I", range(slot, slot + stop - first))
        if self.whole or self.patches:
            for at in range(first, stop):
                self.whole.pop(at, None)
                self.patches.pop(at, None)

    async def _content(self, numbers: Iterable[int]) -> dict[int, bytes]:
        """The chunks with these ascending numbers, as they now read."""
        found: dict[int, bytes] = {}
        fetches: list[list[int]] = []
        for at in numbers:
            if at in self.whole:
                found[at] = self.whole[at]
            elif at < len(self.slots) and self.slots[at]:
                found[at] = await self.spool.plaintext(at, self.slots[at], 1)
            elif not self.snapshot or at >= self.kept_chunks:
                found[at] = _ZEROS
            elif cached := self.snapshot.cached(at):
                found[at] = cached
            elif fetches and at - fetches[-1][-1] <= _NEAR_CHUNKS and at - fetches[-1][0] < MAX_RUN_CHUNKS:
                fetches[-1].append(at)
            else:
                fetches.append([at])
        if fetches and (snapshot := self.snapshot):
            jobs = (snapshot.chunks(run[0], run[-1] + 1 - run[0]) for run in fetches)
            fetched = await together(jobs, min(len(fetches), 64)) if len(fetches) > 1 else [await next(jobs)]
            for run, plaintext in zip(fetches, fetched, strict=True):
                for at in run:
                    found[at] = plaintext[(at - run[0]) * CHUNK_BYTES : (at - run[0] + 1) * CHUNK_BYTES]
        for at in found.keys() & self.patches.keys():
            chunk = bytearray(found[at])
            for within, data in self.patches[at]:
                chunk[within : within + len(data)] = data
            found[at] = bytes(chunk)
        return found
