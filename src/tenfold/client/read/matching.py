"""Finding a version's pieces in local data, wherever they have moved to.

1. Pieces are looked for at their own offsets.
2. In each gap that is left, a checksum is rolled along the data until it meets the head of a missing piece. That
   piece's neighbours are then tried on both sides of it.
3. The pieces that are still missing are tried at the distance that they had from the match before their gap, and then
   from the one after it. That finds those that begin alike, and those that have no checksum, which are proved on the
   spot.
"""

import asyncio
from array import array
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from tenfold.base.waiting import together
from tenfold.client.local.source import WINDOW_BYTES, Progress, Source
from tenfold.client.read.pieces import UNWANTED, Pieces
from tenfold.format import checksums
from tenfold.format.checksums import HEAD_BYTES, Heads
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

_NOWHERE = -1
_MAX_HEADS = 1 << 16
"""With more pieces than this missing, only some are searched for. The others are found as their neighbours."""
_FIRST_TRIED = 4
_BATCHES_AT_ONCE = 16


class Match(NamedTuple):
    """Consecutive pieces, which the data has from this offset on."""

    offset: int
    numbers: range


class _Gap(NamedTuple):
    start: int
    stop: int
    following: int
    """The piece that follows the match before the gap."""
    preceding: int
    """The piece that precedes the match after it."""


