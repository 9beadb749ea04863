"""The member's limit on bandwidth.

The transport limits large messages, each way, and never holds a small one back. A small file's save or fetch is all
small messages, so those steps are spaced out here, by about what each sends or receives.
"""

import asyncio
import math

from tenfold.frontends.sync.planning.planner import TO_GRID, Do, Step
from tenfold.net.cap import Cap
from tenfold.net.host import Host
from tenfold.net.pieces import MAX_DATAGRAM_MESSAGE_BYTES

SAVE_BYTES, READ_BYTES = 50_000, 20_000
_SMALL_BYTES = 3 * MAX_DATAGRAM_MESSAGE_BYTES
"""A share is a third of its file."""


class Throttle:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._outward, self._inward = Cap(), Cap()

    def limit(self, bytes_s: int) -> None:
        """0 means no limit."""
        if (rate := bytes_s or math.inf) != self._outward.bytes_s:
            self._host.uplink.limit(rate)
            self._outward, self._inward = Cap(rate), Cap(rate)

    async def admit(self, step: Step) -> None:
        if step.do is Do.FETCH:
            await self.admit_read()
        elif step.do in TO_GRID:
            size = step.local.size if step.local and step.local.size <= _SMALL_BYTES else 0
            await self._take(self._outward, SAVE_BYTES + size * 10 // 3)

    async def admit_read(self) -> None:
        await self._take(self._inward, READ_BYTES)

    def note_fetched(self, size: int) -> None:
        self._inward.charge(size if size <= _SMALL_BYTES else 0, self._host.now())

    async def _take(self, cap: Cap, length: int) -> None:
        while (wait_s := cap.free_at - self._host.now()) > 0:
            await asyncio.sleep(wait_s)
        cap.charge(length, self._host.now())
