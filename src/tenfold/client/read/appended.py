"""Telling what has been appended to a file from what an edit further up has pushed past its old end."""

from collections.abc import AsyncGenerator
from contextlib import aclosing

from tenfold.client.read.snapshot import Snapshot
from tenfold.errors import TenfoldError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.extents import Place

_TAIL_BYTES = 8 * CHUNK_BYTES
"""An insertion or removal further from the end than this moves no bytes between chunks, so their places show it."""


class Appended:
    """The bytes from `start` on, over ever newer versions. Each must end as the one before did, before it goes on.

    Equal bytes would not prove that in a file of repeated lines, so they must also lie where they did among the chunks.
    """

    def __init__(self, start: int) -> None:
        self._start = start
        self._end = max(0, start - _TAIL_BYTES)
        self._tail = b""
        """The bytes before `_end`."""
        self._anchor: tuple[bytes, int, list[Place]] = b"", 0, []
        """The file's index, an offset before the tail, and that byte's place."""

    async def in_version(self, snapshot: Snapshot) -> AsyncGenerator[bytes]:
        if self._tail:
            await self._check(snapshot)
        at = max(0, snapshot.size - _TAIL_BYTES)
        self._anchor = snapshot.header.index, at, await snapshot.places(at, 1) if at else []
        async with aclosing(snapshot.stream(self._end)) as parts:
            async for part in parts:
                wanted = part[max(0, self._start - self._end) :]
                self._end, self._tail = self._end + len(part), (self._tail + part[-_TAIL_BYTES:])[-_TAIL_BYTES:]
                if wanted:
                    yield wanted

    async def _check(self, snapshot: Snapshot) -> None:
        if snapshot.size < self._end:
            raise TenfoldError("the file has been cut shorter than what was already read")
        index, at, places = self._anchor
        moved = places and index == snapshot.header.index and await snapshot.places(at, 1) != places
        if moved or await snapshot.read(self._end - len(self._tail), len(self._tail)) != self._tail:
            raise TenfoldError("the file was changed before its end, so what follows may not have been appended")
