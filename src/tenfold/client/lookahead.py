"""Fetching what an edit will need before it asks: while it is being set up, or while it waits in line."""

import asyncio
import contextlib

from tenfold.client.snapshot import Snapshot, chunks_under
from tenfold.client.survey import Hint
from tenfold.client.waiting import abandon
from tenfold.errors import TenfoldError
from tenfold.format.chunks import CHUNK_BYTES

_MAX_CHUNKS = 3
_MAX_FETCHES = 64


def ask_for_edges(base: Snapshot, offset: int, length: int) -> None:
    """A short write that covers neither of its end chunks will fetch them and what lies between."""
    first, count = chunks_under(offset, length)
    partly = length < CHUNK_BYTES if count == 1 else offset % CHUNK_BYTES and (offset + length) % CHUNK_BYTES
    cached = first in base.cache or first + count - 1 in base.cache
    if partly and not cached and 0 < count <= min(_MAX_CHUNKS, base.header.chunks - first):
        base.fetcher.ask_ahead(first, count)


class Lookahead:
    """It reads the base of the save in flight. Whatever that save did not change holds for the next base too."""

    def __init__(self) -> None:
        self._older: Snapshot | None = None
        self._fetches: list[asyncio.Task[None]] = []

    def start(self, latest: Snapshot | None, hint: Hint) -> None:
        first, count = hint
        if not latest or first is None or not 0 < count <= min(_MAX_CHUNKS, latest.header.chunks - first):
            return
        if not self._older or self._older.header.id != latest.header.id:
            self.drop()
            self._older = latest.twin()
        if len(self._fetches) < _MAX_FETCHES and not all(at in latest.cache for at in range(first, first + count)):
            self._fetches.append(asyncio.create_task(_fetch(self._older, first, count)))

    async def hand_to(self, base: Snapshot) -> None:
        """Wait for the fetches, which began before any new ones could, and let the base inherit them."""
        older, fetches = self._older, self._fetches
        if not (older and base.changes and older.header.id in (base.header.parent, base.header.id)):
            return
        self._older, self._fetches = None, []
        try:
            for fetch in fetches:
                await fetch
        finally:
            abandon(fetches)
        base.inherit(older)

    def drop(self) -> None:
        abandon(self._fetches)
        self._older, self._fetches = None, []


async def _fetch(snapshot: Snapshot, first: int, count: int) -> None:
    with contextlib.suppress(TenfoldError):
        await snapshot.chunks(first, count)
