"""The chunks of a file's next version, by their places in the tree. `draft.py` puts the file's bytes into them.

A chunk's content is the first of these that has it: the whole chunks in memory, the spool, the base if the chunk has
not been cut off or emptied, zeros. Partial writes lie on top as patches, so that their chunks can be fetched together.
"""

from array import array
from collections.abc import Sequence

from tenfold.client.read.places import fetch_chunks
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.spool import Spool
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.tree import Span
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

ZEROS = bytes(CHUNK_BYTES)
_MAX_PATCHES = 64


class ChunkDraft:
    snapshot: Snapshot | None
    spool: Spool
    history_key: bytes
    """Empty unless the version is to have history."""
    chunks: int
    kept_chunks: int
    """How many of the base's chunks have not been cut off."""
    emptied: list[Span]
    """Those of the kept chunks that become holes, unless they have been written since."""
    whole: dict[int, bytes]
    patches: dict[int, tuple[tuple[int, bytes], ...]]
    slots: "array[int]"

    async def store(self, start: int, data: bytes) -> None:
        """Writes at an offset in the chunks laid end to end."""
        done = 0
        while done < len(data):
            chunk, within = divmod(start + done, CHUNK_BYTES)
            if not within and not chunk % MAX_RUN_CHUNKS and len(data) - done >= MAX_RUN_CHUNKS * CHUNK_BYTES:
                part = bytes(data[done : done + MAX_RUN_CHUNKS * CHUNK_BYTES])
                await self.store_run(chunk, part)
            else:
                part = bytes(data[done : done + CHUNK_BYTES - within])
                self._put(chunk, within, part)
                if len(self.patches.get(chunk, ())) > _MAX_PATCHES:
                    await self.resolve()
            done += len(part)
        if len(self.whole) + len(self.patches) > MAX_RUN_CHUNKS:
            await self.spill()

    def resize(self, chunks: int) -> None:
        """Chunks that are gained are holes."""
        if chunks < self.chunks:
            self.kept_chunks = min(self.kept_chunks, chunks)
            self.emptied = tree.clip(self.emptied, 0, chunks)
            self.whole = {at: chunk for at, chunk in self.whole.items() if at < chunks}
            self.patches = {at: patches for at, patches in self.patches.items() if at < chunks}
            del self.slots[chunks:]
        self.chunks = chunks

    def empty(self, spans: Sequence[Span]) -> None:
        """Makes holes of these sorted spans."""
        self.emptied = tree.merge([*self.emptied, *tree.clip(spans, 0, self.kept_chunks)])
        self.whole = {at: chunk for at, chunk in self.whole.items() if not tree.clip(spans, at, 1)}
        self.patches = {at: patches for at, patches in self.patches.items() if not tree.clip(spans, at, 1)}
        for first, count in tree.clip(spans, 0, len(self.slots)):
            self.slots[first : first + count] = array("I", [0]) * count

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
            await self.store_run(first, b"".join(self.whole[at] for at in range(first, first + count)))

    async def run(self, first: int, count: int) -> bytes:
        found = await self._content(range(first, first + count))
        return b"".join([found[at] for at in range(first, first + count)])

    def _put(self, chunk: int, within: int, data: bytes) -> None:
        if len(data) == CHUNK_BYTES:
            self.whole[chunk] = data
            self.patches.pop(chunk, None)
        elif old := self.whole.get(chunk):
            self.whole[chunk] = b"".join([old[:within], data, old[within + len(data) :]])
        else:
            self.patches[chunk] = (*self.patches.get(chunk, ()), (within, data))

    async def store_run(self, first: int, plaintext: bytes) -> None:
        """Puts whole chunks straight into the spool."""
        stop = first + len(plaintext) // CHUNK_BYTES
        slot = await self.spool.add(first, plaintext, self.history_key)
        self.slots.frombytes(bytes(max(0, stop - len(self.slots)) * self.slots.itemsize))
        self.slots[first:stop] = array("I", range(slot, slot + stop - first))
        if self.whole or self.patches:
            for at in range(first, stop):
                self.whole.pop(at, None)
                self.patches.pop(at, None)

    async def _content(self, numbers: Sequence[int]) -> dict[int, bytes]:
        """The chunks with these numbers, as they read when it is called, whatever is written while it waits."""
        found: dict[int, bytes] = {}
        spooled: dict[int, int] = {}
        lacking: set[int] = set()
        patches = {at: self.patches[at] for at in numbers if at in self.patches}
        for at in numbers:
            if at in self.whole:
                found[at] = self.whole[at]
            elif at < len(self.slots) and self.slots[at]:
                spooled[at] = self.slots[at]
            elif not self.snapshot or at >= self.kept_chunks or (self.emptied and tree.clip(self.emptied, at, 1)):
                found[at] = ZEROS
            elif cached := self.snapshot.cached(at):
                found[at] = cached
            else:
                lacking.add(at)
        for at, slot in spooled.items():
            found[at] = await self.spool.plaintext(at, slot, 1)
        if lacking and self.snapshot:
            found |= await fetch_chunks(lacking, self.snapshot.chunks)
        for at, over in patches.items():
            chunk = bytearray(found[at])
            for within, data in over:
                chunk[within : within + len(data)] = data
            found[at] = bytes(chunk)
        return found
