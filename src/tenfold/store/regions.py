"""Keeping rows small: a file's trees are cut into regions of 32 MiB, and a region's nodes are moved into a map.

Edits split a region's tip into *loose* nodes, which stay in the row. They are folded into a new map only once there
are enough of them to be worth reading the old one. So saves cost no read of their own, even later.
"""

import bisect
from collections.abc import Callable

from tenfold.store import trees
from tenfold.store.errors import UnreadableError
from tenfold.store.files import File, Files, Version
from tenfold.store.maps import Loaded, Maps, beneath
from tenfold.store.packs import OFFSET_BITS, Packs, Stream, joined
from tenfold.store.trees import Block, Fork, Map, Mapped, Rooted, Tip, Tree
from tenfold.store.volume import JOB_BYTES

REGION_LEVEL = 13
ROW_NODES = 24
"""A region with no more nodes than this stays in the row, so that a small file is read in one seek."""
WORTH_A_READ_NODES = 512
MAX_LOOSE_NODES = 2048
WASTED_CHUNKS = 8


def regions_of(file: File, is_settled: Callable[[Map, int], bool] | None = None) -> list[int]:
    """Those that have more than holes. It can pass over one that is all in a map, given how many chunks it has."""
    found = set()
    for version in file.lasting():
        stack, chunks = [(*version.rooted, 0)], version.copy.header.chunks
        while stack:
            tree, level, number = stack.pop()
            if level <= REGION_LEVEL and tree:
                own = min(1 << level, chunks - (number << level))
                if not (is_settled and isinstance(tree, Mapped) and is_settled(tree.map, own)):
                    found.add(number)
            elif isinstance(tree, Fork):
                stack += (tree.left, level - 1, 2 * number), (tree.right, level - 1, 2 * number + 1)
    return sorted(found)


def _older_chunks(found: list[Rooted]) -> int:
    """How many are stored for the other trees, in blocks that the last one lacks."""
    older = trees.tips(found[::-1])[len(trees.tips(found[-1:])) :] if len(found) > 1 else []
    return sum(1 << level for tip, level, _ in older if isinstance(tip, Block) and tip.records)


class Region:
    """One region in all of a file's lasting versions, as they are at this instant."""

    def __init__(self, file: File, number: int) -> None:
        self.file = file
        self._number = number
        users: dict[Rooted, list[Version]] = {}
        for version in file.lasting():
            tree, top = version.rooted
            level = min(top, REGION_LEVEL)
            if subtree := trees.descend(tree, top, level, number):
                users.setdefault((subtree, level), []).append(version)
        self.trees = list(users)
        self._users = list(users.values())
        first = number << REGION_LEVEL
        self._chunks = [min(1 << REGION_LEVEL, some[0].copy.header.chunks - first) for some in self._users]

    def survey(self) -> tuple[int, dict[Map, int]]:
        """About how many nodes there are, and how many chunks of each map they point to."""
        tips, maps = trees.survey(self.trees, max(self._chunks, default=0))
        return 2 * tips - len(self.trees), maps

    def put(self, found: list[Rooted], packs: set[int]) -> None:
        """Swap the trees for equal ones that may use these packs too."""
        for versions, (subtree, level) in zip(self._users, found, strict=True):
            for version in versions:
                version.tree = trees.with_subtree(*version.rooted, level, self._number, subtree)
                version.packs |= packs
        self.trees = found

    def unfold(self, loaded: Loaded) -> list[Map]:
        """Returns the maps that are still pointed to."""
        left: dict[Map, None] = {}

        def expand(found: Tip) -> Tree:
            tip, level, index = found
            if isinstance(tip, Mapped):
                if tip.map.place in loaded:
                    return beneath(tip, level, index, loaded)
                left[tip.map] = None
            return tip

        self.put(trees.with_tips(self.trees, expand), set())
        return list(left)

    def fold(self, maps: Maps) -> None:
        map_ = maps.append(self.trees, max(self._chunks) + _older_chunks(self.trees))
        tips = [(tree and Mapped(tree.hash, map_, at), level) for at, (tree, level) in enumerate(self.trees)]
        self.put(list(tips), {map_.place >> OFFSET_BITS})


