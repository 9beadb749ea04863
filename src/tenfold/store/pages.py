"""A copy on disk: the version's hash tree, cut into pages of 32 slots, with the share's records under them.

There are always four tiers of pages. Each slot has a *key*: the root's is 1, and those in the page under key k
are 32k to 32k + 31, which makes chunk c's key MAX_CHUNKS + c. Pages never change, so versions share them, and
only ever under the same key.
"""

from array import array
from collections import OrderedDict
from typing import TypeAlias

import msgspec

from tenfold.format.chunks import HASH_BYTES, MAX_CHUNKS, RECORD_BYTES, SEGMENT_CHUNKS
from tenfold.format.tree import EMPTY, Node, height
from tenfold.store import _pages
from tenfold.store.packs import BLOB_OVERHEAD_BYTES, Pack, Packs
from tenfold.store.volume import Volume

SLOTS = SEGMENT_CHUNKS
SLOT_BITS = height(SLOTS)
ROOT_KEY = 1
FIRST_SEGMENT_KEY = MAX_CHUNKS // SLOTS
CACHED_PAGES = 2048

_PLACE_BYTES = 8
_SLOT_BYTES = HASH_BYTES + _PLACE_BYTES
_HOLE = bytes(RECORD_BYTES)

Root: TypeAlias = "int | Page"
"""A page's place, or zero for no page; or a page that is only in memory."""
Seen: TypeAlias = "dict[int, Page]"
"""By key, the pages of one tree that a read has come across. The root is always there."""


class Page(msgspec.Struct, eq=False, gc=False):
    hashes: bytes | bytearray
    places: "array[int]"
    """Zero for a hole, and for whatever is in memory."""
    size: int = 0
    """Bytes that it takes in its pack."""
    children: "dict[int, Page]" = {}
    records: dict[int, tuple[bytes, int]] = {}
    """By slot, a run's records and the offset at which slot 0 would lie in them. Not cut up, to spare copies."""
    open: bool = False
    """An editor owns it."""
    _tree: bytes = b""
    """While it is open, that of the page that it was copied from, if any."""

    def opened(self) -> "Page":
        hashes = bytearray(self.hashes)
        return Page(hashes, self.places[:], 0, self.children.copy(), self.records.copy(), True, self._tree)

    def close(self) -> bytes:
        """End the editing, and return the hash at its top."""
        self.open, self._tree = False, _pages.tree(self.hashes, self._tree)
        return self._tree[HASH_BYTES : 2 * HASH_BYTES]

    def child(self, at: int) -> Root:
        return self.children.get(at) or self.places[at]

    def record(self, at: int) -> bytes:
        """Of a slot that has no place."""
        if at not in self.records:
            return _HOLE
        data, start = self.records[at]
        return data[start + at * RECORD_BYTES : start + (at + 1) * RECORD_BYTES]

    def tree(self) -> bytes:
        """Every hash in the page, numbered like keys: 1 is the top, and 2n and 2n + 1 are under n."""
        if not self._tree:
            self._tree = _pages.tree(self.hashes, b"")
        return self._tree


NOTHING = Page(EMPTY * SLOTS, array("Q", [0] * SLOTS))


class Pages:
    def __init__(self, volume: Volume, packs: Packs) -> None:
        self.volume = volume
        self.packs = packs
        self._cache: OrderedDict[int, Page] = OrderedDict()
        self._room = CACHED_PAGES
        self.cached = self._cache.get
        """A shortcut past `load` that leaves the order of eviction alone."""

    def make_room(self) -> None:
        """For a job that comes back to each page that it reads or writes."""
        self._room = 4 * CACHED_PAGES

    async def give_room_back(self) -> None:
        self._room = CACHED_PAGES
        while len(self._cache) > CACHED_PAGES:
            self._cache.popitem(last=False)
            if not len(self._cache) % SLOTS:
                await self.volume.breathe()

    async def load(self, place: Root, before_bytes: int = 0) -> Page:
        if not isinstance(place, int):
            return place
        if not place:
            return NOTHING
        page = self._cache.get(place)
        if page:
            self._cache.move_to_end(place)
            return page
        raw = await self.packs.read_blob(place, SLOTS * _SLOT_BYTES, before_bytes)
        size, split = len(raw) + BLOB_OVERHEAD_BYTES, len(raw) // _SLOT_BYTES * HASH_BYTES
        hashes = raw[:split].ljust(SLOTS * HASH_BYTES, b"\0")
        places = array("Q", raw[split:].ljust(SLOTS * _PLACE_BYTES, b"\0"))
        return self._remember(place, Page(hashes, places, size, NOTHING.children, NOTHING.records))

    def _remember(self, place: int, page: Page) -> Page:
        self._cache[place] = page
        if len(self._cache) > self._room:
            self._cache.popitem(last=False)
        return page

    def append(self, pack: Pack, page: Page) -> int:
        """Append a page whose children are all on disk, after any records that it holds in memory."""
        if page.records:
            self.packs.append(pack, _pages.lay_out(page.records, page.places, pack.end))
            page._tree = b""  # There are too many segments to keep theirs.
        page.records, page.children = NOTHING.records, NOTHING.children
        raw = _pages.encode(page.hashes, page.places)
        page.size = len(raw) + BLOB_OVERHEAD_BYTES
        place = self.packs.append_blob(pack, raw)
        self._remember(place, page)
        return place

    async def _find(self, key: int, seen: Seen, before_bytes: int = 0) -> Page:
        page = seen[ROOT_KEY]
        for shift in range(key.bit_length() - 1 - SLOT_BITS, -1, -SLOT_BITS):
            at = (key >> shift) % SLOTS
            child = seen.get(key >> shift) or page.children.get(at)
            page = seen[key >> shift] = child or await self.load(page.places[at], 0 if shift else before_bytes)
        return page

    async def nodes(self, seen: Seen, nodes: list[Node]) -> list[bytes]:
        trees = {}
        for key in _pages.keys_of(nodes):
            trees[key] = (seen.get(key) or await self._find(key, seen)).tree()
        return _pages.pick(nodes, trees)

    async def records(self, seen: Seen, first: int, count: int) -> bytes:
        if not 0 <= first <= first + count <= MAX_CHUNKS:
            raise ValueError(f"there are no chunks {first} to {first + count}")
        parts: list[bytes] = []
        key, stop = MAX_CHUNKS + first, MAX_CHUNKS + first + count
        while key < stop:
            page = await self._find(key >> SLOT_BITS, seen, (SLOTS - key % SLOTS) * RECORD_BYTES)
            places = page.places[key % SLOTS : key % SLOTS + stop - key]
            start = end = 0
            for at, place in enumerate(places, key % SLOTS):
                if place and place == end:
                    end += RECORD_BYTES
                    continue
                if end:
                    parts.append(await self.packs.read(start, end - start))
                if place:
                    start, end = place, place + RECORD_BYTES
                else:
                    start = end = 0
                    parts.append(page.record(at))
            key += len(places)
            if end:
                parts.append(await self.packs.read(start, end - start))
        return b"".join(parts)
