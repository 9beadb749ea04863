"""A sorted map from text to bytes, kept in a file as a B+ tree.

Page 0 is the root, and a new map is an empty file. A lookup reads one page for each level. A change writes the
leaf, and its ancestors only when pages split or merge. The file has no gaps: the last page moves into a freed one.
A `BTree` stands for one version of the file. It collects its changes in memory until `flush`, because atomicity and
races are the business of the edit that it runs in.

Every reader, of any release, starts at the root, so the root's format is that of the whole file. The first change to
a file of an earlier format therefore writes the root too, and a map that has been emptied keeps its root.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from typing import NamedTuple, Protocol

from tenfold.client.directory.errors import MalformedDirectoryError
from tenfold.client.directory.stored.pages import ROOM_BYTES, Page, is_current
from tenfold.format.chunks import CHUNK_BYTES

ROOT = 0
SPARSE_BYTES = ROOM_BYTES // 4
"""A page with less in it is merged with a neighbour, or shares that neighbour's keys."""
SCAN_PAGES = 2048


class Source(Protocol):
    @property
    def size(self) -> int: ...

    async def read(self, offset: int, length: int) -> bytes: ...


class Sink(Protocol):
    async def write(self, offset: int, data: bytes) -> None: ...

    async def truncate(self, size: int) -> None: ...


class Step(NamedTuple):
    """One page on the way from the root to a key, and the key's place in it."""

    number: int
    page: Page
    at: int


async def scan(source: Source) -> list[tuple[str, bytes]]:
    """Every item in order. Every page is in use, so long reads find the leaves without following the branches."""
    items: list[tuple[str, bytes]] = []
    for offset in range(0, source.size, SCAN_PAGES * CHUNK_BYTES):
        items += items_in(await source.read(offset, SCAN_PAGES * CHUNK_BYTES))
    items.sort()
    return items


def items_in(raw: bytes) -> list[tuple[str, bytes]]:
    """Those of the leaves among some pages."""
    pages = (Page.parse(raw[start : start + CHUNK_BYTES]) for start in range(0, len(raw), CHUNK_BYTES))
    return [item for page in pages if not page.height for item in zip(page.keys, page.values, strict=True)]


class _Buffer(bytearray):
    size = 0

    async def read(self, offset: int, length: int) -> bytes:
        return b""

    async def write(self, offset: int, data: bytes) -> None:
        self[offset : offset + len(data)] = data

    async def truncate(self, size: int) -> None:
        del self[size:]


async def packed(items: Iterable[tuple[str, bytes]]) -> bytes:
    """The content of a new file that has these."""
    tree = BTree(file := _Buffer())
    for key, value in items:
        await tree.set(key, value)
    await tree.flush(file)
    return bytes(file)


