"""Parts of trees that are kept on disk, each in two or three mirrors, and a cache of those used lately."""

from collections import OrderedDict

from tenfold.store import cells, trees
from tenfold.store.cells import BLOCK_BYTES, CELL_BYTES, Text
from tenfold.store.packs import Packs
from tenfold.store.trees import Map, Mapped, Rooted, Tree

CACHED_NODES = 200_000
SMALL_MAP_CELLS = 8
"""One cell that is lost in every mirror loses the whole map. So a larger one has a third, which is read only then."""

Loaded = dict[int, list[Rooted]]
"""Maps' trees by place. A map that is lost has none."""


def beneath(tip: Mapped, level: int, index: int, loaded: Loaded) -> Tree:
    """What a tip stands for. `index` may count from any chunk at which a map could start."""
    found = loaded[tip.map.place]
    if not found:
        return trees.Block(tip.hash)
    tree, top = found[tip.tree]
    return trees.with_hash(trees.descend(tree, top, level, index % (1 << top - level)), tip.hash)


def _stride(length: int) -> int:
    return max(cells.encoded_bytes(length), BLOCK_BYTES)


def _mirrors(length: int) -> int:
    return 2 if cells.encoded_bytes(length) <= SMALL_MAP_CELLS * CELL_BYTES else 3


class Maps:
    def __init__(self, packs: Packs) -> None:
        self._packs = packs
        self._cache: OrderedDict[int, tuple[list[Rooted], int]] = OrderedDict()
        self._cached_nodes = 0
        self.worn: set[int] = set()
        """The places of maps in which a cell has been found rotten, though not in every mirror."""

    def cached(self, map_: Map) -> list[Rooted] | None:
        if found := self._cache.get(map_.place):
            self._cache.move_to_end(map_.place)
        return found[0] if found else None

    async def load(self, map_: Map) -> list[Rooted]:
        if cached := self.cached(map_):
            return cached
        text, size, stride = Text(map_.length), cells.encoded_bytes(map_.length), _stride(map_.length)
        both = await self._packs.read(map_.place, stride + size)
        first, second = both[:size], both[stride:]

        def take(mirrors: bytes) -> None:
            text.cells |= {cell[1]: cell[3] for cell in cells.scan(mirrors) if cell and cell[0] == map_.place}

        take(first if first == second else first + second)
        worn = first != second or not text.whole
        if not text.whole and _mirrors(map_.length) > 2:
            take(await self._packs.read(map_.place + 2 * stride, size))
        if not text.whole:
            return []
        if worn:
            self.worn.add(map_.place)
        return self.cached(map_) or self._remember(map_, trees.decode(text.data()))

    def append(self, found: list[Rooted], chunks: int) -> Map:
        packs = self._packs
        data, nodes, used = trees.encode(found)
        pack = packs.current()
        padding = -pack.size % CELL_BYTES
        place = pack.end + padding
        mirror = cells.encode(place, data)
        earlier = mirror.ljust(_stride(len(data)), b"\0") * (_mirrors(len(data)) - 1)
        mirrors = b"".join([bytes(padding), earlier, mirror])
        packs.append(pack, mirrors)
        used[pack.number] += len(mirrors)
        map_ = Map(place, len(data), nodes, chunks, dict(used))
        self._remember(map_, found)
        return map_

    def _remember(self, map_: Map, found: list[Rooted]) -> list[Rooted]:
        self._cache[map_.place] = found, map_.nodes
        self._cached_nodes += map_.nodes
        while self._cached_nodes > CACHED_NODES:
            self._cached_nodes -= self._cache.popitem(last=False)[1][1]
        return found