class Regions:
    def __init__(self, files: Files, packs: Packs, maps: Maps) -> None:
        self._files = files
        self._packs = packs
        self._maps = maps
        self.filled: set[int] = set()
        """Packs to which records have been copied that no tree points to yet."""

    async def _unfolded(self, index: bytes, number: int, wanted: Callable[[Map], bool], maps: list[Map]) -> Region:
        """Saves go on while maps are read, so it looks again afterwards. `maps` are known to be needed."""
        loaded: Loaded = {}
        while True:
            for map_ in maps:
                loaded[map_.place] = await self._maps.load_whole(map_, to_replace=True)
            region = Region(await self._files.load(index), number)
            if not (maps := [map_ for map_ in region.unfold(loaded) if wanted(map_)]):
                return region

    def is_settled(self, map_: Map, chunks: int) -> bool:
        """Whether a region of this many chunks, all in this map, has nothing to gain from being folded."""
        return map_.chunks <= chunks and map_.place not in self._maps.worn

    def _is_due(self, nodes: int, maps: dict[Map, int]) -> bool:
        if any(map_.place in self._maps.worn for map_ in maps):
            return True
        if any(map_.chunks - used > max(WASTED_CHUNKS, map_.chunks // 8) for map_, used in maps.items()):
            return True
        if nodes <= max(ROW_NODES, min(sum(map_.nodes for map_ in maps) // 4, MAX_LOOSE_NODES)):
            return False
        return nodes > WORTH_A_READ_NODES or all(map(self._maps.cached, maps))

    async def fold(self, index: bytes, number: int, *, only_if_due: bool) -> int:
        """Returns about how many loose nodes are left. The caller sees to it that the file's row is written."""
        nodes, maps = Region(await self._files.load(index), number).survey()
        is_loose = nodes > ROW_NODES or any(used < map_.chunks for map_, used in maps.items())
        if not (self._is_due(nodes, maps) or (is_loose and not only_if_due)):
            return nodes + 1 if is_loose else 0
        try:
            region = await self._unfolded(index, number, lambda map_: True, list(maps))
        except UnreadableError:
            return 0  # The nodes stay in the row, until the map can be read or repair has replaced its chunks.
        self._maps.worn -= {map_.place for map_ in maps}
        if trees.survey(region.trees, 0)[0] > ROW_NODES // 2:
            region.fold(self._maps)
        return 0

    async def move(self, index: bytes, number: int, victims: set[int]) -> None:
        """Copy what a region has in these packs to the current one, in the order in which it lay.

        Raises UnreadableError, and leaves it all where it is, if any of that cannot be read.
        """
        try:
            await self._move(index, number, victims)
        finally:
            self.filled = set()

    async def _move(self, index: bytes, number: int, victims: set[int]) -> None:
        def is_hit(map_: Map) -> bool:
            return not victims.isdisjoint(map_.used)

        packs = self._packs
        region = await self._unfolded(index, number, is_hit, [])
        self._files.touch(region.file)
        blocks = ((tip, level) for tip, level, _ in trees.tips(region.trees) if isinstance(tip, Block))
        ranges = [found for tip, level in blocks for found in tip.ranges(level) if found[0] >> OFFSET_BITS in victims]
        spans, starts, moved = joined(ranges, 0, JOB_BYTES), [], []
        for place, length in spans:
            data = await packs.read_to_move(place, length)
            starts.append(place)
            moved.append(packs.append(packs.current(Stream.MOVED), data))
            self.filled.add(moved[-1] >> OFFSET_BITS)
            await packs.pace()

        def new_place(place: int) -> int:
            at = bisect.bisect(starts, place) - 1
            return moved[at] + place - starts[at] if at >= 0 and place < sum(spans[at]) else place

        def shift(found: Tip) -> Tree:
            tip, level, _ = found
            if isinstance(tip, Block) and any(place >> OFFSET_BITS in victims for place, _ in tip.ranges(level)):
                return Block(tip.hash, *map(new_place, (tip.records, tip.leaves, tip.mirror)))
            return tip

        if spans:
            region = await self._unfolded(index, number, is_hit, [])
            region.put(trees.with_tips(region.trees, shift), self.filled)
            self._files.touch(region.file)
