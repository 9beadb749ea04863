"""The plaintext of one version."""

import asyncio
from collections.abc import AsyncGenerator, Collection, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import cached_property

from tenfold.client.cache.contents import Contents
from tenfold.client.read.places import assemble, check_understood, fetch_spans, find_stretch
from tenfold.client.read.readahead import ReadAhead
from tenfold.errors import BadInputError, TenfoldError
from tenfold.format import chunks, tree, validate
from tenfold.format.chunks import CHUNK_BYTES, NEEDED_SHARES, RECORD_BYTES, SEALED_BYTES, chunk_count
from tenfold.format.conflicts import NAME_BYTES
from tenfold.format.extents import Layout, Place, Stretch, spans_under
from tenfold.format.refusal import Refusal
from tenfold.format.sections import Tag
from tenfold.format.statements import WITH_SECTIONS, Header
from tenfold.peers.fetch import INLINE_CHUNKS, Fetcher, MiscodedError, compute, decoded
from tenfold.peers.merging import Merger
from tenfold.peers.survey import Hint
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS, Records

_WITH_SECTIONS = bytes([WITH_SECTIONS])
_HALF_ID = 16


@dataclass(frozen=True, slots=True)
class Stat:
    size: int
    sequence: int
    version: str
    modified_ns: int = 0
    header: bytes = field(default=b"", repr=False, compare=False)
    """As it was signed. Unlike the version's id, which the next header repeats, it is gone with the version."""
    offset: int | None = field(default=None, compare=False)
    """From an append: where its bytes landed."""
    repeated: bool = field(default=False, compare=False)
    """From an edit with `once`: an earlier call had applied it."""
    saved_in: "Stat | None" = field(default=None, repr=False, compare=False)
    """From an edit that another device built on before it was confirmed: the later version that confirmed both."""

    @property
    def conflicts(self) -> int:
        """How many `File.conflicts` lists, if those are up to 16. For more it is some number above zero."""
        has_sections = self.header[:1] == _WITH_SECTIONS
        return len(Header.parse(self.header).section(Tag.CONFLICTS)) // NAME_BYTES if has_sections else 0

    @property
    def last_change(self) -> str:
        """The same as `version`, except that a failed edit leaves it as it was."""
        return Header.parse(self.header).last_change[1].hex() if self.header[:1] == _WITH_SECTIONS else self.version

    def unchanged_since(self, sequence: int) -> bool:
        """Whether this is the version with that number, or only failed edits have followed it."""
        first = Header.parse(self.header).last_change[0] if self.header[:1] == _WITH_SECTIONS else self.sequence
        return first <= sequence <= self.sequence

    def is_as_at(self, version: str) -> bool:
        """Whether that is this version, or differs from it only by versions that settled failed edits."""
        change = self.last_change
        if version == change or version[2 * _HALF_ID :] == change[: 2 * _HALF_ID]:
            return True
        header = Header.parse(self.header) if change != self.version else None
        return bool(header and version in (header.id.hex(), header.parent.hex()))  # As release 0.4.0 calls them.

    @classmethod
    def of(cls, header: Header) -> "Stat":
        return cls(header.size, header.sequence, version_text(header), 1000 * header.modified_us, header.raw)


def version_text(header: Header) -> str:
    """Its id. One that only settled a failed edit has half of that, and then half the id of the one that it repeats."""
    _, change = header.last_change
    return (header.id if change == header.id else header.id[:_HALF_ID] + change[:_HALF_ID]).hex()


def check_place(offset: int, length: int | None = None) -> None:
    if not isinstance(offset, int) or offset < 0:
        raise BadInputError("the offset must be a whole number, zero or more")
    if length is not None and (not isinstance(length, int) or length < 0):
        raise BadInputError("the length must be a whole number, zero or more")


def chunks_under(offset: int, length: int) -> tuple[int, int]:
    first = offset // CHUNK_BYTES
    return first, chunk_count(offset + length) - first if length else 0


def _unseal(keys: list[bytes], first: int, sealed: bytes) -> bytes:
    """Each chunk may be sealed under any of the keys."""
    for key in keys:
        with suppress(ValueError):
            return chunks.unseal(key, first, sealed)
    half = len(sealed) // SEALED_BYTES // 2
    if not (half and keys[1:]):
        raise TenfoldError("the file does not unseal with this cap: its writer used another key")
    at = half * SEALED_BYTES
    return _unseal(keys, first, sealed[:at]) + _unseal(keys, first + half, sealed[at:])


