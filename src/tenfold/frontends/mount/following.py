"""Showing a reader other devices' appends while a program here appends too.

The reader may have seen this device's appends before they were saved, and another's may then land in front of them.
What it has seen cannot be taken back. So its view gets the others' bytes at its end: all of them once, each device's in
order, but not in the places that they have in the file.
"""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from tenfold.client.local.source import windows_of
from tenfold.client.read.snapshot import Snapshot
from tenfold.format.chunks import CHUNK_BYTES

Read = Callable[[int, int], Awaitable[bytes | memoryview]]


class _Own(NamedTuple):
    """An append of this view's that has been saved."""

    landed_at: int
    shown_at: int
    length: int


class Following:
    """Which parts of the file a view has, beyond its base."""

    def __init__(self, size: int) -> None:
        self._through = size
        """It has all bytes before this."""
        self._last = b""
        """The last of those, by which a file that has been emptied and refilled is known."""
        self._own: list[_Own] = []

    def note_landed(self, landed_at: int, shown_at: int, length: int) -> None:
        last = self._own[-1] if self._own else None
        if last and (last.landed_at + last.length, last.shown_at + last.length) == (landed_at, shown_at):
            self._own[-1] = last._replace(length=last.length + length)
        elif length:
            self._own.append(_Own(landed_at, shown_at, length))

    async def lacking(self, newer: Snapshot, shown: Read) -> list[tuple[int, int]] | None:
        """The offsets and lengths of the others' appends. None if the file does not have what the view has."""
        if await newer.read(self._through - len(self._last), len(self._last)) != self._last:
            return None
        parts, at = list[tuple[int, int]](), self._through
        for landed_at, shown_at, length in self._own:
            sample = min(length, CHUNK_BYTES)
            if landed_at < at or await newer.read(landed_at, sample) != await shown(shown_at, sample):
                return None
            parts += windows_of(at, landed_at)
            at = landed_at + length
        return [*parts, *windows_of(at, newer.size)] if at <= newer.size else None

    @classmethod
    async def caught_up_with(cls, newer: Snapshot) -> "Following":
        following = cls(newer.size)
        following._last = await newer.read(max(0, newer.size - CHUNK_BYTES), CHUNK_BYTES)
        return following
