"""Which bytes a file's trees use, and moving them out of the packs that are being emptied.

Trees share pages and records only under the same key. So comparing the places under one key before and after
tells exactly what came into use and what went out of it, and subtrees where nothing differs need no reading.
"""

from array import array
from collections import defaultdict

from tenfold.format.chunks import RECORD_BYTES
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

    async def measure(self, old: set[int], new: set[int], key: int = ROOT_KEY) -> None:
        """Zero stands for no page."""
        before, after, used = [], [], 0
        for place in sorted(old | new):
            page = await self._pages.load(place)
            used = max(used, page.used)
            if place in old:
                before.append(page.places)
            if place in new:
                after.append(page.places)
            if place and place not in new:
                self.bytes[place >> OFFSET_BITS] -= page.size
            elif place and place not in old:
                self._add(place >> OFFSET_BITS, page.size, key)
        if key >= FIRST_SEGMENT_KEY:
            self._measure_records({0}.union(*before), {0}.union(*after), key)
            await self._pages.volume.breathe()
            return
        # Repeating a page changes no set, and lets equal columns be told at a glance.
        width = max(len(before), len(after))
        before += before[:1] * (width - len(before))
        after += after[:1] * (width - len(after))
        columns = zip(range(used), zip(*before, strict=True), zip(*after, strict=True), strict=False)
        for at, was, now in columns:
            if was != now and {0, *was} != {0, *now}:
                await self.measure(set(was), set(now), key << SLOT_BITS | at)

    def _measure_records(self, old: set[int], new: set[int], key: int) -> None:
        for place in old ^ new:
            if place in old:
                self.bytes[place >> OFFSET_BITS] -= RECORD_BYTES
            else:
                self._add(place >> OFFSET_BITS, RECORD_BYTES, key)

    def _add(self, pack: int, size: int, key: int) -> None:
        self.bytes[pack] += size
        self.keys[pack].add(key)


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
