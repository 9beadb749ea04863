"""Which bytes a file's trees use, and moving them out of the packs that are being emptied.

Trees share pages and records only under the same key. So comparing the places under one key before and after
tells exactly what came into use and what went out of it, and subtrees where nothing differs need no reading.
"""

from array import array
from collections import defaultdict

from tenfold.format.chunks import RECORD_BYTES
from tenfold.store import _pages
from tenfold.store.errors import DamagedError
from tenfold.store.packs import OFFSET_BITS
from tenfold.store.pages import FIRST_SEGMENT_KEY, ROOT_KEY, SLOT_BITS, Page, Pages


class Change:
    """The difference between two sets of trees."""

    def __init__(self, pages: Pages) -> None:
        self._pages = pages
        self.bytes: defaultdict[int, int] = defaultdict(int)
        """By pack."""
        self.keys: defaultdict[int, set[int]] = defaultdict(set)
        """By pack, the pages that have begun to use it."""

    async def measure(self, old: set[int], new: set[int]) -> None:
        """Takes the places of the roots."""
        pages, sizes, keys = self._pages, self.bytes, self.keys
        left = [(ROOT_KEY, sorted(old - new), sorted(old & new), sorted(new - old))] if old != new else []
        while left:
            key, gone, kept, come = left.pop()
            before, after = [], []
            for place in gone:
                page = pages.cached(place) or await pages.load(place)
                before.append(page.places)
                sizes[place >> OFFSET_BITS] -= page.size
            for place in kept:
                page = pages.cached(place) or await pages.load(place)
                before.append(page.places)
                after.append(page.places)
            for place in come:
                page = pages.cached(place) or await pages.load(place)
                after.append(page.places)
                sizes[place >> OFFSET_BITS] += page.size
                keys[place >> OFFSET_BITS].add(key)
            if key < FIRST_SEGMENT_KEY:
                left += _pages.changed_slots(before, after, key)
                continue
            for pack, records in _pages.changed_records(before, after, OFFSET_BITS):
                sizes[pack] += records * RECORD_BYTES
                if records > 0:
                    keys[pack].add(key)
            await pages.volume.breathe()


class Mover:
    """Rewrites one file's trees around the victims. What they shared, they still share."""

    def __init__(self, pages: Pages, keys: set[int]) -> None:
        self._pages = pages
        self._packs = pages.packs
        self._keys = {key >> shift for key in keys for shift in range(0, key.bit_length(), SLOT_BITS)}
        self._moved: dict[int, int] = {}

    async def move(self, place: int, key: int = ROOT_KEY) -> int:
        if place not in self._moved:
            page = await self._pages.load(place)
            slots = page.places[:]
            if key >= FIRST_SEGMENT_KEY:
                await self._move_records(slots)
            else:
                for at, slot in enumerate(slots):
                    if slot and (key << SLOT_BITS | at) in self._keys:
                        slots[at] = await self.move(slot, key << SLOT_BITS | at)
            self._moved[place] = place
            if slots != page.places or place >> OFFSET_BITS in self._packs.victims:
                self._moved[place] = self._pages.append(self._packs.current(), Page(page.hashes, slots))
            await self._packs.pace()
        return self._moved[place]

    async def _move_records(self, slots: "array[int]") -> None:
        victims = self._packs.victims
        spans: list[list[int]] = []
        for slot in slots:
            if slot >> OFFSET_BITS in victims and slot not in self._moved:
                if spans and sum(spans[-1]) == slot:
                    spans[-1][1] += RECORD_BYTES
                else:
                    spans.append([slot, RECORD_BYTES])
        for start, length in spans:
            try:
                records = await self._packs.read(start, length)
            except DamagedError:
                # They fail validation either way, and are refilled from other servers.
                records = bytes(length)
            place = self._packs.append(self._packs.current(), records)
            offsets = range(0, length, RECORD_BYTES)
            self._moved.update((start + offset, place + offset) for offset in offsets)
        slots[:] = array("Q", map(self._moved.get, slots, slots))
