"""Finding this server's own address, when its home line gets a new one.

Each answer to a heartbeat says where the heartbeat came from. That is only a hint: a peer may lie, and a machine may
send from an address at which it cannot be called. So the server has its peers try each address that enough of them
name, and takes one only if more of them get through than could be lying. The address in its settings is preferred
whenever that works.

A try can also fail because a machine or a name server is busy, and every false move has to be told to the whole grid.
So the server leaves an address only if the same peers that reach the new one fail to reach it, several times running.
"""

import asyncio
import contextlib
import ipaddress
from collections import Counter
from collections.abc import Callable

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.net import names
from tenfold.protocol.file.reading import LIARS
from tenfold.server.membership.local import Local
from tenfold.server.membership.port_check import FAILURES, reach

RETRY_S = (2.0, 300.0)
"""The first and the longest gap between tries, while peers see another address than the one in the settings."""


class Whereabouts:
    """Without an address in the `settings`, the newest roster's takes its place."""

    def __init__(self, local: Local, settings: str | None, on_move: Callable[[], None]) -> None:
        self._local = local
        self._follows_roster = not settings
        self.address = self._configured = settings or self._listed()
        self._on_move = on_move
        self._told: dict[bytes, str] = {}
        """What the peers that answered last have seen, as addresses with this server's port."""
        self._seen: list[str] = []
        self._failures = 0
        self._news = asyncio.Event()

    def follow_roster(self) -> None:
        if self._follows_roster and (listed := self._listed()) != self._configured:
            self.address = self._configured = listed
            self._told, self._seen = {}, []

    def _listed(self) -> str:
        return self._local.book.roster.by_key[self._local.key].address

    def hear(self, key: bytes, origin: str) -> None:
        if not (host := _host(origin)):
            return
        self._told.pop(key, None)
        others = list(self._told.items())[1 - TOTAL_SHARES :]
        self._told = dict(others) | {key: f"{host}:{self._configured.rpartition(':')[2]}"}
        seen = sorted(address for address, count in Counter(self._told.values()).items() if count > LIARS)
        if seen and seen != self._seen:
            self._seen = seen
            self._news.set()

    async def run(self) -> None:
        gap_s: float | None = None
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(gap_s):
                    await self._news.wait()
                gap_s = None
            self._news.clear()
            choices = list(dict.fromkeys([self._configured, self.address, *self._seen]))
            if len(choices) == 1:
                gap_s, self._failures = None, 0
                continue
            if self.address == self._configured and await self._is_named(self._seen):
                self._failures = 0
            else:
                await self._try(choices)
            gap_s = min(2 * gap_s, RETRY_S[1]) if gap_s and not self._failures else RETRY_S[0]
            await asyncio.sleep(RETRY_S[0])

    async def _is_named(self, addresses: list[str]) -> bool:
        """Whether the settings have only a name for these addresses."""
        try:
            endpoints = await names.resolve(self._configured)
        except OSError:
            return False
        named = {_host(endpoint.address[0]) for endpoint in endpoints}
        return all(address.rpartition(":")[0] in named for address in addresses)

    async def _try(self, choices: list[str]) -> None:
        results = await asyncio.gather(*(reach(self._local, list(self._told), address) for address in choices))
        tries = dict(zip(choices, results, strict=True))
        best = next((address for address in choices if sum(tries[address].values()) > LIARS), self.address)
        failed = sum(works and tries[self.address].get(key) is False for key, works in tries[best].items()) > LIARS
        self._failures = self._failures + 1 if failed else 0
        if best != self.address and (best == self._configured or self._failures >= FAILURES):
            self.address, self._failures = best, 0
            self._on_move()


def _host(origin: str) -> str:
    """As it is written before a port. Empty if it is no IP address."""
    try:
        ip = ipaddress.ip_address(origin)
    except ValueError:
        return ""
    if isinstance(ip, ipaddress.IPv4Address):
        return str(ip)
    return "" if ip.scope_id else str(ip.ipv4_mapped or f"[{ip}]")
