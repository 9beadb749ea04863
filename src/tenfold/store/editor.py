"""Applies deltas to a tree of pages, copying only the pages that they touch."""

from array import array
from collections.abc import Iterator

from tenfold.format.chunks import HASH_BYTES, MAX_CHUNKS
from tenfold.format.tree import EMPTY, cover
from tenfold.store import _pages
from tenfold.store.delta import Delta, Extent, Run
from tenfold.store.packs import Pack
from tenfold.store.pages import NOTHING, ROOT_KEY, SLOT_BITS, SLOTS, Page, Pages, Root


def _by_segment(first: int, count: int) -> Iterator[tuple[int, int]]:
    """Split chunks where segments end."""
    stop = first + count
    while first < stop:
        count = min(stop - first, SLOTS - first % SLOTS)
        yield first, count
        first += count


def _set(page: Page, at: int, hashes: bytes | bytearray, places: "array[int]") -> None:
    assert isinstance(page.hashes, bytearray)
    stop = at + len(places)
    page.hashes[at * HASH_BYTES : stop * HASH_BYTES] = hashes
    page.places[at:stop] = places
    for memory in page.children, page.records:
        if memory:
            for slot in range(at, stop):
                memory.pop(slot, None)


def _set_records(page: Page, run: Run, first: int, count: int) -> None:
    at, skip = first % SLOTS, first - run.first
    _pages.set_records(page.hashes, page.places, page.records, at, count, run.records, run.leaves, skip)


def append_extent(pages: Pages, pack: Pack, run: Run) -> Extent:
    """Lay out chunks as finished segments, which a later delta can graft into a tree without reading them."""
    chunks = len(run.leaves) // HASH_BYTES
    segments = []
    for first, count in _by_segment(run.first, chunks):
        page = NOTHING.opened()
        _set_records(page, run, first, count)
        segments.append((page.close(), pages.append(pack, page) if page.records else 0))
    return Extent(run.first, chunks, segments, frozenset([pack.number]))


class Editor:
    def __init__(self, pages: Pages, root: Root, chunks: int) -> None:
        self._pages = pages
        self._chunks = chunks
        self._top = NOTHING.opened()
        if isinstance(root, int):
            self._top.places[ROOT_KEY] = root
        else:
            self._top.children[ROOT_KEY] = root
        self.packs: set[int] = set()
        """Packs that the result refers to, besides those of the tree that it started from."""

    async def _open(self, key: int) -> Page:
        """The page under a key, as a private copy."""
        page = self._top
        for shift in range(key.bit_length() - 1, -1, -SLOT_BITS):
            at = (key >> shift) % SLOTS
            child = page.children.get(at)
            if not child or not child.open:
                child = page.children[at] = (child or await self._pages.load(page.places[at])).opened()
            page = child
        return page

    async def _clear(self, first: int, count: int) -> None:
        for level, index in cover(first, count):
            width = 1 << level % SLOT_BITS
            key = (MAX_CHUNKS >> level | index) * width
            _set(await self._open(key >> SLOT_BITS), key % SLOTS, EMPTY * width, NOTHING.places[:width])

    async def _graft(self, extent: Extent) -> None:
        self.packs |= extent.packs
        for (first, count), (top, place) in zip(_by_segment(extent.first, extent.count), extent.segments, strict=True):
            key = (MAX_CHUNKS + first) >> SLOT_BITS
            if count == SLOTS:
                _set(await self._open(key >> SLOT_BITS), key % SLOTS, top, array("Q", [place]))
            else:
                staged, at = await self._pages.load(place), first % SLOTS
                hashes = staged.hashes[at * HASH_BYTES : (at + count) * HASH_BYTES]
                _set(await self._open(key), at, hashes, staged.places[at : at + count])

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

    async def finish(self, *, to_disk: bool) -> Root:
        """Hash the changed pages, and return the root: a place, if they are also to be appended to packs."""
        await self._close_children(self._top, to_disk)
        return self._top.child(ROOT_KEY)

    async def _close_children(self, page: Page, to_disk: bool) -> None:
        assert isinstance(page.hashes, bytearray)
        pages, packs = self._pages, self._pages.packs
        for at, child in sorted(page.children.items()):
            if not child.open:
                continue
            if child.children:
                await self._close_children(child, to_disk)
            top = page.hashes[at * HASH_BYTES : (at + 1) * HASH_BYTES] = child.close()
            page.places[at] = 0
            if top == EMPTY:
                del page.children[at]
            elif to_disk:
                pack = packs.current()
                self.packs.add(pack.number)
                page.places[at] = pages.append(pack, child)
                del page.children[at]
                await packs.pace()
