"""Noting at the start which chunks lay in packs that are missing or cut short, as after a restore that broke off.

Otherwise the server would count as holding them until the scrubber came by, which takes up to two weeks.
"""

import logging

from tenfold.format import tree
from tenfold.format.tree import Span
from tenfold.protocol.file import accept
from tenfold.protocol.file.chunk_set import ChunkSet
from tenfold.store.maps import Loaded, beneath
from tenfold.store.parts import Parts
from tenfold.store.trees import Block, Fork, Mapped, Tree

logger = logging.getLogger("tenfold.store")


async def note_shortfall(parts: Parts, cut: set[int]) -> bool:
    """Whether some file's state has changed. Nothing is freed, and repair finds the chunks sound if they return."""
    packs, lengths = parts.packs.all, parts.catalog.lengths
    short = cut | {number for number, pack in packs.items() if pack.size < max(1, pack.live, lengths.get(number, 0))}
    if not short:
        return False
    indexes = await parts.possible_users(short)
    files = chunks = 0
    for index in dict.fromkeys([*indexes, *parts.files.busy]):
        file = await parts.files.load(index)
        state = file.state
        for copy in state.copies:
            spans = await _lost_under(parts, short, *file.versions[copy.header.id, copy.share].rooted, 0, {})
            lost = ChunkSet.of(spans) & copy.present()
            state, chunks = accept.with_rot(state, copy.header.id, copy.share, lost), chunks + lost.total()
        if state != file.state:
            parts.apply(file, parts.log.change + 1, state, None, 0)
            files += 1
    if files:
        logger.error("packs are missing or cut short; %d chunks of %d files must be fetched again", chunks, files)
    return bool(files)


async def _lost_under(parts: Parts, short: set[int], node: Tree, level: int, index: int, loaded: Loaded) -> list[Span]:
    whole = [tree.span_of((level, index))]
    if isinstance(node, Mapped) and not short.isdisjoint(node.map.used):
        if node.map.place not in loaded:
            loaded[node.map.place] = await parts.maps.load_whole(node.map)
        if not loaded[node.map.place]:
            return whole
        node = beneath(node, level, index, loaded)
    if isinstance(node, Fork):
        left = await _lost_under(parts, short, node.left, level - 1, 2 * index, loaded)
        return left + await _lost_under(parts, short, node.right, level - 1, 2 * index + 1, loaded)
    return whole if isinstance(node, Block) and node.records and not parts.packs.has(*node.ranges(level)[0]) else []
