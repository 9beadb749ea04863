"""Applies deltas to a tree of pages, copying only the pages that they touch."""

from collections.abc import Iterator

from tenfold.format.chunks import HASH_BYTES, MAX_CHUNKS
from tenfold.format.tree import EMPTY, cover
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


def _set_records(page: Page, run: Run, first: int, count: int) -> None:
    page.set_records(first % SLOTS, count, run.records, run.leaves, first - run.first)


def append_extent(pages: Pages, pack: Pack, run: Run) -> Extent:
    """Lay out chunks as finished segments, which a later delta can graft into a tree without reading them."""
    chunks = len(run.leaves) // HASH_BYTES
    segments = []
    for first, count in _by_segment(run.first, chunks):
        page = NOTHING.opened()
        _set_records(page, run, first, count)
        segments.append(pages.append(pack, page))
    return Extent(run.first, chunks, segments, frozenset([pack.number]))


class Editor:
    def __init__(self, pages: Pages, root: Root, chunks: int) -> None:
        self._pages = pages
        self._chunks = chunks
        self._top = NOTHING.opened()
        self._top.set(ROOT_KEY, EMPTY, root)
        self.packs: set[int] = set()
        """Packs that the result refers to, besides those of the tree that it started from."""

    async def _open(self, key: int) -> Page:
        """The page under a key, as a private copy."""
        while isinstance(page := self._top.open(key, self._pages.cache), int):
            await self._pages.load(page)
        return page

    async def _clear(self, first: int, count: int) -> None:
        for level, index in cover(first, count):
            width = 1 << level % SLOT_BITS
            key = (MAX_CHUNKS >> level | index) * width
            page = await self._open(key >> SLOT_BITS)
            for at in range(key % SLOTS, key % SLOTS + width):
                page.set(at, EMPTY, 0)

    async def _graft(self, extent: Extent) -> None:
        self.packs |= extent.packs
        for (first, count), (top, place) in zip(_by_segment(extent.first, extent.count), extent.segments, strict=True):
            key = (MAX_CHUNKS + first) >> SLOT_BITS
            if count == SLOTS:
                (await self._open(key >> SLOT_BITS)).set(key % SLOTS, top, place)
            else:
                staged, page = await self._pages.load(place), await self._open(key)
                for at in range(first % SLOTS, first % SLOTS + count):
                    page.set(at, staged.hash(at), staged.child(at))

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
        packs = self._pages.packs
        if to_disk:
            while self._pages.append_below(pack := packs.current(), self._top):
                self.packs.add(pack.number)
                await packs.pace()
        else:
            self._top.close_below()
        return self._top.child(ROOT_KEY)
