"""Choosing the chunks for a file's new bytes, when the rest stay in the chunks that they have. Pure.

Three rules keep a much edited file nearly as small and as quick to read as a fresh one:

1. New bytes are packed together with up to REACH neighbouring chunks, whenever that saves a chunk.
2. They go into the chunks that they replace, and then into free ones that belong to the same region of the file, of
   about 1 MB.
3. A region that needs more gets several at once, so a reader finds all that it has gained in one or two runs.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, groupby, islice
from typing import NamedTuple

from tenfold.client.read.places import REGION_BYTES
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES, MAX_CHUNKS, chunk_count
from tenfold.format.extents import PAGE_ENTRIES, Extent, Layout, Stretch, encode_page, length_of
from tenfold.format.tree import Span
from tenfold.protocol.wire.messages import MAX_SPANS

REACH = 7
_ROOM_BYTES = 64
"""What packing leaves unused for each neighbour that it takes in, so that the next small insertion does not undo it."""
_SPREAD_CHUNKS = 2 * REACH
"""Up to this many new chunks share their unused room evenly. More are filled, which takes fewer extents."""
_RESERVED_CHUNKS = 16
_RESERVED_PART = 32
"""Of a small file's chunks."""
_ROOT_ENTRIES = 40
"""The root goes to ten servers with every save, and stays in their memory."""
MAX_SPACE = 1.3
"""The most chunks that a file may take, against a plain one. Quotas count the free ones too."""
SHIFTED_CHUNKS = 4
"""A file stays plain if that takes sending only so many more."""
_UNPLACED = -1


class Move(NamedTuple):
    """Bytes that stay in their chunks, by their old and their new offset in the file. It takes no part of a chunk."""

    old: int
    new: int
    length: int


class Plan(NamedTuple):
    layout: Layout
    fresh: list[tuple[int, int]]
    """The offsets and lengths, in the new file, of the bytes that have yet to be written."""
    emptied: list[Span]
    """Chunks whose old content must go."""
    pages: dict[int, bytes]

    @property
    def written_chunks(self) -> int:
        """About how many."""
        return sum(chunk_count(length) for _, length in self.fresh) + len(self.pages)

    @property
    def is_compact(self) -> bool:
        """If not, the file has to be written plain."""
        most_chunks = min(MAX_CHUNKS, MAX_SPACE * chunk_count(self.layout.size))
        return 0 < self.layout.chunks <= most_chunks and len(self.emptied) <= MAX_SPANS // 2


def plan_splice(layout: Layout, stretch: Stretch, offset: int, length: int, count: int) -> Plan:
    """For `count` bytes in place of a range. The stretch has that range, and the byte on each side."""
    start, stop, at = stretch.offset, offset + length, stretch.offset
    for extent in stretch.extents:
        if at < offset <= at + extent.length:
            start = offset - (offset - at) % CHUNK_BYTES
        if at < offset + length < at + extent.length:
            stop = min(at + extent.length, stop + (at - stop) % CHUNK_BYTES)
        at += extent.length
    moves = Move(stretch.offset, stretch.offset, start - stretch.offset), Move(stop, stop + count - length, at - stop)
    return plan_moves(layout, stretch, [move for move in moves if move.length], layout.size + count - length)


def plan_moves(layout: Layout, stretch: Stretch, moves: Sequence[Move], size: int, limit: int = MAX_CHUNKS) -> Plan:
    """For a file of a new size, in which only these of the stretch's bytes stay. They are in their new order.

    Chunks from `limit` on are given up. For that the stretch must be the whole file, and no move may have any of them.
    """
    placer = _Placer(min(layout.chunks, limit), size)
    stop = stretch.offset + length_of(stretch.extents) + size - layout.size
    return _plan(layout, stretch, placer, placer.rearrange(stretch, moves, stop), size)


