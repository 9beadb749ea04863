"""Telling what has been appended to a file from what an edit further up has pushed past its old end."""

import hashlib
from collections.abc import AsyncGenerator
from contextlib import aclosing

from tenfold.client.read.snapshot import Snapshot
from tenfold.errors import TenfoldError
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.extents import Place
from tenfold.format.sections import Tag
from tenfold.format.statements import Header

TAIL_BYTES = 8 * CHUNK_BYTES
"""An insertion or removal further from the end than this moves no bytes between chunks, so their places show it."""


class Appended:
    """The bytes from `start` on, over ever newer versions. Each must end as the one before did, before it goes on.

    Equal bytes would not prove that in a file of repeated lines, so they must also lie where they did among the chunks.
    After a whole save, which later headers go on naming, all that has been read must still be there.
    So it must after the file has got history. That seals every chunk again, so its places and hashes then show nothing.
    """

    def __init__(self, start: int) -> None:
        self._start = start
        self._end = max(0, start - TAIL_BYTES)
        self._tail = b""
        """The bytes before `_end`."""
        self._last: Header | None = None
        self._anchor: tuple[int, list[Place]] = 0, []
        """An offset before the tail, and that byte's place in the last version."""
        self._first, self._digest = self._end, hashlib.sha256()
        """Where reading began, and the hash of all from there to `_end`."""
        self._unread: dict[tree.Node, bytes] = {}
        """In a plain file, the hashes of the chunks before that."""

    async def in_version(self, snapshot: Snapshot) -> AsyncGenerator[bytes]:
        if self._tail and self._last and self._last.last_change != snapshot.header.last_change:
            await self._check(snapshot, self._last)
        at = max(0, snapshot.size - TAIL_BYTES)
        header, skipped = snapshot.header, min(self._first, snapshot.size) // CHUNK_BYTES
        unread = await snapshot.fetcher.hashes(tree.cover(0, skipped)) if skipped and header.plain else {}
        self._anchor = at, await snapshot.places(at, 1) if at else []
        self._last, self._unread = header, unread
        async with aclosing(snapshot.stream(self._end)) as parts:
            async for part in parts:
                wanted = part[max(0, self._start - self._end) :]
                self._end, self._tail = self._end + len(part), (self._tail + part[-TAIL_BYTES:])[-TAIL_BYTES:]
                self._digest.update(part)
                if wanted:
                    yield wanted

    async def _check(self, snapshot: Snapshot, last: Header) -> None:
        if snapshot.size < self._end:
            raise TenfoldError("the file has been cut shorter than what was already read")
        header, (at, places) = snapshot.header, self._anchor
        shares_chunks = header.index == last.index and bool(header.history) == bool(last.history)
        moved = places and shares_chunks and await snapshot.places(at, 1) != places
        is_whole = not shares_chunks or header.section(Tag.REWRITTEN) != last.section(Tag.REWRITTEN)
        is_changed = moved or await snapshot.read(self._end - len(self._tail), len(self._tail)) != self._tail
        if is_changed or (is_whole and not await self._begins_as_before(snapshot, shares_chunks)):
            raise TenfoldError("the file was changed before its end, so what follows may not have been appended")

    async def _begins_as_before(self, snapshot: Snapshot, shares_chunks: bool) -> bool:
        is_comparable = self._unread and snapshot.header.plain and shares_chunks
        if is_comparable and await snapshot.fetcher.hashes(list(self._unread)) != self._unread:
            return False
        digest = hashlib.sha256()
        async with aclosing(snapshot.stream(self._first, self._end - self._first)) as parts:
            async for part in parts:
                digest.update(part)
        return digest.digest() == self._digest.digest()
