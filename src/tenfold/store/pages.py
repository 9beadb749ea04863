"""A copy on disk: the version's hash tree, cut into pages of 32 slots, with the share's records under them.

There are always four tiers of pages. Each slot has a *key*: the root's is 1, and those in the page under key k
are 32k to 32k + 31, which makes chunk c's key MAX_CHUNKS + c. Pages never change, so versions share them, and
only ever under the same key.
"""

from collections import OrderedDict
from typing import TypeAlias

from tenfold.format.chunks import HASH_BYTES, MAX_CHUNKS, RECORD_BYTES, SEGMENT_CHUNKS
from tenfold.format.tree import EMPTY, Node, height
from tenfold.store import _pages
from tenfold.store.packs import BLOB_OVERHEAD_BYTES, Pack, Packs, blob
from tenfold.store.volume import Volume

SLOTS = SEGMENT_CHUNKS
SLOT_BITS = height(SLOTS)
ROOT_KEY = 1
FIRST_SEGMENT_KEY = MAX_CHUNKS // SLOTS
CACHED_PAGES = 2048
PAGES_PER_STEP = 4

_PLACE_BYTES = 8
_PAGE_BYTES = SLOTS * (HASH_BYTES + _PLACE_BYTES)

Page: TypeAlias = _pages.Page
Root: TypeAlias = "int | Page"
"""A page's place, or zero for no page; or a page that is only in memory."""
Seen: TypeAlias = "dict[int, Page]"
"""By key, the pages of one tree that a read has come across. The root is always there."""

NOTHING = Page(b"", 0)


class Pages:
    def __init__(self, volume: Volume, packs: Packs) -> None:
        self.volume = volume
        self.packs = packs
        self.cache: OrderedDict[int, Page] = OrderedDict()
        """By place. Only `load` changes the order of eviction."""
        self._room = CACHED_PAGES

    def make_room(self) -> None:
        """For a job that comes back to each page that it reads or writes."""
        self._room = 4 * CACHED_PAGES

    async def give_room_back(self) -> None:
        self._room = CACHED_PAGES
        while len(self.cache) > CACHED_PAGES:
            self.cache.popitem(last=False)
            if not len(self.cache) % SLOTS:
                await self.volume.breathe()

    async def load(self, place: Root, before_bytes: int = 0) -> Page:
        if not isinstance(place, int):
            return place
        if not place:
            return NOTHING
        page = self.cache.get(place)
        if page:
            self.cache.move_to_end(place)
            return page
        raw = await self.packs.read_blob(place, _PAGE_BYTES, before_bytes)
        page = self.cache[place] = Page(raw, len(raw) + BLOB_OVERHEAD_BYTES)
        if len(self.cache) > self._room:
            self.cache.popitem(last=False)
        return page

    def append_below(self, pack: Pack, top: Page) -> bool:
        """Append the next few of the open pages under `top`, each after its records. False if none was left."""
        pieces = top.lay_out_below(pack.end, blob, self.cache, PAGES_PER_STEP)
        if pieces:
            self.packs.append(pack, *pieces)
            for _ in range(min(len(self.cache) - self._room, PAGES_PER_STEP)):
                self.cache.popitem(last=False)
        return bool(pieces)

    def append(self, pack: Pack, page: Page) -> tuple[bytes, int]:
        """Append one open page, unless it is empty. Returns its hash and its place."""
        top = NOTHING.opened()
        top.set(0, EMPTY, page)
        self.append_below(pack, top)
        return top.hash(0), top.places[0]

    async def _find(self, key: int, seen: Seen, before_bytes: int = 0) -> Page:
        page = seen[ROOT_KEY]
        for shift in range(key.bit_length() - 1 - SLOT_BITS, -1, -SLOT_BITS):
            child = seen.get(key >> shift) or page.child((key >> shift) % SLOTS)
            page = await self.load(child, 0 if shift else before_bytes) if isinstance(child, int) else child
            seen[key >> shift] = page
        return page

    async def nodes(self, seen: Seen, nodes: list[Node]) -> list[bytes]:
        for key in _pages.keys_of(nodes):
            if key not in seen:
                await self._find(key, seen)
        return _pages.pick(nodes, seen)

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
