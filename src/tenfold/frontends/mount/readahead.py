"""Reading one version in small pieces at the speed of large ones."""

import asyncio

from tenfold.client.snapshot import Snapshot
from tenfold.client.source import WINDOW_BYTES

_SEQUENTIAL_BYTES = 256 * 1024
"""After this much without a jump, a reader is taken to want the rest."""
_MAX_WINDOWS = 8
_SLOW_S = 1.0


class ReadAhead:
    """Follows one reader of one version. Several of its reads may be under way at once."""

    def __init__(self, snapshot: Snapshot) -> None:
        self.snapshot = snapshot
        self._windows: dict[int, asyncio.Task[bytes]] = {}
        self._run_bytes = self._run_end = 0
        self._depth = 1

    async def read(self, start: int, stop: int) -> bytes | memoryview:
        if start == self._run_end or start // WINDOW_BYTES in self._windows:
            self._run_bytes += stop - start
        else:
            self._windows, self._run_bytes, self._depth = {}, 0, 1
        self._run_end = stop
        if self._run_bytes <= _SEQUENTIAL_BYTES:
            return await self.snapshot.read(start, stop - start)
        numbers = range(start // WINDOW_BYTES, (stop - 1) // WINDOW_BYTES + 1)
        ahead = range(numbers.start, min(numbers.stop + self._depth, (self.snapshot.size - 1) // WINDOW_BYTES + 1))
        windows = self._windows = {number: self._windows.get(number) or self._fetch(number) for number in ahead}
        parts = []
        for number in numbers:
            first = number * WINDOW_BYTES
            parts.append(memoryview(await self._wait(windows[number]))[max(0, start - first) : stop - first])
        return parts[0] if len(parts) == 1 else b"".join(parts)

    def _fetch(self, number: int) -> asyncio.Task[bytes]:
        """A window that is dropped runs to its end, because another read may be waiting for it."""
        task = asyncio.create_task(self.snapshot.read(number * WINDOW_BYTES, WINDOW_BYTES))
        task.add_done_callback(lambda task: task.cancelled() or task.exception())
        return task

    async def _wait(self, window: asyncio.Task[bytes]) -> bytes:
        if not window.done():
            now = self.snapshot.fetcher.peers.host.now
            asked_at = now()
            await asyncio.wait([window])
            # On a slow link more windows would only queue, and make honest servers look late.
            self._depth = min(self._depth + 1, _MAX_WINDOWS) if (now() - asked_at) * self._depth < _SLOW_S else 1
        if window.exception():
            self._windows = {}
        return window.result()
