"""The date by the servers. What is in the trash is deleted by a date, so one device's clock must not decide it."""

import asyncio
import math
from statistics import median_low

from tenfold.base.waiting import abandon
from tenfold.errors import UnavailableError
from tenfold.peers.peers import Peers
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.wire.status_messages import GetUsage, Usage

ASK_S = 3.0
KEPT_S = 600.0
_JUMP_S = 2.0
ANSWERS = 2 * LIARS + 1
"""The middle one of so many lies between two honest ones."""


class ServersClock:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._asking = asyncio.Lock()
        self._asked_s = -math.inf
        self._starts_s: list[float] = []
        """Each server's date when `Host.now` was 0. That clock is never set."""
        self._own_start_s = 0.0
        """The same by this device's date. It jumps after a sleep, during which `Host.now` stands still."""

    async def now_us(self, index: bytes) -> int:
        """The date by the holders of a file. It is unavailable if too few answer."""
        return median_low(await self.dates_us(index))

    async def dates_us(self, index: bytes) -> list[int]:
        """What each of the first seven says."""
        now, wall_us = self._peers.host.now, self._peers.host.wall_us
        async with self._asking:
            if now() - self._asked_s > KEPT_S or abs(wall_us() / 10**6 - now() - self._own_start_s) > _JUMP_S:
                self._starts_s, self._asked_s = await self._ask(index), now()
                self._own_start_s = wall_us() / 10**6 - now()
        return [int((start_s + now()) * 10**6) for start_s in self._starts_s]

    async def _ask(self, index: bytes) -> list[float]:
        peers = self._peers
        starts_s: list[float] = []
        request, servers = GetUsage([peers.identity.admission.key]), dict.fromkeys(peers.groups.holders(index).servers)
        asking = [asyncio.ensure_future(peers.ask(key, request, ASK_S)) for key in servers]
        try:
            while len(starts_s) < ANSWERS and asking:
                done, _ = await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
                asking = [one for one in asking if one not in done]
                for reply in (one.result() for one in done):
                    if isinstance(reply, Usage) and reply.time_us:
                        starts_s.append(reply.time_us / 10**6 - peers.host.now())
        finally:
            abandon(asking)
        if len(starts_s) < ANSWERS:
            raise UnavailableError(f"only {len(starts_s)} of the {ANSWERS} servers needed told the time")
        return starts_s
