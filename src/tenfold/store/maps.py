"""Parts of trees that are kept on disk, each with spare cells, and a cache of those used lately."""

from collections import OrderedDict

from tenfold.store import cells, trees
from tenfold.store.cells import BLOCK_BYTES, CELL_BYTES, Text
from tenfold.store.errors import UnreadableError
from tenfold.store.packs import Packs
from tenfold.store.trees import Map, Mapped, Rooted, Tree

CACHED_NODES = 200_000
SPARES = 8
"""A map leads to up to 32 MiB of records. With these it outlasts the loss of half of its sectors."""

Loaded = dict[int, list[Rooted]]
"""Maps' trees by place. A map that is lost has none."""


def beneath(tip: Mapped, level: int, index: int, loaded: Loaded) -> Tree:
    """What a tip stands for. `index` may count from any chunk at which a map could start."""
    found = loaded[tip.map.place]
    if not found:
        return trees.Block(tip.hash)
    tree, top = found[tip.tree]
    return trees.with_hash(trees.descend(tree, top, level, index % (1 << top - level)), tip.hash)


def _stored_bytes(map_: Map) -> int:
    size = cells.encoded_bytes(map_.length, map_.spares)
    if map_.spares:
        return size
    # Format 2 kept two mirrors a block or more apart, and a third of a map that is longer than a block.
    return BLOCK_BYTES + size if size <= BLOCK_BYTES else 3 * size


class Maps:
    def __init__(self, packs: Packs) -> None:
        self._packs = packs
        self._cache: OrderedDict[int, tuple[list[Rooted], int]] = OrderedDict()
        self._cached_nodes = 0
        self.worn: set[int] = set()
        """The places of maps that should be written again: they have lost cells, or have no spares."""

    def cached(self, map_: Map) -> list[Rooted] | None:
        if found := self._cache.get(map_.place):
            self._cache.move_to_end(map_.place)
        return found[0] if found else None

    async def load(self, map_: Map, *, to_replace: bool = False) -> list[Rooted]:
        """Whoever is `to_replace` it hears of a read error, and does not take the map for lost."""
        if cached := self.cached(map_):
            return cached
        text, size = Text(map_.length), _stored_bytes(map_)
        data, was_read = await self._packs.try_read(map_.place, size)
        sound = text.take(data, map_.place)
        if not text.mend():
            if to_replace and not was_read:
                raise UnreadableError
            return []
        if sound * CELL_BYTES < size or not map_.spares:
            self.worn.add(map_.place)
        return self.cached(map_) or self._remember(map_, trees.decode(text.data()))

    def append(self, found: list[Rooted], chunks: int) -> Map:
        packs = self._packs
        data, nodes, used = trees.encode(found)
        pack = packs.current()
        padding = -pack.size % CELL_BYTES
        place = pack.end + padding
        encoded = bytes(padding) + cells.encode(place, data, spares=SPARES)
        packs.append(pack, encoded)
        used[pack.number] = used.get(pack.number, 0) + len(encoded)
        map_ = Map(place, len(data), nodes, chunks, used, SPARES)
        self._remember(map_, found)
        return map_

    def _remember(self, map_: Map, found: list[Rooted]) -> list[Rooted]:
        self._cache[map_.place] = found, map_.nodes
        self._cached_nodes += map_.nodes
        while self._cached_nodes > CACHED_NODES:
            self._cached_nodes -= self._cache.popitem(last=False)[1][1]
        return found
