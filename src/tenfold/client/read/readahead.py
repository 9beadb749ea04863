"""Fetching ahead of a reader, so that small reads in a row go at the speed of large ones."""

import asyncio
from typing import TYPE_CHECKING

from tenfold.base.waiting import abandon, ignore_failure
from tenfold.client.local.source import WINDOW_BYTES
from tenfold.client.read.places import REGION_BYTES

if TYPE_CHECKING:
    from tenfold.client.read.snapshot import Snapshot

SEQUENTIAL_BYTES = 256 * 1024
"""After this much without a jump, a reader is taken to want the rest."""
_MAX_WINDOWS = 16
_SLOW_S = 1.0


class ReadAhead:
    """Follows one reader of one version. Several of its reads may be under way at once.

    A reader that names the bytes that it has `wanted` is believed from its first read, and no others are fetched.
    """

    def __init__(self, snapshot: "Snapshot", wanted: range | None = None) -> None:
        self.snapshot = snapshot
        self._window_bytes = WINDOW_BYTES if snapshot.header.plain else REGION_BYTES
        self._wanted = wanted or range(snapshot.size)
        self._windows: dict[int, asyncio.Task[bytes]] = {}
        self._run_bytes = SEQUENTIAL_BYTES if wanted else 0
        self._run_end = self._wanted.start
        self._depth = 1

    async def read(self, start: int, stop: int, *, by_windows: bool = False) -> bytes | memoryview:
        """With `by_windows`, a sequential reader gets all from `start` to the end of a window, whatever its `stop`."""
        if start >= min(stop, self._wanted.stop):
            return b""
        if start != self._run_end and start // self._window_bytes not in self._windows:
            self._windows, self._run_bytes, self._depth = {}, 0, 1
        sequential = self._run_bytes >= SEQUENTIAL_BYTES
        if sequential and by_windows:
            stop = (start // self._window_bytes + 1) * self._window_bytes
        stop = min(stop, self._wanted.stop)
        self._run_bytes += stop - start
        self._run_end = stop
        if not sequential:
            return await self.snapshot.read(start, stop - start)
        numbers = range(start // self._window_bytes, (stop - 1) // self._window_bytes + 1)
        ahead = range(numbers.start, min(numbers.stop + self._depth, (self._wanted.stop - 1) // self._window_bytes + 1))
        self._windows = {number: task for number, task in self._windows.items() if number >= numbers.start}
        self._windows |= {number: self._fetch(number) for number in ahead if number not in self._windows}
        parts: list[bytes | memoryview] = []
        for held, task in [(self._bytes_of(number), self._windows[number]) for number in numbers]:
            window = await self._wait(task)
            whole = start <= held.start and held.stop <= stop
            parts.append(window if whole else memoryview(window)[max(0, start - held.start) : stop - held.start])
        return parts[0] if len(parts) == 1 else b"".join(parts)

    def close(self) -> None:
        """Call only when no read is under way."""
        abandon(self._windows.values())
        self._windows = {}

    def _bytes_of(self, number: int) -> range:
        wanted = self._wanted
        return range(
            max(wanted.start, number * self._window_bytes), min(wanted.stop, (number + 1) * self._window_bytes)
        )

    def _fetch(self, number: int) -> asyncio.Task[bytes]:
        """A window that is dropped runs to its end, because another read may be waiting for it."""
        held = self._bytes_of(number)
        task = asyncio.create_task(self.snapshot.read(held.start, len(held)))
        ignore_failure(task)
        return task

    async def _wait(self, window: asyncio.Task[bytes]) -> bytes:
        if not window.done():
            now = self.snapshot.fetcher.peers.host.now
            asked_at = now()
            await asyncio.wait([window])
            # On a slow link more windows would only queue, and make honest servers look late.
            self._depth = min(self._depth + 1, _MAX_WINDOWS) if (now() - asked_at) * self._depth < _SLOW_S else 1
        if window.exception():
            self._windows = {number: task for number, task in self._windows.items() if not task.done()}
        return window.result()
