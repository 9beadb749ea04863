"""How fast repair traffic flows in one direction: within the operator's limit, and after members' traffic."""

import asyncio
import contextlib
import heapq
import itertools
from collections.abc import AsyncIterator, Callable

from tenfold.net.host import Host
from tenfold.protocol.file.danger import WAITED_FOR

NARROWEST_BYTES = 160 << 10
WIDEST_BYTES = 6 << 20
_SLOW_S = 0.4
"""A transfer that takes longer than this is standing in a queue, where it delays members' requests too."""
_BURST_S = 0.25
_LONGEST_REST_S = 0.05


class Pace:
    """Transfers start in order of rank. Those that a save waits for are not held back, but others make up for them."""

    def __init__(self, host: Host, limit_bytes_s: int | None, members_active: Callable[[], bool]) -> None:
        self.moved_bytes = 0
        self._now = host.now
        self._limit_bytes_s = limit_bytes_s
        self._members_active = members_active
        self._window_bytes = 4 * NARROWEST_BYTES
        self._flying_bytes = [0, 0]
        """Of transfers that yield, and of those that do not."""
        self._paid_at = host.now()
        """When the limit will have allowed for all that has been moved."""
        self._rested_at = 0.0
        self._queue: list[tuple[int, float, int, int, asyncio.Future[None]]] = []
        self._numbers = itertools.count()
        self._timer: asyncio.TimerHandle | None = None

    def portion_bytes(self, rank: int) -> int:
        """A good size for one transfer. In smaller ones than the narrowest, the proofs would cost too much."""
        return max(NARROWEST_BYTES, min(self._window(rank) // 4, (self._limit_bytes_s or WIDEST_BYTES) // 4))

    @contextlib.asynccontextmanager
    async def transfer(self, size: int, rank: int, since: float, timeout_s: float) -> AsyncIterator[None]:
        """Among equal ranks the oldest work goes first, so that files finish one by one. Raises TimeoutError."""
        turn: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        entry = rank, since, next(self._numbers), size, turn
        heapq.heappush(self._queue, entry)
        self._admit()
        started_at = None
        try:
            async with asyncio.timeout(timeout_s):
                await turn
            started_at = self._now()
            yield
        finally:
            if not turn.cancel() and not turn.cancelled():
                self._flying_bytes[rank == WAITED_FOR] -= size
            elif entry in self._queue:
                self._queue.remove(entry)
                heapq.heapify(self._queue)
            if started_at is not None:
                self._adapt(size, rank, self._now() - started_at)
            self._admit()

    def charge(self, size: int) -> None:
        """Count traffic that did not wait for its turn. What follows waits that much longer."""
        self.moved_bytes += size
        if self._limit_bytes_s:
            burst_s = max(_BURST_S, NARROWEST_BYTES / self._limit_bytes_s)
            self._paid_at = max(self._paid_at, self._now() - burst_s) + size / self._limit_bytes_s

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _window(self, rank: int) -> int:
        return NARROWEST_BYTES if rank != WAITED_FOR and self._members_active() else self._window_bytes

    def _adapt(self, size: int, rank: int, took_s: float) -> None:
        change = size if took_s < _SLOW_S else -size // 2
        self._window_bytes = max(NARROWEST_BYTES, min(WIDEST_BYTES, self._window_bytes + change))
        if rank != WAITED_FOR and self._members_active():
            self._rested_at = self._now() + min(took_s, _LONGEST_REST_S)

    def _admit(self) -> None:
        while self._queue:
            rank, _, _, size, turn = self._queue[0]
            if not turn.done():
                pressing = rank == WAITED_FOR
                flying = self._flying_bytes[True] if pressing else sum(self._flying_bytes)
                if flying and flying + size > self._window(rank):
                    return
                cost_s = min(size, NARROWEST_BYTES) / self._limit_bytes_s if self._limit_bytes_s else 0.0
                wait_s = max(self._paid_at + cost_s, self._rested_at) - self._now()
                if wait_s > 0 and not pressing:
                    self.close()
                    self._timer = asyncio.get_running_loop().call_later(wait_s + 0.001, self._admit)
                    return
                self._flying_bytes[pressing] += size
                self.charge(size)
                turn.set_result(None)
            heapq.heappop(self._queue)