def plan_end(layout: Layout, stretch: Stretch, extents: Sequence[Extent]) -> Plan:
    """For more bytes at the end of the file, in chosen chunks past the end of its tree. Those between are free."""
    used = tree.merge((extent.chunk, chunk_count(extent.length)) for extent in extents)
    chunks, size = sum(used[-1]), layout.size + length_of(extents)
    free = [Extent(first, 0, count) for first, count in tree.subtract([(layout.chunks, chunks - layout.chunks)], used)]
    return _plan(layout, stretch, _Placer(chunks, size), [*stretch.extents, *extents, *free], size)


def _plan(layout: Layout, stretch: Stretch, placer: "_Placer", entries: list[Extent], size: int) -> Plan:
    entries = placer.place_all(entries, stretch.offset)
    depth = layout.depth
    is_whole = not any(level.before or level.after for level in stretch.levels)
    for level in reversed(stretch.levels):
        if is_whole and len(entries) <= _ROOT_ENTRIES // 2:
            placer.emptied += [(chunk, 1) for chunk in level.opened]
            depth -= 1
        else:
            entries = [*level.before, *placer.write_pages(entries, level.opened), *level.after]
    while len(entries) > _ROOT_ENTRIES:
        entries, depth = placer.write_pages(entries, {}), depth + 1
    fresh, emptied = tree.merge(placer.fresh), tree.merge(placer.emptied)
    return Plan(Layout(size, placer.end, depth, entries), fresh, emptied, placer.pages)


