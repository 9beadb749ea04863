"""Applies deltas to a tree of pages, copying only the pages that they touch."""

from collections.abc import Iterator

from tenfold.format.chunks import HASH_BYTES, MAX_CHUNKS, RECORD_BYTES
from tenfold.format.tree import EMPTY, cover
from tenfold.store.delta import Delta, Extent, Run
from tenfold.store.packs import Pack
from tenfold.store.pages import NOTHING, ROOT_KEY, SLOT_BITS, SLOTS, Page, Pages, Slot


def _by_segment(first: int, count: int) -> Iterator[tuple[int, int]]:
    """Split chunks where segments end."""
    stop = first + count
    while first < stop:
        count = min(stop - first, SLOTS - first % SLOTS)
        yield first, count
        first += count


def _opened(page: Page) -> Page:
    copy = Page(bytearray(page.hashes), page.slots.copy())
    copy.opened = []
    return copy


def _set(page: Page, at: int, hashes: bytes | bytearray, slots: list[Slot]) -> None:
    assert isinstance(page.hashes, bytearray)
    page.hashes[at * HASH_BYTES : (at + len(slots)) * HASH_BYTES] = hashes
    page.slots[at : at + len(slots)] = slots


def _set_records(page: Page, run: Run, first: int, count: int) -> None:
    skip = first - run.first
    leaves = bytes(run.leaves[skip * HASH_BYTES : (skip + count) * HASH_BYTES])
    records = bytes(run.records[skip * RECORD_BYTES : (skip + count) * RECORD_BYTES])
    slots: list[Slot] = [records[at : at + RECORD_BYTES] for at in range(0, len(records), RECORD_BYTES)]
    if EMPTY in leaves:
        slots = [0 if leaves.startswith(EMPTY, at * HASH_BYTES) else slot for at, slot in enumerate(slots)]
    _set(page, first % SLOTS, leaves, slots)


def append_extent(pages: Pages, pack: Pack, run: Run) -> Extent:
    """Lay out chunks as finished segments, which a later delta can graft into a tree without reading them."""
    chunks = len(run.leaves) // HASH_BYTES
    segments = []
    for first, count in _by_segment(run.first, chunks):
        page = _opened(NOTHING)
        _set_records(page, run, first, count)
        page.opened = None
        segments.append((page.level(SLOT_BITS), pages.append(pack, page) if any(page.slots) else 0))
    return Extent(run.first, chunks, segments, frozenset([pack.number]))


class Editor:
    def __init__(self, pages: Pages, root: Slot, chunks: int) -> None:
        self._pages = pages
        self._chunks = chunks
        self._top = _opened(NOTHING)
        self._top.slots[ROOT_KEY] = root
        self.packs: set[int] = set()
        """Packs that the result refers to, besides those of the tree that it started from."""

    async def _open(self, key: int) -> Page:
        """The page under a key, as a private copy."""
        page = self._top
        for shift in range(key.bit_length() - 1, -1, -SLOT_BITS):
            at = (key >> shift) % SLOTS
            child = page.slots[at]
            if not isinstance(child, Page) or child.opened is None:
                child = page.slots[at] = _opened(await self._pages.load(child))
                assert page.opened is not None
                page.opened.append(at)
            page = child
        return page

    async def _clear(self, first: int, count: int) -> None:
        for level, index in cover(first, count):
            width = 1 << level % SLOT_BITS
            key = (MAX_CHUNKS >> level | index) * width
            _set(await self._open(key >> SLOT_BITS), key % SLOTS, EMPTY * width, [0] * width)

    async def _graft(self, extent: Extent) -> None:
        self.packs |= extent.packs
        for (first, count), (top, place) in zip(_by_segment(extent.first, extent.count), extent.segments, strict=True):
            key = (MAX_CHUNKS + first) >> SLOT_BITS
            if count == SLOTS:
                _set(await self._open(key >> SLOT_BITS), key % SLOTS, top, [place])
            else:
                staged, at = await self._pages.load(place), first % SLOTS
                hashes = staged.hashes[at * HASH_BYTES : (at + count) * HASH_BYTES]
                _set(await self._open(key), at, hashes, staged.slots[at : at + count])

    async def apply(self, delta: Delta) -> None:
        if delta.chunks < self._chunks:
            await self._clear(delta.chunks, MAX_CHUNKS - delta.chunks)
        self._chunks = delta.chunks
        for hole in delta.holes:
            await self._clear(*hole)
        for extent in delta.extents:
            await self._graft(extent)
            await self._pages.volume.breathe()
        for run in delta.runs:
            for first, count in _by_segment(run.first, len(run.leaves) // HASH_BYTES):
                _set_records(await self._open((MAX_CHUNKS + first) >> SLOT_BITS), run, first, count)

    async def finish(self, *, to_disk: bool) -> Slot:
        """Hash the changed pages, and return the root: a place, if they are also to be appended to packs."""
        await self._close_children(self._top, to_disk)
        return self._top.slots[ROOT_KEY]

    async def _close_children(self, page: Page, to_disk: bool) -> None:
        opened, page.opened = page.opened, None
        for at in sorted(opened or ()):
            child = page.slots[at]
            if not isinstance(child, Page) or child.opened is None:
                continue
            await self._close_children(child, to_disk)
            top = child.level(SLOT_BITS)
            slot: Slot = 0 if top == EMPTY else child
            if slot and to_disk:
                pack = self._pages.packs.current()
                self.packs.add(pack.number)
                slot = self._pages.append(pack, child)
                await self._pages.packs.drain()
                await self._pages.volume.breathe()
            _set(page, at, top, [slot])
