"""Parts of trees that are kept on disk, each with spare cells, and a cache of those used lately.

Scattered edits give a map up to 16,000 nodes, and one chunk needs 14 of them. So a large map is written as a short top
and *pages*, which are small maps that its tips lead to. A reader decodes only the page that it needs.
"""

from collections import OrderedDict

from tenfold.store import cells, trees
from tenfold.store.cells import BLOCK_BYTES, CELL_BYTES, Text
from tenfold.store.errors import UnreadableError
from tenfold.store.packs import Pack, Packs, Stream
from tenfold.store.trees import Fork, Map, Mapped, Rooted, Tree

CACHED_NODES = 200_000
NODE_BYTES = 45
PAGED_NODES = 1024
"""A map with no more is read in one seek. A file that was saved whole has 511 in each."""
PAGE_NODES = 256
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
        found = self._decode(map_, *await self._packs.try_read(map_.place, _stored_bytes(map_)), to_replace)
        return found and (self.cached(map_) or self._remember(map_, found))

    def _decode(self, map_: Map, data: bytes, was_read: bool, to_replace: bool) -> list[Rooted]:
        text, size = Text(map_.length), len(data)
        sound = text.take(data, map_.place)
        if not text.mend():
            if to_replace and not was_read:
                raise UnreadableError
            return []
        if sound * CELL_BYTES < size or not map_.spares:
            self.worn.add(map_.place)
        return trees.decode(text.data())

    async def load_whole(self, map_: Map, *, to_replace: bool = False) -> list[Rooted]:
        """With its pages put in. They lie just before it, so one read has them all."""
        found = await self.load(map_, to_replace=to_replace)
        if not (pages := trees.survey(found, 0)[1]):
            return found
        start, loaded = min(page.place for page in pages), Loaded()
        data, was_read = await self._packs.try_read(start, map_.place - start)
        for page in pages:
            stored = data[page.place - start : page.place - start + _stored_bytes(page)]
            loaded[page.place] = self.cached(page) or self._decode(page, stored, was_read, to_replace)
            self.worn.discard(page.place)
            await self._packs.pace()
        return trees.with_tips(
            found, lambda at: beneath(at[0], *at[1:], loaded) if isinstance(at[0], Mapped) else at[0]
        )

    def append(self, found: list[Rooted], chunks: int) -> Map:
        data, nodes, used = trees.encode(found)
        pack = self._packs.current(Stream.LARGE_MAPS if nodes > PAGED_NODES else Stream.SAVED)
        start = pack.size
        if nodes > PAGED_NODES:
            top = max(level for _, level in found)
            paged = self._paged([tree for tree, level in found if level == top], top, nodes, pack)
            found = [(paged.get(tree, tree), level) for tree, level in found]
            data = trees.encode(found)[0]
        place = self._write(pack, data)
        used[pack.number] = used.get(pack.number, 0) + pack.size - start
        map_ = Map(place, len(data), nodes, chunks, used, SPARES)
        self._remember(map_, found)
        return map_

    def _paged(self, found: list[Tree], level: int, guess: int, pack: Pack) -> dict[Tree, Tree]:
        """Write pages for what some versions have under one node. Returns what stands for each of those now."""
        forks = list(dict.fromkeys(tree for tree in found if isinstance(tree, Fork)))
        rooted: list[Rooted] = [(fork, level) for fork in forks]
        nodes = guess if forks and guess > 2 * PAGE_NODES else trees.count(rooted)
        if nodes <= PAGE_NODES // 8:
            return {}
        if nodes <= PAGE_NODES + 2 * level * len(forks):
            data = trees.encode(rooted)[0]
            page = Map(self._write(pack, data), len(data), nodes, 0, {}, SPARES)
            return {fork: Mapped(fork.hash, page, at) for at, fork in enumerate(forks)}
        below = self._paged([fork.left for fork in forks], level - 1, nodes // 2, pack)
        below |= self._paged([fork.right for fork in forks], level - 1, nodes // 2, pack)
        return {fork: Fork(fork.hash, *(below.get(half, half) for half in (fork.left, fork.right))) for fork in forks}

    def _write(self, pack: Pack, data: bytes) -> int:
        padding = -pack.size % CELL_BYTES
        place = pack.end + padding
        self._packs.append(pack, bytes(padding) + cells.encode(place, data, spares=SPARES))
        return place

    def _remember(self, map_: Map, found: list[Rooted]) -> list[Rooted]:
        self._cache[map_.place] = found, map_.length // NODE_BYTES
        self._cached_nodes += map_.length // NODE_BYTES
        while self._cached_nodes > CACHED_NODES:
            self._cached_nodes -= self._cache.popitem(last=False)[1][1]
        return found