class BTree:
    def __init__(self, source: Source) -> None:
        if source.size % CHUNK_BYTES:
            raise MalformedDirectoryError("its size is not a whole number of pages")
        self._source = source
        self._count = source.size // CHUNK_BYTES or 1
        self._pages: dict[int, Page] = {} if source.size else {ROOT: Page(0, [], [], [])}
        self._changed: set[int] = set()
        self._has_old_root = False

    async def get(self, key: str) -> bytes | None:
        _, leaf, at = (await self._descend(key))[-1]
        return leaf.values[at] if leaf.keys[at : at + 1] == [key] else None

    async def set(self, key: str, value: bytes | None) -> None:
        """Adds or replaces the key's value. None removes it."""
        path = await self._descend(key)
        number, leaf, at = path[-1]
        place = slice(at, at + (leaf.keys[at : at + 1] == [key]))
        keys, values = ([], []) if value is None else ([key], [value])
        if leaf.values[place] != values:
            leaf.keys[place], leaf.values[place] = keys, values
            self._changed.add(number)
            for freed in sorted(await self._balance(path), reverse=True):
                await self._fill(freed)

    def loaded(self) -> list[tuple[str, bytes]]:
        """The items on the pages that have been read so far."""
        leaves = (page for number, page in self._pages.items() if number < self._count and not page.height)
        return [item for leaf in leaves for item in zip(leaf.keys, leaf.values, strict=True)]

    async def flush(self, sink: Sink) -> None:
        if not self._changed:
            return
        if self._has_old_root:
            self._changed.add(ROOT)
        count = self._count
        if count * CHUNK_BYTES < self._source.size:
            await sink.truncate(count * CHUNK_BYTES)
        for number in sorted(self._changed):
            if number < count:
                await sink.write(number * CHUNK_BYTES, self._pages[number].pack())

    async def _page(self, number: int, parent: Page | None = None) -> Page:
        if number >= self._count:
            raise MalformedDirectoryError("a branch points past the end")
        if number not in self._pages:
            raw = await self._source.read(number * CHUNK_BYTES, CHUNK_BYTES)
            self._pages[number] = Page.parse(raw)
            self._has_old_root |= number == ROOT and not is_current(raw)
        page = self._pages[number]
        if parent and page.height != parent.height - 1:
            raise MalformedDirectoryError("a page is at the wrong height")
        return page

    def _store(self, number: int, page: Page) -> int:
        self._pages[number] = page
        self._changed.add(number)
        self._count = max(self._count, number + 1)
        return number

    async def _descend(self, key: str) -> list[Step]:
        path = []
        number, page = ROOT, await self._page(ROOT)
        while page.height:
            at = bisect_right(page.keys, key)
            path.append(Step(number, page, at))
            number = page.children[at]
            page = await self._page(number, page)
        return [*path, Step(number, page, bisect_left(page.keys, key))]

    async def _balance(self, path: list[Step]) -> list[int]:
        """Splits and merges from the changed leaf upwards. Returns the pages that are no longer in use."""
        freed = []
        for (above, parent, at), (number, page, _) in zip(path[-2::-1], path[::-1], strict=False):
            if page.used_bytes > ROOM_BYTES:
                self._divide(page, parent, at, [number])
            elif page.used_bytes < SPARSE_BYTES and parent.keys:
                at = max(at - 1, 0)
                pair = parent.children[at : at + 2]
                left, right = [await self._page(child, parent) for child in pair]
                both = left.joined(parent.keys.pop(at), right)
                del parent.children[at + 1]
                if both.used_bytes > ROOM_BYTES:
                    self._divide(both, parent, at, pair)
                else:
                    self._store(pair[0], both)
                    freed.append(pair[1])
            else:
                return freed
            self._changed.add(above)
        root = path[0].page
        if root.used_bytes > ROOM_BYTES:
            left, between, right = root.halves()
            children = [self._store(self._count, half) for half in (left, right)]
            self._store(ROOT, Page(root.height + 1, [between], [], children))
        elif len(root.children) == 1:
            self._store(ROOT, await self._page(root.children[0], root))
            freed.append(root.children[0])
        return freed

    def _divide(self, page: Page, parent: Page, at: int, numbers: list[int]) -> None:
        """Stores the halves of the parent's child `at` under the given numbers, or the second at the end."""
        left, between, right = page.halves()
        self._store(numbers[0], left)
        parent.keys.insert(at, between)
        parent.children.insert(at + 1, self._store(numbers[1] if numbers[1:] else self._count, right))

    async def _fill(self, freed: int) -> None:
        """Moves the last page into a freed one. Any of its keys leads to the branch that points to it."""
        last = self._count - 1
        if freed != last:
            page = await self._page(last)
            for number, branch, at in await self._descend(page.keys[0] if page.keys else ""):
                if branch.children[at : at + 1] == [last]:
                    branch.children[at] = self._store(freed, page)
                    self._changed.add(number)
                    break
            else:
                raise MalformedDirectoryError("no branch points to its last page")
        self._count = last