class _Placer:
    """Goes through the extents in order. Those passed lie on the stack `_left`, and those to come on `_right`."""

    def __init__(self, chunks: int, size: int) -> None:
        self.end = chunks
        self.fresh: list[tuple[int, int]] = []
        self.emptied: list[Span] = []
        self.pages: dict[int, bytes] = {}
        self._size = size
        self._limit = chunks
        self._reserve = min(_RESERVED_CHUNKS, chunk_count(size) // _RESERVED_PART)
        self._left: list[Extent] = []
        self._right: list[Extent] = []

    def rearrange(self, stretch: Stretch, moves: Sequence[Move], stop: int) -> list[Extent]:
        """The extents in their new order, with an unplaced one wherever bytes are lacking. The others become free."""
        self._right = list(reversed(stretch.extents))
        entries: list[Extent] = []
        moved: dict[Move, list[Extent]] = {}
        last, at = entries, stretch.offset
        for move in sorted(moves):
            last += self._freed(self._take_right(move.old - at))
            last = moved[move] = self._take_right(move.length)
            at = move.old + move.length
        last += self._freed(reversed(self._right))
        at = stretch.offset
        for move in moves:
            entries += [Extent(_UNPLACED, move.new - at)] * (move.new > at) + moved[move]
            at = move.new + move.length
        return entries + [Extent(_UNPLACED, stop - at)] * (stop > at)

    def place_all(self, entries: list[Extent], offset: int) -> list[Extent]:
        self._left = []
        self._right = [entry if entry.length else self._below_limit(entry) for entry in reversed(entries)]
        while self._right:
            extent = self._right.pop()
            if extent.chunk == _UNPLACED:
                offset = self._place(offset, extent.length)
            else:
                self._left.append(extent)
                offset += extent.length
        return self._trimmed(list(_joined(self._left)))

    def write_pages(self, entries: list[Extent], old: dict[int, list[Extent]]) -> list[Extent]:
        """Puts entries into pages, and returns the entries that name those. Unchanged pages are kept."""
        self.emptied += [(chunk, 1) for chunk in old if chunk >= self._limit]
        old = {chunk: page for chunk, page in old.items() if chunk < self._limit}
        by_first = {page[0]: chunk for chunk, page in old.items()}
        runs: list[tuple[int | None, list[Extent]]] = [(None, [])]
        at = 0
        while at < len(entries):
            chunk = by_first.get(entries[at])
            if chunk is not None and entries[at : at + len(old[chunk])] == old[chunk] and not _is_few(runs[-1][1]):
                runs += (chunk, old[chunk]), (None, [])
                at += len(old[chunk])
            else:
                runs[-1][1].append(entries[at])
                at += 1
        unused = sorted(old.keys() - {chunk for chunk, _ in runs}, reverse=True)
        self.emptied += [(chunk, 1) for chunk in unused if chunk is not None]
        above = []
        for kept, run in runs:
            count = -(-len(run) // PAGE_ENTRIES)
            for page in (run[len(run) * n // count : len(run) * (n + 1) // count] for n in range(count)):
                if (chunk := kept) is None:
                    chunk = unused.pop() if unused else self._extend(1)
                    self.pages[chunk] = encode_page(page)
                above.append(Extent(chunk, length_of(page)))
        return above

    def _place(self, offset: int, length: int) -> int:
        """Places the bytes between the stacks, and returns the offset at which they end."""
        at_end = offset + length == self._size
        before, after = (0, 0) if at_end else self._worth_packing(length)
        own = self._freed(self._take_left(before) + self._take_right(after))
        for stack in self._left, self._right:
            while stack and not stack[-1].length:
                own.append(stack.pop())
        offset, length = offset - before, before + length + after
        count = chunk_count(length)
        spans, unused = _divided(tree.merge((entry.chunk, entry.free) for entry in own), count)
        if lacking := count - tree.total(spans):
            spans += self._take_free(self._nearby(offset, length), lacking)
        if lacking := count - tree.total(spans):
            # A reserve that passed the limit would have the whole file written anew.
            reserve = min(self._reserve, max(0, int(MAX_SPACE * chunk_count(self._size)) - self.end - lacking))
            gained, unused = _divided(tree.merge(self._take_more(lacking + reserve)), lacking)
            spans += gained
        self._left += _filled(spans, length) if at_end or count > _SPREAD_CHUNKS else _spread(spans, length)
        self._left += [Extent(first, 0, free) for first, free in unused]
        self.fresh.append((offset, length))
        return offset + length

    def _worth_packing(self, length: int) -> tuple[int, int]:
        """The bytes of the fewest chunks before and after that save a chunk if they are packed with the new bytes."""
        before = list(accumulate(islice(_chunk_lengths(self._left, backwards=True), REACH), initial=0))
        after = list(accumulate(islice(_chunk_lengths(self._right, backwards=False), REACH), initial=0))
        for taken in range(1, REACH + 1):
            room = (chunk_count(length) + taken - 1) * CHUNK_BYTES - length - taken * _ROOM_BYTES
            for left in range(max(0, taken + 1 - len(after)), min(taken + 1, len(before))):
                if before[left] + after[taken - left] <= room:
                    return before[left], after[taken - left]
        return 0, 0

    def _nearby(self, offset: int, length: int) -> Iterator[tuple[list[Extent], int]]:
        """Where on the stacks the entries of the same region of the file are."""
        for stack, room in (self._left, offset % REGION_BYTES), (self._right, -(offset + length) % REGION_BYTES):
            for at in reversed(range(len(stack))):
                if (room := room - stack[at].length) < 0:
                    break
                yield stack, at

    def _take_more(self, count: int) -> list[Span]:
        """From large free runs anywhere, and then from the end of the tree."""
        stacks = self._left, self._right
        large = ((stack, at) for stack in stacks for at, entry in enumerate(stack) if entry.free > _RESERVED_CHUNKS)
        spans = self._take_free(large, count)
        lacking = count - tree.total(spans)
        return [*spans, (self._extend(lacking), lacking)]

    def _take_free(self, among: Iterable[tuple[list[Extent], int]], count: int) -> list[Span]:
        """Up to so many chunks, the lowest first."""
        spans = []
        free = [(stack[at], stack, at) for stack, at in among if stack[at].free]
        for entry, stack, at in sorted(free, key=lambda found: found[0].chunk):
            if taken := min(count, entry.free):
                spans.append((entry.chunk, taken))
                stack[at] = Extent(entry.chunk + taken, 0, entry.free - taken)
                count -= taken
        return spans

    def _below_limit(self, free: Extent) -> Extent:
        return Extent(free.chunk, 0, max(0, min(free.free, self._limit - free.chunk)))

    def _extend(self, count: int) -> int:
        self.end += count
        return self.end - count

    def _trimmed(self, entries: list[Extent]) -> list[Extent]:
        """Gives up the free chunks at the end of the tree, unless they are the few that were reserved."""
        for at, entry in enumerate(entries):
            if entry.free > self._reserve and entry.chunk + entry.free == self.end:
                self.end = entry.chunk
                return self._trimmed(entries[:at] + entries[at + 1 :])
        return entries

    def _freed(self, entries: Iterable[Extent]) -> list[Extent]:
        freed = []
        for entry in entries:
            if entry.length:
                self.emptied.append((entry.chunk, chunk_count(entry.length)))
            freed.append(Extent(entry.chunk, 0, entry.free or chunk_count(entry.length)))
        return freed

    def _take_right(self, length: int) -> list[Extent]:
        """The entries of the next bytes, which end with a chunk."""
        taken = []
        while length:
            entry = self._right.pop()
            if entry.length > length:
                entry, rest = _split(entry, length)
                self._right.append(rest)
            taken.append(entry)
            length -= entry.length
        return taken

    def _take_left(self, length: int) -> list[Extent]:
        taken = []
        while length:
            entry = self._left.pop()
            if entry.length > length:
                rest, entry = _split(entry, entry.length - length)
                self._left.append(rest)
            taken.append(entry)
            length -= entry.length
        return taken


def _is_few(entries: list[Extent]) -> bool:
    """So few changed entries take the next page with them, and do not get one to themselves."""
    return 0 < len(entries) < PAGE_ENTRIES // 4


def _split(extent: Extent, length: int) -> tuple[Extent, Extent]:
    assert not length % CHUNK_BYTES
    return Extent(extent.chunk, length), Extent(extent.chunk + length // CHUNK_BYTES, extent.length - length)


def _divided(spans: list[Span], count: int) -> tuple[list[Span], list[Span]]:
    """The first so many chunks, and the others."""
    taken = []
    for first, length in spans:
        if length := min(length, count):
            taken.append((first, length))
            count -= length
    return taken, tree.subtract(spans, taken)


def _chunk_lengths(stack: list[Extent], *, backwards: bool) -> Iterator[int]:
    """The bytes in each chunk, from the top of a stack down to the first bytes that have no place yet."""
    for extent in reversed(stack):
        if extent.chunk == _UNPLACED:
            return
        starts = range(0, extent.length, CHUNK_BYTES)
        yield from (min(CHUNK_BYTES, extent.length - start) for start in (starts[::-1] if backwards else starts))


def _filled(spans: list[Span], length: int) -> list[Extent]:
    extents = []
    for first, count in spans:
        extents.append(Extent(first, min(length, count * CHUNK_BYTES)))
        length -= extents[-1].length
    return extents


def _spread(spans: list[Span], length: int) -> list[Extent]:
    chunks = [chunk for first, count in spans for chunk in range(first, first + count)]
    return [Extent(chunk, (length + at) // len(chunks)) for at, chunk in enumerate(chunks)]


def _joined(entries: Iterable[Extent]) -> Iterator[Extent]:
    """The same in as few entries as their order allows."""
    for has_bytes, run in groupby((e for e in entries if e.length or e.free), key=lambda entry: bool(entry.length)):
        group = list(run)
        if not has_bytes:
            yield from (Extent(first, 0, free) for first, free in tree.merge((e.chunk, e.free) for e in group))
            continue
        last, *others = group
        for entry in others:
            if last.chunk * CHUNK_BYTES + last.length == entry.chunk * CHUNK_BYTES:
                last = Extent(last.chunk, last.length + entry.length)
            else:
                yield last
                last = entry
        yield last
