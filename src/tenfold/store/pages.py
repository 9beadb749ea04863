"""A copy on disk: the version's hash tree, cut into pages of 32 slots, with the share's records under them.

There are always four tiers of pages. Each slot has a *key*: the root's is 1, and those in the page under key k
are 32k to 32k + 31, which makes chunk c's key MAX_CHUNKS + c. Pages never change, so versions share them, and
only ever under the same key.
"""

import struct
from collections import OrderedDict
from typing import TypeAlias

from tenfold.format.chunks import HASH_BYTES, MAX_CHUNKS, RECORD_BYTES, SEGMENT_CHUNKS, parents
from tenfold.format.tree import EMPTY, Node
from tenfold.store.packs import BLOB_OVERHEAD_BYTES, Pack, Packs
from tenfold.store.volume import Volume

SLOTS = SEGMENT_CHUNKS
SLOT_BITS = 5
HEIGHT = 20
ROOT_KEY = 1
FIRST_SEGMENT_KEY = MAX_CHUNKS // SLOTS
CACHED_PAGES = 1024

_SLOT_BYTES = HASH_BYTES + 8
_PLACES = [struct.Struct(f"<{count}Q") for count in range(SLOTS + 1)]
_HOLE = bytes(RECORD_BYTES)

Slot: TypeAlias = "int | bytes | Page"
"""Zero for nothing, or a place; or else a record or a page that is only in memory."""


class Page:
    __slots__ = "_levels", "hashes", "opened", "size", "slots"

    def __init__(self, hashes: bytes | bytearray, slots: list[Slot], size: int = 0) -> None:
        self.hashes = hashes
        self.slots = slots
        self.size = size
        """Bytes that it takes in its pack."""
        self.opened: list[int] | None = None
        """While an editor owns this page, the slots under which it owns more."""
        self._levels: list[bytes] = []

    def level(self, level: int) -> bytes:
        """The tree's hashes this far above the slots."""
        if not level:
            return bytes(self.hashes)
        levels = self._levels
        if not levels:
            hashes = bytes(self.hashes)
            for _ in range(SLOT_BITS):
                hashes = parents(hashes)
                levels.append(hashes)
        return levels[level - 1]


NOTHING = Page(EMPTY * SLOTS, [0] * SLOTS)


class Pages:
    def __init__(self, volume: Volume, packs: Packs) -> None:
        self.volume = volume
        self.packs = packs
        self._cache: OrderedDict[int, Page] = OrderedDict()

    async def load(self, slot: Slot) -> Page:
        if not isinstance(slot, int):
            assert isinstance(slot, Page)
            return slot
        if not slot:
            return NOTHING
        page = self._cache.get(slot)
        if page:
            self._cache.move_to_end(slot)
            return page
        raw = await self.packs.read_blob(slot, SLOTS * _SLOT_BYTES)
        used = len(raw) // _SLOT_BYTES
        hashes = raw[: used * HASH_BYTES].ljust(SLOTS * HASH_BYTES, b"\0")
        slots = [*_PLACES[used].unpack_from(raw, used * HASH_BYTES), *NOTHING.slots[used:]]
        return self._remember(slot, Page(hashes, slots, len(raw) + BLOB_OVERHEAD_BYTES))

    def _remember(self, place: int, page: Page) -> Page:
        self._cache[place] = page
        if len(self._cache) > CACHED_PAGES:
            self._cache.popitem(last=False)
        return page

    def append(self, pack: Pack, page: Page) -> int:
        """Append a page whose children are all on disk, after any records that it holds in memory."""
        slots = page.slots
        fresh = [at for at, slot in enumerate(slots) if type(slot) is bytes]
        if fresh:
            place = self.packs.append(pack, b"".join([slots[at] for at in fresh]))  # type: ignore[misc]
            for at in fresh:
                slots[at] = place
                place += RECORD_BYTES
        used = SLOTS
        while used > 1 and not slots[used - 1]:
            used -= 1
        raw = bytes(page.hashes[: used * HASH_BYTES]) + _PLACES[used].pack(*slots[:used])
        page.size = len(raw) + BLOB_OVERHEAD_BYTES
        place = self.packs.append_blob(pack, raw)
        self._remember(place, page)
        return place

    async def _find(self, key: int, seen: dict[int, Page]) -> Page:
        page = seen.get(key)
        if page is None:
            parent = await self._find(key >> SLOT_BITS, seen)
            page = seen[key] = await self.load(parent.slots[key % SLOTS])
        return page

    async def nodes(self, root: Slot, nodes: list[Node]) -> list[bytes]:
        seen = {ROOT_KEY: await self.load(root)}
        hashes = []
        for level, index in nodes:
            if not (0 <= level <= HEIGHT and 0 <= index < MAX_CHUNKS >> level):
                raise ValueError(f"there is no node {level, index}")
            above = level % SLOT_BITS if level < HEIGHT else SLOT_BITS
            key, at = divmod(MAX_CHUNKS >> level | index, SLOTS >> above)
            page = seen.get(key) or await self._find(key, seen)
            hashes.append(page.level(above)[at * HASH_BYTES : (at + 1) * HASH_BYTES])
        return hashes

    async def records(self, root: Slot, first: int, count: int) -> bytes:
        if not 0 <= first <= first + count <= MAX_CHUNKS:
            raise ValueError(f"there are no chunks {first} to {first + count}")
        seen = {ROOT_KEY: await self.load(root)}
        parts: list[bytes] = []
        key, stop = MAX_CHUNKS + first, MAX_CHUNKS + first + count
        while key < stop:
            page = await self._find(key >> SLOT_BITS, seen)
            slots = page.slots[key % SLOTS : key % SLOTS + stop - key]
            key += len(slots)
            start = end = 0
            for slot in slots:
                if slot and slot == end:
                    end += RECORD_BYTES
                    continue
                if end:
                    parts.append(await self.packs.read(start, end - start))
                if slot and isinstance(slot, int):
                    start, end = slot, slot + RECORD_BYTES
                else:
                    start = end = 0
                    parts.append(slot if isinstance(slot, bytes) else _HOLE)
            if end:
                parts.append(await self.packs.read(start, end - start))
        return b"".join(parts)