class Snapshot:
    """`chunks` and `cached` take places in the tree. All else takes the offsets that members see."""

    def __init__(self, fetcher: Fetcher, contents: Contents) -> None:
        self.fetcher = fetcher
        self.header = fetcher.header
        self.size = self.header.size
        self.contents = contents
        self.held_by: Collection[bytes] = ()
        """The servers that are known to have this version."""
        self.fetched_chunks = 0
        self._key = contents.read_key
        self._stat: Stat | None = None
        fetcher.known = contents.tree

    @property
    def stat(self) -> Stat:
        self._stat = self._stat or Stat.of(self.header)
        return self._stat

    @cached_property
    def layout(self) -> Layout:
        check_understood(self.header)
        return Layout.open(self._key, self.header.section(Tag.EXTENTS), self.size, self.header.chunks)

    @cached_property
    def _merger(self) -> Merger:
        return Merger(self.fetcher)

    async def read(self, offset: int = 0, length: int | None = None) -> bytes:
        check_place(offset, length)
        length = self._clip(offset, length)
        first, count = chunks_under(offset, length)
        if count > MAX_RUN_CHUNKS:
            return b"".join([part async for part in self.stream(offset, length)])
        if not self.header.plain:
            places = await self.places(offset, length)
            fetch = self.chunks if self.fetcher.is_small(count) else self._fetch
            return assemble(places, await fetch_spans(spans_under(places), fetch))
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

    async def stretch(self, start: int, stop: int) -> Stretch:
        return await find_stretch(self.layout, start, stop, self.chunks)

    async def places(self, offset: int, length: int) -> list[Place]:
        """Where some of the file's bytes lie among its chunks."""
        return (await self.stretch(offset, offset + length)).places(offset, offset + length)

    async def nodes_shared_with(self, other: "Snapshot", offset: int, length: int) -> list[tree.Node] | None:
        """The nodes over these bytes, or None unless the other version has that range in the same places."""
        places = await self.places(offset, length)
        if places != await other.places(offset, length):
            return None
        return [node for span in spans_under(places) for node in tree.cover(*span)]

    async def chunks(self, first: int, count: int) -> bytes:
        """Up to MAX_RUN_CHUNKS whole chunks."""
        if not self.fetcher.is_small(count):
            return await self._fetch(first, count)
        found = [self.cached(number) or b"" for number in range(first, first + count)]
        if missing := [at for at, chunk in enumerate(found) if not chunk]:
            start, stop = missing[0], missing[-1] + 1
            found[start:stop] = [plaintext := await self._fetch(first + start, stop - start)]
            self._keep(first + start, plaintext)
        return b"".join(found)

    def cached(self, number: int) -> bytes | None:
        return self.contents.chunk(self.fetcher.nodes, number)

    def has(self, first: int | None, count: int) -> bool:
        return self.contents.has(self.header, self.fetcher.nodes, first, count)

    def fetch_ahead(self, first: int, count: int) -> asyncio.Task[None] | None:
        """Bring a few chunks into the cache, in the background."""

        async def fetch() -> None:
            with suppress(TenfoldError):
                if not self.header.plain:
                    await self.read(first * CHUNK_BYTES, count * CHUNK_BYTES)
                else:
                    await self.chunks(first, min(count, self.header.chunks - first))

        return None if self.has(first, count) else self.fetcher.peers.groups.spawn(fetch())

    def fetch_beside(self, hint: Hint, asked: Hint) -> asyncio.Task[None] | None:
        """A survey brings one run of chunks. This fetches the others that have a hint's bytes, in the background."""

        async def fetch() -> None:
            with suppress(TenfoldError):
                await fetch_spans(others, self.chunks)

        lacking = self.contents.lacking(self.header, self.fetcher.nodes, *hint)
        others = tree.subtract(lacking, [(asked[0] or 0, asked[1])])
        return self.fetcher.peers.groups.spawn(fetch()) if others else None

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
                with suppress(MiscodedError):
                    self._keep(offer.first, self._open(offer.first, list(shares.items())))
                return

    async def _fetch(self, first: int, count: int) -> bytes:
        if Merger.takes(self.fetcher, count) and (sealed := await self._merger.sealed(first, count)):
            self.fetched_chunks += count
            return self._unsealed(first, sealed)
        if not (count > INLINE_CHUNKS and (opened := await self.fetcher.opened(first, count, self._key))):
            shares = await self.fetcher.records(first, count)
            opened = await compute(self.fetcher.peers.host, count, lambda: self._open(first, shares))
        self.fetched_chunks += count
        return opened

    def _clip(self, offset: int, length: int | None) -> int:
        available = max(0, self.size - offset)
        return available if length is None else min(length, available)

    def _open(self, first: int, shares: list[tuple[int, bytes]]) -> bytes:
        return self._unsealed(first, self._sealed(shares))

    def _unsealed(self, first: int, sealed: bytes) -> bytes:
        keys = [self._key, *filter(None, [self.fetcher.peers.borrowed_keys.get(self.header.index)])]
        return _unseal(keys, first, sealed)

    def _sealed(self, shares: list[tuple[int, bytes]]) -> bytes:
        return decoded(shares)

    def _keep(self, first: int, plaintext: bytes) -> None:
        leaves = (self.fetcher.find((0, first + at)) for at in range(len(plaintext) // CHUNK_BYTES))
        by_leaf = {leaf: plaintext[at * CHUNK_BYTES : (at + 1) * CHUNK_BYTES] for at, leaf in enumerate(leaves) if leaf}
        self.contents.keep(self.header, by_leaf)
