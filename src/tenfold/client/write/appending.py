"""An append that takes longer to send than rivals can be kept waiting.

A rival's line moves the file's end. In a plain file that shifts every byte of a long append, so its next attempt would
have to send them all again, and lose again. Instead it leaves the parts that it has sent in their chunks, and the table
of extents puts them after the rival's bytes. Only parts whose chunks the rival has reached are sent again, further out.
So some attempt has nothing left to send, and fits into a turn.
"""

from collections.abc import Awaitable, Callable, Iterable, Iterator
from typing import NamedTuple

from tenfold.client.local.source import WINDOW_BYTES, windows_of
from tenfold.client.write.draft import Draft
from tenfold.client.write.edits import SMALL_BYTES
from tenfold.format.chunks import CHUNK_BYTES, chunk_count
from tenfold.format.extents import Extent, Place
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS, MAX_TURN_MS

_SLOW_S = MAX_TURN_MS / 1000 / 2
"""After a quicker attempt, the next gets a turn that is long enough, and the file stays plain."""
_LEAST_GAP_CHUNKS = 16
_MOST_GAP_CHUNKS = 2 * MAX_RUN_CHUNKS
"""Rivals' lines go into the gap before the parts. Quotas count it until later appends have filled it."""


class _Part(NamedTuple):
    at: int
    """Its offset in the appended bytes."""
    extent: Extent


def _parts(at: int, places: Iterable[Place]) -> Iterator[_Part]:
    """As an upload cuts them."""
    for place in places:
        for start, length in windows_of(place.start, place.start + place.length):
            yield _Part(at, Extent(start // CHUNK_BYTES, length))
            at += length


class Append:
    """One call's bytes, through all its attempts. `read` takes an offset in them and a length."""

    def __init__(self, size: int, read: Callable[[int, int], Awaitable[bytes]], now: Callable[[], float]) -> None:
        self._size, self._read, self._now = size, read, now
        self._tried_at = 0.0
        self._sent: list[_Part] = []
        self._gap_chunks = 0

    async def add_to(self, draft: Draft) -> None:
        end, size = draft.size, self._size
        is_slow = self._gap_chunks or (self._sent and self._now() > self._tried_at + _SLOW_S)
        if is_slow and await self._add_in_place(draft):
            return
        for start, length in windows_of(end, end + size) if size > WINDOW_BYTES else [(end, size)]:
            await draft.write(start, await self._read(start - end, length))
        if size > SMALL_BYTES:
            [first, *_] = await draft.places(end, CHUNK_BYTES)
            head = min(first.length, CHUNK_BYTES - first.start % CHUNK_BYTES)  # The others then begin with a chunk.
            places = Place(first.start, head), *await draft.places(end + head, size - head)
            self._sent, self._tried_at = list(_parts(0, places)), self._now()

    async def _add_in_place(self, draft: Draft) -> bool:
        """False if the file has no room for that, or has been cut so short that the gap would be large."""
        kept = [extent for _, extent in self._sent[1:] if extent.chunk > draft.chunks + 1]
        if kept and min(extent.chunk for extent in kept) > draft.chunks + _MOST_GAP_CHUNKS:
            return False
        self._gap_chunks = min(2 * self._gap_chunks or _LEAST_GAP_CHUNKS, _MOST_GAP_CHUNKS)
        # A hole keeps new parts from joining one that has been sent.
        free = max((one.chunk + chunk_count(one.length) + 1 for one in kept), default=draft.chunks + self._gap_chunks)
        # Holders go on with an overtaken upload only once they have its first part, so that is one chunk.
        parts = [_Part(0, Extent(draft.chunks, self._sent[0].extent.length))]
        for part in self._sent[1:]:
            if part.extent.chunk > draft.chunks + 1:
                parts.append(part)
            else:
                parts += _parts(part.at, [Place(free * CHUNK_BYTES, part.extent.length)])
                free += chunk_count(part.extent.length)
        if not await draft.add_extents([extent for _, extent in parts]):
            return False
        for at, extent in parts:
            data = await self._read(at, extent.length)
            await draft.store_run(extent.chunk, data + bytes(-len(data) % CHUNK_BYTES))
        self._sent = parts
        return True