class Matcher:
    """No piece is matched twice, and no two matches overlap."""

    def __init__(self, pieces: Pieces, source: Source) -> None:
        self._pieces = pieces
        self._source = source
        self._offsets = array("q", [_NOWHERE]) * len(pieces)
        self._proved = bytearray(len(pieces))

    async def search(self, progress: Progress | None = None) -> None:
        """Afterwards the matches are very likely right."""
        pieces = self._pieces
        await self._try_in_place()
        heads = self._heads()
        for gap in self._gaps():
            await self._search(gap, heads)
        for backwards in False, True:
            for gap in self._gaps():
                await self._fill(gap, backwards=backwards)
            await self._prove((at for at, own in enumerate(pieces.checksums) if own >= checksums.LIMIT), progress)

    async def prove(self, progress: Progress | None) -> None:
        """Afterwards they are certainly right."""
        await self._prove(range(len(self._pieces)), progress)

    def matches(self, numbers: Iterable[int] | None = None) -> list[Match]:
        """In the order of the pieces."""
        offsets, starts = self._offsets, self._pieces.starts
        runs: list[list[int]] = []
        shift = stop = None
        for at in range(len(offsets)) if numbers is None else numbers:
            if offsets[at] != _NOWHERE:
                if at != stop or offsets[at] - starts[at] != shift:
                    shift = offsets[at] - starts[at]
                    runs.append([at, at])
                stop = runs[-1][1] = at + 1
        return [Match(offsets[first], range(first, stop)) for first, stop in runs]

    async def plaintexts(self, numbers: Iterable[int]) -> dict[int, bytes]:
        """What the chunks of those of these pieces that are matched would hold, as the data now reads."""
        found = {}
        for match in self.matches(numbers):
            plaintext, chunks = await self._plaintext(match), self._pieces.chunks
            for at, number in enumerate(match.numbers):
                found[chunks[number]] = plaintext[at * CHUNK_BYTES : (at + 1) * CHUNK_BYTES]
        return found

    async def _try_in_place(self) -> None:
        """A repeated piece, as in a run of zeros, would also match where the data has shifted. It waits for step 2."""
        pieces, sums = self._pieces, self._pieces.checksums
        for numbers in batches(range(pieces.first_from(self._source.size + 1) - 1)):
            for at in await self._alike(numbers, pieces.starts[numbers.start]):
                if sums[max(0, at - 1) : at + 2].count(sums[at]) == 1:
                    self._offsets[at] = pieces.starts[at]

    def _heads(self) -> Heads:
        sums = self._pieces.checksums
        missing = array("I", (at for at, own in enumerate(sums) if self._offsets[at] == _NOWHERE and own < UNWANTED))
        return Heads(self._pieces.key, [(at, sums[at]) for at in missing[:: len(missing) // _MAX_HEADS + 1]])

    async def _search(self, gap: _Gap, heads: Heads) -> None:
        start = await self._extend(gap.following, gap.start, gap.stop)
        stop = await self._extend(gap.preceding, gap.stop, start, backwards=True)
        at, base, window = start, start, b""
        while heads and stop - at >= HEAD_BYTES:
            if at + HEAD_BYTES > base + len(window):
                base, window = at, await self._read(at, min(WINDOW_BYTES, stop - at))
            if not (found := heads.find(window, at - base)):
                at = base + len(window) - HEAD_BYTES + 1
                continue
            at, number = base + found[0], found[1]
            if (end := await self._extend(number, at, stop)) > at:
                await self._extend(number - 1, at, start, backwards=True)
                start = end
            at = max(end, at + 1)

    async def _extend(self, number: int, edge: int, limit: int, *, backwards: bool = False) -> int:
        """Matches pieces one after another from an offset, until one differs. Returns the offset that they reach."""
        count, starts = _FIRST_TRIED, self._pieces.starts
        while numbers := self._fitting(number, abs(limit - edge), count, backwards=backwards):
            offset = edge - self._pieces.length(numbers) if backwards else edge
            alike, shift = set(await self._alike(numbers, offset)), offset - starts[numbers.start]
            for at in reversed(numbers) if backwards else numbers:
                if at not in alike or self._offsets[at] != _NOWHERE:
                    return edge
                self._offsets[at] = starts[at] + shift
                number, edge = (at - 1, starts[at] + shift) if backwards else (at + 1, starts[at + 1] + shift)
            count = min(4 * count, MAX_RUN_CHUNKS)
        return edge

    async def _fill(self, gap: _Gap, *, backwards: bool) -> None:
        pieces, starts = self._pieces, self._pieces.starts
        shifts = gap.start - starts[gap.following], gap.stop - starts[gap.preceding + 1]
        if backwards and shifts[0] == shifts[1]:
            return
        number, shift = (gap.preceding, shifts[1]) if backwards else (gap.following, shifts[0])
        for numbers in batches(self._fitting(number, gap.stop - gap.start, len(pieces), backwards=backwards)):
            alike = set(await self._alike(numbers, starts[numbers.start] + shift))
            for at in numbers:
                if self._offsets[at] == _NOWHERE and (at in alike or pieces.checksums[at] >= checksums.LIMIT):
                    self._offsets[at] = starts[at] + shift

    def _fitting(self, number: int, room: int, count: int, *, backwards: bool) -> range:
        """Up to `count` pieces from this one on, or back, that fit into so many bytes."""
        pieces = self._pieces
        if backwards:
            return range(max(number + 1 - count, pieces.first_from(pieces.starts[number + 1] - room)), number + 1)
        return range(number, min(number + count, pieces.first_from(pieces.starts[number] + room + 1) - 1))

    def _gaps(self) -> list[_Gap]:
        count = len(self._pieces)
        matches = Match(0, range(0)), *sorted(self.matches()), Match(self._source.size, range(count, count))
        gaps = (
            _Gap(
                left.offset + self._pieces.length(left.numbers),
                right.offset,
                left.numbers.stop,
                right.numbers.start - 1,
            )
            for left, right in pairwise(matches)
        )
        return [gap for gap in gaps if gap.start < gap.stop]

    async def _alike(self, numbers: range, offset: int) -> list[int]:
        """Those of these pieces whose checksums the data has, if the first lies at this offset."""
        sums = self._pieces.checksums[numbers.start : numbers.stop]
        if min(sums) >= UNWANTED:
            return []
        found = checksums.of_chunks(self._pieces.key, await self._plaintext(Match(offset, numbers)))
        return [at for at, own, other in zip(numbers, sums, found, strict=True) if own == other != UNWANTED]

    async def _prove(self, numbers: Iterable[int], progress: Progress | None) -> None:
        pieces = self._pieces
        doubtful = array("I", (at for at in numbers if self._offsets[at] != _NOWHERE and not self._proved[at]))
        done = 0

        async def prove(batch: "array[int]") -> None:
            nonlocal done
            if done:
                pieces.snapshot.fetcher.keep_pinned()
            differing = await pieces.differing(await self.plaintexts(batch))
            for at in batch:
                if pieces.chunks[at] in differing:
                    self._offsets[at] = _NOWHERE
                else:
                    self._proved[at] = True
            done += len(batch)
            if progress:
                progress(self._source.size * done // len(doubtful), self._source.size)

        jobs = [doubtful[part.start : part.stop] for part in batches(range(len(doubtful)))]
        await together(map(prove, jobs), min(len(jobs), _BATCHES_AT_ONCE))

    async def _plaintext(self, match: Match) -> bytes:
        return self._pieces.padded(match.numbers, await self._read(match.offset, self._pieces.length(match.numbers)))

    async def _read(self, offset: int, length: int) -> bytes:
        await asyncio.sleep(0)  # Data in memory would otherwise be searched to its end without a pause.
        return await self._source.part(offset, length)


def batches(numbers: range) -> Iterator[range]:
    return (numbers[at : at + MAX_RUN_CHUNKS] for at in range(0, len(numbers), MAX_RUN_CHUNKS))
