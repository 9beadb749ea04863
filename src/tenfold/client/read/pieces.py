"""A version as a list of *pieces*, the bytes that each chunk holds, and telling whether some local bytes equal one."""

from array import array
from bisect import bisect_left
from collections.abc import Sequence
from functools import partial
from itertools import accumulate

from tenfold.base.waiting import together
from tenfold.client.read.snapshot import Snapshot
from tenfold.format import checksums, chunks, tree
from tenfold.format.chunks import CHUNK_BYTES, HASH_BYTES, OPENER_BYTES, SALT_BYTES, SEGMENT_CHUNKS, chunk_count
from tenfold.format.extents import Stretch
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

UNWANTED = checksums.LIMIT - 1
"""In place of a checksum, for a chunk that is not to be looked for."""
_RUNS_AT_ONCE = 24


class Pieces:
    """Numbered in the order of the file's bytes. This kind knows only the chunks in the device's cache."""

    def __init__(self, snapshot: Snapshot, stretch: Stretch, limit: int) -> None:
        """The stretch is the whole file. Chunks from `limit` on are not wanted."""
        self.snapshot = snapshot
        self.stretch = stretch
        self.key = snapshot.contents.read_key
        self.limit = min(limit, snapshot.header.chunks)
        self.chunks = array("I")
        self.starts = array("Q")
        """Each piece's offset in the file, and then the file's size."""
        self.checksums = array("Q")
        offsets = accumulate([extent.length for extent in stretch.extents], initial=0)
        for extent, offset in zip(stretch.extents, offsets, strict=False):
            self.chunks.extend(range(extent.chunk, extent.chunk + chunk_count(extent.length)))
            self.starts.extend(range(offset, offset + extent.length, CHUNK_BYTES))
        self.starts.append(snapshot.size)

    def __len__(self) -> int:
        return len(self.chunks)

    async def load(self) -> None:
        by_chunk = await self._checksums_by_chunk()
        self.checksums = array("Q", (by_chunk[at] if at < self.limit else UNWANTED for at in self.chunks))

    def length(self, numbers: range) -> int:
        return self.starts[numbers.stop] - self.starts[numbers.start]

    def first_from(self, offset: int) -> int:
        """The number of the first piece that begins at this offset in the file, or later."""
        return bisect_left(self.starts, offset)

    def padded(self, numbers: range, data: bytes) -> bytes:
        """The bytes of consecutive pieces, as the plaintext of their chunks."""
        if len(data) == len(numbers) * CHUNK_BYTES:
            return data
        edges = [start - self.starts[numbers.start] for start in self.starts[numbers.start : numbers.stop + 1]]
        return b"".join([data[edges[at] : edges[at + 1]].ljust(CHUNK_BYTES, b"\0") for at in range(len(numbers))])

    async def differing(self, plaintexts: dict[int, bytes]) -> set[int]:
        """Those of these chunks that the version does not have with this plaintext."""
        return {chunk for chunk, plaintext in plaintexts.items() if self.snapshot.cached(chunk) != plaintext}

    async def _checksums_by_chunk(self) -> Sequence[int]:
        found = map(self.snapshot.cached, range(self.limit))
        return [checksums.of_chunks(self.key, plaintext)[0] if plaintext else UNWANTED for plaintext in found]


class RemotePieces(Pieces):
    """This kind fetches the chunks' salts, which hide their checksums, and never their content.

    Sealing a plaintext under a chunk's old salt gives the old leaf exactly if it is the same. That ciphertext never
    leaves this process: a chunk that is saved gets a fresh salt.
    """

    history_key = b""
    """With it, the chunks' openers need not be fetched."""
    _salts = _openers = b""

    async def differing(self, plaintexts: dict[int, bytes]) -> set[int]:
        fetcher = self.snapshot.fetcher
        spans = tree.merge((chunk, 1) for chunk in plaintexts)
        leaves = await fetcher.peers.host.offload(partial(self._leaves, spans, plaintexts))
        segments: dict[tree.Node, bytes] = {}
        for first, count in spans:
            for start in range(first - first % SEGMENT_CHUNKS, first + count, SEGMENT_CHUNKS):
                inside = range(max(first, start), min(first + count, start + SEGMENT_CHUNKS))
                segments |= tree.cover_hashes(inside.start, b"".join([leaves[at] for at in inside]))
        old = await fetcher.hashes(list(segments))
        spans = [tree.span_of(node) for node, new in segments.items() if old[node] != new]
        suspects = [at for first, count in spans for at in range(first, first + count)]
        old = await fetcher.hashes([(0, at) for at in suspects])
        return {at for at in suspects if leaves[at] != old[0, at]}

    def _leaves(self, spans: list[tree.Span], plaintexts: dict[int, bytes]) -> dict[int, bytes]:
        leaves: dict[int, bytes] = {}
        for first, count in spans:
            plaintext = b"".join([plaintexts[at] for at in range(first, first + count)])
            salts = self._salts[first * SALT_BYTES : (first + count) * SALT_BYTES]
            openers = self._openers[first * OPENER_BYTES : (first + count) * OPENER_BYTES]
            _, run = chunks.code(self.key, first, plaintext, salts, openers)
            leaves |= {first + at: run[at * HASH_BYTES : (at + 1) * HASH_BYTES] for at in range(count)}
        return leaves

    async def _checksums_by_chunk(self) -> Sequence[int]:
        async def fetch(first: int) -> tuple[bytes, bytes]:
            if first:
                fetcher.keep_pinned()
            return await fetcher.salts_and_openers(first, min(MAX_RUN_CHUNKS, self.limit - first), openers=lacks_key)

        fetcher, lacks_key = self.snapshot.fetcher, bool(self.snapshot.header.history and not self.history_key)
        runs = await together(map(fetch, range(0, self.limit, MAX_RUN_CHUNKS)), _RUNS_AT_ONCE)
        self._salts = b"".join([salts for salts, _ in runs])
        self._openers = b"".join([openers for _, openers in runs]) or chunks.openers(self.history_key, self._salts)
        return checksums.in_salts(self.key, self._salts, self._openers)
