"""The plaintext of one version."""

from collections.abc import AsyncGenerator, Sequence
from contextlib import closing
from dataclasses import dataclass

from tenfold.client.read.readahead import ReadAhead
from tenfold.errors import BadInputError, TenfoldError
from tenfold.format import chunks, validate
from tenfold.format.chunks import CHUNK_BYTES, NEEDED_SHARES, RECORD_BYTES, chunk_count
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node
from tenfold.peers.fetch import INLINE_CHUNKS, Fetcher
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS, Records

_CACHED_CHUNKS = 128


@dataclass(frozen=True, slots=True)
class Stat:
    size: int
    sequence: int
    version: str
    modified_ns: int = 0

    @classmethod
    def of(cls, header: Header) -> "Stat":
        return cls(header.size, header.sequence, header.id.hex(), 1000 * header.modified_us)


def check_place(offset: int, length: int | None = None) -> None:
    for name, number in (("offset", offset), ("length", 0 if length is None else length)):
        if not isinstance(number, int) or number < 0:
            raise BadInputError(f"the {name} must be a whole number, zero or more")


def chunks_under(offset: int, length: int) -> tuple[int, int]:
    first = offset // CHUNK_BYTES
    return first, chunk_count(offset + length) - first if length else 0


class Snapshot:
    def __init__(self, fetcher: Fetcher, read_key: bytes) -> None:
        self.fetcher = fetcher
        self.header = fetcher.header
        self.size = self.header.size
        self.cache: dict[int, bytes] = {}
        """The plaintext of chunks recently read or written, so that editing them needs no fetch."""
        self.changes: dict[Node, bytes] = {}
        """After a small save from here: a tiling, with every node that differs from the parent's."""
        self._key = read_key

    @property
    def stat(self) -> Stat:
        return Stat.of(self.header)

    async def read(self, offset: int = 0, length: int | None = None) -> bytes:
        check_place(offset, length)
        length = self._clip(offset, length)
        first, count = chunks_under(offset, length)
        if count > MAX_RUN_CHUNKS:
            return b"".join([part async for part in self.stream(offset, length)])
        start = offset - first * CHUNK_BYTES
        return (await self.chunks(first, count))[start : start + length]

    async def stream(self, offset: int = 0, length: int | None = None) -> AsyncGenerator[bytes]:
        """The same bytes as `read`, in parts of up to 1 MiB, fetching ahead."""
        check_place(offset, length)
        stop = offset + self._clip(offset, length)
        with closing(ReadAhead(self, range(offset, stop))) as ahead:
            while offset < stop:
                part = bytes(await ahead.read(offset, stop, by_windows=True))
                offset += len(part)
                yield part

    async def chunks(self, first: int, count: int) -> bytes:
        """Up to MAX_RUN_CHUNKS whole chunks."""
        cache = self.cache
        if count <= _CACHED_CHUNKS and all(at in cache for at in range(first, first + count)):
            return b"".join([cache[at] for at in range(first, first + count)])
        if count > INLINE_CHUNKS and (opened := await self.fetcher.opened(first, count, self._key)):
            return opened
        shares = await self.fetcher.records(first, count)
        if count > INLINE_CHUNKS:
            return await self.fetcher.peers.host.offload(lambda: self._open(first, shares))
        plaintext = self._open(first, shares)
        self._keep(first, plaintext)
        return plaintext

    def take_offers(self, offers: Sequence[tuple[int, Records]]) -> None:
        """Keep the chunks that came along with a survey, if three shares of them validate."""
        good: dict[tuple[int, bytes], dict[int, bytes]] = {}
        for share, offer in offers:
            try:
                if len(offer.records) > INLINE_CHUNKS * RECORD_BYTES:
                    continue
                leaves = validate.leaves_of(offer.records, share)
                if (offer.first, leaves) not in good:
                    self.fetcher.check_leaves(offer.first, leaves, offer.proof)
            except Refusal:
                continue
            shares = good.setdefault((offer.first, leaves), {})
            shares[share] = offer.records
            if len(shares) == NEEDED_SHARES:
                self._keep(offer.first, self._open(offer.first, list(shares.items())))
                return

    def twin(self) -> "Snapshot":
        """The same version, with caches of its own."""
        return Snapshot(Fetcher(self.fetcher.peers, self.header, self.fetcher.sources), self._key)

    def inherit(self, older: "Snapshot", changes: dict[Node, bytes]) -> None:
        """Add what is cached of an ancestor and still holds. `changes` has every node that differs from it."""
        self.fetcher.remember(older.fetcher.nodes | changes)
        self.cache |= {at: chunk for at, chunk in older.cache.items() if (0, at) not in changes}
        self.trim_cache()

    def trim_cache(self) -> None:
        while len(self.cache) > _CACHED_CHUNKS:
            del self.cache[next(iter(self.cache))]

    def _clip(self, offset: int, length: int | None) -> int:
        available = max(0, self.size - offset)
        return available if length is None else min(length, available)

    def _open(self, first: int, shares: list[tuple[int, bytes]]) -> bytes:
        try:
            return chunks.unseal(self._key, first, chunks.decode(*shares))
        except ValueError:
            raise TenfoldError("the file does not unseal with this cap; its writer used another key") from None

    def _keep(self, first: int, plaintext: bytes) -> None:
        for number, at in enumerate(range(0, len(plaintext), CHUNK_BYTES), first):
            self.cache.pop(number, None)
            self.cache[number] = plaintext[at : at + CHUNK_BYTES]
        self.trim_cache()
